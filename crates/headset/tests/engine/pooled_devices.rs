//! Sign-ins, sign-outs and the lock of a pooled device.

use std::time::Duration;

use quayvox_headset::{Cue, DeviceFaults, Event, RequestError, TalkMode};
use quayvox_routing::Operation;
use quayvox_routing::operation::{ChangeBadge, SignIn, SignOut, UpdateUser};

use crate::testbed::*;

/// In `crew`, as Bo is.
const LASHER: usize = 0;
/// In `crane`, as Anna is.
const DRIVER: usize = 1;
const UNIT: usize = 2;

/// Returns once Anna holds the unit.
fn start_testbed() -> Testbed {
    let mut testbed = Testbed::start(2);
    testbed.apply_change([Operation::move_user("user-1", "crew", "crane")]);
    testbed.add_badge_user("anna", "crane");
    testbed.add_badge_user("bo", "crew");
    testbed.add_pooled_device("unit");
    assert_eq!(find_partners(&mut testbed), [0; 0]);
    // The last speaker's departure from a channel that was used in the last 10 s gives an alarm.
    present_badge(&mut testbed, "anna", 10_000);
    testbed.clear_events();
    testbed
}

fn present_badge(testbed: &mut Testbed, name: &str, then_millis: u64) {
    testbed.clients[UNIT].engine.sign_in(testbed.now, &format!("badge-of-{name}")).unwrap();
    testbed.advance_millis(then_millis);
}

/// Returns the clients that hear the unit, which must be those that it hears.
#[track_caller]
fn find_partners(testbed: &mut Testbed) -> Vec<usize> {
    let listeners = testbed.find_listeners(UNIT);
    for index in [LASHER, DRIVER] {
        assert_eq!(testbed.find_listeners(index).contains(&UNIT), listeners.contains(&index));
    }
    listeners
}

fn restart_unit(testbed: &mut Testbed) {
    testbed.restart_client(UNIT);
    testbed.advance_millis(1500);
}

fn get_holder_name(testbed: &Testbed) -> Option<&str> {
    let snapshot = &testbed.control.get_state().snapshot;
    Some(&snapshot.users[&snapshot.find_user("unit")?.holder?].name)
}

#[test]
fn a_handover_gives_the_new_holders_routes_at_once_and_resets_the_volume() {
    let mut testbed = start_testbed();
    assert_eq!(find_partners(&mut testbed), [DRIVER]);
    testbed.clients[UNIT].engine.set_volume(None, 0);
    testbed.press_talk(LASHER);
    testbed.press_talk(DRIVER);
    testbed.advance_millis(500);
    testbed.clear_events();
    let read_at = testbed.now;
    present_badge(&mut testbed, "bo", 1000);
    let unit = &testbed.clients[UNIT];
    assert!(unit.iter_played().all(|(stamp, _)| stamp.route.channel == CREW));
    assert!(unit.iter_played().next().unwrap().1 - read_at < Duration::from_millis(150));
    assert!(unit.measure_harmonic(1) > 0.15);
    assert_eq!(unit.engine.get_talk_channel(), Some(CREW));
    let now = testbed.now;
    assert_eq!(testbed.clients[LASHER].engine.sign_out(now), Err(RequestError::NotPooled));
}

#[test]
fn without_a_majority_the_holder_survives_a_restart_and_another_badge_locks_the_unit() {
    let mut testbed = start_testbed();
    testbed.is_control_up = false;
    testbed.advance_millis(5000);
    restart_unit(&mut testbed);
    assert_eq!(find_partners(&mut testbed), [DRIVER]);
    present_badge(&mut testbed, "bo", 3100);
    assert_eq!(testbed.clients[UNIT].find_cue_times(Cue::RequestRefused).len(), 1);
    assert_eq!(testbed.get_alarms(DRIVER), [Cue::MemberDropped]);
    for _ in 0..2 {
        assert_eq!(find_partners(&mut testbed), [0; 0]);
        restart_unit(&mut testbed);
    }
    assert_eq!(testbed.clients[DRIVER].find_cue_times(Cue::NoListeners).len(), 2);
    present_badge(&mut testbed, "ANNA", 1000);
    assert_eq!(find_partners(&mut testbed), [DRIVER]);
    testbed.advance_millis(3000);
    assert_eq!([DRIVER, UNIT].map(|index| testbed.get_alarms(index)), [[], []]);
    assert!(testbed.clients[UNIT].find_cue_times(Cue::RequestRefused).is_empty());
    testbed.set_link_state(UNIT, LinkState::Down);
    testbed.advance_millis(2000);
    assert_eq!(testbed.get_alarms(DRIVER), [Cue::MemberDropped]);
}

#[test]
fn a_sign_out_without_a_majority_survives_a_restart_and_applies_later() {
    let mut testbed = start_testbed();
    testbed.is_control_up = false;
    testbed.advance_millis(5000);
    testbed.clients[UNIT].engine.sign_out(testbed.now).unwrap();
    testbed.advance_millis(100);
    restart_unit(&mut testbed);
    testbed.advance_millis(3000);
    assert!(testbed.clients[DRIVER].find_cue_times(Cue::MemberDropped).is_empty());
    assert_eq!(find_partners(&mut testbed), [0; 0]);
    testbed.is_control_up = true;
    testbed.advance_millis(15_000);
    assert_eq!(get_holder_name(&testbed), None);
}

