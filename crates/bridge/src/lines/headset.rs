//! The headset of one slot: the engine, its transport and its socket. Any thread can drive it.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::Context;
use quayvox_client_core::DeviceClock;
use quayvox_headset::{Event, Headset, HeadsetConfig, TalkMode};
use quayvox_node::Clock;
use quayvox_node::pki::TlsCredentials;
use quayvox_node::udp::{bind_client_socket, send_datagram};
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{HeadsetId, Role, UserId};
use quayvox_transport::HeadsetStack;

use super::{EvacuationRepeater, Lines, State};

/// Bounds the time that one headset takes from the others of its thread.
const MAX_RECEIVED_DATAGRAM_COUNT: usize = 256;

/// One direction of the audio.
struct SampleClock {
    clock: DeviceClock,
    position: u64,
}

impl SampleClock {
    fn new() -> Self {
        Self { clock: DeviceClock::new(quayvox_audio::SAMPLE_RATE), position: 0 }
    }

    /// Returns `now` without its scheduling jitter. `sample_count` samples have passed since the
    /// previous call.
    fn advance_position(&mut self, now: LocalTime, sample_count: usize) -> LocalTime {
        let start = self.position;
        self.position += sample_count as u64;
        self.clock.record_transfer(now, start..self.position);
        self.clock.get_time(self.position).unwrap_or(now)
    }
}

pub(crate) struct SlotHeadset {
    pub user: UserId,
    pub stack: Box<HeadsetStack<Headset>>,
    pub socket: UdpSocket,
    pub clock: Clock,
    tls: TlsCredentials,
    input: SampleClock,
    output: SampleClock,
    rendered_block_length: usize,
    evacuation_message: Arc<Mutex<Vec<u8>>>,
}

impl SlotHeadset {
    pub fn start(lines: &Lines, user: UserId) -> anyhow::Result<Self> {
        let state = lines.lock_state();
        let credentials = state.credentials.get(&user);
        let tls = credentials.context("the line has no certificate yet")?.tls.clone();
        let topology = state.directory.topology.clone();
        drop(state);
        let node = topology.nodes.get(&lines.node).context("the bridge has been removed")?;
        let has_ipv6 = topology.iter_nodes(Role::Relay).any(|relay| relay.address.is_ipv6());
        let address: SocketAddr = if has_ipv6 {
            (Ipv6Addr::UNSPECIFIED, 0).into()
        } else {
            (Ipv4Addr::UNSPECIFIED, 0).into()
        };
        let headset_topology = Arc::new(topology.omit_recorders_and_bridges());
        let config = HeadsetConfig {
            // Emergency and link alarms are for people who can act on them, and must not key a radio.
            plays_cues: false,
            device_delay: std::time::Duration::ZERO,
            ..HeadsetConfig::new(user, HeadsetId(node.id.0), node.site, headset_topology)
        };
        let (clock, now) = (lines.clock, lines.clock.now());
        let mut engine = Headset::new(config, rand::random(), now);
        let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        engine.set_wall_clock(now, unix_time.as_millis() as i64);
        let evacuation_message = lines.evacuation_message.clone();
        let bytes = evacuation_message.lock().unwrap_or_else(PoisonError::into_inner).clone();
        engine.restore_evacuation_message(&bytes);
        Ok(Self {
            user,
            stack: Box::new(HeadsetStack::new(engine, &tls, now)?),
            socket: bind_client_socket(address)?,
            clock,
            tls,
            input: SampleClock::new(),
            output: SampleClock::new(),
            rendered_block_length: 0,
            evacuation_message,
        })
    }

    /// Adopts a renewed certificate, and the newest relays.
    pub fn adopt_state(&mut self, state: &State) {
        if let Some(credentials) = state.credentials.get(&self.user)
            && credentials.tls != self.tls
            && self.stack.transport.set_credentials(&credentials.tls).is_ok()
        {
            self.tls = credentials.tls.clone();
        }
        if !self.stack.engine.is_link_up(self.clock.now()) {
            let topology = state.directory.topology.omit_recorders_and_bridges();
            self.stack.engine.update_topology(self.clock.now(), topology.into());
        }
    }

