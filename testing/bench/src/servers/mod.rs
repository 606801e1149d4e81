//! The systems under test.

mod bare;
mod mumble;
mod relay;
mod site;

use std::ops::Range;
use std::path::Path;

use clap::ValueEnum;
use quayvox_node::config::{Backend, RelaySection};
pub use site::{RelayHost, Site};

use crate::capacity::Options;
use crate::clients::Clients;
use crate::population::Population;
use crate::report::Totals;
use crate::testbed::Testbed;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum ServerKind {
    Mumble,
    /// The machine's floor: only receives, opens, seals and sends, with AF_XDP in both directions
    Bare,
    BareSocket,
    /// The package's default
    Relay,
    RelaySocket,
    RelayAfPacket,
    RelayAfXdp,
    /// The default, with `relay.xdp_receive`
    RelayXdpReceive,
}

/// A running server, which stops when it is dropped.
pub(crate) trait Server {
    /// Connects the clients with `indices`, at up to `rate` a second.
    fn connect_clients(
        &self,
        clients: &Clients,
        indices: Range<usize>,
        rate: u32,
    ) -> anyhow::Result<()>;
    /// Tells the server that the first `level` clients talk or listen from now on.
    fn start_speech(&self, _clients: &Clients, _level: usize) {}
    /// Returns the role and the id of each thread.
    fn list_threads(&self) -> anyhow::Result<Vec<(&'static str, u32)>>;
    /// Includes the datagrams that were "sent" and "received".
    fn read_counters(&self) -> anyhow::Result<Totals>;
    fn move_offline_user(&self) -> anyhow::Result<()> {
        anyhow::bail!("only a relay has moves")
    }
}

impl ServerKind {
    pub fn build_config(self) -> RelaySection {
        let backend = match self {
            Self::Bare | Self::Relay | Self::RelayXdpReceive => Backend::Auto,
            Self::Mumble | Self::BareSocket | Self::RelaySocket => Backend::Socket,
            Self::RelayAfPacket => Backend::AfPacket,
            Self::RelayAfXdp => Backend::AfXdp,
        };
        RelaySection {
            backend: Some(backend),
            // Release 0.2.1 requires it.
            interface: (backend != Backend::Auto).then(|| crate::network::INTERFACE.into()),
            xdp_receive: matches!(self, Self::Bare | Self::RelayXdpReceive),
            ..RelaySection::default()
        }
    }

    pub(crate) fn start_server(
        self,
        testbed: &Testbed,
        population: &Population,
        options: &Options,
        program: &Path,
    ) -> anyhow::Result<Box<dyn Server>> {
        let config = self.build_config();
        Ok(match self {
            Self::Mumble => Box::new(mumble::MumbleServer::start(testbed, population)?),
            _ if self.is_bare() => Box::new(bare::BareLoops::start(testbed, &config)?),
            _ => Box::new(relay::RelayServer::start(
                testbed,
                population,
                options,
                (program, config),
            )?),
        })
    }

    pub fn is_bare(self) -> bool {
        matches!(self, Self::Bare | Self::BareSocket)
    }

    pub fn is_relay(self) -> bool {
        self != Self::Mumble && !self.is_bare()
    }
}

impl std::fmt::Display for ServerKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no variant is hidden").get_name())
    }
}