#[test]
fn a_sign_out_or_a_change_of_unit_is_a_planned_departure() {
    let mut testbed = start_testbed();
    let other_unit = testbed.add_pooled_device("other unit");
    testbed.clients[other_unit].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
    testbed.advance_millis(4000);
    assert!(testbed.clients[UNIT].engine.is_signed_out());
    testbed.apply_change([SignOut { device: "other unit".into() }.into()]);
    testbed.advance_millis(4000);
    assert!(!testbed.clients[DRIVER].find_cue_times(Cue::MemberLeft).is_empty());
    assert!(
        testbed.clients.iter().all(|client| client.find_cue_times(Cue::MemberDropped).is_empty())
    );
}

#[test]
fn a_delayed_sign_in_does_not_unlock_the_unit_for_a_later_badge() {
    let mut testbed = start_testbed();
    present_badge(&mut testbed, "bo", 0);
    testbed.advance_until_commit();
    testbed.clients[UNIT].receives_messages = false;
    testbed.advance_millis(3500);
    let is_unconfirmed = |event: &Event| matches!(event, Event::RequestUnconfirmed { .. });
    assert_eq!(testbed.clients[UNIT].count_events(is_unconfirmed), 1);
    present_badge(&mut testbed, "nobody", 3500);
    testbed.clients[UNIT].receives_messages = true;
    testbed.advance_millis(1000);
    assert_eq!(get_holder_name(&testbed), Some("bo"));
    assert_eq!(find_partners(&mut testbed), [0; 0]);

    testbed.apply_change([SignIn { device: "unit".into(), user: "bo".into() }.into()]);
    assert_eq!(find_partners(&mut testbed), [LASHER]);
    testbed.clients[UNIT].stored_state.mark_outdated();
    restart_unit(&mut testbed);
    assert_eq!(find_partners(&mut testbed), [0; 0]);
}

#[test]
fn commands_in_quick_succession_apply_in_order() {
    let mut testbed = start_testbed();
    for (names, expected) in [(["bo", "anna"], DRIVER), (["anna", "bo"], LASHER)] {
        testbed.clients[UNIT].engine.sign_out(testbed.now).unwrap();
        present_badge(&mut testbed, names[0], 10);
        present_badge(&mut testbed, names[1], 1000);
        assert_eq!(find_partners(&mut testbed), [expected]);
    }
    testbed.apply_change([SignIn { device: "unit".into(), user: "anna".into() }.into()]);
    assert_eq!(find_partners(&mut testbed), [DRIVER]);
}

#[test]
fn wrong_badges_are_rate_limited() {
    let mut testbed = start_testbed();
    (0..5).for_each(|index| present_badge(&mut testbed, &index.to_string(), 300));
    present_badge(&mut testbed, "bo", 3100);
    let is_limited = |event: &Event| matches!(event, Event::RequestRefused { reason, .. } if reason.contains("too many wrong badges"));
    assert_eq!(testbed.clients[UNIT].count_events(is_limited), 1);
    assert_eq!(find_partners(&mut testbed), [0; 0]);
    testbed.advance_millis(25_000);
    present_badge(&mut testbed, "bo", 300);
    assert_eq!(find_partners(&mut testbed), [LASHER]);
}

#[test]
fn a_unit_with_no_holder_sends_only_the_alert_and_a_new_holder_gets_no_voice_of_the_old_crew() {
    let mut testbed = start_testbed();
    testbed.clients[DRIVER].engine.raise_emergency(testbed.now);
    testbed.advance_millis(1500);
    assert!(testbed.clients[UNIT].iter_played().count() > 0);
    present_badge(&mut testbed, "bo", 0);
    testbed.clear_events();
    testbed.advance_millis(3000);
    assert_eq!(
        (testbed.clients[UNIT].iter_played().count(), testbed.get_alarms(UNIT)),
        (0, vec![])
    );

    testbed.clients[UNIT].engine.sign_out(testbed.now).unwrap();
    testbed.apply_change([UpdateUser {
        user: "user-0".into(),
        dispatcher: Some(true),
        ..Default::default()
    }
    .into()]);
    testbed.clients[UNIT].engine.raise_emergency(testbed.now);
    testbed.advance_millis(1000);
    let alerts = testbed.clients[LASHER].engine.get_status(testbed.now).alerts;
    assert!(alerts.iter().any(|alert| alert.user_name == "unit"));
    assert_eq!(testbed.clients[UNIT].find_cue_times(Cue::AlertOnly).len(), 1);
    assert_eq!(testbed.clients[UNIT].iter_captured().count(), 0);
}

