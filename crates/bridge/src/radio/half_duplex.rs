//! Decides, for each 20 ms block, whether a radio transmits or receives. It does no I/O.

use std::collections::VecDeque;
use std::f32::consts::TAU;

use quayvox_audio::{FRAME_SAMPLE_COUNT, FrameSamples, SAMPLE_RATE, VoiceDetector};
use quayvox_routing::Radio;

use crate::lines::EvacuationRepeater;

const BLOCK_MS: u32 = 20;
pub const SILENCE: FrameSamples = [0.0; FRAME_SAMPLE_COUNT];
/// The radio stays keyed this long after the last syllable, which may still be in a buffer.
pub const TAIL_BLOCK_COUNT: u32 = 200 / BLOCK_MS;
/// After unkeying, the radio's output is its own squelch tail.
pub const GUARD_BLOCK_COUNT: u32 = 100 / BLOCK_MS;
/// A carrier that began during a transmission is its echo, for at most this long after the unkeying.
pub const MAX_ECHO_BLOCK_COUNT: u32 = 1000 / BLOCK_MS;
/// A talker who overlapped a reception may carry its acoustic echo for this long.
pub const HOLD_OFF_BLOCK_COUNT: u32 = 300 / BLOCK_MS;
/// After a transmit timeout, the channel must be quiet this long, so that a lost frame does not rekey.
pub const REARM_BLOCK_COUNT: u32 = 200 / BLOCK_MS;
/// An evacuation waits until the radio has not received for this long, because a sentence has pauses.
pub const CLEAR_BLOCK_COUNT: u32 = 500 / BLOCK_MS;
const STUCK_CARRIER_BLOCK_COUNT: u32 = 300_000 / BLOCK_MS;
/// Two beeps of 120 ms.
const CUE_PATTERN: [bool; 16] = {
    let (mut pattern, mut index) = ([true; 16], 6);
    while index < 10 {
        pattern[index] = false;
        index += 1;
    }
    pattern
};
const BUSY_CUE: Cue = Cue { frequency: 450.0, interval_block_count: 3000 / BLOCK_MS };
const TIMEOUT_CUE: Cue = Cue { frequency: 1400.0, interval_block_count: 10_000 / BLOCK_MS };
const TONE_AMPLITUDE: f32 = 0.12;
const LEAD_TONE_FREQUENCY: f32 = 1000.0;

#[derive(Clone, Copy, PartialEq)]
struct Cue {
    frequency: f32,
    interval_block_count: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct HalfDuplexConfig {
    pub lead_block_count: u32,
    pub max_transmit_block_count: u32,
    /// The radio receives while its audio has speech, whatever its carrier.
    pub detects_voice: bool,
    /// The lead is a tone, which keys a radio that has voice activation.
    pub has_lead_tone: bool,
}

impl From<&Radio> for HalfDuplexConfig {
    fn from(radio: &Radio) -> Self {
        let has_signalling = radio.sound_device.is_none() || radio.serial_port.is_some();
        let detects_voice = radio.detects_voice || !has_signalling;
        Self {
            lead_block_count: radio.get_lead_ms().div_ceil(BLOCK_MS),
            max_transmit_block_count: radio.get_transmit_timeout_s() * 1000 / BLOCK_MS,
            detects_voice,
            has_lead_tone: detects_voice && radio.serial_port.is_none(),
        }
    }
}

pub struct Input<'a> {
    pub radio_samples: &'a FrameSamples,
    /// RTP is present, or the serial port shows a carrier.
    pub has_carrier: bool,
    /// `None` while nobody talks in the channel.
    pub channel_samples: Option<&'a FrameSamples>,
}

pub struct Output {
    /// The radio is keyed while this is present.
    pub to_radio: Option<FrameSamples>,
    /// The line talks in its channel while this is present.
    pub to_channel: Option<FrameSamples>,
}

