//! The machine's floor: loops that receive, open, seal and send as many datagrams as relays must,
//! with one key, and do nothing else. They wake as often as a relay's worker.

use std::net::{SocketAddr, SocketAddrV4};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::ensure;
use quayvox_node::Clock;
use quayvox_node::config::RelaySection;
use quayvox_node::udp::bind_server_socket;
use quayvox_protocol::datagram::{DatagramWriter, FRAME_DURATION, Link, Record, SessionAddress};
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::VoiceKeys;
use quayvox_relay_server::datapath::{Datapath, Port, Receiver, SEND_BATCH_SIZE};

use super::Server;
use crate::clients::{Clients, DISCARD_MARKER, FrameSender};
use crate::network::{get_client_ip, get_host_ip};
use crate::report::Totals;
use crate::testbed::Testbed;

/// What two relays send and receive in `peak`.
const SENT_PER_PAIR: f64 = 1.10;
const RECEIVED_PER_PAIR: f64 = 0.48;
/// Makes a datagram of 100 bytes.
const PADDING: Record = Record::Padding(62);
const TICK_INTERVAL: Duration = Duration::from_micros(770);
const UPLINK_INTERVAL: Duration = Duration::from_micros(150);
const PORT: u16 = 7000;

#[derive(Default)]
struct Shared {
    /// `usize::MAX` ends the threads.
    level: AtomicUsize,
    pairs_per_host_second: AtomicU64,
    sent_count: AtomicU64,
    received_count: AtomicU64,
}

pub struct BareLoops {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    /// One for each host.
    server_thread_ids: Vec<u32>,
}

fn create_link(worker: u8) -> Link {
    Link::new(&VoiceKeys { send: [1; 16], receive: [1; 16] }, SessionAddress { worker, index: 0 })
}

fn seal_datagram(link: &mut Link, now: LocalTime, buffer: &mut [u8]) -> usize {
    let mut writer = DatagramWriter::new(buffer);
    writer.push(&PADDING);
    link.seal(now, writer)
}

impl BareLoops {
    pub fn start(testbed: &Testbed, config: &RelaySection) -> anyhow::Result<Self> {
        let (threads, server_thread_ids) = Default::default();
        let (mut loops, clock) =
            (Self { shared: Arc::default(), threads, server_thread_ids }, testbed.clock);
        for (index, (host, cpus)) in
            testbed.network.hosts.iter().zip(&testbed.host_cpus).enumerate()
        {
            let (address, shared) =
                (SocketAddrV4::new(get_host_ip(index), PORT), loops.shared.clone());
            let (sender, thread_id) = std::sync::mpsc::channel();
            let spawn_server = || {
                let (mut ports, state) =
                    Datapath::open(config, vec![bind_server_socket(address.into())?])?.start()?;
                let reason = state.get_status().reason;
                ensure!(reason.is_none(), "the requested datapath did not open: {reason:?}");
                Ok(std::thread::spawn(move || {
                    let _ = sender.send(nix::unistd::gettid().as_raw() as u32);
                    run_server(&shared, clock, ports.remove(0))
                }))
            };
            loops.threads.push(cpus.run_confined(|| host.run_inside(spawn_server))?);
            loops.server_thread_ids.push(thread_id.recv()?);
            let (shared, frames) = (loops.shared.clone(), FrameSender::open(index)?);
            let spawn_uplink =
                || Ok(std::thread::spawn(move || run_uplink(&shared, clock, frames, address)));
            loops
                .threads
                .push(testbed.client_cpus.select(index + 1, 1).run_confined(spawn_uplink)?);
        }
        Ok(loops)
    }
}

/// Calls `handle_tick` every `interval`, with the time and the address of each datagram that is due.
fn run_ticks(
    shared: &Shared,
    clock: Clock,
    (interval, datagrams_per_pair): (Duration, f64),
    mut handle_tick: impl FnMut(LocalTime, &mut dyn Iterator<Item = SocketAddrV4>),
) {
    let (mut time, mut credit, mut client_index) = (clock.now(), 0.0, 0);
    while let level @ ..usize::MAX = shared.level.load(Relaxed) {
        time += interval;
        std::thread::sleep(time - clock.now());
        credit += shared.pairs_per_host_second.load(Relaxed) as f64
            * datagrams_per_pair
            * interval.as_secs_f64();
        let mut addresses = (0..credit as usize).map(|_| {
            client_index = (client_index + 1) % level.max(1);
            SocketAddrV4::new(get_client_ip(client_index), PORT)
        });
        handle_tick(clock.now(), &mut addresses);
        credit = credit.fract();
    }
}

fn run_server(shared: &Shared, clock: Clock, Port { mut sender, mut receiver }: Port) {
    let mut link = create_link(DISCARD_MARKER);
    run_ticks(shared, clock, (TICK_INTERVAL, SENT_PER_PAIR), |now, addresses| {
        let mut count = Receiver::BATCH_SIZE;
        while count >= Receiver::BATCH_SIZE {
            let datagrams;
            (count, datagrams) = receiver.receive().expect("the socket does not fail");
            let opened = datagrams.filter_map(|(_, datagram)| link.open(now, datagram).ok());
            shared.received_count.fetch_add(opened.count() as u64, Relaxed);
        }
        count = SEND_BATCH_SIZE;
        while count == SEND_BATCH_SIZE {
            count = sender.send(now, |buffer| {
                let destination = SocketAddr::from(addresses.next()?);
                Some(Transmit { destination, length: seal_datagram(&mut link, now, buffer) })
            });
            shared.sent_count.fetch_add(count as u64, Relaxed);
        }
    })
}

fn run_uplink(shared: &Shared, clock: Clock, mut frames: FrameSender, server: SocketAddrV4) {
    let mut link = create_link(0);
    run_ticks(shared, clock, (UPLINK_INTERVAL, RECEIVED_PER_PAIR), |now, addresses| {
        frames.send_all(|buffer| {
            Some((addresses.next()?, server, seal_datagram(&mut link, now, buffer)))
        })
    })
}

impl Server for BareLoops {
    fn connect_clients(&self, _: &Clients, _: Range<usize>, _: u32) -> anyhow::Result<()> {
        Ok(())
    }

    fn start_speech(&self, clients: &Clients, level: usize) {
        let streams =
            (0..level).flat_map(|index| clients.load.population.iter_stream_priorities(index));
        let rate = streams.count() as f64
            / FRAME_DURATION.as_secs_f64()
            / self.server_thread_ids.len() as f64;
        self.shared.level.store(level, Relaxed);
        self.shared.pairs_per_host_second.store(rate as u64, Relaxed);
    }

    fn list_threads(&self) -> anyhow::Result<Vec<(&'static str, u32)>> {
        Ok(self.server_thread_ids.iter().map(|id| ("worker", *id)).collect())
    }

    fn read_counters(&self) -> anyhow::Result<Totals> {
        let mut totals = Totals::default();
        totals.add("sent", self.shared.sent_count.load(Relaxed) as f64);
        totals.add("received", self.shared.received_count.load(Relaxed) as f64);
        Ok(totals)
    }
}

impl Drop for BareLoops {
    fn drop(&mut self) {
        self.shared.level.store(usize::MAX, Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
