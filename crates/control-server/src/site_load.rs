//! How much of a site's forwarding threads its speech needs, and what remains after a failure.

use std::collections::BTreeMap;

use quayvox_routing::{Node, SiteId};

use crate::state::NodeState;

/// Above this share of its time, a forwarding thread delays bursts of frames.
const MAX_BUSY_PERCENT: u32 = 80;

/// All figures are percentages of one core.
pub struct SiteLoad<'a> {
    pub busy_percent: u32,
    /// The relays that report and are not draining, in the order of their activation, each with
    /// the load that it can carry.
    pub relays: Vec<(&'a Node, u32)>,
}

impl<'a> SiteLoad<'a> {
    /// Returns `None` if no relay of `site` reports, or one of them does not state its load.
    pub fn measure(state: &'a NodeState, site: SiteId) -> Option<Self> {
        let mut load = Self { busy_percent: 0, relays: Vec::new() };
        for relay in state.get_topology().rank_site_relays(site) {
            let Some(report) = state.soft.get_relay_report(relay.id) else { continue };
            (report.worker_count > 0).then_some(())?;
            load.busy_percent = load.busy_percent.saturating_add(report.busy_percent);
            if !relay.draining {
                load.relays.push((relay, report.worker_count.saturating_mul(MAX_BUSY_PERCENT)));
            }
        }
        (!load.relays.is_empty()).then_some(load)
    }

    /// Returns the capacity of the first `relay_count` relays without their largest room, and a relay
    /// of that room. Nothing survives a site's only room, so it then loses its largest relay instead.
    pub fn compute_remaining_capacity(&self, relay_count: usize) -> (u32, &'a Node) {
        let first_room = self.relays[0].0.get_room_key();
        let has_rooms = self.relays.iter().any(|(relay, _)| relay.get_room_key() != first_room);
        let (mut rooms, mut total) = (BTreeMap::new(), 0_u32);
        for &(relay, capacity) in &self.relays[..relay_count] {
            let key = (relay.get_room_key(), (!has_rooms).then_some(relay.id));
            let (room_capacity, _) = rooms.entry(key).or_insert((0_u32, relay));
            *room_capacity = room_capacity.saturating_add(capacity);
            total = total.saturating_add(capacity);
        }
        let largest = rooms.into_values().max_by_key(|(capacity, _)| *capacity);
        let (capacity, relay) = largest.expect("relay_count is not zero");
        (total - capacity, relay)
    }
}
