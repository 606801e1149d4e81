//! Drives a server's state machine with a UDP socket, QUIC, a disk and the clock.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::time::Duration;

use quayvox_protocol::machine::{DatagramEndpoint, MessageEndpoint, Persistent, Timed};

use crate::disk::DiskWriter;
use crate::udp::{ReceiveBatch, SendBatch, allow_fragmentation};
use crate::{Clock, Disk, QuicTransport, Waker};

const BATCH_SIZE: usize = 64;
const MAX_RECEIVE_DURATION: Duration = Duration::from_millis(5);

/// The caller owns the loop: it passes its own inputs to the machine, takes the machine's own
/// outputs, and calls [`EventLoop::run_once`]. Threads that queue an input call [`Waker::wake`].
pub struct EventLoop {
    clock: Clock,
    socket: UdpSocket,
    transport: QuicTransport,
    writer: Option<DiskWriter>,
    waker: Waker,
    receive_batch: ReceiveBatch,
    send_batch: SendBatch,
}

impl EventLoop {
    pub fn new(
        clock: Clock,
        socket: UdpSocket,
        transport: QuicTransport,
        disk: Disk,
    ) -> io::Result<Self> {
        let event_loop = Self::without_disk(clock, socket, transport)?;
        Ok(Self { writer: Some(DiskWriter::spawn(disk, event_loop.get_waker())?), ..event_loop })
    }

    /// For a `Diskless` machine.
    pub fn without_disk(
        clock: Clock,
        socket: UdpSocket,
        mut transport: QuicTransport,
    ) -> io::Result<Self> {
        allow_fragmentation(&socket)?;
        // At any other priority it delays voice; see `journal/connection-storm.md`.
        transport.set_handshake_thread_setup(crate::process::set_idle_priority);
        Ok(Self {
            clock,
            socket,
            transport,
            writer: None,
            waker: Waker::new()?,
            receive_batch: ReceiveBatch::new(BATCH_SIZE),
            send_batch: SendBatch::new(BATCH_SIZE),
        })
    }

    pub fn get_waker(&self) -> Waker {
        self.waker.clone()
    }

    pub fn get_transport(&mut self) -> &mut QuicTransport {
        &mut self.transport
    }

    /// Flushes `machine`'s output, blocks until input, a deadline, a wake-up or `max_wait`, passes
    /// the input to `machine`, and flushes again.
    pub fn run_once<M>(&mut self, machine: &mut M, max_wait: Duration) -> io::Result<()>
    where
        M: MessageEndpoint + Persistent + Timed,
    {
        let has_new_events = self.flush_output(machine)?;
        let now = self.clock.now();
        let deadlines =
            [machine.poll_timeout(), self.transport.poll_timeout(), has_new_events.then_some(now)];
        let deadline = deadlines.into_iter().flatten().fold(now + max_wait, Ord::min);
        self.waker.wait(Some(self.socket.as_fd()), deadline - now)?;

        let is_socket_empty = self.receive_datagrams(machine)?;
        self.transport.set_accepting(is_socket_empty);
        let now = self.clock.now();
        self.transport.handle_timeout(now);
        self.transport.exchange_messages(now, machine);
        if let Some(result) = self.writer.as_mut().and_then(|writer| writer.poll_result()) {
            machine.handle_write_result(self.clock.now(), result);
        }
        let now = self.clock.now();
        if machine.poll_timeout().is_some_and(|deadline| deadline <= now) {
            machine.handle_timeout(now);
        }
        self.flush_output(machine).map(drop)
    }

    /// Notifies each peer that its connection is closed, and closes the disk.
    pub fn shut_down(mut self) {
        self.transport.close_all(self.clock.now());
        self.send_datagrams();
    }

    /// Empties the socket before the transport's timers run. Otherwise a backlog causes needless
    /// retransmissions and new handshakes, which make it longer. Returns whether it succeeded.
    fn receive_datagrams(&mut self, machine: &mut impl MessageEndpoint) -> io::Result<bool> {
        let deadline = self.clock.now() + MAX_RECEIVE_DURATION;
        loop {
            let datagrams = self.receive_batch.receive(&self.socket)?;
            let is_empty = datagrams.len() < BATCH_SIZE;
            for (source, datagram) in datagrams {
                self.transport.handle_datagram(self.clock.now(), source, datagram);
            }
            if is_empty || self.clock.now() >= deadline {
                return Ok(is_empty);
            }
            self.transport.exchange_messages(self.clock.now(), machine);
            self.send_datagrams();
        }
    }

    /// Returns whether `machine` received a transport event.
    fn flush_output<M: MessageEndpoint + Persistent>(
        &mut self,
        machine: &mut M,
    ) -> io::Result<bool> {
        let mut has_new_events = self.transport.exchange_messages(self.clock.now(), machine);
        if let Some(writer) = &mut self.writer
            && let Some(batch) = machine.poll_write()
        {
            writer.submit_batch(batch)?;
            has_new_events |= self.transport.exchange_messages(self.clock.now(), machine);
        }
        self.send_datagrams();
        Ok(has_new_events)
    }

    fn send_datagrams(&mut self) {
        let Self { clock, socket, transport, send_batch, .. } = self;
        send_batch.send_all_classified(socket, |buffer| {
            Some((
                transport.poll_transmit(clock.now(), buffer)?,
                transport.is_last_transmit_best_effort(),
            ))
        });
    }
}
