//! One worker's send path.

use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::socket::{getsockopt, setsockopt, sockopt};
use quayvox_node::udp::{SendBatch, allow_fragmentation};
use quayvox_protocol::machine::{MAX_DATAGRAM_SIZE, Transmit};
use quayvox_protocol::time::LocalTime;
use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};
use smallvec::SmallVec;
use socket2::Socket;

use super::DatapathState;
use super::frame::MAX_UNFRAGMENTED_SIZE;
use super::next_hops::NextHopCache;

/// Small enough that a worker reads its socket several times during a large fan-out.
pub const SEND_BATCH_SIZE: usize = 32;
/// How often to call [`Sender::send`] while [`Sender::has_backlog`] holds.
pub const SEND_RETRY_INTERVAL: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, Debug, Default)]
pub struct SendCounters {
    /// Datagrams that bypassed the kernel's UDP and IP layers.
    pub bypass_count: u64,
    /// Datagrams that the kernel refused.
    pub error_count: u64,
}

/// A socket that takes whole Ethernet frames.
pub(super) trait FrameSocket: Send {
    /// Sends the frames that `write_frame` writes, until it returns no length or the socket is
    /// full. `write_frame` yields at most `SEND_BATCH_SIZE` frames.
    fn send_frames(&mut self, write_frame: &mut dyn FnMut(&mut [u8]) -> Option<usize>);
    fn get_socket(&self) -> &Socket;
    fn get_error_count(&self) -> u64;
    fn has_backlog(&self) -> bool {
        false
    }
}

struct Bypass {
    frames: Box<dyn FrameSocket>,
    next_hops: NextHopCache,
    payloads: Vec<u8>,
    state: Arc<DatapathState>,
    obeys_host_policy: bool,
}

pub struct Sender {
    socket: Arc<UdpSocket>,
    batch: SendBatch,
    bypass: Option<Box<Bypass>>,
    counters: SendCounters,
    /// Only from a long datagram until a batch has none, because the IP identifiers that fragments
    /// need cost 3% of the CPU time.
    allows_fragmentation: bool,
}

impl Sender {
    pub(super) fn new(socket: Arc<UdpSocket>) -> Self {
        let batch = SendBatch::new(SEND_BATCH_SIZE);
        Self {
            socket,
            batch,
            bypass: None,
            counters: SendCounters::default(),
            allows_fragmentation: false,
        }
    }

    pub(super) fn set_bypass(
        &mut self,
        frames: Box<dyn FrameSocket>,
        next_hops: NextHopCache,
        state: Arc<DatapathState>,
        obeys_host_policy: bool,
    ) -> io::Result<()> {
        // A VLAN interface derives the priority in its tag from this.
        let priority = getsockopt(&self.socket, sockopt::Priority)?;
        setsockopt(frames.get_socket(), sockopt::Priority, &priority)?;
        let payloads = vec![0; SEND_BATCH_SIZE * MAX_DATAGRAM_SIZE];
        self.bypass =
            Some(Box::new(Bypass { frames, next_hops, payloads, state, obeys_host_policy }));
        Ok(())
    }

    /// Sends up to `SEND_BATCH_SIZE` datagrams that `poll_transmit` writes, and returns their number.
    pub fn send(
        &mut self,
        now: LocalTime,
        mut poll_transmit: impl FnMut(&mut [u8]) -> Option<Transmit>,
    ) -> usize {
        let (socket, mut is_allowed) = (self.socket.clone(), self.allows_fragmentation);
        let mut has_long_datagram = false;
        let count = self.send_batch(now, |buffer| {
            let transmit = poll_transmit(buffer)?;
            if transmit.length > MAX_UNFRAGMENTED_SIZE {
                has_long_datagram = true;
                is_allowed = is_allowed || allow_fragmentation(&socket).is_ok();
            }
            Some(transmit)
        });
        if is_allowed && count > 0 && !has_long_datagram {
            is_allowed = set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::PROBE).is_err();
        }
        self.allows_fragmentation = is_allowed;
        count
    }

    fn send_batch(
        &mut self,
        now: LocalTime,
        mut poll_transmit: impl FnMut(&mut [u8]) -> Option<Transmit>,
    ) -> usize {
        if let Some(bypass) = self.bypass.take_if(|bypass| bypass.state.has_fallen_back()) {
            self.counters.error_count += bypass.frames.get_error_count();
        }
        let Some(Bypass { frames, next_hops, payloads, state, obeys_host_policy }) =
            self.bypass.as_deref_mut()
        else {
            return self.batch.send(&*self.socket, poll_transmit);
        };
        let mut datagrams = SmallVec::<[_; SEND_BATCH_SIZE]>::new();
        let mut buffer = &mut payloads[..];
        while datagrams.len() < SEND_BATCH_SIZE
            && let Some(transmit) = poll_transmit(&mut buffer[..MAX_DATAGRAM_SIZE])
        {
            let (payload, rest) = buffer.split_at_mut(transmit.length);
            datagrams.push((transmit.destination, &*payload, None));
            buffer = rest;
        }
        next_hops.apply_updates();
        // In a loop of their own, the cache misses of the lookups overlap.
        for (destination, _, next_hop) in &mut datagrams {
            *next_hop = next_hops.find_next_hop(now, destination.ip());
        }
        let mut unsent = datagrams.iter();
        let mut write_frame = |mut frame: Option<&mut [u8]>| {
            for &(destination, payload, next_hop) in &mut unsent {
                if let Some((frame, next_hop)) = frame.as_mut().zip(next_hop)
                    && let Some(size) = next_hop.write_frame(destination, payload, frame)
                {
                    self.counters.bypass_count += 1;
                    return Some(size);
                }
                let Err(error) = self.socket.send_to(payload, destination) else { continue };
                self.counters.error_count += 1;
                // This also reveals a filter that sends no notification, such as a cgroup's.
                if *obeys_host_policy && error.raw_os_error() == Some(libc::EPERM) {
                    state.fall_back(format!("a firewall has refused a datagram to {destination}"));
                }
            }
            None
        };
        frames.send_frames(&mut |frame| write_frame(Some(frame)));
        // If the frame socket is full, the rest of the batch takes the UDP socket.
        write_frame(None);
        datagrams.len()
    }

    /// Returns whether frames wait for a busy device. They leave only during a call of `send`.
    pub fn has_backlog(&self) -> bool {
        self.bypass.as_ref().is_some_and(|bypass| bypass.frames.has_backlog())
    }

    pub fn get_counters(&self) -> SendCounters {
        let frame_errors = self.bypass.as_ref().map_or(0, |bypass| bypass.frames.get_error_count());
        let error_count = self.counters.error_count + self.batch.get_error_count() + frame_errors;
        SendCounters { error_count, ..self.counters }
    }
}
