//! The lines to other sites, as one forwarder sees them. A line carries trunks, and the streams of
//! headsets that have lost their own site's relays. See "Slow lines" in `docs/development/wan.md`.

mod admission;
mod capacity;
mod meter;
mod observer;
mod samples;

use std::time::Duration;

use quayvox_protocol::datagram::{DatagramWriter, FRAME_DURATION, Record, Stamp};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::SiteId;
use rustc_hash::FxHashMap;

pub(super) use self::admission::Recipient;
use self::admission::{Budget, BurstTable};
use self::capacity::{CapacityEstimator, Load};
use self::meter::IP_HEADER_SIZE;
pub(super) use self::samples::{BaseTransit, FeedbackExchange, Sample};
use crate::worker::{LineLevel, SpeechClass};

/// What a datagram takes of a line besides its records, and a compressed frame besides its payload.
pub(super) const DATAGRAM_OVERHEAD: usize = IP_HEADER_SIZE + 36;
pub(super) const FRAME_OVERHEAD: usize = 14;
/// The shares of the capacity up to which bursts are admitted, above which they are shed, and that
/// drain a queue.
const ADMISSION_SHARE: f32 = 1.0;
const MAX_SHARE: f32 = 1.15;
const DRAIN_SHARE: f32 = 0.85;
/// Shed bursts resume only with this margin, so that they are not cut again.
const RESUMPTION_SHARE: f32 = 0.8;
const LOAD_INTERVAL: Duration = Duration::from_millis(100);
/// A line with no speech for this long counts as clear again.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const HEADSET_TIMEOUT: Duration = Duration::from_secs(1);
/// The line's own round trip is the least of its headsets' within this time.
const ROUND_TRIP_WINDOW: Duration = Duration::from_secs(30);
/// If the best round trips of two sessions differ by more, one of them started behind a queue.
const QUEUED_ROUND_TRIP_EXCESS: Duration = Duration::from_millis(40);
/// Three such sessions in close succession exceed it.
const MAX_QUEUED_SESSION_SCORE: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct LineId {
    pub site: SiteId,
    /// A detour through this third site crosses two lines, which are estimated as one.
    pub via: Option<SiteId>,
}

impl From<SiteId> for LineId {
    fn from(site: SiteId) -> Self {
        Self { site, via: None }
    }
}

#[derive(Default)]
pub(super) struct Line {
    estimator: CapacityEstimator,
    bursts: BurstTable,
    last_frame_at: LocalTime,
    /// The bytes that were sent since the given time, padding aside.
    load_window: (LocalTime, usize),
    /// In bytes per second: the admitted bursts, and everything else but padding.
    burst_rate: f32,
    overhead_rate: f32,
    /// The padding that a probe is owed, in bytes, and since when it has not been increased.
    padding_credit: (LocalTime, f32),
    headset_sampled_at: LocalTime,
    least_round_trip: Option<(Duration, LocalTime)>,
    /// A leaky count of the samples of sessions that started behind a queue.
    queued_session_score: u8,
    /// The highest level since `Lines::take_levels`.
    peak_level: LineLevel,
}

impl Line {
    pub fn get_level(&self) -> LineLevel {
        self.estimator.level
    }

    /// Returns whether the latest sample met a queue. It needs no estimate of the capacity.
    pub fn has_queue(&self) -> bool {
        self.estimator.observer.is_latest_queued()
    }

    /// Returns the time before which the paths' least transit times are void.
    pub fn get_rebase_time(&self) -> LocalTime {
        self.estimator.rebased_at
    }

    /// Returns whether to send the frame with `stamp`, which takes `size` bytes of the line.
    #[inline]
    pub fn admit_frame(
        &mut self,
        now: LocalTime,
        copy: (&Stamp, Recipient),
        class: SpeechClass,
        size: usize,
    ) -> bool {
        let budget = (self.get_level() == LineLevel::Full).then(|| self.compute_budget(MAX_SHARE));
        self.bursts.admit_frame(now, copy, class, size, budget)
    }

