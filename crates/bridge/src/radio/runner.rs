//! The thread of one radio line, which runs while the bridge holds its lease.

use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::Context;
use quayvox_audio::FrameSamples;
use quayvox_node::Waker;
use quayvox_protocol::machine::Timed;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Radio, UserId};

use super::half_duplex::{HalfDuplex, Input, SILENCE};
use super::rtp_port::RtpPort;
use super::serial_port::SerialPort;
use super::sound_card::SoundCard;
use crate::lines::{Lines, SlotHeadset};

const BLOCK_DURATION: Duration = Duration::from_millis(20);
/// After a longer stall, the blocks that were due are skipped.
const MAX_LAG: Duration = Duration::from_millis(100);
/// A line that has just opened listens for this long, because the radio may be receiving.
const START_DELAY: Duration = Duration::from_millis(300);
const REOPEN_INTERVAL: Duration = Duration::from_secs(1);
const LINK_TIMEOUT: Duration = Duration::from_secs(2);

/// The radio is written only under this lock, so nothing is transmitted after `deadline` is cleared.
#[derive(Default)]
pub struct Lease {
    /// `None` ends the thread.
    pub deadline: Option<LocalTime>,
    pub fault: Option<String>,
}

#[derive(Default)]
pub struct SharedLease(Mutex<Lease>);

impl SharedLease {
    pub fn lock_lease(&self) -> MutexGuard<'_, Lease> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

enum AudioPort {
    Rtp(Box<RtpPort>),
    SoundCard(SoundCard),
}

struct Equipment {
    audio: AudioPort,
    serial_port: Option<SerialPort>,
    is_keyed: bool,
}

impl Equipment {
    fn open(radio: &Radio, interface: Ipv4Addr, now: LocalTime) -> anyhow::Result<Self> {
        let audio = match &radio.sound_device {
            Some(name) => AudioPort::SoundCard(
                SoundCard::open(name)
                    .with_context(|| format!("cannot open sound_device {name:?}"))?,
            ),
            None => AudioPort::Rtp(RtpPort::open(radio, interface, now)?.into()),
        };
        let serial_port = radio.serial_port.as_deref().map(|path| {
            SerialPort::open(path).with_context(|| format!("cannot use serial_port {path:?}"))
        });
        Ok(Self { audio, serial_port: serial_port.transpose()?, is_keyed: false })
    }

    /// Returns whether the radio has a carrier.
    fn read_block(
        &mut self,
        [now, due_at]: [LocalTime; 2],
        samples: &mut FrameSamples,
        is_receiving: bool,
    ) -> anyhow::Result<bool> {
        let has_rtp = match &mut self.audio {
            AudioPort::Rtp(port) => port.read_block(now, due_at, samples),
            AudioPort::SoundCard(card) => card
                .read_block(samples, !is_receiving)
                .map(|()| false)
                .context("sound_device fails")?,
        };
        let carrier = self.serial_port.as_ref().map(SerialPort::read_carrier);
        carrier.unwrap_or(Ok(has_rtp)).context("serial_port fails")
    }

    fn write_block(
        &mut self,
        now: LocalTime,
        samples: Option<&FrameSamples>,
    ) -> anyhow::Result<()> {
        if std::mem::replace(&mut self.is_keyed, samples.is_some()) != self.is_keyed
            && let Some(port) = &self.serial_port
        {
            port.set_keyed(self.is_keyed).context("serial_port fails")?;
        }
        match &mut self.audio {
            AudioPort::Rtp(port) => port.write_block(now, samples),
            AudioPort::SoundCard(card) => {
                card.write_block(samples).context("sound_device fails")?
            }
        }
        Ok(())
    }

    fn find_fault(&self, now: LocalTime) -> Option<String> {
        if let AudioPort::Rtp(port) = &self.audio { port.find_fault(now) } else { None }
    }
}

pub struct Runner {
    pub lines: Arc<Lines>,
    pub user: UserId,
    pub radio: Radio,
    pub interface: Ipv4Addr,
    pub lease: Arc<SharedLease>,
}

impl Runner {
    pub fn run_until_released(&self) {
        while self.lease.lock_lease().deadline.is_some() {
            if let Err(error) = self.run_line() {
                self.lease.lock_lease().fault = Some(format!("{error:#}"));
                std::thread::park_timeout(REOPEN_INTERVAL);
            }
        }
    }

    fn run_line(&self) -> anyhow::Result<()> {
        let equipment = Equipment::open(&self.radio, self.interface, self.lines.clock.now())?;
        let mut headset = SlotHeadset::start(&self.lines, self.user)?;
        let result = self.carry_speech(&mut headset, equipment);
        self.lines.close_headset(headset);
        result
    }

    fn carry_speech(
        &self,
        headset: &mut SlotHeadset,
        mut equipment: Equipment,
    ) -> anyhow::Result<()> {
        let (clock, waker) = (self.lines.clock, Waker::new()?);
        let mut machine = HalfDuplex::new((&self.radio).into());
        let (mut due_at, mut linked_at) = (clock.now(), clock.now());
        let first_transmission_at = due_at + START_DELAY;
        let (mut generation, mut is_receiving) = (0, false);
        loop {
            headset.exchange_datagrams(drop);
            let now = clock.now();
            if now < due_at {
                let wake_at = headset.stack.poll_timeout().map_or(due_at, |time| time.min(due_at));
                waker.wait(Some(headset.socket.as_fd()), wake_at - now)?;
                continue;
            } else if now - due_at > MAX_LAG {
                // The speech in the lead's delay line has expired.
                machine.discard_speech();
                due_at = now;
            }
            if std::mem::replace(&mut generation, self.lines.get_generation()) != generation {
                headset.adopt_state(&self.lines.lock_state());
            }
            let (mut radio_samples, mut channel_samples) = (SILENCE, SILENCE);
            let has_carrier =
                equipment.read_block([now, due_at], &mut radio_samples, is_receiving)?;
            let has_talker = headset.render_audio(&mut channel_samples, &mut machine.evacuation);
            let channel_samples =
                (has_talker && now >= first_transmission_at).then_some(&channel_samples);
            let output = machine.process_block(Input {
                radio_samples: &radio_samples,
                has_carrier,
                channel_samples,
            });

            let engine = &headset.stack.engine;
            linked_at = if engine.is_link_up(now) { now } else { linked_at };
            let is_in_channel = engine.get_view().is_none_or(|view| !view.channels.is_empty());
            let fault = (equipment.find_fault(now))
                .or((now - linked_at > LINK_TIMEOUT).then(|| "no relay answers".into()))
                .or((!is_in_channel).then(|| "it is in no channel".into()))
                .or(machine.find_fault().map(Into::into));
            let mut lease = self.lease.lock_lease();
            let Some(deadline) = lease.deadline else { return Ok(()) };
            let is_held = clock.now() < deadline;
            equipment.write_block(now, output.to_radio.as_ref().filter(|_| is_held))?;
            lease.fault = fault;
            drop(lease);

            is_receiving = is_held && output.to_channel.is_some();
            headset.set_talking(is_receiving);
            headset.capture_audio(output.to_channel.as_ref().unwrap_or(&SILENCE));
            due_at += BLOCK_DURATION;
        }
    }
}