#[test]
fn a_unit_that_dies_in_a_quiet_channel_alarms_its_crew() {
    let mut testbed = start_testbed();
    testbed.set_link_state(UNIT, LinkState::Down);
    testbed.advance_millis(2000);
    assert_eq!(testbed.get_alarms(DRIVER), [Cue::MemberDropped]);
}

fn make_dispatcher(testbed: &mut Testbed, user: &str) {
    let update = UpdateUser { user: user.into(), dispatcher: Some(true), ..Default::default() };
    testbed.apply_change([update.into()]);
}

fn collect_alert_senders(testbed: &Testbed, index: usize) -> Vec<String> {
    let alerts = testbed.clients[index].engine.get_status(testbed.now).alerts;
    alerts.into_iter().map(|alert| alert.user_name).collect()
}

#[test]
fn an_open_emergency_survives_a_repeated_sign_in() {
    let mut testbed = start_testbed();
    present_badge(&mut testbed, "nobody", 500);
    testbed.clients[DRIVER].engine.raise_emergency(testbed.now);
    testbed.advance_millis(500);
    present_badge(&mut testbed, "anna", 2000);
    assert_eq!(collect_alert_senders(&testbed, UNIT), ["user-1"]);
}

#[test]
fn an_emergency_names_the_holder_until_a_sign_out_even_after_a_restart_out_of_coverage() {
    for (is_signed_out, is_restarted) in [(true, false), (true, true), (false, true)] {
        let mut testbed = start_testbed();
        make_dispatcher(&mut testbed, "user-0");
        testbed.is_control_up = false;
        if is_signed_out {
            testbed.clients[UNIT].engine.sign_out(testbed.now).unwrap();
        }
        present_badge(&mut testbed, "bo", 500);
        if is_restarted {
            testbed.restart_client(UNIT);
        }
        testbed.clients[UNIT].engine.raise_emergency(testbed.now);
        testbed.advance_millis(2000);
        let expected = if is_signed_out { "unit" } else { "anna" };
        assert_eq!(collect_alert_senders(&testbed, LASHER), [expected]);
        assert_eq!(collect_alert_senders(&testbed, DRIVER).is_empty(), is_signed_out);
    }
}

#[test]
fn an_acknowledged_emergency_does_not_return_under_the_next_holder() {
    let mut testbed = start_testbed();
    make_dispatcher(&mut testbed, "user-0");
    testbed.clients[UNIT].engine.raise_emergency(testbed.now);
    testbed.advance_millis(500);
    testbed.set_link_state(UNIT, LinkState::Down);
    let dispatcher = &mut testbed.clients[LASHER].engine;
    dispatcher.acknowledge_alert(testbed.now, dispatcher.get_status(testbed.now).alerts[0].id);
    testbed.apply_change([SignIn { device: "unit".into(), user: "bo".into() }.into()]);
    testbed.advance_millis(2000);
    testbed.set_link_state(UNIT, LinkState::Up);
    testbed.advance_millis(3000);
    assert_eq!(collect_alert_senders(&testbed, LASHER), [""; 0]);
}

#[test]
fn the_next_holder_gets_the_talk_mode_and_the_lone_worker_interval_of_the_device() {
    for (mode, interval_s) in [(TalkMode::Off, Some(600)), (TalkMode::OpenMicrophone, None)] {
        let mut testbed = start_testbed();
        testbed.restart_client(UNIT);
        testbed.clients[UNIT].engine.set_device_lone_worker_interval(testbed.now, interval_s);
        testbed.advance_millis(1500);
        testbed.set_talk_mode(UNIT, mode);
        testbed.clients[UNIT].engine.set_lone_worker_interval(testbed.now, Some(9000));
        present_badge(&mut testbed, "bo", 1000);
        let status = testbed.clients[UNIT].engine.get_status(testbed.now);
        assert!(!status.is_talking);
        assert_eq!(find_partners(&mut testbed), [LASHER]);
        assert_eq!(status.lone_worker_interval_s, interval_s);
    }
}

#[test]
fn the_next_holder_hears_an_acknowledged_device_fault() {
    let mut testbed = start_testbed();
    let faults = DeviceFaults { is_microphone_lost: true, ..DeviceFaults::default() };
    testbed.clients[UNIT].engine.set_device_faults(testbed.now, faults);
    testbed.clients[UNIT].engine.acknowledge_alarms();
    testbed.advance_millis(100);
    testbed.clear_events();
    present_badge(&mut testbed, "bo", 4000);
    assert_eq!(testbed.clients[UNIT].find_cue_times(Cue::MicrophoneLost).len(), 2);
}

#[test]
fn only_a_later_press_or_acknowledgement_cancels_a_fall_warning() {
    let actions: [fn(&mut Testbed); 4] = [
        |testbed| present_badge(testbed, "nobody", 0),
        |testbed| testbed.clients[UNIT].engine.set_lone_worker_interval(testbed.now, Some(600)),
        |testbed| _ = testbed.clients[UNIT].engine.press_talk(testbed.now - Duration::from_secs(6)),
        |testbed| testbed.press_talk(UNIT),
    ];
    let alert_counts = actions.map(|run_action| {
        let mut testbed = start_testbed();
        testbed.clients[UNIT].engine.report_fall(testbed.now);
        testbed.advance_millis(5000);
        run_action(&mut testbed);
        testbed.advance_millis(10_500);
        collect_alert_senders(&testbed, DRIVER).len()
    });
    assert_eq!(alert_counts, [1, 1, 1, 0]);
}

