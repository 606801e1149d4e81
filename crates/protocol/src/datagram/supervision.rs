//! The record by which the headsets of a safety-critical channel confirm their paths to each other.

use std::time::Duration;

use bytes::{Buf, BufMut};
use quayvox_routing::{ChannelId, Lineage, Route, UserId, Version};

use super::wire::{read_flags, read_varint, write_flags, write_varint};
use super::{DatagramError, DatagramWriter, FrameAge, Record, StreamId};
use crate::time::LocalTime;

/// On a safety-critical channel with more online headsets, paths are confirmed only during bursts.
pub const MAX_SUPERVISED_HEADSETS: usize = 32;
/// A headset alarms when a member's echo of its timestamp is this old.
pub const ECHO_TIMEOUT: Duration = Duration::from_millis(1800);
/// The part of a frame's age that is not spent in the network: framing, the codec and the devices.
/// A record starts with this age, so that it expires on a path where speech would.
pub const FIXED_SPEECH_DELAY: Duration = Duration::from_millis(40);

const MAX_ECHO_COUNT: usize = MAX_SUPERVISED_HEADSETS - 1;
const ECHO_SIZE: usize = 6;
const TIMESTAMP_MASK: u16 = 0x7fff;
const MISSING_ECHO: u16 = 0x8000;
const WITHDRAWN_ECHO: u16 = 0x8001;
/// The size of the frame record of 20 ms of speech.
const SPEECH_RECORD_SIZE: usize = 160;

/// What a record's sender has received from one other headset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Echo {
    /// Its record with this timestamp, and its speech until then. Only the low 15 bits are sent.
    Timestamp(u16),
    /// No recent record.
    Missing,
    /// Its records, but too little of its speech.
    Withdrawn,
}

impl Echo {
    /// Returns the latest time, at or before `now`, that matches the echoed timestamp.
    pub fn resolve_time(self, now: LocalTime) -> Option<LocalTime> {
        let Self::Timestamp(timestamp_millis) = self else { return None };
        let now_millis = SupervisionRecord::convert_to_timestamp(now) as u16;
        let age_millis = now_millis.wrapping_sub(timestamp_millis) & TIMESTAMP_MASK;
        Some(now - Duration::from_millis(age_millis.into()))
    }
}

/// Up to 31 echoes, kept in their wire form so that a record is no larger than a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EchoList {
    count: u8,
    entries: [[u8; ECHO_SIZE]; MAX_ECHO_COUNT],
}

impl EchoList {
    pub fn find_echo(&self, stream: StreamId) -> Option<Echo> {
        let [.., high, low] =
            *self.as_slice().iter().find(|entry| entry.starts_with(&stream.0.to_be_bytes()))?;
        Some(match u16::from_be_bytes([high, low]) {
            bits @ ..=TIMESTAMP_MASK => Echo::Timestamp(bits),
            MISSING_ECHO => Echo::Missing,
            _ => Echo::Withdrawn,
        })
    }

    fn as_slice(&self) -> &[[u8; ECHO_SIZE]] {
        &self.entries[..self.count.into()]
    }

    fn from_entries(entries: impl Iterator<Item = [u8; ECHO_SIZE]>) -> Self {
        let mut list = Self::default();
        for (slot, entry) in list.entries.iter_mut().zip(entries) {
            *slot = entry;
            list.count += 1;
        }
        list
    }
}

/// Keeps the first 31 echoes.
impl FromIterator<(StreamId, Echo)> for EchoList {
    fn from_iter<I: IntoIterator<Item = (StreamId, Echo)>>(echoes: I) -> Self {
        Self::from_entries(echoes.into_iter().map(|(stream, echo)| {
            let mut entry = [0; ECHO_SIZE];
            let mut output = &mut entry[..];
            output.put_u32(stream.0);
            output.put_u16(match echo {
                Echo::Timestamp(millis) => millis & TIMESTAMP_MASK,
                Echo::Missing => MISSING_ECHO,
                Echo::Withdrawn => WITHDRAWN_ECHO,
            });
            entry
        }))
    }
}

/// Whether a headset's next burst would go to a channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MemberRole {
    /// Muted, or without a speak right.
    #[default]
    Listener,
    /// Has a speak right, and has selected another channel.
    OtherChannelSelected,
    Speaker,
    /// The headset has powered off in an orderly way, or is revoked.
    Departed,
}

