//! What a client with no credentials, or a stuck log reader, can do to real nodes.

use std::io::Write;
use std::net::{SocketAddr, TcpStream, UdpSocket};

use quayvox_api::{Client, ClientConfig, Request, RequestError};
use quayvox_cluster::NodeDirectory;
use quayvox_node::NodeConfig;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

/// Nothing, voice, a trunk, short QUIC, a QUIC Initial, TLS and HTTP.
const PREFIXES: [&[u8]; 7] = [
    b"",
    &[1, 0, 0, 0, 0, 0],
    &[1, 0, 0x80, 0],
    &[0x47],
    &[0xc0, 0, 0, 0, 1, 8, 1, 2, 3, 4, 5, 6, 7, 8, 0, 0, 0x44, 0x00],
    &[0x16, 3, 1],
    b"GET /metrics HTTP/1.1\r\n",
];

fn draw_payload(size: usize, random: &mut SmallRng) -> Vec<u8> {
    let (prefix, mut payload) = (PREFIXES.choose(random).unwrap(), vec![0; size]);
    random.fill(&mut payload[..]);
    payload.iter_mut().zip(*prefix).for_each(|(byte, value)| *byte = *value);
    payload
}

fn get_monitoring_address(cluster: &DevCluster, name: &str) -> SocketAddr {
    let path = cluster.get_path("nodes").join(name).join(NodeDirectory::CONFIG);
    NodeConfig::load(&path).unwrap().monitoring_listen.unwrap()
}

fn assert_no_panic(cluster: &DevCluster) {
    for node in &cluster.file.nodes {
        let mut stream = TcpStream::connect(get_monitoring_address(cluster, &node.name)).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let metrics = std::io::read_to_string(stream).unwrap();
        assert!(metrics.contains("\nquayvox_confined_panics_total 0"), "{}: {metrics}", node.name);
    }
    cluster.run_line("channel add Crane");
}

#[test]
fn stray_input_of_any_size_on_any_port_is_dropped() {
    let cluster = DevCluster::start(&["--control-nodes", "1"]);
    let (status, mut random) = (cluster.wait_until_healthy(), SmallRng::seed_from_u64(1));
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for node in status["nodes"].as_array().unwrap() {
        for size in (0..=2048).chain([1316; 1000]).chain([9000, 65_507]) {
            socket.send_to(&draw_payload(size, &mut random), get_text(&node["address"])).unwrap();
            std::thread::sleep(std::time::Duration::from_micros(50));
        }
        let monitoring = get_monitoring_address(&cluster, &get_text(&node["name"])).to_string();
        for address in node["api_address"].as_str().into_iter().chain([&*monitoring]) {
            for size in (0..2048).step_by(17).chain([1 << 20]) {
                let mut stream = TcpStream::connect(address).unwrap();
                let _may_be_reset = stream.write_all(&draw_payload(size, &mut random));
            }
        }
    }
    assert_no_panic(&cluster);
}

#[test]
fn public_endpoints_refuse_arbitrary_fields() {
    let cluster = DevCluster::start(&["--control-nodes", "1", "--relays-per-site", "1"]);
    let config = ClientConfig { token: None, timeout: TIMEOUT, ..cluster.file.to_client_config() };
    let (client, mut random) = (Client::new(config).unwrap(), SmallRng::seed_from_u64(1));
    let pem = "-----BEGIN CERTIFICATE REQUEST-----\nMIIB\n-----END CERTIFICATE REQUEST-----";
    let fragments = ["", "QV1-", "AAAAAAAA", "æ", "\0", "😀", "-", pem];
    let endpoints: [(_, &[_]); 3] = [
        ("/v1/enrol/headset", &["token", "certificate_request"]),
        ("/v1/enrol/node", &["token", "certificate_request"]),
        ("/v1/certificates/renew", &["certificate_request"]),
    ];
    block_on(async {
        for (path, fields) in endpoints.into_iter().cycle().take(600) {
            let mut draw_text = || -> String {
                (0..random.random_range(0..20))
                    .map(|_| *fragments.choose(&mut random).unwrap())
                    .collect()
            };
            let body = Value::from_iter(fields.iter().map(|field| (*field, draw_text())));
            let result = client.send_request(Request::post_json(path, &body)).await;
            assert!(matches!(result, Err(RequestError::Invalid(_))), "{path} {body}: {result:?}");
        }
    });
    assert_no_panic(&cluster);
}

#[cfg(feature = "sound")]
#[test]
fn nodes_whose_standard_error_is_full_keep_serving() {
    let cluster = DevCluster::start(&["--control-nodes", "1", "--relays-per-site", "1"]);
    let (_reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&[0; 65_536]).unwrap();
    let _nodes = ["control-0", "relay-0-0"].map(|name| {
        cluster.kill_node(name);
        let mut command = create_command(&[]);
        command.args(&cluster.get_node(name).command[1..]).env("QUAYVOX_LOG", "debug");
        ChildGuard::spawn(command.stderr(writer.try_clone().unwrap()))
    });
    cluster.wait_until_healthy();
    cluster.run_line("user add Anna");
    let mut headset = cluster.start_headset("Anna");
    writeln!(headset.0.stdin.as_mut().unwrap(), "emergency").unwrap();
    cluster.wait_for_result("alert list", |alerts| alerts[0]["user_name"] == "Anna");
}
