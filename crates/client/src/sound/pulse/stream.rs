//! The non-blocking connection of one open stream.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{bail, ensure};
use pulseaudio::protocol::{self, Command, DESCRIPTOR_SIZE};
use quayvox_protocol::time::LocalTime;

use super::monitor::StreamHealth;
use crate::sound::device::Direction;

/// Streams are `f32` at the engine's rate; the server converts.
pub const SAMPLE_SIZE: usize = size_of::<f32>();
const COMMAND_CHANNEL: u32 = u32::MAX;
/// Holds 1.3 s of mono samples, and four times the server's largest message.
const RECEIVE_BUFFER_SIZE: usize = 256 * 1024;
const TIMING_INTERVAL: Duration = Duration::from_millis(100);
/// After this long the stream is closed, which discards the audio queued for a stalled server.
const TIMING_TIMEOUT: Duration = Duration::from_millis(150);

#[derive(Clone)]
pub struct StreamDescription {
    pub device_name: String,
    pub direction: Direction,
    pub version: u16,
    /// Identifies the stream within its connection.
    pub channel: u32,
    /// The number of interleaved samples at each position.
    pub channel_count: usize,
    pub period_length: usize,
    /// The latency that the server configured on the device.
    pub buffer_duration: Duration,
    /// The part of the device's latency that the server's timings omit.
    pub unreported_latency: Duration,
}

/// At `time`, the device had transferred `position` samples, and the next one's sound was
/// `latency` away.
#[derive(Clone, Copy)]
pub struct Timing {
    pub time: LocalTime,
    pub position: u64,
    pub latency: Duration,
}

pub enum Message<'a> {
    Samples(&'a [[u8; SAMPLE_SIZE]]),
    Timing(Timing),
    Underrun,
}

pub struct PulseStream {
    pub description: StreamDescription,
    pub health: Arc<StreamHealth>,
    socket: UnixStream,
    receive_buffer: Vec<u8>,
    received_size: usize,
    send_buffer: Vec<u8>,
    timing_requested_at: LocalTime,
    awaits_timing: bool,
}

impl PulseStream {
    pub fn new(
        socket: UnixStream,
        description: StreamDescription,
        health: Arc<StreamHealth>,
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        Ok(Self {
            description,
            health,
            socket,
            receive_buffer: vec![0; RECEIVE_BUFFER_SIZE],
            received_size: 0,
            send_buffer: Vec::new(),
            timing_requested_at: LocalTime::default(),
            awaits_timing: false,
        })
    }

    /// Returns whether a timing is outstanding, or due to be requested.
    pub fn needs_timing(&self, now: LocalTime) -> bool {
        self.awaits_timing || now - self.timing_requested_at >= TIMING_INTERVAL
    }

    /// Passes each received message to `handle_message`, and requests the next timing when due.
    pub fn exchange_messages(
        &mut self,
        now: LocalTime,
        mut handle_message: impl FnMut(Message),
    ) -> anyhow::Result<()> {
        match self.socket.read(&mut self.receive_buffer[self.received_size..]) {
            Ok(0) => bail!("the server closed the connection"),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => self.received_size += result?,
        }
        let mut bytes = &self.receive_buffer[..self.received_size];
        while let Some(mut header) = bytes.get(..DESCRIPTOR_SIZE) {
            let descriptor = protocol::read_descriptor(&mut header)?;
            let size = DESCRIPTOR_SIZE.saturating_add(descriptor.length as usize);
            let Some(message) = bytes.split_off(..size) else { break };
            if descriptor.channel != COMMAND_CHANNEL {
                handle_message(Message::Samples(message[DESCRIPTOR_SIZE..].as_chunks().0));
                continue;
            }
            match protocol::read_command_message(&mut &*message, self.description.version) {
                Ok((_, Command::Reply)) => {
                    self.awaits_timing = false;
                    handle_message(Message::Timing(self.parse_timing(message)?));
                }
                Ok((_, Command::Underflow(_))) => handle_message(Message::Underrun),
                Ok((
                    _,
                    Command::Error(_)
                    | Command::PlaybackStreamKilled(_)
                    | Command::RecordStreamKilled(_),
                )) => bail!("the server ended the stream"),
                _ => {}
            }
        }
        let remaining_size = bytes.len();
        self.receive_buffer.copy_within(self.received_size - remaining_size..self.received_size, 0);
        self.received_size = remaining_size;
        self.request_timing(now)
    }

