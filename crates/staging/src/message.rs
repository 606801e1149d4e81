//! Staging's messages. Each is one more kind in its connection's own envelope, which a node that
//! predates staging skips.

use bytes::Bytes;
use prost::{Enumeration, Message, Oneof};
use quayvox_protocol::trunk::envelope::encode_envelope;

use crate::PayloadId;

/// The protobuf key of [`Envelope::message`], which follows the version byte.
const ENVELOPE_KEY: [u8; 2] = [0xc2, 0x0c];

#[derive(Message)]
struct Envelope {
    #[prost(message, required, tag = 200)]
    message: StagingMessage,
}

#[derive(Message)]
struct StagingMessage {
    #[prost(bytes, tag = 1)]
    id: Vec<u8>,
    #[prost(oneof = "Body", tags = "2, 3, 4, 5, 6, 7")]
    body: Option<Body>,
}

#[derive(Oneof)]
pub(crate) enum Body {
    /// Has the payload's compressed size.
    #[prost(uint32, tag = 2)]
    Offer(u32),
    #[prost(message, tag = 3)]
    Fetch(()),
    #[prost(bytes = "bytes", tag = 4)]
    Chunk(Bytes),
    /// Answers an offer, and is repeated until it is `Ready`.
    #[prost(enumeration = "Progress", tag = 5)]
    Progress(i32),
    /// No further `Abbreviation` follows.
    #[prost(message, tag = 6)]
    Release(()),
    #[prost(message, tag = 7)]
    Abbreviation(Abbreviation),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Enumeration)]
#[repr(i32)]
pub(crate) enum Progress {
    Receiving = 0,
    /// The node keeps the payload until `Release`.
    Holding = 1,
    /// It holds the payload, and nobody needs to wait for it.
    Ready = 2,
}

/// Any message of the connection, as literal bytes and ranges of the payload.
#[derive(Message)]
pub(crate) struct Abbreviation {
    #[prost(message, repeated, tag = 1)]
    pub pieces: Vec<Piece>,
}

#[derive(Message)]
pub(crate) struct Piece {
    /// Precedes the range.
    #[prost(bytes = "bytes", tag = 1)]
    pub literal: Bytes,
    #[prost(uint32, tag = 2)]
    pub start: u32,
    #[prost(uint32, tag = 3)]
    pub length: u32,
}

impl Body {
    pub fn into_bytes(self, version: u8, id: PayloadId) -> Bytes {
        let message = StagingMessage { id: id.0.into(), body: Some(self) };
        encode_envelope(version, Envelope { message })
    }

    pub fn is_staging_message(bytes: &[u8]) -> bool {
        bytes.get(1..).is_some_and(|envelope| envelope.starts_with(&ENVELOPE_KEY))
    }

    /// Also returns the version byte. Returns `None` for a malformed message or an unknown kind.
    pub fn decode(bytes: &Bytes) -> Option<(u8, PayloadId, Self)> {
        let version = *bytes.first()?;
        let StagingMessage { id, body } = Envelope::decode(bytes.slice(1..)).ok()?.message;
        Some((version, PayloadId(id.try_into().ok()?), body?))
    }
}
