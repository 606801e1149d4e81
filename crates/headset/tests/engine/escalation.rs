//! An emergency's location, and its escalation.

use quayvox_headset::{Cue, Event, Position};
use quayvox_routing::operation::UpdateUser;

use crate::testbed::*;

const DISPATCHER: usize = 2;

fn start_testbed() -> Testbed {
    let mut testbed = Testbed::start(3);
    let dispatcher = Some(true);
    testbed.apply_change([
        UpdateUser { user: "user-2".into(), dispatcher, ..Default::default() }.into()
    ]);
    testbed
}

fn acknowledge_alert(testbed: &mut Testbed, index: usize) {
    let engine = &mut testbed.clients[index].engine;
    engine.acknowledge_alert(testbed.now, engine.get_status(testbed.now).alerts[0].id);
    testbed.advance_millis(500);
}

/// Returns the clients that send the encoded latitude in any message of the next 25 s.
fn list_position_senders(testbed: &mut Testbed) -> Vec<usize> {
    let position = Position::from_degrees(51.9496001, 4.1453, None).unwrap();
    for client in &mut testbed.clients {
        client.engine.set_position(testbed.now, position);
        client.sent_messages = Some(Vec::new());
    }
    testbed.advance_millis(25_000);
    let latitude = 519_496_001_i32.to_le_bytes();
    let has_sent = |index: &usize| {
        let messages = testbed.clients[*index].sent_messages.as_ref().unwrap();
        assert!(!messages.is_empty());
        messages.iter().any(|message| message.windows(4).any(|bytes| bytes == latitude))
    };
    (0..testbed.clients.len()).filter(has_sent).collect()
}

#[test]
fn coordinates_leave_a_headset_only_during_its_own_emergency() {
    let mut testbed = start_testbed();
    testbed.add_second_headset(TALKER);
    assert_eq!(list_position_senders(&mut testbed), [0; 0]);
    testbed.clients[TALKER].engine.raise_emergency(testbed.now);
    assert_eq!(list_position_senders(&mut testbed), [TALKER]);
    testbed.restart_client(TALKER);
    assert_eq!(list_position_senders(&mut testbed), [TALKER]);
    acknowledge_alert(&mut testbed, DISPATCHER);
    assert_eq!(list_position_senders(&mut testbed), [0; 0]);
}

#[test]
fn the_sender_hears_once_that_its_emergency_has_escalated() {
    for is_acknowledged in [false, true] {
        let mut testbed = start_testbed();
        testbed.is_control_up = false;
        testbed.clients[TALKER].engine.raise_emergency(testbed.now);
        let pressed_at = testbed.now;
        testbed.advance_millis(29_000);
        if is_acknowledged {
            acknowledge_alert(&mut testbed, DISPATCHER);
        }
        testbed.advance_millis(30_000);
        let times = testbed.clients[TALKER].find_cue_times(Cue::EmergencyEscalated);
        assert_eq!(times.len(), usize::from(!is_acknowledged));
        assert!(
            times.iter().all(|time| (30_000..31_500).contains(&(*time - pressed_at).as_millis()))
        );
        assert!(testbed.clients[LISTENER].find_cue_times(Cue::EmergencyEscalated).is_empty());
        let is_escalation = |event: &Event| matches!(event, Event::AlertEscalated(_));
        assert_eq!(testbed.clients[DISPATCHER].count_events(is_escalation), times.len());
    }
}

#[test]
fn a_pooled_devices_emergency_follows_it_through_a_sign_in_but_not_through_a_sign_out() {
    for (is_raised_by_holder, expected_count) in [(false, 1), (true, 0)] {
        let mut testbed = start_testbed();
        testbed.add_badge_user("anna", "crew");
        let unit = testbed.add_pooled_device("unit");
        if is_raised_by_holder {
            testbed.clients[unit].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
            testbed.advance_millis(1000);
        }
        testbed.clients[unit].engine.raise_emergency(testbed.now);
        testbed.advance_millis(7000);
        let engine = &mut testbed.clients[unit].engine;
        match is_raised_by_holder {
            true => engine.sign_out(testbed.now).unwrap(),
            false => engine.sign_in(testbed.now, "badge-of-anna").unwrap(),
        }
        testbed.advance_millis(1000);
        assert_eq!(list_position_senders(&mut testbed), vec![unit; expected_count]);
        let cue_count = testbed.clients[unit].find_cue_times(Cue::EmergencyEscalated).len();
        assert_eq!(cue_count, expected_count);
    }
}

#[test]
fn a_waiting_sender_gets_no_cue_for_the_acknowledgement_of_another() {
    let mut testbed = start_testbed();
    for index in [TALKER, LISTENER] {
        testbed.clients[index].engine.raise_emergency(testbed.now);
    }
    testbed.advance_millis(500);
    for expected in [[1, 0, 1], [2, 1, 2]] {
        acknowledge_alert(&mut testbed, DISPATCHER);
        let count_cues =
            |index: usize| testbed.clients[index].find_cue_times(Cue::EmergencyAcknowledged).len();
        assert_eq!([TALKER, LISTENER, DISPATCHER].map(count_cues), expected);
    }
}
