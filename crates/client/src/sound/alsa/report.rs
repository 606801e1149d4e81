//! The datagrams between a stream's process and the engine thread. Both run one program, so
//! numbers have the native byte order.

use std::time::Duration;

/// Starts each datagram of a callback. A microphone's samples follow it. Positions count mono
/// samples, at the device's rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CallbackReport {
    /// See `read_uptime`.
    pub uptime: Duration,
    pub start_position: u64,
    /// The start position plus the number of samples that the device offered or requested.
    pub end_position: u64,
    /// The device's own figure for the time between the callback and its first sample's sound.
    pub latency: Duration,
    /// The start position of the next callback.
    pub next_position: u64,
    pub is_muted: bool,
}

impl CallbackReport {
    /// Returns whether an output had too few samples.
    pub fn is_dropout(&self) -> bool {
        self.next_position < self.end_position
    }

    pub fn encode(&self, datagram: &mut Vec<u8>) {
        let [uptime, latency] = [self.uptime, self.latency].map(|time| time.as_nanos() as u64);
        let Self { start_position, end_position, next_position, is_muted, .. } = *self;
        let fields =
            [uptime, start_position, end_position, latency, next_position, is_muted.into()];
        datagram.extend(fields.into_iter().flat_map(u64::to_ne_bytes));
    }

    /// Returns the report and the bytes after it.
    pub fn decode(datagram: &[u8]) -> Option<(Self, &[u8])> {
        let fields = datagram.as_chunks().0.first_chunk::<6>()?;
        let [uptime, start_position, end_position, latency, next_position, is_muted] =
            fields.map(u64::from_ne_bytes);
        let [uptime, latency] = [uptime, latency].map(Duration::from_nanos);
        let is_muted = is_muted != 0;
        let report =
            Self { uptime, start_position, end_position, latency, next_position, is_muted };
        Some((report, &datagram[size_of_val(fields)..]))
    }
}

/// Returns the size of a buffer for any datagram: a report, and 250 ms of samples.
pub fn get_max_datagram_size(sample_rate: u32) -> usize {
    size_of::<CallbackReport>() + sample_rate as usize / 4 * size_of::<f32>()
}

pub fn encode_samples(samples: impl Iterator<Item = f32>, datagram: &mut Vec<u8>) {
    datagram.extend(samples.flat_map(f32::to_ne_bytes));
}

pub fn decode_samples(bytes: &[u8]) -> impl Iterator<Item = f32> {
    bytes.as_chunks().0.iter().copied().map(f32::from_ne_bytes)
}
