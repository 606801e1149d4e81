//! Seeded property tests of the trunk protocol's parsers.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use prost::Message;
use quayvox_protocol::datagram::{DatagramWriter, LineProbe, Link};
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::VoiceKeys;
use quayvox_protocol::trunk::{
    Availability, ENCAPSULATION_SIZE, EncapsulatedDatagram, Feedback, Heartbeat, Presence, Routing,
    TRUNK_VERSION, TrunkMessage, encapsulate_datagram,
};
use quayvox_routing::{NodeId, Revision, UserId};

const AVAILABILITIES: &[Availability] = &[
    Availability::Unreachable,
    Availability::EarpieceLost,
    Availability::ListenOnly,
    Availability::Reachable,
];

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, cases: 2000, ..Default::default() })]

    #[test]
    fn arbitrary_bytes_fail_or_encode_to_an_equal_value(body in prop::collection::vec(0u8..64, 0..12)) {
        if let Ok(message) = TrunkMessage::decode(&[&[TRUNK_VERSION], &body[..]].concat()) {
            prop_assert_eq!(TrunkMessage::decode(&message.clone().into_bytes()).unwrap(), message);
        }
        if let Ok(heartbeat) = Heartbeat::parse(&body) {
            prop_assert_eq!(Heartbeat::parse(&heartbeat.encode_to_vec()), Ok(heartbeat));
        }
    }

    #[test]
    fn a_datagram_of_any_permitted_size_survives_encapsulation(expected in prop::collection::vec(any::<u8>(), 0..=MAX_DATAGRAM_SIZE - ENCAPSULATION_SIZE), node: u32) {
        let (now, mut buffer) = (LocalTime::MIN_START, [0; MAX_DATAGRAM_SIZE]);
        let mut link = Link::new(&VoiceKeys { send: [1; 16], receive: [1; 16] }, Default::default());
        let mut writer = DatagramWriter::new(&mut buffer);
        encapsulate_datagram(&mut writer, NodeId(node), &expected);
        let length = link.seal(now, writer);
        let records = link.open(now, &mut buffer[..length]).unwrap().records;
        let actual = EncapsulatedDatagram::from_records(records.clone()).unwrap();
        prop_assert_eq!((actual.destination, actual.as_bytes()), (NodeId(node), &expected[..]));
        prop_assert_eq!(Routing::from_records(records), Ok(Routing::default()));
        prop_assert_eq!(Feedback::parse(&expected).is_ok(), expected.len() >= 10);
    }

    #[test]
    fn a_line_probe_survives_encoding_and_not_truncation(is_reply: bool, token: u32) {
        let probe = LineProbe { is_reply, token };
        prop_assert_eq!([LineProbe::parse(&probe.encode()), LineProbe::parse(&probe.encode()[..11])], [Some(probe), None]);
    }

    #[test]
    fn presence_survives_encoding_and_not_truncation(users in prop::collection::btree_map(any::<u32>().prop_map(UserId), prop::option::of(prop::sample::select(AVAILABILITIES)), 0..20)) {
        let bytes = TrunkMessage::Presence(Presence::new(true, users.clone())).into_bytes();
        let Ok(TrunkMessage::Presence(decoded)) = TrunkMessage::decode(&bytes) else { panic!("expected presence") };
        prop_assert_eq!(users, decoded.iter_users().collect());
        prop_assert!(TrunkMessage::decode(&bytes[..bytes.len() - 1]).is_err());
    }
}

#[test]
fn an_unknown_version_is_named() {
    let error = TrunkMessage::decode(&[9, 0]).unwrap_err().to_string();
    assert!(error.contains("version 9, expected 1"), "{error}");
}

#[test]
fn the_largest_heartbeat_fits() {
    let heartbeat = Heartbeat {
        requests_keep_alives: true,
        requests_frames: true,
        max_silence_millis: u32::MAX,
        stall_cost_millis: u32::MAX,
        covers_stall: true,
        has_shed_cover: true,
        requests_copies: true,
        revision: Some(Revision::new(u32::MAX, u64::MAX).into()),
        is_current: true,
        accepts_ingress: true,
        has_lost_headsets: true,
        is_receiving: true,
        requests_fast_rate: true,
        requests_reply: true,
        requests_feedback: true,
        detour: Some(u32::MAX),
    };
    assert!(heartbeat.write_record(&mut DatagramWriter::new(&mut [0; MAX_DATAGRAM_SIZE])));
}
