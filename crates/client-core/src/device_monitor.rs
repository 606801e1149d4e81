//! Decides which of the microphone, the earpiece and the talk control are faulty.

use std::time::Duration;

use quayvox_audio::convert_samples_to_duration;
use quayvox_headset::{DeviceFaults, Headset};
use quayvox_protocol::time::LocalTime;

use crate::command::TalkOption;

/// Any working microphone has noise, so one whose samples stay equal for this long is dead.
const FAULT_TIMEOUT: Duration = Duration::from_millis(1200);
/// See `Headset::set_suspected_faults`.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputKind {
    None,
    /// That of a listen-only start. It counts as a `Microphone` in any other talk mode.
    Optional,
    Microphone,
    /// A program or a file, which has digital silence between its words.
    Stream,
}

pub struct DeviceMonitor {
    input: InputKind,
    last_sample: f32,
    /// How many samples have equalled `last_sample` while speech was expected.
    constant_sample_count: usize,
    /// When the input last delivered a block.
    read_at: LocalTime,
    /// When the input was last allowed to deliver no block.
    idle_at: LocalTime,
    /// The latest output position, and when it changed.
    output_position: (u64, LocalTime),
    faults: DeviceFaults,
}

impl DeviceMonitor {
    pub fn new(input: InputKind, now: LocalTime) -> Self {
        Self {
            input,
            last_sample: 0.0,
            constant_sample_count: 0,
            // Both devices are suspected until their first block.
            read_at: now - SUSPICION_TIMEOUT,
            idle_at: now - SUSPICION_TIMEOUT,
            output_position: (0, now - SUSPICION_TIMEOUT),
            faults: DeviceFaults::default(),
        }
    }

    pub fn record_input(&mut self, now: LocalTime, samples: &[f32]) {
        let is_constant = samples.iter().all(|sample| *sample == self.last_sample);
        self.constant_sample_count =
            if is_constant { self.constant_sample_count.saturating_add(samples.len()) } else { 0 };
        self.last_sample = *samples.last().unwrap_or(&self.last_sample);
        self.read_at = now;
    }

    /// `position` is a count that changes whenever the output accepts samples.
    pub fn record_output_position(&mut self, now: LocalTime, position: u64) {
        if self.output_position.0 != position {
            self.output_position = (position, now);
        }
    }

    /// Returns `faults` and the devices that have transferred no block for `FAULT_TIMEOUT`, for a
    /// shell whose drivers detect no stall.
    pub fn add_stalls(
        &mut self,
        now: LocalTime,
        mut faults: DeviceFaults,
        mode: TalkOption,
    ) -> DeviceFaults {
        if matches!(
            (self.input, mode),
            (InputKind::None, _) | (InputKind::Optional, TalkOption::Off)
        ) {
            self.idle_at = now;
        }
        faults.is_microphone_lost |= now - self.read_at.max(self.idle_at) > FAULT_TIMEOUT;
        faults.is_earpiece_lost |= now - self.output_position.1 > FAULT_TIMEOUT;
        faults
    }

    /// Passes the faults that the drivers have `reported`, and those that the samples show, to `engine`.
    pub fn update_faults(
        &mut self,
        now: LocalTime,
        reported: DeviceFaults,
        mode: TalkOption,
        engine: &mut Headset,
    ) {
        if !self.expects_signal(mode, engine) {
            self.constant_sample_count = 0;
        }
        let constant_duration = convert_samples_to_duration(self.constant_sample_count);
        self.faults = DeviceFaults {
            is_microphone_lost: reported.is_microphone_lost || constant_duration > FAULT_TIMEOUT,
            is_earpiece_lost: reported.is_earpiece_lost || engine.is_device_delay_excessive(now),
            is_talk_control_lost: reported.is_talk_control_lost && mode == TalkOption::Ptt,
        };
        let suspected_faults = DeviceFaults {
            is_microphone_lost: now - self.read_at + constant_duration > SUSPICION_TIMEOUT,
            is_earpiece_lost: now - self.output_position.1 > SUSPICION_TIMEOUT,
            ..self.faults
        };
        engine.set_suspected_faults(now, suspected_faults);
        engine.set_device_faults(now, self.faults);
    }

    pub fn get_faults(&self) -> DeviceFaults {
        self.faults
    }

    /// Returns whether digital silence is a fault. That of a stream counts only on a safety-critical
    /// channel, or while the talk button is down.
    fn expects_signal(&self, mode: TalkOption, engine: &Headset) -> bool {
        let channel =
            engine.get_view().and_then(|view| view.get_channel(engine.get_talk_channel()?));
        match (self.input, mode) {
            (InputKind::None, _) | (_, TalkOption::Off) => false,
            _ if channel.is_some_and(|channel| channel.safety_critical) => true,
            (_, TalkOption::Ptt) => engine.is_talking(),
            (input, _) => input != InputKind::Stream,
        }
    }
}
