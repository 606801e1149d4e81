//! Adds one sample of the collector and the soft state to the history each second.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use quayvox_api::types::PresenceRow;
use quayvox_routing::Role;
use tokio::task::block_in_place;
use tokio::time::MissedTickBehavior;

use super::collector::{Collector, MAX_DROPOUT_S, Observations};
use super::hour::*;
use crate::Server;
use crate::state::NodeState;

const SAVE_INTERVAL_S: u64 = 10;
/// Three intervals between a headset's reports.
const REPORT_TIMEOUT_S: i64 = 30;

impl Collector {
    /// Returns the counts of the second that ends at `cluster_time`. `time` is that of this host, which
    /// dates the soft state.
    pub fn take_sample(&self, state: &NodeState, time: Timestamp, cluster_time: Timestamp) -> Hour {
        let mut sample = Hour { observed_s: 1, ..Hour::default() };
        let presence = state.soft.collect_presence();
        let mut observations = self.lock_observations();
        let mut sites = BTreeMap::from_iter(state.snapshot.topology.sites.keys().map(|&site| {
            let frames = observations.sites.get(&site).copied().unwrap_or_default();
            let (is_out, end_s) =
                (state.soft.quality.has_outage(site, time), cluster_time.as_second());
            let counts = SiteCounts {
                observed_s: 1,
                frame_count: frames.expected,
                late_frame_count: frames.expected - frames.on_time,
                outage_s: is_out.into(),
                outages: Vec::from_iter(is_out.then_some(Outage { start_s: end_s - 1, end_s })),
                peak_time_s: end_s,
                ..SiteCounts::default()
            };
            (site, counts)
        }));
        observations.sites.clear();
        observations.sample_access_points(state, time, &mut sample);
        drop(observations);
        sample_relays(state, &mut sample);
        for PresenceRow(_, site, _, talk_channel) in presence {
            if let Some(counts) = sites.get_mut(&site) {
                counts.peak_user_count += 1;
                counts.peak_talker_count += u32::from(talk_channel.is_some());
            }
            let channel = talk_channel.and_then(|id| state.snapshot.channels.get(&id));
            if let Some(channel) = channel {
                let site = channel.site.map(|site| state.get_site_name(site)).unwrap_or_default();
                sample.channels.insert(channel.name.to_string(), ChannelCounts { site, talk_s: 1 });
            }
        }
        sample
            .sites
            .extend(sites.into_iter().map(|(id, counts)| (state.get_site_name(id), counts)));
        sample
    }
}

impl Observations {
    fn sample_access_points(&mut self, state: &NodeState, time: Timestamp, sample: &mut Hour) {
        self.associations.retain(|_, association| match association.silent_since_s {
            Some(since_s) => (time.as_second() - since_s).abs() <= MAX_DROPOUT_S,
            None => (time.as_second() - association.reported_at_s).abs() <= REPORT_TIMEOUT_S,
        });
        let mut access_points = std::mem::take(&mut self.access_points);
        for association in self.associations.values().filter(|own| own.silent_since_s.is_none()) {
            access_points.entry((association.site, association.bssid)).or_default().connected_s +=
                1;
        }
        for ((site, bssid), mut counts) in access_points {
            counts.site = state.get_site_name(site);
            let merged = sample.access_points.entry(bssid).or_default();
            merged.merge_counts(&counts);
            merged.peak_headset_count = merged.connected_s as u32;
            merged.occupied_s = merged.connected_s.min(1);
        }
    }
}

fn sample_relays(state: &NodeState, sample: &mut Hour) {
    for relay in state.snapshot.topology.iter_nodes(Role::Relay) {
        let report = state.soft.get_relay_report(relay.id);
        let is_overloaded =
            state.soft.get_relay_health(relay.id).is_some_and(|health| health.is_overloaded);
        let load_percent =
            report.and_then(|report| report.busy_percent.checked_div(report.worker_count));
        let counts = RelayCounts {
            site: state.get_site_name(relay.site),
            reachable_s: report.is_some().into(),
            unreachable_s: (report.is_none() && state.soft.has_settled()).into(),
            overloaded_s: is_overloaded.into(),
            peak_listener_count: report.map_or(0, |report| report.primary_listener_count),
            peak_datagrams_per_s: report.map_or(0, |report| report.sent_datagrams_per_s),
            peak_load_percent: if is_overloaded { Some(100) } else { load_percent },
        };
        sample.relays.insert(relay.name.to_string(), counts);
    }
}

pub async fn record_periodically(server: Arc<Server>) {
    let (mut ticks, mut is_failing) = (tokio::time::interval(Duration::from_secs(1)), false);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    for tick_count in 1u64.. {
        ticks.tick().await;
        let (state, cluster_time) = (server.control.get_state(), server.control.get_time());
        let result = block_in_place(|| {
            let sample = state.soft.collector.take_sample(&state, Timestamp::now(), cluster_time);
            server.history.add_sample(cluster_time, &sample)?;
            let is_due = tick_count.is_multiple_of(SAVE_INTERVAL_S);
            is_due.then(|| server.history.save_current_hour()).transpose()
        });
        match result {
            Ok(Some(())) => is_failing = false,
            Err(error) if !is_failing => {
                tracing::warn!(%error, "cannot save the history");
                is_failing = true;
            }
            _ => {}
        }
    }
}
