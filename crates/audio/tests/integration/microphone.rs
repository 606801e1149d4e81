//! Voice activation and gain control on recorded speech (Debian's pocketsphinx-testdata) in noise.

use std::f32::consts::TAU;

use quayvox_audio::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const SECOND: usize = SAMPLE_RATE as usize;
/// Each is 16 kHz s16le, after at most 44 bytes of header.
const RECORDINGS: [&str; 5] = [
    "librivox/sense_and_sensibility_01_austen_64kb-0870.wav",
    "cards/005.wav",
    "goforward.raw",
    "numbers.raw",
    "tidigits/dhd.2934z.raw",
];

fn convert_to_db(gain: f32) -> f32 {
    20.0 * gain.log10()
}

fn scale_to_level(samples: &[f32], level_dbfs: f32) -> Vec<f32> {
    let mean = samples.iter().sum::<f32>() / samples.len() as f32;
    let centered: Vec<_> = samples.iter().map(|sample| sample - mean).collect();
    let gain = 10f32.powf(level_dbfs / 20.0) / measure_rms(&centered);
    centered.iter().map(|sample| sample * gain).collect()
}

/// Repeats the recording `name` for `seconds`.
fn load_speech(name: &str, seconds: usize, level_dbfs: f32) -> Vec<f32> {
    let bytes = std::fs::read(format!("/usr/share/pocketsphinx/test/data/{name}")).unwrap();
    let pairs = bytes[44..].as_chunks().0.windows(2);
    let samples = pairs.flat_map(|pair| {
        let [start, end] = [pair[0], pair[1]].map(|bytes| f32::from(i16::from_le_bytes(bytes)));
        [0.0, 1.0, 2.0].map(|step| start + (end - start) * step / 3.0)
    });
    scale_to_level(&samples.cycle().take(seconds * SECOND).collect::<Vec<_>>(), level_dbfs)
}

#[derive(Clone, Copy, Debug)]
struct Noise {
    corner_hz: f32,
    gust_db: f32,
    /// The firing rate of an engine whose speed varies by 5%; 0 for no engine.
    engine_hz: f32,
}

const HISS: Noise = Noise { corner_hz: 7000.0, gust_db: 0.0, engine_hz: 0.0 };
const NOISES: [Noise; 5] = [
    HISS,
    Noise { corner_hz: 200.0, gust_db: 0.0, engine_hz: 0.0 },
    Noise { corner_hz: 150.0, gust_db: 4.0, engine_hz: 0.0 },
    Noise { corner_hz: 300.0, gust_db: 3.0, engine_hz: 28.0 },
    Noise { corner_hz: 800.0, gust_db: 4.0, engine_hz: 75.0 },
];

impl Noise {
    fn generate_samples(self, seconds: usize, level_dbfs: f32) -> Vec<f32> {
        let mut rng = StdRng::seed_from_u64(self.corner_hz as u64 + seconds as u64);
        let (mut wind, mut phase, smoothing) = (0.0, 0.0, TAU * self.corner_hz / SECOND as f32);
        let samples = (0..seconds * SECOND).map(|index| {
            let get_sine = |frequency: f32| (TAU * frequency * index as f32 / SECOND as f32).sin();
            wind += smoothing * (rng.random_range(-1.0..1.0f32) - wind);
            phase = (phase + self.engine_hz * (1.0 + 0.05 * get_sine(0.13)) / SECOND as f32) % 1.0;
            let gust_db = self.gust_db * (get_sine(0.21) + get_sine(0.67) + get_sine(1.9));
            phase + wind / smoothing.sqrt() * 10f32.powf(gust_db / 20.0)
        });
        scale_to_level(&samples.collect::<Vec<_>>(), level_dbfs)
    }
}

fn add_samples(sum: &mut [f32], samples: &[f32]) {
    sum.iter_mut().zip(samples).for_each(|(sum, sample)| *sum += sample);
}

