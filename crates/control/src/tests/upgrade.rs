//! The rules that a group uses beside nodes of the previous release.

use quayvox_protocol::distribution::{RelayReport, RelayToControl};
use quayvox_protocol::storage::Entries;
use quayvox_routing::operation::{AddExternalUser, AllowPages, RemovePatch, SetEscalationTimeout};
use quayvox_routing::{Change, Operation, Role};

use super::cluster::{Cluster, build_add_node};
use crate::{Command, EnrolmentToken, Outcome, RULES_VERSION, Refusal, Request, ScheduledChange};

/// Returns a group whose log has only entries of the previous release, and whose node 3 still runs it.
fn start_mixed_cluster() -> Cluster {
    let mut cluster = Cluster::start(3, 1);
    let (mut state, mut disk) = (cluster.get_node(1).get_state().clone(), Entries::new());
    state.rules_version = RULES_VERSION - 1;
    crate::create_genesis_from_backup(state, &[]).apply_to(&mut disk);
    cluster.get_host(3).has_old_rules = true;
    (1..=3).for_each(|node| cluster.replace_disk(node, disk.clone()));
    cluster.advance_ms(1000);
    cluster.wait_until_converged();
    cluster
}

#[track_caller]
fn assert_upgrade_state(cluster: &mut Cluster, is_complete: bool) {
    let key = format!("user{}", cluster.get_node(1).get_state().snapshot.users.len());
    cluster.add_user(1, &key);
    let expected_version = if is_complete { RULES_VERSION } else { RULES_VERSION - 1 };
    assert_eq!(cluster.get_node(1).get_state().rules_version, expected_version);
    let operation = Operation::from(SetEscalationTimeout { site: "north".into(), timeout_s: 60 });
    let outcome = cluster.execute_request(1, Request::new("timeout", &Change::from(operation)));
    match is_complete {
        true => assert!(matches!(outcome, Outcome::Acknowledged(_)), "{outcome:?}"),
        false => assert_eq!(outcome, Outcome::Refused(Refusal::UpgradeIncomplete)),
    }
}

#[test]
fn the_newest_rules_wait_for_every_control_node() {
    let mut cluster = start_mixed_cluster();
    assert_upgrade_state(&mut cluster, false);
    cluster.get_host(3).has_old_rules = false;
    cluster.advance_ms(1000);
    assert_upgrade_state(&mut cluster, true);
    // An upgraded cluster does not wait for an absent node again.
    cluster.crash_node(3);
    cluster.advance_ms(5000);
    assert_upgrade_state(&mut cluster, true);
}

#[test]
fn a_field_that_the_previous_release_would_ignore_is_refused() {
    let mut cluster = start_mixed_cluster();
    let split = RemovePatch { channel: "a".into(), companions: vec!["b".into()] };
    for command in [
        Command::from(&Change::from_iter([split])),
        Command::Schedule(ScheduledChange { has_roster_options: true, ..Default::default() }),
        Command::Provision(Box::default()),
        Command::AddGuest(Box::default()),
        Command::AddEnrolmentToken(EnrolmentToken { is_for_page: true, ..Default::default() }),
        Command::from(&Change::from_iter([AllowPages::default()])),
        Command::from(&Change::from_iter([AddExternalUser::default()])),
    ] {
        let outcome = cluster.execute_request(1, Request::new("key", command));
        assert_eq!(outcome, Outcome::Refused(Refusal::UpgradeIncomplete));
    }
}

#[test]
fn the_newest_rules_wait_for_every_relay() {
    let mut cluster = start_mixed_cluster();
    cluster.commit_operation(1, build_add_node(4, Role::Relay));
    cluster.get_host(3).has_old_rules = false;
    cluster.advance_ms(1000);
    assert_upgrade_state(&mut cluster, false);
    let connection = cluster.connect_relay(4, 1);
    for rules_version in [0, RULES_VERSION] {
        let report = RelayReport { rules_version, ..RelayReport::default() };
        cluster.deliver_relay_message(1, connection, RelayToControl::Status(report));
        assert_upgrade_state(&mut cluster, rules_version == RULES_VERSION);
    }
}
