//! What a rollback, an enrolment or a change of role keeps, and what it must not widen.

use quayvox_routing::operation::*;
use quayvox_routing::*;

use super::rollback_tests::adopt_state;
use super::shift_tests::{Port, put_desk};
use crate::*;

impl Port {
    pub(super) fn apply_operation(&mut self, operation: impl Into<Operation>) {
        self.apply_command(&Change::from(operation.into())).unwrap();
    }

    fn set_recording_right(&mut self, actor: &str, is_granted: bool) {
        let right = RecordingRight { actor: actor.into(), is_granted, base_version: None };
        self.apply_command(Command::SetRecordingRight(right)).unwrap();
    }

    fn change_role(&mut self, role: AccessRole) -> Result<Revision, Rejection> {
        self.apply_command(Command::UpdateAccount(AccountUpdate {
            target: AccountTarget { name: "desk".into(), base_version: None },
            role: Some(role.into()),
            ..Default::default()
        }))
    }
}

#[test]
fn a_recording_right_conflicts_with_an_edit_of_its_account_that_commits_first() {
    let mut port = Port::new();
    let account =
        Account { name: "dana".into(), password_hash: "hash".into(), ..Account::default() };
    port.apply_command(Command::CreateAccount(account)).unwrap();
    let version = port.state.principals.find_account("dana").unwrap().version;
    let results = [version + 1, version].map(|version| {
        let right =
            RecordingRight { actor: "dana".into(), is_granted: true, base_version: Some(version) };
        port.apply_command(Command::SetRecordingRight(right))
            .err()
            .map(|rejection| rejection.kind())
    });
    assert_eq!(results, [Some(RejectionKind::Conflict), None]);
}

#[test]
fn a_rollback_keeps_the_edits_of_accounts_and_tokens() {
    let mut port = Port::new();
    let token = Token { hash: hash_token("text"), name: "auditor".into(), ..Default::default() };
    port.apply_command(Command::AddToken(token)).unwrap();
    port.set_recording_right("token:auditor", true);
    port.apply_command(put_desk(AccessRole::Dispatcher, &[], "hash")).unwrap();
    let old = port.state.clone();
    port.set_recording_right("token:Auditor", false);
    port.apply_command(put_desk(AccessRole::Dispatcher, &[0], "")).unwrap();
    port.restore_state(&old, RestoreOptions::default());
    let update = quayvox_protocol::distribution::Update {
        snapshot: Some(port.state.snapshot.encode().into()),
        ..Default::default()
    };
    let mut adopted = old;
    adopted.adopt_update(&update);
    assert!(!adopted.find_token("text", 0).unwrap().can_play_recordings);
    assert_eq!(adopted.principals, port.state.principals);

    let old = port.state.clone();
    port.apply_command(put_desk(AccessRole::Dispatcher, &[1], "new hash")).unwrap();
    for state in adopt_state(&old, &port.state) {
        let account = state.find_account("desk").unwrap();
        assert!(account.sites == [1] && account.password_hash != "hash");
        assert!(state.administration_log.iter().any(|record| {
            record.actor == RECOVERY_ACTOR && record.summary.contains("account \"desk\"")
        }));
    }
}

#[test]
fn the_end_of_a_site_limit_ends_the_recording_right() {
    for (sites, expected) in [(&[0][..], false), (&[], true)] {
        let mut port = Port::new();
        port.apply_command(put_desk(AccessRole::Dispatcher, sites, "hash")).unwrap();
        port.set_recording_right("desk", true);
        port.change_role(AccessRole::Viewer).unwrap();
        assert_eq!(port.state.find_account("desk").unwrap().can_play_recordings, expected);
    }
}

#[test]
fn an_admin_becomes_a_dispatcher_only_with_stated_sites() {
    let mut port = Port::new();
    port.apply_command(put_desk(AccessRole::Dispatcher, &[0], "hash")).unwrap();
    port.change_role(AccessRole::Admin).unwrap();
    let error = port.change_role(AccessRole::Dispatcher).unwrap_err();
    assert!(error.message.contains("--all-sites"), "{error:?}");
}

#[test]
fn a_pooled_device_has_one_unit_which_starts_with_no_holder() {
    let mut port = Port::new();
    port.sign_in("unit 1", "badge-of-anna").unwrap();
    for text in ["used", "spare"] {
        let (hash, user) = (hash_token(text), Some(port.get_user("unit 1").id.0));
        let token = EnrolmentToken { hash, user, expires_at_ms: i64::MAX, ..Default::default() };
        port.apply_command(Command::AddEnrolmentToken(token)).unwrap();
    }
    let build_redemption = |text, headset| {
        Command::RedeemEnrolmentToken(Redemption {
            hash: hash_token(text),
            headset,
            ..Default::default()
        })
    };
    let get_unit =
        |port: &Port| (port.get_user("unit 1").headsets.clone(), port.get_user("unit 1").holder);
    port.apply_command(build_redemption("used", 2)).unwrap();
    assert_eq!(get_unit(&port), (vec![HeadsetId(2)], None));
    port.apply_operation(SignIn { device: "unit 1".into(), user: "Anna".into() });
    let error = port.apply_command(build_redemption("spare", 3)).unwrap_err();
    assert_eq!(error.kind(), RejectionKind::Forbidden);
    port.apply_operation(AddHeadset { user: "unit 1".into(), headset: 4 });
    assert_eq!(get_unit(&port), (vec![HeadsetId(4)], None));
}

#[test]
fn a_revocation_includes_a_headset_that_was_enrolled_after_its_read() {
    let mut port = Port::new();
    let change = Change::from_iter([RevokeHeadset { user: "Anna".into(), headset: 1 }]);
    let revoked_user = Some(port.get_user("Anna").id.0);
    port.apply_operation(AddHeadset { user: "Anna".into(), headset: 2 });
    port.apply_command(ChangeCommand { revoked_user, ..ChangeCommand::new(&change) }).unwrap();
    assert_eq!(port.get_user("Anna").headsets, []);
}

#[test]
fn a_node_stays_removed_after_a_rollback() {
    let mut port = Port::new();
    port.state = super::tests::create_state();
    let old = port.state.clone();
    port.apply_operation(crate::tests::cluster::build_add_node(2, Role::Relay));
    port.apply_operation(RemoveNode { node: "node2".into() });
    for state in adopt_state(&old, &port.state) {
        assert!(state.removed_nodes.iter().eq([&NodeId(2)]));
    }
}

#[test]
fn a_spare_token_stays_revoked_after_a_rollback() {
    let mut port = Port::new();
    let (hash, user) = (hash_token("spare"), Some(port.get_user("unit 1").id.0));
    let token = EnrolmentToken { hash, user, expires_at_ms: i64::MAX, ..Default::default() };
    port.apply_command(Command::AddEnrolmentToken(token)).unwrap();
    let old = port.state.clone();
    port.apply_operation(AddHeadset { user: "unit 1".into(), headset: 2 });
    for state in adopt_state(&old, &port.state) {
        assert!(state.enrolments.tokens.is_empty());
    }
}
