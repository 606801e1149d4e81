//! One 20 ms frame of speech: its immutable stamp, its age and its payload.

use std::time::Duration;

use bytes::{Buf, BufMut};
use quayvox_routing::{ChannelId, HeadsetId, Lineage, Route, SiteId, Version};

use super::wire::{read_optional, read_varint, write_optional, write_varint};
use super::{DatagramError, FrameId, SpeechLevel};
use crate::time::LocalTime;

pub const FRAME_DURATION: Duration = Duration::from_millis(20);
/// An older frame is never sent or played.
pub const MAX_FRAME_AGE: Duration = Duration::from_millis(300);
/// 64 kbit/s.
pub const MAX_PAYLOAD_SIZE: usize = 160;

const DELIVERY_MASK: u8 = 0x07;
const IS_LAST_FLAG: u8 = 0x08;
const IS_RECOVERED_FLAG: u8 = 0x10;
const LEVEL_SHIFT: u32 = 5;

/// A device tag in the top 8 bits, and 24 bits that are drawn each time that the headset starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u32);

impl StreamId {
    pub fn new(headset: HeadsetId, random_bits: u32) -> Self {
        Self(headset.0 << 24 | random_bits >> 8)
    }

    /// Distinguishes a user's second headset from a restart of the first.
    pub fn get_device_tag(self) -> u8 {
        (self.0 >> 24) as u8
    }
}

/// Returns `sequence - base` in serial number arithmetic. Sequences start anywhere, and wrap.
#[inline]
pub const fn get_sequence_distance(sequence: u32, base: u32) -> i32 {
    sequence.wrapping_sub(base) as i32
}

/// Set by the talker at capture. No node changes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// A relay drops an uplink frame whose `route.talker` is not the connection's user.
    pub route: Route,
    pub stream: StreamId,
    /// Consecutive within `stream`, across bursts.
    pub sequence: u32,
    /// The low 32 bits of the talker's clock at the first sample, in microseconds.
    pub capture_micros: u32,
    /// When the talker expects to send the next frame, in microseconds after this frame's capture
    /// time. NACK timers count from that instant.
    pub next_due_micros: u32,
    /// The talker's site, which selects the listener's deadline. `None` while the talker uses the
    /// relays of another site, and for a browser.
    pub site: Option<SiteId>,
    /// The frame's index in its burst, saturating at 255.
    pub burst_index: u8,
    /// True for the burst's final frame: no next frame is due.
    pub is_last: bool,
    pub level: SpeechLevel,
}

impl Stamp {
    /// Returns how long after its last sample the talker expects to send the next frame.
    #[inline]
    pub fn get_next_send_delay(&self) -> Duration {
        let next_due = Duration::from_micros(self.next_due_micros.into()).min(MAX_FRAME_AGE);
        next_due.saturating_sub(FRAME_DURATION * 2)
    }

    #[inline]
    pub fn get_id(&self) -> FrameId {
        FrameId { talker: self.route.talker, stream: self.stream, sequence: self.sequence }
    }
}

/// The time from a frame's first sample to the `sent_at` of the datagram that carries it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FrameAge {
    pub micros: u32,
    /// The true age is at most `micros` plus this. Each hop adds to it.
    pub error_micros: u32,
}

/// The time of a frame's first sample on this node's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CaptureTime {
    pub estimate: LocalTime,
    pub error_micros: u32,
}

impl CaptureTime {
    #[inline]
    pub fn get_earliest(self) -> LocalTime {
        self.estimate.add_signed_micros(-i64::from(self.error_micros))
    }

    /// Returns whether the frame may be older than `MAX_FRAME_AGE` at `now`.
    #[inline]
    pub fn is_expired(self, now: LocalTime) -> bool {
        now > self.get_earliest() + MAX_FRAME_AGE
    }

    /// Returns the age to send in a datagram that is sealed with the same `now`.
    #[inline]
    pub fn get_age(self, now: LocalTime) -> FrameAge {
        let micros = now.signed_micros_since(self.estimate).clamp(0, u32::MAX.into()) as u32;
        FrameAge { micros, error_micros: self.error_micros }
    }
}

