//! Header compression for a trunk on a slow line. A frame is encoded relative to a *context*: an
//! earlier frame of its burst that the peer has acknowledged. No loss can therefore make a later
//! frame unreadable, and a released peer, which requests nothing, gets whole frames. See
//! `docs/development/wan.md`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::{Buf, BufMut};
use quayvox_routing::UserId;

use super::continuation::FrameOffset;
use super::wire::{read_varint, write_varint};
use super::{
    DatagramError, DatagramWriter, Delivery, FRAME_DURATION, Frame, FrameAge, MAX_PAYLOAD_SIZE,
    MIN_EXTENSION_KIND, Record, Stamp, StreamId,
};

const CONTEXT_KIND: u8 = MIN_EXTENSION_KIND + 16;
const COMPRESSED_KIND: u8 = CONTEXT_KIND + 1;

/// The receiver keeps this many contexts. The sender uses only the newer half, which allows for reordering.
const CONTEXT_COUNT: u16 = 4096;
/// A context is replaced after this many frames, before the sequence offset overflows.
const MAX_SEQUENCE_OFFSET: u32 = 250;
const MAX_ACKNOWLEDGEMENT_SIZE: usize = 254;
const FRAME_MICROS: u32 = FRAME_DURATION.as_micros() as u32;

#[derive(Clone, Copy)]
struct Context {
    id: u16,
    stamp: Stamp,
}

/// The latest `CONTEXT_COUNT` contexts of one direction.
#[derive(Default)]
struct ContextTable(BTreeMap<u16, Context>);

impl ContextTable {
    fn insert_context(&mut self, context: Context) {
        self.0.insert(context.id % CONTEXT_COUNT, context);
    }

    fn find_context(&self, id: u16) -> Option<Context> {
        self.0.get(&(id % CONTEXT_COUNT)).copied().filter(|context| context.id == id)
    }
}

/// Both directions of one trunk.
#[derive(Default)]
pub struct HeaderCodec {
    next_id: u16,
    /// The peer has sent an acknowledgement record, and so knows the other kinds.
    is_supported: bool,
    sent_contexts: ContextTable,
    acknowledged_contexts: BTreeMap<(UserId, StreamId), Context>,
    received_contexts: ContextTable,
    /// The body of the next acknowledgement record.
    pending_acknowledgements: Vec<u8>,
}

impl HeaderCodec {
    /// The record kinds to pass to `read_frame`.
    pub const FRAME_KINDS: RangeInclusive<u8> = CONTEXT_KIND..=COMPRESSED_KIND;
    pub const ACKNOWLEDGEMENT_KIND: u8 = CONTEXT_KIND + 2;

    /// `first_id` should differ from that of an earlier trunk to the same peer.
    pub fn new(first_id: u16) -> Self {
        Self { next_id: first_id, ..Self::default() }
    }

    /// Call it at a reconnection, after which the peer may have no contexts.
    pub fn reset_contexts(&mut self) {
        (self.sent_contexts, self.acknowledged_contexts) = Default::default();
    }

    /// Like `DatagramWriter::push`. Unless `is_limited`, the frame is written whole.
    #[inline]
    pub fn write_frame(
        &mut self,
        writer: &mut DatagramWriter<'_>,
        frame: Frame<'_>,
        is_limited: bool,
    ) -> bool {
        if is_limited && self.is_supported && frame.payload.len() <= MAX_PAYLOAD_SIZE {
            self.compress_frame(writer, &frame)
        } else {
            writer.push(&Record::Frame(frame))
        }
    }

    fn compress_frame(&mut self, writer: &mut DatagramWriter<'_>, frame: &Frame<'_>) -> bool {
        let stamp = frame.stamp;
        let context = self.acknowledged_contexts.get(&(stamp.route.talker, stamp.stream));
        let context = context.filter(|context| {
            is_recent(context.id, self.next_id)
                && stamp.sequence.wrapping_sub(context.stamp.sequence) <= MAX_SEQUENCE_OFFSET
                && FrameOffset::from_stamps(&context.stamp, &stamp).is_some()
        });
        let mut buffer = [0; u8::MAX as usize];
        let mut output = &mut buffer[..];
        output.put_u16(context.map_or(self.next_id, |context| context.id));
        let kind = if let Some(context) = context {
            encode_difference(&context.stamp, frame, &mut output);
            COMPRESSED_KIND
        } else {
            frame.encode(&mut output);
            CONTEXT_KIND
        };
        let size = usize::from(u8::MAX) - output.len();
        let is_written = writer.push(&Record::Extension { kind, body: &buffer[..size] });
        if is_written && kind == CONTEXT_KIND {
            self.sent_contexts.insert_context(Context { id: self.next_id, stamp });
            self.next_id = self.next_id.wrapping_add(1);
            if self.next_id.is_multiple_of(CONTEXT_COUNT) {
                self.acknowledged_contexts.retain(|_, context| is_recent(context.id, self.next_id));
            }
        }
        is_written
    }

