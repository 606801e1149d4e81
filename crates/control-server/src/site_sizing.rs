//! Sets each site's number of active relays from its measured load. See `journal/spare-relays.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quayvox_control::{ChangeCommand, Command, Request};
use quayvox_routing::operation::SizeSite;
use quayvox_routing::{Change, MIN_ACTIVE_RELAY_COUNT, SiteId};

use crate::Server;
use crate::site_load::SiteLoad;
use crate::state::NodeState;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// After a change, headsets take this long to spread over the relays, and both carry load meanwhile.
const SETTLING_TIME: Duration = Duration::from_secs(30);
/// A relay becomes a spare only if no shift of a whole day has needed it.
const IDLE_PERIOD: Duration = Duration::from_secs(24 * 3600);
const ACTOR: &str = "capacity";

/// Since `started_at`, one site has had `active_count` active relays, and has needed `peak_count`.
struct Observation {
    started_at: Instant,
    active_count: usize,
    peak_count: usize,
    changed_at: Option<Instant>,
}

/// Every control node observes, so that a new leader continues.
#[derive(Default)]
pub(crate) struct SiteSizer(BTreeMap<SiteId, Observation>);

impl SiteSizer {
    /// Returns the operations that are due.
    pub fn poll_operations(&mut self, now: Instant, state: &NodeState) -> Vec<SizeSite> {
        let (topology, mut operations) = (state.get_topology(), Vec::new());
        self.0.retain(|id, _| topology.sites.contains_key(id));
        for site in topology.sites.values().filter(|site| !site.has_fixed_relay_count) {
            let Some(needed_count) = count_needed_relays(state, site.id) else {
                // The period's peak may pass unobserved.
                self.0.entry(site.id).and_modify(|observation| observation.started_at = now);
                continue;
            };
            let active_count = topology.partition_relays(site.id).0.len();
            let start = |changed_at| Observation {
                started_at: now,
                active_count,
                peak_count: 0,
                changed_at,
            };
            let observation = self.0.entry(site.id).or_insert_with(|| start(None));
            if observation.active_count != active_count {
                *observation = start(Some(now));
            }
            if observation.changed_at.is_some_and(|time| now - time < SETTLING_TIME) {
                continue;
            }
            observation.peak_count = observation.peak_count.max(needed_count);
            let relay_count = if needed_count > active_count {
                needed_count
            } else if now - observation.started_at >= IDLE_PERIOD {
                std::mem::replace(observation, start(None)).peak_count.min(active_count)
            } else {
                active_count
            };
            if relay_count != active_count {
                let (site, relay_count) = (site.name.to_string(), relay_count as u32);
                operations.push(SizeSite { site, relay_count });
            }
        }
        operations
    }
}

/// Returns how many relays of the activation order carry the load after the loss of a room, or all
/// of them. Spares replace failed relays by themselves, so a silent one counts like the smallest.
fn count_needed_relays(state: &NodeState, site: SiteId) -> Option<usize> {
    let SiteLoad { busy_percent, relays } = SiteLoad::measure(state, site)?;
    let min_capacity = relays.iter().map(|(_, capacity)| *capacity).min()?;
    let ranking = state.get_topology().rank_site_relays(site).into_iter().map(|relay| {
        let own = relays.iter().find(|(other, _)| other.id == relay.id);
        *own.unwrap_or(&(relay, min_capacity))
    });
    let load = SiteLoad { busy_percent, relays: ranking.collect() };
    let is_enough = |count: &usize| load.compute_remaining_capacity(*count).0 >= busy_percent;
    Some((MIN_ACTIVE_RELAY_COUNT..load.relays.len()).find(is_enough).unwrap_or(load.relays.len()))
}

pub async fn size_sites(server: Arc<Server>) {
    let mut sizer = SiteSizer::default();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let state = server.control.get_state();
        let operations = sizer.poll_operations(Instant::now(), &state);
        if operations.is_empty() || !state.status.is_leader() {
            continue;
        }
        let change = Change::from_iter(operations);
        let command = Command::Change(ChangeCommand::new(&change));
        let request = Request::new(quayvox_api::generate_key(), command);
        let request = Request { actor: ACTOR.into(), ..request };
        if let Err(error) = server.control.submit_request(request).await {
            tracing::debug!(error = error.0.message, "cannot change the number of active relays");
        }
    }
}
