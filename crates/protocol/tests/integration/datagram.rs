//! Sealing, parsing and clock synchronization of voice datagrams.

use std::time::Duration;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quayvox_protocol::datagram::*;
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::VoiceKeys;
use quayvox_routing::{ChannelId, Lineage, NodeId, Revision, Route, SiteId, UserId, Version};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const NOW: LocalTime = LocalTime::MIN_START;
const SESSION: SessionAddress = SessionAddress { worker: 3, index: 70_000 };

fn create_link_pair() -> (Link, Link) {
    let create_link = |send, receive| Link::new(&VoiceKeys { send, receive }, SESSION);
    (create_link([1; 16], [2; 16]), create_link([2; 16], [1; 16]))
}

fn seal_records(link: &mut Link, now: LocalTime, records: &[Record<'_>]) -> Vec<u8> {
    let mut buffer = [0; MAX_DATAGRAM_SIZE];
    let mut writer = DatagramWriter::new(&mut buffer);
    assert!(records.iter().all(|record| writer.push(record)));
    let length = link.seal(now, writer);
    buffer[..length].to_vec()
}

fn transfer_supervision_record(record: &SupervisionRecord) -> SupervisionRecord {
    let (mut sender, mut receiver) = create_link_pair();
    let mut buffer = [0; MAX_DATAGRAM_SIZE];
    let mut writer = DatagramWriter::new(&mut buffer);
    assert!(record.write_record(&mut writer));
    let length = sender.seal(NOW, writer);
    match receiver.open(NOW, &mut buffer[..length]).unwrap().records.next() {
        Some(Ok(Record::Supervision(body))) => SupervisionRecord::parse(body).unwrap(),
        other => panic!("expected a supervision record, got {other:?}"),
    }
}

/// Returns one record of each kind, with fields taken from `values`.
fn create_records(values: [u64; 12], payload: &[u8]) -> Vec<Record<'_>> {
    let [a, b, c, d, e, f, g, h, i, j, k, flags] = values.map(|value| value as u32);
    let get_flag = |index: u32| flags >> index & 1 == 1;
    let stamp = Stamp {
        route: Route {
            lineage: Lineage(a),
            talker: UserId(b),
            channel: ChannelId(c),
            grant: Version(values[0]),
        },
        stream: StreamId(d),
        sequence: e,
        capture_micros: f,
        next_due_micros: g,
        site: get_flag(0).then_some(SiteId(h)),
        burst_index: i as u8,
        is_last: get_flag(1),
        level: SpeechLevel::new(-f32::from(j as u8 % 60), get_flag(2)),
    };
    let deliveries = [
        Delivery::First,
        Delivery::Second,
        Delivery::Redundant,
        Delivery::Repair,
        Delivery::Takeover,
    ];
    let (age, delivery) = (FrameAge { micros: j, error_micros: k }, deliveries[a as usize % 5]);
    let policy = RepairPolicy {
        has_simultaneous_copies: get_flag(1),
        has_redundancy: get_flag(2),
        is_mirror: get_flag(3),
        start_frame_count: a as u8,
        nack_count: b as u8,
        nack_delay_micros: c,
        nack_interval_micros: d,
        has_single_copy: get_flag(8),
        has_slow_pings: get_flag(9),
        frames_per_datagram: e as u8,
        hold_millis: f as u8,
        keep_alive_millis: g as u8,
    };
    let applied = get_flag(4).then_some(Revision::new(e, values[1]));
    vec![
        Record::Frame(Frame { stamp, age, delivery, is_recovered: get_flag(5), payload }),
        Record::Nack(stamp.get_id()),
        Record::End(stamp.get_id()),
        Record::LinkLost,
        Record::LinkUse(LinkUse {
            active: LinkIndex::ALL[usize::from(get_flag(2))],
            has_copies: get_flag(3),
        }),
        Record::Challenge,
        Record::View(payload),
        Record::TalkerName(stamp.route.talker, "Åsa Öberg"),
        Record::Overloaded,
        Record::Warning(RelayWarning {
            is_slow: get_flag(0),
            has_lost_partner: get_flag(1),
            is_line_full: get_flag(2),
        }),
        Record::Supervision(payload),
        Record::Padding(k as u8),
        Record::NotForwarded(stamp.get_id()),
        Record::Redirect(stamp.get_id()),
        Record::Clock(ClockEcho { sent_at_micros: values[2], received_at_micros: values[3] }),
        Record::Ping(Ping {
            primary: NodeId(f),
            standby: get_flag(6).then_some(NodeId(g)),
            applied,
            policy,
            mode: [SessionMode::Active, SessionMode::Discovery, SessionMode::Dormant]
                [k as usize % 3],
        }),
        Record::Pong(Pong {
            ping_sent_at_micros: values[4],
            received_count: h,
            expected_count: i,
            is_isolated: get_flag(7),
            defers_standby: get_flag(8),
            follows_stall: get_flag(9),
            has_limited_line: get_flag(0),
            routed_frame_count: j,
            session_count: f,
        }),
        Record::Extension { kind: MIN_EXTENSION_KIND | j as u8, body: payload },
    ]
}

