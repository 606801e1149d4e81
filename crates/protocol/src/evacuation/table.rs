//! The evacuations that one node holds. Copies merge in any order.

use std::collections::BTreeMap;

use quayvox_routing::SiteId;

use super::{Evacuation, EvacuationId, EvacuationOrder};
use crate::signing::Keyring;

/// Each site keeps this many ended evacuations. A start that precedes all of them is a replay.
const RETAINED_ENDED_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeOutcome {
    /// The evacuation is new, or has ended.
    Advanced,
    /// Only `is_logged` has changed.
    Logged,
    /// `serving_sites` has grown.
    Extended,
    Unchanged,
    /// The copy is active, and the table has its end. Send that to the copy's holder.
    Ended,
    /// The copy is unknown, and older than every ended evacuation that the table retains.
    Obsolete,
    Unverified,
}

#[derive(Clone, Debug, Default)]
pub struct EvacuationTable(BTreeMap<EvacuationId, Evacuation>);

impl EvacuationTable {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_evacuation(&self, id: EvacuationId) -> Option<&Evacuation> {
        self.0.get(&id)
    }

    pub fn iter_evacuations(&self) -> impl Iterator<Item = &Evacuation> {
        self.0.values()
    }

    /// Yields the active and the ended evacuations of `site`.
    pub fn iter_at_site(&self, site: SiteId) -> impl Iterator<Item = &Evacuation> {
        self.0.range(EvacuationId::get_site_range(site)).map(|(_, evacuation)| evacuation)
    }

    /// A site has several if a real one follows a drill, or if two sides of a partition start one.
    pub fn iter_active(&self) -> impl Iterator<Item = &Evacuation> {
        self.0.values().filter(|evacuation| evacuation.is_active())
    }

    /// Returns a signed start that follows each known one of its site. It is not merged yet.
    pub fn create_evacuation(
        &self,
        id: EvacuationId,
        is_drill: bool,
        order: EvacuationOrder,
        keyring: &dyn Keyring,
    ) -> Evacuation {
        // The time covers earlier ones that this node has missed.
        let serials =
            self.iter_at_site(SiteId(id.site)).map(|known| known.serial.saturating_add(1));
        let serial = serials.fold(order.time_ms.max(0) as u64, u64::max);
        Evacuation::sign_start(id, is_drill, serial, order, keyring)
    }

    /// Calls `verify` only if `other` would start or end an evacuation.
    pub fn merge_evacuation(
        &mut self,
        mut other: Evacuation,
        verify: impl FnOnce(&Evacuation) -> bool,
    ) -> MergeOutcome {
        let site = other.get_site();
        let Some(held) = self.0.get_mut(&other.id) else {
            let ended = self.collect_ended(site);
            if ended.len() >= RETAINED_ENDED_COUNT && (other.serial, other.id) < ended[0] {
                return MergeOutcome::Obsolete;
            } else if !verify(&other) {
                return MergeOutcome::Unverified;
            }
            other.serving_sites.sort_unstable();
            other.serving_sites.dedup();
            self.0.insert(other.id, other);
            self.remove_oldest(site);
            return MergeOutcome::Advanced;
        };
        match (held.is_active(), other.is_active()) {
            (false, true) => MergeOutcome::Ended,
            (true, false) if !verify(&other) => MergeOutcome::Unverified,
            (true, false) => {
                // Two relays may have signed the same start, and the end covers one of those.
                *held = Evacuation { serving_sites: Vec::new(), ..other };
                self.remove_oldest(site);
                MergeOutcome::Advanced
            }
            (is_active, _) => {
                let is_logged = other.get_progress() > held.get_progress();
                held.is_logged |= is_logged;
                let site_count = held.serving_sites.len();
                held.serving_sites.extend(other.serving_sites.into_iter().filter(|_| is_active));
                held.serving_sites.sort_unstable();
                held.serving_sites.dedup();
                match held.serving_sites.len() > site_count {
                    true => MergeOutcome::Extended,
                    false if is_logged => MergeOutcome::Logged,
                    false => MergeOutcome::Unchanged,
                }
            }
        }
    }

    /// Returns the serials and ids of the ended evacuations of `site`, oldest first.
    fn collect_ended(&self, site: SiteId) -> Vec<(u64, EvacuationId)> {
        let ended = self.iter_at_site(site).filter(|evacuation| !evacuation.is_active());
        let mut keys = Vec::from_iter(ended.map(|evacuation| (evacuation.serial, evacuation.id)));
        keys.sort_unstable();
        keys
    }

    fn remove_oldest(&mut self, site: SiteId) {
        for (_, id) in self.collect_ended(site).iter().rev().skip(RETAINED_ENDED_COUNT) {
            self.0.remove(id);
        }
    }
}

/// For copies that the holder has verified before, such as those on its disk.
impl FromIterator<Evacuation> for EvacuationTable {
    fn from_iter<I: IntoIterator<Item = Evacuation>>(evacuations: I) -> Self {
        Self(evacuations.into_iter().map(|evacuation| (evacuation.id, evacuation)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::signing::{Signer, SimulatedKeyring};

    #[test]
    fn no_replayed_start_becomes_active_again() {
        let (keyring, mut table) =
            (SimulatedKeyring::new(Signer::Authority), EvacuationTable::default());
        let mut starts = Vec::new();
        for nonce in 0..RETAINED_ENDED_COUNT as u64 * 2 {
            // The clock runs backwards.
            let order = EvacuationOrder::new("eva", None, 1000 - nonce as i64);
            let id = EvacuationId { site: 0, nonce: !nonce };
            let start = table.create_evacuation(id, false, order.clone(), &*keyring);
            for copy in [start.clone(), start.sign_end(order, &*keyring)] {
                assert_eq!(
                    table.merge_evacuation(copy.clone(), |_| false),
                    MergeOutcome::Unverified
                );
                assert_eq!(table.merge_evacuation(copy, |_| true), MergeOutcome::Advanced);
            }
            starts.push(start);
        }
        assert_eq!(table.iter_evacuations().count(), RETAINED_ENDED_COUNT);
        for (index, start) in starts.into_iter().enumerate() {
            let is_deleted = index < RETAINED_ENDED_COUNT;
            let expected = if is_deleted { MergeOutcome::Obsolete } else { MergeOutcome::Ended };
            assert_eq!(table.merge_evacuation(start, |_| true), expected);
        }
        assert_eq!(table.iter_active().count(), 0);
    }

    #[test]
    fn a_logged_start_does_not_mark_its_end_as_logged() {
        let (keyring, mut table) =
            (SimulatedKeyring::new(Signer::Authority), EvacuationTable::default());
        let (id, order) = (EvacuationId::default(), EvacuationOrder::new("eva", None, 0));
        let start = table.create_evacuation(id, false, order.clone(), &*keyring);
        let logged = Evacuation { is_logged: true, ..start.clone() };
        let copies = [start.clone(), logged.clone(), start.sign_end(order, &*keyring), logged];
        let outcomes = copies.map(|copy| table.merge_evacuation(copy, |_| true));
        use MergeOutcome::*;
        assert_eq!(outcomes, [Advanced, Logged, Advanced, Ended]);
        assert!(!table.get_evacuation(id).unwrap().is_logged);
    }
}
