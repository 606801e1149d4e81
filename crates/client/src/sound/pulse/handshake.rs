//! Blocking requests to the server: listing devices and opening streams.

use std::ffi::{CStr, CString};
use std::time::Duration;

use pulseaudio::protocol::stream::{BufferAttr, StreamFlags};
use pulseaudio::protocol::{self, ChannelMap, Command, SampleFormat, SampleSpec};
use quayvox_audio::SAMPLE_RATE;

use super::monitor::StreamMonitor;
use super::session::{ServerDevice, ServerSession, connect_socket, create_properties};
use super::stream::{PulseStream, SAMPLE_SIZE, StreamDescription};
use crate::sound::device::{DeviceSummary, Direction};

pub const NAME_PREFIX: &str = "pulse:";
/// The sink that a server creates while it has no sound card. Its monitor's name starts the same.
const PLACEHOLDER_NAME: &str = "auto_null";
const DEFAULT_SOURCE_NAME: &str = "@DEFAULT_SOURCE@";

#[derive(Debug, thiserror::Error)]
#[error("the sound server has no sound card")]
pub struct NoSoundCard;

fn format_device_name(server_name: &CStr) -> String {
    format!("{NAME_PREFIX}{}", server_name.to_string_lossy())
}

/// Returns no device if no server runs.
pub fn list_devices() -> anyhow::Result<Vec<DeviceSummary>> {
    let Ok(socket) = connect_socket() else { return Ok(Vec::new()) };
    let mut session = ServerSession::authenticate(socket)?;
    let sources: protocol::SourceInfoList = session.send_request(&Command::GetSourceInfoList)?;
    let sinks: protocol::SinkInfoList = session.send_request(&Command::GetSinkInfoList)?;
    let sources = sources.into_iter().map(|source| (source.name, source.description, true));
    let sinks = sinks.into_iter().map(|sink| (sink.name, sink.description, false));
    let summaries = sources.chain(sinks).map(|(name, description, has_input)| DeviceSummary {
        name: format_device_name(&name),
        description: description.unwrap_or_default().to_string_lossy().into(),
        has_input,
        has_output: !has_input,
    });
    Ok(summaries.collect())
}

/// Returns the server's name for the device `name`.
fn get_server_name(name: &str, direction: Direction) -> String {
    let (variable, default_name) = match direction {
        Direction::Input => ("PULSE_SOURCE", DEFAULT_SOURCE_NAME),
        Direction::Output => ("PULSE_SINK", "@DEFAULT_SINK@"),
    };
    let get_override = || std::env::var(variable).ok().filter(|name| !name.is_empty());
    name.strip_prefix(NAME_PREFIX)
        .map(String::from)
        .or_else(get_override)
        .unwrap_or(default_name.into())
}

/// Fails with `NoSoundCard` if `name` is a default device, and the server has only its placeholder,
/// or offers a monitor as its default source. That would send the user's other channels to the crew.
fn find_device(
    session: &mut ServerSession,
    name: &str,
    direction: Direction,
) -> anyhow::Result<ServerDevice> {
    let is_placeholder =
        |device: &ServerDevice| device.name.as_bytes().starts_with(PLACEHOLDER_NAME.as_bytes());
    let server_name = get_server_name(name, direction);
    let is_default_source = server_name == DEFAULT_SOURCE_NAME;
    let result = session.find_device(CString::new(server_name)?, direction);
    // PipeWire has no default source while it has only the placeholder.
    let lacks_card = !name.starts_with(NAME_PREFIX)
        && match &result {
            Ok(device) => is_placeholder(device) || (is_default_source && device.is_monitor),
            Err(_) => {
                session.find_device(CString::new(PLACEHOLDER_NAME)?, Direction::Output).is_ok()
            }
        };
    if lacks_card { Err(NoSoundCard.into()) } else { result }
}

pub fn open_stream(
    name: &str,
    direction: Direction,
    period_length: usize,
) -> anyhow::Result<PulseStream> {
    let mut session = ServerSession::authenticate(connect_socket()?)?;
    // PipeWire's playback position includes the buffer that the device has just taken, and its
    // latency does not.
    let omits_buffer = direction == Direction::Output && session.is_pipewire()?;
    // PipeWire would open a stream for a missing device, on another one.
    let device = find_device(&mut session, name, direction)?;
    // The server's own downmix cancels channels of opposite polarity.
    let channel_map = match direction {
        Direction::Input => device.channel_map,
        Direction::Output => ChannelMap::mono(),
    };
    let (channels, props) = (channel_map.num_channels(), create_properties());
    let sample_spec =
        SampleSpec { format: SampleFormat::Float32Le, channels, sample_rate: SAMPLE_RATE };
    let period_size = (period_length * SAMPLE_SIZE) as u32 * u32::from(channels);
    let buffer_attr = BufferAttr {
        max_length: u32::MAX,
        target_length: 2 * period_size,
        // An underrun then skips the late samples, and does not delay all later ones.
        pre_buffering: 0,
        minimum_request_length: period_size,
        fragment_size: period_size,
    };
    let flags = StreamFlags {
        // The server would otherwise hide an unplugged headset by moving to another device.
        no_move: true,
        // Sets the device's latency to one period.
        early_requests: true,
        ..StreamFlags::default()
    };
    let (channel, stream_index, latency_micros) = match direction {
        Direction::Input => {
            let parameters = protocol::RecordStreamParams {
                source_name: Some(device.name.clone()),
                sample_spec,
                channel_map,
                buffer_attr,
                flags,
                props,
                ..Default::default()
            };
            let reply: protocol::CreateRecordStreamReply =
                session.send_request(&Command::CreateRecordStream(parameters))?;
            (reply.channel, reply.stream_index, reply.stream_latency)
        }
        Direction::Output => {
            let parameters = protocol::PlaybackStreamParams {
                sink_name: Some(device.name.clone()),
                sample_spec,
                channel_map,
                buffer_attr,
                flags,
                props,
                ..Default::default()
            };
            let reply: protocol::CreatePlaybackStreamReply =
                session.send_request(&Command::CreatePlaybackStream(parameters))?;
            (reply.channel, reply.stream_index, reply.stream_latency)
        }
    };
    let buffer_duration = Duration::from_micros(latency_micros);
    let description = StreamDescription {
        device_name: format_device_name(&device.name),
        channel_count: channels.into(),
        direction,
        version: session.version,
        channel,
        period_length,
        buffer_duration,
        unreported_latency: if omits_buffer { buffer_duration } else { Duration::ZERO },
    };
    let monitor = StreamMonitor { device_name: device.name.clone(), direction, stream_index };
    Ok(PulseStream::new(session.socket, description, monitor.spawn(&device))?)
}
