//! The radio's logic on random schedules. A channel block is a constant, its index, and a radio block
//! is a negative one, so that each output block shows where it came from.

use quayvox_audio::{FRAME_SAMPLE_COUNT, FrameSamples};
use quayvox_bridge::radio::half_duplex::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const SEED_COUNT: u64 = 200;
const BLOCK_COUNT: usize = 1500;
const SCALE: f32 = 4096.0;

struct Run {
    config: HalfDuplexConfig,
    has_talker: Vec<bool>,
    has_carrier: Vec<bool>,
    outputs: Vec<Output>,
}

/// Returns alternating runs of false and true, from one block to several seconds.
fn draw_schedule(rng: &mut StdRng) -> Vec<bool> {
    let runs = (0..).flat_map(|index| {
        let max_length = [3, 30, 300][rng.random_range(0..3)];
        vec![index % 2 == 1; rng.random_range(1..=max_length)]
    });
    runs.take(BLOCK_COUNT).collect()
}

fn run_schedule(config: HalfDuplexConfig, has_talker: Vec<bool>, has_carrier: Vec<bool>) -> Run {
    let mut machine = HalfDuplex::new(config);
    let outputs = Vec::from_iter((0..has_talker.len()).map(|index| {
        let value = (index + 1) as f32 / SCALE;
        machine.process_block(Input {
            radio_samples: &[-value; FRAME_SAMPLE_COUNT],
            has_carrier: has_carrier[index],
            channel_samples: has_talker[index].then_some(&[value; FRAME_SAMPLE_COUNT]),
        })
    }));
    Run { config, has_talker, has_carrier, outputs }
}

fn build_config(lead_block_count: u32, max_transmit_block_count: u32) -> HalfDuplexConfig {
    HalfDuplexConfig {
        lead_block_count,
        max_transmit_block_count,
        detects_voice: false,
        has_lead_tone: false,
    }
}

fn check_random_runs(check_run: impl Fn(&Run, u64)) {
    for seed in 0..SEED_COUNT {
        let rng = &mut StdRng::seed_from_u64(seed);
        let config = build_config(rng.random_range(0..=100), rng.random_range(150..=400));
        check_run(&run_schedule(config, draw_schedule(rng), draw_schedule(rng)), seed);
    }
}

/// Returns the index of the channel's block that `samples` is. A tone is 0 at a block's start.
fn find_channel_block(samples: &Option<FrameSamples>) -> Option<usize> {
    (samples.as_ref()?[0] > 0.0).then(|| (samples.unwrap()[0] * SCALE) as usize - 1)
}

impl Run {
    fn is_keyed(&self, index: usize) -> bool {
        self.outputs[index].to_radio.is_some()
    }

    fn is_receiving(&self, index: usize) -> bool {
        self.outputs[index].to_channel.is_some_and(|samples| samples[0] < 0.0)
    }

    fn has_cue(&self, index: usize) -> bool {
        self.outputs[index].to_channel.is_some_and(|samples| samples[0] != samples[1])
    }

    fn was_keyed_within(&self, index: usize, block_count: u32) -> bool {
        (index.saturating_sub(block_count as usize + 1)..=index).any(|index| self.is_keyed(index))
    }
}

#[test]
fn never_transmits_and_receives_together_or_returns_the_radios_audio() {
    check_random_runs(|run, seed| {
        for (index, output) in run.outputs.iter().enumerate() {
            let is_echo =
                run.is_receiving(index) && run.was_keyed_within(index, GUARD_BLOCK_COUNT - 1);
            assert!(!is_echo, "seed {seed}, block {index}");
            assert!(output.to_radio.iter().flatten().all(|sample| *sample >= 0.0), "seed {seed}");
            assert_eq!(find_channel_block(&output.to_channel), None, "seed {seed}");
        }
    });
}

#[test]
fn transmits_speech_in_order_exactly_one_lead_after_it_and_after_the_keying() {
    check_random_runs(|run, seed| {
        let lead = run.config.lead_block_count as usize;
        for (index, output) in run.outputs.iter().enumerate() {
            if let Some(source) = find_channel_block(&output.to_radio) {
                assert_eq!(source + lead, index, "seed {seed}");
                assert!((source..index).all(|index| run.is_keyed(index)), "seed {seed}");
            }
        }
    });
}