/// Returns whether voice activation sends each frame, and the frame's gain in dB.
fn process_frames(samples: &[f32]) -> (Vec<bool>, Vec<f32>) {
    let (mut detector, mut gain_control) = (VoiceDetector::default(), GainControl::default());
    let results = samples.as_chunks().0.iter().map(|input: &FrameSamples| {
        let mut frame = input.map(clamp_sample);
        let is_sent = detector.process_frame(&frame);
        gain_control.process_frame(&mut frame, detector.get_score());
        (is_sent, convert_to_db(measure_rms(&frame) / measure_rms(input)))
    });
    results.unzip()
}

fn compute_share(flags: impl Iterator<Item = bool> + Clone) -> f32 {
    flags.clone().filter(|flag| *flag).count() as f32 / flags.count() as f32
}

#[test]
fn voice_activation_closes_in_loud_noise() {
    for noise in NOISES {
        let samples = [HISS.generate_samples(2, -60.0), noise.generate_samples(30, -20.0)].concat();
        let open_share = compute_share(process_frames(&samples).0.into_iter().skip(500));
        assert!(open_share < 0.1, "{noise:?}: open_share {open_share}");
    }
}

/// Returns the shares of all frames, and of the speech, that are sent in `noise` of the same level.
fn measure_voice_activation(noise: Noise) -> (f32, f32) {
    let mut speech = vec![0.0; 80 * SECOND];
    for (index, name) in RECORDINGS.into_iter().enumerate() {
        add_samples(&mut speech[(10 + 15 * index) * SECOND..], &load_speech(name, 2, -26.0));
    }
    let mut samples = noise.generate_samples(80, -26.0);
    add_samples(&mut samples, &speech);
    let sent_flags = process_frames(&samples).0.into_iter();
    let frames = sent_flags.clone().zip(speech.chunks(FRAME_SAMPLE_COUNT));
    let speech_frames = frames.filter(|(_, frame)| convert_to_db(measure_rms(frame)) > -36.0);
    let sent_share = compute_share(speech_frames.map(|(is_sent, _)| is_sent));
    (compute_share(sent_flags), sent_share)
}

#[test]
#[should_panic(expected = "known issue:")]
fn voice_activation_sends_speech_in_gusts() {
    let (_, sent_share) = measure_voice_activation(NOISES[4]);
    assert!(sent_share > 0.9, "known issue: sent_share is {sent_share}");
}

#[test]
fn voice_activation_separates_speech_from_noise_of_the_same_level() {
    for noise in NOISES {
        let (open_share, sent_share) = measure_voice_activation(noise);
        println!("measured: {noise:?}: open {open_share:.3}, speech sent {sent_share:.3}");
        // Gusts that reach 800 Hz mask a whole phrase; `docs/known-issues.md` lists that.
        let min_sent_share = if noise.corner_hz == 800.0 { 0.75 } else { 0.9 };
        assert!(open_share < 0.25 && sent_share > min_sent_share);
    }
}

#[test]
fn gain_follows_neither_a_rise_in_noise_nor_a_neighbour() {
    for (index, name) in RECORDINGS.into_iter().enumerate() {
        let neighbour = load_speech(RECORDINGS[(index + 1) % RECORDINGS.len()], 30, -24.0 - 15.0);
        for disturbance in [NOISES[index].generate_samples(30, -42.0), neighbour] {
            let mut samples =
                [vec![0.0; SECOND], load_speech(name, 7, -24.0), disturbance].concat();
            add_samples(&mut samples, &HISS.generate_samples(38, -60.0));
            let gains = process_frames(&samples).1;
            let max_gain_db = gains[400..].iter().copied().fold(f32::MIN, f32::max);
            assert!(max_gain_db < gains[400].max(0.0) + 2.0, "{name}: gain {max_gain_db} dB");
        }
    }
}

#[test]
fn gain_stays_unchanged_when_noise_rises_before_any_speech() {
    for noise in NOISES {
        let samples =
            [noise.generate_samples(10, -60.0), noise.generate_samples(20, -42.0)].concat();
        let max_gain_db = process_frames(&samples).1.into_iter().fold(0.0, f32::max);
        assert!(max_gain_db < 1.0, "{noise:?}: gain {max_gain_db} dB");
    }
}

