//! Orders one RTP stream's packets, decodes them when they are due, and conceals the gaps.
//!
//! A *position* counts decoded samples on the sender's timeline. A packet that arrives after its
//! turn still plays if only concealment has played since, which raises the delay. Excess delay is
//! removed by skipping quiet packets, and by the playback rate.

use std::collections::VecDeque;

use quayvox_audio::measure_rms;
use quayvox_protocol::time::LocalTime;

use super::codec::Decoder;
use super::concealer::MAX_CONCEALMENT_MILLIS;
use super::delay_estimator::DelayEstimator;
use super::{Codec, DropReason, MediaError};

const MAX_PACKET_COUNT: usize = 64;
const MAX_RATE_DEVIATION: f64 = 0.005;
/// The time constant of drift correction. A drift of 500 ppm leaves a steady error of 1 ms.
const CORRECTION_SECONDS: f64 = 2.0;
/// With more excess delay, packets with speech are skipped too.
const MAX_EXCESS_SECONDS: f64 = 0.15;
/// -40 dBFS.
const QUIET_RMS: f32 = 0.01;
/// If all packets are late for this long, the sender's timestamps have stepped back.
const RESTART_SECONDS: f64 = 0.06;

struct Packet {
    position: i64,
    sample_count: usize,
    payload: Vec<u8>,
}

/// The latest accepted packet.
struct Reference {
    /// Its RTP timestamp, extended to 64 bits.
    timestamp: i64,
    arrival_time: f64,
}

pub(super) struct JitterBuffer {
    codec: Codec,
    decoder: Decoder,
    estimator: DelayEstimator,
    reference: Option<Reference>,
    packets: VecDeque<Packet>,
    spare_payloads: Vec<Vec<u8>>,
    /// Decoded or concealed, and not yet read.
    samples: Vec<f32>,
    /// The position after `samples`; `None` while no stream plays.
    position: Option<i64>,
    /// The position after the latest decoded packet.
    decoded_position: i64,
    pub concealed_sample_count: u64,
    pub skipped_packet_count: u64,
}

fn convert_to_seconds(time: LocalTime) -> f64 {
    time.as_micros() as f64 / 1e6
}

impl JitterBuffer {
    pub fn new(codec: Codec) -> Result<Self, MediaError> {
        Ok(Self {
            codec,
            decoder: Decoder::new(codec)?,
            estimator: DelayEstimator::default(),
            reference: None,
            packets: VecDeque::new(),
            spare_payloads: Vec::new(),
            samples: Vec::new(),
            position: None,
            decoded_position: i64::MIN,
            concealed_sample_count: 0,
            skipped_packet_count: 0,
        })
    }

    /// Discards the timeline, so that the next packet starts a new one.
    pub fn restart_stream(&mut self) {
        self.estimator = DelayEstimator::default();
        self.packets.clear();
        self.samples.clear();
        (self.reference, self.position, self.decoded_position) = (None, None, i64::MIN);
    }

    pub fn insert_packet(
        &mut self,
        arrival: LocalTime,
        rtp_timestamp: u32,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let sample_count = self.decoder.count_samples(bytes).ok_or(DropReason::Malformed)?;
        let arrival_time = convert_to_seconds(arrival);
        let timestamp = self.reference.as_ref().map_or(rtp_timestamp.into(), |reference| {
            let offset = rtp_timestamp.wrapping_sub(reference.timestamp as u32) as i32;
            reference.timestamp + i64::from(offset)
        });
        let position = (i128::from(timestamp) * i128::from(self.codec.get_sample_rate()))
            .div_euclid(self.codec.get_clock_rate().into()) as i64;
        let transit = arrival_time - self.convert_position(position);
        // Some senders' timestamps advance by slightly less than their packets.
        if position + sample_count as i64 / 2 < self.decoded_position {
            let accepted_at = self.reference.as_ref().map_or(0.0, |latest| latest.arrival_time);
            if arrival_time - accepted_at < RESTART_SECONDS || self.position.is_some() {
                // A reordered packet shows the delay that is needed; a stale one shows nothing.
                if transit - self.estimator.get_target() < RESTART_SECONDS {
                    self.estimator.record_transit(arrival_time, transit);
                }
                return Err(DropReason::Late);
            }
            self.restart_stream();
            return self.insert_packet(arrival, rtp_timestamp, bytes);
        }
        let Err(index) = self.packets.binary_search_by_key(&position, |packet| packet.position)
        else {
            return Err(DropReason::Duplicate);
        };
        self.reference = Some(Reference { timestamp, arrival_time });
        self.estimator.record_transit(arrival_time, transit);
        let mut payload = self.spare_payloads.pop().unwrap_or_default();
        bytes.clone_into(&mut payload);
        self.packets.insert(index, Packet { position, sample_count, payload });
        if self.packets.len() > MAX_PACKET_COUNT {
            self.packets.pop_front();
            self.skipped_packet_count += 1;
        }
        Ok(())
    }

