//! Lists devices, and picks a device and its stream format.

use std::time::Duration;

use alsa::ValueOr;
use alsa::pcm::{Access, Format, HwParams, PCM};
use anyhow::Context as _;
use cpal::traits::{DeviceTrait, HostTrait};
use cpal::{BufferSize, Device, SampleFormat, StreamConfig, SupportedStreamConfigRange};

use super::definition::PluginChain;
use crate::sound::device::{DEFAULT_DEVICE_NAME, DeviceOptions, DeviceSummary, Direction};

/// In order of preference.
const SAMPLE_FORMATS: [SampleFormat; 3] = [SampleFormat::I16, SampleFormat::F32, SampleFormat::I32];
/// This device has no clock, so its callbacks would run in a busy loop.
const NULL_DEVICE_NAME: &str = "null";

/// Returns `None` for an unusable device.
fn summarize_device(device: &Device) -> Option<DeviceSummary> {
    let id = device.id().ok().filter(|id| id.id() != NULL_DEVICE_NAME)?;
    Some(DeviceSummary {
        name: id.id().into(),
        description: device.description().ok()?.name().into(),
        has_input: device.supports_input(),
        has_output: device.supports_output(),
    })
}

pub fn list_devices() -> anyhow::Result<Vec<DeviceSummary>> {
    Ok(cpal::default_host().devices()?.filter_map(|device| summarize_device(&device)).collect())
}

/// Matches `name` with each device's name and description, without regard to case.
fn find_device(name: &str, direction: Direction) -> anyhow::Result<Device> {
    let host = cpal::default_host();
    let has_name = |device: &Device| {
        summarize_device(device).is_some_and(|summary| {
            summary.name.eq_ignore_ascii_case(name)
                || summary.description.eq_ignore_ascii_case(name)
        })
    };
    let device = match (direction, name) {
        (Direction::Input, DEFAULT_DEVICE_NAME) => host.default_input_device(),
        (Direction::Output, DEFAULT_DEVICE_NAME) => host.default_output_device(),
        (Direction::Input, _) => host.input_devices()?.find(has_name),
        (Direction::Output, _) => host.output_devices()?.find(has_name),
    };
    device.context("no such device")
}

pub(super) struct Selection {
    pub device: Device,
    pub config: StreamConfig,
    pub sample_format: SampleFormat,
    /// The indexes of the card and of its device. `None` for a plugin with no card.
    pub hardware: Option<(i32, u32)>,
    /// Of the requested name, also if `bypasses_plugins`.
    pub plugins: PluginChain,
    pub bypasses_plugins: bool,
}

impl Selection {
    pub fn get_period(&self) -> Duration {
        let BufferSize::Fixed(length) = self.config.buffer_size else { return Duration::ZERO };
        Duration::from_secs(length.into()) / self.config.sample_rate
    }
}

/// Takes the card itself if it is free, and the plugins that share it have a period above
/// `options.period_ms`. Those of stock ALSA have 21 ms. See `journal/sound-devices.md`.
pub(super) fn select_device(
    name: &str,
    direction: Direction,
    options: DeviceOptions,
) -> anyhow::Result<Selection> {
    let named = select_format(name, direction, options)?;
    let is_slow = named.get_period() > Duration::from_millis(options.period_ms.into());
    let hardware = named.hardware.filter(|_| is_slow && named.plugins.is_shared_card());
    let direct = hardware.and_then(|(card, device)| {
        select_format(&format!("plughw:CARD={card},DEV={device}"), direction, options).ok()
    });
    Ok(match direct.filter(|direct| direct.get_period() < named.get_period()) {
        Some(direct) => Selection { plugins: named.plugins, bypasses_plugins: true, ..direct },
        None => named,
    })
}

/// Returns the rate and the period's length that are nearest to `options`. cpal's ranges are too
/// wide: they include ALSA's resampler, which refuses some periods, and hold for all rates together.
fn negotiate_timing(
    pcm: &PCM,
    (channel_count, sample_format): (u16, SampleFormat),
    options: DeviceOptions,
) -> alsa::Result<(u32, u32)> {
    let parameters = HwParams::any(pcm)?;
    parameters.set_access(Access::RWInterleaved)?;
    parameters.set_format(match sample_format {
        SampleFormat::I16 => Format::s16(),
        SampleFormat::I32 => Format::s32(),
        _ => Format::float(),
    })?;
    parameters.set_channels(channel_count.into())?;
    parameters.set_rate_resample(false)?;
    let sample_rate = parameters.set_rate_near(options.sample_rate, ValueOr::Nearest)?;
    let length = sample_rate * options.period_ms / 1000;
    // cpal buffers two periods. A plugin with no limit reports a negative one.
    let limits = [parameters.get_period_size_max()?, parameters.get_buffer_size_max()? / 2];
    let limits = limits.into_iter().filter(|limit| *limit > 0);
    let length = limits.fold(length as _, Ord::min).max(parameters.get_period_size_min()?);
    Ok((sample_rate, length as u32))
}

fn select_format(
    name: &str,
    direction: Direction,
    options: DeviceOptions,
) -> anyhow::Result<Selection> {
    let device = find_device(name, direction)?;
    let ranges: Vec<_> = match direction {
        Direction::Input => device.supported_input_configs()?.collect(),
        Direction::Output => device.supported_output_configs()?.collect(),
    };
    let get_rate = |range: &SupportedStreamConfigRange| {
        options.sample_rate.clamp(range.min_sample_rate(), range.max_sample_rate())
    };
    let get_format_rank = |range: &SupportedStreamConfigRange| {
        SAMPLE_FORMATS.iter().position(|format| *format == range.sample_format())
    };
    let range = ranges
        .into_iter()
        .filter(|range| get_format_rank(range).is_some())
        .min_by_key(|range| {
            (
                get_rate(range).abs_diff(options.sample_rate),
                range.channels(),
                get_format_rank(range),
            )
        })
        .context("it has no 16-bit, 32-bit or float sample format; use its `plughw:` name")?;
    let (sample_rate, channels, sample_format) =
        (get_rate(&range), range.channels(), range.sample_format());
    let stream = match direction {
        Direction::Input => alsa::Direction::Capture,
        Direction::Output => alsa::Direction::Playback,
    };
    let id = device.id()?;
    let pcm = PCM::new(id.id(), stream, true)?;
    // This fails for a card with the other byte order, which cpal converts.
    let (sample_rate, length) = negotiate_timing(&pcm, (channels, sample_format), options)
        .unwrap_or((sample_rate, sample_rate * options.period_ms / 1000));
    let hardware = pcm.info().ok().map(|info| (info.get_card(), info.get_device()));
    Ok(Selection {
        config: StreamConfig { channels, sample_rate, buffer_size: BufferSize::Fixed(length) },
        sample_format,
        hardware: hardware.filter(|(card, _)| *card >= 0),
        plugins: PluginChain::load(id.id(), direction),
        bypasses_plugins: false,
        device,
    })
}
