//! The playout schedule and its PCM, driven by scripted arrivals of a 440 Hz tone.

use std::f32::consts::TAU;
use std::sync::LazyLock;
use std::time::Duration;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_audio::*;

const TONE_AMPLITUDE: f32 = 0.3;
const TONE_STEP: f32 = TAU * 440.0 / SAMPLE_RATE as f32;
const DELAY: DelayTarget = create_delay(45, 54);

/// 100 frames that loop without a phase step.
static TONE_PAYLOADS: LazyLock<Vec<Payload>> = LazyLock::new(|| {
    encode_frames(100, |index| TONE_AMPLITUDE * (TONE_STEP * (index % 1200) as f32).sin())
});

fn encode_frames(frame_count: usize, compute_sample: impl Fn(usize) -> f32) -> Vec<Payload> {
    let mut encoder = Encoder::new(EncoderConfig::default()).unwrap();
    (0..frame_count)
        .map(|frame| {
            std::array::from_fn(|index| compute_sample(frame * FRAME_SAMPLE_COUNT + index))
        })
        .map(|samples| encoder.encode_frame(&samples).unwrap())
        .collect()
}

const fn create_delay(target_ms: u64, limit_ms: u64) -> DelayTarget {
    DelayTarget {
        target: Duration::from_millis(target_ms),
        limit: Duration::from_millis(limit_ms),
        tolerance: Duration::ZERO,
    }
}

/// An arrival time in microseconds, and a frame tagged with its index.
type Arrival = (u64, Frame<usize>);

/// Returns one burst whose frames arrive 24 ms after capture, and whose sequence wraps.
fn create_burst(frame_count: usize, frame_period_micros: u64) -> Vec<Arrival> {
    let create_arrival = |index: usize| {
        let capture_micros = 1_234 + index as u64 * frame_period_micros;
        let frame = Frame {
            tag: index,
            sequence: (index as u32).wrapping_sub(15),
            capture_time: AudioTime::from_micros(capture_micros),
            expiry_time: AudioTime::from_micros(u64::MAX),
            starts_burst: index == 0,
            ends_burst: index == frame_count - 1,
            payload: TONE_PAYLOADS[index % TONE_PAYLOADS.len()],
        };
        (capture_micros + 24_000, frame)
    };
    (0..frame_count).map(create_arrival).collect()
}

#[derive(Clone, Copy)]
struct Listener {
    block_length: usize,
    decodes: bool,
    get_delay: fn(u64) -> DelayTarget,
    is_routed: fn(u64) -> bool,
    is_stalled: fn(u64) -> bool,
}

const LISTENER: Listener = Listener {
    block_length: 120,
    decodes: true,
    get_delay: |_| DELAY,
    is_routed: |_| true,
    is_stalled: |_| false,
};

#[derive(Default)]
struct Recording {
    indices: Vec<usize>,
    /// Of each frame's first played sample.
    delays_micros: Vec<u64>,
    partial_count: usize,
    samples: Vec<f32>,
}

impl Listener {
    fn play_arrivals(self, mut arrivals: Vec<Arrival>) -> Recording {
        arrivals.sort_by_key(|(time, _)| std::cmp::Reverse(*time));
        let block_micros = convert_samples_to_duration(self.block_length).as_micros() as u64;
        let mut playout = Playout::new(None);
        let mut recording = Recording::default();
        for now in (0..arrivals[0].0 + 500_000).step_by(block_micros as usize) {
            while let Some((_, frame)) = arrivals.pop_if(|(time, _)| *time <= now) {
                playout.insert_frame(frame);
            }
            let delay = (self.get_delay)(now);
            let is_due = playout
                .get_next_due_time(delay)
                .is_some_and(|due| due.as_micros() < now + block_micros);
            if (self.is_stalled)(now) || !(self.decodes || is_due) {
                continue;
            }
            let mut output = vec![0.0; if self.decodes { self.block_length } else { 0 }];
            playout.render(
                Block { start_time: AudioTime::from_micros(now), sample_count: self.block_length },
                delay,
                self.decodes.then_some(&mut output),
                |_| (self.is_routed)(now),
                |frame| {
                    recording.indices.push(frame.tag);
                    let first_capture_time = frame.capture_time + frame.skipped_duration;
                    let delay_micros = frame.play_time.as_micros() - first_capture_time.as_micros();
                    recording.delays_micros.push(delay_micros);
                    recording.partial_count += usize::from(!frame.skipped_duration.is_zero());
                },
            );
            recording.samples.extend(output);
        }
        recording
    }
}

