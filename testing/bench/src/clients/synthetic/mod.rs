//! One thread's open-loop headsets. They attach over real QUIC, and then send what real ones send on
//! the Wi-Fi link of `peak`. The router discards their downlink.

mod control;
mod voice;

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::Duration;

pub use control::SyntheticHeadset;
use quayvox_node::udp::MultiAddressSocket;
use quayvox_protocol::datagram::{FRAME_DURATION, is_voice_datagram};
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, Timed};
use quayvox_protocol::time::LocalTime;
use rand::RngExt;
use voice::{Event, VoiceGenerator};

use super::{DISCARD_MARKER, FrameSender, Load};
use crate::network::{get_client_index, get_client_ip, get_host_ip};

const POLL_INTERVAL: Duration = Duration::from_micros(150);
const CONTROL_POLL_INTERVAL: Duration = Duration::from_micros(500);
/// Bounds the time for which handshakes delay voice.
const CONTROL_BATCH_SIZE: usize = 16;
/// This many headsets receive their downlink, which tells the relays' clocks.
const CLOCK_OBSERVER_COUNT: usize = 4;
/// Real headsets report about every 10 s, in slots that let a coordinator handle several at once.
const REPORT_SLOT_MICROS: u64 = 1 << 18;
const REPORT_SLOT_COUNT: u64 = 38;

struct Control {
    headset: Box<SyntheticHeadset>,
    wake_time: Option<LocalTime>,
    report_time: LocalTime,
}

struct Shard<'a> {
    load: &'a Load,
    /// Has the same indices as the generator's voices.
    controls: Vec<Control>,
    timers: BTreeSet<(LocalTime, usize)>,
    generator: VoiceGenerator<'a>,
    socket: MultiAddressSocket,
    /// By relay.
    frame_senders: Vec<FrameSender>,
}

pub fn run_shard(
    load: &Load,
    additions: mpsc::Receiver<(usize, Box<SyntheticHeadset>)>,
) -> anyhow::Result<()> {
    let (controls, timers, frame_senders) = Default::default();
    let (generator, socket) = (VoiceGenerator::new(load), MultiAddressSocket::bind()?);
    let mut shard = Shard { load, controls, timers, generator, socket, frame_senders };
    let mut control_time = LocalTime::default();
    while !load.is_finished.load(Relaxed) {
        let now = load.clock.now();
        if now >= control_time {
            for (index, headset) in additions.try_iter().take(CONTROL_BATCH_SIZE) {
                shard.add_client(index, headset)?;
            }
            let is_drained = shard.receive_datagrams()? & shard.run_control_timers();
            control_time = now + CONTROL_POLL_INTERVAL * is_drained.into();
        }
        shard.send_voice(now);
        std::thread::sleep(now + POLL_INTERVAL - load.clock.now());
    }
    Ok(())
}

