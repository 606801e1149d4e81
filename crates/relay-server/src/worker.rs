//! The thread that drives one forwarder.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::sync::mpsc;
use std::time::Duration;

use quayvox_node::process::{get_affinity, set_affinity};
use quayvox_node::udp::ReceiveBatch;
use quayvox_node::{Clock, Waker};
use quayvox_protocol::machine::{DatagramEndpoint, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_relay::{Counters, Forwarder, WorkerCommand};

use crate::coordinator::CoordinatorInput;
use crate::mesh::{Mailbox, MeshPort, create_mesh};
use crate::moderation::Moderation;
use crate::sender::{SEND_BATCH_SIZE, SEND_RETRY_INTERVAL, SendCounters, Sender, create_senders};
use crate::settings::Settings;

/// Several times `SEND_BATCH_SIZE`, so that under overload work waits in the forwarder, which can
/// merge and prioritize it, and not in the socket. See journal/relay-overload.md.
const RECEIVE_BATCH_SIZE: usize = 256;
/// Bounds the time for which a burst of new sessions or snapshots delays voice.
const INPUT_BATCH_SIZE: usize = 16;
/// A worker whose socket has not been empty for this long is overloaded.
const OVERLOAD_THRESHOLD: Duration = Duration::from_millis(5);
const MAX_WAIT: Duration = Duration::from_secs(10);

pub(crate) enum WorkerInput {
    Command(WorkerCommand),
    Report(mpsc::Sender<WorkerReport>),
}

pub(crate) struct WorkerReport {
    pub counters: Counters,
    pub sender: SendCounters,
    pub mesh_drop_count: u64,
}

/// Starts one thread for each of `sockets`. The threads run until the process exits.
pub(crate) fn spawn_workers(
    settings: &Settings,
    sockets: Vec<UdpSocket>,
    clock: Clock,
    coordinator: &Mailbox<CoordinatorInput>,
) -> anyhow::Result<Vec<Mailbox<WorkerInput>>> {
    let wakers = sockets.iter().map(|_| Waker::new()).collect::<io::Result<Vec<_>>>()?;
    // With one CPU per worker, the scheduler must not put two on one; see journal/relay-overload.md.
    let pinned_cpus = Some(get_affinity()?).filter(|cpus| cpus.len() == sockets.len());
    let mut mailboxes = Vec::new();
    let senders = create_senders(settings.backend, settings.interface.as_deref(), &sockets)?;
    let parts = sockets.into_iter().zip(senders).zip(create_mesh(&wakers));
    for (index, ((socket, sender), mesh)) in parts.enumerate() {
        let (input_sender, inputs) = mpsc::channel();
        mailboxes.push(Mailbox::new(input_sender, wakers[index].clone()));
        let mut worker = Worker {
            forwarder: Forwarder::new(&settings.relay, index, clock.now()),
            clock,
            socket,
            receive_batch: ReceiveBatch::new(RECEIVE_BATCH_SIZE),
            sender,
            waker: wakers[index].clone(),
            inputs,
            mesh,
            coordinator: coordinator.clone(),
            moderation: Moderation::new(settings.batch_interval, clock.now()),
            backlog_start: None,
        };
        let cpu = pinned_cpus.as_ref().map(|cpus| cpus[index]);
        std::thread::Builder::new().name(format!("worker-{index}")).spawn(move || {
            if let Some(Err(error)) = cpu.map(|cpu| set_affinity(&[cpu])) {
                tracing::warn!(index, %error, "cannot pin a worker to its CPU");
            }
            let Err(error) = worker.run();
            tracing::error!(index, %error, "a worker failed");
            std::process::exit(1);
        })?;
    }
    Ok(mailboxes)
}

struct Worker {
    forwarder: Forwarder,
    clock: Clock,
    socket: UdpSocket,
    receive_batch: ReceiveBatch,
    sender: Sender,
    waker: Waker,
    inputs: mpsc::Receiver<WorkerInput>,
    mesh: MeshPort,
    coordinator: Mailbox<CoordinatorInput>,
    moderation: Moderation,
    /// Since when each receive call has returned a full batch.
    backlog_start: Option<LocalTime>,
}

impl Worker {
    fn run(&mut self) -> io::Result<std::convert::Infallible> {
        loop {
            let start_time = self.clock.now();
            let arrival_count = self.process_until_idle()?;
            let now = self.clock.now();
            if let Some(poll_time) = self.moderation.schedule_poll(start_time, arrival_count) {
                std::thread::sleep(poll_time - now);
            } else {
                let max_wait =
                    if self.sender.has_backlog() { SEND_RETRY_INTERVAL } else { MAX_WAIT };
                let timeout = self
                    .forwarder
                    .poll_timeout()
                    .map_or(max_wait, |deadline| max_wait.min(deadline - now));
                self.waker.wait(Some(self.socket.as_fd()), timeout)?;
            }
        }
    }

    /// Alternates input and output batches until none is full. Returns the number of arrivals.
    fn process_until_idle(&mut self) -> io::Result<u32> {
        let mut arrival_count = 0u32;
        loop {
            let input_count = self.handle_inputs();
            let datagram_count = self.receive_datagrams()?;
            let now = self.clock.now();
            let message_count =
                self.mesh.drain_messages(|message| self.forwarder.handle_message(now, message));
            if self.forwarder.poll_timeout().is_some_and(|deadline| deadline <= now) {
                self.forwarder.handle_timeout(now);
            }
            self.notify_threads();
            let now = self.clock.now();
            let sent_count = self
                .sender
                .send(&self.socket, now, |buffer| self.forwarder.poll_transmit(now, buffer));
            arrival_count = arrival_count.saturating_add((datagram_count + message_count) as u32);
            if input_count < INPUT_BATCH_SIZE
                && datagram_count < RECEIVE_BATCH_SIZE
                && sent_count < SEND_BATCH_SIZE
            {
                self.notify_threads();
                return Ok(arrival_count);
            }
        }
    }

    fn handle_inputs(&mut self) -> usize {
        let mut count = 0;
        for input in self.inputs.try_iter().take(INPUT_BATCH_SIZE) {
            count += 1;
            match input {
                WorkerInput::Command(command) => {
                    self.forwarder.handle_command(self.clock.now(), command)
                }
                WorkerInput::Report(reply) => {
                    let _ = reply.send(WorkerReport {
                        counters: *self.forwarder.get_counters(),
                        sender: self.sender.get_counters(),
                        mesh_drop_count: self.mesh.dropped_count,
                    });
                }
            }
        }
        count
    }

    fn receive_datagrams(&mut self) -> io::Result<usize> {
        let datagrams = self.receive_batch.receive(&self.socket)?;
        let (count, now) = (datagrams.len(), self.clock.now());
        self.backlog_start =
            (count == RECEIVE_BATCH_SIZE).then(|| self.backlog_start.unwrap_or(now));
        if self.backlog_start.is_some_and(|start| now - start >= OVERLOAD_THRESHOLD) {
            self.forwarder.report_overload(now);
        }
        for (source, datagram) in datagrams {
            self.forwarder.handle_datagram(now, source, datagram);
        }
        Ok(count)
    }

    fn notify_threads(&mut self) {
        while let Some((destination, message)) = self.forwarder.poll_message() {
            self.mesh.push_message(destination, message);
        }
        self.mesh.wake_destinations();
        while let Some(event) = self.forwarder.poll_event() {
            self.coordinator.send(CoordinatorInput::Event(event));
        }
    }
}
