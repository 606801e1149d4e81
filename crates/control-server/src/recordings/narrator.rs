//! Says in words what a listener played of a burst.

use std::collections::{BTreeMap, BTreeSet};

use jiff::tz::Offset;
use quayvox_api::types::ListenerReceipt;
use quayvox_control::State;
use quayvox_evidence::{
    Burst, Interval, PlayedCount, find_link_outages, find_presence_holes, find_site_holes,
    intersect_intervals, merge_intervals,
};
use quayvox_protocol::recording::{Evidence, Source};
use quayvox_routing::{ChannelId, Lineage, Role, Route, Topology, UserId, Version};

use super::cutoffs::{Cutoff, collect_cutoffs};
use crate::analysis::to_timestamp;
use crate::http::{HttpError, HttpResult};
use crate::state::NodeState;

/// The newest records of two relays are at most this far apart.
const ARRIVAL_SPREAD_MS: i64 = 2000;
/// A session that a change ends does so within this time of its request, clock errors included.
const CUTOFF_TOLERANCE_MS: i64 = 2000;

/// Returns each site's name with the ids of the relays that had enrolled by `until_ms`. Headsets leave a
/// draining relay, so its site is listed again without it.
pub fn collect_site_relays<'a>(
    state: &State,
    topology: &'a Topology,
    until_ms: i64,
) -> Vec<(&'a str, Vec<u32>)> {
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    let relays = topology.iter_nodes(Role::Relay);
    for relay in relays.filter(|relay| !state.unenrolled_nodes.contains(&relay.id)) {
        let record = state.certificates.find_record(relay.into());
        if record.and_then(|record| record.enrolled_at_ms) > Some(until_ms) {
            continue;
        }
        let site = &*topology.sites[&relay.site].name;
        for group_index in 0..if relay.draining { 1 } else { 2 } {
            sites.entry((site, group_index)).or_default().push(relay.id.0);
        }
    }
    let mut groups = Vec::from_iter(sites.into_iter().map(|((site, _), relays)| (site, relays)));
    groups.dedup();
    groups
}

/// Returns the names of the sites whose speech may be missing at some time in `interval`.
pub fn collect_incomplete_sites<'a>(
    state: &State,
    topology: &'a Topology,
    evidence: &Evidence,
    interval: &Interval,
) -> BTreeSet<&'a str> {
    let groups = collect_site_relays(state, topology, interval.end).into_iter();
    groups
        .filter(|(_, relays)| !find_site_holes(&evidence.coverage, relays, interval).is_empty())
        .map(|(site, _)| site)
        .collect()
}

pub fn parse_utc_offset(seconds: i32) -> HttpResult<Offset> {
    Offset::from_seconds(seconds).map_err(|_| {
        HttpError::invalid(format!("utc_offset_s must be within 26 hours of 0, got {seconds}"))
    })
}

pub fn get_route(burst: &Burst) -> Route {
    let Source { talker, channel, lineage, grant, .. } = burst.source;
    let (talker, channel) = (UserId(talker), ChannelId(channel));
    Route { lineage: Lineage(lineage), talker, channel, grant: Version(grant) }
}

pub struct Narrator {
    utc_offset: Offset,
    /// By user id.
    pub outages: BTreeMap<u32, Vec<Interval>>,
    /// The intervals in which a headset may have used a site whose records are missing.
    pub presence_holes: Vec<Interval>,
    /// The user id and time of each sign-out.
    sign_outs: BTreeSet<(u32, i64)>,
    /// By user id.
    cutoffs: BTreeMap<u32, Vec<Cutoff>>,
}

impl Narrator {
    /// `topologies` has each topology from `interval.start` on, with the interval in which it held.
    pub fn new<'a>(
        state: &NodeState,
        evidence: &Evidence,
        topologies: impl IntoIterator<Item = (&'a Topology, Interval)>,
        interval: &Interval,
        utc_offset: Offset,
    ) -> Self {
        let newest_ms = evidence.coverage.iter().map(|coverage| coverage.until_ms).max();
        let presence_holes =
            merge_intervals(topologies.into_iter().flat_map(|(topology, held)| {
                let sites = collect_site_relays(state, topology, interval.end)
                    .into_iter()
                    .map(|(_, relays)| relays);
                find_presence_holes(&evidence.coverage, sites, &held)
            }));
        // An outage that lasts as long as the records has no known end.
        let end_ms =
            newest_ms.map_or(interval.end, |time_ms| interval.end.min(time_ms - ARRIVAL_SPREAD_MS));
        let holes = &presence_holes[..presence_holes.partition_point(|hole| hole.start < end_ms)];
        let outages = find_link_outages(evidence, interval.start, holes);
        let records = evidence.coverage.iter().flat_map(|coverage| &coverage.presence);
        let sign_outs = records.filter(|record| record.is_signed_out);
        let sign_outs = sign_outs.map(|record| (record.user, record.since_ms)).collect();
        let first_outage_ms = outages.values().flatten().map(|outage| outage.start).min();
        let cutoffs = first_outage_ms.map_or_else(BTreeMap::new, |time_ms| {
            collect_cutoffs(
                state,
                &(time_ms - CUTOFF_TOLERANCE_MS..interval.end + CUTOFF_TOLERANCE_MS),
            )
        });
        Self { utc_offset, outages, presence_holes, sign_outs, cutoffs }
    }

