use quayvox_protocol::access::{Alert, AlertId, HeadsetMessage, RefusalReason};
use quayvox_routing::operation::*;
use quayvox_routing::{Operation, Profile};

use crate::support::Cluster;

const EXPIRY_MS: i64 = 1_800_000_000_000;

fn attach_again(cluster: &mut Cluster, index: usize) {
    [1, 2].into_iter().for_each(|port| cluster.attach_headset(index, port));
    cluster.run_for_ms(200);
}

/// The mock headset ignores its profile, as a modified page would.
#[test]
fn a_page_is_not_forwarded_to_a_safety_critical_channel_unless_allowed() {
    let mut cluster = Cluster::start(1, 2, &[("a", &[1, 2]), ("a", &[1, 2]), ("b", &[1, 2])]);
    let profile = Profile::Page.into();
    cluster.commit_operation(SetHeadsetProfile { user: "user0".into(), headset: 1, profile });
    attach_again(&mut cluster, 0);
    let update = UpdateChannel { channel: "b".into(), ..Default::default() };
    let steps: [(Operation, _); 4] = [
        (UpdateChannel { safety_critical: Some(true), ..update }.into(), [0, 2, 0]),
        (AddPatch { channels: vec!["a".into(), "b".into()] }.into(), [0, 0, 0]),
        (AllowPages { channel: "b".into(), allowed: true }.into(), [0, 2, 2]),
        (AllowPages { channel: "b".into(), allowed: false }.into(), [0, 0, 0]),
    ];
    for (operation, expected_counts) in steps {
        cluster.commit_operation(operation);
        cluster.run_for_ms(2000);
        cluster.send_frames(0, 2);
        assert_eq!(cluster.take_frame_counts(), expected_counts);
    }
    cluster.send_frames(2, 2);
    assert_eq!(cluster.take_frame_counts(), [2, 2, 0]);
}

/// Headset 1 is a guest in the channel of headset 0.
fn start_with_guest() -> Cluster {
    let mut cluster = Cluster::start(1, 2, &[("a", &[1, 2]), ("a", &[1, 2])]);
    let (name, profile) = (String::from("guest"), Profile::Guest.into());
    let expires_at_ms = Some(EXPIRY_MS);
    cluster.commit_operation(AddExternalUser {
        name: name.clone(),
        site: None,
        profile,
        expires_at_ms,
    });
    cluster.commit_operation(Operation::join_channel(&name, "a", false));
    cluster.commit_operation(AddHeadset { user: name.clone(), headset: 1 });
    cluster.commit_operation(RemoveUser { user: "user1".into() });
    cluster.run_for_ms(200);
    let guest = &mut cluster.headsets[1];
    (guest.user, guest.view) = (cluster.snapshot.find_user(&name).unwrap().id, None);
    attach_again(&mut cluster, 1);
    cluster
}

#[test]
fn a_guest_expires_by_the_wall_clock_with_no_change_of_routes() {
    let mut cluster = start_with_guest();
    for (time_ms, expected_count) in [(EXPIRY_MS - 1, 2), (EXPIRY_MS, 0)] {
        for port in [1, 2] {
            let now = cluster.now;
            cluster.get_relay(port).set_wall_clock(now, time_ms);
        }
        cluster.run_for_ms(10);
        cluster.send_frames(0, 2);
        assert_eq!(cluster.take_frame_counts(), [0, expected_count]);
    }
    cluster.headsets[1].refusals.clear();
    attach_again(&mut cluster, 1);
    assert_eq!(cluster.headsets[1].refusals, [RefusalReason::NotEnrolled; 2]);
}

#[test]
fn a_guest_offers_only_its_own_alert_and_learns_no_name_from_another() {
    let mut cluster = start_with_guest();
    for (sender_index, is_accepted) in [(0, false), (1, true)] {
        let id = AlertId { user: cluster.headsets[sender_index].user.0, nonce: 1 };
        cluster.send_message(1, HeadsetMessage::OfferAlert(Alert { id, ..Alert::default() }));
        cluster.run_for_ms(2000);
        assert_eq!(
            [0, 1].map(|index| !cluster.headsets[index].alerts.is_empty()),
            [is_accepted; 2]
        );
    }
}

#[test]
fn a_guests_emergency_delays_its_expiry_for_a_limited_time() {
    let mut cluster = start_with_guest();
    cluster.headsets[1].refusals.clear();
    cluster.send_message(1, HeadsetMessage::RaiseAlert(1));
    cluster.run_for_ms(2000);
    for (delay_ms, is_refused) in [(0, false), (4 * 3_600_000, true)] {
        let now = cluster.now;
        cluster.get_relay(1).set_wall_clock(now, EXPIRY_MS + delay_ms);
        cluster.run_for_ms(10);
        assert_eq!(cluster.headsets[1].refusals.contains(&RefusalReason::NotEnrolled), is_refused);
    }
}
