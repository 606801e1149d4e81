//! What a restore, or an adoption from a relay, must not bring back.

use quayvox_protocol::distribution::Update;
use quayvox_routing::operation::*;
use quayvox_routing::{HeadsetId, Snapshot};

use super::replay::credential_list::DISABLED_PASSWORD_HASH;
use super::restore::tests::restore_state;
use super::tests::{apply_command, build_command, create_state};
use crate::*;

/// Returns `old` after it has adopted `new` from a relay's deltas, and from a relay's snapshot.
pub(super) fn adopt_state(old: &State, new: &State) -> [State; 2] {
    let deltas = new.audit.iter().skip(old.audit.iter().count()).map(|record| record.delta.clone());
    let mut deltas = Vec::from_iter(deltas);
    let copy_update = new.snapshot.recovery.copy.encode_update(&old.snapshot.recovery.copy);
    let last = deltas.pop().map(|delta| delta.with_copy_update(copy_update));
    deltas.extend(last);
    let apply_delta = |snapshot: Snapshot, delta| snapshot.apply_delta(delta).unwrap().snapshot;
    let snapshot = Some(deltas.iter().fold(old.snapshot.clone(), apply_delta).encode().into());
    [Update { deltas, ..Update::default() }, Update { snapshot, ..Update::default() }].map(
        |update| {
            let mut state = old.clone();
            state.adopt_update(&update);
            assert_eq!(state.snapshot, new.snapshot);
            State::decode(&state.encode()).unwrap()
        },
    )
}

#[test]
fn retry_after_a_rollback_gets_its_first_result() {
    let old = create_state();
    let mut new = old.clone();
    let mute = Request::new("mute", build_command(Operation::mute_user("anna")));
    let first_result = new.apply_request(&mute);
    apply_command(&mut new, build_command(Operation::unmute_user("anna"))).unwrap();
    for mut state in adopt_state(&old, &new) {
        assert_eq!(state.apply_request(&mute), first_result);
        let different = Request::new("mute", build_command(Operation::mute_user("bo")));
        assert_eq!(state.apply_request(&different).unwrap_err().kind(), RejectionKind::Conflict);
        assert_eq!(state.snapshot, new.snapshot);
    }
}

#[test]
fn each_kind_of_revocation_survives_a_rollback() {
    let build_account = |name: &str, password_hash: &str| {
        let (name, password_hash) = (name.into(), password_hash.into());
        Command::PutAccount(Account { name, password_hash, ..Default::default() })
    };
    let build_enrolment = |text, user, node| {
        let (hash, expires_at_ms) = (hash_token(text), i64::MAX);
        Command::AddEnrolmentToken(EnrolmentToken {
            hash,
            user,
            node,
            expires_at_ms,
            ..Default::default()
        })
    };
    let build_redemption = |text| {
        Command::RedeemEnrolmentToken(Redemption {
            hash: hash_token(text),
            headset: 1,
            ..Default::default()
        })
    };
    let build_run = |change| {
        Command::RunScheduled(ScheduledRun { id: "night".into(), change, ..Default::default() })
    };
    let count_credentials = |state: &State| {
        let unredeemed = state.enrolments.tokens.values().filter(|token| !token.is_redeemed);
        let accounts = state.principals.accounts.values();
        let pending_count = state.schedules.iter_due(i64::MAX).count();
        [
            state.principals.tokens.len(),
            accounts.filter(|account| account.password_hash != DISABLED_PASSWORD_HASH).count(),
            pending_count,
            unredeemed.count(),
        ]
    };
    let mut old = create_state();
    for command in [
        Command::AddToken(Token { hash: hash_token("t"), name: "t".into(), ..Default::default() }),
        build_account("dora", "old"),
        Command::Schedule(ScheduledChange { id: "night".into(), ..Default::default() }),
        build_enrolment("user", Some(1), None),
        build_enrolment("node", None, Some(1)),
    ] {
        apply_command(&mut old, command).unwrap();
    }
    for (command, expected_counts) in [
        (build_command(Operation::mute_user("anna")).into(), [2, 1, 1, 2]),
        (Command::RevokeToken("t".into()), [1, 1, 1, 2]),
        (Command::RemoveAccountByName("dora".into()), [2, 0, 1, 2]),
        (build_account("dora", "new"), [2, 0, 1, 2]),
        (Command::CancelScheduled("night".into()), [2, 1, 0, 2]),
        (build_run(None), [2, 1, 0, 2]),
        (build_run(Some(build_command(Operation::mute_user("bo")))), [2, 1, 0, 2]),
        (Command::RevokeEnrolmentToken(hash_token("user")), [2, 1, 1, 1]),
        (ChangeCommand { revoked_user: Some(1), ..Default::default() }.into(), [2, 1, 1, 1]),
        (build_redemption("user"), [2, 1, 1, 1]),
        (build_redemption("node"), [2, 1, 1, 1]),
    ] {
        let mut new = old.clone();
        apply_command(&mut new, command.clone()).unwrap();
        for state in adopt_state(&old, &new) {
            assert_eq!(count_credentials(&state), expected_counts, "{command:?}");
            assert!(state.principals.accounts.keys().eq(new.principals.accounts.keys()));
        }
    }
}