    /// Returns `None` if the link failed. Otherwise returns the actor who ended the session, if that
    /// is known, and a predicate for its user, such as "was signed out by mette".
    pub fn describe_cutoff(&self, user: u32, outage: &Interval) -> Option<(Option<&str>, String)> {
        let is_sign_out = self.sign_outs.contains(&(user, outage.start));
        // A relay that is cut off applies a sign-out late.
        let cutoffs = self.cutoffs.get(&user).into_iter().flatten().filter(|cutoff| {
            let delay_ms = outage.start - cutoff.time_ms;
            delay_ms >= -CUTOFF_TOLERANCE_MS && (is_sign_out || delay_ms <= CUTOFF_TOLERANCE_MS)
        });
        let Some(Cutoff { actor, is_revocation, successor, .. }) =
            cutoffs.min_by_key(|cutoff| cutoff.time_ms.abs_diff(outage.start))
        else {
            return is_sign_out.then(|| (None, "was signed out".into()));
        };
        let predicate = match (is_revocation, successor) {
            (true, _) => format!("was cut off by a revocation by {actor}"),
            (false, Some(successor)) => format!("was signed out by the sign-in of {successor}"),
            (false, None) => format!("was signed out by {actor}"),
        };
        Some((Some(actor), predicate))
    }

    pub fn format_time(&self, time_ms: i64) -> String {
        format_time(time_ms, self.utc_offset)
    }

    pub fn format_interval(&self, interval: &Interval) -> String {
        let start = self.format_time(interval.start);
        match interval.end {
            i64::MAX => format!("from {start}"),
            end => format!("from {start} to {}", self.format_time(end)),
        }
    }

    /// Returns a clause to append, which is empty if the link of `user` was up throughout `interval`.
    pub fn describe_outage(&self, user: UserId, interval: &Interval) -> String {
        let mut outages = self.outages.get(&user.0).into_iter().flatten();
        let outage = outages.find(|outage| intersect_intervals(outage, interval).is_some());
        outage.map_or(String::new(), |outage| {
            let state = match self.describe_cutoff(user.0, outage) {
                Some((_, predicate)) => format!("its user {predicate}"),
                None => "its link was down".into(),
            };
            format!("; {state} {}", self.format_interval(outage))
        })
    }

    pub fn describe_listener(&self, burst: &Burst, user: UserId, name: String) -> ListenerReceipt {
        let (counts, time) = (burst.count_played(user.0), self.format_time(burst.start_ms));
        let PlayedCount { played_count, late_count, inaudible_count } = counts.unwrap_or_default();
        let bound = if burst.has_known_end() { "" } else { "at least " };
        let mut text = match counts {
            // Receipts that were not read may cover some of its frames.
            Some(_) if !burst.has_known_start() => {
                format!("played at least {played_count} frames of a burst that began before {time}")
            }
            Some(_) if played_count < burst.frame_count && burst.has_uncounted_frames() => format!(
                "played at least {played_count} of {bound}{} frames at {time}",
                burst.frame_count
            ),
            Some(_) => {
                format!("played {played_count} of {bound}{} frames at {time}", burst.frame_count)
            }
            None => format!("sent no receipt for the burst at {time}"),
        };
        if late_count > 0 {
            text += &format!(", {late_count} of them late");
        }
        if inaudible_count > 0 {
            text += &format!(
                ", {inaudible_count} of them at volume 0 or while its earpiece was failing"
            );
        }
        if played_count < burst.frame_count {
            text += &self.describe_outage(user, &burst.get_interval());
        }
        ListenerReceipt {
            user: name,
            played_frame_count: counts.map(|_| played_count),
            late_frame_count: late_count,
            inaudible_frame_count: inaudible_count,
            text,
        }
    }
}

pub fn format_time(time_ms: i64, utc_offset: Offset) -> String {
    utc_offset.to_datetime(to_timestamp(time_ms)).strftime("%T").to_string()
}
