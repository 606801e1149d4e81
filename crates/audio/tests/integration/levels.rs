//! The mixer, cues, gain control and voice detection.

use std::collections::BTreeMap;
use std::f32::consts::TAU;

use quayvox_audio::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

fn create_tone(frequency: usize, amplitude: f32, frame_index: usize) -> FrameSamples {
    std::array::from_fn(|index| {
        let cycle_position = (frame_index * FRAME_SAMPLE_COUNT + index) * frequency % 48_000;
        amplitude * (TAU * cycle_position as f32 / 48_000.0).sin()
    })
}

/// Returns the amplitude of the sine component of `frequency` in `frame`.
fn measure_tone(frame: &[f32], frequency: usize) -> f32 {
    let reference = create_tone(frequency, 2.0 / FRAME_SAMPLE_COUNT as f32, 0);
    frame.iter().zip(reference).map(|(sample, reference)| sample * reference).sum()
}

fn measure_max_step(samples: &[f32]) -> f32 {
    samples.windows(2).fold(0.0, |max_step, pair| max_step.max((pair[1] - pair[0]).abs()))
}

/// Mixes one second of `tones`, each a bus, a frequency and an amplitude.
fn mix_tones(mixer: &mut Mixer, tones: &[(Bus, usize, f32)]) -> Vec<FrameSamples> {
    let mix_frame = |frame_index| {
        mixer.begin_block(FRAME_SAMPLE_COUNT);
        for &(bus, frequency, amplitude) in tones {
            let tone = create_tone(frequency, amplitude, frame_index);
            mixer.get_bus(bus).iter_mut().zip(tone).for_each(|(sum, sample)| *sum += sample);
        }
        let mut output = [0.0; FRAME_SAMPLE_COUNT];
        mixer.finish_block(&mut output);
        output
    };
    (0..50).map(mix_frame).collect()
}

#[test]
fn mixer_passes_one_talker_unchanged_and_undelayed() {
    let frames = mix_tones(&mut Mixer::default(), &[(Bus::Normal, 400, 0.7)]);
    assert_eq!(frames[0], create_tone(400, 0.7, 0));
}

#[test]
fn eight_full_scale_talkers_neither_clip_nor_distort() {
    let tones =
        [200, 350, 450, 650, 850, 950, 1150, 1450].map(|frequency| (Bus::Normal, frequency, 1.0));
    let frames = mix_tones(&mut Mixer::default(), &tones);
    assert!(measure_peak(frames.as_flattened()) < 0.98);
    let tone_power: f32 =
        tones.iter().map(|tone| measure_tone(&frames[49], tone.1).powi(2) / 2.0).sum();
    let distortion_share = 1.0 - tone_power / measure_rms(&frames[49]).powi(2);
    assert!(distortion_share < 0.001, "distortion_share is {distortion_share}");
}

#[test]
fn priority_audio_lowers_only_the_normal_bus_and_only_while_it_lasts() {
    let mut mixer = Mixer::default();
    let mut measure_levels = |priority_amplitude| {
        let tones = [
            (Bus::Normal, 400, 0.2),
            (Bus::Protected, 700, 0.2),
            (Bus::Priority, 1000, priority_amplitude),
        ];
        let frame = mix_tones(&mut mixer, &tones)[49];
        tones.map(|tone| (measure_tone(&frame, tone.1) * 100.0).round())
    };
    assert_eq!(measure_levels(0.2), [5.0, 20.0, 20.0]);
    assert_eq!(measure_levels(0.001), [20.0, 20.0, 0.0]);
}

#[test]
fn mixer_smooths_a_cut_and_then_outputs_silence() {
    let mut mixer = Mixer::default();
    let mut output = [0.0; 480];
    mixer.begin_block(240);
    mixer.get_bus(Bus::Normal).fill(0.5);
    mixer.finish_block(&mut output[..240]);
    mixer.mark_discontinuity();
    mixer.begin_block(240);
    mixer.finish_block(&mut output[240..]);
    assert!(measure_max_step(&output) < 0.01);
    assert_eq!(measure_peak(&output[360..]), 0.0);
}

fn render_cues(cues: &[Cue]) -> Vec<f32> {
    let mut player = CuePlayer::default();
    cues.iter().for_each(|cue| player.enqueue_cue(*cue));
    let mut samples = Vec::new();
    while player.is_playing() {
        let mut block = [0.0; 48];
        player.render(&mut block);
        samples.extend(block);
    }
    samples
}