#[test]
fn restore_keeps_revocations_and_newer_enrolments() {
    let mut state = create_state();
    let enrol = |user: &str, headset| Operation::from(AddHeadset { user: user.into(), headset });
    let change = Change::from_iter([enrol("anna", 1), enrol("anna", 2), enrol("bo", 3)]);
    apply_command(&mut state, &change).unwrap();
    let backup = state.clone();
    let revocation = RevokeHeadset { user: "anna".into(), headset: 1 }.into();
    let removal = RemoveUser { user: "bo".into() }.into();
    apply_command(&mut state, &Change::from_iter([revocation, enrol("anna", 4), removal])).unwrap();
    for (revives_removed_users, expected) in [(false, vec![]), (true, vec![HeadsetId(3)])] {
        let mut state = state.clone();
        let options = RestoreOptions { revives_removed_users, is_foreign: false };
        restore_state(&mut state, &backup, options);
        let get_headsets = |name| state.snapshot.find_user(name).unwrap().headsets.clone();
        assert_eq!(["anna", "bo"].map(get_headsets), [vec![HeadsetId(2), HeadsetId(4)], expected]);
    }
}

#[test]
fn restore_keeps_cancellations_and_the_keys_that_relays_hold() {
    let mut old = create_state();
    let schedule =
        ScheduledChange { id: "night".into(), due_at_ms: i64::MAX, ..Default::default() };
    apply_command(&mut old, Command::Schedule(schedule)).unwrap();
    let mut new = old.clone();
    let mute = Request::new("mute", build_command(Operation::mute_user("anna")));
    let first_result = new.apply_request(&mute);
    apply_command(&mut new, Command::CancelScheduled("night".into())).unwrap();
    restore_state(&mut new, &old, RestoreOptions::default());
    assert!(new.schedules.records.is_empty());
    old.adopt_update(&Update { snapshot: Some(new.snapshot.encode().into()), ..Update::default() });
    assert_eq!((old.apply_request(&mute), old.snapshot), (first_result, new.snapshot));
}

#[test]
fn time_of_a_released_restore_outlasts_its_administration_record() {
    let mut state = create_state();
    let restore = Restore { backup: state.encode().into(), ..Default::default() };
    let request = Request::new("restore", Command::Restore(restore));
    state.apply_request(&Request { rules_version: 3, time_ms: 1000, ..request }).unwrap();
    for _ in 0..AdministrationLog::MAX_RECORD_COUNT {
        state.administration_log.append_record(&Request::default(), "note".into());
    }
    let restores = Vec::from_iter(State::decode(&state.encode()).unwrap().iter_restores());
    assert_eq!(restores, [(state.snapshot.revision, 1000)]);
}

