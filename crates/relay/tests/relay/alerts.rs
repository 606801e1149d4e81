use quayvox_protocol::access::{Alert, AlertId, HeadsetMessage};
use quayvox_protocol::distribution::ControlToRelay;
use quayvox_routing::Operation;
use quayvox_routing::operation::{RemoveUser, UpdateUser};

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

#[test]
fn an_acknowledgement_ends_the_former_crews_siren() {
    let mut cluster = start_cluster();
    exchange_message(&mut cluster, 0, HeadsetMessage::RaiseAlert(ALERT.nonce));
    cluster.commit_operation(Operation::leave_channel("user0", "a"));
    let states = exchange_message(&mut cluster, 2, HeadsetMessage::AcknowledgeAlert(ALERT));
    assert_eq!(states, [Some(true), Some(true), Some(true), None]);
}

#[test]
fn a_shared_dispatch_channel_is_not_a_crew() {
    let mut cluster = start_cluster();
    cluster.commit_operation(Operation::join_channel("user0", "b", false));
    let states = exchange_message(&mut cluster, 0, HeadsetMessage::RaiseAlert(ALERT.nonce));
    assert_eq!(states, [Some(false), Some(false), Some(false), None]);
}

#[test]
fn the_dispatchers_of_the_senders_home_site_are_alerted_too() {
    let mut cluster = start_cluster();
    let site = Some("site0".into());
    cluster.commit_operation(UpdateUser { user: "user1".into(), site, ..Default::default() });
    assert_eq!(exchange_message(&mut cluster, 1, HeadsetMessage::RaiseAlert(1))[2], Some(false));
}

#[test]
fn a_dispatcher_of_the_home_site_who_attaches_after_the_senders_removal_is_alerted() {
    let mut cluster = Cluster::start(2, 2, &[("a", &[3, 4]), ("b", &[1])]);
    let site = Some(String::from("site0"));
    cluster.commit_operation(UpdateUser {
        user: "user0".into(),
        site: site.clone(),
        ..Default::default()
    });
    assert_eq!(
        exchange_message(&mut cluster, 0, HeadsetMessage::RaiseAlert(1)),
        [Some(false), None]
    );
    cluster.commit_operation(RemoveUser { user: "user0".into() });
    let dispatcher = Some(true);
    cluster.commit_operation(UpdateUser {
        user: "user1".into(),
        site,
        dispatcher,
        ..Default::default()
    });
    cluster.attach_headset(1, 2);
    cluster.run_for_ms(500);
    assert!(cluster.headsets[1].alerts.iter().any(Alert::is_open));
}

#[test]
fn an_open_alert_survives_a_restart_of_all_relays_and_never_expires() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1]), ("b", &[1])]);
    exchange_message(&mut cluster, 0, HeadsetMessage::RaiseAlert(ALERT.nonce));
    cluster.restart_relay(1);
    cluster.push_snapshot(1);
    cluster.run_for_ms(2 * 3600 * 1000);
    let dispatcher = Some(true);
    cluster.commit_operation(UpdateUser { user: "user1".into(), dispatcher, ..Default::default() });
    cluster.attach_headset(1, 1);
    cluster.run_for_ms(500);
    assert!(cluster.headsets[1].alerts[0].age_ms > 2 * 3600 * 1000);
    let states = exchange_message(&mut cluster, 1, HeadsetMessage::AcknowledgeAlert(ALERT));
    assert_eq!(states[1], Some(true));
}

#[test]
fn an_offer_restores_a_lost_alert_but_cannot_end_one() {
    let mut cluster = start_cluster();
    let alert = Alert { id: ALERT, site: 1, ..Alert::default() };
    let open = [Some(false), Some(false), Some(false), None];
    assert_eq!(exchange_message(&mut cluster, 1, HeadsetMessage::OfferAlert(alert.clone())), open);
    let offer = HeadsetMessage::OfferAlert(alert.into_acknowledged("user0"));
    assert_eq!(exchange_message(&mut cluster, 0, offer), open);
}

