//! Lookup tables over a history, shared by the analysis threads.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quayvox_routing::{ChannelId, UserId};
use rustc_hash::FxHashMap;

use super::model::RoutingModel;
use crate::history::{
    BurstRecord, CaptureRun, FaultTarget, FrameStamp, HeadsetRecord, History, PlayRun,
};
use crate::population::UserSpec;
use crate::scenario::NodeRole;
use crate::time::{HarnessTime, Interval};

/// An event's gaps are measured until this long after its end.
pub(super) const FAULT_WINDOW_EXTENSION: Duration = Duration::from_secs(2);

/// Identifies a frame among its talker's, and orders them by capture.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FrameKey {
    pub burst_index: u32,
    pub frame_index: u32,
}

pub(super) struct IndexedHeadset<'a> {
    pub spec: &'a UserSpec,
    pub record: &'a HeadsetRecord,
    /// (burst index, run), in (stream, sequence) order.
    captures: Vec<(u32, CaptureRun)>,
    /// Whether any listener played the frame, by burst and frame index.
    played_flags: Vec<Vec<AtomicBool>>,
}

impl<'a> IndexedHeadset<'a> {
    fn new(spec: &'a UserSpec, record: &'a HeadsetRecord) -> Self {
        let mut captures: Vec<_> = (0..)
            .zip(&record.bursts)
            .flat_map(|(burst_index, burst)| {
                burst.captures.iter().map(move |run| (burst_index, *run))
            })
            .collect();
        captures.sort_by_key(|(_, run)| get_sort_key(run.first_stamp));
        let create_flags =
            |burst: &BurstRecord| (0..burst.frame_count).map(|_| AtomicBool::new(false)).collect();
        Self {
            spec,
            record,
            captures,
            played_flags: record.bursts.iter().map(create_flags).collect(),
        }
    }

    #[inline]
    pub fn get_burst(&self, burst_index: u32) -> &'a BurstRecord {
        &self.record.bursts[burst_index as usize]
    }

    #[inline]
    pub fn get_capture_time(&self, key: FrameKey) -> HarnessTime {
        self.get_burst(key.burst_index).get_capture_time(key.frame_index)
    }

    /// Returns the key of each frame of `run`; `None` if this talker captured no frame with its stamp.
    pub fn resolve_run(&self, run: &PlayRun) -> impl Iterator<Item = Option<FrameKey>> {
        let (mut burst_index, mut frame_indexes) = (0, 0..0);
        (0..run.count_frames()).map(move |offset| {
            if std::ops::Range::is_empty(&frame_indexes) {
                (burst_index, frame_indexes) =
                    self.find_capture(run.first_stamp.advance_sequence(offset))?;
            }
            Some(FrameKey { burst_index, frame_index: frame_indexes.next()? })
        })
    }

    /// Returns the burst of `stamp`, and the frame indexes from it to the end of its capture run.
    fn find_capture(&self, stamp: FrameStamp) -> Option<(u32, std::ops::Range<u32>)> {
        let end = self
            .captures
            .partition_point(|(_, run)| get_sort_key(run.first_stamp) <= get_sort_key(stamp));
        let &(burst_index, run) = self.captures[..end].last()?;
        let offset = stamp.sequence.wrapping_sub(run.first_stamp.sequence);
        (offset < run.frame_count && run.first_stamp.advance_sequence(offset) == stamp).then(|| {
            (burst_index, run.first_frame_index + offset..run.first_frame_index + run.frame_count)
        })
    }

    pub fn is_played_by_anyone(&self, key: FrameKey) -> bool {
        self.get_played_flag(key).is_some_and(|flag| flag.load(Ordering::Relaxed))
    }

    fn get_played_flag(&self, key: FrameKey) -> Option<&AtomicBool> {
        self.played_flags[key.burst_index as usize].get(key.frame_index as usize)
    }
}

fn get_sort_key(stamp: FrameStamp) -> (u32, u32) {
    (stamp.stream, stamp.sequence)
}

pub(super) struct IndexedChannel {
    pub group_index: usize,
    /// (talker, burst index, capture times) of each burst.
    pub bursts: Vec<(UserId, u32, Interval)>,
}

/// A fault of one site's relay or network, during which the site's pairs still count.
pub(super) struct SiteFault {
    pub event_index: usize,
    pub site: usize,
    /// It includes `FAULT_WINDOW_EXTENSION`.
    pub window: Interval,
}

pub(super) struct Partition {
    pub site: usize,
    pub one_way: bool,
    pub interval: Interval,
}

