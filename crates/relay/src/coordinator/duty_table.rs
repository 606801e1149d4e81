//! One register for each headset of each user: whether it is in use, and when it was last heard.
//! Copies merge by maximum. See `journal/lift-duty.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use prost::Message;
use quayvox_protocol::access::{Duty, LOST_CONTACT_LIFETIME, Recency};
use quayvox_protocol::storage::Entries;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::{DutyRecord, DutyRecords};
use quayvox_routing::UserId;

/// A headset replaces its user's lost one once it has been in use for this long.
const REPLACEMENT_TIME: Duration = Duration::from_secs(15);
/// Followed by the big-endian index of a shard.
const KEY_PREFIX: &[u8] = b"duty/";
const USERS_PER_SHARD: u32 = 256;

/// A user, and the device tag of one headset.
pub(super) type HeadsetKey = (UserId, u8);

/// How a value has reached this relay.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    /// A relay of this site has got it from the headset.
    pub is_on_site: bool,
    /// It was stated just now, and is not a copy of unknown age.
    pub is_live: bool,
}

#[derive(Clone, Copy)]
struct Register {
    duty: Duty,
    /// `LOST_CONTACT_LIFETIME` after the headset was last heard.
    expires_at: LocalTime,
    /// `expires_at` when the headset came on duty, if this relay saw that.
    first_expires_at: Option<LocalTime>,
    recency: Recency,
    is_on_site: bool,
    /// See `DutyRecord::is_restored`.
    is_restored: bool,
}

#[derive(Default)]
pub(super) struct DutyTable {
    registers: BTreeMap<HeadsetKey, Register>,
    unwritten_shards: BTreeSet<u32>,
}

/// Returns the record of a headset that has stated `duty` just now.
pub(super) fn create_record((user, device_tag): HeadsetKey, duty: Duty) -> DutyRecord {
    let (user, device_tag) = (user.0, device_tag.into());
    DutyRecord { user, device_tag, duty, ..DutyRecord::default() }
}

pub(super) fn get_record_key(record: &DutyRecord) -> HeadsetKey {
    (UserId(record.user), record.device_tag as u8)
}

impl DutyTable {
    /// The time since the write does not count as silence. A damaged shard is left to the peers.
    pub fn load(now: LocalTime, entries: &Entries) -> Self {
        let mut table = Self::default();
        let shards = entries.range(KEY_PREFIX.to_vec()..);
        for (_, encoded) in shards.take_while(|(key, _)| key.starts_with(KEY_PREFIX)) {
            match DutyRecords::decode(&**encoded) {
                Ok(shard) => shard.records.iter().for_each(|record| {
                    let record = DutyRecord { is_restored: true, ..*record };
                    table.merge_record(now, &record, Origin { is_on_site: true, is_live: false });
                }),
                Err(error) => tracing::error!(%error, "ignoring stored duties"),
            }
        }
        table.unwritten_shards.clear();
        table
    }

