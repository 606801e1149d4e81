//! What one listener should have heard from one talker, and what it played.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quayvox_routing::UserId;

use quayvox_routing::ChannelId;

use super::checkers::playout::{PlayedFrame, check_playout};
use super::index::{FAULT_WINDOW_EXTENSION, FrameKey, HistoryIndex, IndexedHeadset, SiteFault};
use super::model::Right;
use super::statistics::Violations;
use crate::history::DeviceKind;
use crate::report::{CROSS_SITE_DEADLINE_MS, MissCause, ON_SITE_DEADLINE_MS};
use crate::time::{FRAME, HarnessTime, Interval};

/// A miss this soon after a start, a roam or a new route is attributed to it.
pub(super) const RECOVERY_WINDOW: Duration = Duration::from_secs(1);

/// Consecutive pairs of one burst.
pub(super) struct PairRange {
    pub burst_index: u32,
    pub frame_indexes: Range<u32>,
    pub group_index: usize,
    /// The time at which both routes had been acknowledged.
    pub routed_since: HarnessTime,
}

pub(super) struct Route<'a> {
    pub talker: &'a IndexedHeadset<'a>,
    pub listener: &'a IndexedHeadset<'a>,
    /// In capture order, like `played`.
    pub pairs: Vec<PairRange>,
    pub played: Vec<PlayedFrame>,
}

/// Returns the routes to `listener`, and checks each frame that it played.
pub(super) fn build_routes<'a>(
    index: &'a HistoryIndex<'a>,
    listener: &'a IndexedHeadset<'a>,
    violations: &mut Violations,
) -> Vec<Route<'a>> {
    let mut routes = BTreeMap::<UserId, Route>::new();
    let create_route = |talker: &UserId| Route {
        talker: &index.headsets[talker],
        listener,
        pairs: Vec::new(),
        played: Vec::new(),
    };
    for span in index.model.get_spans(listener.spec.id) {
        let Right::Listen(channel) = span.right else { continue };
        let channel = &index.channels[&channel];
        for &(talker, burst_index, capture_times) in &channel.bursts {
            if talker != listener.spec.id && capture_times.overlaps(span.interval) {
                let route = routes.entry(talker).or_insert_with_key(create_route);
                route.add_pairs(index, burst_index, channel.group_index, span.interval);
            }
        }
    }
    let mut runs: Vec<_> = listener.record.plays.iter().collect();
    runs.sort_by_key(|run| run.first_stamp.talker);
    for runs in runs.chunk_by(|left, right| left.first_stamp.talker == right.first_stamp.talker) {
        let played = check_playout(index, listener, runs, violations);
        if !played.is_empty() {
            routes.entry(runs[0].first_stamp.talker).or_insert_with_key(create_route).played =
                played;
        }
    }
    for route in routes.values_mut() {
        route.pairs.sort_by_key(|range| (range.burst_index, range.frame_indexes.start));
    }
    routes.into_values().collect()
}

