//! Turns received RTP into PCM on the local clock, and into DTMF digits.

use std::collections::VecDeque;
use std::net::SocketAddr;

use audio_codec::telephone_event::{event_to_digit, parse_telephone_event};
use quayvox_audio::{FRAME_SAMPLE_COUNT, SAMPLE_RATE, convert_samples_to_duration};
use quayvox_protocol::time::LocalTime;
use rtp_rs::RtpReader;
use serde::Serialize;

use super::jitter_buffer::JitterBuffer;
use super::resampler::Upsampler;
use super::source_latch::Sender;
use super::srtp::SrtpState;
use super::{MediaError, PayloadFormat, SourceFilter, SrtpKey};

const MAX_REPLACED_SOURCE_COUNT: usize = 16;
const MAX_DIGIT_COUNT: usize = 32;
/// Events above it are not DTMF.
const MAX_DIGIT_EVENT: u8 = 15;
/// RFC 3389. It shows that the sender is alive, and plays as silence.
const COMFORT_NOISE_PAYLOAD_TYPE: u8 = 13;
/// RTCP on the port of RTP reads as these (RFC 5761, section 4).
const RTCP_PAYLOAD_TYPES: std::ops::RangeInclusive<u8> = 64..=95;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropReason {
    Malformed,
    UnknownPayloadType,
    UnknownSource,
    /// SRTP authentication or replay protection refused it.
    Unauthenticated,
    Late,
    Duplicate,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ReceiverCounters {
    pub accepted_packet_count: u64,
    pub malformed_packet_count: u64,
    pub unknown_payload_type_count: u64,
    pub unknown_source_count: u64,
    pub unauthenticated_packet_count: u64,
    pub late_packet_count: u64,
    pub duplicate_packet_count: u64,
    /// Accepted, and then skipped to lower the delay.
    pub skipped_packet_count: u64,
    pub concealed_millis: u64,
}

pub struct RtpReceiver {
    format: PayloadFormat,
    filter: SourceFilter,
    srtp: SrtpState,
    ignored_ssrc: Option<u32>,
    sender: Option<Sender>,
    /// The sources of earlier negotiations, each after its signalled address. They may still send.
    replaced_sources: Vec<(SocketAddr, SocketAddr)>,
    buffer: JitterBuffer,
    resampler: Upsampler,
    /// The RTP timestamps of the latest two events. All packets of an event have the same one.
    event_timestamps: [Option<u32>; 2],
    digits: VecDeque<char>,
    unexpected_payload_type: Option<u8>,
    counters: ReceiverCounters,
}

impl RtpReceiver {
    pub fn new(
        format: PayloadFormat,
        filter: SourceFilter,
        key: Option<&SrtpKey>,
    ) -> Result<Self, MediaError> {
        let mut srtp = SrtpState::default();
        srtp.set_key(key)?;
        Ok(Self {
            format,
            filter,
            srtp,
            ignored_ssrc: None,
            sender: None,
            replaced_sources: Vec::new(),
            buffer: JitterBuffer::new(format.codec)?,
            resampler: Upsampler::new(format.codec.get_sample_rate()),
            event_timestamps: [None; 2],
            digits: VecDeque::new(),
            unexpected_payload_type: None,
            counters: ReceiverCounters::default(),
        })
    }

    /// Applies a renegotiation. What it leaves unchanged keeps its state.
    pub fn reconfigure(
        &mut self,
        format: PayloadFormat,
        filter: SourceFilter,
        key: Option<&SrtpKey>,
    ) -> Result<(), MediaError> {
        if format.codec != self.format.codec {
            self.buffer = JitterBuffer::new(format.codec)?;
            self.resampler = Upsampler::new(format.codec.get_sample_rate());
        }
        if filter != self.filter {
            if let (
                SourceFilter::Call { signalled: old, .. },
                SourceFilter::Call { signalled, .. },
            ) = (&self.filter, &filter)
            {
                let sources = [Some(*old), self.get_source()];
                self.replaced_sources
                    .extend(sources.into_iter().flatten().map(|source| (*old, source)));
                self.replaced_sources
                    .retain(|(old, source)| old != signalled && source != signalled);
                let excess_count =
                    self.replaced_sources.len().saturating_sub(MAX_REPLACED_SOURCE_COUNT);
                self.replaced_sources.drain(..excess_count);
            }
            self.sender = None;
            self.buffer.restart_stream();
        }
        (self.format, self.filter) = (format, filter);
        self.srtp.set_key(key)
    }

    /// Drops the packets of `ssrc`, such as the line's own that a multicast group returns.
    pub fn set_ignored_ssrc(&mut self, ssrc: u32) {
        self.ignored_ssrc = Some(ssrc);
    }

    pub fn handle_datagram(
        &mut self,
        arrival_time: LocalTime,
        source: SocketAddr,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let result = self.handle_packet(arrival_time, source, bytes);
        let counters = &mut self.counters;
        *match result {
            Ok(()) => &mut counters.accepted_packet_count,
            Err(DropReason::Malformed) => &mut counters.malformed_packet_count,
            Err(DropReason::UnknownPayloadType) => &mut counters.unknown_payload_type_count,
            Err(DropReason::UnknownSource) => &mut counters.unknown_source_count,
            Err(DropReason::Unauthenticated) => &mut counters.unauthenticated_packet_count,
            Err(DropReason::Late) => &mut counters.late_packet_count,
            Err(DropReason::Duplicate) => &mut counters.duplicate_packet_count,
        } += 1;
        result
    }

    fn handle_packet(
        &mut self,
        arrival_time: LocalTime,
        address: SocketAddr,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        // The padding of SRTP is encrypted, so only the fixed header can be read before decryption.
        let ssrc = bytes.get(8..).and_then(<[u8]>::first_chunk).ok_or(DropReason::Malformed)?;
        let sender =
            Sender { address, ssrc: u32::from_be_bytes(*ssrc), last_packet_time: arrival_time };
        if self.ignored_ssrc == Some(sender.ssrc)
            || self.replaced_sources.iter().any(|(_, source)| *source == address)
            || !self.filter.accepts_sender(self.sender.as_ref(), &sender)
        {
            return Err(DropReason::UnknownSource);
        }
        let plaintext =
            (self.srtp.context.as_mut().map(|context| context.decrypt_rtp(bytes)).transpose())
                .map_err(|_| DropReason::Unauthenticated)?;
        let packet = RtpReader::new(plaintext.as_deref().unwrap_or(bytes))
            .map_err(|_| DropReason::Malformed)?;
        let payload_type = packet.payload_type();
        if payload_type == self.format.payload_type {
            self.unexpected_payload_type = None;
            if self.sender.replace(sender).is_some_and(|previous| previous.ssrc != sender.ssrc) {
                self.buffer.restart_stream();
            }
            return self.buffer.insert_packet(arrival_time, packet.timestamp(), packet.payload());
        } else if Some(payload_type) == self.format.event_payload_type {
            self.handle_event(packet.timestamp(), packet.payload())?;
        } else if payload_type != COMFORT_NOISE_PAYLOAD_TYPE {
            // A keep-alive has an unknown type and no payload (RFC 6263, section 4.6).
            if !packet.payload().is_empty() && !RTCP_PAYLOAD_TYPES.contains(&payload_type) {
                self.unexpected_payload_type = Some(payload_type);
            }
            return Err(DropReason::UnknownPayloadType);
        }
        // Some senders give events an SSRC of their own, which must not restart the audio.
        let ssrc = self.sender.map_or(sender.ssrc, |previous| previous.ssrc);
        self.sender = Some(Sender { ssrc, ..sender });
        Ok(())
    }

    fn handle_event(&mut self, timestamp: u32, payload: &[u8]) -> Result<(), DropReason> {
        let event = parse_telephone_event(payload).ok_or(DropReason::Malformed)?.event;
        if event <= MAX_DIGIT_EVENT && !self.event_timestamps.contains(&Some(timestamp)) {
            self.event_timestamps = [Some(timestamp), self.event_timestamps[0]];
            if self.digits.len() < MAX_DIGIT_COUNT {
                self.digits.push_back(event_to_digit(event));
            }
        }
        Ok(())
    }

    /// Fills `output` with the audio that is due at `now`, the scheduled time of this block. Returns
    /// false if no stream plays; `output` is then silence.
    pub fn read_samples(&mut self, now: LocalTime, output: &mut [f32]) -> bool {
        let (mut remaining_count, mut is_playing) = (output.len(), false);
        let factor = (SAMPLE_RATE / self.format.codec.get_sample_rate()) as usize;
        for chunk in output.chunks_mut(FRAME_SAMPLE_COUNT) {
            remaining_count -= chunk.len();
            let time = now - convert_samples_to_duration(remaining_count);
            let rate = self.buffer.compute_rate(time, chunk.len() / factor);
            if self.buffer.read_samples(time, self.resampler.prepare_input(chunk.len(), rate)) {
                self.resampler.convert_samples(chunk);
                is_playing = true;
            } else {
                chunk.fill(0.0);
            }
        }
        is_playing
    }

    /// Returns the next DTMF digit: one of `0-9`, `*`, `#` and `A-D`.
    pub fn poll_digit(&mut self) -> Option<char> {
        self.digits.pop_front()
    }

    /// Returns the address of the latest accepted sender.
    pub fn get_source(&self) -> Option<SocketAddr> {
        self.sender.map(|sender| sender.address)
    }

    /// Returns the payload type of the latest media packet, if that is not the configured one.
    pub fn get_unexpected_payload_type(&self) -> Option<u8> {
        self.unexpected_payload_type
    }

    pub fn get_last_packet_time(&self) -> Option<LocalTime> {
        self.sender.map(|sender| sender.last_packet_time)
    }

    pub fn get_counters(&self) -> ReceiverCounters {
        let sample_rate = u64::from(self.format.codec.get_sample_rate());
        ReceiverCounters {
            skipped_packet_count: self.buffer.skipped_packet_count,
            concealed_millis: self.buffer.concealed_sample_count * 1000 / sample_rate,
            ..self.counters
        }
    }
}
