//! The users that an identity provider has created through SCIM. A record outlives its person,
//! because a provider deactivates a leaver, and still reads and edits that user afterwards.

use std::sync::Arc;

use imbl::OrdMap;
use prost::Message;
use quayvox_routing::{Snapshot, UserId, fold_name};

use super::validation::{check_limit, reject_as_invalid};
use crate::{ChangeCommand, Rejection, RejectionKind, Request, State};

const MAX_RECORD_COUNT: usize = 200_000;

#[derive(Clone, PartialEq, Message)]
pub struct ProvisionedUser {
    #[prost(string, tag = 1)]
    pub id: String,
    /// Unique without regard to case.
    #[prost(string, tag = 2)]
    pub user_name: String,
    #[prost(string, optional, tag = 3)]
    pub external_id: Option<String>,
    /// Opaque to the state machine.
    #[prost(string, tag = 4)]
    pub attributes: String,
    /// The person's id, which may be that of a removed one. The state sets this and the later fields.
    #[prost(uint32, optional, tag = 5)]
    pub user: Option<u32>,
    /// Counts the record's edits, from 1.
    #[prost(uint64, tag = 6)]
    pub serial: u64,
    #[prost(int64, tag = 7)]
    pub created_at_ms: i64,
    #[prost(int64, tag = 8)]
    pub modified_at_ms: i64,
}

/// Edits one record and its person atomically.
#[derive(Clone, PartialEq, Message)]
pub struct Provision {
    #[prost(string, tag = 1)]
    pub id: String,
    /// A conflict unless this is the record's serial; 0 for a new record.
    #[prost(uint64, tag = 2)]
    pub base_serial: u64,
    /// `None` deletes the record.
    #[prost(message, optional, tag = 3)]
    pub record: Option<ProvisionedUser>,
    #[prost(message, optional, tag = 4)]
    pub change: Option<ChangeCommand>,
    /// The name of the record's person after `change`, if there is one.
    #[prost(string, optional, tag = 5)]
    pub person: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ProvisionedUsers {
    /// By id.
    pub records: OrdMap<String, Arc<ProvisionedUser>>,
    ids_by_name: OrdMap<String, String>,
    ids_by_user: OrdMap<UserId, String>,
}

impl State {
    pub(super) fn execute_provision(
        &mut self,
        request: &Request,
        provision: &Provision,
    ) -> Result<(), Rejection> {
        let record = self.provisioned_users.records.get(&provision.id);
        if record.map_or(0, |record| record.serial) != provision.base_serial {
            let message = format!("SCIM user {:?} has just changed", provision.id);
            return Err(RejectionKind::Conflict.with_message(message));
        }
        if let Some(change) = &provision.change {
            self.execute_change(request, change)?;
        }
        let summary = self.provisioned_users.apply_provision(request, provision, &self.snapshot)?;
        // The audit log has the other edits.
        if provision.change.is_none() {
            self.administration_log.append_record(request, summary);
        }
        Ok(())
    }
}

impl ProvisionedUsers {
    pub fn find_by_user_name(&self, user_name: &str) -> Option<&Arc<ProvisionedUser>> {
        self.records.get(self.ids_by_name.get(&fold_name(user_name))?)
    }

    pub fn find_by_user(&self, user: UserId) -> Option<&Arc<ProvisionedUser>> {
        self.records.get(self.ids_by_user.get(&user)?)
    }

    /// `snapshot` includes the command's change. Returns a summary for the administration log.
    fn apply_provision(
        &mut self,
        request: &Request,
        Provision { id, base_serial, record, person, .. }: &Provision,
        snapshot: &Snapshot,
    ) -> Result<String, Rejection> {
        let previous = self.remove_record(id);
        let Some(record) = record else {
            let user_name = previous.as_ref().map_or(id, |previous| &previous.user_name);
            return Ok(format!("delete SCIM user {user_name:?}"));
        };
        check_limit("SCIM users", self.records.len(), MAX_RECORD_COUNT)?;
        let person = person.as_ref().map(|name| snapshot.require_user(name));
        let user = person.transpose().map_err(reject_as_invalid)?.map(|person| person.id);
        let owner = user.and_then(|user| self.find_by_user(user));
        if let Some(other) = self.find_by_user_name(&record.user_name).or(owner) {
            let message =
                format!("SCIM user {:?} has the same userName or person", other.user_name);
            return Err(RejectionKind::Conflict.with_message(message));
        }
        self.insert_record(ProvisionedUser {
            id: id.clone(),
            user: user.map(|user| user.0),
            serial: base_serial + 1,
            created_at_ms: previous.map_or(request.time_ms, |previous| previous.created_at_ms),
            modified_at_ms: request.time_ms,
            ..record.clone()
        });
        Ok(format!("store SCIM user {:?}", record.user_name))
    }

    /// Also removes a record that has the `user_name` or the person of one of `added`.
    pub(super) fn replace_records(&mut self, added: &[ProvisionedUser]) {
        for record in added {
            let owner = record.user.and_then(|user| self.find_by_user(UserId(user)));
            let others = [self.find_by_user_name(&record.user_name), owner];
            let ids = others.map(|other| Some(other?.id.clone()));
            ids.iter().flatten().chain([&record.id]).for_each(|id| drop(self.remove_record(id)));
            self.insert_record(record.clone());
        }
    }

    fn insert_record(&mut self, record: ProvisionedUser) {
        self.ids_by_name.insert(fold_name(&record.user_name), record.id.clone());
        self.ids_by_user.extend(record.user.map(|user| (UserId(user), record.id.clone())));
        self.records.insert(record.id.clone(), Arc::new(record));
    }

    fn remove_record(&mut self, id: &str) -> Option<Arc<ProvisionedUser>> {
        let record = self.records.remove(id)?;
        self.ids_by_name.remove(&fold_name(&record.user_name));
        if let Some(user) = record.user {
            self.ids_by_user.remove(&UserId(user));
        }
        Some(record)
    }
}

impl FromIterator<ProvisionedUser> for ProvisionedUsers {
    fn from_iter<I: IntoIterator<Item = ProvisionedUser>>(records: I) -> Self {
        let mut users = Self::default();
        records.into_iter().for_each(|record| users.insert_record(record));
        users
    }
}
