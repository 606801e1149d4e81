//! The stored counts of one hour. Each type merges, so a longer interval has the same form.

use std::collections::BTreeMap;

use prost::Message;

/// Of each kind, in one hour. Further ones are ignored.
pub const MAX_SUBJECT_COUNT: usize = 16_384;
/// Of one site. A further outage extends the last one, but `outage_s` stays exact.
const MAX_OUTAGE_COUNT: usize = 60;

pub trait Merge: Default {
    /// `later` follows `self` in time.
    fn merge_counts(&mut self, later: &Self);
}

/// Sites, channels and relays have the names of their time, which no restore reassigns.
#[derive(Clone, PartialEq, Message)]
pub struct Hour {
    /// The seconds in which the control node ran.
    #[prost(uint64, tag = 1)]
    pub observed_s: u64,
    #[prost(btree_map = "string, message", tag = 2)]
    pub sites: BTreeMap<String, SiteCounts>,
    /// By BSSID.
    #[prost(btree_map = "uint64, message", tag = 3)]
    pub access_points: BTreeMap<u64, AccessPointCounts>,
    #[prost(btree_map = "string, message", tag = 4)]
    pub channels: BTreeMap<String, ChannelCounts>,
    #[prost(btree_map = "string, message", tag = 5)]
    pub relays: BTreeMap<String, RelayCounts>,
}

#[derive(Clone, PartialEq, Message)]
pub struct SiteCounts {
    #[prost(uint64, tag = 1)]
    pub observed_s: u64,
    #[prost(uint64, tag = 2)]
    pub frame_count: u64,
    #[prost(uint64, tag = 3)]
    pub late_frame_count: u64,
    #[prost(uint64, tag = 4)]
    pub outage_s: u64,
    #[prost(message, repeated, tag = 5)]
    pub outages: Vec<Outage>,
    #[prost(uint32, tag = 6)]
    pub peak_user_count: u32,
    /// In Unix seconds.
    #[prost(int64, tag = 7)]
    pub peak_time_s: i64,
    #[prost(uint32, tag = 8)]
    pub peak_talker_count: u32,
}

