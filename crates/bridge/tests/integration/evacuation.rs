//! An evacuation on a radio and in a call.

use std::time::Duration;

use quayvox_audio::*;
use quayvox_bridge::lines::EvacuationRepeater;
use quayvox_bridge::radio::half_duplex::*;

/// The tone, and the frame in which the player reaches its pause.
const TONE_BLOCK_COUNT: usize = 86;

fn create_player(message_block_count: usize) -> Option<Box<EvacuationPlayer>> {
    let mut encoder = Encoder::new(EncoderConfig::default()).unwrap();
    let samples =
        std::array::from_fn(|index| (index as f32 * std::f32::consts::PI / 24.0).sin() / 4.0);
    let message =
        (0..message_block_count).map(|_| encoder.encode_frame(&samples).unwrap()).collect();
    let sound = EvacuationSound { is_drill: false, message, pause: Duration::from_secs(1) };
    Some(EvacuationPlayer::new(sound).into())
}

/// Returns each block's output, and whether the line had a fault. `get_input` returns whether the
/// radio has a carrier, and whether the channel has a (silent) talker.
fn run_radio(
    (lead_block_count, max_transmit_block_count): (u32, u32),
    message_block_count: usize,
    get_input: impl Fn(usize) -> (bool, bool),
) -> (Vec<Output>, bool) {
    let mut machine = HalfDuplex::new(HalfDuplexConfig {
        lead_block_count,
        max_transmit_block_count,
        detects_voice: false,
        has_lead_tone: false,
    });
    let (mut player, mut has_fault) = (create_player(message_block_count), false);
    let outputs = Vec::from_iter((0..6000).map(|index| {
        machine.evacuation.update_state(true, player.take());
        let (has_carrier, has_talker) = get_input(index);
        let channel_samples = has_talker.then_some(&SILENCE);
        let output =
            machine.process_block(Input { radio_samples: &SILENCE, has_carrier, channel_samples });
        has_fault |= machine.find_fault().is_some();
        output
    }));
    (outputs, has_fault)
}

/// Returns the lengths of the runs in which the radio is keyed, or else of those in which it is not.
fn list_run_lengths(outputs: &[Output], is_keyed: bool) -> Vec<usize> {
    let runs = outputs.chunk_by(|left, right| left.to_radio.is_some() == right.to_radio.is_some());
    runs.filter(|run| run[0].to_radio.is_some() == is_keyed).map(<[_]>::len).collect()
}

fn count_audible_blocks(outputs: &[Output]) -> usize {
    let blocks = outputs.iter().filter_map(|output| output.to_radio);
    blocks.filter(|samples| measure_peak(samples) > 0.01).count()
}

#[test]
fn a_radio_repeats_the_evacuation_and_leaves_half_of_the_airtime_to_its_users() {
    for (message_block_count, min_pause_block_count) in [(0, 700), (1000, 1000)] {
        let (outputs, has_fault) = run_radio((15, 3000), message_block_count, |_| (false, false));
        let [keyed, unkeyed] = [true, false].map(|is_keyed| list_run_lengths(&outputs, is_keyed));
        let expected_length =
            15 + TONE_BLOCK_COUNT + message_block_count + TAIL_BLOCK_COUNT as usize;
        assert_eq!(keyed[..3], [expected_length; 3]);
        assert!(unkeyed[0] <= 25 && unkeyed[1] >= min_pause_block_count, "{unkeyed:?}");
        assert!(!has_fault && outputs.iter().all(|output| output.to_channel.is_none()));
    }
}

#[test]
fn a_message_that_exceeds_the_transmit_timeout_continues_in_later_transmissions() {
    let (whole, _) = run_radio((15, 3000), 400, |_| (false, false));
    let expected_count = count_audible_blocks(&whole[..1000]);
    for limits @ (_, max_transmit_block_count) in [(15, 150), (100, 150), (0, 300)] {
        let (outputs, has_fault) = run_radio(limits, 400, |_| (false, false));
        let keyed = list_run_lengths(&outputs, true);
        assert!(keyed.iter().all(|length| *length <= max_transmit_block_count as usize));
        let is_long_pause = |run: &[Output]| run.iter().all(|output| output.to_radio.is_none());
        let end_index = outputs.windows(600).position(is_long_pause).unwrap();
        assert_eq!(count_audible_blocks(&outputs[..end_index]), expected_count, "{limits:?}");
        assert!(!has_fault, "{limits:?}");
    }
}

#[test]
fn an_evacuation_waits_while_the_radio_receives() {
    let (outputs, _) = run_radio((15, 3000), 0, |index| (index < 500 && index % 50 < 40, false));
    let first_index = outputs.iter().position(|output| output.to_radio.is_some()).unwrap();
    assert!((500..=525).contains(&first_index), "{first_index}");
    assert!(count_audible_blocks(&outputs[..700]) >= 70);
}

#[test]
fn an_evacuation_is_transmitted_although_a_talker_has_exceeded_the_transmit_timeout() {
    let (outputs, has_fault) = run_radio((15, 150), 0, |_| (false, true));
    assert!(has_fault && count_audible_blocks(&outputs[200..2000]) >= 140);
}

#[test]
fn an_evacuation_yields_to_speech_and_its_all_clear_plays_once() {
    let measure_peaks = |repeater: &mut EvacuationRepeater, is_evacuating, has_speech| {
        Vec::from_iter((0..2000).filter_map(|_| {
            let mut samples = SILENCE;
            repeater.update_state(is_evacuating, None);
            repeater.mix_block(&mut samples, has_speech).then(|| measure_peak(&samples))
        }))
    };
    let mut repeater = EvacuationRepeater::default();
    let [loud, ducked] = [false, true].map(|has_speech| {
        repeater.update_state(true, create_player(0));
        measure_peaks(&mut repeater, true, has_speech)[10]
    });
    assert!((5.0..6.0).contains(&(loud / ducked)), "{loud}, {ducked}");
    assert_eq!(measure_peaks(&mut repeater, false, false), [0.0; 0]);
    repeater.update_state(false, Some(EvacuationPlayer::new_all_clear().into()));
    assert_eq!(measure_peaks(&mut repeater, false, false).len(), 91);
}
