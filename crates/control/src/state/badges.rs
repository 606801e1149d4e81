//! The hashes of people's badges. Relays hold only [`User::badge_serial`].

use bytes::Bytes;
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use prost::Message;
use quayvox_routing::operation::UpdateUser;
use quayvox_routing::{Applied, Operation, Snapshot, User, UserId, fold_number};
use ring::hmac;

use super::validation::reject_as_invalid;
use crate::{Rejection, RejectionKind};

/// In characters.
pub const MAX_BADGE_LENGTH: usize = 128;

/// The badges that one change assigns.
#[derive(Clone, PartialEq, Message)]
pub struct BadgeHashes {
    #[prost(bytes = "bytes", tag = 1)]
    pub(super) key: Bytes,
    /// One for each `ChangeBadge` operation. An empty one removes the badge.
    #[prost(bytes = "bytes", repeated, tag = 2)]
    pub(super) hashes: Vec<Bytes>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct BadgeRecord {
    #[prost(uint32, tag = 1)]
    pub(super) user: u32,
    /// The record is valid while this is the user's `badge_serial`.
    #[prost(uint32, tag = 2)]
    pub(super) serial: u32,
    #[prost(bytes = "bytes", tag = 3)]
    pub(super) hash: Bytes,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct StoredBadges {
    #[prost(bytes = "bytes", tag = 1)]
    pub(super) key: Bytes,
    #[prost(message, repeated, tag = 2)]
    pub(super) records: Vec<BadgeRecord>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Badges {
    /// The HMAC key. It is empty until the first badge is assigned.
    pub(super) key: Bytes,
    pub(super) records: OrdMap<UserId, BadgeRecord>,
    pub(super) owners: OrdMap<Bytes, UserId>,
}

/// Ignores case and leading zeros, in which readers differ.
fn compute_hash(key: &[u8], badge: &str) -> Bytes {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), fold_number(badge).as_bytes());
    Bytes::copy_from_slice(tag.as_ref())
}

/// The hash of an empty badge is empty.
fn compute_checked_hash(key: &[u8], badge: &str) -> Result<Bytes, Rejection> {
    let badge = badge.trim();
    match badge.chars().count() {
        0 => Ok(Bytes::new()),
        1..=MAX_BADGE_LENGTH if !badge.contains(char::is_control) => Ok(compute_hash(key, badge)),
        _ => Err(reject_as_invalid(format!(
            "badge must have at most {MAX_BADGE_LENGTH} characters and no control character"
        ))),
    }
}

impl Badges {
    pub(super) fn hash_badge(&self, badge: &str) -> Bytes {
        compute_hash(&self.key, badge)
    }

    /// `initial_key` becomes the key if there is none yet. An empty badge means none.
    pub fn hash_assignments<'a>(
        &self,
        initial_key: &[u8],
        badges: impl Iterator<Item = &'a str>,
    ) -> Result<BadgeHashes, Rejection> {
        let key = Bytes::copy_from_slice(if self.key.is_empty() { initial_key } else { &self.key });
        let hashes = badges.map(|badge| compute_checked_hash(&key, badge));
        Ok(BadgeHashes { hashes: hashes.collect::<Result<_, _>>()?, key })
    }

