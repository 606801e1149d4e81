//! Bounds-checked big-endian and LEB128 primitives.

use bytes::{Buf, BufMut, TryGetError};

use super::DatagramError;

impl From<TryGetError> for DatagramError {
    fn from(_: TryGetError) -> Self {
        Self::Malformed
    }
}

#[inline]
pub(super) fn write_varint(output: &mut &mut [u8], value: impl Into<u64>) {
    prost::encoding::encode_varint(value.into(), output);
}

#[inline]
pub(super) fn read_varint<T: TryFrom<u64>>(input: &mut &[u8]) -> Result<T, DatagramError> {
    let value = prost::encoding::decode_varint(input).map_err(|_| DatagramError::Malformed)?;
    T::try_from(value).map_err(|_| DatagramError::Malformed)
}

/// Writes `None` as 0 and `Some(value)` as `value + 1`.
pub(super) fn write_optional(output: &mut &mut [u8], value: Option<u32>) {
    write_varint(output, value.map_or(0, |value| u64::from(value) + 1));
}

pub(super) fn read_optional(input: &mut &[u8]) -> Result<Option<u32>, DatagramError> {
    let value = read_varint::<u64>(input)?.checked_sub(1);
    value.map(u32::try_from).transpose().map_err(|_| DatagramError::Malformed)
}

/// Writes up to 8 flags as one byte, the first in the least significant bit.
#[inline]
pub(super) fn write_flags<const N: usize>(output: &mut &mut [u8], flags: [bool; N]) {
    output.put_u8(flags.iter().rev().fold(0, |byte, flag| byte << 1 | u8::from(*flag)));
}

#[inline]
pub(super) fn read_flags<const N: usize>(input: &mut &[u8]) -> Result<[bool; N], DatagramError> {
    let byte = input.try_get_u8()?;
    Ok(std::array::from_fn(|index| byte >> index & 1 == 1))
}