#[test]
fn two_hundred_simultaneous_acknowledgements_all_apply() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 201]);
    let dispatcher = Some(true);
    cluster.commit_operation(UpdateUser {
        user: "user200".into(),
        dispatcher,
        ..Default::default()
    });
    (0..200).for_each(|index| cluster.send_message(index, HeadsetMessage::RaiseAlert(1)));
    cluster.run_for_ms(20);
    for user in 1..200 {
        cluster.send_message(200, HeadsetMessage::AcknowledgeAlert(AlertId { user, nonce: 1 }));
    }
    let last = HeadsetMessage::AcknowledgeAlert(AlertId { user: 200, nonce: 1 });
    assert_eq!(exchange_message(&mut cluster, 200, last), [Some(true); 201]);
}

#[test]
fn a_closed_alert_stays_closed_after_an_hour_and_a_restart_with_no_control_node() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 2]);
    let alert = Alert { id: ALERT, ..Alert::default() }.into_acknowledged("dora");
    cluster.push_control_message(1, ControlToRelay::Alert(Alert { is_logged: true, ..alert }));
    cluster.run_for_ms(3600 * 1000);
    cluster.restart_relay(1);
    for index in 0..2 {
        cluster.headsets[index].alerts.clear();
        cluster.attach_headset(index, 1);
    }
    cluster.run_for_ms(500);
    let states = exchange_message(&mut cluster, 0, HeadsetMessage::RaiseAlert(ALERT.nonce));
    assert_eq!(states, [Some(true), None]);
}

#[test]
fn a_rebooted_relay_carries_a_starting_headsets_alert_and_its_voice_unless_a_lag_is_known() {
    for is_lagging in [false, true] {
        let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 2]);
        let disk = cluster.get_host(1).disk.clone();
        if is_lagging {
            cluster.commit_operation(Operation::mute_user("user0"));
        }
        cluster.get_host(1).disk = disk;
        cluster.get_host(1).disk.is_current = false;
        cluster.restart_relay(1);
        cluster.attach_headset(1, 1);
        cluster.run_for_ms(1700);
        cluster.headsets[0].view = None;
        cluster.attach_headset(0, 1);
        cluster.run_for_ms(1500);
        let states = exchange_message(&mut cluster, 0, HeadsetMessage::RaiseAlert(ALERT.nonce));
        assert_eq!(states, [Some(false); 2]);
        assert_eq!(cluster.headsets[0].view.is_none(), is_lagging);
        if !is_lagging {
            cluster.send_frames(0, 2);
            assert_eq!(cluster.take_frame_counts(), [0, 2]);
        }
    }
}

#[test]
fn a_restarted_relay_takes_the_time_of_an_acknowledgement_from_its_peer() {
    let mut cluster = start_cluster();
    let alert = Alert { id: ALERT, is_age_measured: true, ..Alert::default() };
    exchange_message(&mut cluster, 0, HeadsetMessage::OfferAlert(alert));
    exchange_message(&mut cluster, 2, HeadsetMessage::AcknowledgeAlert(ALERT));
    cluster.get_host(1).relay = None;
    cluster.run_for_ms(10_000);
    cluster.restart_relay(1);
    cluster.run_for_ms(3000);
    cluster.headsets[0].alerts.clear();
    cluster.attach_headset(0, 1);
    cluster.run_for_ms(500);
    let alert = &cluster.headsets[0].alerts[0];
    assert!(alert.age_ms >= 13_000 && alert.response_time_ms < 100, "{alert:?}");
}

#[test]
fn the_ninth_open_alert_of_a_sender_is_delivered() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 3]);
    for nonce in 1..=9 {
        cluster.send_message(0, HeadsetMessage::RaiseAlert(nonce));
        cluster.run_for_ms(3000);
    }
    let has_alert = |nonce| cluster.headsets[1].alerts.iter().any(|alert| alert.id.nonce == nonce);
    assert!((1..=9).all(has_alert));
}

#[test]
fn a_faulty_sender_opens_few_alerts() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 2]);
    for nonce in 0..600 {
        cluster.send_message(0, HeadsetMessage::RaiseAlert(nonce));
        cluster.run_for_ms(1000);
    }
    assert_eq!(cluster.headsets[1].alerts.len(), 14);
}

/// Restarts relay 1 after 60 s, and returns the alert that it then sends to headset 1.
fn restart_after_outage(cluster: &mut Cluster) -> Alert {
    cluster.run_for_ms(100);
    cluster.get_host(1).relay = None;
    cluster.run_for_ms(60_000);
    cluster.restart_relay(1);
    cluster.push_snapshot(1);
    fetch_alert(cluster)
}

