//! What a restore in a released log keeps. A replay must produce exactly these results.

use bytes::Bytes;
use quayvox_routing::operation::*;
use quayvox_routing::*;

use crate::state::rollback_tests::adopt_state;
use crate::state::shift_tests::{Port, put_desk};
use crate::*;

impl Port {
    fn with_released_rules() -> Self {
        let mut port = Self::new();
        port.max_rules_version = 3;
        port
    }

    fn take_backup(&self) -> Bytes {
        self.state.encode().into()
    }

    fn merge_backup(&mut self, backup: &Bytes, restores_removed_users: bool) {
        let restore = Restore { backup: backup.clone(), min_lineage: 0, restores_removed_users };
        self.apply_command(Command::Restore(restore)).unwrap();
        assert_eq!(State::decode(&self.state.encode()).unwrap(), self.state);
    }
}

fn build_schedule(id: &str) -> Command {
    Command::Schedule(ScheduledChange { id: id.into(), due_at_ms: i64::MAX, ..Default::default() })
}

#[test]
fn the_newest_rules_have_no_such_restore() {
    let mut port = Port::new();
    let restore = Restore { backup: port.take_backup(), ..Default::default() };
    let rejection = port.apply_command(Command::Restore(restore)).unwrap_err();
    assert_eq!(rejection.kind(), RejectionKind::Invalid);
}

#[test]
fn a_state_that_stores_restores_only_as_summaries_is_migrated() {
    let mut port = Port::with_released_rules();
    let (own_backup, own_revision) = (port.take_backup(), port.state.snapshot.revision);
    port.merge_backup(&own_backup, false);
    let first = port.state.snapshot.revision;
    port.merge_backup(&State::new(&Snapshot::new(Lineage(1)), "other").encode().into(), false);
    let released = State { lineage_restores: Default::default(), ..port.state.clone() };
    let state = State::decode(&released.encode()).unwrap();
    assert_eq!(state, port.state);
    assert_eq!(state.find_backup_revision(first), Some(own_revision));
    assert_eq!(
        [first, state.snapshot.revision].map(|at| state.is_foreign_restore(at)),
        [false, true]
    );
}

#[test]
fn a_restore_changes_the_version_of_a_holding_only_if_it_ends_the_holding() {
    let mut port = Port::with_released_rules();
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
    port.merge_backup(&backup, false);
    assert_eq!(["unit 1", "unit 2"].map(|device| get_version(&port, device)), expected);

    port.apply_operation(Operation::add_user("Carl"));
    port.apply_operation(SignIn { device: "unit 2".into(), user: "Carl".into() });
    let ended_version = get_version(&port, "unit 2");
    port.merge_backup(&backup, false);
    assert!(get_version(&port, "unit 2") > ended_version);
    port.sign_in("unit 2", "badge-of-bo").unwrap();
}

#[test]
fn a_restore_keeps_the_headset_badge_and_device_of_a_renamed_user() {
    let mut port = Port::with_released_rules();
    let backup = port.take_backup();
    port.set_badge("Anna", "new").unwrap();
    port.apply_operation(AddHeadset { user: "Anna".into(), headset: 2 });
    port.sign_in("unit 1", "new").unwrap();
    for (user, name) in [("Anna", "Anna Berg"), ("unit 1", "unit 9")] {
        let (user, name) = (user.into(), Some(name.into()));
        port.apply_operation(UpdateUser { user, name, ..Default::default() });
    }
    port.merge_backup(&backup, false);
    assert_eq!(port.get_user("Anna").headsets, [HeadsetId(1), HeadsetId(2)]);
    assert_eq!(port.get_user("unit 1").holder, Some(port.get_user("Anna").id));
    port.sign_in("unit 2", "new").unwrap();
}

#[test]
fn a_revived_user_has_the_headsets_and_badge_of_the_time_of_removal() {
    for restores_removed_users in [false, true] {
        let mut port = Port::with_released_rules();
        let backup = port.take_backup();
        port.set_badge("Anna", "new").unwrap();
        port.apply_operation(AddHeadset { user: "Anna".into(), headset: 2 });
        let revocation = Operation::from(RevokeHeadset { user: "Anna".into(), headset: 1 });
        let removals = ["Anna", "Bo"].map(|user| RemoveUser { user: user.into() }.into());
        port.apply_command(&Change::from_iter([revocation].into_iter().chain(removals))).unwrap();
        port.merge_backup(&backup, restores_removed_users);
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
        let mut port = Port::with_released_rules();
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
        port.merge_backup(&foreign.encode().into(), false);
        port.merge_backup(&own_backup, revives_users);
        let State { badges, snapshot, .. } = &port.state;
        let is_valid = |badge| badges.find_owner(&badges.hash_badge(badge), snapshot).is_some();
        let results = ["badge-of-anna", "new", "badge-of-bo"].map(is_valid);
        assert_eq!(results, [false, true, true], "{has_foreign_key} {revives_users}");
    }
}

#[test]
fn a_repair_after_an_earlier_migration_revives_no_revoked_credential() {
    let mut port = Port::with_released_rules();
    let mut predecessor = Port::with_released_rules().state;
    predecessor.principals.tokens.clear();
    predecessor.snapshot.revision.lineage = Lineage(7);
    port.merge_backup(&predecessor.encode().into(), false);
    assert!(port.state.is_foreign_restore(port.state.snapshot.revision));
    port.apply_operation(AddHeadset { user: "Bo".into(), headset: 9 });
    let own_backup = port.take_backup();
    port.set_badge("Anna", "new").unwrap();
    port.apply_operation(RevokeHeadset { user: "Bo".into(), headset: 9 });
    port.merge_backup(&State::new(&Snapshot::new(Lineage(1)), "other").encode().into(), false);
    port.merge_backup(&own_backup, true);
    assert!(!port.get_user("Bo").headsets.contains(&HeadsetId(9)), "the headset is revived");
    assert_eq!(port.sign_in("unit 1", "badge-of-anna"), Err(RejectionCause::UnknownBadge));
    port.sign_in("unit 1", "new").unwrap();
}

