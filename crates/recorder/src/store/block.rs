//! The unit of a segment file: `QVR3`, the size of a [`SignedHeader`] as a big-endian `u32`, that
//! header, and its sections. Each section is an encoded `Evidence`.

use std::io::{self, BufReader, Read, Seek, SeekFrom};

use prost::Message;
use quayvox_protocol::signing::Signature;

use super::SegmentKeys;

/// Ends with the format version.
const MAGIC: [u8; 4] = *b"QVR3";
const PREFIX_SIZE: u64 = 8;
const MAX_HEADER_SIZE: u32 = 4 << 20;

#[derive(Clone, PartialEq, Message)]
struct SignedHeader {
    /// An encoded [`Header`].
    #[prost(bytes = "vec", tag = 1)]
    header: Vec<u8>,
    /// Covers the cluster's id, the file's name and `header`.
    #[prost(bytes = "vec", tag = 2)]
    signature: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Header {
    /// The block that the recorder wrote before this one, in any file.
    #[prost(message, optional, tag = 1)]
    pub previous: Option<BlockId>,
    #[prost(message, repeated, tag = 2)]
    pub sections: Vec<Section>,
    /// Only in a file's first block.
    #[prost(message, optional, tag = 3)]
    pub key: Option<CertifiedKey>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Message)]
pub(super) struct BlockId {
    /// The Unix time of its file, in minutes.
    #[prost(int64, tag = 1)]
    pub minute: i64,
    /// The SHA-256 hash of its encoded header.
    #[prost(bytes = "vec", tag = 2)]
    pub digest: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Section {
    /// The channel of its runs and receipts. Without one, it has the alarms and the coverage.
    #[prost(uint32, optional, tag = 1)]
    pub channel: Option<u32>,
    #[prost(uint32, tag = 2)]
    pub size: u32,
    /// SHA-256.
    #[prost(bytes = "vec", tag = 3)]
    pub digest: Vec<u8>,
}

/// The key that signs a file's blocks, signed with the recorder's certificate.
#[derive(Clone, PartialEq, Message)]
pub(super) struct CertifiedKey {
    #[prost(bytes = "vec", tag = 1)]
    pub public_key: Vec<u8>,
    #[prost(message, required, tag = 2)]
    pub signature: Signature,
}

pub(super) fn compute_digest(bytes: &[u8]) -> Vec<u8> {
    ring::digest::digest(&ring::digest::SHA256, bytes).as_ref().into()
}

/// Returns the bytes that precede the sections, and the header's digest.
pub(super) fn encode_header(header: &Header, name: &str, keys: &SegmentKeys) -> (Vec<u8>, Vec<u8>) {
    let header = header.encode_to_vec();
    let digest = compute_digest(&header);
    let signed = SignedHeader { signature: keys.sign_block(name, &digest), header }.encode_to_vec();
    ([&MAGIC, &(signed.len() as u32).to_be_bytes(), &signed[..]].concat(), digest)
}

#[derive(Debug, thiserror::Error)]
pub enum ReadBlockError {
    /// At the end of a file, this is a write that a crash interrupted, and was never confirmed.
    #[error("a block is cut short")]
    Truncated,
    #[error("a block's header is malformed")]
    Malformed,
    #[error("a block's signature is invalid")]
    Signature,
    #[error("a block's contents differ from its signed checksum")]
    Checksum,
    #[error("it cannot be read: {0}")]
    Io(#[from] io::Error),
}

/// A block whose signature is valid.
pub(super) struct Block {
    pub header: Header,
    pub digest: Vec<u8>,
    sections_offset: u64,
}

impl Block {
    /// Yields each section with its offset in the file.
    pub fn iter_sections(&self) -> impl Iterator<Item = (u64, &Section)> {
        self.header.sections.iter().scan(self.sections_offset, |offset, section| {
            Some((std::mem::replace(offset, *offset + u64::from(section.size)), section))
        })
    }
}

pub(super) struct BlockReader<'a, R> {
    input: R,
    size: u64,
    offset: u64,
    name: &'a str,
    keys: &'a SegmentKeys,
    /// The key of the recorder that this one has replaced, if that wrote the file.
    other_key: Option<Vec<u8>>,
    skips_signatures: bool,
}

impl<'a, R: Read + Seek> BlockReader<'a, R> {
    pub fn new(mut input: R, name: &'a str, keys: &'a SegmentKeys) -> io::Result<Self> {
        let size = input.seek(SeekFrom::End(0))?;
        Ok(Self { input, size, offset: 0, name, keys, other_key: None, skips_signatures: false })
    }

