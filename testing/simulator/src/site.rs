//! The hosts of one site. Sites advance in parallel, and exchange packets between time steps.

use quayvox_harness::HarnessTime;
use quayvox_harness::history::Traffic;

use crate::api_client::ApiClient;
use crate::headset_host::HeadsetHost;
use crate::network::Network;
use crate::server::{ControlProgram, RecorderProgram, RelayProgram, Server};

/// More events than this at one instant mean that a state machine's timer does not advance.
const MAX_SIMULTANEOUS_EVENT_COUNT: usize = 5_000_000;

/// A host's index within its site.
#[derive(Clone, Copy, Debug)]
pub enum Slot {
    Control(usize),
    Relay(usize),
    Recorder(usize),
    Headset(usize),
    ApiClient,
}

pub struct Site {
    pub network: Network,
    pub controls: Vec<Server<ControlProgram>>,
    pub relays: Vec<Server<RelayProgram>>,
    pub recorders: Vec<Server<RecorderProgram>>,
    pub headsets: Vec<HeadsetHost>,
    pub api_client: ApiClient,
}

impl Site {
    /// Processes each event up to and including `end`. `slots` is indexed by `HostId`.
    pub fn run_until(&mut self, end: HarnessTime, slots: &[Slot]) {
        let (mut previous, mut simultaneous_count) = (end, 0);
        while let Some((now, (host, event))) = self.network.poll_event(end) {
            let (slot, network) = (slots[host.0], &mut self.network);
            simultaneous_count = if now == previous { simultaneous_count + 1 } else { 0 };
            assert!(
                simultaneous_count < MAX_SIMULTANEOUS_EVENT_COUNT,
                "{slot:?} livelocks at {now:?}"
            );
            previous = now;
            match slot {
                Slot::Control(index) => self.controls[index].handle_event(now, event, network),
                Slot::Relay(index) => self.relays[index].handle_event(now, event, network),
                Slot::Recorder(index) => self.recorders[index].handle_event(now, event, network),
                Slot::Headset(index) => self.headsets[index].handle_event(now, event, network),
                Slot::ApiClient => self.api_client.handle_event(now, event, network),
            }
        }
    }

    pub fn begin_measurement(&mut self) {
        let controls = self.controls.iter_mut().map(|server| (&mut server.disk, &mut server.sent));
        let relays = self.relays.iter_mut().map(|server| (&mut server.disk, &mut server.sent));
        for (disk, sent) in controls.chain(relays) {
            disk.save_stale_copy();
            *sent = Traffic::default();
        }
        self.network.wireless.take_usage();
    }
}
