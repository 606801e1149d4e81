//! A site's stored evacuation message, and its transfer from a relay to a headset.

use bytes::Bytes;
use prost::Message;

#[derive(Clone, PartialEq, Eq, Message)]
pub struct EvacuationMessage {
    #[prost(uint32, tag = "1")]
    pub site: u32,
    /// Not 0. A greater one replaces the message, and no two messages of a site have the same one.
    #[prost(uint64, tag = "2")]
    pub version: u64,
    /// Opus frames of 20 ms. With none, devices sound only the tone.
    #[prost(bytes = "bytes", repeated, tag = "3")]
    pub frames: Vec<Bytes>,
}

impl EvacuationMessage {
    /// 60 s.
    pub const MAX_FRAME_COUNT: usize = 3000;
    /// Of the encoded message, in bytes.
    pub const MAX_SIZE: usize = 384 << 10;
}

/// Asks for the part of the encoded `EvacuationMessage` that starts at `offset`.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct MessageRequest {
    #[prost(uint32, tag = "1")]
    pub offset: u32,
}

/// A part of the encoded `EvacuationMessage` of the relay's site. With no `data`, it only announces it.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct MessageChunk {
    #[prost(uint32, tag = "1")]
    pub site: u32,
    #[prost(uint64, tag = "2")]
    pub version: u64,
    /// Of the whole message, in bytes.
    #[prost(uint32, tag = "3")]
    pub total_size: u32,
    #[prost(uint32, tag = "4")]
    pub offset: u32,
    #[prost(bytes = "bytes", tag = "5")]
    pub data: Bytes,
    /// The least time until the next request, which keeps the transfers within an access point's airtime.
    #[prost(uint32, tag = "6")]
    pub interval_ms: u32,
}
