//! Each file in `files/` has 1 s of a 440 Hz tone, from
//! `ffmpeg -f lavfi -i sine=440:duration=1 -ar RATE -ac CHANNELS FILE`.

use std::f32::consts::TAU;
use std::io::Cursor;
use std::time::Duration;

use bytes::Bytes;
use quayvox_audio::{Decoder, FRAME_SAMPLE_COUNT, measure_rms};
use quayvox_audio_file::{MAX_FILE_SIZE, TranscodeError, transcode_file};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const MAX_DURATION: Duration = Duration::from_secs(2);

fn read_files() -> Vec<(String, Bytes)> {
    let directory = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/files")).unwrap();
    let mut files = Vec::from_iter(directory.map(Result::unwrap).map(|entry| {
        (entry.file_name().into_string().unwrap(), std::fs::read(entry.path()).unwrap().into())
    }));
    files.sort();
    assert!(files.len() >= 8);
    files
}

fn build_wav(sample_rate: u32, channels: u16, duration_s: u32, amplitude: f32) -> Bytes {
    let sample_format = hound::SampleFormat::Float;
    let spec = hound::WavSpec { channels, sample_rate, bits_per_sample: 32, sample_format };
    let mut file = Cursor::new(Vec::new());
    let mut writer = hound::WavWriter::new(&mut file, spec).unwrap();
    for index in 0..sample_rate * duration_s {
        let sample = amplitude * (TAU * 440.0 * index as f32 / sample_rate as f32).sin();
        (0..channels).for_each(|_| writer.write_sample(sample).unwrap());
    }
    writer.finalize().unwrap();
    file.into_inner().into()
}

fn assert_is_tone(name: &str, file: Bytes) {
    let frames = transcode_file(file, MAX_DURATION, 16_000)
        .unwrap_or_else(|error| panic!("{name}: {error}"));
    assert!((49..=58).contains(&frames.len()), "{name} has {} frames", frames.len());
    let (mut decoder, mut samples) = (Decoder::new().unwrap(), Vec::new());
    for frame in &frames {
        let mut output = [0.0; FRAME_SAMPLE_COUNT];
        decoder.decode_frame(frame, &mut output).unwrap();
        samples.extend(output);
    }
    let half_second = &samples[12_000..36_000];
    let period_count =
        half_second.windows(2).filter(|pair| pair[0] < 0.0 && pair[1] >= 0.0).count();
    assert!((219..=221).contains(&period_count), "{name} has {period_count} periods");
    let rms = measure_rms(half_second);
    assert!((0.1..0.15).contains(&rms), "{name} has an RMS of {rms}");
}

#[test]
fn converts_each_format() {
    read_files().into_iter().for_each(|(name, file)| assert_is_tone(&name, file));
}

#[test]
fn converts_each_sample_rate_and_level() {
    for (rate, channels, amplitude) in [(8000, 1, 0.01), (48_000, 2, 1.0), (192_000, 6, 0.3)] {
        assert_is_tone(&format!("{rate} Hz"), build_wav(rate, channels, 1, amplitude));
    }
}

#[test]
fn accepts_exactly_the_maximum_duration() {
    assert_eq!(
        transcode_file(build_wav(44_100, 1, 2, 0.5), MAX_DURATION, 16_000).unwrap().len(),
        100
    );
}

#[test]
fn names_the_cause_of_each_rejection() {
    let get_error = |file: Bytes| transcode_file(file, MAX_DURATION, 16_000).unwrap_err();
    assert_eq!(get_error(build_wav(8000, 1, 3, 0.5)), TranscodeError::TooLong(MAX_DURATION));
    assert_eq!(get_error(build_wav(8000, 1, 1, 0.0)), TranscodeError::Silent);
    assert_eq!(get_error(build_wav(8000, 1, 1, f32::NAN)), TranscodeError::Silent);
    assert_eq!(get_error(build_wav(8000, 1, 0, 0.5)), TranscodeError::Silent);
    assert_eq!(get_error(build_wav(4000, 1, 1, 0.5)), TranscodeError::SampleRate(4000));
    let size = MAX_FILE_SIZE + 1;
    assert_eq!(get_error(vec![0; size].into()), TranscodeError::TooLarge(size));
    for file in ["", "name,site\nAda,north\n"] {
        assert!(matches!(get_error(file.into()), TranscodeError::UnknownFormat));
    }
    let without_last_page = Bytes::from_static(include_bytes!("files/opus.opus"));
    let without_last_page = without_last_page.slice(..without_last_page.len() - 10);
    assert!(matches!(get_error(without_last_page), TranscodeError::Damaged(_)));
    for (name, file) in read_files() {
        if ["alaw.wav", "lossless.flac", "stereo.mp3"].contains(&name.as_str()) {
            let error = get_error(file.slice(..file.len() * 3 / 4));
            assert!(matches!(error, TranscodeError::Damaged(_)), "{name}: {error}");
        }
    }
}

#[test]
fn a_corrupted_file_gives_an_error_or_at_most_the_maximum_duration() {
    let mut rng = StdRng::seed_from_u64(1);
    for (name, file) in read_files() {
        for _ in 0..30 {
            let mut bytes = file.to_vec();
            for _ in 0..rng.random_range(1..4) {
                let end = if rng.random() { 100 } else { bytes.len() };
                bytes[rng.random_range(0..end)] = rng.random();
            }
            if let Ok(frames) = transcode_file(bytes.into(), MAX_DURATION, 16_000) {
                assert!((1..=100).contains(&frames.len()), "{name}");
            }
        }
    }
}
