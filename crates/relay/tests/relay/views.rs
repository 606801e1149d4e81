//! Which relay sends a paced view. The mock headsets, like those of 0.2.1, take only reliable ones.

use quayvox_protocol::access::HeadsetMessage;
use quayvox_routing::Operation;

use crate::support::Cluster;

/// Mutes a member of a channel of 20 at relay 2, the standby. Returns how many listeners have the
/// change `duration_ms` later.
fn count_current_listeners(cluster: &mut Cluster, duration_ms: u64) -> usize {
    cluster.commit_to(&[2], Operation::mute_user("user0"));
    cluster.run_for_ms(duration_ms);
    let listeners = cluster.headsets[1..].iter();
    listeners.filter(|headset| headset.view == cluster.snapshot.build_view(headset.user)).count()
}

fn start_large_channel() -> Cluster {
    Cluster::start(1, 2, &[("a", &[1u16, 2][..]); 20])
}

#[test]
fn the_listeners_of_a_large_channel_get_a_change_in_turn() {
    let counts = [50, 150]
        .map(|duration_ms| count_current_listeners(&mut start_large_channel(), duration_ms));
    assert!((1..19).contains(&counts[0]) && counts[1] == 19, "{counts:?}");
}

#[test]
fn a_standby_sends_the_views_of_a_primary_that_is_cut_off() {
    let mut cluster = start_large_channel();
    cluster.is_blocked =
        |source, destination| (source.min(destination), source.max(destination)) == (1, 2);
    cluster.run_for_ms(2000);
    assert_eq!(count_current_listeners(&mut cluster, 100), 19);
}

#[test]
fn the_mute_of_an_emergencys_sender_reaches_its_large_channel_in_turn() {
    let mut cluster = start_large_channel();
    cluster.send_message(0, HeadsetMessage::RaiseAlert(1));
    cluster.run_for_ms(1000);
    cluster.headsets.iter_mut().for_each(|headset| headset.alert_channel_update_count = 0);
    cluster.commit_to(&[1, 2], Operation::mute_user("user0"));
    let counts = [50, 100].map(|duration_ms| {
        cluster.run_for_ms(duration_ms);
        let listeners = cluster.headsets[1..].iter();
        listeners.filter(|headset| headset.alert_channel_update_count > 0).count()
    });
    assert!((1..19).contains(&counts[0]) && counts[1] == 19, "{counts:?}");
}