#[test]
fn a_refused_sign_in_never_applies() {
    let faults: [fn(&mut Testbed, bool); 3] = [
        |testbed, is_up| testbed.is_control_up = is_up,
        |testbed, is_up| testbed.clients[UNIT].receives_messages = is_up,
        |testbed, is_up| {
            testbed.set_link_state(UNIT, if is_up { LinkState::Up } else { LinkState::Down })
        },
    ];
    for set_path_state in faults {
        let mut testbed = start_testbed();
        set_path_state(&mut testbed, false);
        present_badge(&mut testbed, "bo", 3100);
        assert_eq!(testbed.clients[UNIT].find_cue_times(Cue::RequestRefused).len(), 1);
        set_path_state(&mut testbed, true);
        testbed.advance_millis(5000);
        assert_eq!(get_holder_name(&testbed), Some("anna"));
    }
}

#[test]
fn a_sign_in_that_an_outage_interrupts_at_any_step_does_not_override_a_later_one() {
    for outage_start_ms in (0..24).step_by(2) {
        let mut testbed = start_testbed();
        let other_unit = testbed.add_pooled_device("other unit");
        present_badge(&mut testbed, "bo", outage_start_ms);
        testbed.clients[UNIT].uplink = LinkState::Down;
        testbed.advance_millis(4000);
        let is_refused = !testbed.clients[UNIT].find_cue_times(Cue::RequestRefused).is_empty();
        assert!(!is_refused || get_holder_name(&testbed) == Some("anna"));
        testbed.clients[other_unit].engine.sign_in(testbed.now, "badge-of-bo").unwrap();
        testbed.advance_millis(500);
        testbed.clients[UNIT].uplink = LinkState::Up;
        testbed.advance_millis(2000);
        assert!(!testbed.clients[other_unit].engine.is_signed_out(), "{outage_start_ms} ms");
    }
}

#[test]
fn a_lost_lock_and_a_lost_selection_stay_lost_after_a_start_out_of_coverage() {
    let mut testbed = start_testbed();
    testbed.apply_change([Operation::join_channel("user-0", "crane", false)]);
    for index in [UNIT, LASHER] {
        testbed.clients[index].stored_state = Default::default();
        testbed.clients[index].stored_state.mark_outdated();
        testbed.restart_client(index);
        testbed.set_link_state(index, LinkState::Down);
        testbed.clients[index].engine.set_lone_worker_interval(testbed.now, Some(600));
        testbed.advance_millis(100);
        testbed.restart_client(index);
        testbed.advance_millis(1500);
    }
    let channels = [UNIT, LASHER].map(|index| testbed.clients[index].engine.get_talk_channel());
    assert_eq!(channels, [None; 2]);
}

#[test]
fn an_emergency_that_waited_out_an_outage_has_the_age_of_its_press() {
    let mut testbed = start_testbed();
    testbed.set_link_state(UNIT, LinkState::Down);
    testbed.clients[UNIT].engine.raise_emergency(testbed.now);
    testbed.advance_millis(8000);
    testbed.set_link_state(UNIT, LinkState::Up);
    testbed.advance_millis(3000);
    testbed.restart_client(DRIVER);
    testbed.advance_millis(1000);
    for index in [UNIT, DRIVER] {
        let age_ms = testbed.clients[index].engine.get_status(testbed.now).alerts[0].age_ms;
        assert!((11_900..=12_000).contains(&age_ms), "{age_ms}");
    }
}

#[test]
fn a_relay_that_missed_an_acknowledgement_starts_no_siren_after_a_restart() {
    let mut testbed = start_testbed();
    make_dispatcher(&mut testbed, "user-0");
    testbed.clients[UNIT].engine.raise_emergency(testbed.now);
    testbed.advance_millis(500);
    testbed.lagging_relay = Some(2);
    let dispatcher = &mut testbed.clients[LASHER].engine;
    dispatcher.acknowledge_alert(testbed.now, dispatcher.get_status(testbed.now).alerts[0].id);
    testbed.advance_millis(500);
    [UNIT, LASHER].into_iter().for_each(|index| testbed.set_link_state(index, LinkState::Down));
    [0, 1, 3].into_iter().for_each(|index| testbed.kill_relay(index));
    testbed.clients[DRIVER].site = quayvox_routing::SiteId(1);
    testbed.restart_client(DRIVER);
    testbed.advance_millis(3000);
    assert!(testbed.clients[DRIVER].engine.is_link_up(testbed.now));
    assert_eq!(testbed.clients[DRIVER].find_cue_times(Cue::Emergency), []);
}

