//! How revocations survive a rollback of every control disk while the state has no key for
//! `relay_copy`: in the logs of releases up to 0.2.1, and during an upgrade from one.
//!
//! Each revocation takes a version, whose delta lists the digests of the credentials that remain.
//! A state that adopts a newer list from a relay drops every credential that the list omits. A
//! pending schedule counts as a credential, because it acts for its author. The end of a session
//! lists nothing: its version's request digest identifies the session. The list also has the
//! rights of each account and token that was ever edited, which replace those of an older record.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use prost::Message;
use quayvox_protocol::access::WireRevision;
use quayvox_protocol::distribution::Update;
use quayvox_routing::{RecoveryUpdate, Snapshot, UserId, fold_name};

use crate::state::digests::{digest_bytes, digest_request};
use crate::state::records::retain_records;
use crate::state::sessions::ALL_ACCOUNTS;
use crate::*;

/// Set in the request digest of a version that ends a session.
const SESSION_END_BITS: u64 = 0xffff;
/// The request digest of a version that ends all sessions of an account, without identifying it.
const ALL_SESSIONS_DIGEST: u64 = u64::MAX;
/// No password matches it.
pub(in crate::state) const DISABLED_PASSWORD_HASH: &str = "disabled";

#[derive(Message)]
struct CredentialList {
    /// Distinguishes two lists with the same digests.
    #[prost(message, required, tag = 1)]
    revision: WireRevision,
    #[prost(fixed64, repeated, tag = 2)]
    digests: Vec<u64>,
    /// Only in lists from format 2, whose log entries must replay to the same bytes.
    #[prost(message, repeated, tag = 3)]
    revoked_sessions: Vec<SignInSession>,
    #[prost(uint64, tag = 4)]
    enrolment_revocation_count: u64,
    /// By the digest of an account's folded name, or of a token's hash.
    #[prost(btree_map = "fixed64, message", tag = 5)]
    edited_rights: BTreeMap<u64, EditedRights>,
}

/// A token has only `can_play_recordings`.
#[derive(Clone, PartialEq, Message)]
struct EditedRights {
    #[prost(bool, tag = 1)]
    can_play_recordings: bool,
    #[prost(int32, tag = 2)]
    role: i32,
    #[prost(uint32, repeated, tag = 3)]
    sites: Vec<u32>,
    #[prost(uint64, tag = 4)]
    version: u64,
    #[prost(fixed64, tag = 5)]
    password_digest: u64,
}

fn digest_account_name(name: &str) -> u64 {
    digest_bytes(fold_name(name).as_bytes())
}

/// Returns the rights of the records that `request` edits, or that the previous list has as edited.
fn collect_edited_rights(state: &State, request: &Request) -> BTreeMap<u64, EditedRights> {
    let Principals { accounts, tokens } = &state.principals;
    let edited = match request.command.as_ref().filter(|_| request.has_rule(Rule::ListedRights)) {
        Some(Command::PutAccount(account)) => Some(digest_account_name(&account.name)),
        Some(Command::UpdateAccount(update)) => Some(digest_account_name(&update.target.name)),
        Some(Command::SetRecordingRight(RecordingRight { actor, .. })) => {
            let name = actor.strip_prefix(TOKEN_ACTOR_PREFIX);
            let token = name.and_then(|name| state.principals.find_named_token(name));
            Some(token.map_or(digest_account_name(actor), |token| digest_bytes(&token.hash)))
        }
        _ => None,
    };
    let previous = decode_list(&state.snapshot).edited_rights;
    let accounts = accounts.values().map(|account| {
        let rights = EditedRights {
            can_play_recordings: account.can_play_recordings,
            role: account.role,
            sites: account.sites.clone(),
            version: account.version,
            password_digest: digest_bytes(account.password_hash.as_bytes()),
        };
        (digest_account_name(&account.name), rights)
    });
    let tokens = tokens.values().map(|token| {
        let can_play_recordings = token.can_play_recordings;
        (digest_bytes(&token.hash), EditedRights { can_play_recordings, ..Default::default() })
    });
    let records = accounts.chain(tokens);
    records.filter(|(key, _)| edited == Some(*key) || previous.contains_key(key)).collect()
}