impl Recording {
    /// A click is a step between samples well above the tone's own greatest step.
    #[track_caller]
    fn assert_no_clicks(&self) {
        for (index, pair) in self.samples.windows(2).enumerate() {
            let step = (pair[1] - pair[0]).abs();
            assert!(step < 2.0 * TONE_AMPLITUDE * TONE_STEP, "step of {step} at sample {index}");
        }
        assert!(measure_peak(&self.samples) > TONE_AMPLITUDE / 2.0);
    }

    /// Asserts that each frame plays once, in order and without a click, and from index 5 on
    /// within 0.5% of the nominal rate.
    #[track_caller]
    fn assert_only_resampled(&self, frame_count: usize) {
        assert_eq!((&self.indices, self.partial_count), (&Vec::from_iter(0..frame_count), 0));
        let mut delay_changes = self.delays_micros[5..].windows(2);
        assert_eq!(delay_changes.find(|pair| pair[0].abs_diff(pair[1]) > 101), None);
        self.assert_no_clicks();
    }

    fn list_missing_indices(&self, frame_count: usize) -> Vec<usize> {
        (0..frame_count).filter(|index| self.indices.binary_search(index).is_err()).collect()
    }
}

#[test]
fn plays_at_the_target_delay_for_any_block_length() {
    for block_length in [6, 120, 480, 1026] {
        let recording = Listener { block_length, get_delay: |_| create_delay(55, 60), ..LISTENER }
            .play_arrivals(create_burst(30, 20_000));
        assert_eq!(recording.indices.len(), 30);
        assert!(recording.delays_micros.iter().all(|delay| delay.abs_diff(55_000) <= 2));
        recording.assert_no_clicks();
    }
}

#[test]
fn reported_play_time_matches_the_pcm() {
    let compute_chirp =
        |index: usize| 0.3 * (0.1 * index as f32 + 1e-5 * (index * index) as f32).sin();
    let mut arrivals = create_burst(20, 20_000);
    for ((_, frame), payload) in arrivals.iter_mut().zip(encode_frames(20, compute_chirp)) {
        frame.payload = payload;
    }
    let samples = LISTENER.play_arrivals(arrivals).samples;
    let chirp: Vec<f32> = (0..15_000).map(compute_chirp).collect();
    let correlate =
        |lag: &usize| chirp.iter().zip(&samples[*lag..]).map(|(a, b)| a * b).sum::<f32>() as i64;
    let lag = (1_500..3_000).max_by_key(correlate).unwrap();
    let expected_lag = (1_234 + 45_000) * 48 / 1000;
    assert!(lag.abs_diff(expected_lag) <= 5, "lag {lag}, expected {expected_lag}");
}

#[test]
fn corrects_drift_without_dropping_or_repeating_frames() {
    for frame_period_micros in [19_994, 20_006] {
        let recording = Listener { decodes: false, ..LISTENER }
            .play_arrivals(create_burst(30_000, frame_period_micros));
        assert!(recording.indices.iter().copied().eq(0..30_000));
        assert!(recording.delays_micros.iter().all(|delay| delay.abs_diff(45_000) < 100));
    }
}

#[test]
fn resamples_at_the_greatest_rate_without_clicks() {
    for frame_period_micros in [19_910, 20_090] {
        let recording = LISTENER.play_arrivals(create_burst(100, frame_period_micros));
        assert_eq!(recording.indices.len(), 100);
        recording.assert_no_clicks();
    }
}