#[test]
fn a_replaced_badge_no_longer_stands_for_the_holder() {
    let mut testbed = start_testbed();
    testbed.apply_change([ChangeBadge { user: "anna".into() }.into()]);
    assert_eq!(find_partners(&mut testbed), [DRIVER]);
    present_badge(&mut testbed, "anna", 500);
    assert_eq!(testbed.clients[UNIT].find_cue_times(Cue::RequestRefused).len(), 1);
    assert_eq!(find_partners(&mut testbed), [0; 0]);
}

#[test]
fn a_sign_out_that_waited_out_an_outage_does_not_override_a_later_badge() {
    let mut testbed = start_testbed();
    testbed.set_link_state(UNIT, LinkState::Down);
    testbed.clients[UNIT].engine.sign_out(testbed.now).unwrap();
    testbed.advance_millis(1000);
    present_badge(&mut testbed, "anna", 4000);
    testbed.set_link_state(UNIT, LinkState::Up);
    testbed.advance_millis(10_000);
    assert_eq!(get_holder_name(&testbed), Some("anna"));
}

#[test]
fn a_badge_signs_in_although_its_device_has_not_seen_an_operators_sign_out() {
    for view_delay_ms in [0, 5, 50, 1000] {
        let mut testbed = start_testbed();
        testbed.submit_change([SignOut { device: "unit".into() }.into()]);
        testbed.advance_until_commit();
        testbed.clients[UNIT].receives_messages = false;
        present_badge(&mut testbed, "bo", view_delay_ms);
        testbed.clients[UNIT].receives_messages = true;
        testbed.advance_millis(1000);
        assert_eq!(get_holder_name(&testbed), Some("bo"), "view_delay_ms is {view_delay_ms}");
        assert_eq!(find_partners(&mut testbed), [LASHER]);
        assert_eq!(testbed.clients[UNIT].find_cue_times(Cue::RequestRefused), []);
    }
}

#[test]
fn a_sign_out_takes_one_version() {
    let mut testbed = start_testbed();
    let version = testbed.control.get_state().snapshot.revision.version.0;
    testbed.clients[UNIT].engine.sign_out(testbed.now).unwrap();
    testbed.advance_millis(1000);
    assert_eq!(testbed.control.get_state().snapshot.revision.version.0, version + 1);
}

#[test]
fn after_a_start_out_of_coverage_inactivity_counts_only_with_a_holder() {
    let has_warning = [true, false].map(|has_holder| {
        let mut testbed = start_testbed();
        if !has_holder {
            testbed.apply_change([SignOut { device: "unit".into() }.into()]);
        }
        testbed.restart_client(UNIT);
        testbed.set_link_state(UNIT, LinkState::Down);
        testbed.clients[UNIT].engine.set_lone_worker_interval(testbed.now, Some(5));
        testbed.advance_millis(7000);
        testbed.get_alarms(UNIT).contains(&Cue::EmergencyWarning)
    });
    assert_eq!(has_warning, [true, false]);
}

/// Returns once the lasher, as a dispatcher, has answered the driver's emergency.
fn start_answered_emergency() -> Testbed {
    let mut testbed = start_testbed();
    make_dispatcher(&mut testbed, "user-0");
    testbed.clients[DRIVER].engine.raise_emergency(testbed.now);
    testbed.advance_millis(11_000);
    testbed.clients[LASHER]
        .engine
        .answer_emergency(testbed.now, quayvox_routing::UserId(2))
        .unwrap();
    testbed
}

#[test]
fn a_sender_who_restarts_after_the_acknowledgement_hears_the_answer() {
    let mut testbed = start_answered_emergency();
    let dispatcher = &mut testbed.clients[LASHER].engine;
    dispatcher.acknowledge_alert(testbed.now, dispatcher.get_status(testbed.now).alerts[0].id);
    testbed.advance_millis(1000);
    testbed.restart_client(DRIVER);
    testbed.advance_millis(2000);
    assert_eq!(testbed.find_listeners(LASHER), [DRIVER, UNIT]);
}

#[test]
fn declining_a_call_leaves_the_talk_button_with_the_answered_emergency() {
    let mut testbed = start_answered_emergency();
    testbed.clients[UNIT].engine.call_user(testbed.now, "user-0").unwrap();
    testbed.advance_millis(500);
    for expected in [&[DRIVER, UNIT][..], &[]] {
        testbed.clients[LASHER].engine.hang_up(testbed.now);
        assert_eq!(testbed.find_listeners(LASHER), expected);
        assert_eq!(testbed.control.get_state().snapshot.iter_calls().count(), 0);
    }
}

#[test]
fn an_open_emergency_follows_its_sender_to_another_site() {
    let mut testbed = start_testbed();
    make_dispatcher(&mut testbed, "user-0");
    let site = Some("site-1".into());
    testbed.apply_change([UpdateUser { user: "user-0".into(), site, ..Default::default() }.into()]);
    testbed.clients[DRIVER].engine.raise_emergency(testbed.now);
    testbed.advance_millis(1000);
    assert_eq!(collect_alert_senders(&testbed, LASHER), [""; 0]);
    testbed.clients[DRIVER].site = quayvox_routing::SiteId(1);
    testbed.restart_client(DRIVER);
    testbed.advance_millis(3000);
    assert_eq!(collect_alert_senders(&testbed, LASHER), ["user-1"]);
}