impl Route<'_> {
    pub fn is_cross_site(&self) -> bool {
        self.talker.spec.site != self.listener.spec.site
    }

    pub fn get_deadline(&self) -> Duration {
        Duration::from_millis(if self.is_cross_site() {
            CROSS_SITE_DEADLINE_MS
        } else {
            ON_SITE_DEADLINE_MS
        })
    }

    /// Returns the number of pairs that were captured in `interval`.
    pub fn count_pairs(&self, interval: Interval) -> usize {
        self.count_channel_pairs(interval, |_| true)
    }

    /// Counts the pairs of `interval` whose channel satisfies `is_counted`.
    pub fn count_channel_pairs(
        &self,
        interval: Interval,
        is_counted: impl Fn(ChannelId) -> bool,
    ) -> usize {
        let count_range = |range: &PairRange| {
            let frames = self.talker.get_burst(range.burst_index).find_frames(interval);
            (frames.start.max(range.frame_indexes.start)..frames.end.min(range.frame_indexes.end))
                .len()
        };
        self.pairs
            .iter()
            .filter(|range| is_counted(self.talker.get_burst(range.burst_index).channel))
            .map(count_range)
            .sum()
    }

    pub fn iter_roams(&self) -> impl Iterator<Item = Interval> {
        self.talker.record.roams.iter().chain(&self.listener.record.roams).copied()
    }

    /// Returns the intervals in which a complete frame meets a failed device at either end.
    pub fn iter_device_failures(&self) -> impl Iterator<Item = Interval> {
        let inputs = [DeviceKind::Microphone, DeviceKind::TalkButton].into_iter();
        let outputs = self.listener.record.iter_device_failures(DeviceKind::Earpiece);
        let transit_time = self.get_deadline() - FRAME;
        inputs.flat_map(|device| self.talker.record.iter_device_failures(device)).chain(
            outputs.map(move |interval| Interval::new(interval.start - transit_time, interval.end)),
        )
    }

    /// Returns the intervals in which a partition drops the talker's packets to the listener.
    pub fn iter_partitions(&self, index: &HistoryIndex) -> impl Iterator<Item = Interval> {
        let partitions = index.partitions.iter().filter(|partition| {
            let blocks_listener = partition.site == self.listener.spec.site && !partition.one_way;
            self.is_cross_site() && (partition.site == self.talker.spec.site || blocks_listener)
        });
        partitions.map(|partition| partition.interval)
    }

    pub fn is_affected_by(&self, fault: &SiteFault) -> bool {
        fault.site == self.talker.spec.site || fault.site == self.listener.spec.site
    }

    /// Returns why the listener did not play a pair of `range`.
    pub fn classify_loss(
        &self,
        index: &HistoryIndex,
        range: &PairRange,
        key: FrameKey,
    ) -> MissCause {
        let captured_at = self.talker.get_capture_time(key);
        let transit = Interval::new(captured_at, captured_at + self.get_deadline());
        let is_recent = |interval: Interval| interval.extend_end(RECOVERY_WINDOW).overlaps(transit);
        let mut captures = self.talker.get_burst(key.burst_index).captures.iter();
        let site_faults = index.site_faults.iter().filter(|fault| self.is_affected_by(fault));
        let partitions =
            self.iter_partitions(index).map(|interval| interval.extend_end(FAULT_WINDOW_EXTENSION));
        if !captures
            .any(|run| key.frame_index.wrapping_sub(run.first_frame_index) < run.frame_count)
        {
            MissCause::NotCaptured
        } else if self.iter_power_offs().any(is_recent) {
            MissCause::HeadsetStart
        } else if self.iter_roams().any(is_recent) {
            MissCause::Roam
        } else if range.routed_since > index.history.measured.start
            && captured_at < range.routed_since + RECOVERY_WINDOW
        {
            MissCause::NewRoute
        } else if site_faults
            .map(|fault| fault.window)
            .chain(partitions)
            .any(|window| window.overlaps(transit))
        {
            MissCause::Fault
        } else if self.talker.is_played_by_anyone(key) {
            MissCause::LostForListener
        } else {
            MissCause::LostForAll
        }
    }

    pub fn iter_power_offs(&self) -> impl Iterator<Item = Interval> {
        self.talker.record.power_offs.iter().chain(&self.listener.record.power_offs).copied()
    }

    /// Adds the frames of a burst whose routes and headsets are up from capture until the deadline.
    fn add_pairs(
        &mut self,
        index: &HistoryIndex,
        burst_index: u32,
        group_index: usize,
        listening: Interval,
    ) {
        let (talker, burst) = (self.talker.spec.id, self.talker.get_burst(burst_index));
        let intersect_right = |right, interval: Interval| {
            index
                .model
                .iter_spans(talker, right)
                .filter_map(move |span| span.interval.intersect(interval))
        };
        let speaking = intersect_right(Right::Speak(burst.channel), listening);
        for routed in speaking.flat_map(|interval| intersect_right(Right::Unmuted, interval)) {
            for part in routed.subtract_all(self.iter_power_offs()) {
                let capture_times = Interval::new(part.start, part.end - self.get_deadline());
                let Some(capture_times) = capture_times.intersect(index.history.measured) else {
                    continue;
                };
                let frame_indexes = burst.find_frames(capture_times);
                if !frame_indexes.is_empty() {
                    self.pairs.push(PairRange {
                        burst_index,
                        frame_indexes,
                        group_index,
                        routed_since: routed.start,
                    });
                }
            }
        }
    }
}
