//! The echo canceller, on recorded speech in a simulated cabin.

use quayvox_audio::{EchoCanceller, EchoFilter, measure_rms};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// From Debian's pocketsphinx-testdata; 16 kHz.
const DATA_DIRECTORY: &str = "/usr/share/pocketsphinx/test/data";
const SPEECH_LEVEL: f32 = 0.08;
const DELAY_SAMPLE_COUNT: usize = 432;

/// Interpolates to 48 kHz.
fn read_speech(name: &str) -> Vec<f32> {
    let reader = hound::WavReader::open(format!("{DATA_DIRECTORY}/{name}")).unwrap();
    let samples =
        Vec::from_iter(reader.into_samples::<i16>().map(|sample| f32::from(sample.unwrap())));
    let gain = SPEECH_LEVEL / measure_rms(&samples);
    let interpolate = |pair: &[f32]| {
        [0.0, 1.0, 2.0].map(|step| gain * (pair[0] + (pair[1] - pair[0]) * step / 3.0))
    };
    samples.windows(2).flat_map(interpolate).collect()
}

fn filter_signal(
    canceller: &mut EchoCanceller,
    loudspeaker: &[f32],
    microphone: &[f32],
) -> Vec<f32> {
    let mut output = Vec::new();
    for (loudspeaker, microphone) in loudspeaker.chunks(200).zip(microphone.chunks(200)) {
        canceller.record_output(loudspeaker);
        canceller.filter_input(microphone, &mut output);
    }
    output
}

fn compare_levels_db(left: &[f32], right: &[f32]) -> f32 {
    20.0 * (measure_rms(left) / measure_rms(right)).log10()
}

#[test]
fn removes_40_db_of_echo_and_keeps_a_short_word_during_double_talk() {
    let far_end = read_speech("librivox/sense_and_sensibility_01_austen_64kb-0870.wav").repeat(3);
    let mut rng = StdRng::seed_from_u64(1);
    let mut microphone = Vec::from_iter(far_end.iter().map(|_| rng.random_range(-1e-4..1e-4)));
    let mut reflections = vec![(1440, 0.8)];
    reflections.extend(
        (0..40).map(|index| {
            (1500 + 97 * index, rng.random_range(-0.4..0.4) * 0.9f32.powi(index as i32))
        }),
    );
    for (delay, gain) in reflections {
        microphone[delay..]
            .iter_mut()
            .zip(&far_end)
            .for_each(|(sum, sample)| *sum += gain * sample);
    }
    let near_end = read_speech("cards/001.wav");
    let word =
        near_end.chunks(14_400).max_by(|a, b| measure_rms(a).total_cmp(&measure_rms(b))).unwrap();
    let word = Vec::from_iter(word.iter().map(|sample| sample * SPEECH_LEVEL / measure_rms(word)));
    let starts = [15, 16, 17, 18, 19].map(|second| second * 48_000);
    for start in starts {
        microphone[start..].iter_mut().zip(&word).for_each(|(sum, sample)| *sum += sample);
    }
    let output = filter_signal(&mut EchoCanceller::default(), &far_end, &microphone);
    let echo_only = 4 * 48_000..14 * 48_000;
    let attenuation_db = compare_levels_db(&microphone[echo_only.clone()], &output[echo_only]);
    assert!(attenuation_db >= 40.0, "{attenuation_db}");
    let changes_db = starts
        .map(|start| compare_levels_db(&output[start + DELAY_SAMPLE_COUNT..][..word.len()], &word));
    assert!(changes_db.iter().all(|change| change.abs() < 4.0), "{changes_db:?}");
}

#[test]
fn reports_its_delay_and_discards_exactly_the_delayed_input() {
    let mut microphone = [0.0; 96_000];
    microphone[90_000] = 0.5;
    let mut canceller = EchoCanceller::default();
    let output = filter_signal(&mut canceller, &[0.0; 96_000], &microphone);
    let peak_index = (0..output.len()).max_by(|a, b| output[*a].total_cmp(&output[*b])).unwrap();
    assert!(peak_index.abs_diff(90_000 + DELAY_SAMPLE_COUNT) < 8, "{peak_index}");
    assert_eq!(canceller.get_delay().as_millis(), 9);

    filter_signal(&mut canceller, &[0.0; 600], &microphone[89_700..90_300]);
    canceller.discard_input();
    let output = filter_signal(&mut canceller, &[0.0; 2000], &[0.0; 2000]);
    assert!(output.iter().all(|sample| sample.abs() < 0.01));
}