#[test]
fn a_badge_that_was_replaced_during_an_outage_does_not_keep_its_holders_routes() {
    let mut testbed = start_testbed();
    testbed.set_link_state(UNIT, LinkState::Down);
    testbed.apply_change([ChangeBadge { user: "anna".into() }.into()]);
    present_badge(&mut testbed, "anna", 4000);
    testbed.set_link_state(UNIT, LinkState::Up);
    testbed.advance_millis(10_000);
    assert!(testbed.clients[UNIT].engine.is_ready());
    let partners = find_partners(&mut testbed);
    assert!(partners.is_empty(), "the unit still reaches {partners:?}");
}

#[test]
fn a_reading_of_a_replaced_badge_locks_the_unit_after_a_restart_too() {
    let mut testbed = start_testbed();
    testbed.set_link_state(UNIT, LinkState::Down);
    testbed.apply_change([ChangeBadge { user: "anna".into() }.into()]);
    present_badge(&mut testbed, "anna", 1000);
    restart_unit(&mut testbed);
    assert!(testbed.clients[UNIT].engine.is_ready());
    assert_eq!(find_partners(&mut testbed), [0; 0]);
}

#[test]
fn a_badge_that_is_replaced_after_its_repeated_reading_leaves_its_holder_signed_in() {
    for (state, delay_ms) in [(LinkState::Up, 0), (LinkState::Down, 20_000)] {
        let mut testbed = start_testbed();
        let revision = testbed.control.get_state().snapshot.revision;
        testbed.set_link_state(UNIT, state);
        present_badge(&mut testbed, "anna", 4000);
        testbed.set_link_state(UNIT, LinkState::Up);
        testbed.advance_millis(delay_ms);
        assert_eq!(testbed.control.get_state().snapshot.revision, revision);
        testbed.apply_change([ChangeBadge { user: "anna".into() }.into()]);
        assert_eq!(find_partners(&mut testbed), [DRIVER]);
    }
}

#[test]
fn a_locked_unit_counts_no_missed_frames() {
    let mut testbed = start_testbed();
    testbed.press_talk(DRIVER);
    present_badge(&mut testbed, "nobody", 5000);
    present_badge(&mut testbed, "anna", 5000);
    assert_eq!(testbed.clients[UNIT].engine.get_counters().missed_frame_count, 0);
}

#[test]
fn an_interval_that_a_holder_sets_before_the_first_view_ends_with_the_holding() {
    let mut testbed = start_testbed();
    testbed.apply_change([SignOut { device: "unit".into() }.into()]);
    testbed.clients[UNIT].engine.set_lone_worker_interval(testbed.now, Some(600));
    present_badge(&mut testbed, "anna", 1000);
    testbed.restart_client(UNIT);
    testbed.clients[UNIT].engine.set_lone_worker_interval(testbed.now, None);
    testbed.advance_millis(1500);
    present_badge(&mut testbed, "bo", 1000);
    assert_eq!(
        testbed.clients[UNIT].engine.get_status(testbed.now).lone_worker_interval_s,
        Some(600)
    );
}

#[test]
fn a_replaced_badge_that_is_read_before_the_first_view_locks_the_unit() {
    let mut testbed = start_testbed();
    testbed.restart_client(UNIT);
    testbed.set_link_state(UNIT, LinkState::Down);
    testbed.apply_change([ChangeBadge { user: "anna".into() }.into()]);
    present_badge(&mut testbed, "anna", 5000);
    testbed.set_link_state(UNIT, LinkState::Up);
    testbed.advance_millis(10_000);
    assert!(testbed.clients[UNIT].engine.is_ready());
    assert_eq!(find_partners(&mut testbed), [0; 0]);
}

#[test]
fn the_commit_of_an_unlock_keeps_a_later_selection() {
    for (signs_out, outage_ms) in [(false, 0), (false, 1500), (true, 1500), (true, 5000)] {
        let mut testbed = start_testbed();
        testbed.apply_change([Operation::join_channel("anna", "crew", false)]);
        if signs_out {
            testbed.clients[UNIT].engine.sign_out(testbed.now).unwrap();
            testbed.advance_until_commit();
        } else {
            present_badge(&mut testbed, "nobody", 500);
        }
        testbed.set_link_state(UNIT, LinkState::Down);
        present_badge(&mut testbed, "anna", 0);
        testbed.clients[UNIT].engine.select_channel(CRANE).unwrap();
        testbed.advance_millis(outage_ms);
        testbed.clear_events();
        testbed.set_link_state(UNIT, LinkState::Up);
        testbed.advance_millis(4000);
        assert_eq!(testbed.find_listeners(UNIT), [DRIVER], "{signs_out}, {outage_ms} ms");
        assert!(signs_out || testbed.clients[UNIT].find_cue_times(Cue::SignedOut).is_empty());
    }
}

