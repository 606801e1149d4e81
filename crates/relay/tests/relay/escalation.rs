use quayvox_protocol::access::{Alert, AlertId, HeadsetMessage, Location};
use quayvox_protocol::distribution::RelayToControl;
use quayvox_routing::operation::{SetEscalationTimeout, UpdateUser};

use crate::support::Cluster;

const SENDER: usize = 0;
const REMOTE_DISPATCHER: usize = 2;
const ALERT: AlertId = AlertId { user: 1, nonce: 9 };

/// The users are the sender, a crew member, and another site's dispatcher and outsider.
fn start_cluster() -> Cluster {
    let mut cluster =
        Cluster::start(2, 2, &[("a", &[1, 2]), ("a", &[1, 2]), ("b", &[3, 4]), ("b", &[3, 4])]);
    let (site, dispatcher) = (Some("site1".into()), Some(true));
    cluster.commit_operation(UpdateUser {
        user: "user2".into(),
        site,
        dispatcher,
        ..Default::default()
    });
    cluster.commit_operation(SetEscalationTimeout { site: "site0".into(), timeout_s: 5 });
    cluster
}

fn list_holders(cluster: &Cluster) -> Vec<bool> {
    cluster.headsets.iter().map(|headset| !headset.alerts.is_empty()).collect()
}

fn build_offer(id: AlertId, age_ms: u64, bssid: u64) -> HeadsetMessage {
    let location = Some(Location { alert_age_ms: age_ms, bssid: Some(bssid), position: None });
    HeadsetMessage::OfferAlert(Alert { id, age_ms, location, ..Alert::default() })
}

fn take_reported_bssids(cluster: &mut Cluster) -> Vec<u64> {
    let bssids = cluster.control_messages.drain(..).filter_map(|message| match message {
        RelayToControl::Alert(alert) => alert.location?.bssid,
        _ => None,
    });
    bssids.collect()
}

#[test]
fn an_alert_escalates_at_its_sites_timeout_even_if_that_site_is_then_lost() {
    let mut cluster = start_cluster();
    cluster.send_message(SENDER, HeadsetMessage::RaiseAlert(ALERT.nonce));
    cluster.run_for_ms(4900);
    assert_eq!(list_holders(&cluster), [true, true, false, false]);
    for port in [1, 2] {
        cluster.get_host(port).relay = None;
    }
    cluster.run_for_ms(400);
    assert_eq!(list_holders(&cluster), [true, true, true, false]);
    assert!(cluster.headsets[REMOTE_DISPATCHER].alerts.iter().all(|alert| alert.is_escalated));
}

#[test]
fn only_the_sender_locates_an_alert_and_no_headset_gets_the_location() {
    let mut cluster = start_cluster();
    cluster.connect_control(1);
    cluster.send_message(SENDER, build_offer(ALERT, 0, 1));
    cluster.run_for_ms(100);
    cluster.send_message(SENDER, build_offer(ALERT, 100, 2));
    cluster.send_message(SENDER, build_offer(ALERT, 50, 3));
    cluster.send_message(1, build_offer(ALERT, 200, 4));
    cluster.run_for_ms(1400);
    let mut bssids = take_reported_bssids(&mut cluster);
    bssids.dedup();
    assert_eq!(bssids, [1, 2]);
    let mut delivered = cluster.headsets.iter().flat_map(|headset| &headset.alerts).peekable();
    assert!(delivered.peek().is_some() && delivered.all(|alert| alert.location.is_none()));
}