/// The state of one headset in one safety-critical channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SupervisionRecord {
    /// `talker` is the sender's user. With `MemberRole::Speaker`, this is the route of its frames,
    /// and the record passes the same gates.
    pub route: Route,
    pub stream: StreamId,
    /// The low 32 bits of the sender's clock.
    pub timestamp_millis: u32,
    /// `FIXED_SPEECH_DELAY` plus the transit times. The wait in a relay's table is not counted.
    pub age: FrameAge,
    pub role: MemberRole,
    /// A device that the role needs has failed, which withdraws every echo.
    pub has_device_fault: bool,
    pub is_talking: bool,
    /// Relays return the record with the pongs of every listener, even one that sends no records.
    pub is_broadcast: bool,
    /// The sender's emergency has just taken the microphone from a burst on this channel.
    pub is_cut_by_emergency: bool,
    /// The sender is in a private call, whose end returns its talk button to this channel.
    pub is_diverted: bool,
    /// The sequence of the sender's latest frame, on any channel.
    pub last_sequence: u32,
    /// Bit `i` is set if the frame `last_sequence - i` was sent on this channel.
    pub sent_mask: u64,
    pub echoes: EchoList,
    /// `Duty::run`; absent if the sender, or a relay on the way, runs release 0.2.1.
    pub run: Option<u32>,
}

impl SupervisionRecord {
    pub fn convert_to_timestamp(time: LocalTime) -> u32 {
        (time.as_micros() / 1000) as u32
    }

    /// Returns false if the record does not fit.
    pub fn write_record(&self, writer: &mut DatagramWriter<'_>) -> bool {
        let mut buffer = [0; u8::MAX as usize];
        let output = &mut &mut buffer[..];
        write_flags(
            output,
            [
                self.has_device_fault,
                self.is_talking,
                self.is_broadcast,
                self.is_cut_by_emergency,
                self.is_diverted,
            ],
        );
        output.put_u8(self.role as u8);
        write_varint(output, self.route.talker.0);
        output.put_u32(self.stream.0);
        write_varint(output, self.route.lineage.0);
        write_varint(output, self.route.channel.0);
        write_varint(output, self.route.grant.0);
        output.put_u32(self.timestamp_millis);
        write_varint(output, self.age.micros);
        write_varint(output, self.age.error_micros);
        output.put_u32(self.last_sequence);
        output.put_u64(self.sent_mask);
        output.put_u8(self.echoes.count);
        output.put_slice(self.echoes.as_slice().as_flattened());
        self.run.into_iter().for_each(|run| write_varint(output, run));
        let size = usize::from(u8::MAX) - output.len();
        writer.push(&Record::Supervision(&buffer[..size]))
    }

    /// Parses the body of a `Record::Supervision`.
    pub fn parse(mut body: &[u8]) -> Result<Self, DatagramError> {
        let input = &mut body;
        let [has_device_fault, is_talking, is_broadcast, is_cut_by_emergency, is_diverted] =
            read_flags(input)?;
        let role = match input.try_get_u8()? {
            0 => MemberRole::Listener,
            1 => MemberRole::OtherChannelSelected,
            2 => MemberRole::Speaker,
            3 => MemberRole::Departed,
            _ => return Err(DatagramError::Malformed),
        };
        let talker = UserId(read_varint(input)?);
        Ok(Self {
            has_device_fault,
            is_talking,
            is_broadcast,
            is_cut_by_emergency,
            is_diverted,
            role,
            stream: StreamId(input.try_get_u32()?),
            route: Route {
                talker,
                lineage: Lineage(read_varint(input)?),
                channel: ChannelId(read_varint(input)?),
                grant: Version(read_varint(input)?),
            },
            timestamp_millis: input.try_get_u32()?,
            age: FrameAge { micros: read_varint(input)?, error_micros: read_varint(input)? },
            last_sequence: input.try_get_u32()?,
            sent_mask: input.try_get_u64()?,
            echoes: {
                let count = usize::from(input.try_get_u8()?);
                let entries = input.as_chunks().0.get(..count).ok_or(DatagramError::Malformed)?;
                input.advance(count * ECHO_SIZE);
                EchoList::from_entries(entries.iter().copied())
            },
            run: (!input.is_empty()).then(|| read_varint(input)).transpose()?,
        })
    }
}

impl DatagramWriter<'_> {
    /// Pads the datagram, so that a path that drops datagrams of the size of speech drops it too.
    pub fn pad_to_speech_size(&mut self) {
        if let Some(size) = SPEECH_RECORD_SIZE.checked_sub(self.len()) {
            self.push(&Record::Padding(size as u8));
        }
    }
}