struct Transmission {
    /// The channel's blocks of the last lead; `None` is the lead itself, or a pause.
    delay_line: VecDeque<Option<FrameSamples>>,
    block_count: u32,
    /// The blocks since the last speech left `delay_line`.
    tail_block_count: u32,
}

pub struct HalfDuplex {
    config: HalfDuplexConfig,
    pub evacuation: EvacuationRepeater,
    /// The blocks since the radio last received.
    clear_block_count: u32,
    transmission: Option<Transmission>,
    /// The blocks since the unkeying, while the radio's output is ignored.
    guard_block_count: Option<u32>,
    has_echo: bool,
    detector: VoiceDetector,
    /// Voice detection delays the radio by this block, so that it cuts no first consonant.
    previous_radio_samples: FrameSamples,
    received_block_count: u32,
    /// For this many blocks, the present talker is not transmitted.
    hold_off_block_count: u32,
    /// After a transmit timeout: for how many blocks the channel has been quiet.
    lockout: Option<u32>,
    /// With the blocks since its start.
    cue: Option<(Cue, u32)>,
}

/// Each frequency has whole periods in a block, so consecutive blocks join without a click.
fn add_tone(samples: &mut FrameSamples, frequency: f32) {
    for (index, sample) in samples.iter_mut().enumerate() {
        let tone = TONE_AMPLITUDE * (TAU * frequency * index as f32 / SAMPLE_RATE as f32).sin();
        *sample = (*sample + tone).clamp(-1.0, 1.0);
    }
}

impl HalfDuplex {
    pub fn new(config: HalfDuplexConfig) -> Self {
        Self {
            config,
            evacuation: EvacuationRepeater::default(),
            clear_block_count: 0,
            transmission: None,
            guard_block_count: None,
            has_echo: false,
            detector: VoiceDetector::default(),
            previous_radio_samples: SILENCE,
            received_block_count: 0,
            hold_off_block_count: 0,
            lockout: None,
            cue: None,
        }
    }