#[test]
fn plays_a_delayed_frame_inside_the_limit_and_returns_to_the_target() {
    let mut arrivals = create_burst(700, 20_000);
    arrivals[5].0 += 18_000;
    let recording = LISTENER.play_arrivals(arrivals);
    recording.assert_only_resampled(700);
    let delays = &recording.delays_micros;
    assert!(delays.iter().all(|delay| (44_998..=54_000).contains(delay)));
    assert!(delays[5] >= 48_000);
    // The excess delay decreases by at least 0.05% of each frame's duration, which is 10 µs.
    for (frame_count, delay) in (0..).zip(&delays[5..]) {
        let max_delay = (delays[5] + 2 - 10 * frame_count).max(45_099);
        assert!(*delay <= max_delay, "delay {delay} > {max_delay} after {frame_count} frames");
    }
}

#[test]
fn removes_an_excess_delay_above_15_ms_within_100_frames() {
    let get_delay = |now| create_delay(if now < 200_000 { 65 } else { 45 }, 140);
    let recording = Listener { get_delay, ..LISTENER }.play_arrivals(create_burst(100, 20_000));
    recording.assert_only_resampled(100);
    assert!(recording.delays_micros[5] > 64_900);
    assert!(recording.delays_micros[99] < 60_100);
}

#[test]
fn plays_the_rest_of_a_frame_that_arrives_after_the_limit() {
    let mut arrivals = create_burst(30, 20_000);
    arrivals[15].0 += 26_000;
    let recording = LISTENER.play_arrivals(arrivals);
    assert_eq!((recording.list_missing_indices(30), recording.partial_count), (vec![], 1));
    assert!(recording.delays_micros.iter().all(|delay| *delay <= 54_000));
    recording.assert_no_clicks();
}

#[test]
fn conceals_a_frame_that_arrives_after_its_successors_start() {
    for lateness_micros in [36_000, 60_000] {
        let mut arrivals = create_burst(30, 20_000);
        arrivals[15].0 += lateness_micros;
        let recording = LISTENER.play_arrivals(arrivals);
        assert_eq!(recording.list_missing_indices(30), [15]);
        assert!(recording.delays_micros.iter().all(|delay| delay.abs_diff(45_000) <= 2));
        assert!(measure_rms(&recording.samples[345 * 48..360 * 48]) > 0.05);
        recording.assert_no_clicks();
    }
}

#[test]
fn resumes_at_the_target_after_long_losses() {
    for lost_count in [3, 128, 1025] {
        let mut arrivals = create_burst(lost_count + 20, 20_000);
        arrivals.drain(10..10 + lost_count);
        let recording = LISTENER.play_arrivals(arrivals);
        assert_eq!(recording.indices.len(), 20);
        assert!(recording.delays_micros.iter().all(|delay| delay.abs_diff(45_000) <= 2));
        recording.assert_no_clicks();
    }
}

#[test]
fn drops_the_backlog_after_a_stall_of_the_listener() {
    let listener = Listener { is_stalled: |now| (200_000..600_000).contains(&now), ..LISTENER };
    let recording = listener.play_arrivals(create_burst(60, 20_000));
    assert_eq!((recording.list_missing_indices(60).len(), recording.partial_count), (18, 1));
    assert!(recording.delays_micros.iter().all(|delay| *delay <= 54_000));
}

#[test]
fn follows_a_raised_and_a_lowered_target_without_clicks() {
    let get_delay =
        |now| if (200_000..600_000).contains(&now) { create_delay(150, 150) } else { DELAY };
    let recording = Listener { get_delay, ..LISTENER }.play_arrivals(create_burst(100, 20_000));
    assert!(recording.delays_micros.iter().any(|delay| delay.abs_diff(150_000) < 3_000));
    assert!(*recording.delays_micros.last().unwrap() <= 54_000);
    let missing_indices = recording.list_missing_indices(100);
    assert!(
        missing_indices.len() <= 6 && missing_indices.windows(2).all(|pair| pair[1] - pair[0] > 2)
    );
    recording.assert_no_clicks();
}

