//! The microphone, the earpiece and the talk buttons, and which of them are faulty.

use std::time::Duration;

use quayvox_audio::{SAMPLE_RATE, convert_samples_to_duration};
use quayvox_headset::{DeviceFaults, Headset};
use quayvox_protocol::time::LocalTime;

use crate::command::TalkOption;
use crate::context::Context;
use crate::notice::{DeviceStatus, convert_to_millis};
use crate::options::Options;
use crate::sound::{CapturedBlock, Endpoint, Sink, Source, open_sink, open_source};

/// 1.2 s. Any working microphone has noise, so one whose samples stay equal for this long is dead.
const MAX_CONSTANT_SAMPLE_COUNT: usize = SAMPLE_RATE as usize * 6 / 5;
/// See `Headset::set_suspected_faults`.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(100);

pub struct Devices {
    pub source: Box<dyn Source>,
    pub sink: Box<dyn Sink>,
    /// Talk buttons are bound, and all are unplugged.
    pub are_talk_buttons_lost: bool,
    input: Endpoint,
    last_sample: f32,
    /// How many samples have equalled `last_sample` while speech was expected.
    constant_sample_count: usize,
    /// When the source last delivered a block.
    read_at: LocalTime,
    /// The latest `Sink::get_position`, and when it changed.
    output_position: (u64, LocalTime),
    faults: DeviceFaults,
}

impl Devices {
    pub fn open(options: &Options, context: &Context) -> anyhow::Result<Self> {
        options.check_files_differ()?;
        let input = options.get_input();
        Ok(Self {
            source: open_source(&input, options.device, context)?,
            sink: open_sink(&options.output, options.device, context)?,
            are_talk_buttons_lost: false,
            input,
            last_sample: 0.0,
            constant_sample_count: 0,
            read_at: LocalTime::default(),
            output_position: Default::default(),
            faults: DeviceFaults::default(),
        })
    }

    pub fn read_blocks(&mut self, now: LocalTime, mut capture: impl FnMut(CapturedBlock)) {
        self.source.read_blocks(now, &mut |block| {
            let is_constant = block.samples.iter().all(|sample| *sample == self.last_sample);
            self.constant_sample_count = if is_constant {
                self.constant_sample_count.saturating_add(block.samples.len())
            } else {
                0
            };
            self.last_sample = *block.samples.last().unwrap_or(&self.last_sample);
            self.read_at = now;
            capture(block);
        });
    }

    /// Renders the blocks that are due, and passes the devices' delays and faults to `engine`.
    pub fn render_audio(&mut self, now: LocalTime, mode: TalkOption, engine: &mut Headset) {
        engine.set_device_delay(self.sink.get_latency());
        self.sink.write_blocks(now, &mut |start_time, block| engine.render(start_time, block));
        if !self.expects_signal(mode, engine) {
            self.constant_sample_count = 0;
        }
        self.faults = DeviceFaults {
            is_microphone_lost: self.source.is_lost()
                || self.constant_sample_count > MAX_CONSTANT_SAMPLE_COUNT,
            is_earpiece_lost: self.sink.is_lost(),
            is_talk_control_lost: self.are_talk_buttons_lost && mode == TalkOption::Ptt,
        };
        if self.output_position.0 != self.sink.get_position() {
            self.output_position = (self.sink.get_position(), now);
        }
        let signal_age =
            now - self.read_at + convert_samples_to_duration(self.constant_sample_count);
        let suspected_faults = DeviceFaults {
            is_microphone_lost: signal_age > SUSPICION_TIMEOUT,
            is_earpiece_lost: now - self.output_position.1 > SUSPICION_TIMEOUT,
            ..self.faults
        };
        engine.set_suspected_faults(now, suspected_faults);
        engine.set_device_faults(now, self.faults);
    }

    /// Returns whether digital silence is a fault. A program or a file has it between its words, so
    /// their silence counts only on a safety-critical channel, or while the talk button is down.
    fn expects_signal(&self, mode: TalkOption, engine: &Headset) -> bool {
        let channel =
            engine.get_view().and_then(|view| view.get_channel(engine.get_talk_channel()?));
        match (&self.input, mode) {
            (Endpoint::None, _) | (_, TalkOption::Off) => false,
            _ if channel.is_some_and(|channel| channel.safety_critical) => true,
            (_, TalkOption::Ptt) => engine.is_talking(),
            (input, _) => matches!(input, Endpoint::Device(_)),
        }
    }

    pub fn get_deadline(&self) -> LocalTime {
        self.source.get_deadline().into_iter().fold(self.sink.get_deadline(), Ord::min)
    }

    pub fn get_delay(&self) -> Duration {
        self.source.get_latency() + self.sink.get_latency()
    }

    pub fn get_status(&self) -> DeviceStatus {
        DeviceStatus {
            device_delay_ms: convert_to_millis(self.get_delay()),
            output_dropout_count: self.sink.get_dropout_count(),
            faults: self.faults,
        }
    }
}
