//! The open microphone of an emergency, its answer, and the lone-worker timer.

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_headset::{Cue, TalkError, TalkMode};
use quayvox_routing::operation::{RemoveUser, UpdateUser};
use quayvox_routing::{ChannelId, Operation, SiteId, UserId};

use crate::testbed::*;

const SENDER_ID: UserId = UserId(1);
const ALERT: ChannelId = ChannelId::from_alert_sender(SENDER_ID);
const DISPATCHER: usize = 2;
const OUTSIDER: usize = 3;

/// The dispatcher is at the other site, and shares no channel with the sender.
fn start_testbed() -> Testbed {
    let mut testbed = Testbed::start(4);
    testbed.apply_change([
        Operation::leave_channel("user-2", "crew"),
        Operation::leave_channel("user-3", "crew"),
        UpdateUser { user: "user-2".into(), dispatcher: Some(true), ..Default::default() }.into(),
    ]);
    testbed.clients[DISPATCHER].site = SiteId(1);
    testbed.restart_client(DISPATCHER);
    testbed.advance_millis(2000);
    testbed.clear_events();
    testbed
}

fn raise_emergency(testbed: &mut Testbed, then_millis: u64) {
    testbed.clients[TALKER].engine.raise_emergency(testbed.now);
    testbed.advance_millis(then_millis);
}

fn count_played(testbed: &Testbed, client_index: usize, channel: ChannelId) -> usize {
    let played = testbed.clients[client_index].iter_played();
    played.filter(|(stamp, _)| stamp.route.channel == channel).count()
}

#[test]
fn crew_and_dispatcher_hear_ten_seconds_without_control_and_through_a_relay_crash() {
    let mut testbed = start_testbed();
    testbed.is_control_up = false;
    testbed.advance_millis(5000);
    let pressed_at = testbed.now;
    raise_emergency(&mut testbed, 3000);
    testbed.kill_relay(testbed.get_primary_index(TALKER));
    testbed.advance_millis(9000);
    let sender = &testbed.clients[TALKER];
    let (_, first_captured_at) = sender.iter_captured().next().unwrap();
    let announced_at = sender.find_cue_times(Cue::MicrophoneOpened)[0];
    assert!(first_captured_at - announced_at >= Duration::from_millis(100));
    assert!((500..=502).contains(&sender.iter_captured().count()));
    assert_eq!(sender.find_cue_times(Cue::MicrophoneClosed).len(), 1);
    for index in [LISTENER, DISPATCHER] {
        let (_, first_played_at) = testbed.clients[index].iter_played().next().unwrap();
        assert!(first_played_at - pressed_at < Duration::from_millis(300));
        assert!(count_played(&testbed, index, ALERT) >= 495);
    }
    assert_eq!(testbed.clients[OUTSIDER].iter_played().count(), 0);
}

#[test]
fn a_dispatcher_answers_until_a_minute_after_the_acknowledgement() {
    let mut testbed = start_testbed();
    raise_emergency(&mut testbed, 100);
    let now = testbed.now;
    let result = testbed.clients[LISTENER].engine.answer_emergency(now, SENDER_ID);
    assert_eq!(result, Err(TalkError::NoSpeakRight));
    let dispatcher = &mut testbed.clients[DISPATCHER].engine;
    dispatcher.answer_emergency(now, SENDER_ID).unwrap();
    dispatcher.acknowledge_alert(now, dispatcher.get_status(now).alerts[0].id);
    testbed.advance_millis(58_000);
    testbed.clear_events();
    testbed.press_talk(DISPATCHER);
    testbed.advance_millis(4000);
    for index in [TALKER, LISTENER] {
        assert!((90..=102).contains(&count_played(&testbed, index, ALERT)));
    }
    assert_eq!(testbed.clients[DISPATCHER].engine.get_talk_channel(), None);
    assert_eq!(testbed.clients[DISPATCHER].find_cue_times(Cue::CallEnded).len(), 1);
}

#[test]
fn a_muted_user_sends_only_the_alert_and_is_told_so() {
    let mut testbed = start_testbed();
    testbed.apply_change([Operation::mute_user("user-0")]);
    raise_emergency(&mut testbed, 1000);
    assert_eq!(testbed.clients[TALKER].find_cue_times(Cue::AlertOnly).len(), 1);
    assert_eq!(testbed.clients[TALKER].iter_captured().count(), 0);
    assert_eq!(testbed.get_alarms(DISPATCHER), [Cue::Emergency]);
}