    /// Yields the blocks whatever their signatures, so only a trusted digest can authenticate one.
    pub fn iter_unverified_blocks(mut self) -> impl Iterator<Item = Block> {
        self.skips_signatures = true;
        std::iter::from_fn(move || self.read_block()).flatten()
    }

    /// Returns the key of the recorder that wrote the file, unless that is unknown or this one.
    pub fn read_other_key(mut self) -> Option<Vec<u8>> {
        let _ = self.parse_block();
        self.other_key
    }

    /// Returns `None` at the end of the file. After an error, it continues at the next block.
    pub fn read_block(&mut self) -> Option<Result<Block, ReadBlockError>> {
        if self.offset >= self.size {
            return None;
        }
        let result = self.parse_block();
        if let Err(error) = &result {
            let next_offset = self.find_magic(self.offset + 1);
            self.offset = next_offset.unwrap_or(self.size);
            if next_offset.is_none() && matches!(error, ReadBlockError::Truncated) {
                return None;
            }
        }
        Some(result)
    }

    pub fn read_section(
        &mut self,
        offset: u64,
        section: &Section,
    ) -> Result<Vec<u8>, ReadBlockError> {
        let bytes = self.read_bytes(offset, section.size.into())?;
        (compute_digest(&bytes) == section.digest).then_some(bytes).ok_or(ReadBlockError::Checksum)
    }

    fn parse_block(&mut self) -> Result<Block, ReadBlockError> {
        let prefix = self.read_bytes(self.offset, PREFIX_SIZE)?;
        let size = prefix.strip_prefix(&MAGIC).and_then(|size| size.try_into().ok());
        let size = size.map(u32::from_be_bytes).filter(|size| *size <= MAX_HEADER_SIZE);
        let size = u64::from(size.ok_or(ReadBlockError::Malformed)?);
        let bytes = self.read_bytes(self.offset + PREFIX_SIZE, size)?;
        let signed = SignedHeader::decode(&bytes[..]).or(Err(ReadBlockError::Malformed))?;
        let header = Header::decode(&signed.header[..]).or(Err(ReadBlockError::Malformed))?;
        if let Some(key) = header.key.as_ref().filter(|key| self.keys.is_other_recorder(key)) {
            self.other_key = Some(key.public_key.clone());
        }
        let digest = compute_digest(&signed.header);
        if !self.skips_signatures
            && !self.keys.verify_block(
                self.name,
                &digest,
                &signed.signature,
                self.other_key.as_deref(),
            )
        {
            return Err(ReadBlockError::Signature);
        }
        let sections_offset = self.offset + PREFIX_SIZE + size;
        let sizes = header.sections.iter().map(|section| u64::from(section.size));
        let end_offset = sections_offset + sizes.sum::<u64>();
        if end_offset > self.size {
            return Err(ReadBlockError::Truncated);
        }
        self.offset = end_offset;
        Ok(Block { header, digest, sections_offset })
    }

    fn read_bytes(&mut self, offset: u64, size: u64) -> Result<Vec<u8>, ReadBlockError> {
        if offset + size > self.size {
            return Err(ReadBlockError::Truncated);
        }
        let mut bytes = vec![0; size as usize];
        self.input.seek(SeekFrom::Start(offset))?;
        self.input.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    fn find_magic(&mut self, offset: u64) -> Option<u64> {
        self.input.seek(SeekFrom::Start(offset)).ok()?;
        let mut window = 0u32;
        let index =
            BufReader::new(&mut self.input).bytes().map_while(Result::ok).position(|byte| {
                window = window << 8 | u32::from(byte);
                window == u32::from_be_bytes(MAGIC)
            })?;
        Some(offset + (index + 1 - MAGIC.len()) as u64)
    }
}
