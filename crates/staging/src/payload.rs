//! The staged bytes, and messages that are abbreviated by references to them.

use std::hash::BuildHasher;
use std::io::{Read, Write};

use bytes::Bytes;
use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use ring::digest::{SHA256, digest};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::message::{Abbreviation, Piece};

/// In bytes. It exceeds the largest request.
pub(crate) const MAX_PAYLOAD_SIZE: usize = 64 << 20;
/// The size limit of a message between nodes.
const MAX_EXPANDED_SIZE: usize = 256 << 20;
/// Level 1 has no Huffman tables of its own, and higher levels delay the commit for little gain.
const COMPRESSION_LEVEL: u32 = 2;
/// A match is found if it includes one aligned block of the payload.
const BLOCK_SIZE: usize = 64;
/// So that an unrelated message costs little, the search covers only the first `SEARCH_WINDOW` bytes
/// of each `SEARCH_STRIDE`, and ends after `MAX_LITERAL_SIZE`. A match extends backwards.
const SEARCH_WINDOW: usize = 3 * BLOCK_SIZE;
const SEARCH_STRIDE: usize = 2 << 10;
const MAX_LITERAL_SIZE: usize = 1 << 20;

/// The start of the payload's SHA-256.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PayloadId(pub(crate) [u8; 16]);

/// Its constructors take time in proportion to its size, and so belong in a job.
pub struct Payload {
    id: PayloadId,
    plain: Bytes,
    pub(crate) compressed: Bytes,
    /// The offset of a block of `plain`, by its hash.
    blocks: FxHashMap<u64, u32>,
}

impl Payload {
    pub fn new(plain: Bytes) -> Self {
        let mut encoder = DeflateEncoder::new(Vec::new(), Compression::new(COMPRESSION_LEVEL));
        let compressed = encoder.write_all(&plain).and_then(|()| encoder.finish());
        Self::from_parts(plain, compressed.expect("a Vec grows as needed").into())
    }

    /// Returns `None` unless `compressed` is the payload with `id`.
    pub fn decompress(id: PayloadId, compressed: Bytes) -> Option<Self> {
        let mut plain = Vec::new();
        let decoder = DeflateDecoder::new(&compressed[..]);
        decoder.take(MAX_PAYLOAD_SIZE as u64).read_to_end(&mut plain).ok()?;
        plain.shrink_to_fit();
        Some(Self::from_parts(plain.into(), compressed)).filter(|payload| payload.id == id)
    }

    fn from_parts(plain: Bytes, compressed: Bytes) -> Self {
        let id = *digest(&SHA256, &plain).as_ref().first_chunk().expect("SHA-256 yields 32 bytes");
        let blocks = plain.chunks_exact(BLOCK_SIZE).enumerate().rev();
        let blocks = blocks
            .map(|(index, block)| (FxBuildHasher.hash_one(block), (index * BLOCK_SIZE) as u32));
        Self { id: PayloadId(id), blocks: blocks.collect(), plain, compressed }
    }

    pub fn get_id(&self) -> PayloadId {
        self.id
    }

    pub fn get_bytes(&self) -> &Bytes {
        &self.plain
    }

    pub fn get_compressed_size(&self) -> usize {
        self.compressed.len()
    }

    /// Returns `None` if `message` has no block of the payload.
    pub(crate) fn abbreviate_message(&self, message: &Bytes) -> Option<Abbreviation> {
        let (mut pieces, mut literal_start, mut position) = (Vec::new(), 0, 0);
        while position - literal_start <= MAX_LITERAL_SIZE
            && let Some(block) = message.get(position..position + BLOCK_SIZE)
        {
            let offset =
                self.blocks.get(&FxBuildHasher.hash_one(block)).map(|start| *start as usize);
            let Some(offset) = offset.filter(|offset| self.plain[*offset..].starts_with(block))
            else {
                position += 1;
                if (position - literal_start) % SEARCH_STRIDE == SEARCH_WINDOW {
                    position += SEARCH_STRIDE - SEARCH_WINDOW;
                }
                continue;
            };
            let preceding = message[literal_start..position].iter().rev();
            let pairs = preceding.zip(self.plain[..offset].iter().rev());
            let back_count = pairs.take_while(|(left, right)| left == right).count();
            let length = count_equal_bytes(&message[position..], &self.plain[offset..]);
            pieces.push(Piece {
                literal: message.slice(literal_start..position - back_count),
                start: (offset - back_count) as u32,
                length: (back_count + length) as u32,
            });
            position += length;
            literal_start = position;
        }
        (!pieces.is_empty()).then(|| {
            pieces.push(Piece { literal: message.slice(literal_start..), start: 0, length: 0 });
            Abbreviation { pieces }
        })
    }

    /// Returns `None` if a range is outside the payload, or the message would be too large.
    pub(crate) fn expand_message(&self, abbreviation: &Abbreviation) -> Option<Bytes> {
        let mut parts = Vec::new();
        for Piece { literal, start, length } in &abbreviation.pieces {
            parts.extend([
                &literal[..],
                self.plain.get(*start as usize..)?.get(..*length as usize)?,
            ]);
        }
        let size: usize = parts.iter().map(|part| part.len()).sum();
        (size <= MAX_EXPANDED_SIZE).then(|| parts.concat().into())
    }
}

/// Returns the length of the common prefix.
fn count_equal_bytes(left: &[u8], right: &[u8]) -> usize {
    let blocks = left.chunks_exact(BLOCK_SIZE).zip(right.chunks_exact(BLOCK_SIZE));
    let start = blocks.take_while(|(left, right)| left == right).count() * BLOCK_SIZE;
    let pairs = left[start..].iter().zip(&right[start..]);
    start + pairs.take_while(|(left, right)| left == right).count()
}
