//! A radio's audio over RTP, unicast or multicast.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use anyhow::Context;
use nix::sys::socket::{MsgFlags, recv, setsockopt, sockopt};
use quayvox_audio::{FRAME_SAMPLE_COUNT, FrameSamples};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::Radio;
use quayvox_telephony::{Codec, PayloadFormat, RtpReceiver, RtpSender, RtpSocket, SourceFilter};
use socket2::{Domain, Socket, Type};

const MULTICAST_HOP_LIMIT: u32 = 16;
const EXPEDITED_FORWARDING: u32 = 46 << 2;
/// A transmission that lasts this long with no error shows that the radio is back.
const RECOVERY_DURATION: Duration = Duration::from_millis(300);

pub struct RtpPort {
    socket: RtpSocket,
    /// The same socket, for its queue of ICMP errors.
    error_socket: UdpSocket,
    destination: SocketAddr,
    payload_type: u8,
    sender: RtpSender,
    receiver: RtpReceiver,
    timeout: Option<Duration>,
    opened_at: LocalTime,
    failed_at: Option<LocalTime>,
    /// The start of the present run of packets that were sent without an error.
    sending_since: Option<LocalTime>,
}

fn bind_socket([listen, send]: [SocketAddr; 2], interface: Ipv4Addr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(listen), Type::DGRAM, None)?;
    // A paused bridge on this host may still have the port. The later socket gets the packets.
    socket.set_reuse_address(true)?;
    socket.bind(&listen.into())?;
    match listen.ip() {
        IpAddr::V4(ip) => {
            socket.set_tos_v4(EXPEDITED_FORWARDING)?;
            setsockopt(&socket, sockopt::Ipv4RecvErr, &true)?;
            if ip.is_multicast() {
                socket.join_multicast_v4(&ip, &interface)?;
            }
            if send.ip().is_multicast() {
                socket.set_multicast_if_v4(&interface)?;
                socket.set_multicast_ttl_v4(MULTICAST_HOP_LIMIT)?;
            }
        }
        IpAddr::V6(ip) => {
            socket.set_tclass_v6(EXPEDITED_FORWARDING)?;
            setsockopt(&socket, sockopt::Ipv6RecvErr, &true)?;
            socket.set_multicast_hops_v6(MULTICAST_HOP_LIMIT)?;
            if ip.is_multicast() {
                socket.join_multicast_v6(&ip, 0)?;
            }
        }
    }
    Ok(socket.into())
}

impl RtpPort {
    /// `interface` is the address of the interface for IPv4 multicast.
    pub fn open(radio: &Radio, interface: Ipv4Addr, now: LocalTime) -> anyhow::Result<Self> {
        let addresses @ [listen, destination] =
            radio.parse_rtp_addresses().context("rtp_listen or rtp_send is invalid")?;
        let socket =
            bind_socket(addresses, interface).with_context(|| format!("cannot bind {listen}"))?;
        let codec: Codec =
            serde_json::from_value(radio.codec.as_deref().unwrap_or(Radio::CODECS[0]).into())?;
        let filter = match listen.ip().is_multicast() || destination.ip().is_multicast() {
            true => SourceFilter::Any,
            false => SourceFilter::Addresses(vec![destination.ip()]),
        };
        let sender = RtpSender::new(PayloadFormat::new(codec), rand::random(), None)?;
        let mut receiver = RtpReceiver::new(PayloadFormat::new(codec), filter, None)?;
        receiver.set_ignored_ssrc(sender.get_ssrc());
        Ok(Self {
            error_socket: socket.try_clone()?,
            socket: RtpSocket::from_socket(socket)?,
            destination,
            payload_type: PayloadFormat::new(codec).payload_type,
            sender,
            receiver,
            timeout: radio.rtp_timeout_s.map(|seconds| Duration::from_secs(seconds.into())),
            opened_at: now,
            failed_at: None,
            sending_since: None,
        })
    }

    /// Returns whether RTP is present. `due_at` is the scheduled time of this block.
    pub fn read_block(
        &mut self,
        now: LocalTime,
        due_at: LocalTime,
        samples: &mut FrameSamples,
    ) -> bool {
        let flags = MsgFlags::MSG_ERRQUEUE | MsgFlags::MSG_DONTWAIT;
        while recv(self.error_socket.as_raw_fd(), &mut [], flags).is_ok() {
            (self.failed_at, self.sending_since) = (Some(now), None);
        }
        self.socket.receive_packets(now, &mut self.receiver);
        self.receiver.read_samples(due_at, samples)
    }

    pub fn write_block(&mut self, now: LocalTime, samples: Option<&FrameSamples>) {
        let Some(samples) = samples else {
            self.sending_since = None;
            return self.sender.skip_samples(FRAME_SAMPLE_COUNT);
        };
        if now - *self.sending_since.get_or_insert(now) >= RECOVERY_DURATION {
            self.failed_at = None;
        }
        self.sender.write_samples(samples, |packet| {
            if self.socket.send_packet(self.destination, packet).is_err() {
                (self.failed_at, self.sending_since) = (Some(now), None);
            }
        });
    }

    pub fn find_fault(&self, now: LocalTime) -> Option<String> {
        let received_at = self.receiver.get_last_packet_time();
        if self.failed_at > received_at {
            return Some(format!("{} did not accept the last transmission", self.destination));
        }
        if let Some(payload_type) = self.receiver.get_unexpected_payload_type() {
            let expected = self.payload_type;
            return Some(format!(
                "the radio sends RTP payload type {payload_type}, but the line's codec has {expected}"
            ));
        }
        let timeout = self
            .timeout
            .filter(|timeout| now - received_at.unwrap_or(self.opened_at) > *timeout)?;
        Some(format!("no RTP has arrived for {} s", timeout.as_secs()))
    }
}