    fn parse_timing(&self, mut message: &[u8]) -> anyhow::Result<Timing> {
        // A playback stream's reply starts with the same fields.
        let (_, reply): (_, protocol::RecordLatency) =
            protocol::read_reply_message(&mut message, self.description.version)?;
        let (offset, latency_micros) = match self.description.direction {
            Direction::Input => (reply.write_offset, reply.source_usec),
            Direction::Output => (reply.read_offset, reply.sink_usec),
        };
        let request_delay = reply.remote_time.duration_since(reply.local_time).unwrap_or_default();
        Ok(Timing {
            time: self.timing_requested_at + request_delay.min(TIMING_TIMEOUT),
            position: offset.max(0) as u64 / (SAMPLE_SIZE * self.description.channel_count) as u64,
            latency: Duration::from_micros(u32::try_from(latency_micros)?.into())
                + self.description.unreported_latency,
        })
    }

    fn request_timing(&mut self, now: LocalTime) -> anyhow::Result<()> {
        let elapsed = now - self.timing_requested_at;
        if self.awaits_timing {
            ensure!(elapsed < TIMING_TIMEOUT, "the server did not reply within {TIMING_TIMEOUT:?}");
        } else if self.needs_timing(now) {
            (self.timing_requested_at, self.awaits_timing) = (now, true);
            let StreamDescription { direction, version, channel, .. } = self.description;
            let parameters = protocol::LatencyParams { channel, now: SystemTime::now() };
            let command = match direction {
                Direction::Input => Command::GetRecordLatency(parameters),
                Direction::Output => Command::GetPlaybackLatency(parameters),
            };
            self.send_buffer.clear();
            protocol::write_command_message(&mut self.send_buffer, 0, &command, version)?;
            self.socket.write_all(&self.send_buffer)?;
        }
        Ok(())
    }

    /// Writes `samples` after a gap of `skipped_count` samples.
    pub fn write_samples(&mut self, skipped_count: u64, samples: &[f32]) -> anyhow::Result<()> {
        let descriptor = protocol::Descriptor {
            length: size_of_val(samples) as u32,
            channel: self.description.channel,
            offset: skipped_count * SAMPLE_SIZE as u64,
            flags: protocol::DescriptorFlags::empty(),
        };
        self.send_buffer.clear();
        protocol::write_descriptor(&mut self.send_buffer, &descriptor)?;
        self.send_buffer.extend(samples.iter().flat_map(|sample| sample.to_le_bytes()));
        Ok(self.socket.write_all(&self.send_buffer)?)
    }
}

impl AsFd for PulseStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn create_stream() -> (PulseStream, UnixStream) {
        let (socket, server) = UnixStream::pair().unwrap();
        let description = StreamDescription {
            device_name: String::new(),
            direction: Direction::Input,
            version: protocol::MAX_VERSION,
            channel: 0,
            channel_count: 1,
            period_length: 240,
            buffer_duration: Duration::ZERO,
            unreported_latency: Duration::from_millis(5),
        };
        (PulseStream::new(socket, description, Arc::default()).unwrap(), server)
    }

    #[test]
    fn fails_when_the_server_does_not_reply() {
        let (mut stream, _server) = create_stream();
        stream.exchange_messages(LocalTime::MIN_START, |_| {}).unwrap();
        assert!(stream.exchange_messages(LocalTime::MIN_START + TIMING_TIMEOUT, |_| {}).is_err());
    }

    #[test]
    fn adds_the_unreported_latency_to_a_timing() {
        let reply = protocol::RecordLatency {
            sink_usec: 0,
            source_usec: 2000,
            playing: true,
            local_time: SystemTime::UNIX_EPOCH,
            remote_time: SystemTime::UNIX_EPOCH,
            write_offset: 0,
            read_offset: 0,
        };
        let mut message = Vec::new();
        protocol::write_reply_message(&mut message, 0, &reply, protocol::MAX_VERSION).unwrap();
        let timing = create_stream().0.parse_timing(&message).unwrap();
        assert_eq!(timing.latency, Duration::from_millis(7));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn reassembles_samples_from_any_fragmentation(blocks: [Vec<[u8; SAMPLE_SIZE]>; 3], fragment_size in 1..200usize) {
            let (mut stream, mut server) = create_stream();
            let (mut bytes, mut received) = (Vec::new(), Vec::new());
            for block in &blocks {
                protocol::write_memblock(&mut bytes, 0, block.as_flattened(), 0).unwrap();
            }
            for fragment in bytes.chunks(fragment_size) {
                server.write_all(fragment).unwrap();
                let handle_message = |message: Message| if let Message::Samples(samples) = message { received.extend_from_slice(samples) };
                stream.exchange_messages(LocalTime::MIN_START, handle_message).unwrap();
            }
            prop_assert_eq!(received, blocks.concat());
        }
    }
}
