//! Sessions from an OpenID provider. Each brings its account, whose rights the provider decides.

use std::sync::Arc;

use prost::Message;
use quayvox_routing::fold_name;

use super::principals::{MAX_PRINCIPAL_COUNT, check_name};
use super::validation::check_limit;
use crate::*;

#[derive(Clone, PartialEq, Message)]
pub struct ProviderSession {
    #[prost(message, required, tag = 1)]
    pub session: SignInSession,
    /// Only its name, role, sites and `provider_identity` apply.
    #[prost(message, required, tag = 2)]
    pub account: Account,
}

impl State {
    /// Returns `None` if the session has no record, or if a restore or rollback lost its account.
    pub fn find_provider_session(&self, id: &str) -> Option<ProviderSession> {
        let session = self.sessions.records.get(id).filter(|session| session.is_from_provider())?;
        let account = self.find_account(&session.account)?;
        account.provider_identity.is_some().then(|| ProviderSession {
            session: SignInSession::clone(session),
            account: Account::clone(account),
        })
    }
}

impl SignInSession {
    pub fn is_from_provider(&self) -> bool {
        !self.encrypted_grant.is_empty()
    }

    /// Also discards the grant.
    pub fn into_revoked(self) -> Self {
        Self { is_revoked: true, encrypted_grant: Default::default(), ..self }
    }
}

impl Principals {
    /// Fails if the name of `account` belongs to a local account, or to another person.
    pub fn check_provider_identity(&self, account: &Account) -> Result<(), Rejection> {
        match self.find_account(&account.name) {
            Some(stored) if stored.provider_identity != account.provider_identity => {
                Err(RejectionKind::Conflict.with_message(format!(
                    "account {:?} belongs to another identity; an admin must remove it first",
                    stored.name
                )))
            }
            _ => Ok(()),
        }
    }

    /// Returns the stored account, or a new one, with the role and sites of `account`.
    pub fn merge_provider_account(&self, account: &Account) -> Account {
        let Account { name, role, sites, provider_identity, .. } = account.clone();
        match self.find_account(&name) {
            Some(stored) if (stored.role, &stored.sites) == (role, &sites) => {
                Account::clone(stored)
            }
            // The recording right was granted for the previous role and sites.
            Some(stored) => {
                Account { role, sites, can_play_recordings: false, ..Account::clone(stored) }
            }
            None => Account { name, role, sites, provider_identity, ..Account::default() },
        }
    }
}

impl ProviderSession {
    /// Stores both records, unless the session has ended or has a newer grant. Returns a summary if
    /// the account is new or has changed. `version` is the routing version that an edit takes.
    pub(super) fn apply_to(
        &self,
        request: &Request,
        (principals, sessions): (&mut Principals, &mut SignInSessions),
        version: u64,
    ) -> Result<Option<String>, Rejection> {
        let Self { session, account } = self;
        let start_revision = session.start_revision.unwrap_or_default().into();
        let stored = sessions.records.get(&session.id);
        if sessions.has_ended(&session.id, &session.account, start_revision)
            || stored.is_some_and(|stored| stored.grant_generation > session.grant_generation)
        {
            return Ok(None);
        }
        check_name(&account.name)?;
        principals.check_provider_identity(account)?;
        sessions.put_session(session, request.time_ms)?;
        let mut account = principals.merge_provider_account(account);
        match principals.find_account(&account.name) {
            Some(stored) if **stored == account => return Ok(None),
            Some(_) => account.version = version,
            None => {
                check_limit("accounts", principals.accounts.len(), MAX_PRINCIPAL_COUNT)?;
                (account.origin, account.version) = (request.build_origin(), version - 1);
            }
        }
        let summary = format!("set account {:?} with role {:?}", account.name, account.role());
        principals.accounts.insert(fold_name(&account.name), Arc::new(account));
        Ok(Some(summary))
    }
}

#[cfg(test)]
mod tests {
    use super::super::rollback_tests::adopt_state;
    use super::super::tests::{apply_command, create_state};
    use super::*;

    fn build_record(state: &State, role: AccessRole, grant_generation: u64) -> ProviderSession {
        let (name, provider_identity) = (String::from("sso:mette"), Some("issuer 17".into()));
        let session = SignInSession {
            id: "session".into(),
            account: name.clone(),
            expires_at_ms: i64::MAX,
            start_revision: Some(state.snapshot.revision.into()),
            encrypted_grant: "grant".into(),
            grant_generation,
            ..SignInSession::default()
        };
        let account = Account { name, role: role.into(), provider_identity, ..Account::default() };
        ProviderSession { session, account }
    }

    fn put_record(state: &mut State, record: &ProviderSession) {
        apply_command(state, Command::PutProviderSession(record.clone().into())).unwrap();
    }

    fn find_role(state: &State) -> Option<AccessRole> {
        state.find_account("sso:mette").map(|account| account.role())
    }

    #[test]
    fn a_late_record_restores_no_right_and_no_removed_account() {
        let mut state = create_state();
        let records = [(AccessRole::Admin, 0), (AccessRole::Viewer, 1)];
        let [old, new] = records.map(|(role, generation)| build_record(&state, role, generation));
        [&old, &new, &old].into_iter().for_each(|record| put_record(&mut state, record));
        assert_eq!(find_role(&State::decode(&state.encode()).unwrap()), Some(AccessRole::Viewer));

        let target = AccountTarget { name: "sso:mette".into(), base_version: None };
        apply_command(&mut state, Command::RemoveAccount(target)).unwrap();
        let mut unrecorded = old.clone();
        unrecorded.session.id = "started without a majority".into();
        [&new, &unrecorded].into_iter().for_each(|record| put_record(&mut state, record));
        assert_eq!(find_role(&state), None);
    }

    #[test]
    fn a_rollback_restores_no_right() {
        let mut old = create_state();
        old.set_copy_key(Default::default());
        let record = build_record(&old, AccessRole::Admin, 0);
        put_record(&mut old, &record);
        let mut new = old.clone();
        put_record(&mut new, &build_record(&old, AccessRole::Viewer, 1));
        for mut state in adopt_state(&old, &new) {
            // Every node records a session whose account is missing, with the rights in its token.
            if state.find_provider_session("session").is_none() {
                put_record(&mut state, &record);
            }
            assert_eq!(find_role(&state), Some(AccessRole::Viewer));
        }
    }

    #[test]
    fn an_admin_from_the_provider_does_not_replace_the_last_local_one() {
        let mut state = create_state();
        let record = build_record(&state, AccessRole::Admin, 0);
        put_record(&mut state, &record);
        let result = apply_command(&mut state, Command::RevokeToken("admin".into()));
        assert_eq!(result.err(), Some(RejectionKind::Invalid));
    }
}
