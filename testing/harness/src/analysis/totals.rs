//! Counts pairs, delays and gaps, listener by listener.

use std::collections::BTreeMap;
use std::time::Duration;

use super::checkers::audio::{ToneTotals, check_tones};
use super::checkers::emergency_voice::{check_emergency_floor, count_emergency_pairs};
use super::checkers::evacuation_voice::count_evacuation_pairs;
use super::checkers::liveness::check_route_liveness;
use super::checkers::warnings::check_warnings;
use super::gaps::{GapTotals, Gaps};
use super::index::{FrameKey, HistoryIndex, IndexedHeadset};
use super::route::{PairRange, Route, build_routes};
use super::shedding::CrossingTotals;
use super::statistics::{Distribution, PairCounts, Violations, add_elementwise};
use crate::history::History;
use crate::report::MissCause;
use crate::time::{FRAME, Interval};

/// A roam's recovery is measured on routes whose speech continues this long after it.
const ROAM_SPEECH: Duration = Duration::from_millis(500);

pub(super) fn get_timeline_step_s(history: &History) -> u64 {
    if history.scenario.duration_s > 3600.0 { 60 } else { 1 }
}

#[derive(Default)]
pub(super) struct Totals {
    /// On site, then between sites, like `delays`.
    pub by_relation: [PairCounts; 2],
    pub delays: [Distribution; 2],
    pub by_group: Vec<PairCounts>,
    /// (site, counts) of each listener.
    pub by_listener: Vec<(usize, PairCounts)>,
    pub by_time: Vec<PairCounts>,
    pub delays_by_time: Vec<Distribution<100>>,
    pub first_frames: PairCounts,
    pub last_frames: PairCounts,
    /// Of crews, then of dispatchers.
    pub emergency_voice: [PairCounts; 2],
    pub evacuation_voice: PairCounts,
    pub unreachable_count: u64,
    pub misses: BTreeMap<MissCause, u64>,
    pub gaps: GapTotals,
    pub silences: GapTotals,
    pub crossings: CrossingTotals,
    pub roam_recoveries: Distribution,
    pub tones: ToneTotals,
    pub violations: Violations,
}

impl Totals {
    pub fn new(history: &History) -> Self {
        let duration_us = history.measured.end.micros_since(history.measured.start);
        let step_count = duration_us.div_ceil(get_timeline_step_s(history) * 1_000_000) as usize;
        Self {
            by_group: vec![PairCounts::default(); history.scenario.channel_groups.len()],
            by_time: vec![PairCounts::default(); step_count],
            delays_by_time: vec![Distribution::default(); step_count],
            gaps: GapTotals::new(history),
            silences: GapTotals::new(history),
            ..Self::default()
        }
    }