#[test]
fn a_newer_backup_undoes_a_restore_but_no_cancellation() {
    let mut port = Port::with_released_rules();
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
    port.merge_backup(&older_backup, false);
    port.merge_backup(&older_backup, false);
    assert!(port.state.schedules.records.is_empty());
    port.merge_backup(&newer_backup, true);
    assert!(port.state.schedules.records.keys().eq(["pending"]));
    assert_eq!(port.get_user("Carl").headsets, []);
    assert_eq!(["lost", "new"].map(|badge| port.sign_in("unit 1", badge).is_ok()), [false, true]);
    port.apply_command(Command::CancelScheduled("pending".into())).unwrap();
    port.merge_backup(&newer_backup, false);
    assert!(port.state.schedules.records.is_empty());
}

#[test]
fn a_restore_keeps_a_schedule_that_the_cluster_has_never_held_until_it_is_cancelled() {
    for (is_foreign, rules_version) in [(true, 2), (true, 3), (false, 3)] {
        let mut port = Port::with_released_rules();
        let older = port.state.clone();
        port.apply_command(build_schedule("night")).unwrap();
        port.state.rules_version = rules_version;
        let backup = port.take_backup();
        port.state =
            if is_foreign { State::new(&Snapshot::new(Lineage(1)), "other") } else { older };
        port.apply_operation(Operation::add_user("Test"));
        port.merge_backup(&backup, false);
        assert!(port.state.schedules.records.contains_key("night"), "{is_foreign}");
        let request = Request::new("cancel", Command::CancelScheduled("night".into()));
        port.apply_request(Request { rules_version, ..request }).unwrap();
        for _ in 0..2 {
            port.merge_backup(&backup, false);
            assert!(port.state.schedules.records.is_empty(), "{is_foreign}");
        }
    }
}

#[test]
fn a_restore_revives_no_schedule_whose_cancellation_was_rolled_back() {
    let mut port = Port::with_released_rules();
    let older = port.state.clone();
    port.apply_command(build_schedule("night")).unwrap();
    let backup = port.take_backup();
    port.apply_command(Command::CancelScheduled("night".into())).unwrap();
    for state in adopt_state(&older, &port.state) {
        port.state = state;
        port.merge_backup(&backup, false);
        assert!(port.state.schedules.records.is_empty());
    }
}

#[test]
fn a_restore_into_a_new_cluster_matches_site_limits_by_name_and_takes_no_node_key() {
    let mut port = Port::with_released_rules();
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
    port.merge_backup(&backup, false);
    assert_eq!(port.state.find_account("desk").unwrap().sites, [1]);
    assert_eq!(port.state.schedules.records["night"].sites, [1]);
    assert!(port.state.certificates.records.is_empty());
}

#[test]
fn a_restore_entry_of_rules_version_2_keeps_the_backups_version() {
    let mut port = Port::with_released_rules();
    let (backup, version) = (port.take_backup(), port.state.snapshot.revision.version);
    port.sign_in("unit 1", "badge-of-anna").unwrap();
    let request = Request::new("key", Command::Restore(Restore { backup, ..Default::default() }));
    let revision = port.apply_request(Request { rules_version: 2, ..request }).unwrap();
    assert_eq!([revision.version, port.get_user("Anna").holding_changed_at], [version; 2]);
}

#[test]
fn a_restore_keeps_the_enrolment_tokens_that_are_valid_now() {
    let mut port = Port::with_released_rules();
    for (text, name) in [("valid", "Anna"), ("revoked", "Anna"), ("removed", "Bo")] {
        let (hash, user) = (hash_token(text), Some(port.get_user(name).id.0));
        let token = EnrolmentToken { hash, user, expires_at_ms: i64::MAX, ..Default::default() };
        port.apply_command(Command::AddEnrolmentToken(token)).unwrap();
    }
    let backup = port.take_backup();
    port.apply_command(Command::RevokeEnrolmentToken(hash_token("revoked"))).unwrap();
    port.apply_operation(RemoveUser { user: "Bo".into() });
    port.merge_backup(&backup, true);
    assert!(port.state.enrolments.tokens.keys().eq([&hash_token("valid")]));
}

#[test]
fn versions_keep_their_audit_records_through_a_forced_recovery_but_not_a_restore() {
    let mut port = Port::with_released_rules();
    let (backup, revision) = (port.take_backup(), port.state.snapshot.revision);
    let find_revision =
        |port: &Port| Some(port.state.find_audit_record(revision.version)?.get_revision());
    for name in ["Carl", "Dora"] {
        port.state.start_lineage(0, true);
        port.apply_operation(Operation::add_user(name));
        assert_eq!(find_revision(&port), Some(revision));
    }
    port.merge_backup(&backup, false);
    assert_eq!(find_revision(&port), None);
}

#[test]
fn a_cluster_whose_users_were_all_removed_keeps_its_cancellations() {
    for (rules_version, expected_count) in [(2, 1), (3, 0)] {
        let mut port = Port::with_released_rules();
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
fn the_removal_of_a_restored_user_with_no_badge_can_be_undone() {
    let mut port = Port::with_released_rules();
    port.apply_operation(Operation::add_user("Carl"));
    let backup = port.take_backup();
    port.apply_operation(RemoveUser { user: "Carl".into() });
    port.merge_backup(&backup, false);
    port.apply_operation(RemoveUser { user: "Carl".into() });
    assert!(port.state.audit.last().unwrap().inverse.is_some());
}