#[test]
fn each_block_of_speech_is_transmitted_or_its_talker_gets_a_cue() {
    check_random_runs(|run, seed| {
        let lead = run.config.lead_block_count as usize;
        for index in (0..BLOCK_COUNT - lead).filter(|index| run.has_talker[*index]) {
            if find_channel_block(&run.outputs[index + lead].to_radio) != Some(index) {
                // A cue that is playing as the burst starts ends within 6 blocks of a beep.
                let start = (0..index).rfind(|index| !run.has_talker[*index]).unwrap_or(0);
                let has_cue =
                    (start.saturating_sub(6)..=index + lead).any(|index| run.has_cue(index));
                assert!(has_cue, "seed {seed}: block {index} is lost without a cue");
            }
        }
    });
}

#[test]
fn no_transmission_exceeds_the_timeout_or_outlasts_its_speech() {
    check_random_runs(|run, seed| {
        let HalfDuplexConfig { lead_block_count, max_transmit_block_count, .. } = run.config;
        let (mut keyed_count, mut quiet_count) = (0, 0);
        for index in 0..BLOCK_COUNT {
            keyed_count = if run.is_keyed(index) { keyed_count + 1 } else { 0 };
            quiet_count = if run.has_talker[index] { 0 } else { quiet_count + 1 };
            assert!(keyed_count <= max_transmit_block_count, "seed {seed}, block {index}");
            assert!(
                keyed_count == 0 || quiet_count <= lead_block_count + TAIL_BLOCK_COUNT,
                "seed {seed}"
            );
        }
    });
}

#[test]
fn a_carrier_is_heard_unless_the_radio_has_just_transmitted() {
    check_random_runs(|run, seed| {
        for index in (1..BLOCK_COUNT).filter(|index| run.has_carrier[*index]) {
            let start = (0..index).rfind(|index| !run.has_carrier[*index]).unwrap_or(0);
            let may_be_echo = run.was_keyed_within(index, GUARD_BLOCK_COUNT)
                || (start..index).any(|index| run.is_keyed(index))
                    && run.was_keyed_within(index, MAX_ECHO_BLOCK_COUNT);
            assert!(run.is_receiving(index) || may_be_echo, "seed {seed}, block {index}");
        }
    });
}

#[test]
fn an_open_microphone_keys_the_radio_once() {
    let run = run_schedule(build_config(15, 150), vec![true; 1000], vec![false; 1000]);
    assert_eq!((0..1000).filter(|index| run.is_keyed(*index)).count(), 150);
    assert!(run.has_cue(150) && !run.has_cue(400) && run.has_cue(650));
}

#[test]
fn a_delayed_echo_of_a_transmission_does_not_reach_the_channel() {
    let has_talker = Vec::from_iter((0..200).map(|index| index < 50));
    let dry_run = run_schedule(build_config(15, 150), has_talker.clone(), vec![false; 200]);
    let echo = (0..200).map(|index| index >= 30 && dry_run.is_keyed(index - 30));
    let run = run_schedule(dry_run.config, has_talker, echo.collect());
    assert!(run.outputs.iter().all(|output| output.to_channel.is_none()));
}

#[test]
fn voice_detection_passes_a_voice_from_its_first_block_and_no_noise() {
    let config =
        HalfDuplexConfig { detects_voice: true, has_lead_tone: true, ..build_config(15, 150) };
    let (mut machine, mut rng) = (HalfDuplex::new(config), StdRng::seed_from_u64(1));
    let is_open = Vec::from_iter((0..400).map(|block| {
        let radio_samples = &std::array::from_fn(|index| {
            let phase = std::f32::consts::TAU * 150.0 * index as f32 / 48_000.0;
            let voice: f32 =
                (1..12).map(|harmonic| (phase * harmonic as f32).sin() / harmonic as f32).sum();
            rng.random_range(-0.01..0.01)
                + if (200..220).contains(&block) { 0.2 * voice } else { 0.0 }
        });
        let input = Input { radio_samples, has_carrier: true, channel_samples: None };
        machine.process_block(input).to_channel.is_some()
    }));
    assert!(!is_open[100..200].contains(&true) && !is_open[260..].contains(&true));
    assert!(!is_open[201..=220].contains(&false));
    let channel_samples = Some(&[0.0; FRAME_SAMPLE_COUNT]);
    let output = machine.process_block(Input {
        radio_samples: &SILENCE,
        has_carrier: true,
        channel_samples,
    });
    assert!(output.to_radio.unwrap().iter().any(|sample| *sample > 0.1), "the lead is a tone");
}
