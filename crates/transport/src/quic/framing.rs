//! Messages on a byte stream: a 32-bit big-endian length, then the message. The length's top two
//! bits mark a fragment of a bulk message, and the last fragment.

use bytes::{Bytes, BytesMut};
use quayvox_protocol::transport::Identity;

const HEADER_SIZE: usize = 4;
const FRAGMENT_FLAG: u32 = 1 << 31;
const LAST_FRAGMENT_FLAG: u32 = 1 << 30;

/// Returns the size limit of a message from `sender` to `receiver`.
pub fn get_max_message_size(sender: Identity, receiver: Identity) -> usize {
    match (sender, receiver) {
        (Identity::Headset { .. }, _) => 16 << 10,
        (_, Identity::Headset { .. }) => 8 << 20,
        _ => 256 << 20,
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("message size must be at most {limit} bytes, got {size}")]
pub struct OversizedMessage {
    pub size: usize,
    pub limit: usize,
}

pub fn encode_header(size: usize, limit: usize) -> Result<[u8; HEADER_SIZE], OversizedMessage> {
    let length = u32::try_from(size).ok().filter(|_| size <= limit);
    length.map(u32::to_be_bytes).ok_or(OversizedMessage { size, limit })
}

/// `size` must be within the limit of the whole message.
pub fn encode_fragment_header(size: usize, is_last: bool) -> [u8; HEADER_SIZE] {
    (size as u32 | FRAGMENT_FLAG | if is_last { LAST_FRAGMENT_FLAG } else { 0 }).to_be_bytes()
}

/// Reassembles messages. It allocates only for bytes that have arrived, and nothing when idle.
#[derive(Debug, Default)]
pub struct MessageDecoder {
    buffer: BytesMut,
    fragments: BytesMut,
}

impl MessageDecoder {
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Returns the next complete message, or an error as soon as a header exceeds `limit`.
    pub fn pop_message(&mut self, limit: usize) -> Result<Option<Bytes>, OversizedMessage> {
        while let Some(header) = self.buffer.first_chunk().copied().map(u32::from_be_bytes) {
            let flags = if header & FRAGMENT_FLAG == 0 {
                0
            } else {
                header & (FRAGMENT_FLAG | LAST_FRAGMENT_FLAG)
            };
            let size = (header - flags) as usize;
            let total_size = size + if flags == 0 { 0 } else { self.fragments.len() };
            if total_size > limit {
                return Err(OversizedMessage { size: total_size, limit });
            }
            let frame = match self.buffer.len().checked_sub(HEADER_SIZE + size) {
                None => break,
                Some(0) => std::mem::take(&mut self.buffer),
                Some(_) => self.buffer.split_to(HEADER_SIZE + size),
            };
            if flags == 0 {
                return Ok(Some(frame.freeze().slice(HEADER_SIZE..)));
            }
            self.fragments.extend_from_slice(&frame[HEADER_SIZE..]);
            if flags & LAST_FRAGMENT_FLAG != 0 {
                return Ok(Some(std::mem::take(&mut self.fragments).freeze()));
            }
        }
        Ok(None)
    }
}
