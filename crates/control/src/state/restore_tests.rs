//! What a restore, a rollback, an enrolment or a change of role keeps, and what it must not widen.

use bytes::Bytes;
use quayvox_routing::operation::*;
use quayvox_routing::*;

use super::rollback_tests::adopt_state;
use super::shift_tests::{Port, put_desk};
use crate::*;

impl Port {
    fn take_backup(&self) -> Bytes {
        self.state.encode().into()
    }

    fn restore_backup(&mut self, backup: &Bytes, restores_removed_users: bool) {
        let restore = Restore { backup: backup.clone(), min_lineage: 0, restores_removed_users };
        self.apply_command(Command::Restore(restore)).unwrap();
        assert_eq!(State::decode(&self.state.encode()).unwrap(), self.state);
    }

    fn apply_operation(&mut self, operation: impl Into<Operation>) {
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

fn build_schedule(id: &str) -> Command {
    Command::Schedule(ScheduledChange { id: id.into(), due_at_ms: i64::MAX, ..Default::default() })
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
fn a_restore_changes_the_version_of_a_holding_only_if_it_ends_the_holding() {
    let mut port = Port::new();
    port.sign_in("unit 1", "badge-of-anna").unwrap();
    port.apply_operation(Operation::add_channel("Yard"));
    let backup = port.take_backup();
    let get_version = |port: &Port, device| {
        let view = port.state.snapshot.build_view(port.get_user(device).id).unwrap();
        assert!(view.user.holding_changed_at <= view.revision.version);
        assert!(view.revision <= port.state.snapshot.revision);
        view.user.holding_changed_at
    };
    port.sign_in("unit 2", "badge-of-bo").unwrap();
    let expected = ["unit 1", "unit 2"].map(|device| get_version(&port, device));
    port.restore_backup(&backup, false);
    assert_eq!(["unit 1", "unit 2"].map(|device| get_version(&port, device)), expected);

    port.apply_operation(Operation::add_user("Carl"));
    port.apply_operation(SignIn { device: "unit 2".into(), user: "Carl".into() });
    let ended_version = get_version(&port, "unit 2");
    port.restore_backup(&backup, false);
    assert!(get_version(&port, "unit 2") > ended_version);
    port.sign_in("unit 2", "badge-of-bo").unwrap();
}

#[test]
fn a_restore_keeps_the_headset_badge_and_device_of_a_renamed_user() {
    let mut port = Port::new();
    let backup = port.take_backup();
    port.set_badge("Anna", "new").unwrap();
    port.apply_operation(AddHeadset { user: "Anna".into(), headset: 2 });
    port.sign_in("unit 1", "new").unwrap();
    for (user, name) in [("Anna", "Anna Berg"), ("unit 1", "unit 9")] {
        let (user, name) = (user.into(), Some(name.into()));
        port.apply_operation(UpdateUser { user, name, ..Default::default() });
    }
    port.restore_backup(&backup, false);
    assert_eq!(port.get_user("Anna").headsets, [HeadsetId(1), HeadsetId(2)]);
    assert_eq!(port.get_user("unit 1").holder, Some(port.get_user("Anna").id));
    port.sign_in("unit 2", "new").unwrap();
}

#[test]
fn a_revived_user_has_the_headsets_and_badge_of_the_time_of_removal() {
    for restores_removed_users in [false, true] {
        let mut port = Port::new();
        let backup = port.take_backup();
        port.set_badge("Anna", "new").unwrap();
        port.apply_operation(AddHeadset { user: "Anna".into(), headset: 2 });
        let revocation = Operation::from(RevokeHeadset { user: "Anna".into(), headset: 1 });
        let removals = ["Anna", "Bo"].map(|user| RemoveUser { user: user.into() }.into());
        port.apply_command(&Change::from_iter([revocation].into_iter().chain(removals))).unwrap();
        port.restore_backup(&backup, restores_removed_users);
        let expected = Vec::from_iter(restores_removed_users.then_some(HeadsetId(2)));
        assert_eq!(port.get_user("Anna").headsets, expected);
        assert_eq!(port.sign_in("unit 1", "badge-of-anna"), Err(RejectionCause::UnknownBadge));
        for badge in ["new", "badge-of-bo"] {
            assert_eq!(port.sign_in("unit 1", badge).is_ok(), restores_removed_users);
        }
    }
}

#[test]
fn a_mistaken_restore_and_its_repair_revive_no_replaced_badge() {
    for (has_foreign_key, revives_users) in
        [(false, true), (true, true), (true, false), (false, false)]
    {
        let mut port = Port::new();
        let own_backup = port.take_backup();
        port.set_badge("Anna", "new").unwrap();
        let mut foreign = State::new(&Snapshot::new(Lineage(1)), "other");
        let mut command = ChangeCommand::new(&Change::from_iter([
            Operation::add_user("Carl"),
            ChangeBadge { user: "Carl".into() }.into(),
        ]));
        let hashes = foreign.badges.hash_assignments(b"other", ["carl"].into_iter()).unwrap();
        command.badges = has_foreign_key.then(|| hashes.into());
        foreign.apply_request(&Request::new("add", command)).unwrap();
        port.restore_backup(&foreign.encode().into(), false);
        port.restore_backup(&own_backup, revives_users);
        let State { badges, snapshot, .. } = &port.state;
        let is_valid = |badge| badges.find_owner(&badges.hash_badge(badge), snapshot).is_some();
        let results = ["badge-of-anna", "new", "badge-of-bo"].map(is_valid);
        assert_eq!(results, [false, true, true], "{has_foreign_key} {revives_users}");
    }
}

#[test]
fn a_repair_after_an_earlier_migration_revives_no_revoked_credential() {
    let mut port = Port::new();
    let mut predecessor = Port::new().state;
    predecessor.principals.tokens.clear();
    predecessor.snapshot.revision.lineage = Lineage(7);
    port.restore_backup(&predecessor.encode().into(), false);
    assert!(port.state.is_foreign_restore(port.state.snapshot.revision));
    port.apply_operation(AddHeadset { user: "Bo".into(), headset: 9 });
    let own_backup = port.take_backup();
    port.set_badge("Anna", "new").unwrap();
    port.apply_operation(RevokeHeadset { user: "Bo".into(), headset: 9 });
    port.restore_backup(&State::new(&Snapshot::new(Lineage(1)), "other").encode().into(), false);
    port.restore_backup(&own_backup, true);
    assert!(!port.get_user("Bo").headsets.contains(&HeadsetId(9)), "the headset is revived");
    assert_eq!(port.sign_in("unit 1", "badge-of-anna"), Err(RejectionCause::UnknownBadge));
    port.sign_in("unit 1", "new").unwrap();
}

#[test]
fn a_newer_backup_undoes_a_restore_but_no_cancellation() {
    let mut port = Port::new();
    let older_backup = port.take_backup();
    port.apply_command(build_schedule("cancelled")).unwrap();
    port.apply_command(build_schedule("pending")).unwrap();
    port.apply_operation(Operation::add_user("Carl"));
    port.apply_operation(AddHeadset { user: "Carl".into(), headset: 1 });
    port.set_badge("Carl", "lost").unwrap();
    let newer_backup = port.take_backup();
    port.apply_command(Command::CancelScheduled("cancelled".into())).unwrap();
    port.apply_operation(RevokeHeadset { user: "Carl".into(), headset: 1 });
    port.set_badge("Carl", "new").unwrap();
    port.restore_backup(&older_backup, false);
    port.restore_backup(&older_backup, false);
    assert!(port.state.schedules.records.is_empty());
    port.restore_backup(&newer_backup, true);
    assert!(port.state.schedules.records.keys().eq(["pending"]));
    assert_eq!(port.get_user("Carl").headsets, []);
    assert_eq!(["lost", "new"].map(|badge| port.sign_in("unit 1", badge).is_ok()), [false, true]);
    port.apply_command(Command::CancelScheduled("pending".into())).unwrap();
    port.restore_backup(&newer_backup, false);
    assert!(port.state.schedules.records.is_empty());
}

#[test]
fn a_restore_keeps_a_schedule_that_the_cluster_has_never_held_until_it_is_cancelled() {
    for (is_foreign, rules_version) in [(true, 2), (true, 3), (false, 3)] {
        let mut port = Port::new();
        let older = port.state.clone();
        port.apply_command(build_schedule("night")).unwrap();
        port.state.rules_version = rules_version;
        let backup = port.take_backup();
        port.state =
            if is_foreign { State::new(&Snapshot::new(Lineage(1)), "other") } else { older };
        port.apply_operation(Operation::add_user("Test"));
        port.restore_backup(&backup, false);
        assert!(port.state.schedules.records.contains_key("night"), "{is_foreign}");
        let request = Request::new("cancel", Command::CancelScheduled("night".into()));
        port.apply_request(Request { rules_version, ..request }).unwrap();
        for _ in 0..2 {
            port.restore_backup(&backup, false);
            assert!(port.state.schedules.records.is_empty(), "{is_foreign}");
        }
    }
}

#[test]
fn a_restore_revives_no_schedule_whose_cancellation_was_rolled_back() {
    let mut port = Port::new();
    let older = port.state.clone();
    port.apply_command(build_schedule("night")).unwrap();
    let backup = port.take_backup();
    port.apply_command(Command::CancelScheduled("night".into())).unwrap();
    for state in adopt_state(&older, &port.state) {
        port.state = state;
        port.restore_backup(&backup, false);
        assert!(port.state.schedules.records.is_empty());
    }
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_restore_keeps_an_uncancelled_schedule_of_an_own_backup_of_the_previous_release() {
    let mut port = Port::new();
    let older = port.state.clone();
    port.apply_command(build_schedule("night")).unwrap();
    port.state.rules_version = 2;
    let backup = port.take_backup();
    port.state = older;
    port.restore_backup(&backup, false);
    let is_kept = port.state.schedules.records.contains_key("night");
    assert!(is_kept, "known issue: the restore drops the schedule \"night\"");
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_restore_keeps_an_uncancelled_schedule_after_a_rollback_that_lost_a_revocation() {
    let is_schedule_kept = |has_revocation: bool| {
        let mut port = Port::new();
        port.apply_command(build_schedule("day")).unwrap();
        let older = port.state.clone();
        port.apply_command(build_schedule("night")).unwrap();
        let backup = port.take_backup();
        if has_revocation {
            port.apply_command(Command::CancelScheduled("day".into())).unwrap();
        }
        port.apply_operation(Operation::add_user("Test"));
        adopt_state(&older, &port.state).map(|state| {
            port.state = state;
            port.restore_backup(&backup, false);
            port.state.schedules.records.contains_key("night")
        })
    };
    assert_eq!(is_schedule_kept(false), [true; 2]);
    assert!(is_schedule_kept(true) == [true; 2], "known issue: the restore drops \"night\"");
}

#[test]
fn a_restore_into_a_new_cluster_matches_site_limits_by_name_and_takes_no_node_key() {
    let mut port = Port::new();
    port.apply_command(put_desk(AccessRole::Dispatcher, &[0], "hash")).unwrap();
    port.apply_as_desk("1", build_schedule("night")).unwrap();
    let device = quayvox_protocol::transport::Identity::Relay(NodeId(1)).into();
    let records = vec![CertificateRecord { device, ..Default::default() }];
    let records = CertificateRecords { records, is_enrolment: true };
    port.apply_command(Command::RecordCertificates(records)).unwrap();
    let backup = port.take_backup();
    let sites = Change::from_iter(["south", "north"].map(Operation::add_site));
    port.state =
        State::new(&Snapshot::new(Lineage(1)).apply_change(&sites).unwrap().snapshot, "other");
    port.restore_backup(&backup, false);
    assert_eq!(port.state.find_account("desk").unwrap().sites, [1]);
    assert_eq!(port.state.schedules.records["night"].sites, [1]);
    assert!(port.state.certificates.records.is_empty());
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
    port.restore_backup(&old.encode().into(), false);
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
fn a_restore_entry_of_rules_version_2_keeps_the_backups_version() {
    let mut port = Port::new();
    let (backup, version) = (port.take_backup(), port.state.snapshot.revision.version);
    port.sign_in("unit 1", "badge-of-anna").unwrap();
    let request = Request::new("key", Command::Restore(Restore { backup, ..Default::default() }));
    let revision = port.apply_request(Request { rules_version: 2, ..request }).unwrap();
    assert_eq!([revision.version, port.get_user("Anna").holding_changed_at], [version; 2]);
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
fn a_restore_keeps_the_enrolment_tokens_that_are_valid_now() {
    let mut port = Port::new();
    for (text, name) in [("valid", "Anna"), ("revoked", "Anna"), ("removed", "Bo")] {
        let (hash, user) = (hash_token(text), Some(port.get_user(name).id.0));
        let token = EnrolmentToken { hash, user, expires_at_ms: i64::MAX, ..Default::default() };
        port.apply_command(Command::AddEnrolmentToken(token)).unwrap();
    }
    let backup = port.take_backup();
    port.apply_command(Command::RevokeEnrolmentToken(hash_token("revoked"))).unwrap();
    port.apply_operation(RemoveUser { user: "Bo".into() });
    port.restore_backup(&backup, true);
    assert!(port.state.enrolments.tokens.keys().eq([&hash_token("valid")]));
}

#[test]
fn versions_keep_their_audit_records_through_a_forced_recovery_but_not_a_restore() {
    let mut port = Port::new();
    let (backup, revision) = (port.take_backup(), port.state.snapshot.revision);
    let find_revision =
        |port: &Port| Some(port.state.find_audit_record(revision.version)?.get_revision());
    for name in ["Carl", "Dora"] {
        port.state.start_lineage(0, true);
        port.apply_operation(Operation::add_user(name));
        assert_eq!(find_revision(&port), Some(revision));
    }
    port.restore_backup(&backup, false);
    assert_eq!(find_revision(&port), None);
}

#[test]
fn a_cluster_whose_users_were_all_removed_keeps_its_cancellations() {
    for (rules_version, expected_count) in [(2, 1), (3, 0)] {
        let mut port = Port::new();
        port.apply_command(build_schedule("night")).unwrap();
        let restore = Restore { backup: port.take_backup(), ..Default::default() };
        port.apply_command(Command::CancelScheduled("night".into())).unwrap();
        for user in ["Anna", "Bo", "unit 1", "unit 2"] {
            port.apply_operation(RemoveUser { user: user.into() });
        }
        let request = Request { rules_version, ..Request::new("key", Command::Restore(restore)) };
        port.apply_request(request).unwrap();
        assert_eq!(port.state.schedules.records.len(), expected_count);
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

#[test]
fn the_removal_of_a_restored_user_with_no_badge_can_be_undone() {
    let mut port = Port::new();
    port.apply_operation(Operation::add_user("Carl"));
    let backup = port.take_backup();
    port.apply_operation(RemoveUser { user: "Carl".into() });
    port.restore_backup(&backup, false);
    port.apply_operation(RemoveUser { user: "Carl".into() });
    assert!(port.state.audit.last().unwrap().inverse.is_some());
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_repair_after_the_restore_of_a_staging_copy_revives_no_replaced_badge() {
    let mut port = Port::new();
    let (own_backup, mut staging) = (port.take_backup(), port.state.clone());
    staging.principals.tokens.clear();
    staging.snapshot.revision.lineage = Lineage(7);
    port.set_badge("Anna", "new").unwrap();
    port.apply_operation(RemoveUser { user: "Anna".into() });
    port.restore_backup(&staging.encode().into(), true);
    port.restore_backup(&own_backup, true);
    port.sign_in("unit 2", "badge-of-bo").unwrap();
    let result = port.sign_in("unit 1", "badge-of-anna");
    assert!(result.is_err(), "known issue: the replaced badge gives {result:?}");
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_repair_after_five_foreign_restores_revives_no_replaced_badge() {
    let is_revived = |restore_count| {
        let mut port = Port::new();
        let own_backup = port.take_backup();
        port.set_badge("Anna", "new").unwrap();
        let mut foreign = State::new(&Snapshot::new(Lineage(1)), "other");
        let operations = [Operation::add_user("Carl"), ChangeBadge { user: "Carl".into() }.into()];
        let hashes = foreign.badges.hash_assignments(b"other", ["carl"].into_iter()).unwrap();
        let command = ChangeCommand::new(&Change::from_iter(operations));
        let command = ChangeCommand { badges: Some(hashes.into()), ..command };
        foreign.apply_request(&Request::new("add", command)).unwrap();
        for index in 0..restore_count {
            // Another revision each time, so that no backup is an ancestor.
            foreign.snapshot.revision.lineage = Lineage(100 * (index + 1));
            port.restore_backup(&foreign.encode().into(), false);
        }
        port.restore_backup(&own_backup, true);
        let State { badges, snapshot, .. } = &port.state;
        badges.find_owner(&badges.hash_badge("badge-of-anna"), snapshot).is_some()
    };
    assert!(!is_revived(4));
    assert!(!is_revived(5), "known issue: the replaced badge is valid");
}
