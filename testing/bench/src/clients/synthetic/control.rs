//! A synthetic headset's QUIC connections: it attaches, confirms views, and sends statistics.

use std::collections::VecDeque;
use std::net::SocketAddr;

use quayvox_node::QuicTransport;
use quayvox_protocol::access::{Attach, HeadsetMessage, ListenerStatistics, RelayMessage};
use quayvox_protocol::datagram::{Link, SessionAddress};
use quayvox_protocol::machine::MessageEndpoint;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{
    ConnectionId, Identity, TransportCommand, TransportEvent, VoiceKeys,
};
use quayvox_routing::{NodeId, Revision, SiteId, Topology, View};

pub struct SyntheticHeadset {
    pub(super) transport: QuicTransport,
    pub(super) session: ControlSession,
}

impl SyntheticHeadset {
    /// The first site of `topology` must have one or two relays.
    pub fn new(transport: QuicTransport, topology: &Topology) -> Self {
        let mut relays = Vec::from_iter(
            topology.iter_site_relays(SiteId(0)).map(|node| (node.id, node.address)),
        );
        relays.sort_by_key(|(_, address)| *address);
        let mut session =
            ControlSession { relays, topology: topology.revision, ..Default::default() };
        (0..session.relays.len()).for_each(|index| session.connect_relay(index));
        Self { transport, session }
    }
}

#[derive(Default)]
pub(super) struct ControlSession {
    /// By host index.
    pub relays: Vec<(NodeId, SocketAddr)>,
    pub own_address: SessionAddress,
    pub view: Option<View>,
    pub new_links: Vec<(usize, Link)>,
    connections: [Option<(ConnectionId, VoiceKeys)>; 2],
    commands: VecDeque<TransportCommand>,
    topology: Revision,
}

impl ControlSession {
    pub fn send_statistics(&mut self, relay: usize) {
        let (Some((connection, _)), Some(_)) = (&self.connections[relay], &self.view) else {
            return;
        };
        let statistics = ListenerStatistics {
            played_frame_count: 600,
            mean_delay_micros: 57_000,
            round_trip_micros: 4000,
            uplink_loss_percent: 5.0,
            downlink_loss_percent: 5.0,
            ..Default::default()
        };
        let connection = *connection;
        self.send_message(connection, HeadsetMessage::Statistics(statistics));
        self.send_message(connection, HeadsetMessage::Probe(()));
    }

    fn send_message(&mut self, connection: ConnectionId, message: HeadsetMessage) {
        self.commands
            .push_back(TransportCommand::Send { connection, message: message.into_bytes() });
    }

    fn connect_relay(&mut self, index: usize) {
        let (node, address) = self.relays[index];
        let peer = Identity::Relay(node);
        self.commands.push_back(TransportCommand::Connect { peer, address });
    }
}

impl MessageEndpoint for ControlSession {
    fn handle_transport(&mut self, _: LocalTime, event: TransportEvent) {
        let find_relay = |peer: Identity| {
            self.relays.iter().position(|(id, _)| Some(*id) == peer.get_node()).unwrap_or(0)
        };
        match event {
            TransportEvent::Connected { connection, peer, keys, .. } => {
                self.connections[find_relay(peer)] = Some((connection, keys));
                let attach = Attach {
                    session: self.own_address.to_bits(),
                    topology: self.topology.into(),
                    ..Default::default()
                };
                self.send_message(connection, HeadsetMessage::Attach(attach));
            }
            TransportEvent::ConnectFailed { peer, .. } => self.connect_relay(find_relay(peer)),
            TransportEvent::Message { connection, message } => match RelayMessage::decode(&message)
            {
                Ok(RelayMessage::Attached(attached)) => {
                    for (index, entry) in self.connections.iter().enumerate() {
                        if let Some((_, keys)) =
                            entry.as_ref().filter(|entry| entry.0 == connection)
                        {
                            self.new_links.push((
                                index,
                                Link::new(keys, SessionAddress::from_bits(attached.session)),
                            ));
                        }
                    }
                }
                Ok(RelayMessage::View(update)) => {
                    if let Ok(view) = View::apply_update(self.view.as_ref(), &update) {
                        self.view = Some(view);
                    }
                    self.send_message(
                        connection,
                        HeadsetMessage::ViewApplied(update.get_revision().into()),
                    );
                    self.send_message(
                        connection,
                        HeadsetMessage::RightsStored(update.get_revision().into()),
                    );
                }
                _ => {}
            },
            TransportEvent::Closed { .. } => {}
        }
    }

    fn poll_transport(&mut self) -> Option<TransportCommand> {
        self.commands.pop_front()
    }
}
