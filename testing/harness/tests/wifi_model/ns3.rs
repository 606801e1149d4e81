//! Runs `ns3_cell.cc` in lockstep.

use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::LazyLock;

use quayvox_harness::network::Direction;
use quayvox_harness::scenario::{AccessCategory, AccessPointConfig};

use crate::traffic::{Datagram, Medium};

static PROGRAM: LazyLock<PathBuf> = LazyLock::new(|| {
    let program = PathBuf::from(env!("CARGO_TARGET_TMPDIR")).join("ns3_cell");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wifi_model/ns3_cell.cc");
    let libraries =
        ["wifi", "core", "network", "mobility", "propagation"].map(|name| format!("-lns3-{name}"));
    let status = Command::new("g++")
        .args(["-O2", "-std=c++17", source, "-o"])
        .arg(&program)
        .args(libraries)
        .status();
    assert!(status.unwrap().success(), "cannot compile {source}; install libns3-dev");
    program
});

pub struct Ns3Cell {
    child: Child,
    requests: BufWriter<ChildStdin>,
    replies: BufReader<ChildStdout>,
}

impl Ns3Cell {
    pub fn spawn(config: AccessPointConfig, station_count: usize) -> Self {
        let priority = match config.access_category {
            AccessCategory::Voice => 6,
            AccessCategory::Video => 5,
            AccessCategory::BestEffort => 0,
        };
        let mut child = Command::new(&*PROGRAM)
            .args([
                format!("--stationCount={station_count}"),
                format!("--dataMode=HtMcs{}", config.mcs[0]),
                format!("--priority={priority}"),
                format!("--errorRate={}", config.frame_error_percent / 100.0),
                format!("--hasBulkFlow={}", config.bulk_upload_percent > 0.0),
                format!("--hiddenGroupCount={}", config.hidden_groups),
            ])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let requests = BufWriter::new(child.stdin.take().unwrap());
        let replies = BufReader::new(child.stdout.take().unwrap());
        Self { child, requests, replies }
    }
}

impl Medium for Ns3Cell {
    fn send_datagram(&mut self, now: u64, id: usize, datagram: Datagram) {
        let Datagram { station, direction, byte_count, is_best_effort } = datagram;
        let [is_uplink, is_best_effort] =
            [direction == Direction::Uplink, is_best_effort].map(u8::from);
        writeln!(self.requests, "S {now} {station} {is_uplink} {is_best_effort} {byte_count} {id}")
            .unwrap();
    }

    fn poll_delivery(&mut self, until: u64) -> Option<(u64, usize)> {
        let mut reply = String::new();
        writeln!(self.requests, "R {until}").and_then(|()| self.requests.flush()).unwrap();
        assert_ne!(self.replies.read_line(&mut reply).unwrap(), 0, "ns3_cell has exited");
        let (time, id) = reply.trim_end().split_once(' ')?;
        Some((time.parse().unwrap(), id.parse().unwrap()))
    }
}

impl Drop for Ns3Cell {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