pub(super) struct HistoryIndex<'a> {
    pub history: &'a History,
    pub model: RoutingModel,
    /// Each user's first headset, which is the one that talks.
    pub headsets: FxHashMap<UserId, IndexedHeadset<'a>>,
    pub second_headsets: FxHashMap<UserId, IndexedHeadset<'a>>,
    /// Those of `headsets` whose user is a dispatcher.
    pub dispatchers: Vec<UserId>,
    pub channels: FxHashMap<ChannelId, IndexedChannel>,
    /// In event order.
    pub site_faults: Vec<SiteFault>,
    pub partitions: Vec<Partition>,
}

impl<'a> HistoryIndex<'a> {
    pub fn new(history: &'a History) -> Self {
        let population = &history.population;
        let records: FxHashMap<_, _> = history
            .headsets
            .iter()
            .map(|record| ((record.user, record.is_second), record))
            .collect();
        let [headsets, second_headsets] = [false, true].map(|is_second| {
            let index_headset = |spec: &'a UserSpec| {
                Some((spec.id, IndexedHeadset::new(spec, records.get(&(spec.id, is_second))?)))
            };
            population.users.iter().filter_map(index_headset).collect()
        });
        let channels = population.channels.iter().map(|spec| {
            (spec.id, IndexedChannel { group_index: spec.group_index, bursts: Vec::new() })
        });
        let dispatchers = population
            .users
            .iter()
            .filter(|user| user.dispatcher && records.contains_key(&(user.id, false)));
        let mut index = Self {
            history,
            dispatchers: dispatchers.map(|user| user.id).collect(),
            model: RoutingModel::new(history),
            headsets,
            second_headsets,
            channels: channels.collect(),
            site_faults: Vec::new(),
            partitions: Vec::new(),
        };
        index.add_bursts();
        index.add_faults();
        index
    }

    pub fn iter_headsets(&self) -> impl Iterator<Item = &IndexedHeadset<'a>> {
        self.headsets.values().chain(self.second_headsets.values())
    }

    pub fn iter_user_headsets(&self, user: UserId) -> impl Iterator<Item = &IndexedHeadset<'a>> {
        self.headsets.get(&user).into_iter().chain(self.second_headsets.get(&user))
    }

    /// Records, for `IndexedHeadset::is_played_by_anyone`, each frame that `listener` played.
    pub fn mark_played_frames(&self, listener: &IndexedHeadset) {
        for run in &listener.record.plays {
            let Some(talker) = self.headsets.get(&run.first_stamp.talker) else { continue };
            let flags = talker.resolve_run(run).filter_map(|key| talker.get_played_flag(key?));
            flags
                .filter(|flag| !flag.load(Ordering::Relaxed))
                .for_each(|flag| flag.store(true, Ordering::Relaxed));
        }
    }

    /// Formats `time` as seconds of measured time.
    pub fn format_time(&self, time: HarnessTime) -> String {
        format!("{:.4} s", (time.0 as f64 - self.history.measured.start.0 as f64) / 1e6)
    }

    fn add_bursts(&mut self) {
        for (&talker, headset) in &self.headsets {
            for (burst_index, burst) in (0..).zip(&headset.record.bursts) {
                let interval =
                    Interval::new(burst.start, burst.get_capture_time(burst.frame_count));
                if let Some(channel) = self.channels.get_mut(&burst.channel) {
                    channel.bursts.push((talker, burst_index, interval));
                }
            }
        }
    }

    fn add_faults(&mut self) {
        let nodes = &self.history.population.nodes;
        for (event_index, event) in self.history.events.iter().enumerate() {
            for fault in &event.faults {
                match fault.target {
                    FaultTarget::Node { node_index }
                        if nodes[node_index].role == NodeRole::Relay =>
                    {
                        let window = fault.interval.extend_end(FAULT_WINDOW_EXTENSION);
                        self.site_faults.push(SiteFault {
                            event_index,
                            site: nodes[node_index].site,
                            window,
                        });
                    }
                    FaultTarget::Site { site } => {
                        let window = fault.interval.extend_end(FAULT_WINDOW_EXTENSION);
                        self.site_faults.push(SiteFault { event_index, site, window });
                    }
                    FaultTarget::Partition { site, one_way } => {
                        self.partitions.push(Partition { site, one_way, interval: fault.interval });
                    }
                    FaultTarget::Node { .. } | FaultTarget::Links { .. } => {}
                }
            }
        }
    }
}