    /// Yields the key and the value of each changed shard. Other sites store their own headsets.
    pub fn take_writes(&mut self, now: LocalTime) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        std::mem::take(&mut self.unwritten_shards).into_iter().map(move |index| {
            let registers = (self.registers.range((UserId(index * USERS_PER_SHARD), 0)..))
                .take_while(|((user, _), _)| user.0 / USERS_PER_SHARD == index)
                .filter(|(_, register)| register.is_on_site);
            let records = registers.map(|(key, register)| register.build_record(now, *key));
            let shard = DutyRecords { records: records.collect() };
            ([KEY_PREFIX, &index.to_be_bytes()].concat(), shard.encode_to_vec())
        })
    }

    pub fn get_duty(&self, key: HeadsetKey) -> Option<Duty> {
        self.registers.get(&key).map(|register| register.duty)
    }

    pub fn get_recency(&self, now: LocalTime, key: HeadsetKey) -> Recency {
        self.registers.get(&key).map_or(Recency::Expired, |register| register.get_recency(now))
    }

    pub fn is_on_site(&self, key: HeadsetKey) -> bool {
        self.registers.get(&key).is_some_and(|register| register.is_on_site)
    }

    pub fn has_headset_on_duty(&self, user: UserId) -> bool {
        self.registers.range((user, 0)..=(user, u8::MAX)).any(|(_, register)| !register.duty.is_off)
    }

    pub fn build_record(&self, now: LocalTime, key: HeadsetKey) -> Option<DutyRecord> {
        self.registers.get(&key).map(|register| register.build_record(now, key))
    }

    pub fn iter_records(&self, now: LocalTime) -> impl Iterator<Item = DutyRecord> {
        self.registers.iter().map(move |(key, register)| register.build_record(now, *key))
    }

    /// Returns whether the headset's duty, recency or site has changed.
    pub fn merge_record(&mut self, now: LocalTime, record: &DutyRecord, origin: Origin) -> bool {
        let key = get_record_key(record);
        let silence = Duration::from_secs(record.silence_s.into());
        let mut merged = Register {
            duty: record.duty,
            expires_at: now + LOST_CONTACT_LIFETIME.saturating_sub(silence),
            first_expires_at: None,
            recency: if record.is_replaced { Recency::Replaced } else { Recency::Recent },
            is_on_site: origin.is_on_site,
            is_restored: record.is_restored,
        };
        let known = self.registers.get(&key).copied();
        match known {
            Some(known) if known.duty > merged.duty => return false,
            Some(known) if known.duty == merged.duty => {
                merged.is_on_site |= known.is_on_site;
                merged.first_expires_at = known.first_expires_at.filter(|_| origin.is_live);
                if known.expires_at + REPLACEMENT_TIME > merged.expires_at
                    && known.recency == Recency::Replaced
                {
                    merged.recency = Recency::Replaced;
                }
                // A relay that has kept running knows the time better than a disk.
                if (!known.is_restored, known.expires_at) > (!merged.is_restored, merged.expires_at)
                {
                    (merged.expires_at, merged.is_restored) = (known.expires_at, known.is_restored);
                }
            }
            Some(known) if merged.duty.is_off || !known.duty.is_off => {
                merged.first_expires_at = known.first_expires_at;
            }
            _ => merged.first_expires_at = origin.is_live.then_some(merged.expires_at),
        }
        merged.recency = merged.get_recency(now);
        self.registers.insert(key, merged);
        let get_state = |register: Register| (register.duty, register.recency, register.is_on_site);
        let is_changed = known.map(get_state) != Some(get_state(merged));
        if is_changed && (merged.is_on_site || known.is_some_and(|known| known.is_on_site)) {
            self.unwritten_shards.insert(key.0.0 / USERS_PER_SHARD);
        }
        is_changed
    }

    /// Notes that a relay could reach the headset until `now`.
    pub fn record_contact(&mut self, now: LocalTime, key: HeadsetKey) {
        if let Some(register) = self.registers.get_mut(&key) {
            (register.expires_at, register.is_restored) = (now + LOST_CONTACT_LIFETIME, false);
            if register.set_recency(Recency::Recent) && register.is_on_site {
                self.unwritten_shards.insert(key.0.0 / USERS_PER_SHARD);
            }
        }
    }

    /// Renews the headsets that satisfy `is_reachable`. Returns the users of those whose recency
    /// has changed.
    pub fn update_recency(
        &mut self,
        now: LocalTime,
        is_reachable: impl Fn(HeadsetKey) -> bool,
    ) -> Vec<UserId> {
        let (mut silent_keys, mut users) = (Vec::new(), Vec::new());
        for (key, register) in self.registers.iter_mut().filter(|(_, entry)| !entry.duty.is_off) {
            if is_reachable(*key) {
                (register.expires_at, register.is_restored) = (now + LOST_CONTACT_LIFETIME, false);
                users.extend(register.set_recency(Recency::Recent).then_some(key.0));
            } else if register.recency != Recency::Replaced {
                silent_keys.push(*key);
            }
        }
        for key @ (user, _) in silent_keys {
            let silent = self.registers[&key];
            let is_replaced =
                self.registers.range((user, 0)..=(user, u8::MAX)).any(|(_, other)| {
                    other.first_expires_at.is_some_and(|first| {
                        first > silent.expires_at && other.expires_at >= first + REPLACEMENT_TIME
                    })
                });
            let recency = if is_replaced { Recency::Replaced } else { silent.get_recency(now) };
            if self.registers.get_mut(&key).is_some_and(|register| register.set_recency(recency)) {
                users.push(user);
            }
        }
        self.unwritten_shards.extend(users.iter().map(|user| user.0 / USERS_PER_SHARD));
        users
    }

    /// Removes the expired registers that do not satisfy `is_enrolled`.
    pub fn remove_unenrolled(&mut self, now: LocalTime, is_enrolled: impl Fn(HeadsetKey) -> bool) {
        let removed = self
            .registers
            .extract_if(.., |key, register| register.expires_at <= now && !is_enrolled(*key));
        let stored = removed.filter(|(_, register)| register.is_on_site);
        self.unwritten_shards.extend(stored.map(|((user, _), _)| user.0 / USERS_PER_SHARD));
    }
}