fn fetch_alert(cluster: &mut Cluster) -> Alert {
    cluster.headsets[1].alerts.clear();
    cluster.attach_headset(1, 1);
    cluster.run_for_ms(500);
    cluster.headsets[1].alerts[0].clone()
}

#[test]
fn the_age_of_an_unlogged_alert_includes_the_time_in_which_its_relay_was_off() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 3]);
    cluster.send_message(0, HeadsetMessage::RaiseAlert(1));
    for expected_ms in [60_000, 120_000] {
        let alert = restart_after_outage(&mut cluster);
        assert!(alert.age_ms >= expected_ms && !alert.is_age_measured, "{alert:?}");
    }
    // No holder that kept running has answered, so the age now corrects the log.
    cluster.run_for_ms(30_000);
    let alert = fetch_alert(&mut cluster);
    assert!((151_000..152_000).contains(&alert.age_ms) && alert.is_age_measured, "{alert:?}");
}

#[test]
fn the_voice_of_an_acknowledged_alert_expires_while_every_relay_is_off() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 2]);
    let alert = Alert { id: ALERT, ..Alert::default() }.into_acknowledged("dora");
    cluster.push_control_message(1, ControlToRelay::Alert(Alert { is_logged: true, ..alert }));
    let alert = restart_after_outage(&mut cluster);
    assert!(alert.age_ms - alert.response_time_ms >= 60_000, "{alert:?}");
}

#[test]
fn an_acknowledgement_after_an_outage_keeps_its_voice() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 2]);
    let dispatcher = Some(true);
    cluster.commit_operation(UpdateUser { user: "user1".into(), dispatcher, ..Default::default() });
    cluster.send_message(0, HeadsetMessage::RaiseAlert(ALERT.nonce));
    restart_after_outage(&mut cluster);
    exchange_message(&mut cluster, 1, HeadsetMessage::AcknowledgeAlert(ALERT));
    for elapsed_ms in [0, 30_000] {
        cluster.run_for_ms(elapsed_ms);
        let alert = fetch_alert(&mut cluster);
        assert!(alert.response_time_ms >= 60_000, "{alert:?}");
        assert!(alert.age_ms - alert.response_time_ms < elapsed_ms + 1500, "{alert:?}");
    }
}

#[test]
fn a_fast_clock_after_a_restart_does_not_override_a_relay_that_kept_running() {
    let mut cluster = Cluster::start(1, 2, &[("a", &[2][..]); 2]);
    let alert = Alert { id: ALERT, is_age_measured: true, ..Alert::default() };
    exchange_message(&mut cluster, 0, HeadsetMessage::OfferAlert(alert));
    cluster.get_host(1).relay = None;
    cluster.run_for_ms(5000);
    cluster.restart_relay(1);
    let now = cluster.now;
    cluster.get_relay(1).set_wall_clock(now, (now.as_micros() / 1000) as i64 + 3_600_000);
    cluster.run_for_ms(30_000);
    cluster.headsets[1].alerts.clear();
    cluster.attach_headset(1, 2);
    cluster.run_for_ms(500);
    assert!(cluster.headsets[1].alerts[0].age_ms < 36_000);
}

#[test]
fn a_second_restart_keeps_the_pending_correction_of_a_logged_alert() {
    let mut cluster = Cluster::start(1, 1, &[("a", &[1][..]); 2]);
    cluster.send_message(0, HeadsetMessage::RaiseAlert(ALERT.nonce));
    for age_ms in [600, 61_200] {
        restart_after_outage(&mut cluster);
        let logged = Alert { id: ALERT, age_ms, is_logged: true, ..Alert::default() };
        cluster.push_control_message(1, ControlToRelay::Alert(logged));
    }
    cluster.run_for_ms(30_000);
    let alert = fetch_alert(&mut cluster);
    assert!(alert.age_ms > 150_000 && alert.is_age_measured, "{alert:?}");
}

#[test]
fn an_alert_that_only_another_users_headset_has_offered_names_that_user_too() {
    for (index, expected) in [(0, "user0"), (1, "user0 (reported by user1)")] {
        let mut cluster = start_cluster();
        let offer = Alert { id: ALERT, user_name: "user0".into(), ..Alert::default() };
        exchange_message(&mut cluster, index, HeadsetMessage::OfferAlert(offer));
        assert_eq!(cluster.headsets[2].alerts[0].user_name, expected);
    }
}