    /// Ordinary speech is repaired only with capacity that no speech needs.
    pub fn admits_repair(
        &self,
        (stamp, recipient): (&Stamp, Recipient),
        class: SpeechClass,
    ) -> bool {
        self.bursts.is_admitted(stamp, recipient)
            && (class > SpeechClass::Ordinary || !self.estimator.is_congested())
    }

    fn compute_budget(&self, max_share: f32) -> Budget {
        let CapacityEstimator { capacity, sheddable_class, .. } = self.estimator;
        let share = if self.estimator.is_congested() { DRAIN_SHARE } else { ADMISSION_SHARE };
        Budget {
            admission_rate: capacity * share - self.overhead_rate,
            max_rate: capacity * max_share - self.overhead_rate,
            sheddable_class,
        }
    }

    /// Adds a probe's padding to a datagram that is otherwise complete, and counts the datagram.
    #[inline]
    pub fn finish_datagram(&mut self, now: LocalTime, writer: &mut DatagramWriter<'_>) {
        self.update_load(now);
        self.load_window.1 += if writer.is_empty() { 0 } else { DATAGRAM_OVERHEAD + writer.len() };
        let (credited_at, credit) = &mut self.padding_credit;
        let elapsed = (now - std::mem::replace(credited_at, now)).min(FRAME_DURATION * 2);
        if let Some(probe_rate) = self.estimator.get_probe_rate(now) {
            let rate = (probe_rate - self.burst_rate - self.overhead_rate).max(0.0);
            *credit = (*credit + rate * elapsed.as_secs_f32())
                .min(rate * (FRAME_DURATION * 2).as_secs_f32());
            while *credit >= 2.0 {
                let size = (*credit as usize).min(writer.get_free_size()).saturating_sub(2);
                let size = u8::try_from(size).unwrap_or(u8::MAX);
                if !writer.push(&Record::Padding(size)) {
                    break;
                }
                *credit -= f32::from(size) + 2.0;
            }
        } else {
            *credit = 0.0;
        }
        self.estimator.meter.record_bytes(now, DATAGRAM_OVERHEAD + writer.len());
    }

    /// Returns whether a probe needs a further datagram.
    pub fn needs_padding(&self) -> bool {
        self.padding_credit.1 > 4.0 * DATAGRAM_OVERHEAD as f32
    }

    fn update_load(&mut self, now: LocalTime) {
        let (started_at, size) = self.load_window;
        if now - started_at >= LOAD_INTERVAL {
            self.load_window = (now, 0);
            self.bursts.remove_ended_bursts(now);
            let previous_rate =
                std::mem::replace(&mut self.burst_rate, self.bursts.get_admitted_rate());
            if self.get_level() > LineLevel::Clear {
                let rate = size as f32 / (now - started_at).as_secs_f32();
                let overhead_rate = rate - previous_rate.midpoint(self.burst_rate);
                self.overhead_rate += (overhead_rate - self.overhead_rate) / 4.0;
            }
        }
    }

    pub fn record_trunk_round_trip(&mut self, round_trip: Duration) {
        self.estimator.observer.record_trunk_round_trip(round_trip);
    }

