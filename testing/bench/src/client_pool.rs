//! The threads that drive clients. Each server's clients send and receive through this same code.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::ensure;
use quayvox_node::Clock;
use quayvox_node::udp::{Arrival, MultiAddressSocket};
use quayvox_protocol::machine::{MAX_DATAGRAM_SIZE, Transmit};
use quayvox_protocol::time::LocalTime;
use rustc_hash::FxHashMap;

use crate::cpus::Cpus;
use crate::delivery::{Deliveries, Payload};
use crate::network::{get_client_index, get_client_ip};
use crate::workload::{Burst, Class, RunPlan, Workload};

/// Clients poll and never block on a socket, so no server pays for waking them.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const READY_TIMEOUT: Duration = Duration::from_secs(45);

/// By client index.
pub type ClientAddresses = BTreeMap<usize, SocketAddr>;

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
    fn capture_frame(&mut self, _now: LocalTime, _payload: &[u8], _is_last: bool) {}
    fn poll_transmit(&mut self, _now: LocalTime, _buffer: &mut [u8]) -> Option<Transmit> {
        None
    }
    fn handle_timeout(&mut self, _now: LocalTime) {}
    fn poll_timeout(&self) -> Option<LocalTime> {
        None
    }
}

enum Command {
    Connect(Duration),
    StartRun(RunPlan),
    Report(mpsc::Sender<Deliveries>),
}

pub struct ClientPool {
    pub addresses: ClientAddresses,
    shards: Vec<(mpsc::Sender<Command>, JoinHandle<()>)>,
    unready_count: Arc<AtomicUsize>,
}

impl ClientPool {
    /// Divides `participants`, which are pairs of a client index and a protocol, among one thread for
    /// each of `cpus`. Clients send nothing before `connect_clients`.
    pub fn spawn(
        participants: Vec<(usize, Box<dyn Participant>)>,
        workload: &Arc<Workload>,
        clock: Clock,
        cpus: &Cpus,
    ) -> anyhow::Result<Self> {
        let unready_count = Arc::new(AtomicUsize::new(participants.len()));
        let create_shard = |_| Shard::new(workload.clone(), clock, unready_count.clone());
        let mut shards = cpus.0.iter().map(create_shard).collect::<anyhow::Result<Vec<_>>>()?;
        // Real headsets share no CPU, so one class's backlog must not overflow another's socket.
        let has_priority =
            |index| workload.channels[workload.find_channel_index(index)].class == Class::Priority;
        let priority_count = participants.iter().filter(|(index, _)| has_priority(*index)).count();
        let split_index = ((shards.len() - 1) * priority_count).div_ceil(participants.len());
        let mut addresses = ClientAddresses::new();
        for (client_index, participant) in participants {
            let (priority_shards, other_shards) = shards.split_at_mut(split_index);
            let is_separate = has_priority(client_index) && split_index > 0;
            let candidates = if is_separate { priority_shards } else { other_shards };
            let shard = &mut candidates[client_index % candidates.len()];
            shard.add_client(client_index, participant);
            addresses.insert(client_index, (get_client_ip(client_index), shard.socket.port).into());
        }
        let spawn_shard = |(shard, &cpu): (Shard, _)| {
            let (sender, commands) = mpsc::channel();
            (
                sender,
                std::thread::spawn(move || {
                    Cpus(vec![cpu]).set_affinity().expect("the process may use the clients' CPUs");
                    shard.run(&commands).expect("client sockets do not fail")
                }),
            )
        };
        Ok(Self {
            addresses,
            shards: shards.into_iter().zip(&cpus.0).map(spawn_shard).collect(),
            unready_count,
        })
    }

