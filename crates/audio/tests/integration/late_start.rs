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
    let delay = DelayTarget { target: limit, limit, grace: Duration::from_millis(10) };
    let mut encoder = Encoder::new(EncoderConfig::default()).unwrap();
    let mut playout = Playout::new(CodecMode::Silk, None);
    let late_arrival_ms = LIMIT_MS - playout.get_pipeline_delay().as_millis() as u64 + lateness_ms;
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