    /// Fails if `badge` cannot be assigned.
    pub fn find_badge_owner<'a>(
        &self,
        badge: &str,
        snapshot: &'a Snapshot,
    ) -> Result<Option<&'a User>, Rejection> {
        Ok(self.find_owner(&compute_checked_hash(&self.key, badge)?, snapshot))
    }

    pub fn has_badge(&self, user: &User) -> bool {
        self.find_hash(user).is_some()
    }

    pub(super) fn find_hash(&self, user: &User) -> Option<&Bytes> {
        let record = self.records.get(&user.id)?;
        (record.serial == user.badge_serial).then_some(&record.hash)
    }

    pub(super) fn find_owner<'a>(&self, hash: &Bytes, snapshot: &'a Snapshot) -> Option<&'a User> {
        let user = snapshot.users.get(self.owners.get(hash)?)?;
        self.has_badge(user).then_some(user)
    }

    /// A removed user keeps the record, for a restore that revives the user; it signs nobody in, and its badge can be assigned again.
    pub(super) fn apply_change(
        &self,
        applied: &Applied,
        assigned: Option<&BadgeHashes>,
    ) -> Result<Self, Rejection> {
        let (mut badges, snapshot) = (self.clone(), &applied.snapshot);
        let Some(BadgeHashes { key, hashes }) = assigned else { return Ok(badges) };
        if !self.key.is_empty() && self.key != key {
            let message = "the key of the badge hashes has just changed; try again";
            return Err(RejectionKind::Conflict.with_message(message));
        }
        badges.key = Bytes::copy_from_slice(key);
        let operations = applied.delta.decode_change().map_err(reject_as_invalid)?.operations;
        let names = operations.iter().filter_map(|operation| match operation {
            Operation::ChangeBadge(change) => Some(&change.user),
            _ => None,
        });
        for (name, hash) in names.zip(hashes) {
            let user = snapshot.require_user(name).map_err(reject_as_invalid)?;
            badges.remove_record(user.id);
            if let Some(owner) = badges.find_owner(hash, snapshot) {
                let message = format!("the badge for {name:?} already belongs to {:?}", owner.name);
                return Err(RejectionKind::Conflict.with_message(message));
            } else if !hash.is_empty() {
                let (user, serial) = (user.id.0, user.badge_serial);
                badges.insert_record(BadgeRecord { user, serial, hash: hash.clone() });
            }
        }
        Ok(badges)
    }

    /// Returns whether a user has the hash of `previous` with another serial.
    pub(super) fn has_repeated_hash(&self, previous: &Self) -> bool {
        previous.records.diff(&self.records).any(|difference| match difference {
            DiffItem::Update { old, new } => old.1.hash == new.1.hash,
            DiffItem::Add(..) | DiffItem::Remove(..) => false,
        })
    }

    /// Returns `applied` with an empty `UpdateUser` for each assignment of the badge that its user had
    /// in `previous`, because a new serial makes the user's device forget the badge.
    pub(super) fn keep_unchanged_serials(
        &mut self,
        (previous, before): (&Self, &Snapshot),
        applied: Applied,
    ) -> Result<Applied, Rejection> {
        if !self.has_repeated_hash(previous) {
            return Ok(applied);
        }
        let mut change = applied.delta.decode_change().map_err(reject_as_invalid)?;
        let mut is_edited = false;
        for operation in &mut change.operations {
            if let Operation::ChangeBadge(assignment) = operation
                && let Ok(user) = applied.snapshot.require_user(&assignment.user)
                && before
                    .require_user(&assignment.user)
                    .is_ok_and(|old| old.id == user.id && previous.has_badge(old))
                && let record = &previous.records[&user.id]
                && self.owners.get(&record.hash) == Some(&user.id)
            {
                self.insert_record(record.clone());
                *operation =
                    UpdateUser { user: assignment.user.clone(), ..Default::default() }.into();
                is_edited = true;
            }
        }
        if !is_edited {
            return Ok(applied);
        }
        before
            .apply_requested_change(&change, applied.delta.get_recovery().cloned())
            .map_err(reject_as_invalid)
    }

    pub(super) fn insert_record(&mut self, record: BadgeRecord) {
        self.remove_record(UserId(record.user));
        if let Some(previous) = self.owners.insert(record.hash.clone(), UserId(record.user)) {
            self.records.remove(&previous);
        }
        self.records.insert(UserId(record.user), record);
    }

    pub(super) fn remove_record(&mut self, user: UserId) {
        if let Some(record) = self.records.remove(&user) {
            self.owners.remove(&record.hash);
        }
    }

    pub(super) fn to_stored(&self) -> Option<StoredBadges> {
        let records = self.records.values().cloned().collect();
        (!self.key.is_empty()).then(|| StoredBadges { key: self.key.clone(), records })
    }
}

impl From<StoredBadges> for Badges {
    fn from(StoredBadges { key, records }: StoredBadges) -> Self {
        let mut badges = Self { key, ..Self::default() };
        records.into_iter().for_each(|record| badges.insert_record(record));
        badges
    }
}
