//! A frame that is encoded relative to an earlier frame of its burst in the same datagram, the
//! *base*. That saves 20 of the 30 bytes before the payload.

use bytes::{Buf, BufMut};

use super::wire::{read_varint, write_varint};
use super::{DatagramError, Frame, FrameAge, MAX_PAYLOAD_SIZE, Stamp};

/// What a continuation adds to its base.
#[derive(Clone, Copy)]
pub(super) struct FrameOffset {
    sequence: u8,
    capture_micros: u32,
}

impl FrameOffset {
    pub const MAX_HEADER_SIZE: usize = 12;

    /// Returns `None` unless `stamp` can be encoded relative to `base`.
    pub fn from_stamps(base: &Stamp, stamp: &Stamp) -> Option<Self> {
        let sequence = u8::try_from(stamp.sequence.wrapping_sub(base.sequence)).ok()?;
        let is_same_burst = (base.route, base.stream, base.site)
            == (stamp.route, stamp.stream, stamp.site)
            && base.burst_index.saturating_add(sequence) == stamp.burst_index;
        is_same_burst.then_some(Self {
            sequence,
            capture_micros: stamp.capture_micros.wrapping_sub(base.capture_micros),
        })
    }

    /// The talker's clock drifts, which adds to the error.
    pub fn apply_to_age(self, base: FrameAge) -> FrameAge {
        let error_micros = base.error_micros.saturating_add(self.capture_micros / 16);
        FrameAge { micros: base.micros.saturating_sub(self.capture_micros), error_micros }
    }

    pub fn encode_frame(self, frame: &Frame<'_>, output: &mut &mut [u8]) {
        output.put_slice(&[frame.encode_flags(), self.sequence]);
        write_varint(output, self.capture_micros);
        write_varint(output, frame.stamp.next_due_micros);
        output.put_slice(frame.payload);
    }
}

pub(super) fn decode_continuation<'a>(
    base: &Frame<'_>,
    mut input: &'a [u8],
) -> Result<Frame<'a>, DatagramError> {
    let flags = input.try_get_u8()?;
    let offset =
        FrameOffset { sequence: input.try_get_u8()?, capture_micros: read_varint(&mut input)? };
    let stamp = Stamp {
        sequence: base.stamp.sequence.wrapping_add(offset.sequence.into()),
        capture_micros: base.stamp.capture_micros.wrapping_add(offset.capture_micros),
        next_due_micros: read_varint(&mut input)?,
        burst_index: base.stamp.burst_index.saturating_add(offset.sequence),
        ..base.stamp
    };
    if input.len() > MAX_PAYLOAD_SIZE {
        return Err(DatagramError::Malformed);
    }
    Frame {
        stamp,
        age: offset.apply_to_age(base.age),
        delivery: base.delivery,
        is_recovered: false,
        payload: input,
    }
    .with_flags(flags)
}
