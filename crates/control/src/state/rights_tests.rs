//! A right that was taken away stays away.

use prost::Message;
use quayvox_routing::operation::{AddHeadset, RevokeHeadset};

use super::rollback_tests::adopt_state;
use super::tests::{apply_command, build_command, create_state};
use crate::*;

const ACCOUNT_NAME: &str = "night-dispatcher";

fn build_session(state: &State, id: &str) -> SignInSession {
    SignInSession {
        id: id.into(),
        account: ACCOUNT_NAME.into(),
        expires_at_ms: 2000,
        start_revision: Some(state.snapshot.revision.into()),
        ..SignInSession::default()
    }
}

fn build_sign_out(session: &SignInSession) -> Command {
    Command::PutSession(SignInSession { is_revoked: true, ..session.clone() })
}

/// Returns whether a request of `session` applies.
fn can_write(state: &State, session: &SignInSession) -> bool {
    let request = Request {
        actor: session.account.clone(),
        session_id: Some(session.id.clone()),
        session_start: session.start_revision,
        ..Request::new("probe", Command::LogAdministration(String::new()))
    };
    state.clone().apply_request(&request).is_ok()
}

#[test]
fn ended_sessions_stay_ended_after_a_rollback() {
    let mut old = create_state();
    let sessions = ["first", "second", "unlisted"].map(|id| build_session(&old, id));
    for session in &sessions[..2] {
        apply_command(&mut old, Command::PutSession(session.clone())).unwrap();
    }
    let build_revocation = |id| {
        Command::RevokeSessions(SessionRevocation {
            account: ACCOUNT_NAME.into(),
            id,
            ..Default::default()
        })
    };
    for (command, expected, expected_after_rollback) in [
        (build_sign_out(&sessions[0]), [false, true, true], [false, true, false]),
        (build_revocation(Some("first".into())), [false, true, false], [false, true, false]),
        (build_revocation(None), [false; 3], [false; 3]),
    ] {
        let mut new = old.clone();
        apply_command(&mut new, command).unwrap();
        apply_command(&mut new, Command::PutSession(sessions[2].clone())).unwrap();
        assert_eq!(sessions.each_ref().map(|session| can_write(&new, session)), expected);
        for state in adopt_state(&old, &new) {
            let results = sessions.each_ref().map(|session| can_write(&state, session));
            assert_eq!(results, expected_after_rollback);
        }
    }
}

#[test]
fn ended_session_stays_ended_after_a_sign_in_with_a_future_time() {
    let mut state = create_state();
    let ended = build_session(&state, "ended");
    apply_command(&mut state, build_sign_out(&ended)).unwrap();
    let later = build_session(&state, "later");
    let request = Request::new("future", Command::PutSession(build_session(&state, "future")));
    state.apply_request(&Request { time_ms: i64::MAX, ..request }).unwrap();
    assert!(!state.sessions.records.contains_key("ended"));
    assert_eq!([can_write(&state, &ended), can_write(&state, &later)], [false, true]);
}

#[test]
fn sign_out_gives_relays_one_digest_and_removes_the_names_of_format_2() {
    let mut state = create_state();
    let has_name =
        |state: &State| String::from_utf8_lossy(&state.snapshot.encode()).contains(ACCOUNT_NAME);
    let request = Request::new("format-2", build_sign_out(&build_session(&state, "old")));
    state.apply_request(&Request { rules_version: 1, ..request }).unwrap();
    assert!(has_name(&state));
    let delta_sizes = ["1", "2", "3", "4"].map(|id| {
        let command = build_sign_out(&build_session(&state, id));
        apply_command(&mut state, command).unwrap();
        assert!(!has_name(&state));
        state.audit.last().unwrap().delta.encoded_len()
    });
    assert!(delta_sizes[0] > delta_sizes[1] && delta_sizes[1] == delta_sizes[3]);
}

#[test]
fn revoked_headset_id_is_never_enrolled_again() {
    let mut state = create_state();
    let enrolment = build_command(AddHeadset { user: "anna".into(), headset: 7 });
    let revocation = build_command(RevokeHeadset { user: "anna".into(), headset: 7 });
    apply_command(&mut state, enrolment.clone()).unwrap();
    apply_command(&mut state, revocation).unwrap();
    let mut state = State::decode(&state.encode()).unwrap();
    assert_eq!(apply_command(&mut state, enrolment), Err(RejectionKind::Forbidden));
}

#[test]
fn account_digest_ends_only_that_accounts_sessions_after_a_rollback_and_in_a_preview() {
    let mut old = create_state();
    let account =
        Account { name: ACCOUNT_NAME.into(), password_hash: "hash".into(), ..Account::default() };
    apply_command(&mut old, Command::PutAccount(account)).unwrap();
    let mut sessions = ["other", "listed", "unlisted"].map(|id| build_session(&old, id));
    sessions[0].account = "other".into();
    for session in &sessions[..2] {
        apply_command(&mut old, Command::PutSession(session.clone())).unwrap();
    }
    let (mut new, mut preview) = (old.clone(), old.clone());
    let revocation = SessionRevocation {
        account: ACCOUNT_NAME.to_uppercase(),
        id: None,
        has_account_digest: true,
    };
    apply_command(&mut new, Command::RevokeSessions(revocation)).unwrap();
    preview.preview_revocations(new.snapshot.clone());
    for state in adopt_state(&old, &new).into_iter().chain([new, preview]) {
        assert_eq!(
            sessions.each_ref().map(|session| can_write(&state, session)),
            [true, false, false]
        );
    }
}
