//! When a user's link was down.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_protocol::access::PRESENCE_TIMEOUT;
use quayvox_protocol::recording::{
    Coverage, Evidence, PRESENCE_CHECKPOINT_INTERVAL_MS, PresenceRecord,
};

use crate::{Interval, find_site_holes, intersect_intervals, merge_intervals, subtract_intervals};

/// A relay's records call a silent headset reachable for up to this long: the timeout, which slow
/// pings double, a sweep of the sessions, and a batch.
const MAX_LOSS_DELAY_MS: i64 = 2 * PRESENCE_TIMEOUT.as_millis() as i64 + 100 + 250;

/// Returns each record with the interval in which it held.
fn collect_presence(coverage: &Coverage) -> Vec<(PresenceRecord, Interval)> {
    let mut records = coverage.presence.clone();
    let get_headset = |record: &PresenceRecord| (record.user, record.headset);
    records.sort_by_key(|record| (get_headset(record), record.since_ms, !record.is_reachable));
    let headsets = records.chunk_by(|left, right| get_headset(left) == get_headset(right));
    Vec::from_iter(headsets.flat_map(|records| {
        let ends = records[1..].iter().map(|next| next.since_ms).chain([coverage.until_ms]);
        records.iter().zip(ends).map(|(record, end)| (*record, record.since_ms..end))
    }))
}

/// Returns the users of whom the relay heard a headset at any time in `interval`.
pub fn collect_heard_users(coverage: &Coverage, interval: &Interval) -> BTreeSet<u32> {
    let heard = collect_presence(coverage).into_iter().filter(|(record, held)| {
        record.is_reachable && intersect_intervals(held, interval).is_some()
    });
    heard.map(|(record, _)| record.user).collect()
}

/// Returns the parts of `interval` in which stored records do not prove that each of `users` was heard.
pub fn find_unheard_intervals(
    coverage: &[Coverage],
    users: &[u32],
    interval: &Interval,
) -> Vec<Interval> {
    let mut heard = BTreeMap::from_iter(users.iter().map(|user| (*user, Vec::new())));
    for coverage in coverage {
        for (record, held) in collect_presence(coverage) {
            if let Some(intervals) = heard.get_mut(&record.user).filter(|_| record.is_reachable) {
                intervals.extend(intersect_intervals(&held, &(coverage.from_ms..i64::MAX)));
            }
        }
    }
    let subtract_heard = |heard| {
        let heard = merge_intervals(heard).into_iter();
        let proven = heard.map(|heard| heard.start..heard.end - MAX_LOSS_DELAY_MS);
        subtract_intervals(interval, &Vec::from_iter(proven.filter(|proven| !proven.is_empty())))
    };
    merge_intervals(heard.into_values().flat_map(subtract_heard))
}

/// Returns whether relays heard headsets of `user` at `time_ms`, and each was a locked pooled device.
pub fn is_locked_out(coverage: &[Coverage], user: u32, time_ms: i64) -> bool {
    let heard = coverage.iter().flat_map(collect_presence).filter(|(record, held)| {
        record.user == user && record.is_reachable && held.contains(&time_ms)
    });
    heard.map(|(record, _)| record.is_locked).min() == Some(true)
}

/// Returns each user whom only one of `relays` heard when its records ended, with the part of `interval`
/// until they resume or any relay hears the user. A site whose records have all ended has none.
pub fn find_single_relay_gaps(
    coverage: &[Coverage],
    relays: &[u32],
    interval: &Interval,
) -> Vec<(u32, Interval)> {
    let own = coverage.iter().filter(|coverage| relays.contains(&coverage.relay));
    let mut gaps = Vec::new();
    for ended in own.clone().filter(|coverage| coverage.until_ms < interval.end) {
        let start_ms = ended.until_ms;
        if !own.clone().any(|other| (other.from_ms..other.until_ms).contains(&start_ms)) {
            continue;
        }
        let later =
            own.clone().filter(|next| next.relay == ended.relay && next.until_ms > start_ms);
        let resumed_ms = later.map(|next| next.from_ms).min().unwrap_or(i64::MAX);
        let mut heard = Vec::from_iter(coverage.iter().flat_map(collect_presence));
        heard.retain(|(record, held)| record.is_reachable && held.end > start_ms);
        for user in collect_heard_users(ended, &(start_ms - 1..start_ms)) {
            let held = heard.iter().filter(|(record, _)| record.user == user);
            let end_ms = held.map(|(_, held)| held.start).fold(resumed_ms, i64::min);
            gaps.extend(intersect_intervals(&(start_ms..end_ms), interval).map(|gap| (user, gap)));
        }
    }
    gaps
}

/// Returns the parts of `interval` in which some site may have heard a headset with no record of it.
/// `sites` has the relays of each site.
pub fn find_presence_holes(
    coverage: &[Coverage],
    sites: impl Iterator<Item = Vec<u32>>,
    interval: &Interval,
) -> Vec<Interval> {
    // A relay's headsets are all known from its start, or from a checkpoint on.
    let known =
        coverage.iter().map(|&Coverage { relay, first_number, from_ms, until_ms, .. }| {
            let from_ms =
                from_ms + if first_number > 1 { PRESENCE_CHECKPOINT_INTERVAL_MS } else { 0 };
            Coverage { relay, from_ms, until_ms, ..Coverage::default() }
        });
    let known = Vec::from_iter(known.filter(|known| known.from_ms < known.until_ms));
    merge_intervals(sites.flat_map(|relays| find_site_holes(&known, &relays, interval)))
}

/// Returns, for each user, the intervals that end after `from_ms` in which no relay heard any of the
/// user's headsets, or in which a headset's link alarm sounded. Missing records are no outage:
/// `holes` is the result of [`find_presence_holes`].
pub fn find_link_outages(
    evidence: &Evidence,
    from_ms: i64,
    holes: &[Interval],
) -> BTreeMap<u32, Vec<Interval>> {
    // When a relay heard the user, and the times at which one stated that it no longer did.
    let mut users = BTreeMap::<u32, (Vec<Interval>, BTreeSet<i64>)>::new();
    for (record, held) in evidence.coverage.iter().flat_map(collect_presence) {
        let (heard, losses) = users.entry(record.user).or_default();
        losses.extend((!record.is_reachable).then_some(held.start));
        heard.push(if record.is_reachable { held } else { held.start..held.start });
    }
    let mut outages = BTreeMap::<u32, Vec<Interval>>::new();
    for (user, (heard, losses)) in users {
        let heard = merge_intervals(heard);
        let ends = heard[1..].iter().map(|next| next.start).chain([i64::MAX]);
        let gaps = heard.iter().zip(ends).map(|(heard, end)| heard.end..end);
        let gaps = gaps.filter(|gap| losses.contains(&gap.start));
        outages.insert(user, gaps.flat_map(|gap| subtract_intervals(&gap, holes)).collect());
    }
    let mut alarms = Vec::from_iter(evidence.alarms.iter().filter(|alarm| alarm.cue == "LinkLost"));
    alarms.sort_by_key(|alarm| (alarm.user, alarm.headset, alarm.time_ms));
    for (start, end) in alarms.iter().zip(alarms.iter().skip(1)) {
        if (start.user, start.headset, true, false)
            == (end.user, end.headset, start.is_active, end.is_active)
        {
            outages.entry(start.user).or_default().push(start.time_ms..end.time_ms);
        }
    }
    for intervals in outages.values_mut() {
        *intervals = merge_intervals(intervals.drain(..).filter(|outage| outage.end > from_ms));
    }
    outages
}