/// Why this hop sent this copy of a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Delivery {
    /// Uplink copy 0, or the primary relay's downlink copy.
    #[default]
    First = 0,
    /// Uplink copy 1, or an additional downlink copy: at the start of a burst, or from a mirror.
    Second = 1,
    /// The previous frame, in the datagram of a newer one.
    Redundant = 2,
    /// The answer to a NACK.
    Repair = 3,
    /// From a standby relay that considers the listener's primary to have failed.
    Takeover = 4,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    pub stamp: Stamp,
    pub age: FrameAge,
    pub delivery: Delivery,
    /// True if an earlier hop got the frame as `Redundant` or `Repair`, or held it. The listener
    /// then excludes its delay from the jitter estimate.
    pub is_recovered: bool,
    /// At most `MAX_PAYLOAD_SIZE` bytes of Opus.
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// The greatest encoded size of the fields before the payload.
    pub(super) const MAX_HEADER_SIZE: usize = 59;

    #[inline]
    pub(super) fn encode(&self, output: &mut &mut [u8]) {
        let stamp = &self.stamp;
        output.put_u8(self.encode_flags());
        output.put_u8(stamp.burst_index);
        stamp.get_id().encode(output);
        write_varint(output, stamp.route.lineage.0);
        write_varint(output, stamp.route.channel.0);
        write_varint(output, stamp.route.grant.0);
        output.put_u32(stamp.capture_micros);
        write_varint(output, stamp.next_due_micros);
        write_optional(output, stamp.site.map(|site| site.0));
        write_varint(output, self.age.micros);
        write_varint(output, self.age.error_micros);
        output.put_slice(self.payload);
    }

    #[inline]
    pub(super) fn decode(mut input: &'a [u8]) -> Result<Self, DatagramError> {
        let flags = input.try_get_u8()?;
        let burst_index = input.try_get_u8()?;
        let FrameId { talker, stream, sequence } = FrameId::decode(&mut input)?;
        let stamp = Stamp {
            route: Route {
                talker,
                lineage: Lineage(read_varint(&mut input)?),
                channel: ChannelId(read_varint(&mut input)?),
                grant: Version(read_varint(&mut input)?),
            },
            stream,
            sequence,
            capture_micros: input.try_get_u32()?,
            next_due_micros: read_varint(&mut input)?,
            site: read_optional(&mut input)?.map(SiteId),
            burst_index,
            is_last: false,
            level: SpeechLevel(0),
        };
        let age =
            FrameAge { micros: read_varint(&mut input)?, error_micros: read_varint(&mut input)? };
        if input.len() > MAX_PAYLOAD_SIZE {
            return Err(DatagramError::Malformed);
        }
        Self { stamp, age, delivery: Delivery::First, is_recovered: false, payload: input }
            .with_flags(flags)
    }

    #[inline]
    pub(super) fn encode_flags(&self) -> u8 {
        self.delivery as u8
            | self.stamp.level.0 << LEVEL_SHIFT
            | if self.stamp.is_last { IS_LAST_FLAG } else { 0 }
            | if self.is_recovered { IS_RECOVERED_FLAG } else { 0 }
    }

    #[inline]
    pub(super) fn with_flags(mut self, flags: u8) -> Result<Self, DatagramError> {
        self.delivery = match flags & DELIVERY_MASK {
            0 => Delivery::First,
            1 => Delivery::Second,
            2 => Delivery::Redundant,
            3 => Delivery::Repair,
            4 => Delivery::Takeover,
            _ => return Err(DatagramError::Malformed),
        };
        self.stamp.is_last = flags & IS_LAST_FLAG != 0;
        self.stamp.level = SpeechLevel(flags >> LEVEL_SHIFT);
        self.is_recovered = flags & IS_RECOVERED_FLAG != 0;
        Ok(self)
    }
}