impl Shard<'_> {
    fn add_client(
        &mut self,
        index: usize,
        mut headset: Box<SyntheticHeadset>,
    ) -> anyhow::Result<()> {
        let (now, slot, generator) =
            (self.load.clock.now(), self.controls.len(), &mut self.generator);
        if slot == 0 {
            generator.relays = headset.session.relays.clone();
            self.frame_senders =
                (0..generator.relays.len()).map(FrameSender::open).collect::<Result<_, _>>()?;
        } else if slot >= CLOCK_OBSERVER_COUNT {
            headset.session.own_address.worker = DISCARD_MARKER;
        }
        let report_slot = now.as_micros() / REPORT_SLOT_MICROS
            + generator.rng.random_range(1..=REPORT_SLOT_COUNT);
        let report_time = LocalTime::from_micros(
            report_slot * REPORT_SLOT_MICROS + generator.rng.random_range(0..15_000),
        );
        generator.add_voice(index);
        self.controls.push(Control { headset, wake_time: Some(now), report_time });
        self.timers.insert((now, slot));
        Ok(())
    }

    fn send_voice(&mut self, now: LocalTime) {
        let generator = &mut self.generator;
        generator.advance_time(now);
        for (relay, sender) in self.frame_senders.iter_mut().enumerate() {
            let destination =
                SocketAddrV4::new(get_host_ip(relay), generator.relays[relay].1.port());
            let mut datagrams = std::mem::take(&mut generator.due_datagrams[relay]).into_iter();
            sender.send_all(|buffer| {
                datagrams.find_map(|datagram| {
                    let source = SocketAddrV4::new(
                        get_client_ip(generator.voices[datagram.0].index),
                        self.socket.port,
                    );
                    Some((source, destination, generator.write_datagram(relay, datagram, buffer)?))
                })
            });
        }
    }

    /// Returns whether the socket is empty.
    fn receive_datagrams(&mut self) -> anyhow::Result<bool> {
        let arrivals = self.socket.receive_batch()?;
        let is_drained = arrivals.len() < MultiAddressSocket::BATCH_SIZE;
        for mut arrival in arrivals {
            let (now, generator) = (self.load.clock.now(), &mut self.generator);
            let Some(&slot) = generator.slots.get(&get_client_index(arrival.destination)) else {
                continue;
            };
            if !is_voice_datagram(&arrival.payload) {
                self.controls[slot].headset.transport.handle_datagram(
                    now,
                    arrival.source,
                    &mut arrival.payload,
                );
                self.advance_control(now, slot);
            } else if let Some(relay) =
                generator.relays.iter().position(|relay| relay.1 == arrival.source)
                && let Some(link) = &mut generator.voices[slot].links[relay]
                && let Ok(opened) = link.open(now, &mut arrival.payload)
            {
                let time = self.load.clock.now() - arrival.time.elapsed().unwrap_or_default();
                let offset = opened.sent_at.0 as i64 - time.as_micros() as i64;
                generator.clock_offsets[relay] = generator.clock_offsets[relay].max(Some(offset));
            }
        }
        Ok(is_drained)
    }

    /// Returns whether no more timers are due.
    fn run_control_timers(&mut self) -> bool {
        for _ in 0..CONTROL_BATCH_SIZE {
            let now = self.load.clock.now();
            let Some(&(_, slot)) = self.timers.first().filter(|(time, _)| *time <= now) else {
                return true;
            };
            self.timers.pop_first();
            self.controls[slot].wake_time = None;
            self.controls[slot].headset.transport.handle_timeout(now);
            self.advance_control(now, slot);
        }
        false
    }

    fn advance_control(&mut self, now: LocalTime, slot: usize) {
        let (Control { headset, wake_time, report_time }, voice) =
            (&mut self.controls[slot], &self.generator.voices[slot]);
        let SyntheticHeadset { transport, session } = &mut **headset;
        if now >= *report_time {
            *report_time += Duration::from_micros(REPORT_SLOT_COUNT * REPORT_SLOT_MICROS);
            session.send_statistics(voice.primary);
        }
        transport.exchange_messages(now, session);
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        while let Some(transmit) = transport.poll_transmit(now, &mut buffer) {
            self.socket.send_datagram(
                get_client_ip(voice.index),
                transmit.destination,
                &buffer[..transmit.length],
            );
        }
        let deadline = transport.poll_timeout().map_or(*report_time, |time| time.min(*report_time));
        if wake_time.is_none_or(|time| deadline < time) {
            wake_time.replace(deadline).map(|previous| self.timers.remove(&(previous, slot)));
            self.timers.insert((deadline, slot));
        }
        self.update_voice(now, slot);
    }

    /// Starts the pings of each new link, and the speech of a headset that has become ready.
    fn update_voice(&mut self, now: LocalTime, slot: usize) {
        let (session, generator) = (&mut self.controls[slot].headset.session, &mut self.generator);
        for (relay, link) in session.new_links.drain(..) {
            generator.voices[slot].links[relay] = Some(Box::new(link));
            generator.schedule_event(now, slot, Event::PingTimer { relay });
        }
        let voice = &mut generator.voices[slot];
        let is_attached = voice.links.iter().flatten().count() == session.relays.len();
        let Some(view) = session.view.as_ref().filter(|_| is_attached) else { return };
        if voice.applied.replace(view.revision).is_none() {
            voice.route = view
                .iter_talk_channels()
                .next()
                .and_then(|channel| view.get_talk_route(channel.id));
            self.load.ready_count.fetch_add(1, Relaxed);
            if self.load.population.is_talker(voice.index) {
                let ended_at = now + FRAME_DURATION.mul_f32(generator.rng.random());
                generator.schedule_event(ended_at, slot, Event::Capture { ended_at });
            }
        }
    }
}
