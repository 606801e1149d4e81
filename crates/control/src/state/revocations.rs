//! Revocations that survive a rollback of every control disk.
//!
//! Each revocation takes a version, whose delta lists the digests of the credentials that remain.
//! A state that adopts a newer list from a relay drops every credential that the list omits. A
//! pending schedule counts as a credential, because it acts for its author.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use prost::Message;
use quayvox_protocol::access::WireRevision;
use quayvox_routing::{RecoveryUpdate, Snapshot, UserId};

use super::digests::{digest_bytes, digest_request};
use crate::*;

#[derive(Message)]
struct CredentialList {
    /// Distinguishes two lists with the same digests.
    #[prost(message, required, tag = 1)]
    revision: WireRevision,
    #[prost(fixed64, repeated, tag = 2)]
    digests: Vec<u64>,
    /// A session is valid without a record, so these are listed instead of the valid ones.
    #[prost(message, repeated, tag = 3)]
    revoked_sessions: Vec<Session>,
}

trait Revocable {
    /// Returns `None` for a record that is not listed.
    fn compute_digest(&self) -> Option<u64>;
}

impl Revocable for Account {
    fn compute_digest(&self) -> Option<u64> {
        Some(digest_bytes(&self.encode_to_vec()))
    }
}

impl Revocable for Token {
    fn compute_digest(&self) -> Option<u64> {
        Some(digest_bytes(&self.hash))
    }
}

impl Revocable for ScheduledChange {
    fn compute_digest(&self) -> Option<u64> {
        self.result.is_none().then(|| digest_bytes(self.id.as_bytes()))
    }
}

/// Users' tokens are too many to list, so a redemption's request digest is its token's.
impl Revocable for EnrolmentToken {
    fn compute_digest(&self) -> Option<u64> {
        (self.node.is_some() && !self.is_redeemed).then(|| digest_bytes(&self.hash))
    }
}

fn iter_digests<K: Ord>(records: &OrdMap<K, Arc<impl Revocable>>) -> impl Iterator<Item = u64> {
    records.values().filter_map(|record| record.compute_digest())
}

pub(super) fn retain_records<K: Ord + Clone, V>(
    records: &mut OrdMap<K, Arc<V>>,
    is_retained: impl Fn(&V) -> bool,
) {
    *records =
        std::mem::take(records).into_iter().filter(|(_, value)| is_retained(value)).collect();
}

impl State {
    pub(super) fn build_recovery_update(
        &self,
        request: &Request,
        is_revocation: bool,
    ) -> RecoveryUpdate {
        let credential_list = is_revocation.then(|| self.encode_credential_list());
        let request_digest = match &request.command {
            Some(Command::RedeemEnrolmentToken(redemption)) => digest_bytes(&redemption.hash),
            _ => digest_request(request),
        };
        RecoveryUpdate { request_digest, credential_list }
    }

    fn encode_credential_list(&self) -> Bytes {
        let digests = iter_digests(&self.accounts)
            .chain(iter_digests(&self.tokens))
            .chain(iter_digests(&self.schedules))
            .chain(iter_digests(&self.enrolment_tokens));
        let revision = self.snapshot.revision.into();
        let revoked = self.sessions.values().filter(|session| session.is_revoked);
        let revoked_sessions = revoked.map(|session| Session::clone(session)).collect();
        CredentialList { revision, digests: digests.collect(), revoked_sessions }
            .encode_to_vec()
            .into()
    }

    /// Adds a version with no operations, after `request` has removed or changed a credential.
    pub(super) fn publish_revocation(&mut self, request: &Request) {
        if request.rules_version == 0 {
            return;
        }
        let applied = self.snapshot.apply_empty_change(self.build_recovery_update(request, true));
        self.install_change(request, applied);
    }

    /// Drops what was revoked, changed or used after `base`, the snapshot before an adoption.
    pub(super) fn adopt_revocations(&mut self, base: &Snapshot) {
        let iter_requests = || self.snapshot.recovery.iter_requests(self.snapshot.revision);
        let request_digests = BTreeSet::from_iter(iter_requests().map(|(_, digest)| digest));
        let has_all_requests = iter_requests().any(|(revision, _)| revision == base.revision);
        retain_records(&mut self.enrolment_tokens, |token| {
            let is_unchanged = |id| base.users.get(&id) == self.snapshot.users.get(&id);
            let is_known = has_all_requests || token.user.map(UserId).is_none_or(is_unchanged);
            token.is_redeemed || (is_known && !request_digests.contains(&digest_bytes(&token.hash)))
        });
        let list = &self.snapshot.recovery.credential_list;
        if *list == base.recovery.credential_list {
            return;
        }
        let list = CredentialList::decode(list.as_ref()).unwrap_or_default();
        self.sessions
            .extend(list.revoked_sessions.into_iter().map(|session| (session.id.clone(), session)));
        let digests = BTreeSet::from_iter(list.digests);
        let is_valid = |record: &dyn Revocable| {
            record.compute_digest().is_none_or(|digest| digests.contains(&digest))
        };
        retain_records(&mut self.accounts, |record| is_valid(record));
        retain_records(&mut self.tokens, |record| is_valid(record));
        retain_records(&mut self.schedules, |record| is_valid(record));
        retain_records(&mut self.enrolment_tokens, |record| is_valid(record));
    }
}
