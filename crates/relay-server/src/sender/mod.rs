//! The paths by which a worker's datagrams leave the host. All of them receive on the UDP socket.

mod frame;
mod netlink;
mod next_hops;
mod packet;
mod resolver;
mod xdp;

use std::net::UdpSocket;
use std::time::Duration;

use anyhow::Context;
use next_hops::NextHopCache;
use packet::PacketSocket;
use quayvox_node::config::Backend;
use quayvox_node::udp::SendBatch;
use quayvox_protocol::machine::{MAX_DATAGRAM_SIZE, Transmit};
use quayvox_protocol::time::LocalTime;
use smallvec::SmallVec;
use xdp::XdpSocket;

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
trait FrameSocket: Send {
    /// Sends the frames that `write_frame` writes, until it returns no length or the socket is
    /// full. `write_frame` yields at most `SEND_BATCH_SIZE` frames.
    fn send_frames(&mut self, write_frame: &mut dyn FnMut(&mut [u8]) -> Option<usize>);
    fn get_error_count(&self) -> u64;
    fn has_backlog(&self) -> bool {
        false
    }
}

struct Bypass {
    frames: Box<dyn FrameSocket>,
    next_hops: NextHopCache,
    payloads: Vec<u8>,
}

/// One worker's send path.
pub struct Sender {
    batch: SendBatch,
    bypass: Option<Box<Bypass>>,
    counters: SendCounters,
}

/// Returns one sender for each of `sockets`, which must share one local address.
pub fn create_senders(
    backend: Backend,
    interface: Option<&str>,
    sockets: &[UdpSocket],
) -> anyhow::Result<Vec<Sender>> {
    type OpenSocket = fn(u32) -> std::io::Result<Box<dyn FrameSocket>>;
    let (open_socket, requirements): (OpenSocket, _) = match backend {
        Backend::Socket => return Ok(sockets.iter().map(|_| Sender::new(None)).collect()),
        Backend::AfPacket => (|index| Ok(Box::new(PacketSocket::open(index)?)), "CAP_NET_RAW"),
        Backend::AfXdp => (
            |index| Ok(Box::new(XdpSocket::open(index)?)),
            "CAP_NET_RAW, and 2 MiB of locked memory and one free device queue per worker",
        ),
    };
    let interface =
        interface.context("relay.interface must be set unless relay.backend is \"socket\"")?;
    let interface_index = nix::net::if_::if_nametoindex(interface).with_context(|| {
        format!("relay.interface must name a network interface, got {interface:?}")
    })?;
    let caches = resolver::spawn_resolver(interface_index, sockets[0].local_addr()?, sockets.len())
        .with_context(|| format!("cannot use relay.interface {interface:?}"))?;
    let create_sender = |next_hops| {
        let frames = open_socket(interface_index).with_context(|| {
            format!("cannot open relay.backend on {interface:?}; it needs {requirements}")
        })?;
        let payloads = vec![0; SEND_BATCH_SIZE * MAX_DATAGRAM_SIZE];
        Ok(Sender::new(Some(Box::new(Bypass { frames, next_hops, payloads }))))
    };
    caches.into_iter().map(create_sender).collect()
}

impl Sender {
    fn new(bypass: Option<Box<Bypass>>) -> Self {
        Self { batch: SendBatch::new(SEND_BATCH_SIZE), bypass, counters: SendCounters::default() }
    }

    /// Sends up to `SEND_BATCH_SIZE` datagrams that `poll_transmit` writes, and returns their number.
    pub fn send(
        &mut self,
        socket: &UdpSocket,
        now: LocalTime,
        mut poll_transmit: impl FnMut(&mut [u8]) -> Option<Transmit>,
    ) -> usize {
        let Some(Bypass { frames, next_hops, payloads }) = self.bypass.as_deref_mut() else {
            return self.batch.send(socket, poll_transmit);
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
                self.counters.error_count +=
                    u64::from(socket.send_to(payload, destination).is_err());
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
