mod testbed;

use std::time::{Duration, SystemTime};

use quayvox_gateway::{CertificateSchedule, DropReason, Output, TunnelId};
use quayvox_protocol::datagram::SESSION_RESET;
use quayvox_transport::pki::SigningRequest;
use quayvox_transport::quic::tunnel::{TUNNEL_PATH, TunnelCodec};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use testbed::{Client, Testbed, encode_request};

const DAY: Duration = Duration::from_hours(24);
const VOICE_DATAGRAM: [u8; 1200] = [1; 1200];
const QUIC_DATAGRAM: [u8; 1200] = [0x41; 1200];

fn open_tunnel(testbed: &mut Testbed, host: u8, port: u16) -> (Client, TunnelId) {
    let mut client = testbed.create_client(host, port);
    testbed.send_request(&mut client, &encode_request(TUNNEL_PATH));
    testbed.send_datagram(&mut client, &[0, 0, 7]);
    (client, testbed.relayed.pop().expect("the tunnel is open").0)
}

fn assert_round_trip(
    testbed: &mut Testbed,
    (client, id): &mut (Client, TunnelId),
    datagram: &[u8],
) {
    let mut codec = TunnelCodec::default();
    for fragment in codec.encode_datagram(datagram) {
        testbed.send_datagram(client, &[&[0], &fragment[..]].concat());
    }
    assert_eq!(std::mem::take(&mut testbed.relayed), [(*id, datagram.to_vec())]);
    testbed.gateway.handle_relay_datagram(testbed.now, *id, datagram);
    testbed.exchange_datagrams(client);
    let received = std::iter::from_fn(|| client.quic.datagrams().recv());
    let decoded: Vec<_> = received.filter_map(|bytes| codec.decode_fragment(&bytes[1..])).collect();
    assert_eq!(decoded, [datagram]);
}

#[test]
fn only_a_tunnel_that_the_relay_has_authenticated_stays_open() {
    let mut testbed = Testbed::new();
    let [mut headset, mut anonymous] = [1, 2].map(|port| open_tunnel(&mut testbed, 1, port));
    for second in 0..60 {
        assert_round_trip(&mut testbed, &mut headset, &VOICE_DATAGRAM);
        if second < 7 {
            assert_round_trip(&mut testbed, &mut anonymous, &QUIC_DATAGRAM);
            assert_round_trip(&mut testbed, &mut anonymous, &SESSION_RESET);
        }
        for _ in 0..95 {
            testbed.exchange_datagrams(&mut headset.0);
        }
        assert!(second < 20 || testbed.gateway.get_statistics().tunnel_count == 1);
    }
    for _ in 0..4000 {
        testbed.send_datagram(&mut headset.0, &[0, 0, 7]);
    }
    assert_eq!(testbed.gateway.get_statistics().tunnel_count, 0);
}

#[test]
fn a_bad_request_closes_the_connection_and_reaches_no_relay() {
    let mut testbed = Testbed::new();
    let oversized = encode_request(&format!("{TUNNEL_PATH}?{}", "x".repeat(12_000)));
    for (request, port) in [encode_request("/tunnel/2"), vec![4, 1, 0], oversized].iter().zip(1..) {
        let mut client = testbed.create_client(1, port);
        testbed.send_request(&mut client, request);
        (0..10).for_each(|_| testbed.send_datagram(&mut client, &[0, 0, 7]));
        assert!(client.quic.is_closed() && testbed.relayed.is_empty(), "port {port}");
    }
}

