//! A blocking connection to the server.

use std::ffi::CString;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use anyhow::Context as _;
use pulseaudio::protocol::{
    self, ChannelMap, ChannelVolume, Command, CommandReply, SinkFlags, SourceFlags,
};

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
    pub volume: f32,
    pub is_muted: bool,
    /// The volume of each of its streams includes `volume`.
    pub has_flat_volume: bool,
    /// A card applies `volume`, or a filter's own stream does.
    pub delegates_volume: bool,
    /// `None` for a card's device, and for a source.
    pub filter_id: Option<FilterId>,
    /// The source carries what a sink plays.
    pub is_monitor: bool,
}

/// What a filter's sink and its own streams have in common.
#[derive(PartialEq, Eq)]
pub enum FilterId {
    /// PipeWire's `node.link-group`.
    LinkGroup(Vec<u8>),
    Module(u32),
}

impl FilterId {
    fn find(properties: &protocol::Props, module_index: Option<u32>) -> Option<Self> {
        let group = properties.get_bytes(c"node.link-group");
        group.map(|group| Self::LinkGroup(group.into())).or(module_index.map(Self::Module))
    }
}

pub struct ServerStream {
    pub device_index: u32,
    pub volume: f32,
    pub is_muted: bool,
    pub is_volume_writable: bool,
    pub filter_id: Option<FilterId>,
}

impl From<protocol::SinkInputInfo> for ServerStream {
    fn from(info: protocol::SinkInputInfo) -> Self {
        Self {
            device_index: info.sink_index,
            volume: convert_volume(&info.cvolume),
            is_muted: info.muted,
            is_volume_writable: info.volume_writable,
            filter_id: FilterId::find(&info.props, info.owner_module_index),
        }
    }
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
        self.query_device(None, Some(name), direction)
    }

    /// Exactly one of `index` and `name` must be set.
    pub fn query_device(
        &mut self,
        index: Option<u32>,
        name: Option<CString>,
        direction: Direction,
    ) -> anyhow::Result<ServerDevice> {
        Ok(match direction {
            Direction::Input => {
                let command = Command::GetSourceInfo(protocol::GetSourceInfo { index, name });
                let info: protocol::SourceInfo = self.send_request(&command)?;
                ServerDevice {
                    index: info.index,
                    name: info.name,
                    channel_map: info.channel_map,
                    volume: convert_volume(&info.cvolume),
                    is_muted: info.muted,
                    has_flat_volume: info.flags.contains(SourceFlags::FLAT_VOLUME),
                    delegates_volume: info.flags.contains(SourceFlags::HW_VOLUME_CTRL),
                    filter_id: None,
                    is_monitor: info.monitor_of_sink_index.is_some(),
                }
            }
            Direction::Output => {
                let command = Command::GetSinkInfo(protocol::GetSinkInfo { index, name });
                let info: protocol::SinkInfo = self.send_request(&command)?;
                ServerDevice {
                    index: info.index,
                    name: info.name,
                    channel_map: info.channel_map,
                    volume: convert_volume(&info.cvolume),
                    is_muted: info.muted,
                    has_flat_volume: info.flags.contains(SinkFlags::FLAT_VOLUME),
                    delegates_volume: info.flags.contains(SinkFlags::HW_VOLUME_CTRL),
                    filter_id: FilterId::find(&info.props, info.owner_module_index)
                        .filter(|_| !info.flags.contains(SinkFlags::HARDWARE)),
                    is_monitor: false,
                }
            }
        })
    }

    pub fn find_stream(
        &mut self,
        index: u32,
        direction: Direction,
    ) -> anyhow::Result<ServerStream> {
        Ok(match direction {
            Direction::Input => {
                let info: protocol::SourceOutputInfo =
                    self.send_request(&Command::GetSourceOutputInfo(index))?;
                ServerStream {
                    device_index: info.source_index,
                    volume: convert_volume(&info.cvolume),
                    is_muted: info.muted,
                    is_volume_writable: info.volume_writable,
                    filter_id: None,
                }
            }
            Direction::Output => self
                .send_request::<protocol::SinkInputInfo>(&Command::GetSinkInputInfo(index))?
                .into(),
        })
    }

    pub fn list_playback_streams(&mut self) -> anyhow::Result<Vec<ServerStream>> {
        let list: protocol::SinkInputInfoList =
            self.send_request(&Command::GetSinkInputInfoList)?;
        Ok(list.into_iter().map(Into::into).collect())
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

/// Returns the linear gain of the loudest channel.
fn convert_volume(volume: &ChannelVolume) -> f32 {
    volume.channels().iter().map(|volume| volume.to_linear()).reduce(f32::max).unwrap_or(1.0)
}

pub fn create_properties() -> protocol::Props {
    let mut properties = protocol::Props::new();
    properties.set(protocol::Prop::ApplicationName, c"Quayvox");
    properties.set(protocol::Prop::MediaName, c"Speech");
    // WirePlumber would otherwise connect a stream whose device is missing to another device.
    properties.set_bytes(c"node.dont-fallback", c"true".to_bytes_with_nul());
    properties
}