impl Register {
    fn get_recency(&self, now: LocalTime) -> Recency {
        match self.recency {
            Recency::Replaced => Recency::Replaced,
            _ if now < self.expires_at => Recency::Recent,
            _ => Recency::Expired,
        }
    }

    /// Returns whether it has changed.
    fn set_recency(&mut self, recency: Recency) -> bool {
        std::mem::replace(&mut self.recency, recency) != recency
    }

    fn build_record(&self, now: LocalTime, key: HeadsetKey) -> DutyRecord {
        DutyRecord {
            silence_s: LOST_CONTACT_LIFETIME.saturating_sub(self.expires_at - now).as_secs() as u32,
            is_replaced: self.recency == Recency::Replaced,
            is_remote: !self.is_on_site,
            is_restored: self.is_restored,
            ..create_record(key, self.duty)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: LocalTime = LocalTime::MIN_START;
    const KEY: HeadsetKey = (UserId(300), 1);
    const LIVE: Origin = Origin { is_on_site: true, is_live: true };
    const ON_DUTY: Duty = Duty { run: 1, is_off: false };

    #[test]
    fn each_order_of_the_same_records_gives_the_same_register() {
        let records = [(1, false, 0), (1, true, 300), (2, false, 50), (2, false, 10)].map(
            |(run, is_off, silence_s)| DutyRecord {
                silence_s,
                ..create_record(KEY, Duty { run, is_off })
            },
        );
        // Each sequence of 5 that has all 4 records.
        let orders = (0..4usize.pow(5)).map(|code| [0, 2, 4, 6, 8].map(|shift| code >> shift & 3));
        for order in orders.filter(|order| (0..4).all(|index| order.contains(&index))) {
            let mut table = DutyTable::default();
            order.iter().for_each(|index| _ = table.merge_record(START, &records[*index], LIVE));
            assert_eq!(table.build_record(START, KEY), Some(records[3]), "{order:?}");
        }
    }

    #[test]
    fn an_expired_loss_stays_expired_across_a_restart() {
        let (mut table, mut entries) = (DutyTable::default(), Entries::default());
        table.merge_record(START, &create_record(KEY, ON_DUTY), LIVE);
        let end = START + LOST_CONTACT_LIFETIME;
        for (now, expected) in [(START, Recency::Recent), (end, Recency::Expired)] {
            table.update_recency(now, |_| false);
            entries.extend(table.take_writes(now).map(|(key, value)| (key, value.into())));
            assert_eq!(DutyTable::load(START, &entries).get_recency(START, KEY), expected);
        }
    }

    #[test]
    fn only_a_headset_that_starts_after_a_loss_replaces_the_lost_one() {
        let (spare, lost_at) = ((KEY.0, 2), START + Duration::from_secs(5));
        let later = lost_at + Duration::from_secs(1);
        for (started_at, expected) in [(START, Recency::Recent), (later, Recency::Replaced)] {
            let mut table = DutyTable::default();
            table.merge_record(lost_at, &create_record(KEY, ON_DUTY), LIVE);
            table.merge_record(started_at, &create_record(spare, ON_DUTY), LIVE);
            for (now, expected) in [(later, Recency::Recent), (later + REPLACEMENT_TIME, expected)]
            {
                table.update_recency(now, |key| key == spare);
                assert_eq!(table.get_recency(now, KEY), expected);
            }
        }
    }
}
