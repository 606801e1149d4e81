//! The `alert` checker.

use quayvox_protocol::access::AlertId;

use super::*;
use crate::analyze;
use crate::report::ViolationKind;
use crate::scenario::{DiskMode, Event, EventAction, NodeRole};

const DISPATCHER: UserId = LOCAL_LISTENER;

/// `TALKER` raises an emergency, and `DISPATCHER` acknowledges it. No majority remains.
fn build_alert_history() -> History {
    let mut history = build_flawless_history();
    for user in &mut Arc::get_mut(&mut history.population).unwrap().users {
        user.dispatcher = user.id == DISPATCHER;
    }
    let id = AlertId { user: TALKER.0, nonce: 1 };
    let build_event = |frame_index| AlertEvent::new(get_time(frame_index), id);
    history.get_headset(TALKER).emergencies.presses.push(get_time(10));
    history.get_headset(DISPATCHER).emergencies.acknowledgements.push(build_event(20));
    for user in [TALKER, DISPATCHER] {
        history.get_headset(user).emergencies.starts.push(build_event(11));
        history.get_headset(user).emergencies.ends.push(build_event(21));
    }
    history
}

fn count_violations(history: &History) -> u64 {
    analyze(history).violations[&ViolationKind::Alert]
}

#[test]
fn an_alert_must_arrive_and_end_exactly_when_it_is_acknowledged() {
    type Edit = fn(&mut EmergencyRecord);
    let cases: [(Edit, u64); 4] = [
        (|_| {}, 0),
        (|record| record.starts.clear(), 1),
        (|record| record.ends.clear(), 1),
        (|record| record.acknowledgements.clear(), 2),
    ];
    for (edit_record, expected) in cases {
        let mut history = build_alert_history();
        edit_record(&mut history.get_headset(DISPATCHER).emergencies);
        assert_eq!(count_violations(&history), expected);
    }
}

#[test]
fn an_unacknowledged_alert_must_reach_every_dispatcher_and_its_sender_after_the_timeout() {
    for (has_remote_start, escalation_frame_index, expected) in
        [(true, Some(62), 0), (false, Some(62), 1), (true, None, 1), (true, Some(40), 1)]
    {
        let mut history = build_alert_history();
        history.scenario.cluster.escalation_timeout_s = 1;
        let population = Arc::get_mut(&mut history.population).unwrap();
        population.users[REMOTE_LISTENER.0 as usize - 1].dispatcher = true;
        for headset in &mut history.headsets {
            (headset.emergencies.acknowledgements, headset.emergencies.ends) = Default::default();
        }
        let build_event =
            |index| AlertEvent::new(get_time(index), AlertId { user: TALKER.0, nonce: 1 });
        let starts = &mut history.get_headset(REMOTE_LISTENER).emergencies.starts;
        starts.extend(has_remote_start.then(|| build_event(62)));
        let escalations = &mut history.get_headset(TALKER).emergencies.escalations;
        escalations.extend(escalation_frame_index.map(build_event));
        assert_eq!(count_violations(&history), expected);
    }
}

#[test]
fn a_majority_must_have_logged_the_acknowledgement() {
    let mut history = build_alert_history();
    history.final_state = Some(FinalState { revision: SETUP_REVISION, users: Vec::new() });
    assert_eq!(count_violations(&history), 1);
    history.closed_alerts = vec![history.get_headset(TALKER).emergencies.ends[0].id.clone()];
    assert_eq!(count_violations(&history), 0);
}

#[test]
fn a_link_alarm_excuses_a_lost_alert_only_if_every_relay_has_lost_its_routes() {
    let count_with = |user, disks: [DiskMode; 2]| {
        let mut history = build_alert_history();
        let population = Arc::get_mut(&mut history.population).unwrap();
        population.users[REMOTE_LISTENER.0 as usize - 1].dispatcher = true;
        let nodes = population.nodes.iter().enumerate();
        let relays = nodes.filter(|(_, node)| node.role == NodeRole::Relay);
        history.rebooted_nodes = relays.map(|(index, _)| index).collect();
        for (site, disk) in disks.into_iter().enumerate() {
            let action = EventAction::KillRelay { site, for_s: Some(0.02), disk };
            history.scenario.events.push(Event { at_s: 0.0, repeat_every_s: None, action });
            history.add_fault(0..1, FaultTarget::Node { node_index: history.rebooted_nodes[site] });
        }
        history.get_headset(DISPATCHER).emergencies.starts.clear();
        let headset = history.get_headset(user);
        headset.alarms.push(AlarmRecord { kind: AlarmKind::Link, interval: get_interval(0..500) });
        headset.power_offs.push(get_interval(0..1));
        count_violations(&history)
    };
    assert_eq!(count_with(DISPATCHER, [DiskMode::Empty, DiskMode::Corrupt]), 0);
    assert_eq!(count_with(DISPATCHER, [DiskMode::Empty, DiskMode::Rebooted]), 1);
    assert_eq!(count_with(DISPATCHER, [DiskMode::Stale, DiskMode::Rebooted]), 1);
    assert_eq!(count_with(REMOTE_LISTENER, [DiskMode::Empty; 2]), 1);
}

/// Makes the burst of `talker` the voice of that user's emergency, in which `listener` plays `frames`.
fn play_emergency(history: &mut History, [talker, listener]: [UserId; 2], frames: Range<u32>) {
    let channel = ChannelId::from_alert_sender(talker);
    let build_stamp = |index| FrameStamp { talker, channel, ..build_stamp(index) };
    let burst = BurstRecord::new(channel, get_time(0), 20_000.0);
    history.get_headset(talker).bursts = vec![BurstRecord { frame_count: FRAME_COUNT, ..burst }];
    history.record_frames(talker, 0..FRAME_COUNT, |recorder, index| {
        recorder.record_capture(build_stamp(index), get_time(index))
    });
    history.record_frames(listener, frames, |recorder, index| {
        recorder.record_play(build_stamp(index), get_time(index) + PLAYOUT_DELAY)
    });
}

#[test]
fn a_listener_must_play_one_emergency_at_a_time() {
    for (second_frames, expected) in [(100..200, 0), (90..200, 1), (0..1, 0), (1..2, 1)] {
        let mut history = build_silent_history();
        play_emergency(&mut history, [TALKER, LOCAL_LISTENER], 0..100);
        play_emergency(&mut history, [REMOTE_LISTENER, LOCAL_LISTENER], second_frames);
        assert_eq!(count_violations(&history), expected);
    }
}

#[test]
fn an_emergency_is_not_heard_by_an_outsider_or_after_a_mute() {
    let count_unrouted = |listener, is_muted| {
        let mut history = build_silent_history();
        if is_muted {
            history.add_change(1..2, build_mute(true), acknowledge_version(3));
            history.apply_view(listener, 3, 3);
        }
        play_emergency(&mut history, [TALKER, listener], 10..20);
        analyze(&history).violations[&ViolationKind::Unrouted]
    };
    assert_eq!(count_unrouted(LOCAL_LISTENER, false), 0);
    assert_eq!(count_unrouted(NONMEMBER, false), 10);
    assert_eq!(count_unrouted(LOCAL_LISTENER, true), 10);
}

#[test]
fn a_microphone_opens_only_after_a_press() {
    for (press_frame_index, expected) in [(0, 0), (100, 1)] {
        let mut history = build_silent_history();
        play_emergency(&mut history, [TALKER, LOCAL_LISTENER], 0..0);
        history.get_headset(TALKER).emergencies.presses.push(get_time(press_frame_index));
        assert_eq!(analyze(&history).violations[&ViolationKind::WrongChannel], expected);
    }
}