#[test]
fn tones_are_few_distinct_and_free_of_clicks() {
    let tones = BTreeMap::from_iter(Cue::ALL.map(|cue| (cue.get_tone(), cue)));
    assert!(tones.len() <= 9);
    for alarm in [Cue::LinkLost, Cue::MemberDropped, Cue::Emergency, Cue::EmergencyWarning] {
        assert!(Cue::ALL.iter().all(|cue| *cue == alarm || cue.get_tone() != alarm.get_tone()));
    }
    let (tones, sounds): (Vec<_>, Vec<_>) =
        tones.into_iter().map(|(tone, cue)| (tone, render_cues(&[cue]))).unzip();
    let correlate =
        |left: &[f32], right: &[f32]| left.iter().zip(right).map(|(a, b)| a * b).sum::<f32>();
    for (index, sound) in sounds.iter().enumerate() {
        assert!(measure_max_step(sound) < 0.07, "{:?}", tones[index]);
        for other in &sounds[..index] {
            let similarity = correlate(sound, other)
                / (correlate(sound, sound) * correlate(other, other)).sqrt();
            assert!(similarity.abs() < 0.5, "{:?}", tones[index]);
        }
    }
}

#[test]
fn an_alarm_does_not_wait_for_other_cues() {
    assert!(
        measure_tone(&render_cues(&[Cue::NoListeners, Cue::Moved, Cue::Emergency]), 1400) > 0.2
    );
}

#[test]
fn the_last_cue_heard_gives_the_current_state() {
    assert!(
        render_cues(&[Cue::Muted, Cue::Unmuted, Cue::Muted])
            == render_cues(&[Cue::Unmuted, Cue::Muted])
    );
    assert!(render_cues(&[Cue::LinkRestored, Cue::LinkLost]) == render_cues(&[Cue::LinkLost]));
}

#[test]
fn gain_control_levels_quiet_and_loud_speech() {
    for (amplitude, expected_rms) in [(0.015, 0.05), (0.14, 0.1), (1.0, 0.16)] {
        let (mut detector, mut gain_control) = (VoiceDetector::default(), GainControl::default());
        let mut frame = [0.0; FRAME_SAMPLE_COUNT];
        for frame_index in 0..400 {
            // Syllables of 300 ms, whose pitch rises from 300 to 420 Hz, and pauses of 100 ms.
            frame = std::array::from_fn(|index| {
                let time = ((frame_index % 20) * FRAME_SAMPLE_COUNT + index) as f32 / 48e3 - 0.1;
                f32::from(time >= 0.0) * amplitude * (TAU * time * (300.0 + 200.0 * time)).sin()
            });
            detector.process_frame(&frame);
            gain_control.process_frame(&mut frame, detector.get_score());
            assert!(measure_peak(&frame) < 0.98);
        }
        assert!((measure_rms(&frame) / expected_rms - 1.0).abs() < 0.1, "amplitude {amplitude}");
    }
}

#[test]
fn gain_control_leaves_steady_noise_unchanged() {
    let (mut detector, mut gain_control) = (VoiceDetector::default(), GainControl::default());
    for _ in 0..400 {
        let mut frame = create_tone(500, 0.01, 0);
        detector.process_frame(&frame);
        gain_control.process_frame(&mut frame, detector.get_score());
        assert_eq!(frame, create_tone(500, 0.01, 0));
    }
}

#[test]
fn detects_a_fricative_that_is_weaker_than_engine_noise() {
    let mut detector = VoiceDetector::default();
    let noise = create_tone(100, 0.1, 0);
    assert!((0..300).all(|_| !detector.process_frame(&noise)));
    let fricative = create_tone(5500, 0.01, 0);
    assert!(detector.process_frame(&std::array::from_fn(|index| noise[index] + fricative[index])));
    assert_eq!((0..100).filter(|_| detector.process_frame(&noise)).count(), 25);
}

#[test]
fn detects_a_harmonic_9_db_below_the_noise_and_ignores_a_slow_swell() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut detector = VoiceDetector::default();
    let mut process_frame = |noise_peak: f32, tone_amplitude| {
        let tone = create_tone(750, tone_amplitude, 0);
        detector
            .process_frame(&tone.map(|sample| sample + rng.random_range(-noise_peak..noise_peak)))
    };
    let get_noise_peak =
        |frame_index: u16| 0.017 * 1.25f32.powf((f32::from(frame_index) / 25.0).sin());
    let sent_count = (0..1000).filter(|index| process_frame(get_noise_peak(*index), 0.0)).count();
    assert!(sent_count < 100, "sent {sent_count} frames of noise");
    (0..300).for_each(|_| _ = process_frame(0.017, 0.0));
    assert!(!process_frame(0.017, 0.0));
    assert!(process_frame(0.017, 0.005));
}
