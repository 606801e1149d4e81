//! Header compression on trunks.

use quayvox_protocol::datagram::*;
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::VoiceKeys;
use quayvox_routing::{ChannelId, Lineage, Route, SiteId, UserId, Version};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const PAYLOAD: [u8; 60] = [7; 60];

/// Returns the encoded records that `write_records` produces.
fn encode_records(write_records: impl FnOnce(&mut DatagramWriter<'_>)) -> Vec<u8> {
    let keys = VoiceKeys { send: [1; 16], receive: [1; 16] };
    let (mut link, mut buffer) =
        (Link::new(&keys, SessionAddress::default()), [0; MAX_DATAGRAM_SIZE]);
    let mut writer = DatagramWriter::new(&mut buffer);
    write_records(&mut writer);
    let length = link.seal(LocalTime::MIN_START, writer);
    link.open(LocalTime::MIN_START, &mut buffer[..length]).unwrap();
    buffer[..length].to_vec()
}

fn read_datagram<'a>(codec: &mut HeaderCodec, datagram: &'a [u8]) -> Option<Frame<'a>> {
    match Link::reread_records(datagram).next()?.unwrap() {
        Record::Extension { kind: HeaderCodec::ACKNOWLEDGEMENT_KIND, body } => {
            codec.read_acknowledgements(body);
            None
        }
        Record::Extension { kind, body } => codec.read_frame(kind, body).unwrap(),
        Record::Frame(frame) => Some(frame),
        other => panic!("unexpected record {other:?}"),
    }
}

fn create_frame(talker: u32) -> Frame<'static> {
    let route = Route {
        lineage: Lineage(1),
        talker: UserId(talker),
        channel: ChannelId(300),
        grant: Version(900),
    };
    let stamp = Stamp {
        route,
        stream: StreamId(talker),
        sequence: u32::MAX - 500,
        capture_micros: u32::MAX - 900_000,
        next_due_micros: 40_000,
        site: Some(SiteId(1)),
        burst_index: 0,
        is_last: false,
        level: SpeechLevel::new(-20.0, true),
    };
    let age = FrameAge { micros: 30_000, error_micros: 900 };
    Frame { stamp, age, delivery: Delivery::First, is_recovered: false, payload: &PAYLOAD }
}

fn advance_stamp(stamp: &mut Stamp, rng: &mut SmallRng) {
    stamp.sequence = stamp.sequence.wrapping_add(1);
    stamp.capture_micros = stamp.capture_micros.wrapping_add(rng.random_range(19_990..20_010));
    stamp.burst_index = if stamp.is_last { 0 } else { stamp.burst_index.saturating_add(1) };
    if stamp.is_last {
        stamp.route.channel = ChannelId(rng.random_range(300..303));
    }
    stamp.is_last = rng.random_ratio(1, 200);
}

#[test]
fn each_delivered_frame_is_exact_despite_loss_and_reordering() {
    for seed in 0..20 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let loss = f64::from(seed as u32 % 4) * 0.15;
        let mut codecs = [HeaderCodec::new(u16::MAX - 20), HeaderCodec::new(0)];
        let mut frames = [200, 201, 202].map(create_frame);
        let (mut in_flight, mut size) = (Vec::new(), 0);
        for index in 0..6000 {
            let frame = &mut frames[index % 3];
            advance_stamp(&mut frame.stamp, rng);
            let datagram = encode_records(|writer| {
                assert!(codecs[0].write_frame(writer, *frame, true));
                size += writer.len() - PAYLOAD.len();
            });
            in_flight.push((Some(*frame), datagram));
            in_flight
                .push((None, encode_records(|writer| codecs[1].write_acknowledgements(writer))));
            while in_flight.len() > 8 {
                let (expected, datagram) =
                    in_flight.swap_remove(rng.random_range(0..in_flight.len()));
                if !rng.random_bool(loss) {
                    assert_eq!(
                        read_datagram(&mut codecs[usize::from(expected.is_some())], &datagram),
                        expected
                    );
                }
            }
        }
        assert!(size < 15 * 6000, "seed {seed}: {size} header bytes");
    }
}

#[test]
fn a_peer_that_acknowledges_nothing_gets_whole_frames() {
    let frame = create_frame(1);
    let datagram =
        encode_records(|writer| assert!(HeaderCodec::new(0).write_frame(writer, frame, true)));
    assert_eq!(Link::reread_records(&datagram).next(), Some(Ok(Record::Frame(frame))));
}

#[test]
fn random_records_give_an_error_or_a_valid_frame() {
    let (rng, mut codec) = (&mut SmallRng::seed_from_u64(1), HeaderCodec::new(0));
    for kind in HeaderCodec::FRAME_KINDS.cycle().take(20_000) {
        let max_byte = rng.random();
        let body = Vec::from_iter((0..rng.random::<u8>()).map(|_| rng.random_range(0..=max_byte)));
        codec.read_acknowledgements(&body);
        if let Ok(Some(frame)) = codec.read_frame(kind, &body) {
            assert!(frame.payload.len() <= MAX_PAYLOAD_SIZE);
        }
    }
}