    /// Returns why the channel's speech has stopped reaching the radio.
    pub fn find_fault(&self) -> Option<&'static str> {
        let is_stuck = self.received_block_count > STUCK_CARRIER_BLOCK_COUNT;
        let lockout = "a talker has held the channel past the transmit timeout";
        (is_stuck.then_some("the radio has received for over 5 minutes without a pause"))
            .or(self.lockout.map(|_| lockout))
    }

    /// For a stall, after which the radio has unkeyed: the next speech gets a new lead.
    pub fn discard_speech(&mut self) {
        self.transmission = None;
    }

    pub fn process_block(&mut self, input: Input) -> Output {
        let received = self.receive_block(&input);
        self.received_block_count = received.map_or(0, |_| self.received_block_count + 1);
        let has_talker = input.channel_samples.is_some();
        self.hold_off_block_count = match (has_talker, received.is_some()) {
            (false, _) => 0,
            (true, true) => HOLD_OFF_BLOCK_COUNT,
            (true, false) => self.hold_off_block_count.saturating_sub(1),
        };
        self.lockout = (self.lockout.map(|count| if has_talker { 0 } else { count + 1 }))
            .filter(|count| *count < REARM_BLOCK_COUNT);
        let is_blocked = self.hold_off_block_count > 0 || self.lockout.is_some();
        self.clear_block_count = received.map_or(self.clear_block_count.saturating_add(1), |_| 0);
        let speech = input.channel_samples.filter(|_| !is_blocked);
        let mixed = self.mix_evacuation(speech);
        let to_radio = self.transmit_block(mixed.as_ref());
        let cue =
            if self.lockout.is_some() { Some(TIMEOUT_CUE) } else { received.map(|_| BUSY_CUE) };
        Output { to_radio, to_channel: self.mix_cue(cue.filter(|_| has_talker), received) }
    }

    /// An evacuation alone never reaches the transmit timeout, and a lockout does not stop it.
    fn mix_evacuation(&mut self, speech: Option<&FrameSamples>) -> Option<FrameSamples> {
        let block_count = self.transmission.as_ref().map_or(0, |current| current.block_count);
        let final_block_count = block_count + 1 + self.config.lead_block_count + TAIL_BLOCK_COUNT;
        if final_block_count > self.config.max_transmit_block_count {
            self.evacuation.interrupt_repetition();
        }
        let mut samples = speech.copied().unwrap_or(SILENCE);
        let has_evacuation = self.clear_block_count >= CLEAR_BLOCK_COUNT
            && self.evacuation.mix_block(&mut samples, speech.is_some());
        (has_evacuation || speech.is_some()).then_some(samples)
    }

    fn receive_block(&mut self, input: &Input) -> Option<FrameSamples> {
        if self.transmission.is_some() {
            (self.guard_block_count, self.previous_radio_samples) = (Some(0), SILENCE);
            self.has_echo = input.has_carrier && !self.config.detects_voice;
            return None;
        }
        self.has_echo &= input.has_carrier;
        let guard_length = if self.has_echo { MAX_ECHO_BLOCK_COUNT } else { GUARD_BLOCK_COUNT };
        self.guard_block_count =
            self.guard_block_count.map(|count| count + 1).filter(|count| *count <= guard_length);
        if self.guard_block_count.is_some() {
            return None;
        } else if !self.config.detects_voice {
            return input.has_carrier.then_some(*input.radio_samples);
        }
        let samples = std::mem::replace(&mut self.previous_radio_samples, *input.radio_samples);
        self.detector.process_frame(input.radio_samples).then_some(samples)
    }

    fn transmit_block(&mut self, speech: Option<&FrameSamples>) -> Option<FrameSamples> {
        let HalfDuplexConfig { lead_block_count, max_transmit_block_count, .. } = self.config;
        if speech.is_some() && self.transmission.is_none() {
            let delay_line = VecDeque::from(vec![None; lead_block_count as usize]);
            self.transmission =
                Some(Transmission { delay_line, block_count: 0, tail_block_count: 0 });
        }
        let transmission = self.transmission.as_mut()?;
        transmission.delay_line.push_back(speech.copied());
        let has_speech = transmission.delay_line.iter().any(Option::is_some);
        transmission.tail_block_count =
            if has_speech { 0 } else { transmission.tail_block_count + 1 };
        transmission.block_count += 1;
        let is_timed_out = transmission.block_count > max_transmit_block_count;
        if is_timed_out || transmission.tail_block_count > TAIL_BLOCK_COUNT {
            self.transmission = None;
            if has_speech {
                (self.lockout, self.cue) = (Some(0), Some((TIMEOUT_CUE, 0)));
            }
            return None;
        }
        let mut samples = transmission.delay_line.pop_front().flatten().unwrap_or(SILENCE);
        if self.config.has_lead_tone && transmission.block_count <= lead_block_count {
            add_tone(&mut samples, LEAD_TONE_FREQUENCY);
        }
        Some(samples)
    }

    /// Adds the cue to `received`. It repeats while `due` stays the same, and a started one finishes.
    fn mix_cue(
        &mut self,
        due: Option<Cue>,
        received: Option<FrameSamples>,
    ) -> Option<FrameSamples> {
        self.cue = match self.cue {
            Some((cue, age)) if (age as usize) < CUE_PATTERN.len() => Some((cue, age)),
            Some((cue, age)) if Some(cue) == due => Some((cue, age % cue.interval_block_count)),
            _ => due.map(|cue| (cue, 0)),
        };
        let Some((cue, age)) = &mut self.cue else { return received };
        *age += 1;
        let Some(&is_sounding) = CUE_PATTERN.get(*age as usize - 1) else { return received };
        let mut samples = received.unwrap_or(SILENCE);
        if is_sounding {
            add_tone(&mut samples, cue.frequency);
        }
        Some(samples)
    }
}
