//! Which relays of a site take headsets, and which are spares. See `journal/spare-relays.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::operation::RotateAuthority;
use crate::{Node, Role, Site, SiteId, Topology, compute_rendezvous_score};

/// After one crash, each headset still has a primary and a standby.
pub const MIN_ACTIVE_RELAY_COUNT: usize = 3;
/// The enrolled users that one forwarding thread carries, even if all of them are online.
const USERS_PER_RELAY: usize = 1250;

/// Returns the number of relays that carries `user_count` users after one crash.
pub(crate) fn compute_active_relay_count(user_count: usize) -> usize {
    (user_count.div_ceil(USERS_PER_RELAY) + 1).max(MIN_ACTIVE_RELAY_COUNT)
}

/// Sorts by rendezvous score and `alternate_rooms`, with draining relays last.
fn sort_by_rendezvous(relays: &mut Vec<&Node>, key: u64) {
    relays.sort_by_key(|node| (node.draining, Reverse(compute_rendezvous_score(key, node.id))));
    alternate_rooms(relays);
    relays.sort_by_key(|node| node.draining);
}

/// Reorders `relays` so that each room has one turn before any room has another.
pub fn alternate_rooms(relays: &mut Vec<&Node>) {
    if relays.iter().all(|node| node.room.is_none()) {
        return;
    }
    let mut room_counts = BTreeMap::<_, usize>::new();
    let mut turns = Vec::from_iter(relays.drain(..).map(|node| {
        let count = room_counts.entry(node.get_room_key()).or_default();
        *count += 1;
        (*count, node)
    }));
    turns.sort_by_key(|(turn, _)| *turn);
    relays.extend(turns.into_iter().map(|(_, node)| node));
}

impl Topology {
    /// Returns the relays of `site` in the order of their activation, with draining relays last.
    pub fn rank_site_relays(&self, site: SiteId) -> Vec<&Node> {
        let mut relays = Vec::from_iter(self.iter_site_relays(site));
        sort_by_rendezvous(&mut relays, site.0.into());
        relays
    }

    /// Splits `rank_site_relays` into the active relays and the spares.
    pub fn partition_relays(&self, site: SiteId) -> (Vec<&Node>, Vec<&Node>) {
        let mut relays = self.rank_site_relays(site);
        let count = self.sites.get(&site).and_then(|site| site.active_relay_count);
        let spares = relays.split_off(relays.len().min(count.unwrap_or(u32::MAX) as usize));
        (relays, spares)
    }

    /// Returns the relays of `site` in the order in which the headset with `key` tries them, with
    /// draining relays last. The first spare is at most fourth, in case all active relays have failed.
    pub fn rank_relays(&self, site: SiteId, key: u64) -> Vec<&Node> {
        let (mut relays, spares) = self.partition_relays(site);
        sort_by_rendezvous(&mut relays, key);
        if let Some((first, others)) = spares.split_first() {
            relays.insert(relays.len().min(MIN_ACTIVE_RELAY_COUNT), first);
            relays.extend(others);
        }
        relays.sort_by_key(|node| node.draining);
        relays
    }

    /// Returns what a headset needs: the control nodes, the relays of `complete_sites`, and the
    /// first relays of each other site, for fallback and discovery.
    pub fn build_headset_slice(&self, complete_sites: &[SiteId]) -> Self {
        let rotation = self.rotation.as_ref().map(|rotation| RotateAuthority {
            authority: rotation.authority.clone(),
            phase: rotation.phase,
            ..RotateAuthority::default()
        });
        let mut slice = Self { revision: self.revision, rotation, ..Self::default() };
        let mut nodes = Vec::from_iter(self.iter_nodes(Role::Control));
        for site in self.sites.values() {
            let mut relays = self.rank_site_relays(site.id);
            let is_partial =
                relays.len() > MIN_ACTIVE_RELAY_COUNT && !complete_sites.contains(&site.id);
            if is_partial {
                relays.truncate(MIN_ACTIVE_RELAY_COUNT);
            }
            nodes.extend(relays);
            slice.sites.insert(site.id, Site { is_partial, ..site.clone() });
        }
        slice.nodes = nodes.into_iter().map(|node| (node.id, node.clone())).collect();
        slice
    }
}
