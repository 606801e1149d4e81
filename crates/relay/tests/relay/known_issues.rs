//! Open bugs. Each test asserts the correct behaviour, and is expected to fail at that assertion.

use quayvox_protocol::access::{Alert, AlertId, HeadsetMessage};

use crate::support::Cluster;

/// Three headsets of one crew, on one relay.
fn start_crew() -> Cluster {
    Cluster::start(1, 1, &[("a", &[1][..]); 3])
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_headset_cannot_raise_an_alert_in_the_name_of_another_user() {
    let mut cluster = start_crew();
    let id = AlertId { user: cluster.headsets[0].user.0, nonce: 1 };
    cluster.send_message(1, HeadsetMessage::OfferAlert(Alert { id, ..Alert::default() }));
    cluster.run_for_ms(100);
    assert!(cluster.headsets[2].alerts.is_empty(), "known issue: alert {id} was never raised");
}

#[test]
#[should_panic(expected = "known issue:")]
fn the_ninth_open_alert_of_a_sender_is_delivered() {
    let mut cluster = start_crew();
    for nonce in 1..=9 {
        cluster.send_message(0, HeadsetMessage::RaiseAlert(nonce));
        cluster.run_for_ms(3000);
    }
    let has_alert = |nonce| cluster.headsets[1].alerts.iter().any(|alert| alert.id.nonce == nonce);
    assert!(has_alert(8));
    assert!(has_alert(9), "known issue: the ninth alert is not delivered");
}

#[test]
#[should_panic(expected = "known issue:")]
fn the_age_of_an_unlogged_alert_includes_the_time_in_which_its_relay_was_off() {
    let mut cluster = start_crew();
    cluster.send_message(0, HeadsetMessage::RaiseAlert(1));
    cluster.run_for_ms(100);
    cluster.get_host(1).relay = None;
    cluster.run_for_ms(60_000);
    cluster.headsets[1].alerts.clear();
    cluster.restart_relay(1);
    cluster.push_snapshot(1);
    cluster.attach_headset(1, 1);
    cluster.run_for_ms(500);
    let age_ms = cluster.headsets[1].alerts[0].age_ms;
    assert!(age_ms >= 60_000, "known issue: age_ms is {age_ms} after an outage of 60000 ms");
}