#[test]
fn stray_datagrams_create_no_state_and_get_no_larger_response() {
    let (mut testbed, mut rng) = (Testbed::new(), SmallRng::seed_from_u64(1));
    let mut tunnel = open_tunnel(&mut testbed, 1, 1);
    let mut initial = Vec::new();
    assert!(testbed.create_client(2, 1).quic.poll_transmit(testbed.now, 1, &mut initial).is_some());
    for index in 0..20_000u16 {
        let mut datagram = initial.clone();
        if index % 2 == 1 {
            datagram[rng.random_range(0..40)] = rng.random();
            datagram.resize(rng.random_range(0..1500), 0);
        }
        testbed.now += Duration::from_micros(50);
        testbed.gateway.handle_browser_datagram(
            testbed.now,
            ([127, 0, 2, 1], index).into(),
            &datagram,
        );
        let outputs: Vec<_> = std::iter::from_fn(|| testbed.gateway.poll_output()).collect();
        match &outputs[..] {
            [] => {}
            [Output::ToBrowser(_, response)] => assert!(response.len() <= datagram.len()),
            _ => panic!("datagram {index} caused {outputs:?}"),
        }
        if index % 5000 == 4999 {
            assert_round_trip(&mut testbed, &mut tunnel, &VOICE_DATAGRAM);
        }
    }
    let statistics = testbed.gateway.get_statistics();
    assert_eq!(statistics.tunnel_count, 1);
    assert!(statistics.get_drop_count(DropReason::HandshakeRate) > 10_000);
}

#[test]
fn one_host_cannot_take_every_unauthenticated_tunnel() {
    let mut testbed = Testbed::new();
    for port in 1..=40 {
        let mut client = testbed.create_client(1, port);
        testbed.exchange_datagrams(&mut client);
    }
    assert_eq!(testbed.gateway.get_statistics().tunnel_count, 32);
    // Many dispatchers can share another address, because each one authenticates.
    for port in 1..=40 {
        let mut tunnel = open_tunnel(&mut testbed, 2, port);
        assert_round_trip(&mut testbed, &mut tunnel, &VOICE_DATAGRAM);
    }
}

#[test]
fn an_unauthenticated_tunnel_cannot_flood_the_relay() {
    let mut testbed = Testbed::new();
    let (mut client, _) = open_tunnel(&mut testbed, 1, 1);
    // One second, with 200 datagrams in each packet.
    for _ in 0..100 {
        for _ in 0..200 {
            client.quic.datagrams().send(vec![0, 0, 7].into(), true).unwrap();
        }
        testbed.exchange_datagrams(&mut client);
    }
    assert!((1..=250).contains(&testbed.relayed.len()), "{}", testbed.relayed.len());
}

#[test]
fn a_renewal_keeps_open_tunnels_and_published_hashes_working() {
    let mut testbed = Testbed::new();
    let mut tunnel = open_tunnel(&mut testbed, 1, 1);
    let select_day = |testbed: &mut Testbed, day| {
        let time = SystemTime::now() + DAY * day;
        testbed.gateway.select_certificate(&testbed.certificates, time).unwrap();
    };
    select_day(&mut testbed, 4);
    open_tunnel(&mut testbed, 1, 2);
    select_day(&mut testbed, 8);
    let mut outdated_client = testbed.create_client(1, 3);
    testbed.exchange_datagrams(&mut outdated_client);
    assert!(outdated_client.quic.is_closed());
    assert_round_trip(&mut testbed, &mut tunnel, &VOICE_DATAGRAM);
}

#[test]
fn each_certificate_survives_a_restart_and_has_a_lifetime_that_browsers_accept() {
    let key = SigningRequest::generate().unwrap().private_key;
    let [first, restarted] = [(); 2].map(|()| CertificateSchedule::new(&key).unwrap());
    for day in (0..40_000).step_by(401) {
        let time = SystemTime::UNIX_EPOCH + DAY * day;
        let certificate = first.derive_certificate(time);
        assert_eq!(certificate, restarted.derive_certificate(time));
        let validity =
            x509_parser::parse_x509_certificate(&certificate).unwrap().1.validity.clone();
        let [start, end] = [validity.not_before, validity.not_after]
            .map(|time| SystemTime::from(time.to_datetime()));
        assert!(start + 3 * DAY <= time && time + 3 * DAY <= end && end <= start + 14 * DAY);
    }
}
