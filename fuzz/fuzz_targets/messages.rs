//! Stream framing, and the reliable messages of headsets, relays and control nodes.
#![no_main]

use quayvox_node::quic::framing::MessageDecoder;
use quayvox_protocol::access::{HeadsetMessage, RelayMessage};
use quayvox_protocol::distribution::{ControlToRelay, RelayToControl};
use quayvox_protocol::trunk::TrunkMessage;

macro_rules! check_round_trip {
    ($bytes:expr, $($message:ty),*) => {$(
        if let Ok(encoded) = <$message>::decode($bytes).map(<$message>::into_bytes) {
            assert_eq!(<$message>::decode(&encoded).unwrap().into_bytes(), encoded);
        }
    )*};
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_round_trip!(bytes, HeadsetMessage, RelayMessage, TrunkMessage);
    check_round_trip!(bytes, ControlToRelay, RelayToControl);
    let mut decoder = MessageDecoder::default();
    for chunk in bytes.chunks(7) {
        decoder.push_bytes(chunk);
        while let Ok(Some(message)) = decoder.pop_message(100) {
            assert!(message.len() <= 100);
        }
    }
});