    /// Call it while the peer's line is limited. An empty record permits the peer to send contexts.
    pub fn write_acknowledgements(&mut self, writer: &mut DatagramWriter<'_>) {
        let body = &self.pending_acknowledgements;
        if writer.push(&Record::Extension { kind: Self::ACKNOWLEDGEMENT_KIND, body }) {
            self.pending_acknowledgements.clear();
        }
    }

    pub fn read_acknowledgements(&mut self, body: &[u8]) {
        self.is_supported = true;
        let ids = body.as_chunks().0.iter().map(|bytes| u16::from_be_bytes(*bytes));
        for context in ids.filter_map(|id| self.sent_contexts.find_context(id)) {
            let key = (context.stamp.route.talker, context.stamp.stream);
            self.acknowledged_contexts.insert(key, context);
        }
    }

    /// Returns `None` if the frame's context is unknown.
    pub fn read_frame<'a>(
        &mut self,
        kind: u8,
        mut body: &'a [u8],
    ) -> Result<Option<Frame<'a>>, DatagramError> {
        let id = body.try_get_u16()?;
        if kind == COMPRESSED_KIND {
            let context = self.received_contexts.find_context(id);
            return context.map(|context| decode_difference(&context.stamp, body)).transpose();
        }
        let frame = Frame::decode(body)?;
        self.received_contexts.insert_context(Context { id, stamp: frame.stamp });

        if self.pending_acknowledgements.len() < MAX_ACKNOWLEDGEMENT_SIZE {
            self.pending_acknowledgements.put_u16(id);
        }
        Ok(Some(frame))
    }
}

fn is_recent(id: u16, next_id: u16) -> bool {
    next_id.wrapping_sub(id) <= CONTEXT_COUNT / 2
}

fn predict_capture_micros(base: &Stamp, offset: u8) -> u32 {
    base.capture_micros.wrapping_add(FRAME_MICROS * u32::from(offset))
}

/// Writes the error of `prediction` in zigzag encoding.
fn write_residual(output: &mut &mut [u8], value: u32, prediction: u32) {
    let residual = value.wrapping_sub(prediction) as i32;
    write_varint(output, (residual << 1 ^ residual >> 31) as u32);
}

fn read_residual(input: &mut &[u8], prediction: u32) -> Result<u32, DatagramError> {
    let bits: u32 = read_varint(input)?;
    Ok(prediction.wrapping_add(bits >> 1 ^ (bits & 1).wrapping_neg()))
}

fn encode_difference(base: &Stamp, frame: &Frame<'_>, output: &mut &mut [u8]) {
    let offset = frame.stamp.sequence.wrapping_sub(base.sequence) as u8;
    output.put_slice(&[frame.encode_flags(), offset]);
    write_residual(output, frame.stamp.capture_micros, predict_capture_micros(base, offset));
    write_residual(output, frame.stamp.next_due_micros, base.next_due_micros);
    write_varint(output, frame.age.micros);
    write_varint(output, frame.age.error_micros);
    output.put_slice(frame.payload);
}

fn decode_difference<'a>(base: &Stamp, mut input: &'a [u8]) -> Result<Frame<'a>, DatagramError> {
    let (flags, offset) = (input.try_get_u8()?, input.try_get_u8()?);
    let stamp = Stamp {
        sequence: base.sequence.wrapping_add(offset.into()),
        burst_index: base.burst_index.saturating_add(offset),
        capture_micros: read_residual(&mut input, predict_capture_micros(base, offset))?,
        next_due_micros: read_residual(&mut input, base.next_due_micros)?,
        ..*base
    };
    let age = FrameAge { micros: read_varint(&mut input)?, error_micros: read_varint(&mut input)? };
    if input.len() > MAX_PAYLOAD_SIZE {
        return Err(DatagramError::Malformed);
    }
    Frame { stamp, age, delivery: Delivery::First, is_recovered: false, payload: input }
        .with_flags(flags)
}
