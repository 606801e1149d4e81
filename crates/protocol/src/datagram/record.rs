//! Records: `kind u8 | length u8 | body`. A reader skips unknown kinds, and ignores bytes after the
//! known fields of any body but a frame's, so a later release can add both.

use bytes::{Buf, BufMut};
use quayvox_routing::UserId;

use super::continuation::{FrameOffset, decode_continuation};
use super::wire::{read_varint, write_varint};
use super::{
    ClockEcho, DatagramError, Frame, FrameId, LinkUse, MAX_PAYLOAD_SIZE, Ping, Pong, RelayWarning,
};

const FRAME_KIND: u8 = 1;
const NACK_KIND: u8 = 2;
const END_KIND: u8 = 3;
const CLOCK_KIND: u8 = 4;
const PING_KIND: u8 = 5;
const PONG_KIND: u8 = 6;
const LINK_LOST_KIND: u8 = 7;
const OVERLOADED_KIND: u8 = 8;
const SUPERVISION_KIND: u8 = 9;
const PADDING_KIND: u8 = 10;
const NOT_FORWARDED_KIND: u8 = 11;
const WARNING_KIND: u8 = 12;
const REDIRECT_KIND: u8 = 15;
const CONTINUATION_KIND: u8 = 19;
const LINK_USE_KIND: u8 = 20;
const CHALLENGE_KIND: u8 = 21;
const VIEW_KIND: u8 = 30;
const TALKER_NAME_KIND: u8 = 31;
/// Kinds from this one up belong to the trunk protocol.
pub const MIN_EXTENSION_KIND: u8 = 128;

/// See `Record::Redirect`. They last until a silent relay counts as failed.
pub const REDIRECTED_FRAME_COUNT: u32 = 7;

