//! Messages between the shells of a headset and a relay, which no state machine sees.

use bytes::Bytes;

use super::{ACCESS_VERSION, decode_envelope, encode_envelope};

/// The version, and the Protocol Buffers key of `Envelope::payload`.
const PREFIX: [u8; 3] = [ACCESS_VERSION, 0xa2, 0x06];

/// Its tag is reserved in `HeadsetMessage` and `RelayMessage`.
#[derive(Clone, PartialEq, prost::Message)]
struct Envelope {
    #[prost(bytes = "bytes", required, tag = "100")]
    payload: Bytes,
}

pub fn encode_service_message(payload: Bytes) -> Bytes {
    encode_envelope(ACCESS_VERSION, Envelope { payload })
}

/// Returns the payload, or `None` for any other kind of message.
pub fn decode_service_message(message: &[u8]) -> Option<Bytes> {
    let message = message.starts_with(&PREFIX).then_some(message)?;
    Some(decode_envelope::<Envelope>(ACCESS_VERSION, message).ok()?.payload)
}

#[test]
fn state_machines_ignore_a_service_message() {
    use super::{DecodeMessageError, HeadsetMessage, RelayMessage};
    let message = encode_service_message("{}".into());
    assert_eq!(decode_service_message(&message), Some("{}".into()));
    assert_eq!(decode_service_message(&HeadsetMessage::Probe(()).into_bytes()), None);
    assert!(matches!(HeadsetMessage::decode(&message), Err(DecodeMessageError::UnknownKind)));
    assert!(matches!(RelayMessage::decode(&message), Err(DecodeMessageError::UnknownKind)));
}
