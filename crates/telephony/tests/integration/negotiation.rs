//! SDP offers and answers.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_telephony::sip::{NegotiationError, Negotiator, SrtpPolicy};
use quayvox_telephony::{Codec, PayloadFormat, SrtpSuite};

use crate::peer::create_sdp;

const KEY: &str = "inline:QUFBQUFBQUFBQUFBQUFBQUFBQUFBQUFBQUFBQUFB";

fn create_negotiator(codecs: &[Codec], policy: SrtpPolicy, key_byte: u8) -> Negotiator {
    Negotiator::new(([127, 0, 0, 1], 4000).into(), codecs, policy, [key_byte; 30], 1)
}

#[test]
fn two_negotiators_agree_on_each_codec_and_on_keys() {
    use SrtpPolicy::{Optional, Required};
    for codec in Codec::ALL {
        for (policy, is_confidential, has_keys) in
            [(Optional, false, false), (Optional, true, true), (Required, false, true)]
        {
            let mut caller = create_negotiator(&Codec::ALL, policy, 1);
            let mut callee = create_negotiator(&[codec], Optional, 2);
            let (callee_plan, answer) =
                callee.handle_offer(&caller.create_offer(is_confidential)).unwrap();
            let caller_plan = caller.handle_answer(&answer).unwrap();
            assert_eq!(caller_plan.send_format.codec, codec);
            assert!(caller_plan.send_format.event_payload_type.is_some());
            assert_eq!(caller_plan.send_key.is_some(), has_keys);
            for (sender, receiver) in [(&caller_plan, &callee_plan), (&callee_plan, &caller_plan)] {
                assert_eq!(sender.send_format, receiver.receive_format);
                assert_eq!(sender.send_key, receiver.receive_key);
                assert!(!has_keys || sender.send_key != sender.receive_key);
            }
        }
    }
}

#[test]
fn answers_with_the_callers_payload_types_and_refuses_its_other_streams() {
    let offer = create_sdp(
        5000,
        &format!(
            "RTP/SAVP 18 96 0 97 98\na=rtpmap:96 OPUS/48000/2\na=rtpmap:97 telephone-event/8000\n\
             a=rtpmap:98 telephone-event/48000\na=crypto:1 AEAD_AES_256_GCM {KEY}\n\
             a=crypto:2 AES_CM_128_HMAC_SHA1_80 {KEY}|2^20|1:4\n\
             a=crypto:3 AES_CM_128_HMAC_SHA1_32 {KEY}|2^31\nm=video 5002 RTP/AVP 31"
        ),
    );
    let (plan, answer) = create_negotiator(&Codec::ALL, SrtpPolicy::Required, 1)
        .handle_offer(offer.as_bytes())
        .unwrap();
    assert_eq!(
        plan.send_format,
        PayloadFormat { codec: Codec::Opus, payload_type: 96, event_payload_type: Some(98) }
    );
    assert_eq!(plan.receive_key.unwrap().suite, SrtpSuite::AesCm128HmacSha1_32);
    let answer = String::from_utf8(answer).unwrap();
    for expected in
        ["m=audio 4000 RTP/SAVP 96 98\r", "a=crypto:3 AES_CM_128_HMAC_SHA1_32", "m=video 0 "]
    {
        assert!(answer.contains(expected), "{answer}");
    }
}

#[test]
fn refuses_what_it_cannot_carry() {
    let plain = create_sdp(5000, "RTP/AVP 0");
    for (policy, offer, expected) in [
        (SrtpPolicy::Required, plain.clone(), NegotiationError::NoKey),
        (SrtpPolicy::Optional, create_sdp(5000, "RTP/SAVP 0"), NegotiationError::NoKey),
        (SrtpPolicy::Optional, create_sdp(5000, "RTP/AVP 18"), NegotiationError::NoCodec),
        (SrtpPolicy::Optional, create_sdp(5000, "UDP/TLS/RTP/SAVPF 0"), NegotiationError::NoAudio),
        (
            SrtpPolicy::Optional,
            plain.replace("c=IN IP4 127", "c=IN IP4 239"),
            NegotiationError::NoAddress,
        ),
    ] {
        assert_eq!(
            create_negotiator(&Codec::ALL, policy, 1).handle_offer(offer.as_bytes()).err(),
            Some(expected)
        );
    }
    let mut negotiator = create_negotiator(&Codec::ALL, SrtpPolicy::Required, 1);
    negotiator.create_offer(true);
    assert_eq!(negotiator.handle_answer(plain.as_bytes()), Err(NegotiationError::NoKey));
}

#[test]
fn the_version_changes_only_with_the_description() {
    let mut negotiator = create_negotiator(&Codec::ALL, SrtpPolicy::Optional, 1);
    let plain = create_sdp(5000, "RTP/AVP 0");
    let held = plain.replace("c=IN IP4 127.0.0.1", "c=IN IP4 0.0.0.0");
    let versions = [&plain, &plain, &held, &plain].map(|offer| {
        let (plan, answer) = negotiator.handle_offer(offer.as_bytes()).unwrap();
        assert_eq!(plan.is_sending, *offer == plain);
        String::from_utf8(answer).unwrap().split(' ').nth(2).unwrap().to_owned()
    });
    assert_eq!(versions, ["1", "1", "2", "3"]);
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 5000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_damaged_offer_is_refused_or_gets_a_valid_answer(
        edits in prop::collection::vec((any::<prop::sample::Index>(), "[ :/|;=0-9am\r\né]{0,3}"), 1..5),
    ) {
        let mut caller = create_negotiator(&Codec::ALL, SrtpPolicy::Optional, 1);
        let mut offer = caller.create_offer(true);
        for (index, text) in edits {
            let index = index.index(offer.len());
            offer.splice(index..=index, text.bytes());
        }
        let _ = caller.handle_answer(&offer);
        if let Ok((plan, answer)) = create_negotiator(&Codec::ALL, SrtpPolicy::Optional, 2).handle_offer(&offer) {
            let (reverse_plan, _) = caller.handle_offer(&answer).unwrap();
            prop_assert_eq!(reverse_plan.send_format.codec, plan.receive_format.codec);
            prop_assert_eq!(reverse_plan.receive_key, plan.send_key);
        }
    }
}