/// In Unix seconds.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Outage {
    #[prost(int64, tag = 1)]
    pub start_s: i64,
    #[prost(int64, tag = 2)]
    pub end_s: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct AccessPointCounts {
    /// As its last headset reported it.
    #[prost(string, tag = 1)]
    pub site: String,
    #[prost(uint64, tag = 2)]
    pub frame_count: u64,
    /// Only those of reports whose own link was impaired.
    #[prost(uint64, tag = 3)]
    pub late_frame_count: u64,
    #[prost(uint64, tag = 4)]
    pub report_count: u64,
    /// This and the next three are sums over the reports, in tenths of a percent.
    #[prost(uint64, tag = 5)]
    pub contended_permille: u64,
    #[prost(uint64, tag = 6)]
    pub congested_permille: u64,
    #[prost(uint64, tag = 7)]
    pub loss_permille: u64,
    #[prost(uint64, tag = 8)]
    pub power_save_permille: u64,
    /// Summed over its headsets.
    #[prost(uint64, tag = 9)]
    pub connected_s: u64,
    /// Headsets that no relay heard any more, and that had not shut down.
    #[prost(uint64, tag = 10)]
    pub dropout_count: u64,
    /// Summed over those of them that returned.
    #[prost(uint64, tag = 11)]
    pub dropout_s: u64,
    #[prost(uint32, tag = 12)]
    pub peak_headset_count: u32,
    /// The seconds in which it had any headset.
    #[prost(uint64, tag = 13)]
    pub occupied_s: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct ChannelCounts {
    /// Empty for a channel of all sites.
    #[prost(string, tag = 1)]
    pub site: String,
    /// The seconds in which anyone talked.
    #[prost(uint64, tag = 2)]
    pub talk_s: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct RelayCounts {
    #[prost(string, tag = 1)]
    pub site: String,
    #[prost(uint64, tag = 2)]
    pub reachable_s: u64,
    #[prost(uint64, tag = 3)]
    pub unreachable_s: u64,
    #[prost(uint64, tag = 4)]
    pub overloaded_s: u64,
    #[prost(uint32, tag = 5)]
    pub peak_listener_count: u32,
    #[prost(uint32, tag = 6)]
    pub peak_datagrams_per_s: u32,
    /// Listeners as a share of its capacity; 100 while it is overloaded.
    #[prost(uint32, optional, tag = 7)]
    pub peak_load_percent: Option<u32>,
}

impl Hour {
    /// Orders the control nodes' copies of an hour: one that ran longer, or heard more relays, is higher.
    pub fn compute_coverage(&self) -> u64 {
        self.observed_s + self.relays.values().map(|relay| relay.reachable_s).sum::<u64>()
    }
}

fn merge_maps<K: Ord + Clone, V: Merge + Clone>(map: &mut BTreeMap<K, V>, later: &BTreeMap<K, V>) {
    for (key, counts) in later {
        if let Some(earlier) = map.get_mut(key) {
            earlier.merge_counts(counts);
        } else if map.len() < MAX_SUBJECT_COUNT {
            map.insert(key.clone(), counts.clone());
        }
    }
}

impl Merge for Hour {
    fn merge_counts(&mut self, later: &Self) {
        self.observed_s += later.observed_s;
        merge_maps(&mut self.sites, &later.sites);
        merge_maps(&mut self.access_points, &later.access_points);
        merge_maps(&mut self.channels, &later.channels);
        merge_maps(&mut self.relays, &later.relays);
        for site in self.sites.values_mut().filter(|site| site.outages.len() > MAX_OUTAGE_COUNT) {
            site.outages[MAX_OUTAGE_COUNT - 1].end_s = site.outages[site.outages.len() - 1].end_s;
            site.outages.truncate(MAX_OUTAGE_COUNT);
        }
    }
}

impl Merge for SiteCounts {
    fn merge_counts(&mut self, later: &Self) {
        self.observed_s += later.observed_s;
        self.frame_count += later.frame_count;
        self.late_frame_count += later.late_frame_count;
        self.outage_s += later.outage_s;
        for outage in &later.outages {
            // The sampling interval is not exactly one second.
            match self.outages.last_mut().filter(|last| outage.start_s <= last.end_s + 1) {
                Some(last) => last.end_s = last.end_s.max(outage.end_s),
                None => self.outages.push(*outage),
            }
        }
        if later.peak_user_count > self.peak_user_count {
            (self.peak_user_count, self.peak_time_s) = (later.peak_user_count, later.peak_time_s);
        }
        self.peak_talker_count = self.peak_talker_count.max(later.peak_talker_count);
    }
}

impl Merge for AccessPointCounts {
    fn merge_counts(&mut self, later: &Self) {
        self.site.clone_from(&later.site);
        self.frame_count += later.frame_count;
        self.late_frame_count += later.late_frame_count;
        self.report_count += later.report_count;
        self.contended_permille += later.contended_permille;
        self.congested_permille += later.congested_permille;
        self.loss_permille += later.loss_permille;
        self.power_save_permille += later.power_save_permille;
        self.connected_s += later.connected_s;
        self.dropout_count += later.dropout_count;
        self.dropout_s += later.dropout_s;
        self.peak_headset_count = self.peak_headset_count.max(later.peak_headset_count);
        self.occupied_s += later.occupied_s;
    }
}

impl Merge for ChannelCounts {
    fn merge_counts(&mut self, later: &Self) {
        self.site.clone_from(&later.site);
        self.talk_s += later.talk_s;
    }
}

impl Merge for RelayCounts {
    fn merge_counts(&mut self, later: &Self) {
        self.site.clone_from(&later.site);
        self.reachable_s += later.reachable_s;
        self.unreachable_s += later.unreachable_s;
        self.overloaded_s += later.overloaded_s;
        self.peak_listener_count = self.peak_listener_count.max(later.peak_listener_count);
        self.peak_datagrams_per_s = self.peak_datagrams_per_s.max(later.peak_datagrams_per_s);
        self.peak_load_percent = self.peak_load_percent.max(later.peak_load_percent);
    }
}
