//! A blocking connection to the server.

use std::ffi::CString;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use anyhow::Context as _;
use pulseaudio::protocol::{self, ChannelMap, ChannelVolume, Command, CommandReply};

use crate::sound::device::{Direction, START_TIMEOUT};

pub fn connect_socket() -> anyhow::Result<UnixStream> {
    let path = pulseaudio::socket_path_from_env()
        .context("no sound server found; set PULSE_SERVER to unix:PATH")?;
    UnixStream::connect(&path).with_context(|| format!("cannot connect to {}", path.display()))
}

/// A source or a sink.
pub struct ServerDevice {
    pub index: u32,
    pub name: CString,
    pub channel_map: ChannelMap,
    /// 0 if the device is muted.
    pub gain: f32,
    /// The source carries what a sink plays.
    pub is_monitor: bool,
}

pub struct ServerSession {
    pub socket: UnixStream,
    pub version: u16,
}

impl ServerSession {
    pub fn authenticate(socket: UnixStream) -> anyhow::Result<Self> {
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

    pub fn is_pipewire(&mut self) -> anyhow::Result<bool> {
        let server: protocol::ServerInfo = self.send_request(&Command::GetServerInfo)?;
        Ok(server.server_name.is_some_and(|name| name.to_string_lossy().contains("PipeWire")))
    }

    pub fn find_device(
        &mut self,
        name: CString,
        direction: Direction,
    ) -> anyhow::Result<ServerDevice> {
        let (index, name) = (None, Some(name));
        let (index, name, channel_map, gain, is_monitor) = match direction {
            Direction::Input => {
                let command = Command::GetSourceInfo(protocol::GetSourceInfo { index, name });
                let info: protocol::SourceInfo = self.send_request(&command)?;
                let gain = compute_gain(info.muted, &info.cvolume);
                (
                    info.index,
                    info.name,
                    info.channel_map,
                    gain,
                    info.monitor_of_sink_index.is_some(),
                )
            }
            Direction::Output => {
                let command = Command::GetSinkInfo(protocol::GetSinkInfo { index, name });
                let info: protocol::SinkInfo = self.send_request(&command)?;
                let gain = compute_gain(info.muted, &info.cvolume);
                (info.index, info.name, info.channel_map, gain, false)
            }
        };
        Ok(ServerDevice { index, name, channel_map, gain, is_monitor })
    }

    /// Returns the index of the device of the stream `index`, and the stream's own gain.
    pub fn find_stream(&mut self, index: u32, direction: Direction) -> anyhow::Result<(u32, f32)> {
        Ok(match direction {
            Direction::Input => {
                let info: protocol::SourceOutputInfo =
                    self.send_request(&Command::GetSourceOutputInfo(index))?;
                (info.source_index, compute_gain(info.muted, &info.cvolume))
            }
            Direction::Output => {
                let info: protocol::SinkInputInfo =
                    self.send_request(&Command::GetSinkInputInfo(index))?;
                (info.sink_index, compute_gain(info.muted, &info.cvolume))
            }
        })
    }

    /// Reads no byte past the reply, because a stream's samples may follow it.
    pub fn send_request<Reply: CommandReply>(
        &mut self,
        command: &Command,
    ) -> anyhow::Result<Reply> {
        let mut message = Vec::new();
        protocol::write_command_message(&mut message, 0, command, self.version)?;
        self.socket.write_all(&message)?;
        let mut header = [0; protocol::DESCRIPTOR_SIZE];
        self.socket.read_exact(&mut header)?;
        let length = protocol::read_descriptor(&mut &header[..])?.length;
        let mut reply = header.to_vec();
        (&self.socket).take(length.into()).read_to_end(&mut reply)?;
        Ok(protocol::read_reply_message(&mut &reply[..], self.version)?.1)
    }
}

fn compute_gain(is_muted: bool, volume: &ChannelVolume) -> f32 {
    let gains = volume.channels().iter().map(|volume| volume.to_linear());
    if is_muted { 0.0 } else { gains.reduce(f32::max).unwrap_or(1.0) }
}

pub fn create_properties() -> protocol::Props {
    let mut properties = protocol::Props::new();
    properties.set(protocol::Prop::ApplicationName, c"Quayvox");
    properties.set(protocol::Prop::MediaName, c"Speech");
    // WirePlumber would otherwise connect a stream whose device is missing to another device.
    properties.set_bytes(c"node.dont-fallback", c"true".to_bytes_with_nul());
    properties
}