    /// Receives, runs the timers that are due, passes each event to `handle_event`, and sends.
    pub fn exchange_datagrams(&mut self, mut handle_event: impl FnMut(Event)) {
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        for _ in 0..MAX_RECEIVED_DATAGRAM_COUNT {
            let Ok((length, source)) = self.socket.recv_from(&mut buffer) else { break };
            let source = SocketAddr::new(source.ip().to_canonical(), source.port());
            self.stack.handle_datagram(self.clock.now(), source, &mut buffer[..length]);
        }
        let now = self.clock.now();
        self.run_due_timers(now);
        let engine = &mut self.stack.engine;
        std::iter::from_fn(|| engine.poll_event()).for_each(&mut handle_event);
        if let Some(bytes) = engine.poll_message_write() {
            *self.evacuation_message.lock().unwrap_or_else(PoisonError::into_inner) = bytes;
        }
        // Nobody can press a button here, so the line talks on whichever channel it is given.
        if engine.find_selected_channel().is_none()
            && let Some(view) = engine.get_view().filter(|view| view.call.is_none())
            && let Some(channel) = view.iter_talk_channels().map(|channel| channel.id).min()
        {
            let _ = engine.select_channel(channel);
        }
        while let Some(transmit) = self.stack.poll_transmit(now, &mut buffer) {
            let is_best_effort = self.stack.is_last_transmit_best_effort();
            let payload = &buffer[..transmit.length];
            // The engine treats a failed send as a lost datagram.
            let _ = send_datagram(&self.socket, transmit.destination, payload, is_best_effort);
        }
    }

    fn run_due_timers(&mut self, now: LocalTime) {
        if self.stack.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.stack.handle_timeout(now);
        }
    }

    pub fn capture_audio(&mut self, samples: &[f32]) {
        let end_time = self.input.advance_position(self.clock.now(), samples.len());
        self.stack.engine.capture(end_time, samples);
    }

    /// Returns whether a talker plays in `samples`. An evacuation's sound is left to `evacuation`.
    pub fn render_audio(
        &mut self,
        samples: &mut [f32],
        evacuation: &mut EvacuationRepeater,
    ) -> bool {
        let now = self.clock.now();
        // After a stall, this drops the frames that have expired meanwhile.
        self.run_due_timers(now);
        let engine = &mut self.stack.engine;
        evacuation.update_state(engine.is_evacuating(), engine.take_evacuation_player());
        let previous_length = std::mem::replace(&mut self.rendered_block_length, samples.len());
        let start_time = self.output.advance_position(now, previous_length);
        let had_talker = self.has_talker();
        self.stack.engine.render(start_time, samples);
        had_talker || self.has_talker()
    }

    pub fn has_talker(&self) -> bool {
        self.stack.engine.has_playing_talker()
    }

    /// Presses or releases the talk button, if its state differs.
    pub fn set_talking(&mut self, is_talking: bool) {
        let (engine, now) = (&mut self.stack.engine, self.clock.now());
        if !is_talking {
            engine.release_talk(now);
        } else if !engine.is_talking() {
            // A muted line stays silent, and tries again with the next block.
            let _ = engine.press_talk(now);
        }
    }

    pub fn start_power_off(&mut self) {
        let (engine, now) = (&mut self.stack.engine, self.clock.now());
        engine.release_talk(now);
        engine.hang_up(now);
        engine.start_power_off(now);
        engine.set_talk_mode(now, TalkMode::Off);
    }

    /// Returns whether the connections are closed, as they are from `deadline` on.
    pub fn finish_power_off(&mut self, deadline: LocalTime) -> bool {
        let now = self.clock.now();
        let is_complete = now >= deadline || self.stack.engine.is_power_off_complete(now);
        if is_complete {
            self.stack.transport.close_all(now);
        }
        self.exchange_datagrams(drop);
        is_complete
    }
}