    /// A session that started behind a queue takes that queue for its minimum. Its `round_trip`,
    /// compared with the line's, shows that, and its samples are then ignored.
    pub fn record_headset_sample(&mut self, now: LocalTime, sample: Sample, round_trip: Duration) {
        self.headset_sampled_at = now;
        let valid_from = self.get_rebase_time().max(now - ROUND_TRIP_WINDOW);
        let max_excess =
            QUEUED_ROUND_TRIP_EXCESS.max(self.estimator.observer.get_assumed_jitter() * 2);
        if self.least_round_trip.is_some_and(|(least, _)| least > round_trip + max_excess) {
            self.estimator.limit_line(now);
        }
        self.least_round_trip.take_if(|(least, time)| round_trip <= *least || *time < valid_from);
        let (least, _) = *self.least_round_trip.get_or_insert((round_trip, now));
        // A new session's only round trip may have been delayed on its Wi-Fi.
        let step = if round_trip > least + max_excess { 2 } else { -1 };
        self.queued_session_score = self.queued_session_score.saturating_add_signed(step);
        if round_trip <= least + FRAME_DURATION / 2 {
            self.record_sample(now, sample);
        } else if step > 0 && self.queued_session_score > MAX_QUEUED_SESSION_SCORE {
            self.queued_session_score = 0;
            self.estimator.limit_line(now);
        }
    }

    pub fn record_sample(&mut self, now: LocalTime, sample: Sample) {
        let offered_rate = match self.get_level() {
            LineLevel::Clear => self.burst_rate,
            _ => self.bursts.get_offered_rate(SpeechClass::Ordinary),
        };
        let load = Load {
            admitted: self.burst_rate + self.overhead_rate,
            offered: offered_rate + self.overhead_rate,
        };
        if self.estimator.record_sample(now, sample, load) {
            self.bursts.shed_bursts(now, self.compute_budget(DRAIN_SHARE));
            (self.load_window, self.burst_rate) = ((now, 0), self.bursts.get_admitted_rate());
        } else if self.get_level() == LineLevel::Full && !self.estimator.is_congested() {
            self.resume_fitting_classes(now);
        }
        self.peak_level = self.peak_level.max(self.get_level());
    }

    /// Resumes each class of which all bursts fit. Resuming only some would cut them into pieces.
    fn resume_fitting_classes(&mut self, now: LocalTime) {
        let budget = self.compute_budget(MAX_SHARE);
        let class = budget.sheddable_class;
        if self.bursts.get_offered_rate(class) <= budget.admission_rate * RESUMPTION_SHARE {
            self.bursts.resume_bursts(class);
            match class {
                SpeechClass::SafetyCritical => {
                    self.estimator.sheddable_class = SpeechClass::Priority
                }
                SpeechClass::Priority => self.estimator.sheddable_class = SpeechClass::Ordinary,
                SpeechClass::Ordinary if self.estimator.is_unproved(now) => {}
                SpeechClass::Ordinary => self.estimator.stop_shedding(now),
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Lines(FxHashMap<LineId, Line>);

impl Lines {
    #[inline]
    pub fn use_line(&mut self, now: LocalTime, id: impl Into<LineId>) -> &mut Line {
        let line = self.0.entry(id.into()).or_default();
        line.last_frame_at = now;
        line
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_headsets(&self, site: SiteId) -> bool {
        self.0
            .get(&site.into())
            .is_some_and(|line| line.last_frame_at - line.headset_sampled_at < HEADSET_TIMEOUT)
    }

    /// `id` is `None` within this site.
    #[inline]
    pub fn get_level(&self, id: Option<impl Into<LineId>>) -> LineLevel {
        id.and_then(|id| self.0.get(&id.into())).map_or(LineLevel::Clear, Line::get_level)
    }

    /// Returns the site at the end of each line that was not clear since the previous call.
    pub fn take_levels(&mut self, now: LocalTime) -> Vec<(SiteId, LineLevel)> {
        self.0.retain(|_, line| now - line.last_frame_at < IDLE_TIMEOUT);
        let levels = self
            .0
            .iter_mut()
            .map(|(id, line)| (id.via.unwrap_or(id.site), std::mem::take(&mut line.peak_level)));
        levels.filter(|(_, level)| *level > LineLevel::Clear).collect()
    }

    /// Returns `None` for a line that has carried no speech lately.
    #[inline]
    pub fn find_line(&mut self, id: Option<impl Into<LineId>>) -> Option<&mut Line> {
        self.0.get_mut(&id?.into())
    }
}