#[test]
fn stops_at_the_first_block_that_fails_the_gate() {
    let recording = Listener { is_routed: |now| now < 210_000, ..LISTENER }
        .play_arrivals(create_burst(30, 20_000));
    assert!(measure_rms(&recording.samples[200 * 48..210 * 48]) > 0.1);
    assert_eq!(measure_peak(&recording.samples[210 * 48..]), 0.0);
}

#[test]
fn holds_a_frame_until_the_gate_passes_it() {
    let recording = Listener { is_routed: |now| now >= 45_000, ..LISTENER }
        .play_arrivals(create_burst(10, 20_000));
    assert_eq!(recording.indices.len(), 10);
}

#[test]
fn distinguishes_late_frames_from_duplicates_and_bounds_the_queue() {
    let arrivals = create_burst(40, 20_000);
    let get_frame = |index: usize| arrivals[index].1.clone();
    let mut playout = Playout::new(None);
    assert_eq!(playout.insert_frame(get_frame(1)), InsertOutcome::Queued);
    assert_eq!(playout.insert_frame(get_frame(1)), InsertOutcome::Duplicate);
    let block = Block { start_time: AudioTime::default(), sample_count: 4800 };
    playout.render(block, DELAY, None, |_| true, |_| {});
    let outcomes = [1, 0, 0].map(|index| playout.insert_frame(get_frame(index)));
    assert_eq!(outcomes, [InsertOutcome::Duplicate, InsertOutcome::Late, InsertOutcome::Duplicate]);
    let outcomes: Vec<_> = (2..35).map(|index| playout.insert_frame(get_frame(index))).collect();
    assert_eq!(outcomes[31..], [InsertOutcome::Queued, InsertOutcome::QueueFull]);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn schedule_is_ordered_and_independent_of_decoding(
        copy_delays in prop::collection::vec(prop::collection::vec(0..50_000u64, 0..3), 80),
    ) {
        let mut arrivals = Vec::new();
        for ((time, frame), delays) in create_burst(80, 20_003).into_iter().zip(copy_delays) {
            arrivals.extend(delays.into_iter().map(|delay| (time + delay, frame.clone())));
        }
        let decoded = LISTENER.play_arrivals(arrivals.clone());
        let skipped = Listener { decodes: false, ..LISTENER }.play_arrivals(arrivals);
        prop_assert!(decoded.indices.is_sorted_by(|left, right| left < right));
        prop_assert_eq!(decoded.indices, skipped.indices);
        for (decoded_delay, skipped_delay) in decoded.delays_micros.into_iter().zip(skipped.delays_micros) {
            prop_assert!(decoded_delay.abs_diff(skipped_delay) <= 2 && decoded_delay <= 54_001);
        }
    }

    #[test]
    fn arbitrary_payloads_give_finite_samples(
        payloads in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..=MAX_ENCODED_FRAME_SIZE), 10),
    ) {
        let mut arrivals = create_burst(10, 20_000);
        for ((_, frame), bytes) in arrivals.iter_mut().zip(payloads) {
            frame.payload = Payload::from_bytes(&bytes).unwrap();
        }
        prop_assert!(LISTENER.play_arrivals(arrivals).samples.iter().all(|sample| sample.is_finite()));
    }
}

#[test]
fn a_frame_never_plays_after_its_own_expiry_time() {
    let mut arrivals = create_burst(30, 20_000);
    for index in [0, 10] {
        let (_, frame) = &mut arrivals[index];
        frame.expiry_time = frame.capture_time + (DELAY.target - Duration::from_millis(1));
    }
    assert_eq!(LISTENER.play_arrivals(arrivals).list_missing_indices(30), [0, 10]);
}
