//! The load generator: real clients, whose deliveries are checked, and synthetic ones, which are cheap.

mod frames;
mod headset;
mod load;
mod real;
mod synthetic;

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::ensure;
pub(crate) use frames::FrameSender;
pub use headset::TappedHeadset;
pub(crate) use load::{Load, PAYLOAD_SIZE};
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
pub(crate) use synthetic::SyntheticHeadset;

use crate::cpus::Cpus;
use crate::population::BLOCK_SIZE;

/// The router discards each voice datagram whose session address has this worker index.
pub(crate) const DISCARD_MARKER: u8 = 0xee;
const READY_TIMEOUT: Duration = Duration::from_secs(45);
/// A relay completes a session shortly after its headset is ready.
const SETTLING_DURATION: Duration = Duration::from_millis(700);

/// One client's protocol, without I/O.
pub trait Participant: Send {
    /// Passes each frame payload in `datagram` to `deliver`.
    fn handle_datagram(
        &mut self,
        now: LocalTime,
        source: SocketAddr,
        datagram: &mut [u8],
        deliver: &mut dyn FnMut(&[u8]),
    );
    fn is_ready(&self) -> bool;
    fn count_played_frames(&self) -> u64 {
        0
    }
    fn capture_frame(&mut self, now: LocalTime, payload: &[u8]);
    fn poll_transmit(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit>;
    fn handle_timeout(&mut self, now: LocalTime);
    fn poll_timeout(&self) -> Option<LocalTime>;
}

pub(crate) enum Client {
    Real(Box<dyn Participant>),
    Synthetic(Box<SyntheticHeadset>),
}

type Shard<T> = mpsc::Sender<(usize, T)>;

/// The threads stop when this is dropped.
pub(crate) struct Clients {
    pub load: Arc<Load>,
    real_shards: Vec<Shard<Box<dyn Participant>>>,
    synthetic_shards: Vec<Shard<Box<SyntheticHeadset>>>,
    threads: Vec<JoinHandle<()>>,
}

impl Clients {
    /// Starts one thread on each of `cpus`, of which `has_synthetic` requires two.
    pub fn spawn(load: Load, cpus: &Cpus, has_synthetic: bool) -> Self {
        let (real_shards, synthetic_shards, threads) = Default::default();
        let mut clients = Self { load: Arc::new(load), real_shards, synthetic_shards, threads };
        for (index, &cpu) in cpus.0.iter().enumerate() {
            if has_synthetic && index > 0 {
                let shard = clients.spawn_shard(cpu, synthetic::run_shard);
                clients.synthetic_shards.push(shard);
            } else {
                let shard = clients.spawn_shard(cpu, real::run_shard);
                clients.real_shards.push(shard);
            }
        }
        clients
    }

    fn spawn_shard<T: Send + 'static>(
        &mut self,
        cpu: usize,
        run: impl FnOnce(&Load, mpsc::Receiver<(usize, T)>) -> anyhow::Result<()> + Send + 'static,
    ) -> Shard<T> {
        let ((sender, receiver), load) = (mpsc::channel(), self.load.clone());
        self.threads.push(std::thread::spawn(move || {
            let result = Cpus(vec![cpu]).run_confined(|| run(&load, receiver));
            result.expect("client sockets do not fail")
        }));
        sender
    }

    /// Beside synthetic clients, 125 are real.
    pub fn is_real(&self, index: usize) -> bool {
        self.synthetic_shards.is_empty() || (index < 4 * BLOCK_SIZE && index % 16 == 7)
    }

    /// Adds the clients with `indices` at `rate` a second, and waits until all are ready.
    pub fn connect_clients(
        &self,
        indices: Range<usize>,
        rate: u32,
        mut create_client: impl FnMut(usize) -> anyhow::Result<Client>,
    ) -> anyhow::Result<()> {
        let (clock, expected_count) = (self.load.clock, indices.end);
        let (start_time, mut indices) = (clock.now(), Vec::from_iter(indices));
        // A block belongs to one thread, so the blocks take turns.
        indices.sort_by_key(|index| index % BLOCK_SIZE);
        for (position, index) in (0..).zip(indices) {
            std::thread::sleep(start_time + Duration::from_secs(1) * position / rate - clock.now());
            let (real, synthetic) = (&self.real_shards, &self.synthetic_shards);
            let is_sent = match create_client(index)? {
                Client::Real(client) => real[index % real.len()].send((index, client)).is_ok(),
                Client::Synthetic(client) => {
                    synthetic[index / BLOCK_SIZE % synthetic.len()].send((index, client)).is_ok()
                }
            };
            ensure!(is_sent, "a client thread has exited");
        }
        let deadline = clock.now() + READY_TIMEOUT;
        while let count = self.load.ready_count.load(Relaxed)
            && count < expected_count
        {
            ensure!(clock.now() < deadline, "only {count} of {expected_count} clients are ready");
            std::thread::sleep(Duration::from_millis(20));
        }
        std::thread::sleep(SETTLING_DURATION);
        Ok(())
    }
}

impl Drop for Clients {
    fn drop(&mut self) {
        self.load.is_finished.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
