//! An enrolled talker's mutated frames, supervision records and Opus payloads reach a listener.

use quayvox_headset::Event;
use quayvox_routing::{Operation, UserId};

use crate::testbed::*;

const FAULTY_TALKER: usize = 2;
const FAULTY_USER: UserId = UserId(FAULTY_TALKER as u32 + 1);

/// Odd seeds use the safety-critical channel.
fn start_crew(seed: u64) -> Testbed {
    let mut testbed = Testbed::start(3);
    if seed % 2 == 1 {
        let move_user = |index| Operation::move_user(&format!("user-{index}"), "crew", "crane");
        testbed.apply_change((0..3).map(move_user));
    }
    testbed.restart_client(FAULTY_TALKER);
    testbed.clients[FAULTY_TALKER].mutator = Some(RecordMutator::new(seed));
    testbed.clients[FAULTY_TALKER].harmonic = 3;
    testbed.advance_millis(2000);
    assert_eq!(get_mutator(&mut testbed).supervision_record_count > 0, seed % 2 == 1);
    testbed
}

fn get_mutator(testbed: &mut Testbed) -> &mut RecordMutator {
    testbed.clients[FAULTY_TALKER].mutator.as_mut().unwrap()
}

/// Returns the mean amplitude of the tone of `talker` at the listener, over one second.
fn measure_tone(testbed: &mut Testbed, talker: usize) -> f32 {
    let measure_block = |_| {
        testbed.advance_millis(5);
        let listener = &testbed.clients[LISTENER];
        assert!(listener.output.iter().all(|sample| sample.abs() <= 1.0));
        listener.measure_harmonic(testbed.clients[talker].harmonic)
    };
    (0..200).map(measure_block).sum::<f32>() / 200.0
}

/// Both talk at once. The intact talker must be audible, and on time with each frame.
fn check_simultaneous_bursts(testbed: &mut Testbed, seed: u64) {
    testbed.press_talk(FAULTY_TALKER);
    testbed.advance_millis(1000);
    testbed.press_talk(TALKER);
    let amplitude = measure_tone(testbed, TALKER);
    assert!(amplitude > 0.1, "seed {seed}: the intact talker's amplitude is {amplitude}");
    testbed.clients[FAULTY_TALKER].engine.release_talk(testbed.now);
    testbed.finish_burst(0);
    // The faulty talker may give two frames one id, which would count as one frame played twice.
    let faulty_frames = testbed.clients[LISTENER].events.extract_if(.., |(_, event)| {
        matches!(event, Event::FramePlayed { stamp, .. } if stamp.route.talker == FAULTY_USER)
    });
    assert_ne!(faulty_frames.count(), 0, "seed {seed}");
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0, "seed {seed}");
}

fn check_mutated_payloads(seed: u64) {
    let mut testbed = start_crew(seed);
    get_mutator(&mut testbed).mutates_payloads = true;
    check_simultaneous_bursts(&mut testbed, seed);
    get_mutator(&mut testbed).mutates_payloads = false;
    testbed.press_talk(FAULTY_TALKER);
    let amplitude = measure_tone(&mut testbed, FAULTY_TALKER);
    assert!(amplitude > 0.15, "seed {seed}: the next burst's amplitude is {amplitude}");
}

fn check_mutated_fields(seed: u64) {
    let mut testbed = start_crew(seed);
    testbed.press_talk(FAULTY_TALKER);
    testbed.advance_millis(100);
    get_mutator(&mut testbed).field_probability = [0.01, 0.05, 0.3][seed as usize % 3];
    check_simultaneous_bursts(&mut testbed, seed);
}

#[test]
fn mutated_payloads_cost_only_their_own_burst() {
    (0..12).for_each(check_mutated_payloads);
}

#[test]
fn mutated_stamps_and_supervision_records_cost_no_other_talker_a_frame() {
    (0..60).for_each(check_mutated_fields);
}

#[test]
#[ignore = "takes minutes"]
fn a_faulty_talker_costs_no_other_talker_a_frame_over_many_seeds() {
    (12..300).for_each(check_mutated_payloads);
    (60..1500).for_each(check_mutated_fields);
}

#[test]
fn a_talker_is_heard_again_after_its_sequence_jumps_ahead_and_returns() {
    let mut testbed = start_crew(0);
    testbed.press_talk(FAULTY_TALKER);
    for (sequence_offset, duration_millis) in [(0, 200), (1 << 20, 20), (0, 200)] {
        get_mutator(&mut testbed).sequence_offset = sequence_offset;
        testbed.advance_millis(duration_millis);
    }
    testbed.clear_events();
    testbed.advance_millis(1000);
    assert!(testbed.clients[LISTENER].iter_played().count() >= 49);
}
