//! The code that runs in a device's callback. It never blocks or allocates.

use std::collections::VecDeque;
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cpal::{FromSample, Sample};
use quayvox_node::read_uptime;

use super::mixer::MixerState;
use super::report::{CallbackReport, decode_samples, encode_samples, get_max_datagram_size};
use crate::sound::downmix::Downmixer;

/// An output with no callback for this long is stalled: rendering for it stops, and the next
/// callback discards its stale samples.
pub const MAX_CALLBACK_INTERVAL: Duration = Duration::from_millis(100);

pub struct Callback {
    /// To the engine thread; non-blocking.
    socket: UnixDatagram,
    datagram: Vec<u8>,
    /// An output's samples that have been received, and not yet played.
    queue: VecDeque<f32>,
    channel_count: usize,
    downmixer: Downmixer,
    position: u64,
    last_output_uptime: Option<Duration>,
    /// Set by each callback, and cleared by the watchdog.
    pub has_run: Arc<AtomicBool>,
    mixer: Arc<MixerState>,
}

impl Callback {
    pub fn new(socket: UnixDatagram, config: &cpal::StreamConfig, mixer: Arc<MixerState>) -> Self {
        Self {
            socket,
            datagram: Vec::with_capacity(get_max_datagram_size(config.sample_rate)),
            queue: VecDeque::with_capacity(config.sample_rate as usize),
            channel_count: config.channels.into(),
            downmixer: Downmixer::default(),
            position: 0,
            last_output_uptime: None,
            has_run: Arc::default(),
            mixer,
        }
    }

    pub fn process_input<T: Sample>(&mut self, data: &[T], latency: Duration)
    where
        f32: FromSample<T>,
    {
        let (frames, gain) =
            (data.chunks_exact(self.channel_count), self.mixer.get_bypassed_gain());
        self.start_datagram(frames.len(), frames.len(), latency);
        let samples = frames.map(|frame| {
            let samples = frame.iter().map(|sample| sample.to_sample::<f32>());
            (gain * self.downmixer.mix_frame(samples)).clamp(-1.0, 1.0)
        });
        encode_samples(samples, &mut self.datagram);
        self.send_datagram();
    }

    pub fn process_output<T: Sample + FromSample<f32>>(
        &mut self,
        data: &mut [T],
        latency: Duration,
    ) {
        self.datagram.resize(self.datagram.capacity(), 0);
        while let Ok(size @ 1..) = self.socket.recv(&mut self.datagram) {
            self.queue.extend(decode_samples(&self.datagram[..size]));
        }
        let now = read_uptime();
        if self
            .last_output_uptime
            .replace(now)
            .is_some_and(|time| now - time > MAX_CALLBACK_INTERVAL)
        {
            self.position += self.queue.drain(..).len() as u64;
        }
        data.fill(T::EQUILIBRIUM);
        let (frames, gain) =
            (data.chunks_exact_mut(self.channel_count), self.mixer.get_bypassed_gain());
        let (sample_count, transferred_count) = (frames.len(), frames.len().min(self.queue.len()));
        for (frame, sample) in frames.zip(self.queue.drain(..transferred_count)) {
            frame.fill(T::from_sample((gain * sample).clamp(-1.0, 1.0)));
        }
        self.start_datagram(sample_count, transferred_count, latency);
        self.send_datagram();
    }

    fn start_datagram(&mut self, sample_count: usize, transferred_count: usize, latency: Duration) {
        let report = CallbackReport {
            uptime: read_uptime(),
            start_position: self.position,
            end_position: self.position + sample_count as u64,
            latency,
            next_position: self.position + transferred_count as u64,
            is_muted: self.mixer.is_muted.load(Relaxed),
        };
        self.position = report.next_position;
        self.datagram.clear();
        report.encode(&mut self.datagram);
    }

    fn send_datagram(&self) {
        // A full socket means that the engine thread is stalled; it resynchronizes from later reports.
        let _ = self.socket.send(&self.datagram);
        self.has_run.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a callback whose output has `samples` queued, and the engine thread's socket.
    fn create_stereo_callback(samples: &[f32]) -> (Callback, UnixDatagram) {
        let (socket, engine_socket) = UnixDatagram::pair().unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut datagram = Vec::new();
        encode_samples(samples.iter().copied(), &mut datagram);
        engine_socket.send(&datagram).unwrap();
        let buffer_size = cpal::BufferSize::Default;
        let config = cpal::StreamConfig { channels: 2, sample_rate: 48_000, buffer_size };
        (Callback::new(socket, &config, Arc::default()), engine_socket)
    }

    fn receive_report(socket: &UnixDatagram) -> (CallbackReport, Vec<f32>) {
        let mut buffer = [0; 100];
        let size = socket.recv(&mut buffer).unwrap();
        let (report, bytes) = CallbackReport::decode(&buffer[..size]).unwrap();
        (report, decode_samples(bytes).collect())
    }

    #[test]
    fn discards_queued_samples_after_an_output_stall() {
        let (mut callback, socket) = create_stereo_callback(&[0.5; 4]);
        callback.last_output_uptime = Some(read_uptime() - 2 * MAX_CALLBACK_INTERVAL);
        let mut output = [1i16; 4];
        callback.process_output(&mut output, Duration::ZERO);
        assert_eq!(output, [0; 4]);
        let (report, _) = receive_report(&socket);
        assert!(report.is_dropout() && callback.queue.is_empty());
        assert_eq!(report.next_position, 4);
    }

    #[test]
    fn converts_channels_and_reports_an_underrun_without_allocating() {
        let samples = [200.0 / 32768.0, -100.0 / 32768.0];
        let (mut callback, socket) = create_stereo_callback(&samples);
        let mut output = [1i16; 6];
        let allocations = allocation_counter::measure(|| {
            callback.process_input(&[100i16, 300, -50, -150], Duration::ZERO);
            callback.process_output(&mut output, Duration::ZERO);
        });
        assert_eq!(allocations.count_total, 0);
        assert_eq!(output, [200, 200, -100, -100, 0, 0]);
        let [input, output] = [(); 2].map(|()| receive_report(&socket));
        assert_eq!((input.0.is_dropout(), output.0.is_dropout()), (false, true));
        assert_eq!(input.1, samples);
    }
}