#[test]
fn a_listener_obeys_a_mute_that_the_sender_and_one_relay_lack() {
    let mut testbed = start_testbed();
    raise_emergency(&mut testbed, 1000);
    testbed.lagging_relay = Some(testbed.get_primary_index(LISTENER));
    testbed.clients[TALKER].receives_messages = false;
    testbed.apply_change([Operation::mute_user("user-0")]);
    testbed.clear_events();
    testbed.advance_millis(500);
    assert!(testbed.clients[TALKER].iter_captured().count() > 20);
    assert_eq!(testbed.clients[LISTENER].iter_played().count(), 0);
}

#[test]
fn routing_changes_cost_no_emergency_frame() {
    let mut testbed = start_testbed();
    raise_emergency(&mut testbed, 1000);
    for user in ["user-0", "user-1", "user-2"] {
        testbed.apply_change([Operation::join_channel(user, "dispatch", true)]);
    }
    testbed.advance_millis(9000);
    let sent_count = testbed.clients[TALKER].iter_captured().count();
    assert_eq!(
        [LISTENER, DISPATCHER].map(|index| count_played(&testbed, index, ALERT)),
        [sent_count; 2]
    );
}

#[test]
fn the_later_of_the_talk_and_emergency_buttons_has_the_microphone_and_the_other_resumes() {
    let mut testbed = start_testbed();
    raise_emergency(&mut testbed, 2000);
    testbed.send_burst(3000);
    testbed.advance_millis(9000);
    assert!((150..=152).contains(&count_played(&testbed, LISTENER, CREW)));
    assert!((500..=504).contains(&count_played(&testbed, DISPATCHER, ALERT)));
    assert_eq!(testbed.clients[TALKER].find_cue_times(Cue::MicrophoneOpened).len(), 2);

    testbed.press_talk(TALKER);
    raise_emergency(&mut testbed, 1000);
    for expected in [ALERT, CREW] {
        testbed.clear_events();
        testbed.advance_millis(1000);
        let played = testbed.clients[LISTENER].iter_played();
        assert_eq!(
            BTreeSet::from_iter(played.map(|(stamp, _)| stamp.route.channel)),
            [expected].into()
        );
        testbed.advance_millis(9000);
    }
}

#[test]
fn an_unanswered_warning_raises_an_emergency_even_across_a_restart() {
    let mut testbed = start_testbed();
    testbed.clients[TALKER].engine.set_lone_worker_interval(testbed.now, Some(20));
    testbed.advance_millis(21_000);
    assert_eq!(testbed.get_alarms(TALKER), [Cue::EmergencyWarning]);
    testbed.send_burst(100);
    testbed.advance_millis(16_000);
    assert_eq!([TALKER, DISPATCHER].map(|index| testbed.get_alarms(index)), [[], []]);

    testbed.clients[TALKER].engine.report_fall(testbed.now);
    testbed.advance_millis(100);
    testbed.restart_client(TALKER);
    testbed.advance_millis(14_000);
    testbed.clients[TALKER].engine.report_fall(testbed.now);
    assert_eq!(testbed.get_alarms(DISPATCHER), []);
    testbed.advance_millis(2000);
    assert_eq!(testbed.get_alarms(DISPATCHER), [Cue::Emergency]);
    assert!(count_played(&testbed, DISPATCHER, ALERT) > 0);
}

#[test]
fn a_visitors_emergency_has_the_discovered_site() {
    let mut testbed = Testbed::start_with_relays(1, 1);
    let site = quayvox_routing::SiteId(1);
    testbed.restart_client(TALKER);
    testbed.clients[TALKER].site = site;
    testbed.advance_millis(10_000);
    testbed.clients[TALKER].engine.raise_emergency(testbed.now);
    testbed.advance_millis(500);
    let status = testbed.clients[TALKER].engine.get_status(testbed.now);
    assert_eq!((status.site, status.alerts[0].site), (site, site.0));
    let (user, headset) = (quayvox_routing::UserId(1), quayvox_routing::HeadsetId(1));
    testbed.kill_relay(0);
    testbed.advance_millis(2000);
    assert_eq!(
        testbed.control.capture_evidence().find_last_contact(user, headset).unwrap().site,
        site
    );
}

