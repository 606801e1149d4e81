//! When a user's link was down.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_protocol::recording::{Evidence, PresenceRecord};

use crate::{Interval, merge_intervals};

/// Returns, for each user, the intervals that end after `from_ms` in which no relay heard any of the
/// user's headsets, or in which a headset's link alarm sounded. Missing records are no outage.
pub fn find_link_outages(evidence: &Evidence, from_ms: i64) -> BTreeMap<u32, Vec<Interval>> {
    // When a relay heard the user, and the times at which one stated that it no longer did.
    let mut users = BTreeMap::<u32, (Vec<Interval>, BTreeSet<i64>)>::new();
    for coverage in &evidence.coverage {
        let mut records = coverage.presence.clone();
        let get_headset = |record: &PresenceRecord| (record.user, record.headset);
        records.sort_by_key(|record| (get_headset(record), record.since_ms, !record.is_reachable));
        for records in records.chunk_by(|left, right| get_headset(left) == get_headset(right)) {
            let (heard, losses) = users.entry(records[0].user).or_default();
            let ends = records[1..].iter().map(|next| next.since_ms).chain([coverage.until_ms]);
            for (&PresenceRecord { is_reachable, since_ms, .. }, end) in records.iter().zip(ends) {
                heard.push(since_ms..if is_reachable { end } else { since_ms });
                losses.extend((!is_reachable).then_some(since_ms));
            }
        }
    }
    let mut outages = BTreeMap::<u32, Vec<Interval>>::new();
    for (user, (heard, losses)) in users {
        let heard = merge_intervals(heard);
        let ends = heard[1..].iter().map(|next| next.start).chain([i64::MAX]);
        let gaps = heard.iter().zip(ends).map(|(heard, end)| heard.end..end);
        outages.insert(user, gaps.filter(|gap| losses.contains(&gap.start)).collect());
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
