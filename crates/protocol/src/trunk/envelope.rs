//! The encoding of a reliable message: a version byte, then one field of a Protocol Buffers oneof.

use bytes::Bytes;

#[derive(Debug, thiserror::Error)]
pub enum DecodeEnvelopeError {
    #[error("message is empty")]
    Empty,
    #[error("message has format version {actual}, expected {expected}; run compatible releases")]
    UnsupportedVersion { actual: u8, expected: u8 },
    #[error("message is malformed: {0}")]
    Malformed(#[from] prost::DecodeError),
    /// Sent by a later release. The receiver ignores it.
    #[error("message is of an unknown kind")]
    UnknownKind,
}

pub fn encode_envelope(version: u8, envelope: impl prost::Message) -> Bytes {
    let mut bytes = Vec::with_capacity(1 + envelope.encoded_len());
    bytes.push(version);
    envelope.encode_raw(&mut bytes);
    bytes.into()
}

pub fn decode_envelope<T: prost::Message + Default>(
    expected: u8,
    bytes: &[u8],
) -> Result<T, DecodeEnvelopeError> {
    match bytes.split_first().ok_or(DecodeEnvelopeError::Empty)? {
        (&actual, body) if actual == expected => Ok(T::decode(body)?),
        (&actual, _) => Err(DecodeEnvelopeError::UnsupportedVersion { actual, expected }),
    }
}
