//! Blocking requests to the server: listing devices and opening streams.

use std::ffi::{CStr, CString};
use std::io::BufReader;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::Context as _;
use pulseaudio::protocol::stream::{BufferAttr, StreamFlags};
use pulseaudio::protocol::{self, ChannelMap, Command, CommandReply, SampleFormat, SampleSpec};
use quayvox_audio::SAMPLE_RATE;

use super::stream::{PulseStream, StreamDescription};
use super::{NAME_PREFIX, SAMPLE_SIZE};
use crate::sound::device::{DeviceSummary, Direction, START_TIMEOUT};

pub fn connect_socket() -> anyhow::Result<UnixStream> {
    let path = pulseaudio::socket_path_from_env()
        .context("no sound server found; set PULSE_SERVER to unix:PATH")?;
    UnixStream::connect(&path).with_context(|| format!("cannot connect to {}", path.display()))
}

struct Session {
    socket: UnixStream,
    version: u16,
}

impl Session {
    fn authenticate(socket: UnixStream) -> anyhow::Result<Self> {
        socket.set_read_timeout(Some(START_TIMEOUT))?;
        let mut session = Self { socket, version: protocol::MAX_VERSION };
        let cookie = pulseaudio::cookie_path_from_env().and_then(|path| std::fs::read(path).ok());
        let reply: protocol::AuthReply =
            session.send_request(&Command::Auth(protocol::AuthParams {
                version: session.version,
                supports_shm: false,
                supports_memfd: false,
                // A server that needs no cookie still checks its length.
                cookie: cookie.unwrap_or_else(|| vec![0; 256]),
            }))?;
        session.version = session.version.min(reply.version);
        let _: protocol::SetClientNameReply =
            session.send_request(&Command::SetClientName(create_properties()))?;
        Ok(session)
    }

    fn is_pipewire(&mut self) -> anyhow::Result<bool> {
        let server: protocol::ServerInfo = self.send_request(&Command::GetServerInfo)?;
        Ok(server.server_name.is_some_and(|name| name.to_string_lossy().contains("PipeWire")))
    }

    fn send_request<Reply: CommandReply>(&mut self, command: &Command) -> anyhow::Result<Reply> {
        protocol::write_command_message(&mut self.socket, 0, command, self.version)?;
        // A larger buffer could take bytes of the messages that follow the reply.
        let mut reader = BufReader::with_capacity(1, &self.socket);
        Ok(protocol::read_reply_message(&mut reader, self.version)?.1)
    }
}

fn create_properties() -> protocol::Props {
    let mut properties = protocol::Props::new();
    properties.set(protocol::Prop::ApplicationName, c"Quayvox");
    properties.set(protocol::Prop::MediaName, c"Speech");
    properties
}

fn format_device_name(server_name: &CStr) -> String {
    format!("{NAME_PREFIX}{}", server_name.to_string_lossy())
}

/// Returns no device if no server runs.
pub fn list_devices() -> anyhow::Result<Vec<DeviceSummary>> {
    let Ok(socket) = connect_socket() else { return Ok(Vec::new()) };
    let mut session = Session::authenticate(socket)?;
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

/// Returns the server's name for the device `name`, or `None` for the server's default device.
fn get_server_name(name: &str, direction: Direction) -> Option<String> {
    let variable = match direction {
        Direction::Input => "PULSE_SOURCE",
        Direction::Output => "PULSE_SINK",
    };
    let get_override = || std::env::var(variable).ok().filter(|name| !name.is_empty());
    name.strip_prefix(NAME_PREFIX).map(String::from).or_else(get_override)
}

pub fn open_stream(
    name: &str,
    direction: Direction,
    period_length: usize,
) -> anyhow::Result<PulseStream> {
    let mut session = Session::authenticate(connect_socket()?)?;
    // PipeWire's playback position includes the buffer that the device has just taken, and its
    // latency does not.
    let omits_buffer = direction == Direction::Output && session.is_pipewire()?;
    let server_name = get_server_name(name, direction).map(CString::new).transpose()?;
    let sample_spec =
        SampleSpec { format: SampleFormat::Float32Le, channels: 1, sample_rate: SAMPLE_RATE };
    let (channel_map, props) = (ChannelMap::mono(), create_properties());
    let period_size = (period_length * SAMPLE_SIZE) as u32;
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
    let (channel, server_name, latency_micros) = match direction {
        Direction::Input => {
            let parameters = protocol::RecordStreamParams {
                source_name: server_name,
                sample_spec,
                channel_map,
                buffer_attr,
                flags,
                props,
                ..Default::default()
            };
            let reply: protocol::CreateRecordStreamReply =
                session.send_request(&Command::CreateRecordStream(parameters))?;
            (reply.channel, reply.sink_name, reply.stream_latency)
        }
        Direction::Output => {
            let parameters = protocol::PlaybackStreamParams {
                sink_name: server_name,
                sample_spec,
                channel_map,
                buffer_attr,
                flags,
                props,
                ..Default::default()
            };
            let reply: protocol::CreatePlaybackStreamReply =
                session.send_request(&Command::CreatePlaybackStream(parameters))?;
            (reply.channel, reply.sink_name, reply.stream_latency)
        }
    };
    let buffer_duration = Duration::from_micros(latency_micros);
    let description = StreamDescription {
        device_name: server_name.map_or_else(|| name.into(), |name| format_device_name(&name)),
        direction,
        version: session.version,
        channel,
        period_length,
        buffer_duration,
        unreported_latency: if omits_buffer { buffer_duration } else { Duration::ZERO },
    };
    Ok(PulseStream::new(session.socket, description)?)
}