fn generate_values() -> impl Strategy<Value = [u64; 12]> {
    prop_oneof![9 => prop::array::uniform(prop_oneof![0..300u64, any::<u64>()]), 1 => Just([u64::MAX; 12])]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn records_survive_a_round_trip(
        values in generate_values(),
        payload in prop::collection::vec(any::<u8>(), 0..=MAX_PAYLOAD_SIZE),
    ) {
        let (mut sender, mut receiver) = create_link_pair();
        let expected = create_records(values, &payload);
        let mut datagram = seal_records(&mut sender, NOW, &expected);
        prop_assert!(is_voice_datagram(&datagram));
        prop_assert_eq!(Header::parse(&datagram)?, Header { link: LinkIndex::First, session: SESSION, counter: 0 });
        let records = receiver.open(NOW, &mut datagram)?.records;
        prop_assert_eq!(records.collect::<Result<Vec<_>, _>>()?, expected);
    }

    #[test]
    fn any_parsed_record_can_be_sent_again(
        kind in 0..16u8,
        body in prop::collection::vec(prop_oneof![0..5u8, any::<u8>()], 0..255),
    ) {
        let plaintext = [&[kind, body.len() as u8], &body[..]].concat();
        let expected: Vec<_> = Records::new(&plaintext).flatten().collect();
        let (mut sender, mut receiver) = create_link_pair();
        let mut datagram = seal_records(&mut sender, NOW, &expected);
        prop_assert!(receiver.open(NOW, &mut datagram)?.records.flatten().eq(expected));
    }

    #[test]
    fn any_parsed_supervision_record_can_be_sent_again(
        body in prop::collection::vec(prop_oneof![3 => 0..4u8, 1 => any::<u8>()], 0..255),
    ) {
        let Ok(expected) = SupervisionRecord::parse(&body) else { return Ok(()) };
        prop_assert_eq!(transfer_supervision_record(&expected), expected);
    }

    #[test]
    fn a_supervision_record_keeps_31_echoes(values in generate_values(), age_millis in 0..30_000u64) {
        let [a, b, c, d, e, f, g, h, ..] = values.map(|value| value as u32);
        let echoed_at = NOW - std::time::Duration::from_millis(age_millis);
        let timestamp_millis = SupervisionRecord::convert_to_timestamp(echoed_at) as u16;
        let echoes = [Echo::Timestamp(timestamp_millis), Echo::Missing, Echo::Withdrawn];
        let (lineage, grant) = (Lineage(a), Version(values[8]));
        let expected = SupervisionRecord {
            route: Route { lineage, talker: UserId(b), channel: ChannelId(c), grant },
            stream: StreamId(d),
            timestamp_millis: e,
            age: FrameAge { micros: f, error_micros: g },
            role: MemberRole::Speaker,
            has_device_fault: b % 2 == 0,
            is_talking: c % 2 == 0,
            is_broadcast: d % 2 == 0,
            is_cut_by_emergency: e % 2 == 0,
            is_diverted: f % 2 == 0,
            run: (g % 2 == 0).then_some(h),
            last_sequence: h,
            sent_mask: values[9],
            echoes: (0..40).map(StreamId).zip(echoes.into_iter().cycle()).collect(),
        };
        let record = transfer_supervision_record(&expected);
        prop_assert_eq!(record, expected);
        let echo = record.echoes.find_echo(StreamId(30)).unwrap();
        prop_assert_eq!(echo.resolve_time(NOW), Some(echoed_at));
        let found = [1, 2, 31].map(|stream| record.echoes.find_echo(StreamId(stream)));
        prop_assert_eq!(found, [Some(Echo::Missing), Some(Echo::Withdrawn), None]);
    }

    #[test]
    fn no_timestamps_put_a_capture_in_the_future(values in generate_values()) {
        let mut clock = LinkClock::default();
        for &[sent_at, round_trip, frame_sent_at] in values.as_chunks().0 {
            let sent_at_micros = NOW.as_micros().wrapping_sub(round_trip);
            let echo = ClockEcho { sent_at_micros, received_at_micros: sent_at };
            clock.handle_echo(NOW, PeerTime(sent_at), echo);
            let capture = clock.estimate_capture_time(NOW, PeerTime(frame_sent_at), FrameAge::default());
            prop_assert!(capture.is_none_or(|capture| capture.estimate <= NOW));
        }
    }
}

