//! One forwarder with its socket and queues. One thread at a time owns it.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::mpsc;
use std::time::Duration;

use quayvox_node::{Clock, Waker};
use quayvox_protocol::machine::{DatagramEndpoint, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_relay::{Counters, Forwarder, WorkerCommand};
use smallvec::SmallVec;

use crate::coordinator::CoordinatorInput;
use crate::datapath::{Port, Receiver, SEND_BATCH_SIZE, SEND_RETRY_INTERVAL, SendCounters, Sender};
use crate::mailbox::Mailbox;
use crate::mesh::{MeshPort, create_mesh};
use crate::settings::Settings;

/// Bounds the time for which a burst of new sessions or snapshots delays voice.
const INPUT_BATCH_SIZE: usize = 16;
/// A worker is overloaded after this many consecutive full receive batches, or about 5 ms.
const OVERLOAD_BATCH_COUNT: usize = 6;
/// Bounds the reception of one round, so that a flood does not stop all sending.
const MAX_EXTRA_BATCH_COUNT: usize = 3;

pub(crate) enum WorkerInput {
    Command(WorkerCommand),
    Report(mpsc::Sender<WorkerReport>),
}

pub(crate) struct WorkerReport {
    pub counters: Counters,
    pub sender: SendCounters,
    pub received_bypass_count: u64,
    pub xdp_drop_count: u64,
    pub mesh_drop_count: u64,
}

/// Returns a worker and its mailbox for each of `ports`.
pub(crate) fn create_workers(
    settings: &Settings,
    ports: Vec<Port>,
    clock: Clock,
    coordinator: &Mailbox<CoordinatorInput>,
) -> anyhow::Result<(Vec<Worker>, Vec<Mailbox<WorkerInput>>)> {
    let wakers = ports.iter().map(|_| Waker::new()).collect::<io::Result<Vec<_>>>()?;
    let parts = ports.into_iter().zip(create_mesh(&wakers));
    let workers = parts.enumerate().map(|(index, (Port { sender, receiver }, mesh))| {
        let inputs = Mailbox::new(wakers[index].clone());
        let worker = Worker {
            index,
            forwarder: Forwarder::new(&settings.relay, index, clock.now()),
            clock,
            receiver,
            sender,
            waker: wakers[index].clone(),
            inputs: inputs.clone(),
            mesh,
            coordinator: coordinator.clone(),
            full_batch_count: 0,
        };
        (worker, inputs)
    });
    Ok(workers.unzip())
}

/// The result of one batch of input and one of output for each worker of a thread.
#[derive(Default)]
pub(crate) struct Round {
    pub arrival_count: usize,
    /// A batch was full, so more work waits.
    pub has_backlog: bool,
}

pub(crate) struct Worker {
    pub index: usize,
    pub waker: Waker,
    forwarder: Forwarder,
    clock: Clock,
    receiver: Receiver,
    sender: Sender,
    inputs: Mailbox<WorkerInput>,
    mesh: MeshPort,
    coordinator: Mailbox<CoordinatorInput>,
    /// The number of consecutive receive calls that returned a full batch.
    full_batch_count: usize,
}

impl Worker {
    pub fn receive_input(&mut self, round: &mut Round) -> io::Result<()> {
        round.has_backlog |= self.handle_inputs() == INPUT_BATCH_SIZE;
        round.arrival_count += self.receive_datagrams()?;
        // Under overload the forwarder defers ordinary speech, so the socket empties quickly.
        for _ in 0..MAX_EXTRA_BATCH_COUNT {
            if self.full_batch_count == 0 || !self.forwarder.is_overloaded(self.clock.now()) {
                break;
            }
            round.arrival_count += self.receive_datagrams()?;
        }
        round.has_backlog |= self.full_batch_count > 0;
        self.notify_threads();
        Ok(())
    }

    /// Handles other workers' messages and due timers, and sends one batch. With a backlog it
    /// sends more, because listeners send NACKs until they get a datagram.
    pub fn send_output(&mut self, round: &mut Round) {
        let now = self.clock.now();
        round.arrival_count +=
            self.mesh.drain_messages(|message| self.forwarder.handle_message(now, message));
        // NACK timers would request frames that wait in the socket. Under overload they are off.
        let may_run_timers = self.full_batch_count == 0 || self.forwarder.is_overloaded(now);
        if may_run_timers && self.is_timer_due(now) {
            self.forwarder.handle_timeout(now);
            // Deferred input takes several calls, and must not wait for the next poll.
            round.has_backlog |= self.is_timer_due(now);
        }
        self.notify_threads();
        for _ in 0..Receiver::BATCH_SIZE / SEND_BATCH_SIZE {
            let now = self.clock.now();
            let mut call_count = 0;
            let poll_transmit = |buffer: &mut [u8]| {
                if call_count % Forwarder::PREFETCH_COUNT == 0 {
                    self.forwarder.prefetch_output();
                }
                call_count += 1;
                self.forwarder.poll_transmit(now, buffer)
            };
            if self.sender.send(now, poll_transmit) < SEND_BATCH_SIZE {
                return;
            } else if self.full_batch_count == 0 && !self.forwarder.is_overloaded(now) {
                break;
            }
        }
        round.has_backlog = true;
    }

    pub fn record_busy_time(&mut self, now: LocalTime, duration: Duration) {
        self.forwarder.record_busy_time(now, duration);
    }

    pub fn has_slack(&self, now: LocalTime) -> bool {
        self.forwarder.has_slack(now)
    }

    pub fn iter_sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.receiver.iter_sockets()
    }

    pub fn get_deadline(&self, now: LocalTime) -> Option<LocalTime> {
        let retry_time = self.sender.has_backlog().then(|| now + SEND_RETRY_INTERVAL);
        self.forwarder.poll_timeout().into_iter().chain(retry_time).min()
    }

    fn is_timer_due(&self, now: LocalTime) -> bool {
        self.forwarder.poll_timeout().is_some_and(|deadline| deadline <= now)
    }

    fn handle_inputs(&mut self) -> usize {
        let mut count = 0;
        for input in std::iter::from_fn(|| self.inputs.try_pop_input()).take(INPUT_BATCH_SIZE) {
            count += 1;
            match input {
                WorkerInput::Command(command) => {
                    self.forwarder.handle_command(self.clock.now(), command)
                }
                WorkerInput::Report(reply) => {
                    let _ = reply.send(WorkerReport {
                        counters: *self.forwarder.get_counters(),
                        sender: self.sender.get_counters(),
                        received_bypass_count: self.receiver.bypass_count,
                        xdp_drop_count: self.receiver.read_drop_count(),
                        mesh_drop_count: self.mesh.dropped_count,
                    });
                }
            }
        }
        count
    }

    fn receive_datagrams(&mut self) -> io::Result<usize> {
        let (count, mut datagrams) = self.receiver.receive()?;
        let now = self.clock.now();
        self.full_batch_count =
            if count >= Receiver::BATCH_SIZE { self.full_batch_count + 1 } else { 0 };
        if self.full_batch_count >= OVERLOAD_BATCH_COUNT {
            self.forwarder.report_overload(now);
        }
        for _ in 0..count.div_ceil(Forwarder::PREFETCH_COUNT) {
            let chunk: SmallVec<[_; Forwarder::PREFETCH_COUNT]> =
                datagrams.by_ref().take(Forwarder::PREFETCH_COUNT).collect();
            self.forwarder.prefetch_input(chunk.iter().map(|(_, datagram)| &**datagram));
            for (source, datagram) in chunk {
                self.forwarder.handle_datagram(now, source, datagram);
            }
        }
        Ok(count)
    }

    fn notify_threads(&mut self) {
        while let Some((destination, message)) = self.forwarder.poll_message() {
            self.mesh.push_message(destination, message);
        }
        self.mesh.wake_destinations();
        while let Some(event) = self.forwarder.poll_event() {
            let send = if event.is_urgent() { Mailbox::send } else { Mailbox::send_without_waking };
            send(&self.coordinator, CoordinatorInput::Event(event));
        }
    }
}