    /// Starts the clients evenly over `ramp`, and waits until each is ready.
    pub fn connect_clients(&self, ramp: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + ramp + READY_TIMEOUT;
        self.broadcast_command(|| Command::Connect(ramp));
        while let count @ 1.. = self.unready_count.load(Ordering::Relaxed) {
            ensure!(
                Instant::now() < deadline,
                "{count} clients are not ready after {READY_TIMEOUT:?}"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    pub fn start_run(&self, plan: &RunPlan) {
        self.broadcast_command(|| Command::StartRun(plan.clone()));
    }

    pub fn collect_deliveries(&self) -> Deliveries {
        let (sender, reports) = mpsc::channel();
        self.broadcast_command(move || Command::Report(sender.clone()));
        let mut deliveries = Deliveries::default();
        reports.into_iter().for_each(|report| deliveries.merge(report));
        deliveries
    }

    fn broadcast_command(&self, create_command: impl Fn() -> Command) {
        for (shard, _) in &self.shards {
            shard.send(create_command()).expect("client threads outlive the client_pool");
        }
    }
}

impl Drop for ClientPool {
    fn drop(&mut self) {
        for (commands, thread) in self.shards.drain(..) {
            drop(commands);
            let _ = thread.join();
        }
    }
}

struct Client {
    index: usize,
    channel_index: usize,
    participant: Box<dyn Participant>,
    burst: Option<Burst>,
    /// The time of its latest input, capture or timer.
    time: LocalTime,
    /// This client's entry in `Shard::timers`, which is never after its real deadline.
    wake_time: Option<LocalTime>,
    is_ready: bool,
}

struct Shard {
    workload: Arc<Workload>,
    clock: Clock,
    unready_count: Arc<AtomicUsize>,
    clients: Vec<Client>,
    /// Indices into `clients`, by client index.
    slots: FxHashMap<usize, usize>,
    socket: MultiAddressSocket,
    timers: BTreeSet<(LocalTime, usize)>,
    /// The time of each talker's next frame, with its slot.
    frame_times: BTreeSet<(LocalTime, usize)>,
    /// Each datagram that arrived before this time has been handled. Later timers wait, because a
    /// real headset does not request a frame that is in its socket behind those of other headsets.
    received_until: LocalTime,
    buffer: [u8; MAX_DATAGRAM_SIZE],
    window: Range<LocalTime>,
    deliveries: Deliveries,
}

impl Shard {
    fn new(
        workload: Arc<Workload>,
        clock: Clock,
        unready_count: Arc<AtomicUsize>,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            workload,
            clock,
            unready_count,
            clients: Vec::new(),
            slots: FxHashMap::default(),
            socket: MultiAddressSocket::bind()?,
            timers: BTreeSet::new(),
            frame_times: BTreeSet::new(),
            received_until: clock.now(),
            buffer: [0; MAX_DATAGRAM_SIZE],
            window: Range::default(),
            deliveries: Deliveries::default(),
        })
    }

    fn add_client(&mut self, index: usize, participant: Box<dyn Participant>) {
        self.slots.insert(index, self.clients.len());
        let channel_index = self.workload.find_channel_index(index);
        let (burst, time, wake_time, is_ready) = Default::default();
        self.clients.push(Client {
            index,
            channel_index,
            participant,
            burst,
            time,
            wake_time,
            is_ready,
        });
    }

    fn run(mut self, commands: &mpsc::Receiver<Command>) -> anyhow::Result<()> {
        loop {
            match commands.try_recv() {
                Ok(Command::Connect(ramp)) => self.schedule_connections(ramp),
                Ok(Command::StartRun(plan)) => self.start_run(plan),
                Ok(Command::Report(reply)) => {
                    drop(reply.send(std::mem::take(&mut self.deliveries)))
                }
                Err(mpsc::TryRecvError::Empty) => {}
                Err(mpsc::TryRecvError::Disconnected) => return Ok(()),
            }
            let (read_time, arrivals) = (self.clock.now(), self.socket.receive_batch()?);
            let is_drained = arrivals.len() < MultiAddressSocket::BATCH_SIZE;
            arrivals.into_iter().for_each(|arrival| self.handle_arrival(arrival));
            if is_drained {
                self.received_until = self.received_until.max(read_time);
            }
            self.capture_frames();
            while let Some(&(time, slot)) = self.timers.first()
                && time <= self.received_until
            {
                self.timers.pop_first();
                self.clients[slot].wake_time = None;
                self.advance_client(slot, self.received_until);
            }
            if is_drained {
                let next_timer =
                    self.timers.first().into_iter().chain(self.frame_times.first()).min();
                let timeout = next_timer.map_or(POLL_INTERVAL, |timer| timer.0 - self.clock.now());
                std::thread::sleep(timeout.min(POLL_INTERVAL));
            }
        }
    }

    fn schedule_connections(&mut self, ramp: Duration) {
        for (slot, client) in self.clients.iter_mut().enumerate() {
            let time = client.wake_time.insert(self.clock.now() + ramp.mul_f32(rand::random()));
            self.timers.insert((*time, slot));
        }
    }

    fn start_run(&mut self, plan: RunPlan) {
        (self.window, self.deliveries) = (plan.window, Deliveries::default());
        for burst in plan.bursts {
            if let Ok(slot) =
                self.clients.binary_search_by_key(&burst.client_index, |client| client.index)
            {
                self.frame_times.insert((burst.period.start, slot));
                self.clients[slot].burst = Some(burst);
            }
        }
    }

    fn capture_frames(&mut self) {
        let now = self.clock.now();
        while let Some(&(time, slot)) = self.frame_times.first()
            && time <= now
        {
            self.frame_times.pop_first();
            let Client { index, participant, burst: Some(burst), .. } = &mut self.clients[slot]
            else {
                continue;
            };
            if let Some(time) = burst.pop_frame_time(now) {
                participant.capture_frame(
                    time,
                    &Payload::encode(*index, time),
                    burst.period.is_empty(),
                );
                self.frame_times.extend(burst.peek_frame_time().map(|time| (time, slot)));
                self.advance_client(slot, time);
            }
        }
    }

    fn handle_arrival(&mut self, mut arrival: Arrival) {
        let Some(&slot) = self.slots.get(&get_client_index(arrival.destination)) else {
            self.deliveries.wrong_count += 1;
            return;
        };
        let (age, now) = (arrival.time.elapsed().unwrap_or_default(), self.clock.now());
        self.received_until = now - age;
        let client = &mut self.clients[slot];
        let listener = (client.index, &self.workload.channels[client.channel_index]);
        self.deliveries.datagram_count += u64::from(self.window.contains(&now));
        // A headset would take this thread's backlog for a congested access point.
        client.time = client.time.max(self.received_until);
        client.participant.handle_datagram(
            client.time,
            arrival.source,
            &mut arrival.payload,
            &mut |payload| {
                self.deliveries.record_payload(&self.window, listener, arrival.time, payload);
            },
        );
        self.advance_client(slot, self.received_until);
    }

    /// Runs the client's due timers, sends its datagrams, and schedules its next call.
    fn advance_client(&mut self, slot: usize, event_time: LocalTime) {
        let Client { index, participant, time, wake_time, is_ready, .. } = &mut self.clients[slot];
        let now = event_time.max(*time);
        *time = now;
        if participant.poll_timeout().is_some_and(|deadline| deadline <= self.received_until) {
            participant.handle_timeout(now);
        }
        while let Some(transmit) = participant.poll_transmit(now, &mut self.buffer) {
            self.socket.send_datagram(
                get_client_ip(*index),
                transmit.destination,
                &self.buffer[..transmit.length],
            );
            self.deliveries.uplink_count += u64::from(self.window.contains(&now));
        }
        if !*is_ready && participant.is_ready() {
            *is_ready = true;
            self.unready_count.fetch_sub(1, Ordering::Relaxed);
        }
        if let Some(deadline) = participant.poll_timeout()
            && wake_time.is_none_or(|time| deadline < time)
        {
            if let Some(previous) = wake_time.replace(deadline) {
                self.timers.remove(&(previous, slot));
            }
            self.timers.insert((deadline, slot));
        }
    }
}