#[test]
fn inactivity_counts_after_a_refused_badge() {
    let mut testbed = start_testbed();
    testbed.clients[UNIT].engine.set_lone_worker_interval(testbed.now, Some(5));
    present_badge(&mut testbed, "nobody", 6000);
    assert!(testbed.get_alarms(UNIT).contains(&Cue::EmergencyWarning));
}

#[test]
fn an_interval_that_is_set_after_a_refused_badge_ends_with_the_holding() {
    let mut testbed = start_testbed();
    testbed.clients[UNIT].engine.set_device_lone_worker_interval(testbed.now, Some(600));
    present_badge(&mut testbed, "nobody", 500);
    testbed.clients[UNIT].engine.set_lone_worker_interval(testbed.now, None);
    present_badge(&mut testbed, "bo", 500);
    let status = testbed.clients[UNIT].engine.get_status(testbed.now);
    assert_eq!(status.lone_worker_interval_s, Some(600));
}

#[test]
fn a_holder_who_signs_in_after_the_units_emergency_hears_the_answer() {
    let mut testbed = start_testbed();
    make_dispatcher(&mut testbed, "user-0");
    testbed.apply_change([SignOut { device: "unit".into() }.into()]);
    testbed.clients[UNIT].engine.raise_emergency(testbed.now);
    testbed.advance_millis(1000);
    present_badge(&mut testbed, "anna", 2000);
    let sender = testbed.control.get_state().snapshot.find_user("unit").unwrap().id;
    testbed.clients[LASHER].engine.answer_emergency(testbed.now, sender).unwrap();
    assert_eq!(testbed.find_listeners(LASHER), [UNIT]);
}

#[test]
fn a_sign_in_resets_a_talk_mode_that_was_set_before_the_badge() {
    let sign_ins: [fn(&mut Testbed); 2] = [
        |testbed| present_badge(testbed, "bo", 1000),
        |testbed| {
            testbed.apply_change([SignIn { device: "unit".into(), user: "bo".into() }.into()])
        },
    ];
    for sign_in in sign_ins {
        let mut testbed = start_testbed();
        testbed.clients[UNIT].engine.sign_out(testbed.now).unwrap();
        testbed.advance_millis(1000);
        testbed.set_talk_mode(UNIT, TalkMode::OpenMicrophone);
        sign_in(&mut testbed);
        assert_eq!(get_holder_name(&testbed), Some("bo"));
        assert_eq!(testbed.clients[UNIT].iter_captured().count(), 0);
        assert_eq!(find_partners(&mut testbed), [LASHER]);
    }
}

#[test]
fn a_talk_mode_that_follows_the_badge_of_a_vacant_unit_outlasts_the_sign_in() {
    let mut testbed = start_testbed();
    testbed.clients[UNIT].engine.sign_out(testbed.now).unwrap();
    testbed.advance_millis(1000);
    present_badge(&mut testbed, "bo", 0);
    testbed.set_talk_mode(UNIT, TalkMode::Off);
    testbed.advance_millis(1000);
    assert_eq!(get_holder_name(&testbed), Some("bo"));
    assert_eq!(testbed.clients[UNIT].engine.get_talk_mode(), TalkMode::Off);
}

/// `lose_changes` runs while the state file is read-only. The unit then restarts with no majority.
fn restart_with_read_only_state(lose_changes: fn(&mut Testbed)) -> Testbed {
    let mut testbed = start_testbed();
    testbed.clients[UNIT].is_storage_writable = false;
    lose_changes(&mut testbed);
    testbed.is_control_up = false;
    testbed.clients[UNIT].stored_state.mark_outdated();
    testbed.restart_client(UNIT);
    testbed.clients[UNIT].is_storage_writable = false;
    testbed
}

#[test]
fn the_holders_badge_unlocks_a_unit_with_a_read_only_state_without_a_majority() {
    let mut testbed = restart_with_read_only_state(|_| {});
    testbed.advance_millis(1500);
    assert_eq!(find_partners(&mut testbed), [0; 0]);
    present_badge(&mut testbed, "bo", 4000);
    assert_eq!(find_partners(&mut testbed), [0; 0]);
    present_badge(&mut testbed, "anna", 4000);
    assert_eq!(find_partners(&mut testbed), [DRIVER]);
    testbed.is_control_up = true;
    testbed.advance_millis(15_000);
    assert_eq!(find_partners(&mut testbed), [DRIVER]);
}