#[test]
fn an_acknowledgement_before_the_first_view_applies_only_for_a_dispatcher() {
    for index in [DISPATCHER, LISTENER] {
        let mut testbed = start_testbed();
        raise_emergency(&mut testbed, 1000);
        let old_disks = testbed.relay_disks.clone();
        testbed.apply_change([
            Operation::mute_user("user-0"),
            Operation::mute_user(&format!("user-{index}")),
        ]);
        testbed.advance_millis(500);
        testbed.is_control_up = false;
        for (relay_index, mut disk) in old_disks.into_iter().enumerate() {
            testbed.kill_relay(relay_index);
            disk.is_current = false;
            testbed.start_relay_on_disk(relay_index, disk);
        }
        testbed.advance_millis(5000);
        testbed.restart_client(index);
        let alert = (0..10_000).find_map(|_| {
            testbed.advance_millis(1);
            testbed.clients[index].engine.get_status(testbed.now).alerts.pop()
        });
        assert!(testbed.clients[index].engine.get_routes().is_none());
        testbed.clients[index].engine.acknowledge_alert(testbed.now, alert.unwrap().id);
        testbed.is_control_up = true;
        testbed.advance_millis(5000);
        let (user, dispatcher) = ("user-1".into(), Some(true));
        testbed.apply_change([UpdateUser { user, dispatcher, ..Default::default() }.into()]);
        testbed.advance_millis(2000);
        let alerts = testbed.clients[TALKER].engine.get_status(testbed.now).alerts;
        assert_eq!(alerts.is_empty(), index == DISPATCHER);
    }
}

#[test]
fn the_age_of_an_undelivered_alert_includes_the_time_in_which_its_sender_was_off() {
    // A wall clock that has been set back, or forward by a day, adds nothing.
    for (step_ms, expected_s) in [(0, 11..13), (-60_000, 2..8), (86_400_000, 2..8)] {
        let mut testbed = start_testbed();
        // An offer on an open connection would be delivered after the outage.
        testbed.restart_client(TALKER);
        testbed.set_link_state(TALKER, LinkState::Down);
        testbed.clients[TALKER].engine.set_wall_clock(testbed.now, 1_000_000);
        raise_emergency(&mut testbed, 100);
        // A client with no state and no link stands in for the one that is off.
        let stored_state = std::mem::take(&mut testbed.clients[TALKER].stored_state);
        testbed.restart_client(TALKER);
        testbed.set_link_state(TALKER, LinkState::Down);
        testbed.advance_millis(10_000);
        testbed.clients[TALKER].stored_state = stored_state;
        testbed.restart_client(TALKER);
        testbed.clients[TALKER].engine.set_wall_clock(testbed.now, 1_010_100 + step_ms);
        testbed.advance_millis(2000);
        let age_ms = testbed.clients[DISPATCHER].engine.get_status(testbed.now).alerts[0].age_ms;
        assert!(expected_s.contains(&(age_ms / 1000)), "age_ms is {age_ms} for step_ms {step_ms}");
    }
}

/// A shell executes a queued talk command later, with the time of its arrival.
#[test]
fn an_emergency_that_overtakes_a_mode_or_a_radio_check_keeps_its_voice() {
    let sent_counts = [(true, 0), (true, 10), (false, 0), (false, 10)].map(|(is_off, gap_ms)| {
        let mut testbed = start_testbed();
        testbed.set_talk_mode(TALKER, if is_off { TalkMode::Off } else { TalkMode::PushToTalk });
        let received_at = testbed.now;
        testbed.advance_millis(gap_ms);
        raise_emergency(&mut testbed, 100);
        let engine = &mut testbed.clients[TALKER].engine;
        match is_off {
            true => engine.set_talk_mode(received_at, TalkMode::PushToTalk),
            false => engine.start_radio_check(received_at),
        }
        testbed.advance_millis(2500);
        count_played(&testbed, DISPATCHER, ALERT)
    });
    assert!(sent_counts.iter().all(|count| *count > 100), "{sent_counts:?}");
}

#[test]
fn a_mode_that_follows_a_listen_only_emergency_opens_no_microphone() {
    let mut testbed = start_testbed();
    testbed.set_talk_mode(TALKER, TalkMode::Off);
    raise_emergency(&mut testbed, 100);
    testbed.set_talk_mode(TALKER, TalkMode::PushToTalk);
    testbed.advance_millis(1000);
    assert_eq!(testbed.clients[TALKER].iter_captured().count(), 0);
}

