//! The systems under test.

mod bare;
mod headset;
mod mumble;
pub mod relay;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nix::time::ClockId;
use nix::unistd::Pid;
use quayvox_node::config::Backend;

use crate::client_pool::{ClientAddresses, Participant};
use crate::measurement::DropCounts;
use crate::session::Testbed;
use crate::workload::{RunPlan, Workload};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum ServerKind {
    Mumble,
    /// Sends one datagram per pair, and neither receives nor encrypts
    Bare,
    BareAfPacket,
    BareAfXdp,
    Relay,
    RelayAfPacket,
    RelayAfXdp,
}

/// A running server, which stops when it is dropped.
pub trait Server {
    /// Returns the protocol state of each of the first `client_count` clients.
    fn create_participants(&self, client_count: usize)
    -> anyhow::Result<Vec<Box<dyn Participant>>>;
    fn list_process_ids(&self) -> Vec<u32>;
    fn list_cpu_clocks(&self) -> nix::Result<Vec<ClockId>> {
        let get_clock = |id| ClockId::pid_cpu_clock_id(Pid::from_raw(id as i32));
        self.list_process_ids().into_iter().map(get_clock).collect()
    }
    fn read_drop_counts(&self) -> anyhow::Result<DropCounts> {
        Ok(DropCounts::new())
    }
    /// Headsets request redundancy until they have measured their link as clean.
    fn get_warm_up_duration(&self) -> Duration {
        Duration::from_secs(4)
    }
    fn start_run(&self, _plan: &RunPlan, _addresses: &ClientAddresses) {}
}

impl ServerKind {
    /// `site` applies only to relays; its `backend` is ignored.
    pub fn start_server(
        self,
        testbed: &Testbed,
        workload: &Arc<Workload>,
        site: relay::SiteConfig,
    ) -> anyhow::Result<Rc<dyn Server>> {
        let backend = match self {
            Self::BareAfPacket | Self::RelayAfPacket => Backend::AfPacket,
            Self::BareAfXdp | Self::RelayAfXdp => Backend::AfXdp,
            Self::Mumble | Self::Bare | Self::Relay => Backend::Socket,
        };
        Ok(match self {
            Self::Mumble => Rc::new(mumble::MumbleServer::start(testbed, workload)?),
            _ if self.is_relay() => Rc::new(relay::RelaySite::start(
                testbed,
                workload,
                relay::SiteConfig { backend, ..site },
            )?),
            _ => Rc::new(bare::BareLoop::start(testbed, backend)?),
        })
    }

    pub fn is_relay(self) -> bool {
        matches!(self, Self::Relay | Self::RelayAfPacket | Self::RelayAfXdp)
    }
}
