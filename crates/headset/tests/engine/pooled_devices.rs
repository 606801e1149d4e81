//! Sign-ins, sign-outs and the lock of a pooled device.

use std::time::Duration;

use quayvox_headset::{Cue, Event, RequestError};
use quayvox_routing::Operation;
use quayvox_routing::operation::{SignIn, SignOut, UpdateUser};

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
    testbed.clients[UNIT].receives_messages = false;
    present_badge(&mut testbed, "bo", 3500);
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
