//! The code that runs in a device's callback. It never locks or allocates.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use cpal::{FromSample, Sample};
use quayvox_node::{Clock, Waker};
use quayvox_protocol::time::LocalTime;
use rtrb::{Consumer, Producer};

use super::mixer::MixerState;
use crate::sound::downmix::Downmixer;

/// An output with no callback for this long is stalled: rendering into its ring stops, and the
/// next callback discards the ring's stale samples.
pub const MAX_CALLBACK_INTERVAL: Duration = Duration::from_millis(100);

/// The timing of one callback. Positions count mono samples through the ring, at the device's rate.
#[derive(Clone, Copy, Debug)]
pub struct CallbackReport {
    pub time: LocalTime,
    pub start_position: u64,
    /// The start position plus the number of samples that the device offered or requested.
    pub end_position: u64,
    /// The device's own figure for the time between the callback and its first sample's sound.
    pub latency: Duration,
    /// The start position of the next callback.
    pub next_position: u64,
}

impl CallbackReport {
    /// Returns whether the ring was too full for an input, or too empty for an output.
    pub fn is_dropout(&self) -> bool {
        self.next_position < self.end_position
    }
}

pub struct Callback {
    pub clock: Clock,
    pub waker: Waker,
    /// An input wakes the engine thread once `position` has reached this value.
    pub wake_position: Arc<AtomicU64>,
    pub channel_count: usize,
    pub downmixer: Downmixer,
    pub position: u64,
    pub last_output_time: Option<LocalTime>,
    pub reports: Producer<CallbackReport>,
    /// Set by each callback, and cleared by the supervisor.
    pub has_run: Arc<AtomicBool>,
    pub mixer: Arc<MixerState>,
}

impl Callback {
    pub fn process_input<T: Sample>(
        &mut self,
        data: &[T],
        latency: Duration,
        ring: &mut Producer<f32>,
    ) where
        f32: FromSample<T>,
    {
        let (frames, gain) =
            (data.chunks_exact(self.channel_count), self.mixer.get_bypassed_gain());
        let samples = frames.map(|frame| {
            let samples = frame.iter().map(|sample| sample.to_sample::<f32>());
            (gain * self.downmixer.mix_frame(samples)).clamp(-1.0, 1.0)
        });
        let transferred_count = samples.map_while(|sample| ring.push(sample).ok()).count();
        self.send_report(data.len() / self.channel_count, transferred_count, latency);
        if self.position >= self.wake_position.load(Ordering::Relaxed) {
            self.waker.wake();
        }
    }

    pub fn process_output<T: Sample + FromSample<f32>>(
        &mut self,
        data: &mut [T],
        latency: Duration,
        ring: &mut Consumer<f32>,
    ) {
        let now = self.clock.now();
        if self.last_output_time.replace(now).is_some_and(|time| now - time > MAX_CALLBACK_INTERVAL)
        {
            self.position += (0..ring.slots()).map_while(|_| ring.pop().ok()).count() as u64;
        }
        data.fill(T::EQUILIBRIUM);
        let (mut transferred_count, gain) = (0, self.mixer.get_bypassed_gain());
        for frame in data.chunks_exact_mut(self.channel_count) {
            let Ok(sample) = ring.pop() else { break };
            frame.fill(T::from_sample((gain * sample).clamp(-1.0, 1.0)));
            transferred_count += 1;
        }
        self.send_report(data.len() / self.channel_count, transferred_count, latency);
    }

    fn send_report(&mut self, sample_count: usize, transferred_count: usize, latency: Duration) {
        // A full ring means that the engine thread is stalled; it resynchronizes from later reports.
        let _ = self.reports.push(CallbackReport {
            time: self.clock.now(),
            start_position: self.position,
            end_position: self.position + sample_count as u64,
            latency,
            next_position: self.position + transferred_count as u64,
        });
        self.position += transferred_count as u64;
        self.has_run.store(true, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use rtrb::RingBuffer;

    use super::*;

    fn create_stereo_callback() -> (Callback, Consumer<CallbackReport>) {
        let (reports, report_consumer) = RingBuffer::new(4);
        let callback = Callback {
            clock: Clock::new(),
            waker: Waker::new().unwrap(),
            wake_position: Arc::default(),
            channel_count: 2,
            downmixer: Downmixer::default(),
            position: 0,
            last_output_time: None,
            reports,
            has_run: Arc::default(),
            mixer: Arc::default(),
        };
        (callback, report_consumer)
    }

    #[test]
    fn discards_queued_samples_after_an_output_stall() {
        let (mut callback, mut reports) = create_stereo_callback();
        let (mut producer, mut consumer) = RingBuffer::new(4);
        (0..4).for_each(|_| producer.push(0.5).unwrap());
        callback.last_output_time = Some(callback.clock.now() - 2 * MAX_CALLBACK_INTERVAL);
        let mut output = [1i16; 4];
        callback.process_output(&mut output, Duration::ZERO, &mut consumer);
        assert_eq!(output, [0; 4]);
        let report = reports.pop().unwrap();
        assert!(report.is_dropout() && consumer.is_empty());
        assert_eq!(report.next_position, 4);
    }

    #[test]
    fn converts_channels_and_reports_an_underrun_without_allocating() {
        let (mut callback, mut report_consumer) = create_stereo_callback();
        let (mut producer, mut consumer) = RingBuffer::new(4);
        let mut output = [1i16; 6];
        let allocations = allocation_counter::measure(|| {
            callback.process_input(&[100i16, 300, -50, -150], Duration::ZERO, &mut producer);
            callback.process_output(&mut output, Duration::ZERO, &mut consumer);
        });
        assert_eq!(allocations.count_total, 0);
        assert_eq!(output, [200, 200, -100, -100, 0, 0]);
        assert_eq!([(); 2].map(|()| report_consumer.pop().unwrap().is_dropout()), [false, true]);
    }
}