#[test]
fn a_read_only_state_unlocks_nothing_after_a_lost_change_of_the_holder_or_badge() {
    let changes: [fn(&mut Testbed); 4] = [
        |testbed| present_badge(testbed, "bo", 1000),
        |testbed| {
            testbed.apply_change([SignIn { device: "unit".into(), user: "bo".into() }.into()])
        },
        |testbed| testbed.assign_badge("anna", "new-badge"),
        |testbed| {
            testbed.clients[UNIT].engine.sign_out(testbed.now).unwrap();
            testbed.advance_millis(1000);
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        // The badge precedes or follows the first view.
        for delay_ms in [0, 1500] {
            let mut testbed = restart_with_read_only_state(change);
            testbed.advance_millis(delay_ms);
            present_badge(&mut testbed, "anna", 4000);
            assert_eq!(find_partners(&mut testbed), [0; 0], "change {index}, {delay_ms} ms");
        }
    }
}

fn get_interval(testbed: &Testbed) -> Option<u32> {
    testbed.clients[UNIT].engine.get_status(testbed.now).lone_worker_interval_s
}

#[test]
fn the_settings_that_follow_a_badge_belong_to_its_owner_only() {
    for is_vacant in [false, true] {
        let mut testbed = start_testbed();
        testbed.clients[UNIT].engine.set_device_lone_worker_interval(testbed.now, Some(600));
        if is_vacant {
            testbed.clients[UNIT].engine.sign_out(testbed.now).unwrap();
            testbed.advance_millis(1000);
        }
        let present_with_settings = |testbed: &mut Testbed, name| {
            present_badge(testbed, name, 0);
            testbed.clients[UNIT].engine.set_lone_worker_interval(testbed.now, None);
            testbed.set_talk_mode(UNIT, TalkMode::Off);
            testbed.advance_millis(1000);
        };
        let get_settings = |testbed: &Testbed| {
            (get_interval(testbed), testbed.clients[UNIT].engine.get_talk_mode())
        };
        present_with_settings(&mut testbed, "bo");
        assert_eq!(get_settings(&testbed), (None, TalkMode::Off));
        present_badge(&mut testbed, "anna", 1000);
        assert_eq!(get_settings(&testbed), (Some(600), TalkMode::PushToTalk));
        present_with_settings(&mut testbed, "nobody");
        testbed.apply_change([SignIn { device: "unit".into(), user: "bo".into() }.into()]);
        assert_eq!(get_settings(&testbed), (Some(600), TalkMode::PushToTalk));
    }
}

#[test]
fn a_holders_interval_outlasts_a_restart_that_sets_the_interval_of_the_device() {
    let mut testbed = start_testbed();
    testbed.clients[UNIT].engine.set_lone_worker_interval(testbed.now, Some(60));
    testbed.advance_millis(100);
    testbed.restart_client(UNIT);
    testbed.clients[UNIT].engine.set_device_lone_worker_interval(testbed.now, Some(3600));
    testbed.advance_millis(1500);
    assert_eq!(get_interval(&testbed), Some(60));
    present_badge(&mut testbed, "bo", 1000);
    assert_eq!(get_interval(&testbed), Some(3600));
}

#[test]
fn an_emergency_during_a_sign_in_reaches_the_new_holders_crew() {
    for (name, expected) in [("bo", &["bo"][..]), ("nobody", &[])] {
        let mut testbed = start_testbed();
        present_badge(&mut testbed, name, 0);
        testbed.clients[UNIT].engine.raise_emergency(testbed.now);
        testbed.advance_millis(1000);
        assert_eq!(collect_alert_senders(&testbed, LASHER), expected);
    }
}

#[test]
fn a_repeated_badge_keeps_the_emergency_of_its_sign_in() {
    let mut testbed = start_testbed();
    present_badge(&mut testbed, "bo", 0);
    testbed.clients[UNIT].engine.raise_emergency(testbed.now);
    present_badge(&mut testbed, "bo", 1000);
    assert_eq!(collect_alert_senders(&testbed, LASHER), ["bo"]);
}

#[test]
fn a_holder_who_is_lost_just_after_a_handover_alarms_the_lift_that_he_joins() {
    let mut testbed = start_testbed();
    present_badge(&mut testbed, "bo", 1000);
    testbed.set_link_state(UNIT, LinkState::Down);
    testbed.advance_millis(12_000);
    assert_eq!(testbed.get_alarms(DRIVER), []);
    testbed.apply_change([Operation::move_user("bo", "crew", "crane")]);
    testbed.advance_millis(1700);
    assert_eq!(testbed.get_alarms(DRIVER), [Cue::MemberDropped]);
}

#[test]
fn an_assignment_unlocks_a_device_after_a_wrong_badge_and_after_one_that_timed_out() {
    for is_control_up in [true, false] {
        let mut testbed = Testbed::start(1);
        let unit = testbed.add_pooled_device("unit");
        testbed.add_badge_user("anna", "crew");
        testbed.advance_millis(1000);
        testbed.is_control_up = is_control_up;
        testbed.clients[unit].engine.sign_in(testbed.now, "unknown").unwrap();
        testbed.advance_millis(4000);
        testbed.is_control_up = true;
        testbed.advance_millis(5000);
        let assignment =
            quayvox_routing::operation::SignIn { device: "unit".into(), user: "anna".into() };
        testbed.apply_change([assignment.into()]);
        testbed.advance_millis(1000);
        assert_eq!(testbed.find_listeners(unit), [0], "is_control_up: {is_control_up}");
        testbed.restart_client(unit);
        testbed.advance_millis(1000);
        assert_eq!(testbed.find_listeners(0), [unit], "is_control_up: {is_control_up}");
    }
}
