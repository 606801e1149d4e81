//! Guests, and the end of expired users. See `journal/capabilities-and-guests.md`.

use bytes::Bytes;
use prost::Message;
use quayvox_routing::operation::{AddExternalUser, RemoveUser, UpdateUser};
use quayvox_routing::{
    ApplyChangeError, Change, GUEST_SUFFIX, Operation, Profile, Snapshot, UserId,
    check_guest_suffix, fold_name,
};

use crate::{ChangeCommand, EnrolmentToken, Rejection, Request, State};

pub fn get_guest_user_name(name: &str) -> String {
    let name = name.trim();
    if fold_name(name).ends_with(GUEST_SUFFIX) {
        name.into()
    } else {
        format!("{name}{GUEST_SUFFIX}")
    }
}

/// Fails if `change` names a person or device like a guest. One who has such a name keeps it.
pub(super) fn check_new_names(before: &Snapshot, change: &Change) -> Result<(), ApplyChangeError> {
    for (index, operation) in change.operations.iter().enumerate() {
        let name = match operation {
            Operation::AddUser(addition) => &addition.name,
            Operation::AddDevice(addition) => &addition.label,
            Operation::UpdateUser(UpdateUser { name: Some(name), .. }) => name,
            _ => continue,
        };
        if let Err(error) = check_guest_suffix(name)
            && (operation.get_user_name().and_then(|name| before.find_user(name)))
                .is_none_or(|user| user.get_plain_name() != name)
        {
            return Err(ApplyChangeError::Operation { index, error });
        }
    }
    Ok(())
}

/// Adds a guest, its membership and its enrolment token in one step.
#[derive(Clone, PartialEq, Message)]
pub struct AddGuest {
    /// From [`get_guest_user_name`].
    #[prost(string, tag = 1)]
    pub name: String,
    #[prost(string, tag = 2)]
    pub channel: String,
    #[prost(string, optional, tag = 3)]
    pub site: Option<String>,
    #[prost(bool, tag = 4)]
    pub listen_only: bool,
    #[prost(int64, tag = 5)]
    pub expires_at_ms: i64,
    #[prost(bytes = "bytes", tag = 6)]
    pub token_hash: Bytes,
}

impl State {
    pub(super) fn add_guest(
        &mut self,
        request: &Request,
        guest: &AddGuest,
    ) -> Result<(), Rejection> {
        let AddGuest { name, channel, site, listen_only, expires_at_ms, token_hash } =
            guest.clone();
        let join = Operation::join_channel(&name, &channel, listen_only);
        let profile = Profile::Guest.into();
        let addition = AddExternalUser { name, site, profile, expires_at_ms: Some(expires_at_ms) };
        let change = Change::from_iter([addition.into(), join]);
        self.execute_change(request, &ChangeCommand::new(&change))?;
        let user = self.snapshot.find_user(&guest.name).map(|user| user.id.0);
        let token = EnrolmentToken {
            hash: token_hash,
            user,
            expires_at_ms,
            is_for_page: true,
            ..EnrolmentToken::default()
        };
        self.enrolments.add_token(request, &token, &self.snapshot).map(drop)
    }

    /// Returns the change that removes the users who have expired at `time_ms`, if there are any.
    pub fn derive_expired_removals(
        &self,
        time_ms: i64,
        is_in_danger: impl Fn(UserId) -> bool,
    ) -> Option<ChangeCommand> {
        let expired = self
            .snapshot
            .iter_external_users()
            .filter(|user| user.has_access_ended(time_ms, || is_in_danger(user.id)));
        let change =
            Change::from_iter(expired.map(|user| RemoveUser { user: user.name.to_string() }));
        // A new user may have the same name by the time that this applies.
        let base_version = Some(self.snapshot.revision.version.0);
        (!change.operations.is_empty())
            .then(|| ChangeCommand { base_version, ..ChangeCommand::new(&change) })
    }
}
