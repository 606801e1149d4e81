//! Session tokens. The input replaces a part of a valid one.
#![no_main]

use quayvox_control::{Account, SignInSession, State};
use quayvox_control_server::{ClusterSecret, issue_session_token, verify_session_token};

libfuzzer_sys::fuzz_target!(|input: (u8, u8, &str)| {
    let (secret, mut state) = (ClusterSecret::new("key"), State::default());
    let account =
        Account { name: "anna".into(), password_hash: "hash".into(), ..Account::default() };
    let session = SignInSession {
        expires_at_ms: 1000,
        start_revision: Some(Default::default()),
        ..Default::default()
    };
    let valid = issue_session_token(&secret, &account, &session);
    state.principals.accounts.insert(account.name.clone(), account.into());
    let [start, end] = [input.0, input.1].map(|index| usize::from(index).min(valid.len()));
    let token = [&valid[..start], input.2, &valid[end..]].concat();
    let session = verify_session_token(&secret, &state, &token, Default::default());
    assert_eq!(session.is_ok(), token == valid);
});
