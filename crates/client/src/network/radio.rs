//! Turns Wi-Fi power save off, and reads the access point and its signal, through nl80211.

use std::time::Duration;

use futures_util::StreamExt;
use quayvox_headset::AccessPoint;
use wl_nl80211::packet_core::{
    DefaultNla, NLM_F_ACK, NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload,
};
use wl_nl80211::packet_generic::GenlMessage;
use wl_nl80211::{
    Nl80211Attr, Nl80211Command, Nl80211Handle, Nl80211InterfaceType, Nl80211Message,
    Nl80211StationInfo,
};

use super::links::LinkSource;
use crate::context::{Context, Input, RadioState};
use crate::notice::Notice;

/// A network manager may turn power save on again at each association.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// `NL80211_ATTR_PS_STATE`, which the library does not name.
const POWER_SAVE_ATTRIBUTE: u16 = 93;
const POWER_SAVE_MESSAGE: &str = "Wi-Fi power save is on, and costs airtime; the client needs \
                                  CAP_NET_ADMIN to turn it off";

trait RadioControl {
    /// Returns the attributes of each reply. A request that fails has none.
    fn send_request(
        &mut self,
        command: Nl80211Command,
        attributes: Vec<Nl80211Attr>,
    ) -> Vec<Vec<Nl80211Attr>>;
}

struct KernelControl {
    runtime: tokio::runtime::Runtime,
    handle: Nl80211Handle,
}

impl KernelControl {
    fn connect() -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (connection, handle, _) = runtime.block_on(async { wl_nl80211::new_connection() })?;
        runtime.spawn(connection);
        Ok(Self { runtime, handle })
    }
}

impl RadioControl for KernelControl {
    fn send_request(
        &mut self,
        cmd: Nl80211Command,
        attributes: Vec<Nl80211Attr>,
    ) -> Vec<Vec<Nl80211Attr>> {
        let mut request =
            NetlinkMessage::from(GenlMessage::from_payload(Nl80211Message { cmd, attributes }));
        request.header.flags = NLM_F_REQUEST
            | match cmd {
                Nl80211Command::GetInterface | Nl80211Command::GetStation => NLM_F_DUMP,
                Nl80211Command::SetPowerSave => NLM_F_ACK,
                _ => 0,
            };
        let replies = self.runtime.block_on(async {
            let exchange =
                async { Some(self.handle.request(request).await.ok()?.collect::<Vec<_>>().await) };
            tokio::time::timeout(POLL_INTERVAL, exchange).await.ok()?
        });
        let get_attributes =
            |reply: NetlinkMessage<GenlMessage<Nl80211Message>>| match reply.payload {
                NetlinkPayload::InnerMessage(message) => Some(message.payload.attributes),
                _ => None,
            };
        replies.into_iter().flatten().flatten().filter_map(get_attributes).collect()
    }
}

fn encode_power_save(is_on: bool) -> Nl80211Attr {
    Nl80211Attr::Other(DefaultNla::new(POWER_SAVE_ATTRIBUTE, u32::from(is_on).to_ne_bytes().into()))
}

fn list_station_indexes(control: &mut impl RadioControl) -> Vec<u32> {
    let station_type = Nl80211Attr::IfType(Nl80211InterfaceType::Station);
    let interfaces = control.send_request(Nl80211Command::GetInterface, Vec::new()).into_iter();
    let attributes = interfaces.filter(|attributes| attributes.contains(&station_type)).flatten();
    attributes
        .filter_map(
            |attribute| {
                if let Nl80211Attr::IfIndex(index) = attribute { Some(index) } else { None }
            },
        )
        .collect()
}

fn parse_access_point(attributes: &[Nl80211Attr]) -> Option<AccessPoint> {
    let (mut bssid, mut signal_dbm) = (None, None);
    for attribute in attributes {
        match attribute {
            Nl80211Attr::Mac(bytes) => {
                bssid = Some(bytes.iter().fold(0, |value, byte| value << 8 | u64::from(*byte)))
            }
            Nl80211Attr::StationInfo(fields) => {
                signal_dbm = fields.iter().find_map(|field| match field {
                    Nl80211StationInfo::Signal(dbm) => Some(i32::from(*dbm)),
                    _ => None,
                })
            }
            _ => {}
        }
    }
    Some(AccessPoint { bssid: bssid?, signal_dbm })
}

fn configure_radio(control: &mut impl RadioControl, interface_index: u32) -> RadioState {
    let mut send_request = |command, attribute: Option<Nl80211Attr>| {
        control.send_request(
            command,
            [Nl80211Attr::IfIndex(interface_index)].into_iter().chain(attribute).collect(),
        )
    };
    let is_on =
        |replies: Vec<Vec<Nl80211Attr>>| replies.concat().contains(&encode_power_save(true));
    let has_power_save = is_on(send_request(Nl80211Command::GetPowerSave, None)) && {
        send_request(Nl80211Command::SetPowerSave, Some(encode_power_save(false)));
        is_on(send_request(Nl80211Command::GetPowerSave, None))
    };
    let peers = send_request(Nl80211Command::GetStation, None);
    RadioState {
        access_point: peers.first().and_then(|peer| parse_access_point(peer)),
        has_power_save,
    }
}

