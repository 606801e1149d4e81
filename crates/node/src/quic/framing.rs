//! Messages on a byte stream: a 32-bit big-endian length, then the message.

use bytes::{Bytes, BytesMut};
use quayvox_protocol::transport::Identity;

const HEADER_SIZE: usize = 4;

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

/// Reassembles messages. It allocates only for bytes that have arrived, and nothing when idle.
#[derive(Debug, Default)]
pub struct MessageDecoder {
    buffer: BytesMut,
}

impl MessageDecoder {
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Returns the next complete message, or an error as soon as a header exceeds `limit`.
    pub fn pop_message(&mut self, limit: usize) -> Result<Option<Bytes>, OversizedMessage> {
        let Some(header) = self.buffer.first_chunk() else { return Ok(None) };
        let size = u32::from_be_bytes(*header) as usize;
        if size > limit {
            return Err(OversizedMessage { size, limit });
        }
        let frame = match self.buffer.len().checked_sub(HEADER_SIZE + size) {
            None => return Ok(None),
            Some(0) => std::mem::take(&mut self.buffer),
            Some(_) => self.buffer.split_to(HEADER_SIZE + size),
        };
        Ok(Some(frame.freeze().slice(HEADER_SIZE..)))
    }
}
