//! Plays Opus frames to a channel through a headset of its own, which passes the ordinary gate.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use quayvox_headset::{Headset, HeadsetConfig};
use quayvox_node::Clock;
use quayvox_node::udp::{bind_client_socket, send_datagram};
use quayvox_protocol::datagram::Deadline;
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Profile, Role};
use quayvox_transport::HeadsetStack;

use super::{FRAME_DURATION, Talker};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Shorter than the timeout of the API's clients.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(3);
/// After this, one relay suffices.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(1);
/// Listeners drop the frames of a talker who is not yet in their views.
const VIEW_DELAY: Duration = Duration::from_millis(500);
/// Covers the repair and the playout of the last frames.
const LINGER_DURATION: Duration = Duration::from_millis(500);
const RENDERED_SAMPLE_COUNT: usize = 960;

pub(super) struct Player {
    stack: HeadsetStack<Headset>,
    socket: UdpSocket,
    clock: Clock,
    next_render_at: LocalTime,
}

impl Player {
    /// Returns once the headset is ready to talk.
    pub fn connect(talker: &Talker) -> anyhow::Result<Self> {
        let clock = Clock::new();
        let (topology, now) = (talker.topology.clone(), clock.now());
        let has_ipv6 = topology.iter_nodes(Role::Relay).any(|relay| relay.address.is_ipv6());
        let address: IpAddr =
            if has_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        let config = HeadsetConfig {
            profile: Profile::Announcement,
            device_delay: Duration::ZERO,
            // No one waits for a file's speech, so its frames get the longest deadline.
            min_deadline: Deadline::CrossSite.get_duration(),
            is_decoding: false,
            discovers_site: false,
            ..HeadsetConfig::new(talker.user, talker.headset, talker.site, topology)
        };
        let stack = HeadsetStack::new(Headset::new(config, rand::random(), now), &talker.tls, now)?;
        let socket = bind_client_socket((address, 0).into())?;
        let mut player = Self { stack, socket, clock, next_render_at: now };
        player.run_until(now + STANDBY_TIMEOUT, |engine, _| engine.is_ready());
        let is_up = player.run_until(now + ATTACH_TIMEOUT, |engine, now| engine.is_link_up(now));
        ensure!(is_up, "no relay accepted the talker within {} s", ATTACH_TIMEOUT.as_secs());
        player.run_until(now + VIEW_DELAY, |_, _| false);
        player.stack.engine.select_channel(talker.channel).context("cannot talk")?;
        Ok(player)
    }

    /// Blocks for the duration of `frames`. A mute, a removal or the loss of all relays ends it.
    pub fn play_frames(&mut self, frames: &[Bytes]) -> anyhow::Result<()> {
        let start = self.clock.now();
        self.stack.engine.press_talk(start).context("cannot talk")?;
        for (count, frame) in (1..).zip(frames) {
            let end_time = start + FRAME_DURATION * count;
            let is_stopped =
                |engine: &Headset, now| !engine.is_talking() || !engine.is_link_up(now);
            let elapsed_s = (end_time - start).as_secs_f32();
            ensure!(!self.run_until(end_time, is_stopped), "it was cut off after {elapsed_s:.1} s");
            self.stack.engine.capture_encoded(end_time, frame, count as usize == frames.len());
        }
        Ok(())
    }

    pub fn disconnect(mut self) {
        self.run_until(self.clock.now() + LINGER_DURATION, |_, _| false);
        self.stack.engine.start_power_off(self.clock.now());
        self.run_until(self.clock.now() + LINGER_DURATION, Headset::is_power_off_complete);
        self.stack.transport.close_all(self.clock.now());
        self.exchange_datagrams();
    }

    /// Returns false at `deadline`.
    fn run_until(
        &mut self,
        deadline: LocalTime,
        is_done: impl Fn(&Headset, LocalTime) -> bool,
    ) -> bool {
        loop {
            self.exchange_datagrams();
            let now = self.clock.now();
            if is_done(&self.stack.engine, now) {
                return true;
            } else if now >= deadline {
                return false;
            }
            std::thread::sleep(POLL_INTERVAL.min(deadline - now));
        }
    }

    fn exchange_datagrams(&mut self) {
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        while let Ok((length, source)) = self.socket.recv_from(&mut buffer) {
            let source = SocketAddr::new(source.ip().to_canonical(), source.port());
            self.stack.handle_datagram(self.clock.now(), source, &mut buffer[..length]);
        }
        let now = self.clock.now();
        if self.stack.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.stack.handle_timeout(now);
        }
        // The channel's speech would otherwise count as missed in the quality reports.
        while self.next_render_at <= now {
            self.stack.engine.render(self.next_render_at, &mut [0.0; RENDERED_SAMPLE_COUNT]);
            self.next_render_at += FRAME_DURATION;
        }
        while self.stack.engine.poll_event().is_some() {}
        while let Some(transmit) = self.stack.poll_transmit(now, &mut buffer) {
            let is_best_effort = self.stack.is_last_transmit_best_effort();
            // The engine treats a failed send as a lost datagram.
            let _ = send_datagram(
                &self.socket,
                transmit.destination,
                &buffer[..transmit.length],
                is_best_effort,
            );
        }
    }
}
