//! Radio lines. Each runs on its own thread, on the bridge that holds its lease.

pub mod half_duplex;
mod rtp_port;
mod runner;
mod serial_port;
mod sound_card;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::thread::JoinHandle;

use quayvox_routing::{Radio, UserId};
use runner::{Runner, SharedLease};

use crate::lease::LeaseCandidate;
use crate::lines::Lines;

struct RunningRadio {
    radio: Radio,
    lease: Arc<SharedLease>,
    thread: JoinHandle<()>,
}

impl Drop for RunningRadio {
    fn drop(&mut self) {
        self.lease.lock_lease().deadline = None;
        self.thread.thread().unpark();
    }
}

pub(crate) struct Radios {
    lines: Arc<Lines>,
    multicast_interface: Ipv4Addr,
    running: BTreeMap<UserId, RunningRadio>,
}

impl Radios {
    /// Multicast uses `interface`, or else that of the bridge's `own_address`.
    pub fn new(lines: Arc<Lines>, interface: Option<Ipv4Addr>, own_address: SocketAddr) -> Self {
        let multicast_interface = interface.unwrap_or(match own_address {
            SocketAddr::V4(address) => *address.ip(),
            SocketAddr::V6(_) => Ipv4Addr::UNSPECIFIED,
        });
        Self { lines, multicast_interface, running: BTreeMap::new() }
    }

    /// Runs those of `radios` that `candidate` holds. Once it returns, no other line transmits.
    pub fn apply_leases(
        &mut self,
        candidate: &LeaseCandidate,
        mut radios: BTreeMap<UserId, Radio>,
    ) {
        let now = self.lines.clock.now();
        radios.retain(|user, _| candidate.compute_deadline(*user) > Some(now));
        self.running.retain(|user, running| {
            let is_kept = radios.get(user) == Some(&running.radio) && !running.thread.is_finished();
            if !is_kept {
                tracing::info!(%user, "radio line stopped");
            }
            is_kept
        });
        for (user, radio) in radios {
            let lease =
                self.running.get(&user).map(|running| running.lease.clone()).unwrap_or_default();
            lease.lock_lease().deadline = candidate.compute_deadline(user);
            if self.running.contains_key(&user) {
                continue;
            }
            let (lines, interface) = (self.lines.clone(), self.multicast_interface);
            let runner =
                Runner { lines, user, radio: radio.clone(), interface, lease: lease.clone() };
            let builder = std::thread::Builder::new().name("radio".into());
            match builder.spawn(move || runner.run_until_released()) {
                Ok(thread) => {
                    tracing::info!(%user, "radio line started");
                    self.running.insert(user, RunningRadio { radio, lease, thread });
                }
                Err(error) => tracing::error!(%error, "cannot start the thread of a radio line"),
            }
        }
    }

    pub fn collect_faults(&self) -> BTreeMap<UserId, Option<String>> {
        let running = self.running.iter();
        running.map(|(user, running)| (*user, running.lease.lock_lease().fault.clone())).collect()
    }
}
