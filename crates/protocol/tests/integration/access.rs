//! Parsing of the reliable messages between headsets and relays.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_protocol::access::*;

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 20_000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn any_parsed_message_survives_a_round_trip(
        tag in 1..9u8,
        body in prop::collection::vec(prop_oneof![0..40u8, any::<u8>()], 0..12),
    ) {
        let bytes = [&[ACCESS_VERSION, tag << 3 | 2, body.len() as u8], &body[..]].concat();
        if let Ok(encoded) = HeadsetMessage::decode(&bytes).map(HeadsetMessage::into_bytes) {
            prop_assert_eq!(HeadsetMessage::decode(&encoded)?.into_bytes(), encoded);
        }
        if let Ok(message) = RelayMessage::decode(&bytes) {
            prop_assert_eq!(RelayMessage::decode(&message.clone().into_bytes())?, message);
        }
    }
}

#[test]
fn distinguishes_a_later_format_from_a_later_message_kind() {
    assert!(matches!(
        HeadsetMessage::decode(&[2, 26, 0]),
        Err(DecodeMessageError::UnsupportedVersion { actual: 2, expected: 1 })
    ));
    assert!(matches!(
        HeadsetMessage::decode(&[1, 0xfa, 0x7f, 0]),
        Err(DecodeMessageError::UnknownKind)
    ));
    assert!(matches!(HeadsetMessage::decode(&[1, 26, 0]), Ok(HeadsetMessage::RequestView(()))));
}
