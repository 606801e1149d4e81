//! The `unwarned` checker, and the count of false alarms.

use super::*;
use crate::analyze;
use crate::report::ViolationKind;

/// The local listener plays `played_frames` on a safety-critical channel, and the remote one all.
fn build_lift_history(played_frames: impl IntoIterator<Item = u32>) -> History {
    let mut history = build_silent_history();
    history.scenario.channel_groups[0].safety_critical = true;
    history.play_frames(LOCAL_LISTENER, played_frames);
    history.play_frames(REMOTE_LISTENER, 0..FRAME_COUNT);
    history
}

fn add_member_alarm(history: &mut History, [owner, user]: [UserId; 2], frame_indexes: Range<u32>) {
    let kind = AlarmKind::Member { channel: CHANNEL, user };
    history
        .get_headset(owner)
        .alarms
        .push(AlarmRecord { kind, interval: get_interval(frame_indexes) });
}

fn count_unwarned(history: &History) -> u64 {
    analyze(history).violations[&ViolationKind::Unwarned]
}

#[test]
fn each_end_of_a_cut_needs_a_timely_and_lasting_alarm_for_the_other() {
    for (named_user, frame_indexes, expected) in [
        (TALKER, 199..500, 0),
        (TALKER, 203..500, 1),
        (TALKER, 150..390, 1),
        (REMOTE_LISTENER, 150..500, 1),
    ] {
        let mut history = build_lift_history(0..100);
        assert_eq!(count_unwarned(&history), 2);
        add_member_alarm(&mut history, [TALKER, LOCAL_LISTENER], 150..500);
        add_member_alarm(&mut history, [LOCAL_LISTENER, named_user], frame_indexes);
        assert_eq!(count_unwarned(&history), expected);
    }
}

#[test]
fn two_thirds_of_lost_speech_need_an_alarm_and_half_does_not() {
    for (step, expected) in [(3, 2), (2, 0)] {
        assert_eq!(count_unwarned(&build_lift_history((0..FRAME_COUNT).step_by(step))), expected);
    }
}

#[test]
fn only_the_talker_must_be_warned_of_a_listener_who_is_off() {
    let mut history = build_lift_history(0..100);
    history.get_headset(LOCAL_LISTENER).power_offs.push(get_interval(103..500));
    assert_eq!(count_unwarned(&history), 1);
}

#[test]
fn an_alarm_is_false_unless_the_history_shows_a_cause() {
    for (roam, expected) in [(0..0, 1), (150..160, 1), (130..190, 0)] {
        let mut history = build_lift_history(0..FRAME_COUNT);
        history.get_headset(REMOTE_LISTENER).roams.push(get_interval(roam));
        add_member_alarm(&mut history, [TALKER, REMOTE_LISTENER], 200..210);
        assert_eq!(analyze(&history).false_alarm_count, expected);
    }
}

#[test]
fn a_network_event_is_a_cause_only_if_it_is_severe_and_leaves_no_other_path() {
    use crate::scenario::LinkKind::{Cellular, Wan, Wifi};
    for (link, is_local, is_severe, has_cellular, expected) in [
        (Wifi, true, true, false, 0),
        (Wifi, false, true, false, 1),
        (Wifi, true, false, false, 1),
        (Wifi, true, true, true, 1),
        (Cellular, true, true, true, 1),
        (Wan, true, true, false, 1),
    ] {
        let mut history = build_lift_history(0..FRAME_COUNT);
        let site = Some(history.population.users[0].site ^ usize::from(!is_local));
        history.add_fault(100..300, FaultTarget::Links { link, site, is_severe });
        let talker = history.get_headset(TALKER);
        talker.has_cellular = has_cellular;
        talker.alarms.push(AlarmRecord { kind: AlarmKind::Link, interval: get_interval(200..210) });
        assert_eq!(analyze(&history).false_alarm_count, expected);
    }
}

#[test]
fn a_talker_need_not_be_warned_of_a_joiner_before_their_first_contact() {
    for (played_frames, has_contact, fault_end, expected) in [
        (50..55, false, 500, 1),
        (50..55, false, 100, 2),
        (50..55, true, 500, 2),
        (50..200, false, 500, 2),
    ] {
        let mut history = build_lift_history([]);
        for (frame_index, version, from, to) in
            [(10, 3, CHANNEL, OTHER_CHANNEL), (30, 4, OTHER_CHANNEL, CHANNEL)]
        {
            let operation = build_move(LOCAL_LISTENER, from, to);
            history.add_change(
                frame_index..frame_index + 1,
                operation,
                acknowledge_version(version),
            );
            history.apply_view(LOCAL_LISTENER, frame_index + 1, version).channels = vec![to];
        }
        history.play_frames(LOCAL_LISTENER, played_frames);
        history.add_fault(55..fault_end, FaultTarget::Site { site: 0 });
        let contact = has_contact.then_some(Contact {
            time: get_time(31),
            channel: CHANNEL,
            user: LOCAL_LISTENER,
            device_tag: None,
        });
        history.get_headset(TALKER).contacts.extend(contact);
        assert_eq!(count_unwarned(&history), expected);
    }
}