    pub fn add_listener<'a>(
        &mut self,
        index: &'a HistoryIndex<'a>,
        listener: &'a IndexedHeadset<'a>,
    ) {
        let routes = build_routes(index, listener, &mut self.violations);
        let mut listener_counts = PairCounts::default();
        for route in &routes {
            let outages: Vec<_> = route
                .iter_roams()
                .chain(route.iter_partitions(index))
                .chain(route.iter_device_failures())
                .collect();
            let mut runs = [Gaps::default(), Gaps::default()];
            for range in &route.pairs {
                let counts = self.add_pairs(index, route, range, &outages, &mut runs);
                listener_counts += counts;
                self.crossings.add_pairs(route, range.burst_index, counts);
                self.by_group[range.group_index] += counts;
                self.by_relation[usize::from(route.is_cross_site())] += counts;
            }
            let [gaps, silences] = &runs;
            self.gaps.add_gaps(index, route, gaps);
            self.silences.add_gaps(index, route, silences);
            self.add_roam_recoveries(route);
            check_warnings(index, route, &mut self.violations);
            check_route_liveness(index, route, &mut self.violations);
        }
        self.by_listener.push((listener.spec.site, listener_counts));
        check_emergency_floor(index, listener, &mut self.violations);
        self.emergency_voice[usize::from(listener.spec.dispatcher)] +=
            count_emergency_pairs(index, listener, &routes);
        self.evacuation_voice += count_evacuation_pairs(index, listener, &routes);
        check_tones(index, listener, &routes, &mut self.tones, &mut self.violations);
    }

    fn add_pairs(
        &mut self,
        index: &HistoryIndex,
        route: &Route,
        range: &PairRange,
        outages: &[Interval],
        [gaps, silences]: &mut [Gaps; 2],
    ) -> PairCounts {
        let (history, burst) = (index.history, route.talker.get_burst(range.burst_index));
        let device_delay_us =
            history.scenario.get_device_delays(route.listener.spec.id).earpiece.as_micros() as u64;
        let deadline_us = route.get_deadline().as_micros() as u64;
        let step_us = get_timeline_step_s(history) * 1_000_000;
        let build_key = |frame_index| FrameKey { burst_index: range.burst_index, frame_index };
        let first_played =
            route.played.partition_point(|frame| frame.key < build_key(range.frame_indexes.start));
        let mut played = route.played[first_played..].iter().peekable();
        let mut counts = PairCounts::default();
        for key in range.frame_indexes.clone().map(build_key) {
            let captured_at = burst.get_capture_time(key.frame_index);
            let frame = played.next_if(|frame| frame.key == key);
            if outages.iter().any(|outage| outage.contains(captured_at + FRAME)) {
                self.unreachable_count += 1;
                continue;
            }
            let step_index = ((captured_at.micros_since(history.measured.start) / step_us)
                as usize)
                .min(self.by_time.len() - 1);
            let is_partial = frame.is_some_and(|frame| frame.is_partial);
            let frame = frame.filter(|frame| !frame.is_remnant);
            let delay_us = frame
                .filter(|_| !is_partial)
                .map(|frame| frame.played_at.micros_since(captured_at) + device_delay_us);
            if let Some(delay_us) = delay_us {
                self.delays[usize::from(route.is_cross_site())].record_micros(delay_us);
                self.delays_by_time[step_index].record_micros(delay_us);
            }
            let is_on_time = delay_us.is_some_and(|delay_us| delay_us <= deadline_us);
            let pair =
                PairCounts { total: 1, played: frame.is_some().into(), on_time: is_on_time.into() };
            counts += pair;
            self.by_time[step_index] += pair;
            if key.frame_index == 0 {
                self.first_frames += pair;
            }
            if key.frame_index + 1 == burst.frame_count {
                self.last_frames += pair;
            }
            gaps.add_pair(captured_at, range.group_index, !is_on_time);
            silences.add_pair(captured_at, range.group_index, frame.is_none());
            if !is_on_time {
                let cause = match frame {
                    _ if is_partial => MissCause::PlayedPartly,
                    Some(_) => MissCause::PlayedLate,
                    None => route.classify_loss(index, range, key),
                };
                *self.misses.entry(cause).or_default() += 1;
            }
        }
        counts
    }

    /// A route that is still silent when its speech stops counts the speech that it missed. If
    /// both ends roam, recovery counts from the later return.
    fn add_roam_recoveries(&mut self, route: &Route) {
        for roam in route.iter_roams() {
            let get_capture_times = |range: &PairRange| {
                let burst = route.talker.get_burst(range.burst_index);
                Interval::new(
                    burst.get_capture_time(range.frame_indexes.start),
                    burst.get_capture_time(range.frame_indexes.end),
                )
            };
            let mut speeches = route.pairs.iter().map(get_capture_times);
            let Some(speech) = speeches.find(|speech| {
                speech.contains(roam.end - FRAME) && speech.contains(roam.end + ROAM_SPEECH)
            }) else {
                continue;
            };
            let sent_count = route.played.partition_point(|frame| {
                route.talker.get_capture_time(frame.key) + FRAME < roam.start
            });
            let mut play_times = route.played[sent_count..].iter().map(|frame| frame.played_at);
            let resumed_at = play_times
                .find(|&time| time >= roam.end)
                .map_or(speech.end, |time| time.min(speech.end));
            if !route.iter_roams().any(|other| other.start < resumed_at && other.end > roam.end) {
                self.roam_recoveries.record_micros(resumed_at.micros_since(roam.end));
            }
        }
    }

    pub fn merge_totals(mut self, other: Self) -> Self {
        add_elementwise(&mut self.by_relation, other.by_relation);
        add_elementwise(&mut self.delays, other.delays);
        add_elementwise(&mut self.by_group, other.by_group);
        add_elementwise(&mut self.by_time, other.by_time);
        add_elementwise(&mut self.delays_by_time, other.delays_by_time);
        self.by_listener.extend(other.by_listener);
        self.first_frames += other.first_frames;
        self.last_frames += other.last_frames;
        add_elementwise(&mut self.emergency_voice, other.emergency_voice);
        self.evacuation_voice += other.evacuation_voice;
        self.unreachable_count += other.unreachable_count;
        other
            .misses
            .into_iter()
            .for_each(|(cause, count)| *self.misses.entry(cause).or_default() += count);
        self.gaps += other.gaps;
        self.silences += other.silences;
        self.crossings += other.crossings;
        self.roam_recoveries += other.roam_recoveries;
        self.tones += other.tones;
        self.violations += other.violations;
        self
    }
}
