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