const PREFIX_SIZE: usize = 2;
/// The greatest encoded size of a ping, which is the largest fixed record.
const MAX_FIXED_BODY_SIZE: usize = 41;
const MAX_VARINT_SIZE: usize = 10;
const MAX_NAME_SIZE: usize = Record::MAX_BODY_SIZE - MAX_VARINT_SIZE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record<'a> {
    Frame(Frame<'a>),
    /// Requests one frame, in either direction. The holder answers at once with a `Repair` copy if
    /// the frame is cached, has not expired and passes the gate; with `End` if the burst ended just
    /// before it; otherwise not at all.
    Nack(FrameId),
    /// The burst ended with this frame, so the receiver stops its NACK timers. A talker sends it
    /// for a burst that is cut short with no `is_last` frame, and in answer to a NACK.
    End(FrameId),
    /// Pass it to `LinkClock::handle_echo`.
    Clock(ClockEcho),
    Ping(Ping),
    Pong(Pong),
    /// In each datagram of a headset whose link alarm is active. It cannot hear, so the relay
    /// reports it as unreachable until a datagram arrives without this record.
    LinkLost,
    /// In each datagram of a relay that is shedding load. It would drop NACKs, so the headset
    /// briefly sends it none, and probes it slowly.
    Overloaded,
    Warning(RelayWarning),
    /// With a ping or a pong, or on a trunk. Pass the body to `SupervisionRecord::parse`.
    Supervision(&'a [u8]),
    /// This many zero bytes.
    Padding(u8),
    /// To a talker: the relay left this frame out, so the user is not heard.
    NotForwarded(FrameId),
    /// To a talker: its other relay has stalled, so `REDIRECTED_FRAME_COUNT` frames from this one
    /// on go to the sender. That includes those that have left already.
    Redirect(FrameId),
    LinkUse(LinkUse),
    /// The only record that a relay sends to a headset's new address. The datagram's `sent_at` is a
    /// token, which the `Clock` record of the next ping returns.
    Challenge,
    /// An encoded `ViewUpdate`, from a view that a ping has confirmed or that was sent reliably.
    View(&'a [u8]),
    /// The name of a talker in a summarized channel. Encoding cuts it to 245 bytes.
    TalkerName(UserId, &'a str),
    /// `kind` is at least `MIN_EXTENSION_KIND`, and `body` has at most 255 bytes.
    Extension {
        kind: u8,
        body: &'a [u8],
    },
}

impl<'a> Record<'a> {
    pub const MAX_BODY_SIZE: usize = u8::MAX as usize;

    /// Returns the encoded size, or `None` if the record is invalid or may not fit in `buffer`.
    #[inline]
    pub(super) fn encode(&self, buffer: &mut [u8]) -> Option<usize> {
        let (kind, max_body_size) = match self {
            Self::Frame(frame) if frame.payload.len() > MAX_PAYLOAD_SIZE => return None,
            Self::Frame(frame) => (FRAME_KIND, Frame::MAX_HEADER_SIZE + frame.payload.len()),
            Self::Nack(_) => (NACK_KIND, MAX_FIXED_BODY_SIZE),
            Self::End(_) => (END_KIND, MAX_FIXED_BODY_SIZE),
            Self::Clock(_) => (CLOCK_KIND, MAX_FIXED_BODY_SIZE),
            Self::Ping(_) => (PING_KIND, MAX_FIXED_BODY_SIZE),
            Self::Warning(_) => (WARNING_KIND, 1),
            Self::LinkUse(_) => (LINK_USE_KIND, 1),
            Self::Challenge => (CHALLENGE_KIND, 0),
            Self::LinkLost => (LINK_LOST_KIND, 0),
            Self::Overloaded => (OVERLOADED_KIND, 0),
            Self::Supervision(body) => (SUPERVISION_KIND, body.len()),
            Self::Padding(size) => (PADDING_KIND, usize::from(*size)),
            Self::NotForwarded(_) => (NOT_FORWARDED_KIND, MAX_FIXED_BODY_SIZE),
            Self::Redirect(_) => (REDIRECT_KIND, MAX_FIXED_BODY_SIZE),
            Self::Pong(_) => (PONG_KIND, MAX_FIXED_BODY_SIZE),
            Self::View(body) => (VIEW_KIND, body.len()),
            Self::TalkerName(_, name) => {
                (TALKER_NAME_KIND, MAX_VARINT_SIZE + name.len().min(MAX_NAME_SIZE))
            }
            Self::Extension { kind, .. } if *kind < MIN_EXTENSION_KIND => return None,
            Self::Extension { kind, body } => (*kind, body.len()),
        };
        let mut output = buffer.get_mut(PREFIX_SIZE..PREFIX_SIZE + max_body_size)?;
        match self {
            Self::Frame(frame) => frame.encode(&mut output),
            Self::Nack(id) | Self::End(id) | Self::NotForwarded(id) | Self::Redirect(id) => {
                id.encode(&mut output)
            }
            Self::Clock(echo) => {
                output.put_u64(echo.sent_at_micros);
                output.put_u64(echo.received_at_micros);
            }
            Self::Ping(ping) => ping.encode(&mut output),
            Self::Warning(warning) => warning.encode(&mut output),
            Self::LinkLost | Self::Overloaded | Self::Challenge => {}
            Self::LinkUse(link_use) => link_use.encode(&mut output),
            Self::Pong(pong) => pong.encode(&mut output),
            Self::Supervision(body) | Self::View(body) | Self::Extension { body, .. } => {
                output.put_slice(body)
            }
            Self::TalkerName(user, name) => {
                write_varint(&mut output, user.0);
                output.put_slice(&name.as_bytes()[..name.floor_char_boundary(MAX_NAME_SIZE)]);
            }
            Self::Padding(_) => output.put_bytes(0, max_body_size),
        }
        let body_size = max_body_size - output.len();
        buffer[0] = kind;
        buffer[1] = u8::try_from(body_size).ok()?;
        Some(PREFIX_SIZE + body_size)
    }

    /// Returns `None` for an unknown `kind`.
    #[inline]
    fn decode(kind: u8, mut body: &'a [u8]) -> Result<Option<Self>, DatagramError> {
        Ok(Some(match kind {
            FRAME_KIND => Self::Frame(Frame::decode(body)?),
            NACK_KIND => Self::Nack(FrameId::decode(&mut body)?),
            END_KIND => Self::End(FrameId::decode(&mut body)?),
            CLOCK_KIND => Self::Clock(ClockEcho {
                sent_at_micros: body.try_get_u64()?,
                received_at_micros: body.try_get_u64()?,
            }),
            PING_KIND => Self::Ping(Ping::decode(&mut body)?),
            PONG_KIND => Self::Pong(Pong::decode(&mut body)?),
            WARNING_KIND => Self::Warning(RelayWarning::decode(&mut body)?),
            LINK_USE_KIND => Self::LinkUse(LinkUse::decode(&mut body)?),
            CHALLENGE_KIND => Self::Challenge,
            LINK_LOST_KIND => Self::LinkLost,
            OVERLOADED_KIND => Self::Overloaded,
            SUPERVISION_KIND => Self::Supervision(body),
            PADDING_KIND => Self::Padding(body.len() as u8),
            REDIRECT_KIND => Self::Redirect(FrameId::decode(&mut body)?),
            NOT_FORWARDED_KIND => Self::NotForwarded(FrameId::decode(&mut body)?),
            VIEW_KIND => Self::View(body),
            TALKER_NAME_KIND => Self::TalkerName(
                UserId(read_varint(&mut body)?),
                str::from_utf8(body).map_err(|_| DatagramError::Malformed)?,
            ),
            MIN_EXTENSION_KIND.. => Self::Extension { kind, body },
            _ => return Ok(None),
        }))
    }
}

/// Like `Record::encode`.
pub(super) fn encode_continuation(
    frame: &Frame<'_>,
    offset: FrameOffset,
    buffer: &mut [u8],
) -> Option<usize> {
    let max_size = PREFIX_SIZE + FrameOffset::MAX_HEADER_SIZE + frame.payload.len();
    let mut output = buffer
        .get_mut(PREFIX_SIZE..max_size)
        .filter(|_| frame.payload.len() <= MAX_PAYLOAD_SIZE)?;
    offset.encode_frame(frame, &mut output);
    let size = max_size - output.len();
    (buffer[0], buffer[1]) = (CONTINUATION_KIND, (size - PREFIX_SIZE) as u8);
    Some(size)
}

/// Iterates over the records of a decrypted datagram, and ends after the first error.
#[derive(Clone, Debug)]
pub struct Records<'a> {
    input: &'a [u8],
    /// The body of the latest whole frame.
    base: &'a [u8],
}

impl<'a> Records<'a> {
    pub fn new(plaintext: &'a [u8]) -> Self {
        Self { input: plaintext, base: &[] }
    }

    #[inline]
    fn read_record(&mut self) -> Result<Option<Record<'a>>, DatagramError> {
        let mut input = std::mem::take(&mut self.input);
        while !input.is_empty() {
            let kind = input.try_get_u8()?;
            let size = usize::from(input.try_get_u8()?);
            let (body, rest) = input.split_at_checked(size).ok_or(DatagramError::Malformed)?;
            if kind == FRAME_KIND {
                self.base = body;
            }
            let record = match kind {
                CONTINUATION_KIND => {
                    Some(Record::Frame(decode_continuation(&Frame::decode(self.base)?, body)?))
                }
                _ => Record::decode(kind, body)?,
            };
            if let Some(record) = record {
                self.input = rest;
                return Ok(Some(record));
            }
            input = rest;
        }
        Ok(None)
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<Record<'a>, DatagramError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.read_record().transpose()
    }
}