/// Returns steel that rings once a second on average.
fn generate_impacts(seed: u64, seconds: usize, level_dbfs: f32) -> Vec<f32> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut samples = vec![0.0; seconds * SECOND];
    for _ in 0..seconds {
        let start_index = rng.random_range(0..samples.len());
        for _ in 0..6 {
            let frequency = 150.0 * 30f32.powf(rng.random());
            let decay_s = rng.random_range(0.02..0.2);
            for (index, sample) in samples[start_index..].iter_mut().take(SECOND).enumerate() {
                let time = index as f32 / SECOND as f32;
                *sample += (TAU * frequency * time).sin() * (-time / decay_s).exp();
            }
        }
    }
    scale_to_level(&samples, level_dbfs)
}

/// Returns a tone with three harmonics, which is silent while `get_frequency(time_s)` is 0.
fn generate_signal(seconds: usize, level_dbfs: f32, get_frequency: FrequencyCurve) -> Vec<f32> {
    let mut phase = 0.0;
    let samples = (0..seconds * SECOND).map(|index| {
        phase = (phase + get_frequency(index as f32 / SECOND as f32) / SECOND as f32) % 1.0;
        (TAU * phase).sin() + 0.5 * (2.0 * TAU * phase).sin() + 0.3 * (3.0 * TAU * phase).sin()
    });
    let samples: Vec<_> = samples.collect();
    let differences: Vec<_> = samples.windows(2).map(|pair| pair[1] - pair[0]).collect();
    scale_to_level(&differences, level_dbfs)
}

type FrequencyCurve = fn(f32) -> f32;

const SIGNALS: [(&str, FrequencyCurve); 6] = [
    ("steady horn", |_| 310.0),
    ("horn blasts", |time| 220.0 * f32::from(time % 0.8 < 0.4)),
    ("reversing alarm", |time| 1200.0 * f32::from(time % 0.8 < 0.4)),
    ("wailing siren", |time| 700.0 + 350.0 * (TAU * time / 4.0).sin()),
    ("yelping siren", |time| 1100.0 + 450.0 * (TAU * time * 3.0).sin()),
    ("whistle", |time| 2900.0 + 140.0 * (TAU * time * 35.0).sin()),
];

#[test]
fn impacts_and_signals_do_not_raise_the_gain() {
    for level_dbfs in [-52.0, -38.0] {
        let impacts = (0..4).map(|seed| ("impacts", generate_impacts(seed, 60, level_dbfs)));
        let signals = SIGNALS.map(|(name, signal)| (name, generate_signal(20, level_dbfs, signal)));
        for (name, mut samples) in impacts.chain(signals) {
            add_samples(&mut samples, &NOISES[3].generate_samples(60, level_dbfs - 10.0));
            let max_gain_db = process_frames(&samples).1.into_iter().fold(0.0, f32::max);
            assert!(max_gain_db < 1.0, "{name} at {level_dbfs} dBFS: gain {max_gain_db} dB");
        }
    }
}

fn find_idle_frames(samples: &[f32]) -> Vec<bool> {
    let (mut detector, mut attenuator) = (VoiceDetector::default(), IdleAttenuator::default());
    let flags = samples.as_chunks().0.iter().map(|frame| {
        detector.process_frame(frame);
        attenuator.detect_idle_frame(measure_rms(frame), &detector)
    });
    flags.collect()
}

