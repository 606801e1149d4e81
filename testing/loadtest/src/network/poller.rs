//! Receives from many UDP sockets on one thread, with the kernel's arrival times.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use quayvox_harness::HarnessTime;
use quayvox_node::udp::{ReceiveBatch, enable_timestamps, enable_traffic_classes};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::clock::HarnessClock;

const BATCH_CAPACITY: usize = 32;
const EVENT_CAPACITY: usize = 8192;

pub struct SocketPoller {
    poll: Poll,
    events: Events,
    batch: ReceiveBatch,
    sockets: Vec<Option<Arc<UdpSocket>>>,
    clock: HarnessClock,
}

impl SocketPoller {
    pub fn new(clock: HarnessClock) -> io::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            events: Events::with_capacity(EVENT_CAPACITY),
            batch: ReceiveBatch::with_timestamps(BATCH_CAPACITY),
            sockets: Vec::new(),
            clock,
        })
    }

    /// Replaces the socket at `index`.
    pub fn insert_socket(&mut self, index: usize, socket: Arc<UdpSocket>) -> io::Result<()> {
        enable_timestamps(&socket)?;
        enable_traffic_classes(&socket)?;
        let source = &mut SourceFd(&socket.as_raw_fd());
        self.poll.registry().register(source, Token(index), Interest::READABLE)?;
        self.sockets.resize(self.sockets.len().max(index + 1), None);
        self.sockets[index] = Some(socket);
        Ok(())
    }

    pub fn get_socket(&self, index: usize) -> Option<&UdpSocket> {
        self.sockets.get(index)?.as_deref()
    }

    /// Waits for a datagram. `epoll_wait` would round `timeout` up to a millisecond.
    pub fn wait_until_readable(&self, timeout: Duration) -> io::Result<()> {
        let descriptor = self.poll.registry().as_fd();
        let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
        match poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], Some(&timeout)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Passes each queued datagram to `handle_datagram`, after its socket's index, its arrival time,
    /// its source and whether it is best effort. It does not block.
    pub fn receive_datagrams(
        &mut self,
        mut handle_datagram: impl FnMut(usize, HarnessTime, SocketAddr, bool, &[u8]),
    ) -> io::Result<()> {
        self.poll.poll(&mut self.events, Some(Duration::ZERO))?;
        for Token(index) in self.events.iter().map(|event| event.token()) {
            let Some(socket) = &self.sockets[index] else { continue };
            let mut is_drained = false;
            while !is_drained {
                let datagrams = self.batch.receive_with_metadata(socket)?;
                is_drained = datagrams.len() < BATCH_CAPACITY;
                for (source, metadata, payload) in datagrams {
                    let wall_time = metadata.arrival_time.unwrap_or_else(SystemTime::now);
                    let arrived_at = self.clock.convert_wall_time(wall_time);
                    handle_datagram(index, arrived_at, source, metadata.is_best_effort, payload);
                }
            }
        }
        Ok(())
    }
}