/// Returns the names of the accounts that are disabled because their newer password is lost.
fn adopt_rights(principals: &mut Principals, edited: &BTreeMap<u64, EditedRights>) -> Vec<String> {
    for hash in principals.tokens.clone().keys() {
        if let Some(rights) = edited.get(&digest_bytes(hash)) {
            Arc::make_mut(&mut principals.tokens[hash]).can_play_recordings =
                rights.can_play_recordings;
        }
    }
    let mut disabled_names = Vec::new();
    for name in principals.accounts.clone().keys() {
        let Some(rights) = edited.get(&digest_account_name(name)) else { continue };
        let account = Arc::make_mut(&mut principals.accounts[name]);
        (account.role, account.sites) = (rights.role, rights.sites.clone());
        (account.can_play_recordings, account.version) =
            (rights.can_play_recordings, rights.version);
        if digest_bytes(account.password_hash.as_bytes()) != rights.password_digest {
            account.password_hash = DISABLED_PASSWORD_HASH.into();
            disabled_names.push(account.name.clone());
        }
    }
    disabled_names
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

fn digest_session(id: &str) -> u64 {
    digest_bytes(id.as_bytes()) | SESSION_END_BITS
}

fn digest_account_sessions(name: &str) -> u64 {
    digest_session(&format!("account {}", fold_name(name)))
}

/// Returns what relays store with the version of `request`.
pub(in crate::state) fn build_listing_update(
    state: &State,
    request: &Request,
    is_revocation: bool,
) -> RecoveryUpdate {
    let lists_sessions = || !decode_list(&state.snapshot).revoked_sessions.is_empty();
    let (request_digest, needs_list) = match &request.command {
        Some(Command::RedeemEnrolmentToken(redemption)) => {
            (digest_bytes(&redemption.hash), is_revocation)
        }
        Some(Command::PutSession(session)) if request.has_rule(Rule::SessionDigests) => {
            (digest_session(&session.id), lists_sessions())
        }
        Some(Command::RevokeSessions(SessionRevocation {
            account,
            id: None,
            has_account_digest: true,
        })) => (digest_account_sessions(account), lists_sessions()),
        Some(Command::RevokeSessions(SessionRevocation { id, .. })) => {
            (id.as_deref().map_or(ALL_SESSIONS_DIGEST, digest_session), lists_sessions())
        }
        _ => (digest_request(request), is_revocation),
    };
    RecoveryUpdate {
        request_digest,
        credential_list: needs_list.then(|| encode_list(state, request)),
        ..RecoveryUpdate::default()
    }
}

fn iter_credential_digests(state: &State) -> impl Iterator<Item = u64> {
    iter_digests(&state.principals.accounts)
        .chain(iter_digests(&state.principals.tokens))
        .chain(iter_digests(&state.schedules.records))
        .chain(iter_digests(&state.enrolments.tokens))
}

/// Counts the credentials that the routes list as valid, and that `state` lacks.
pub(in crate::state) fn count_missing_credentials(state: &State) -> usize {
    let known = BTreeSet::from_iter(iter_credential_digests(state));
    decode_list(&state.snapshot).digests.iter().filter(|digest| !known.contains(digest)).count()
}

fn encode_list(state: &State, request: &Request) -> Bytes {
    let sessions = state.sessions.records.values();
    let revoked =
        sessions.filter(|session| session.is_revoked && !request.has_rule(Rule::SessionDigests));
    let list = CredentialList {
        revision: state.snapshot.revision.into(),
        digests: iter_credential_digests(state).collect(),
        revoked_sessions: revoked.map(|session| SignInSession::clone(session)).collect(),
        enrolment_revocation_count: state.enrolments.revocation_count,
        edited_rights: collect_edited_rights(state, request),
    };
    list.encode_to_vec().into()
}

fn decode_list(snapshot: &Snapshot) -> CredentialList {
    CredentialList::decode(snapshot.recovery.credential_list.as_ref()).unwrap_or_default()
}

impl State {
    /// Makes this copy of the state authenticate as of the newer `snapshot`. Unlike an adoption, one
    /// sign-out does not end each session that has no record: see [`Self::lists_session_end`].
    pub(crate) fn preview_revocations(&mut self, snapshot: Snapshot) {
        let base = std::mem::replace(&mut self.snapshot, snapshot);
        let cutoff = self.sessions.cutoffs.get(ALL_ACCOUNTS).copied().unwrap_or_default();
        adopt_revocations(self, &base);
        let mut requests = self.snapshot.recovery.iter_requests(self.snapshot.revision);
        let end = requests.find(|(revision, digest)| {
            *revision == base.revision || *digest == ALL_SESSIONS_DIGEST
        });
        if end.is_some_and(|(revision, _)| revision == base.revision) {
            self.sessions.cutoffs.insert(ALL_ACCOUNTS.into(), cutoff);
        }
    }

    /// Returns the ids of the pending schedules whose authors may have lacked the rights at a version
    /// of `update`. A snapshot shows only that an author's account was edited.
    pub(crate) fn collect_lost_suspensions(&self, update: &Update) -> BTreeSet<String> {
        let iter_pending =
            || self.schedules.iter_due(i64::MAX).filter(|schedule| !schedule.has_lost_rights);
        if let Some(snapshot) =
            update.snapshot.as_ref().and_then(|bytes| Snapshot::decode(bytes).ok())
        {
            let edited = decode_list(&snapshot).edited_rights;
            let is_edited = |account: &Arc<Account>| {
                edited
                    .get(&digest_account_name(&account.name))
                    .is_some_and(|rights| rights.version != account.version)
            };
            let schedules = iter_pending()
                .filter(|schedule| self.find_account(&schedule.actor).is_some_and(is_edited));
            return schedules.map(|schedule| schedule.id.clone()).collect();
        }
        let (mut routes, mut ids) = (self.snapshot.clone(), BTreeSet::new());
        for delta in &update.deltas {
            let Ok(applied) = routes.apply_delta(delta) else { continue };
            let previous = std::mem::replace(&mut routes, applied.snapshot);
            if routes.recovery.credential_list != previous.recovery.credential_list {
                let mut principals = self.principals.clone();
                adopt_rights(&mut principals, &decode_list(&routes).edited_rights);
                let schedules =
                    iter_pending().filter(|schedule| schedule.is_suspended(&principals));
                ids.extend(schedules.map(|schedule| schedule.id.clone()));
            }
        }
        ids
    }

    /// Returns whether a recent version ended the session `id`.
    pub fn lists_session_end(&self, id: &str) -> bool {
        self.snapshot.recovery.request_digests.contains(&digest_session(id))
    }
}

/// Drops what was revoked, changed or used after `base`, the snapshot before an adoption.
pub(in crate::state) fn adopt_revocations(state: &mut State, base: &Snapshot) {
    let State { snapshot, principals, sessions, enrolments, schedules, .. } = state;
    let iter_requests = || snapshot.recovery.iter_requests(snapshot.revision);
    let request_digests = BTreeSet::from_iter(iter_requests().map(|(_, digest)| digest));
    let has_all_requests = iter_requests().any(|(revision, _)| revision == base.revision);
    retain_records(&mut enrolments.tokens, |token| {
        let is_unchanged = |id| base.users.get(&id) == snapshot.users.get(&id);
        let is_known = has_all_requests || token.user.map(UserId).is_none_or(is_unchanged);
        token.is_redeemed || (is_known && !request_digests.contains(&digest_bytes(&token.hash)))
    });

    let session_ends = Vec::from_iter(iter_requests().filter(|(revision, digest)| {
        *revision > base.revision && digest & SESSION_END_BITS == SESSION_END_BITS
    }));
    if !has_all_requests || session_ends.iter().any(|(_, digest)| *digest == ALL_SESSIONS_DIGEST) {
        sessions
            .revoke_sessions(None, snapshot.revision, |session| session.start_revision.is_some());
    }
    if let Some((newest, _)) = session_ends.first() {
        let has_ended =
            |session: &SignInSession| request_digests.contains(&digest_session(&session.id));
        sessions.revoke_sessions(None, *newest, has_ended);
        let revisions = BTreeMap::from_iter(
            session_ends.iter().rev().map(|(revision, digest)| (digest, revision)),
        );
        for name in principals.accounts.keys() {
            if let Some(revision) = revisions.get(&digest_account_sessions(name)) {
                sessions.revoke_sessions(Some(name), **revision, |_| true);
            }
        }
    }

    if snapshot.recovery.credential_list == base.recovery.credential_list {
        return;
    }
    let list = decode_list(snapshot);
    let revoked_sessions = list.revoked_sessions.into_iter();
    sessions.records.extend(revoked_sessions.map(|session| (session.id.clone(), session)));
    if list.enrolment_revocation_count != enrolments.revocation_count {
        enrolments.revoke_tokens(|token| token.node.is_none());
        enrolments.revocation_count = list.enrolment_revocation_count;
    }
    let digests = BTreeSet::from_iter(list.digests);
    let is_valid = |record: &dyn Revocable| {
        record.compute_digest().is_none_or(|digest| digests.contains(&digest))
    };
    retain_records(&mut principals.accounts, |record| {
        is_valid(record) || list.edited_rights.contains_key(&digest_account_name(&record.name))
    });
    retain_records(&mut principals.tokens, |record| is_valid(record));
    let cancelled = schedules.records.values().filter(|record| !is_valid(&***record));
    let cancelled = Vec::from_iter(cancelled.cloned());
    retain_records(&mut schedules.records, |record| is_valid(record));
    retain_records(&mut enrolments.tokens, |record| is_valid(record));
    for name in adopt_rights(principals, &list.edited_rights) {
        let summary =
            format!("disable account {name:?}, whose newer password is lost; set a new one");
        state.administration_log.append_record(&state.build_recovery_request(), summary);
    }
    // A lost version may have restored one of these, and another may have cancelled it.
    state.displaced_schedules.clear();
    if state.has_rule(Rule::CancellationRecords) {
        cancelled.iter().for_each(|schedule| state.record_cancellation(schedule, 0));
        state.mark_cancellations_incomplete();
    }
}
