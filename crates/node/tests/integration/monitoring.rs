use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use quayvox_node::monitoring::{Metric, Monitor, spawn_monitoring_server};

struct RecoveringNode;

impl Monitor for RecoveringNode {
    fn collect_metrics(&self) -> Vec<Metric> {
        let count_drops = |reason, count| {
            Metric::new_counter("drops", "Drops", count).with_label("reason", reason)
        };
        vec![
            count_drops("replayed", 2),
            count_drops("a\"b\n", 3),
            Metric::new_gauge("lag", "Lag", 4.0),
        ]
    }

    fn check_health(&self) -> Result<(), String> {
        Ok(())
    }

    fn check_readiness(&self) -> Result<(), String> {
        Err("recovering".into())
    }

    fn get_status(&self) -> serde_json::Value {
        serde_json::json!({ "is_current": false })
    }
}

#[test]
fn serves_metrics_health_readiness_and_status() {
    let address =
        spawn_monitoring_server(([127, 0, 0, 1], 0).into(), Arc::new(RecoveringNode)).unwrap();
    for (path, status, expected_text) in [
        ("/metrics", 200, "\nquayvox_drops_total{reason=\"replayed\"} 2.0\n"),
        ("/metrics", 200, r#"{reason="a\"b\n"} 3.0"#),
        ("/metrics", 200, "# TYPE quayvox_lag gauge\n"),
        ("/healthz", 200, "ok"),
        ("/readyz", 503, "recovering"),
        ("/status", 200, r#"{"is_current":false}"#),
    ] {
        let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.starts_with(&format!("HTTP/1.0 {status}")), "{response}");
        assert!(response.contains(expected_text), "{response}");
    }
}

#[test]
fn closes_leaked_connections_and_keeps_answering() {
    let address =
        spawn_monitoring_server(([127, 0, 0, 1], 0).into(), Arc::new(RecoveringNode)).unwrap();
    let leaked: Vec<_> = (0..300).map(|_| TcpStream::connect(address).unwrap()).collect();
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET /healthz HTTP/1.1\r\nhost: node\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    for (index, mut stream) in leaked.into_iter().enumerate() {
        // The oldest were closed at once, and the others are closed after their timeout.
        stream.set_nonblocking(index < 200).unwrap();
        stream.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
        assert_eq!(stream.read(&mut [0]).unwrap(), 0, "connection {index}");
    }
}
