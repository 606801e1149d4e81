//! The decoded delay of a frame that starts late, which the harness's tones cannot measure.

use std::time::Duration;

use quayvox_audio::*;

const LATE_INDEX: u64 = 20;
/// The tone gets loud at this capture time, inside the late frame.
const ONSET_MS: u64 = LATE_INDEX * 20 + 8;
const LIMIT_MS: u64 = 50;

/// Returns the delays, in ms, of the onset in the output and of the late frame's `play_time`.
fn measure_delays(lateness_ms: u64) -> (u64, u64) {
    let limit = Duration::from_millis(LIMIT_MS);
    let delay = DelayTarget { target: limit, limit, tolerance: Duration::ZERO };
    let mut encoder = Encoder::new(EncoderConfig::default()).unwrap();
    let mut playout = Playout::new(None);
    let late_arrival_ms =
        LIMIT_MS - CodecMode::Silk.get_pipeline_delay().as_millis() as u64 + lateness_ms;
    let get_arrival_ms =
        |index| index * 20 + if index == LATE_INDEX { late_arrival_ms } else { 24 };
    let frames = Vec::from_iter((0..30).map(|index: u64| {
        let samples = std::array::from_fn(|offset| {
            let time_ms = (index * 20) as f32 + offset as f32 / 48.0;
            (3.0 * time_ms).sin() * if time_ms < ONSET_MS as f32 { 0.01 } else { 0.4 }
        });
        Frame {
            tag: index,
            sequence: index as u32,
            capture_time: AudioTime::from_micros(index * 20_000),
            expiry_time: AudioTime::from_micros(u64::MAX),
            starts_burst: index == 0,
            ends_burst: false,
            payload: encoder.encode_frame(&samples).unwrap(),
        }
    }));
    let mut reported_ms = None;
    let onset_ms = (0..1000).find(|&now_ms| {
        for frame in frames.iter().filter(|frame| get_arrival_ms(frame.tag) == now_ms) {
            playout.insert_frame(frame.clone());
        }
        let block = Block { start_time: AudioTime::from_micros(now_ms * 1000), sample_count: 48 };
        let mut output = [0.0; 48];
        let record_frame = |frame: PlayedFrame<u64>| {
            if frame.tag == LATE_INDEX {
                reported_ms = Some(frame.play_time.as_micros() / 1000 - LATE_INDEX * 20);
            }
        };
        playout.render(block, delay, Some(&mut output), |_| true, record_frame);
        measure_peak(&output) > 0.1
    });
    (onset_ms.expect("the onset plays") - ONSET_MS, reported_ms.expect("the late frame plays"))
}

#[test]
fn a_late_frame_keeps_its_schedule_and_reports_its_late_start() {
    for lateness_ms in 4..=9 {
        let (decoded_ms, reported_ms) = measure_delays(lateness_ms);
        assert!(decoded_ms.abs_diff(LIMIT_MS) <= 2, "{lateness_ms} ms late: {decoded_ms} ms");
        assert_eq!(reported_ms, LIMIT_MS + lateness_ms);
    }
}

/// Plays 30 frames of a chirp in `mode`, of which one is `lateness_ms` late. Returns the output,
/// and the index and skipped milliseconds of each played frame.
fn play_chirp(mode: CodecMode, lateness_ms: u64) -> (Vec<f32>, Vec<(u64, u64)>) {
    let limit = Duration::from_millis(LIMIT_MS);
    let delay = DelayTarget { target: limit, limit, tolerance: Duration::ZERO };
    let (mut encoder, mut playout) = (Encoder::new(mode.into()).unwrap(), Playout::new(None));
    let due_ms = LIMIT_MS - mode.get_pipeline_delay().as_millis() as u64 - 1;
    let (mut output, mut played) = (vec![0.0; 48 * 700], Vec::new());
    let frames = Vec::from_iter((0..30).map(|index: u64| {
        Frame {
            tag: index,
            sequence: index as u32,
            capture_time: AudioTime::from_micros(index * 20_000),
            expiry_time: AudioTime::from_micros(u64::MAX),
            starts_burst: index == 0,
            ends_burst: index == 29,
            payload: (encoder.encode_frame(&std::array::from_fn(|offset| {
                let time_ms = (index * 20) as f32 + offset as f32 / 48.0;
                0.3 * (time_ms * (1.0 + time_ms / 500.0)).sin()
            })))
            .unwrap(),
        }
    }));
    for (now_ms, samples) in (0..).zip(output.chunks_mut(48)) {
        let has_arrived = |frame: &&Frame<u64>| {
            frame.tag * 20 + due_ms + lateness_ms * u64::from(frame.tag == LATE_INDEX) <= now_ms
        };
        // Each frame arrives again in each later block, and must still play only once.
        frames.iter().filter(has_arrived).for_each(|frame| _ = playout.insert_frame(frame.clone()));
        let block = Block { start_time: AudioTime::from_micros(now_ms * 1000), sample_count: 48 };
        let record_frame = |frame: PlayedFrame<u64>| {
            played.push((frame.tag, frame.skipped_duration.as_micros().div_ceil(1000) as u64));
        };
        playout.render(block, delay, Some(samples), |_| true, record_frame);
    }
    (output, played)
}

#[test]
fn the_rest_of_a_late_frame_equals_that_of_a_timely_one() {
    for mode in [CodecMode::Silk, CodecMode::Celt] {
        let (expected, _) = play_chirp(mode, 0);
        for lateness_ms in [1, 2, 5, 12, 19] {
            let (output, played) = play_chirp(mode, lateness_ms);
            let get_skipped_ms = |index| lateness_ms * u64::from(index == LATE_INDEX);
            assert_eq!(played, Vec::from_iter((0..30).map(|index| (index, get_skipped_ms(index)))));
            // The cross-fade from concealment takes 2.5 ms.
            let arrival_ms = LATE_INDEX * 20 + LIMIT_MS + lateness_ms;
            let start = 48 * (arrival_ms - mode.get_pipeline_delay().as_millis() as u64 + 2);
            let pairs = output.iter().zip(&expected).skip(start as usize);
            let error = pairs.map(|(left, right)| (left - right).abs()).fold(0.0, f32::max);
            assert!(error < 0.01, "{mode:?}, {lateness_ms} ms late: an error of {error}");
        }
    }
}

#[test]
fn a_frame_with_no_timely_part_never_plays() {
    for lateness_ms in [20, 21, 45] {
        let (_, played) = play_chirp(CodecMode::Silk, lateness_ms);
        let indexes = (0..30).filter(|index| *index != LATE_INDEX);
        assert_eq!(played, Vec::from_iter(indexes.map(|index| (index, 0))));
    }
}

#[test]
fn a_payload_names_its_mode() {
    for mode in [CodecMode::Silk, CodecMode::Celt] {
        let mut encoder = Encoder::new(mode.into()).unwrap();
        for amplitude in [0.0, 0.001, 1.0] {
            let samples = std::array::from_fn(|index| amplitude * (index as f32 / 9.0).sin());
            let payload = encoder.encode_frame(&samples).unwrap();
            assert_eq!(CodecMode::from_payload(payload.as_bytes()), mode);
        }
    }
}
