//! Lists devices, and picks a device and its stream format.

use anyhow::Context as _;
use cpal::traits::{DeviceTrait, HostTrait};
use cpal::{
    BufferSize, Device, SampleFormat, StreamConfig, SupportedBufferSize, SupportedStreamConfigRange,
};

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
pub(super) fn find_device(name: &str, direction: Direction) -> anyhow::Result<Device> {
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

pub(super) fn select_format(
    device: &Device,
    direction: Direction,
    options: DeviceOptions,
) -> anyhow::Result<(StreamConfig, SampleFormat)> {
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
    let sample_rate = get_rate(&range);
    let mut period = sample_rate * options.period_ms / 1000;
    if let SupportedBufferSize::Range { min, max } = *range.buffer_size() {
        period = period.max(min).min(max);
    }
    let config = StreamConfig {
        channels: range.channels(),
        sample_rate,
        buffer_size: BufferSize::Fixed(period),
    };
    Ok((config, range.sample_format()))
}