/// Configures the radios that a link may use, and returns the state of the first link's.
/// `is_on_link` takes a link index and an interface index.
fn configure_radios(
    control: &mut impl RadioControl,
    is_on_link: impl Fn(usize, u32) -> bool,
) -> RadioState {
    let mut result = RadioState::default();
    for index in list_station_indexes(control) {
        if is_on_link(0, index) || is_on_link(1, index) {
            let state = configure_radio(control, index);
            if is_on_link(0, index) && state.access_point.is_some() {
                result = state;
            }
        }
    }
    result
}

/// Sends each change of the radio as `Input::Radio`. A machine with no Wi-Fi has none.
pub fn spawn_radio_monitor(sources: Vec<LinkSource>, context: Context) -> std::io::Result<()> {
    let is_on_link = move |link_index: usize, interface_index| match sources.get(link_index) {
        None => link_index == 0,
        Some(LinkSource::Address(address)) if address.ip().is_unspecified() => true,
        Some(source) => source.find_interface_index().map(u32::from) == Some(interface_index),
    };
    let monitor = move || {
        // A sandbox may forbid netlink sockets.
        let Ok(mut control) = KernelControl::connect() else { return };
        let mut previous = RadioState::default();
        loop {
            let state = configure_radios(&mut control, &is_on_link);
            if state.has_power_save && !previous.has_power_save {
                context.publish_notice(Notice::Log { message: POWER_SAVE_MESSAGE.into() });
            }
            if std::mem::replace(&mut previous, state) != state {
                context.send_input(Input::Radio(state));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    };
    std::thread::Builder::new().name("radio".into()).spawn(monitor).map(drop)
}

#[cfg(test)]
mod tests {
    use wl_nl80211::packet_core::{NlasIterator, Parseable};

    use super::*;

    const STATION_INDEX: u32 = 3;

    /// A station and an access-point interface. Replies have the layout of `linux/nl80211.h`.
    struct MockKernel {
        has_power_save: bool,
        is_privileged: bool,
    }

    fn encode_attribute(kind: u16, value: &[u8]) -> Vec<u8> {
        let mut bytes =
            [&(4 + value.len() as u16).to_ne_bytes(), &kind.to_ne_bytes(), value].concat();
        bytes.resize(bytes.len().next_multiple_of(4), 0);
        bytes
    }

    fn parse_reply(attributes: &[(u16, &[u8])]) -> Vec<Nl80211Attr> {
        let bytes = Vec::from_iter(
            attributes.iter().flat_map(|(kind, value)| encode_attribute(*kind, value)),
        );
        NlasIterator::new(&bytes[..])
            .map(|buffer| Nl80211Attr::parse(&buffer.unwrap()).unwrap())
            .collect()
    }

    impl RadioControl for MockKernel {
        fn send_request(
            &mut self,
            command: Nl80211Command,
            attributes: Vec<Nl80211Attr>,
        ) -> Vec<Vec<Nl80211Attr>> {
            if command == Nl80211Command::GetInterface {
                let describe = |(index, kind): (u32, u32)| {
                    parse_reply(&[(3, &index.to_ne_bytes()), (5, &kind.to_ne_bytes())])
                };
                return [(STATION_INDEX, 2), (4, 3)].map(describe).into();
            }
            assert_eq!(attributes[0], Nl80211Attr::IfIndex(STATION_INDEX));
            match command {
                Nl80211Command::GetPowerSave => {
                    vec![parse_reply(&[(93, &u32::from(self.has_power_save).to_ne_bytes())])]
                }
                Nl80211Command::GetStation => {
                    vec![parse_reply(&[
                        (6, &[2, 0, 0, 0, 1, 9]),
                        (21, &encode_attribute(7, &[-67i8 as u8])),
                    ])]
                }
                _ => {
                    self.has_power_save &=
                        !self.is_privileged || attributes[1..] != parse_reply(&[(93, &[0; 4])]);
                    Vec::new()
                }
            }
        }
    }

    #[test]
    fn turns_power_save_off_or_reports_it() {
        for is_privileged in [true, false] {
            let mut kernel = MockKernel { has_power_save: true, is_privileged };
            let access_point = Some(AccessPoint { bssid: 0x0200_0000_0109, signal_dbm: Some(-67) });
            let expected = RadioState { access_point, has_power_save: !is_privileged };
            assert_eq!(configure_radios(&mut kernel, |_, _| true), expected);
            assert_eq!(kernel.has_power_save, !is_privileged);
        }
    }

    #[test]
    fn leaves_an_unused_radio_unchanged() {
        let mut kernel = MockKernel { has_power_save: true, is_privileged: true };
        assert_eq!(
            configure_radios(&mut kernel, |_, index| index != STATION_INDEX),
            RadioState::default()
        );
        assert!(kernel.has_power_save);
    }
}