#[test]
fn preview_of_a_sign_out_ends_only_that_session() {
    let mut old = create_state();
    let (mut new, start) = (old.clone(), old.snapshot.revision);
    let session = SignInSession {
        id: "a".into(),
        account: "dora".into(),
        is_revoked: true,
        ..Default::default()
    };
    apply_command(&mut new, Command::PutSession(session)).unwrap();
    old.preview_revocations(new.snapshot);
    let has_ended = |id| old.lists_session_end(id) || old.sessions.has_ended(id, "dora", start);
    assert_eq!(["a", "b"].map(has_ended), [true, false]);
}

#[test]
fn restore_keeps_the_corrected_time_of_an_emergency() {
    let record_alert = |state: &mut State, time_ms, is_correction| {
        let record = AlertRecord { is_correction, ..AlertRecord::new(time_ms, Default::default()) };
        apply_command(state, Command::RecordAlerts(AlertRecords { records: vec![record] }))
            .unwrap();
    };
    let mut state = create_state();
    record_alert(&mut state, 9000, false);
    let backup = state.clone();
    record_alert(&mut state, 5000, true);
    restore_state(&mut state, &backup, RestoreOptions::default());
    assert_eq!(
        Vec::from_iter(state.alerts.iter_records().map(|record| record.raised_at_ms)),
        [5000]
    );
}

#[test]
fn own_backup_revives_exactly_the_headsets_that_a_foreign_restore_removed() {
    let mut state = create_state();
    let enrol = |user: &str, headset| Operation::from(AddHeadset { user: user.into(), headset });
    apply_command(&mut state, &Change::from_iter([enrol("anna", 1), enrol("bo", 2)])).unwrap();
    let own = state.clone();
    let revocation = RevokeHeadset { user: "bo".into(), headset: 2 }.into();
    apply_command(&mut state, &Change::from_iter([revocation, enrol("bo", 3)])).unwrap();
    let (user, name) = ("anna".into(), Some("anna berg".into()));
    let rename = quayvox_routing::operation::UpdateUser { user, name, ..Default::default() };
    apply_command(&mut state, &Change::from_iter([rename])).unwrap();
    let mut foreign = State::new(&crate::tests::cluster::build_snapshot(1), "other");
    apply_command(&mut foreign, build_command(Operation::add_user("carl"))).unwrap();
    for (backup, is_foreign) in [(foreign, true), (own, false)] {
        let options = RestoreOptions { is_foreign, revives_removed_users: !is_foreign };
        restore_state(&mut state, &backup, options);
        state = State::decode(&state.encode()).unwrap();
    }
    let get_headsets = |name| state.snapshot.find_user(name).unwrap().headsets.clone();
    assert_eq!(["anna", "bo"].map(get_headsets), [[HeadsetId(1)], [HeadsetId(3)]]);
}

#[test]
fn a_rollback_never_returns_uses_to_a_rack_token_or_revives_it() {
    let (mut old, hash) = (create_state(), hash_token("rack"));
    old.set_copy_key(Default::default());
    let rack = Some(Rack { remaining_count: 2, ..Default::default() });
    let token =
        EnrolmentToken { hash: hash.clone(), rack, expires_at_ms: i64::MAX, ..Default::default() };
    apply_command(&mut old, Command::AddEnrolmentToken(token)).unwrap();
    let redemption = Redemption { hash: hash.clone(), headset: 1, label: Some("A1".into()) };
    for (command, expected_count) in [
        (build_command(Operation::mute_user("anna")).into(), 1),
        (Command::RedeemEnrolmentToken(redemption), 1),
        (Command::RevokeEnrolmentToken(hash), 0),
    ] {
        let mut new = old.clone();
        apply_command(&mut new, command.clone()).unwrap();
        assert_eq!(State::decode(&new.encode()).unwrap().enrolments, new.enrolments);
        for state in adopt_state(&old, &new) {
            assert_eq!(state.enrolments.tokens.len(), expected_count, "{command:?}");
            assert_eq!(state.enrolments.tokens, new.enrolments.tokens);
        }
    }
}