    fn convert_position(&self, position: i64) -> f64 {
        position as f64 / f64::from(self.codec.get_sample_rate())
    }

    /// Returns the seconds by which a read that ends at `end_position` is later than its target.
    fn compute_excess(&self, now: LocalTime, end_position: i64) -> f64 {
        convert_to_seconds(now) - self.convert_position(end_position) - self.estimator.get_target()
    }

    /// Returns the playback rate, relative to the nominal one, for a read of about `sample_count`.
    pub fn compute_rate(&self, now: LocalTime, sample_count: usize) -> f64 {
        let excess = self.position.map_or(0.0, |position| {
            self.compute_excess(now, position - self.samples.len() as i64 + sample_count as i64)
        });
        1.0 + (excess / CORRECTION_SECONDS).clamp(-MAX_RATE_DEVIATION, MAX_RATE_DEVIATION)
    }

    /// Fills `output` with the samples that are due at `now`. Returns false, and leaves `output`
    /// unchanged, if no stream plays.
    pub fn read_samples(&mut self, now: LocalTime, output: &mut [f32]) -> bool {
        let Some(mut position) = self.position.or_else(|| self.start_stream(now, output.len()))
        else {
            return false;
        };
        while self.samples.len() < output.len() {
            let missing_count = output.len() - self.samples.len();
            if let Some(packet) = self.packets.pop_front_if(|packet| packet.position <= position) {
                self.decode_packet(now, &packet, missing_count);
                position = packet.position + packet.sample_count as i64;
                self.decoded_position = position;
                self.spare_payloads.push(packet.payload);
            } else {
                let gap = self.packets.front().map_or(i64::MAX, |next| next.position - position);
                let previous_length = self.samples.len();
                self.decoder
                    .conceal_samples(gap.min(missing_count as i64) as usize, &mut self.samples);
                position += (self.samples.len() - previous_length) as i64;
                self.concealed_sample_count += (self.samples.len() - previous_length) as u64;
            }
        }
        output.copy_from_slice(&self.samples[..output.len()]);
        self.samples.drain(..output.len());
        let concealed_seconds = self.convert_position(position - self.decoded_position);
        self.position =
            (concealed_seconds * 1e3 < MAX_CONCEALMENT_MILLIS as f64).then_some(position);
        true
    }

    /// If the first packet is due within this read, queues the silence before it, and returns its
    /// position.
    fn start_stream(&mut self, now: LocalTime, sample_count: usize) -> Option<i64> {
        let position = self.packets.front()?.position;
        let due_count =
            self.compute_excess(now, position) * f64::from(self.codec.get_sample_rate());
        (due_count >= 1.0).then(|| {
            self.samples.clear();
            self.samples.resize(sample_count.saturating_sub(due_count as usize), 0.0);
            position
        })
    }

    /// Appends `packet` to the samples, unless it is skipped to lower the delay.
    fn decode_packet(&mut self, now: LocalTime, packet: &Packet, missing_count: usize) {
        let start = self.samples.len();
        self.samples.resize(start + packet.sample_count, 0.0);
        self.decoder.decode_payload(&packet.payload, &mut self.samples[start..]);
        let excess = self.compute_excess(now, packet.position + missing_count as i64);
        if excess > MAX_EXCESS_SECONDS
            || excess > self.convert_position(packet.sample_count as i64)
                && measure_rms(&self.samples[start..]) < QUIET_RMS
        {
            self.samples.truncate(start);
            self.skipped_packet_count += 1;
        }
    }
}
