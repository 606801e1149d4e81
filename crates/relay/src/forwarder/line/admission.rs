//! Chooses the bursts that a full line carries. A burst crosses whole or not at all, unless a more
//! important one needs its share or the capacity falls.

use std::cmp::Reverse;
use std::time::Duration;

use quayvox_protocol::datagram::{FRAME_DURATION, Stamp, StreamId, get_sequence_distance};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, UserId};
use rustc_hash::FxHashMap;

use crate::worker::SpeechClass;

/// A burst with no frame for this long has ended.
const BURST_TIMEOUT: Duration = Duration::from_millis(300);
/// A shed burst that lasts this long, as an open microphone's does, competes like a new one.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The time constant of a burst's rate, in frames.
const RATE_WINDOW: f32 = 16.0;
/// Further emergencies compete as ordinary speech, so that hundreds cannot displace an all-call.
const MAX_PRIORITY_EMERGENCY_COUNT: usize = 4;

/// One copy of a stream on a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(in crate::forwarder) enum Recipient {
    Site,
    /// A relay of this site, behind a detour.
    MeshPeer(NodeId),
    /// A large fan-out is admitted in groups of listeners.
    ListenerGroup(u16),
}

type BurstKey = (UserId, StreamId, Recipient);

struct Burst {
    class: SpeechClass,
    is_emergency: bool,
    /// In bytes per second; 0 once the burst has ended.
    rate: f32,
    is_admitted: bool,
    decided_at: LocalTime,
    last_frame_at: LocalTime,
    sequence: u32,
}

/// The rates, in bytes per second, up to which a burst is admitted, and above which one is shed.
#[derive(Clone, Copy)]
pub(super) struct Budget {
    pub admission_rate: f32,
    pub max_rate: f32,
    /// More important bursts are always admitted.
    pub sheddable_class: SpeechClass,
}

#[derive(Default)]
pub(super) struct BurstTable {
    bursts: FxHashMap<BurstKey, Burst>,
}

impl BurstTable {
    /// Returns whether to send the frame with `stamp`, which takes `size` bytes of the line.
    #[inline]
    pub fn admit_frame(
        &mut self,
        now: LocalTime,
        (stamp, recipient): (&Stamp, Recipient),
        mut class: SpeechClass,
        size: usize,
        budget: Option<Budget>,
    ) -> bool {
        let key = (stamp.route.talker, stamp.stream, recipient);
        let rate = size as f32 / FRAME_DURATION.as_secs_f32();
        if let Some(burst) = self.bursts.get_mut(&key) {
            let advance = get_sequence_distance(stamp.sequence, burst.sequence);
            if advance <= 0 {
                return burst.is_admitted;
            }
            let is_same_burst = advance <= i32::from(stamp.burst_index);
            if is_same_burst && (burst.is_admitted || now - burst.decided_at < RETRY_INTERVAL) {
                (burst.sequence, burst.last_frame_at) = (stamp.sequence, now);
                let mean_rate = burst.rate + (rate - burst.rate) / RATE_WINDOW;
                burst.rate = if stamp.is_last { 0.0 } else { mean_rate };
                return burst.is_admitted;
            }
            burst.is_admitted = false;
        }
        // A dispatcher's reply keeps its class.
        let is_emergency = stamp.route.channel.get_alert_sender() == Some(stamp.route.talker);
        if is_emergency {
            let others = self.bursts.iter().filter(|(other, burst)| {
                **other != key && burst.is_emergency && burst.class == class && burst.rate > 0.0
            });
            if others.count() >= MAX_PRIORITY_EMERGENCY_COUNT {
                class = SpeechClass::Ordinary;
            }
        }
        // A group's rate is a large part of a budget, so rounding down would leave the line idle.
        let required_rate =
            if matches!(recipient, Recipient::ListenerGroup(_)) { rate / 2.0 } else { rate };
        let is_admitted = budget.is_none_or(|budget| {
            let competing_rate = self.sum_rates(|burst| burst.is_admitted && burst.class >= class);
            class > budget.sheddable_class
                || competing_rate + required_rate <= budget.admission_rate
                || competing_rate == 0.0
        });
        let (decided_at, last_frame_at, sequence) = (now, now, stamp.sequence);
        self.bursts.insert(
            key,
            Burst { class, is_emergency, rate, is_admitted, decided_at, last_frame_at, sequence },
        );
        if let Some(budget) = budget.filter(|_| is_admitted) {
            self.shed_bursts(now, budget);
        }
        self.is_admitted(stamp, recipient)
    }

    /// A burst that this relay does not carry counts as admitted.
    pub fn is_admitted(&self, stamp: &Stamp, recipient: Recipient) -> bool {
        let key = (stamp.route.talker, stamp.stream, recipient);
        self.bursts.get(&key).is_none_or(|burst| burst.is_admitted)
    }

    /// Sheds down to `budget.max_rate`: the least important bursts first, and of those the newest.
    /// One burst always remains.
    pub fn shed_bursts(&mut self, now: LocalTime, budget: Budget) {
        let mut rate = self.get_admitted_rate();
        while rate > budget.max_rate {
            let candidates = self.bursts.iter_mut().filter(|(_, burst)| {
                burst.is_admitted && burst.rate > 0.0 && burst.class <= budget.sheddable_class
            });
            let newest = candidates
                .min_by_key(|(key, burst)| (burst.class, Reverse((burst.decided_at, **key))));
            let Some((_, burst)) = newest.filter(|(_, burst)| rate > burst.rate + 1.0) else {
                return;
            };
            (burst.is_admitted, burst.decided_at) = (false, now);
            rate -= burst.rate;
        }
    }

    /// Resumes the shed bursts of `min_class` and of more important classes.
    pub fn resume_bursts(&mut self, min_class: SpeechClass) {
        self.bursts.values_mut().for_each(|burst| burst.is_admitted |= burst.class >= min_class);
    }

    pub fn remove_ended_bursts(&mut self, now: LocalTime) {
        self.bursts.retain(|_, burst| now - burst.last_frame_at < BURST_TIMEOUT);
    }

    pub fn get_admitted_rate(&self) -> f32 {
        self.sum_rates(|burst| burst.is_admitted)
    }

    /// Returns the rate of all bursts of `min_class` and of more important classes.
    pub fn get_offered_rate(&self, min_class: SpeechClass) -> f32 {
        self.sum_rates(|burst| burst.class >= min_class)
    }

    fn sum_rates(&self, is_included: impl Fn(&Burst) -> bool) -> f32 {
        self.bursts.values().filter(|burst| is_included(burst)).map(|burst| burst.rate).sum()
    }
}