#[test]
fn rejects_modified_truncated_reflected_and_replayed_datagrams() {
    let (mut sender, mut receiver) = create_link_pair();
    let datagram = seal_records(&mut sender, NOW, &create_records([7; 12], b"speech"));
    for index in 0..datagram.len() {
        let mut modified = datagram.clone();
        modified[index] ^= 1;
        assert!(receiver.open(NOW, &mut modified).is_err(), "modified byte {index}");
        assert!(receiver.open(NOW, &mut datagram.clone()[..index]).is_err(), "length {index}");
    }
    assert_eq!(sender.open(NOW, &mut datagram.clone()).err(), Some(DatagramError::Unauthenticated));
    assert!(receiver.open(NOW, &mut datagram.clone()).is_ok());
    assert_eq!(receiver.open(NOW, &mut datagram.clone()).err(), Some(DatagramError::Replayed));
}

#[test]
fn a_reordered_datagram_is_accepted_but_is_not_the_newest() {
    let (mut sender, mut receiver) = create_link_pair();
    let [mut first, mut second] = [(); 2].map(|()| seal_records(&mut sender, NOW, &[]));
    assert!(receiver.open(NOW, &mut second).unwrap().is_newest);
    assert!(!receiver.open(NOW, &mut first).unwrap().is_newest);
}

#[test]
fn skips_records_of_unknown_kinds() {
    let records: Vec<_> = Records::new(&[99, 2, 0, 0, 200, 1, 7]).collect();
    assert_eq!(records, [Ok(Record::Extension { kind: 200, body: &[7] })]);
}

/// Exchanges an echo every 660 ms over a link with 0.5-4 ms of delay, where one datagram in ten is
/// 60 ms late. Returns the local end's error after each exchange, in microseconds.
fn measure_clock_errors(get_peer_time: impl Fn(LocalTime) -> LocalTime) -> Vec<u64> {
    let send_echo = |sender: &mut Link, sent_at, receiver: &mut Link, received_at| {
        let records = Vec::from_iter(sender.clock.take_echo().map(Record::Clock));
        let mut datagram = seal_records(sender, sent_at, &records);
        let mut opened = receiver.open(received_at, &mut datagram).unwrap();
        if let Some(Ok(Record::Clock(echo))) = opened.records.next() {
            receiver.clock.handle_echo(received_at, opened.sent_at, echo);
        }
    };
    let mut rng = SmallRng::seed_from_u64(1);
    let mut draw_delay = || {
        Duration::from_micros(
            rng.random_range(500..4000) + 60_000 * u64::from(rng.random_bool(0.1)),
        )
    };
    let (mut local, mut peer) = create_link_pair();
    let measure_error = |index| {
        let ping_sent_at = NOW + Duration::from_millis(660) * index;
        let pong_sent_at = ping_sent_at + draw_delay();
        let now = pong_sent_at + draw_delay();
        send_echo(&mut local, ping_sent_at, &mut peer, get_peer_time(pong_sent_at));
        send_echo(&mut peer, get_peer_time(pong_sent_at), &mut local, now);
        let estimate = local.clock.convert_to_local(now, PeerTime(get_peer_time(now).as_micros()));
        estimate.unwrap().signed_micros_since(now).unsigned_abs()
    };
    (0..1000).map(measure_error).collect()
}

#[test]
fn tracks_a_skewed_clock_through_delay_spikes() {
    let errors = measure_clock_errors(|time| {
        time.add_signed_micros((1 << 60) + time.signed_micros_since(NOW) * 300 / 1_000_000)
    });
    assert!(errors[20..].iter().all(|error| *error < 600), "{errors:?}");
}

#[test]
fn recovers_from_a_clock_step() {
    let step_at = NOW + Duration::from_millis(660) * 500;
    let errors =
        measure_clock_errors(|time| time + Duration::from_secs(if time < step_at { 0 } else { 5 }));
    assert!(errors[503..].iter().all(|error| *error < 2500), "{errors:?}");
}
