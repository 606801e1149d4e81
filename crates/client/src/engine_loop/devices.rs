//! The microphone, the earpiece and the talk buttons, and which of them are faulty.

use std::time::Duration;

use quayvox_client_core::{DeviceMonitor, InputKind};
use quayvox_headset::{DeviceFaults, Headset};
use quayvox_protocol::time::LocalTime;

use crate::command::TalkOption;
use crate::context::Context;
use crate::notice::{DeviceStatus, convert_to_millis};
use crate::options::Options;
use crate::sound::{CapturedBlock, Endpoint, Sink, Source, open_sink, open_source};

pub struct Devices {
    pub source: Box<dyn Source>,
    pub sink: Box<dyn Sink>,
    /// Talk buttons are bound, and all are unplugged.
    pub are_talk_buttons_lost: bool,
    monitor: DeviceMonitor,
}

impl Devices {
    pub fn open(options: &Options, context: &Context) -> anyhow::Result<Self> {
        options.check_files_differ()?;
        let input = options.get_input();
        let input_kind = match input {
            Endpoint::None if options.input.is_none() => InputKind::Optional,
            Endpoint::None => InputKind::None,
            Endpoint::Device(_) => InputKind::Microphone,
            _ => InputKind::Stream,
        };
        Ok(Self {
            source: open_source(&input, options.device, context)?,
            sink: open_sink(&options.output, options.device, context)?,
            are_talk_buttons_lost: false,
            monitor: DeviceMonitor::new(input_kind, context.clock.now()),
        })
    }

    pub fn read_blocks(&mut self, now: LocalTime, mut capture: impl FnMut(CapturedBlock)) {
        self.source.read_blocks(now, &mut |block| {
            self.monitor.record_input(now, block.samples);
            capture(block);
        });
    }

    /// Renders the blocks that are due, and passes the devices' delays and faults to `engine`.
    pub fn render_audio(&mut self, now: LocalTime, mode: TalkOption, engine: &mut Headset) {
        engine.set_device_delay(self.sink.get_latency());
        self.sink.write_blocks(now, &mut |start_time, block| engine.render(start_time, block));
        self.monitor.record_output_position(now, self.sink.get_position());
        let faults = DeviceFaults {
            is_microphone_lost: self.source.is_lost(),
            is_earpiece_lost: self.sink.is_lost(),
            is_talk_control_lost: self.are_talk_buttons_lost,
        };
        self.monitor.update_faults(now, faults, mode, engine);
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
            faults: self.monitor.get_faults(),
        }
    }
}
