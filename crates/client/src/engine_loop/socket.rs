//! The client's UDP sockets. Kernel timestamps keep arrival times exact, however late they are read.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, SystemTime};

use quayvox_headset::{Headset, LinkIndex};
use quayvox_node::udp::{ReceiveBatch, send_datagram};
use quayvox_node::{Clock, HeadsetStack};
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE};
use quayvox_protocol::time::LocalTime;

use super::wake_plan::MAX_RECEIVE_DELAY;
use crate::network::link_sockets::LinkSockets;

const BATCH_CAPACITY: usize = 32;

pub struct ClientSockets {
    /// Indexed by `LinkIndex`.
    sockets: [Option<LinkSockets>; 2],
    clock: Clock,
    receive_batch: ReceiveBatch,
    /// The latest time passed to the stack, whose time must not decrease.
    latest_time: LocalTime,
}

impl ClientSockets {
    pub fn new(sockets: [Option<LinkSockets>; 2], clock: Clock) -> Self {
        Self {
            sockets,
            clock,
            receive_batch: ReceiveBatch::with_timestamps(BATCH_CAPACITY),
            latest_time: clock.now(),
        }
    }

    pub fn replace_socket(&mut self, link: LinkIndex, socket: LinkSockets) {
        self.sockets[link as usize] = Some(socket);
    }

    /// Passes a batch of each socket's datagrams to `stack`. Returns whether the sockets are empty.
    pub fn receive_datagrams(&mut self, stack: &mut HeadsetStack<Headset>) -> io::Result<bool> {
        let mut is_empty = true;
        for link in self.sockets.iter_mut().flatten() {
            for index in 0..link.get_sockets().len() {
                let socket = link.get_sockets()[index].clone();
                let datagrams = self.receive_batch.receive_timestamped(&socket)?;
                is_empty &= datagrams.len() < BATCH_CAPACITY;
                // In this order, a preemption between the readings makes no arrival time too early.
                let (wall_time, now) = (SystemTime::now(), self.clock.now());
                for (source, timestamp, payload) in datagrams {
                    let age =
                        timestamp.and_then(|timestamp| wall_time.duration_since(timestamp).ok());
                    // The limit bounds the error from a step of the wall clock.
                    let age = age.map_or(Duration::ZERO, |age| age.min(MAX_RECEIVE_DELAY));
                    self.latest_time = self.latest_time.max(now - age);
                    if link.record_datagram(now, (index, source), payload) {
                        stack.handle_datagram(self.latest_time, source, payload);
                    }
                }
            }
        }
        Ok(is_empty)
    }

    pub fn send_datagrams(&mut self, stack: &mut HeadsetStack<Headset>) {
        let (now, mut buffer) = (self.clock.now(), [0; MAX_DATAGRAM_SIZE]);
        self.latest_time = now;
        while let Some(transmit) = stack.poll_transmit(now, &mut buffer) {
            let datagram = &buffer[..transmit.length];
            let links = stack.engine.select_links(now, datagram).iter();
            for link in links {
                let Some(link) = &mut self.sockets[*link as usize] else { continue };
                let socket = link.select_socket(now, transmit.destination);
                // A missing interface or a full buffer is packet loss.
                let _ = send_datagram(
                    socket,
                    transmit.destination,
                    datagram,
                    stack.is_last_transmit_best_effort(),
                );
            }
        }
    }

    pub fn iter_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.sockets.iter().flatten().flat_map(LinkSockets::get_sockets).map(AsFd::as_fd)
    }
}
