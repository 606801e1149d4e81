use quayvox_protocol::access::{AlertId, HeadsetMessage};
use quayvox_routing::Operation;
use quayvox_routing::operation::UpdateUser;

use crate::support::Cluster;

const ALERT: AlertId = AlertId { user: 1, nonce: 9 };

/// The users are the muted sender, a crew member at another site, a dispatcher and an outsider.
fn start_cluster() -> Cluster {
    let mut cluster =
        Cluster::start(2, 4, &[("a", &[1, 2]), ("a", &[7, 8]), ("b", &[3, 4]), ("b", &[1, 2])]);
    cluster.commit_operation(UpdateUser {
        user: "user2".into(),
        dispatcher: Some(true),
        ..Default::default()
    });
    cluster.commit_operation(Operation::mute_user("user0"));
    cluster
}

/// Returns, for each headset that has the alert, whether it is acknowledged.
fn exchange_message(
    cluster: &mut Cluster,
    index: usize,
    message: HeadsetMessage,
) -> Vec<Option<bool>> {
    cluster.send_message(index, message);
    cluster.run_for_ms(20);
    let alerts = cluster.headsets.iter().map(|headset| &headset.alerts);
    alerts.map(|alerts| alerts.iter().map(|alert| alert.acknowledged_by.is_some()).max()).collect()
}

#[test]
fn an_alert_reaches_crew_and_dispatchers_through_a_crash_and_only_a_dispatcher_ends_it() {
    let mut cluster = start_cluster();
    cluster.get_host(1).relay = None;
    let active = [Some(false), Some(false), Some(false), None];
    assert_eq!(exchange_message(&mut cluster, 0, HeadsetMessage::RaiseAlert(ALERT.nonce)), active);
    assert_eq!(exchange_message(&mut cluster, 1, HeadsetMessage::AcknowledgeAlert(ALERT)), active);
    assert_eq!(
        exchange_message(&mut cluster, 2, HeadsetMessage::AcknowledgeAlert(ALERT)),
        [Some(true), Some(true), Some(true), None]
    );
}

#[test]
fn an_acknowledgement_is_repeated_to_restarted_relays() {
    let mut cluster = start_cluster();
    exchange_message(&mut cluster, 0, HeadsetMessage::RaiseAlert(ALERT.nonce));
    cluster.get_host(1).relay = None;
    cluster.get_host(2).relay = None;
    assert_eq!(
        exchange_message(&mut cluster, 2, HeadsetMessage::AcknowledgeAlert(ALERT))[0],
        Some(false)
    );
    cluster.restart_relay(1);
    cluster.attach_headset(0, 1);
    cluster.run_for_ms(1000);
    assert_eq!(
        exchange_message(&mut cluster, 0, HeadsetMessage::RaiseAlert(ALERT.nonce))[0],
        Some(true)
    );
}