#[test]
fn noise_is_idle_but_a_lasting_signal_or_a_loud_sound_is_not() {
    for noise in NOISES {
        let background = noise.generate_samples(20, -40.0);
        let idle_share = compute_share(find_idle_frames(&background).into_iter().skip(250));
        assert!(idle_share > 0.7, "{noise:?}: idle_share {idle_share}");
        let signals = SIGNALS.map(|(name, signal)| (name, generate_signal(18, -36.0, signal)));
        for (name, sound) in signals.into_iter().chain([("roar", HISS.generate_samples(18, -20.0))])
        {
            let mut samples = background.clone();
            add_samples(&mut samples[2 * SECOND..], &sound);
            let idle_index = find_idle_frames(&samples)[100..].iter().position(|is_idle| *is_idle);
            assert_eq!(idle_index, None, "{name} in {noise:?}");
        }
    }
}

#[test]
fn quiet_speech_has_its_level_again_soon_after_a_horn_or_an_overload() {
    let horn: Vec<_> = (0..SECOND / 2).map(|index| (index % 120) as f32 / 120.0 - 0.5).collect();
    let overload = [1e30, f32::NAN, f32::NEG_INFINITY].repeat(320);
    for name in RECORDINGS {
        let mut samples = HISS.generate_samples(20, -70.0);
        add_samples(&mut samples[SECOND..], &load_speech(name, 19, -40.0));
        let expected_gains = process_frames(&samples).1;
        assert!(expected_gains[500] > 8.0, "{name}: gain {} dB", expected_gains[500]);
        for (disturbance, recovery_frame_count) in [(&horn, 150), (&overload, 50)] {
            for start_index in [400, 410, 517] {
                let mut samples = samples.clone();
                add_samples(&mut samples[start_index * FRAME_SAMPLE_COUNT..], disturbance);
                let gains = process_frames(&samples).1.into_iter().zip(&expected_gains);
                let errors =
                    gains.skip(start_index + recovery_frame_count).map(|(a, b)| (a - b).abs());
                let max_error_db = errors.fold(0.0, f32::max);
                assert!(max_error_db < 3.0, "{name} at frame {start_index}: {max_error_db} dB");
            }
        }
    }
}

#[test]
fn one_payload_far_past_full_scale_lowers_another_talker_for_at_most_200_ms() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut encoder = Encoder::new(EncoderConfig::default()).unwrap();
    let silence = encoder.encode_frame(&[0.0; FRAME_SAMPLE_COUNT]).unwrap();
    let mut overload_count = 0;
    for _ in 0..1500 {
        let mut bytes: [u8; 40] = rng.random();
        // One fullband CELT frame of 20 ms.
        bytes[0] = 0xf8;
        let mut output = [0.0; FRAME_SAMPLE_COUNT];
        Decoder::new().unwrap().decode_frame(&bytes, &mut output).unwrap();
        overload_count += usize::from(measure_peak(&output) > 10.0);
        let (mut playout, mut mixer) = (Playout::new(None), Mixer::default());
        for sequence in 0..15 {
            let start_time = AudioTime::default() + FRAME_DURATION * sequence;
            playout.insert_frame(Frame {
                tag: (),
                sequence,
                capture_time: start_time,
                expiry_time: start_time + 10 * FRAME_DURATION,
                payload: if sequence == 0 { Payload::from_bytes(&bytes).unwrap() } else { silence },
                starts_burst: sequence == 0,
                ends_burst: false,
            });
            mixer.begin_block(FRAME_SAMPLE_COUNT);
            mixer.get_bus(Bus::Protected).fill(0.2);
            let block = Block { start_time, sample_count: FRAME_SAMPLE_COUNT };
            // Each frame starts at the same offset in its block, whatever its mode.
            let mode = if sequence == 0 { CodecMode::Celt } else { CodecMode::Silk };
            let delay = DelayTarget {
                target: mode.get_pipeline_delay() + convert_samples_to_duration(165),
                limit: FRAME_DURATION,
                ..DelayTarget::default()
            };
            playout.render(block, delay, Some(mixer.get_bus(Bus::Normal)), |()| true, |_| {});
            mixer.finish_block(&mut output);
            assert!(sequence < 10 || (measure_rms(&output) - 0.2).abs() < 0.01, "{bytes:?}");
        }
    }
    assert!(overload_count > 10, "only {overload_count} payloads decode past full scale");
}
