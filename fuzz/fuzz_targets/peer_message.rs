//! Messages between control nodes.
#![no_main]

use quayvox_control::PeerEnvelope;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(envelope) = PeerEnvelope::from_bytes(bytes) {
        assert_eq!(PeerEnvelope::from_bytes(&envelope.clone().into_bytes()).unwrap(), envelope);
    }
});
