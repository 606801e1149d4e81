//! Sends stray datagrams to a relay during measured time, as a misdirected video stream would.

use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::ensure;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::RunEvent;
use crate::record::WorkerRecord;
use crate::threads::CommandThread;

/// Seven MPEG transport stream packets.
const DATAGRAM_SIZE: usize = 1316;
/// Covers the voice header and QUIC's headers, so the datagrams reach both kinds of socket.
const RANDOM_PREFIX_SIZE: usize = 32;
const SEND_INTERVAL: Duration = Duration::from_millis(1);
/// A sender that falls further behind has not applied the load, which makes the run invalid.
const MAX_BACKLOG: Duration = Duration::from_secs(1);

pub fn start_stray_sender(
    relay: SocketAddr,
    datagrams_per_s: u32,
) -> anyhow::Result<CommandThread<RunEvent>> {
    let socket = UdpSocket::bind((relay.ip(), 0))?;
    CommandThread::spawn("stray-sender", move |events| {
        if events.iter().any(|event| matches!(event, RunEvent::BeginMeasurement)) {
            let sent_count = send_datagrams(&socket, relay, datagrams_per_s, &events)?;
            eprintln!("Sent {sent_count} stray datagrams to {relay}");
        }
        Ok(WorkerRecord::default())
    })
}

/// Returns the number of sent datagrams, at the end of measured time.
fn send_datagrams(
    socket: &UdpSocket,
    relay: SocketAddr,
    datagrams_per_s: u32,
    events: &Receiver<RunEvent>,
) -> anyhow::Result<u64> {
    let (mut random, mut datagram) = (SmallRng::seed_from_u64(1), [0; DATAGRAM_SIZE]);
    let count_datagrams = |time: Duration| (time.as_secs_f64() * f64::from(datagrams_per_s)) as u64;
    let (start_time, mut sent_count) = (Instant::now(), 0);
    while let Ok(RunEvent::SetNetwork(_)) | Err(RecvTimeoutError::Timeout) =
        events.recv_timeout(SEND_INTERVAL)
    {
        let due_count = count_datagrams(start_time.elapsed()) - sent_count;
        ensure!(
            due_count <= count_datagrams(MAX_BACKLOG),
            "it cannot sustain --stray-datagrams-per-s {datagrams_per_s}"
        );
        for _ in 0..due_count {
            random.fill(&mut datagram[..RANDOM_PREFIX_SIZE]);
            socket.send_to(&datagram, relay)?;
        }
        sent_count += due_count;
    }
    Ok(sent_count)
}
