//! The headset of each console session that has started voice. It ends with the session.

use std::collections::{BTreeMap, BTreeSet};

use imbl::OrdMap;
use prost::Message;
use quayvox_protocol::access::WireRevision;
use quayvox_routing::operation::{AddHeadset, PutBrowserUser, RemoveUser, RevokeHeadset};
use quayvox_routing::{HeadsetId, Operation, Snapshot, UserId};

use super::digests::digest_bytes;
use crate::*;

pub fn get_browser_user_name(account: &str) -> String {
    format!("{} (console)", account.trim())
}

#[derive(Clone, PartialEq, Message)]
pub struct VoiceRecord {
    #[prost(string, tag = 1)]
    pub(super) session_id: String,
    #[prost(string, tag = 2)]
    account: String,
    #[prost(uint32, tag = 3)]
    pub user: u32,
    #[prost(uint32, tag = 4)]
    pub headset: u32,
    #[prost(int64, tag = 5)]
    pub expires_at_ms: i64,
    #[prost(message, required, tag = 6)]
    session_start: WireRevision,
    /// A new password ends the account's sessions.
    #[prost(fixed64, tag = 7)]
    password_digest: u64,
}

impl VoiceRecord {
    fn is_enrolled(&self, snapshot: &Snapshot) -> bool {
        snapshot.is_enrolled(UserId(self.user), HeadsetId(self.headset))
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Voices {
    /// By session id.
    pub(super) records: OrdMap<String, VoiceRecord>,
}

impl FromIterator<VoiceRecord> for Voices {
    fn from_iter<I: IntoIterator<Item = VoiceRecord>>(records: I) -> Self {
        let records = records.into_iter().map(|record| (record.session_id.clone(), record));
        Self { records: records.collect() }
    }
}

/// Returns the account and the session id of `request`, if it may use voice.
fn require_session(request: &Request) -> Result<(&Account, &str), Rejection> {
    match (&request.credential, &request.session_id) {
        (Some(Credential::Account(account)), Some(id))
            if account.role() >= AccessRole::Dispatcher =>
        {
            Ok((account, id))
        }
        _ => Err(RejectionKind::Forbidden
            .with_message("voice needs the sign-in session of a dispatcher or an admin")),
    }
}

impl Voices {
    pub fn iter_records(&self) -> impl Iterator<Item = &VoiceRecord> {
        self.records.values()
    }

    pub fn find_record(&self, session_id: &str, snapshot: &Snapshot) -> Option<&VoiceRecord> {
        self.records.get(session_id).filter(|record| record.is_enrolled(snapshot))
    }

    /// Returns no operation if the session already has `headset`.
    pub fn derive_start(
        &self,
        request: &Request,
        headset: u32,
        snapshot: &Snapshot,
    ) -> Result<Vec<Operation>, Rejection> {
        let (account, session_id) = require_session(request)?;
        let previous = self.find_record(session_id, snapshot).map(|record| record.headset);
        if previous == Some(headset) {
            return Ok(Vec::new());
        }
        let user = get_browser_user_name(&account.name);
        let mut operations =
            vec![PutBrowserUser { name: user.clone(), sites: account.sites.clone() }.into()];
        operations
            .extend(previous.map(|headset| RevokeHeadset { user: user.clone(), headset }.into()));
        operations.push(AddHeadset { user, headset }.into());
        Ok(operations)
    }

    /// `snapshot` is the result of [`Self::derive_start`].
    pub fn record_start(
        &mut self,
        request: &Request,
        start: &StartVoice,
        snapshot: &Snapshot,
    ) -> Result<(), Rejection> {
        let (account, session_id) = require_session(request)?;
        let user = snapshot.find_user(&get_browser_user_name(&account.name));
        let record = VoiceRecord {
            session_id: session_id.into(),
            account: account.name.clone(),
            user: user.map_or(0, |user| user.id.0),
            headset: start.headset,
            expires_at_ms: start.expires_at_ms,
            session_start: request.session_start.unwrap_or_default(),
            password_digest: digest_bytes(account.password_hash.as_bytes()),
        };
        let enrolled = self.iter_records().filter(|record| record.is_enrolled(snapshot));
        *self = enrolled.cloned().chain([record]).collect();
        Ok(())
    }

    /// Returns the operations that revoke the headsets of ended sessions, remove the browser users
    /// that then have none, and give the others their accounts' sites.
    pub fn derive_endings(
        &self,
        snapshot: &Snapshot,
        (principals, sessions): (&Principals, &SignInSessions),
        time_ms: i64,
    ) -> Vec<Operation> {
        let mut valid = BTreeMap::<UserId, (&Account, BTreeSet<u32>)>::new();
        for record in self.iter_records().filter(|record| record.is_enrolled(snapshot)) {
            if let Some(account) = principals.find_account(&record.account)
                && account.role() >= AccessRole::Dispatcher
                && digest_bytes(account.password_hash.as_bytes()) == record.password_digest
                && time_ms < record.expires_at_ms
                && !sessions.has_ended(
                    &record.session_id,
                    &account.name,
                    record.session_start.into(),
                )
            {
                let entry = valid.entry(UserId(record.user)).or_insert((account, BTreeSet::new()));
                entry.1.insert(record.headset);
            }
        }
        let mut operations = Vec::new();
        for user in snapshot.iter_browser_users() {
            let name = user.name.to_string();
            let Some((account, headsets)) = valid.get(&user.id) else {
                operations.push(RemoveUser { user: name }.into());
                continue;
            };
            let ended = user.headsets.iter().filter(|id| !headsets.contains(&id.0));
            operations
                .extend(ended.map(|id| RevokeHeadset { user: name.clone(), headset: id.0 }.into()));
            if !user.sites.iter().map(|site| &site.0).eq(&account.sites) {
                operations.push(PutBrowserUser { name, sites: account.sites.clone() }.into());
            }
        }
        operations
    }
}
