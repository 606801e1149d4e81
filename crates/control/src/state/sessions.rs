//! Sign-in sessions. A session's token is signed, and valid without a record; the record lists the
//! session, and can revoke it.

use std::sync::Arc;

use imbl::OrdMap;

use crate::*;

/// Unexpired records of one account. Beyond this, the oldest unrevoked one is no longer listed.
const MAX_SESSION_COUNT: usize = 1000;

impl State {
    pub fn is_session_revoked(&self, id: &str) -> bool {
        self.sessions.get(id).is_some_and(|session| session.is_revoked)
    }

    pub(super) fn put_session(
        &mut self,
        request: &Request,
        session: &Session,
    ) -> Result<(), Rejection> {
        if self.is_session_revoked(&session.id) {
            return Ok(());
        }
        let others = self.sessions.without(&session.id).into_iter();
        let mut sessions: OrdMap<_, Arc<Session>> =
            others.filter(|(_, other)| request.time_ms < other.expires_at_ms).collect();
        let iter_siblings = || sessions.values().filter(|other| other.account == session.account);
        if iter_siblings().count() >= MAX_SESSION_COUNT {
            let unrevoked = iter_siblings().filter(|other| !other.is_revoked);
            let Some(oldest) = unrevoked.min_by_key(|other| other.expires_at_ms).cloned() else {
                return Err(RejectionKind::Invalid.with_message(format!(
                    "account {:?} has {MAX_SESSION_COUNT} revoked sessions; set a new password to end the others",
                    session.account
                )));
            };
            sessions.remove(&oldest.id);
        }
        self.sessions = sessions.update(session.id.clone(), Arc::new(session.clone()));
        if session.is_revoked {
            let summary = format!("end session {} of {:?}", session.id, session.account);
            self.log_administration(request, summary);
            self.publish_revocation(request);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn revocation_survives_a_rollback_and_forbids_requests_in_flight() {
        let (mut state, mut rolled_back) = (State::default(), State::default());
        let session =
            Session { id: "1".into(), expires_at_ms: 1, is_revoked: true, ..Session::default() };
        let request = Request::new("first", Command::PutSession(session));
        let request = Request { session_id: Some("1".into()), ..request };
        state.apply_request(&request).unwrap();

        let base = std::mem::replace(&mut rolled_back.snapshot, state.snapshot);
        rolled_back.adopt_revocations(&base);
        let result = rolled_back.apply_request(&Request { key: "second".into(), ..request });
        assert_eq!(result.unwrap_err().kind(), RejectionKind::Forbidden);
    }
}
