//! The relay process: configuration errors, monitoring, drain and certificate renewal.

use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::time::{Duration, SystemTime};

use crate::support::{DevCluster, create_command, wait_until};
use quayvox_cluster::NodeDirectory;
use quayvox_node::pki::{CertificateAuthority, Subject};
use quayvox_node::{Credentials, NodeConfig};

const RELAY: &str = "relay-0-0";
const CONTROL: &str = "control-0";

fn start_cluster() -> DevCluster {
    DevCluster::start(&["--control-nodes", "1", "--relays-per-site", "1"])
}

fn load_config(cluster: &DevCluster, node: &str) -> NodeConfig {
    NodeConfig::load(&cluster.get_path("nodes").join(node).join(NodeDirectory::CONFIG)).unwrap()
}

/// Returns the response's body, or an empty string if the node does not answer.
fn fetch_page(config: &NodeConfig, path: &str) -> String {
    let mut response = String::new();
    let _ = TcpStream::connect(config.monitoring_listen.unwrap()).and_then(|mut stream| {
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n")?;
        stream.read_to_string(&mut response)
    });
    response.split_once("\r\n\r\n").unwrap_or_default().1.to_owned()
}

/// Returns the sum of the samples of the metric `name`.
fn sum_metric(config: &NodeConfig, name: &str) -> f64 {
    let page = fetch_page(config, "/metrics");
    let samples = page.lines().filter(|line| line.starts_with(name));
    samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

#[test]
fn invalid_configuration_names_field_and_value() {
    let cluster = start_cluster();
    let [relay, control] = [RELAY, CONTROL].map(|node| load_config(&cluster, node).credentials);
    let path = cluster.get_path("invalid.toml");
    for (credentials, settings, expected_error) in [
        (&relay, "relay.workers = 0", "relay.workers must be in 1..=64, got 0"),
        (&relay, "relay.batch_interval_us = 9000", "must be in 0..=5000, got 9000"),
        (&relay, "listen = '127.0.0.1:0'\nrelay.backend = 'af_xdp'", "lo is not an Ethernet"),
        (&relay, "", "cannot bind UDP address"),
        (&control, "", "credentials must belong to a relay"),
    ] {
        let directories = "data_dir = 'data'\nruntime_dir = 'run'";
        std::fs::write(&path, format!("credentials = {credentials:?}\n{directories}\n{settings}"))
            .unwrap();
        let output = create_command(&["relay", "--config"]).arg(&path).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && error.contains(expected_error), "{error}");
    }
}

#[test]
fn counts_each_invalid_datagram_on_any_worker() {
    let mut cluster = start_cluster();
    cluster.kill_node(RELAY);
    let node = cluster.file.nodes.iter_mut().find(|node| node.name == RELAY).unwrap();
    node.command.extend(["--workers".into(), "3".into()]);
    cluster.restart_node(RELAY);
    let config = load_config(&cluster, RELAY);
    wait_until("the relay is ready", || fetch_page(&config, "/readyz") == "ok\n");

    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for size in 0..60 {
        let datagram: Vec<u8> = [1, size].into_iter().cycle().take(size.into()).collect();
        socket.send_to(&datagram, cluster.get_node(RELAY).address).unwrap();
    }
    wait_until("60 drops are counted", || sum_metric(&config, "quayvox_relay_drops_total") == 60.0);
}

#[test]
fn drains_on_sigterm_and_is_ready_only_while_current() {
    let mut cluster = start_cluster();
    let config = load_config(&cluster, RELAY);
    cluster.signal_node(RELAY, libc::SIGTERM);
    cluster.wait_for_node_exit(RELAY);
    assert!(std::fs::read_to_string(cluster.get_log_path(RELAY)).unwrap().contains("drained"));

    cluster.kill_node(CONTROL);
    std::fs::remove_dir_all(&config.runtime_dir).unwrap();
    cluster.restart_node(RELAY);
    wait_until("the relay is healthy", || fetch_page(&config, "/healthz") == "ok\n");
    assert!(fetch_page(&config, "/readyz").starts_with("recovering"));
    cluster.restart_node(CONTROL);
    wait_until("the relay is ready", || fetch_page(&config, "/readyz") == "ok\n");
}

#[test]
fn a_removed_relay_is_not_ready_even_after_a_restart() {
    let cluster = DevCluster::start(&["--control-nodes", "1"]);
    let config = load_config(&cluster, RELAY);
    crate::support::expect_success(cluster.run_ctl(&["node", "remove", RELAY]));
    wait_until("the relay stops serving", || fetch_page(&config, "/readyz").starts_with("removed"));
    cluster.kill_node(RELAY);
    let command = &cluster.get_node(RELAY).command;
    let _relay = crate::support::ChildGuard::spawn(
        std::process::Command::new(&command[0]).args(&command[1..]),
    );
    wait_until("the relay stays removed", || fetch_page(&config, "/readyz").starts_with("removed"));
}

#[test]
fn nodes_renew_certificates_that_expire_soon() {
    let mut cluster = start_cluster();
    let ca_key = load_config(&cluster, CONTROL).control.ca_key.unwrap();
    let authority = CertificateAuthority::load(&cluster.file.ca_certificate, &ca_key).unwrap();
    let expires_at = SystemTime::now() + Duration::from_hours(24);
    let old_expiry = expires_at.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs_f64();
    for node in [RELAY, CONTROL] {
        cluster.kill_node(node);
        let config = load_config(&cluster, node);
        let mut credentials = Credentials::load(&config.credentials).unwrap();
        let subject = Subject { identity: credentials.parse_identity().unwrap(), expires_at };
        credentials.tls = authority.issue_credentials(&subject).unwrap();
        credentials.save(&config.credentials).unwrap();
        cluster.restart_node(node);

        wait_until("the running node uses a new certificate", || {
            sum_metric(&config, "quayvox_certificate_expiry_timestamp_seconds") > old_expiry
        });
        let saved = Credentials::load(&config.credentials).unwrap().tls.parse_subject().unwrap();
        assert!(saved.identity == subject.identity && saved.expires_at > expires_at);
    }
}