#[test]
fn a_failed_discovery_is_repeated_soon_after_successful_ones() {
    let mut testbed = Testbed::start_with_relays(1, 1);
    testbed.step_duration = Duration::from_micros(2500);
    // Both relays are remote, so a discovery runs every 300 s.
    testbed.clients[TALKER].site = SiteId(2);
    testbed.restart_client(TALKER);
    testbed.advance_millis(890_000);
    testbed.kill_relay(1);
    testbed.clients[TALKER].site = SiteId(1);
    testbed.advance_millis(15_000);
    testbed.start_relay(1);
    testbed.advance_millis(20_000);
    assert_eq!(testbed.clients[TALKER].engine.get_status(testbed.now).site, SiteId(1));
}

#[test]
fn a_dispatcher_at_a_cut_off_site_returns_to_its_restarted_relay_as_soon_as_others() {
    for partition_ms in [7000, 23_000, 61_000] {
        let mut testbed = Testbed::start_with_relays(2, 1);
        let update =
            UpdateUser { user: "user-1".into(), dispatcher: Some(true), ..Default::default() };
        testbed.apply_change([update.into()]);
        testbed.is_partitioned = true;
        testbed.advance_millis(partition_ms);
        assert_eq!(testbed.find_listeners(TALKER), [LISTENER]);
        testbed.kill_relay(0);
        testbed.advance_millis(1000);
        testbed.start_relay_on_disk(0, testbed.relay_disks[0].clone());
        let mut outages_ms = [0; 2];
        for _ in 0..1000 {
            testbed.advance_millis(10);
            for (outage_ms, client) in outages_ms.iter_mut().zip(&testbed.clients) {
                *outage_ms += 10 * u64::from(!client.engine.is_link_up(testbed.now));
            }
        }
        assert!(outages_ms[1] <= outages_ms[0] + 500, "outages_ms is {outages_ms:?}");
    }
}

#[test]
fn repeated_restarts_do_not_postpone_the_lone_worker_emergency() {
    for is_active in [true, false] {
        let mut testbed = Testbed::start(2);
        testbed.clients[TALKER].engine.set_lone_worker_interval(testbed.now, Some(10));
        for _ in 0..5 {
            if is_active {
                testbed.clients[TALKER].engine.record_activity(testbed.now);
            }
            testbed.advance_millis(9000);
            assert!(!is_active || testbed.get_alarms(TALKER).is_empty());
            testbed.restart_client(TALKER);
            testbed.advance_millis(if is_active { 9000 } else { 0 });
            assert!(!is_active || testbed.get_alarms(TALKER).is_empty());
        }
        assert_eq!(testbed.get_alarms(LISTENER).contains(&Cue::Emergency), !is_active);
    }
}

#[test]
fn a_restart_keeps_the_age_of_an_undelivered_emergency() {
    let mut testbed = Testbed::start(2);
    testbed.set_link_state(TALKER, LinkState::Down);
    raise_emergency(&mut testbed, 20_000);
    testbed.restart_client(TALKER);
    testbed.advance_millis(3000);
    let age_ms = testbed.clients[LISTENER].engine.get_status(testbed.now).alerts[0].age_ms;
    assert!((21_800..=23_100).contains(&age_ms), "age_ms is {age_ms}, 23000 ms after the press");
}

#[test]
fn an_offer_to_another_site_does_not_delay_the_fallback_to_it() {
    let gaps_ms = Vec::from_iter((12_200..14_400).step_by(200).map(|crash_ms| {
        let mut testbed = Testbed::start(2);
        testbed.press_talk(LISTENER);
        raise_emergency(&mut testbed, crash_ms);
        (0..2).for_each(|index| testbed.kill_relay(index));
        testbed.advance_millis(100);
        testbed.clear_events();
        (100..4000).step_by(10).find(|_| {
            testbed.advance_millis(10);
            count_played(&testbed, TALKER, CREW) > 0
        })
    }));
    assert!(
        gaps_ms.iter().all(|gap_ms| gap_ms.is_some_and(|ms| ms <= 1000)),
        "gaps_ms is {gaps_ms:?}"
    );
}

#[test]
fn runs_that_are_far_shorter_than_the_lone_worker_interval_count_towards_it() {
    let mut testbed = Testbed::start(2);
    testbed.clients[TALKER].engine.set_lone_worker_interval(testbed.now, Some(80));
    for _ in 0..20 {
        testbed.advance_millis(8000);
        testbed.restart_client(TALKER);
    }
    assert_eq!(testbed.get_alarms(LISTENER), [Cue::Emergency]);
}

