//! Asks running devices for the checks that a rotation waits for. Relays restore no certificate
//! records, so after a rollback those are old or missing, and a device checks only hourly by itself.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use quayvox_node::renewal::CheckRequest;
use quayvox_protocol::transport::Identity;
use quayvox_routing::Role;
use rand::seq::SliceRandom;

use crate::handle::{ControlHandle, Input};

const REQUEST_INTERVAL: Duration = Duration::from_secs(3);
/// A relay prompts this many in `REQUEST_INTERVAL`.
const MAX_HEADSETS_PER_RELAY: usize = 30;

pub struct CheckRequests {
    /// Distinguishes this run of the process.
    nonce: u64,
    next_request_at: Mutex<Instant>,
}

impl Default for CheckRequests {
    fn default() -> Self {
        Self { nonce: rand::random(), next_request_at: Instant::now().into() }
    }
}

impl CheckRequests {
    pub fn request_checks(&self, control: &ControlHandle, mut devices: Vec<Identity>) {
        let mut next_request_at = self.next_request_at.lock().expect("no panic while locked");
        if devices.is_empty() || Instant::now() < *next_request_at {
            return;
        }
        *next_request_at = Instant::now() + REQUEST_INTERVAL;
        let state = control.get_state();
        let topology = &state.snapshot.topology;
        let id = format!("{:x} {}", self.nonce, topology.revision);
        let empty = CheckRequest { id, ..CheckRequest::default() };
        let relays = topology.iter_nodes(Role::Relay);
        let mut requests = BTreeMap::from_iter(relays.map(|relay| (relay.id, empty.clone())));
        // Headsets that cannot check must not keep the others waiting.
        devices.shuffle(&mut rand::rng());
        for device in devices {
            match device {
                Identity::Headset { user, headset } => {
                    if state.evidence.iter_possible_headsets(user).any(|id| id == headset)
                        && let Some(contact) = state.evidence.find_last_contact(user, headset)
                        && let Some(request) = requests.get_mut(&contact.relay)
                        && request.headsets.len() < MAX_HEADSETS_PER_RELAY
                    {
                        request.headsets.insert((user, headset));
                    }
                }
                Identity::Relay(node) => {
                    requests.entry(node).and_modify(|request| request.nodes.extend([node]));
                }
                Identity::Recorder(node) => {
                    requests.values_mut().for_each(|request| request.nodes.extend([node]))
                }
                // It checks at its start, which follows each rollback.
                Identity::Control(_) => {}
                // No relay is connected to it, so it checks at each phase and hourly.
                Identity::Bridge(_) => {}
            }
        }
        requests.retain(|_, request| !(request.nodes.is_empty() && request.headsets.is_empty()));
        control.send_input(Input::RequestChecks(requests));
    }
}