#[test]
fn a_second_restart_keeps_the_age_of_an_undelivered_emergency() {
    let mut testbed = Testbed::start(2);
    testbed.set_link_state(TALKER, LinkState::Down);
    raise_emergency(&mut testbed, 5000);
    testbed.restart_client(TALKER);
    testbed.set_link_state(TALKER, LinkState::Down);
    testbed.advance_millis(20_000);
    testbed.restart_client(TALKER);
    testbed.advance_millis(3000);
    let age_ms = testbed.clients[LISTENER].engine.get_status(testbed.now).alerts[0].age_ms;
    assert!((26_000..=28_100).contains(&age_ms), "age_ms is {age_ms}, 28000 ms after the press");
}

#[test]
fn a_sender_whom_no_one_hears_is_warned_until_a_recipient_is_online() {
    for is_muted in [false, true] {
        let mut testbed = start_testbed();
        if is_muted {
            testbed.apply_change([Operation::mute_user("user-0")]);
        }
        [LISTENER, DISPATCHER]
            .iter()
            .for_each(|index| testbed.set_link_state(*index, LinkState::Down));
        testbed.advance_millis(5000);
        raise_emergency(&mut testbed, 1200);
        assert_eq!(testbed.get_alarms(TALKER), [Cue::Emergency, Cue::NoListeners]);
        testbed.set_link_state(DISPATCHER, LinkState::Up);
        testbed.advance_millis(5000);
        assert_eq!(testbed.get_alarms(DISPATCHER), [Cue::Emergency]);
        assert_eq!(testbed.get_alarms(TALKER), [Cue::Emergency]);
    }
}

#[test]
fn a_sender_who_is_heard_gets_no_warning() {
    let mut testbed = start_testbed();
    raise_emergency(&mut testbed, 12_000);
    assert_eq!(testbed.clients[TALKER].find_cue_times(Cue::NoListeners), []);
}

#[test]
fn acknowledge_stops_the_siren_only_on_a_headset_that_the_relays_reject() {
    let mut testbed = start_testbed();
    raise_emergency(&mut testbed, 1000);
    testbed.apply_change(["user-0", "user-1"].map(|user| RemoveUser { user: user.into() }.into()));
    testbed.set_link_state(DISPATCHER, LinkState::Down);
    testbed.advance_millis(3000);
    for index in [TALKER, LISTENER, DISPATCHER] {
        assert!(testbed.get_alarms(index).contains(&Cue::Emergency));
        testbed.clients[index].engine.acknowledge_alarms();
    }
    testbed.clear_events();
    testbed.advance_millis(7000);
    let states = [TALKER, LISTENER, DISPATCHER].map(|index| {
        let client = &testbed.clients[index];
        (
            client.find_cue_times(Cue::Emergency).is_empty(),
            client.engine.get_status(testbed.now).alerts.len(),
        )
    });
    assert_eq!(states, [(true, 0), (true, 0), (false, 1)]);
}

#[test]
fn the_emergency_of_a_removed_holder_reaches_the_former_crew_and_can_be_answered() {
    let mut testbed = start_testbed();
    testbed.add_badge_user("anna", "crew");
    let device = testbed.add_pooled_device("unit");
    testbed.clients[device].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
    testbed.advance_millis(1000);
    testbed.set_link_state(device, LinkState::Down);
    testbed.apply_change([RemoveUser { user: "anna".into() }.into()]);
    testbed.clients[device].engine.raise_emergency(testbed.now);
    testbed.set_link_state(device, LinkState::Up);
    testbed.advance_millis(3000);
    let has_siren = |index| testbed.get_alarms(index).contains(&Cue::Emergency);
    assert_eq!([LISTENER, DISPATCHER, OUTSIDER].map(has_siren), [true, true, false]);
    let (now, dispatcher) = (testbed.now, &mut testbed.clients[DISPATCHER].engine);
    let sender = UserId(dispatcher.get_status(now).alerts[0].id.user);
    dispatcher.answer_emergency(now, sender).unwrap();
    testbed.press_talk(DISPATCHER);
    testbed.advance_millis(1000);
    assert!(count_played(&testbed, LISTENER, ChannelId::from_alert_sender(sender)) >= 45);
    // A device with no holder plays nothing, and the dispatcher is told so.
    assert_eq!(testbed.clients[device].iter_played().count(), 0);
    assert_eq!(testbed.clients[DISPATCHER].find_cue_times(Cue::NoListeners).len(), 1);
}
