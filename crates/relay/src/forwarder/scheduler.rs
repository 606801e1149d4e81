//! Decides when each session's datagram leaves, and which is built next.
//!
//! A frame first waits for the listener's other frames, as long as its `HoldPlanner` allows.
//! The classes take turns, but a crew's frames do not wait for a large fan-out unless that is late.
//! Under overload, priority channels go first. Additional copies get only idle time.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;

use super::hold::FrameTiming;
use super::load::{LoadLevel, LoadTracker};
use super::pressure::{PressureController, Shedding};
use super::session::{Listener, Pending};
use super::session_timers::SessionTimers;
use crate::DropReason;

const MAX_SMALL_FAN_OUT: usize = 24;
const MAX_PENDING_RECORD_COUNT: usize = 48;
/// About as many frames as one datagram holds.
const MAX_HELD_RECORD_COUNT: usize = 8;
/// A session that waited this long for its turn indicates overload.
const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// Replaces it for ordinary speech on a busy worker, which would not survive the NACKs that follow.
const BUSY_OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(5);
/// On a saturated worker, other classes get one turn in this many. A listener sends NACKs until a datagram
/// tells it of the overload.
const ORDINARY_TURN_PERIOD: u32 = 3;
/// Long enough for the next frame of a stream.
const SHEDDING_HOLD_TIME: Duration = Duration::from_millis(24);
/// A large fan-out yields to small ones until it has waited this long.
const MAX_YIELD_DELAY: Duration = Duration::from_millis(2);
/// No further copy is queued while an earlier one has waited this long.
const MAX_COPY_QUEUE_DELAY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TrafficClass {
    /// Pongs, NACKs and end markers.
    Signalling,
    SmallPriority,
    LargePriority,
    Small,
    Large,
    Repair,
    /// Additional copies of a frame. A headset requests them when its round trip varies, so if they
    /// delayed other traffic they would sustain their own cause. See `journal/relay-feedback.md`.
    Copy,
}

impl TrafficClass {
    const ALL: [Self; 7] = [
        Self::Signalling,
        Self::SmallPriority,
        Self::LargePriority,
        Self::Small,
        Self::Large,
        Self::Repair,
        Self::Copy,
    ];
    /// The classes that are served first under overload.
    const URGENT_MASK: u8 = (1 << Self::Small as u8) - 1;
    const SMALL_MASK: u8 = Self::SmallPriority.get_mask() | Self::Small.get_mask();

    pub fn from_fan_out(listener_count: usize, is_priority: bool) -> Self {
        match (listener_count <= MAX_SMALL_FAN_OUT, is_priority) {
            (true, true) => Self::SmallPriority,
            (false, true) => Self::LargePriority,
            (true, false) => Self::Small,
            (false, false) => Self::Large,
        }
    }

    pub const fn get_mask(self) -> u8 {
        1 << self as u8
    }
}

#[derive(Default)]
pub(super) struct Scheduler {
    /// For each class, session indices with the time at which they were queued.
    queues: [VecDeque<(u32, LocalTime)>; TrafficClass::ALL.len()],
    non_empty_mask: u8,
    last_class_indices: [u32; 2],
    urgent_turn_count: u32,
    pub load: LoadTracker,
    pub pressure: PressureController,
    hold_timers: SessionTimers,
    keep_alive_timers: SessionTimers,
}

impl Scheduler {
    /// Like `push_record`, for a frame that may wait to share its datagram.
    #[inline]
    pub fn push_frame(
        &mut self,
        now: LocalTime,
        class: TrafficClass,
        (index, listener): (u32, &mut Listener),
        record: Pending,
        timing: &FrameTiming,
    ) -> Result<(), DropReason> {
        let held_until = listener.hold.map(|(until, _)| until);
        let mut until = listener.hold_planner.plan_hold(now, timing, held_until);
        if self.get_shedding(now, listener) == Shedding::Datagrams {
            until = until.max(held_until.or(Some(now + SHEDDING_HOLD_TIME)));
        }
        match until {
            Some(until) if listener.pending.len() < MAX_HELD_RECORD_COUNT => {
                listener.pending.push(record);
                let class = listener.hold.map_or(class, |(_, held_class)| held_class.min(class));
                listener.hold = Some((until, class));
                self.hold_timers.set_deadline(index, Some(until));
                Ok(())
            }
            _ => self.push_record(now, class, (index, listener), record),
        }
    }

    /// Records that a datagram with all of the session's records is being built.
    #[inline]
    pub fn record_departure(&mut self, now: LocalTime, index: u32, listener: &mut Listener) {
        if listener.hold.take().is_some() {
            self.hold_timers.set_deadline(index, None);
        }
        if listener.keep_alive_millis > 0 {
            let due_at = now + Duration::from_millis(listener.keep_alive_millis.into());
            self.keep_alive_timers.set_deadline(index, Some(due_at));
        }
    }

    pub fn get_next_deadline(&self) -> Option<LocalTime> {
        let timers = [&self.hold_timers, &self.keep_alive_timers];
        timers.into_iter().filter_map(SessionTimers::get_next_deadline).min()
    }

    /// Queues the sessions whose hold has ended, or whose keep-alive is due.
    pub fn handle_timeout(&mut self, now: LocalTime, listeners: &mut [Listener]) {
        while let Some(index) = self.hold_timers.pop_due(now) {
            let listener = &mut listeners[index as usize];
            if let Some((_, class)) = listener.hold {
                self.push_session(now, class, (index, listener));
            }
        }
        while let Some(index) = self.keep_alive_timers.pop_due(now) {
            let listener = &mut listeners[index as usize];
            if listener.keep_alive_millis > 0 {
                listener.pending.push(Pending::KeepAlive(0));
                self.push_session(now, TrafficClass::Repair, (index, listener));
            }
        }
    }

    #[inline]
    pub fn push_record(
        &mut self,
        now: LocalTime,
        class: TrafficClass,
        (index, listener): (u32, &mut Listener),
        record: Pending,
    ) -> Result<(), DropReason> {
        // Other classes leave a quarter of the capacity to the urgent ones.
        let is_urgent = class.get_mask() & TrafficClass::URGENT_MASK != 0;
        if listener.pending.len() >= MAX_PENDING_RECORD_COUNT / 4 * if is_urgent { 4 } else { 3 } {
            return Err(DropReason::QueueFull);
        }
        listener.pending.push(record);
        self.push_session(now, class, (index, listener));
        Ok(())
    }

    #[inline]
    pub fn push_session(
        &mut self,
        now: LocalTime,
        class: TrafficClass,
        (index, listener): (u32, &mut Listener),
    ) {
        // The NACKs, repairs and pongs that serve priority speech must not wait behind everyone's.
        let is_promoted = now < listener.priority_speech_until
            && match class {
                TrafficClass::Signalling | TrafficClass::Repair => true,
                TrafficClass::Copy => self.load.get_level(now) == LoadLevel::Overloaded,
                _ => false,
            };
        let class = if is_promoted { TrafficClass::SmallPriority } else { class };
        if listener.queue_mask & class.get_mask() == 0 {
            listener.queue_mask |= class.get_mask();
            self.non_empty_mask |= class.get_mask();
            self.queues[class as usize].push_back((index, now));
        }
    }

    /// The caller clears the class's bit in the session's `queue_mask`.
    pub fn pop_session(&mut self, now: LocalTime) -> Option<(u32, TrafficClass)> {
        let mut is_ordinary_turn = false;
        let eligible = match self.non_empty_mask & !TrafficClass::Copy.get_mask() {
            0 => self.non_empty_mask,
            mask if self.has_urgent_backlog(now) => {
                self.urgent_turn_count = (self.urgent_turn_count + 1) % ORDINARY_TURN_PERIOD;
                let others = mask & !TrafficClass::URGENT_MASK;
                is_ordinary_turn =
                    self.urgent_turn_count == 0 && others != 0 && self.is_saturated();
                if is_ordinary_turn { others } else { mask & TrafficClass::URGENT_MASK }
            }
            mask if mask & TrafficClass::SMALL_MASK != 0
                && self.get_queue_delay(now, TrafficClass::Large) < MAX_YIELD_DELAY =>
            {
                mask & !TrafficClass::Large.get_mask()
            }
            mask => mask,
        };
        // With one position for all turns, only the first ordinary class would get any.
        let last_class_index = &mut self.last_class_indices[usize::from(is_ordinary_turn)];
        let later = eligible & (!1 << *last_class_index);
        let class_index = if later != 0 { later } else { eligible }.trailing_zeros();
        let class = *TrafficClass::ALL.get(class_index as usize)?;
        *last_class_index = class_index;

        let queue = &mut self.queues[class as usize];
        let (index, queued_at) = queue.pop_front()?;
        if queue.is_empty() {
            self.non_empty_mask &= !class.get_mask();
        }
        let is_ordinary_speech = matches!(class, TrafficClass::Small | TrafficClass::Large);
        let max_delay = match is_ordinary_speech && self.pressure.exceeds(Shedding::None) {
            true => BUSY_OVERLOAD_QUEUE_DELAY,
            false => OVERLOAD_QUEUE_DELAY,
        };
        if now > queued_at + max_delay {
            let level = match class {
                TrafficClass::Copy => LoadLevel::Busy,
                TrafficClass::SmallPriority | TrafficClass::LargePriority => LoadLevel::Critical,
                _ => LoadLevel::Overloaded,
            };
            self.load.raise_level(now, level);
        }
        Some((index, class))
    }

    /// Excludes `stall`, in which the worker did not run, from each queue's delay.
    pub fn discount_stall(&mut self, stall: Duration) {
        self.queues.iter_mut().flatten().for_each(|(_, queued_at)| *queued_at += stall);
    }

    pub fn is_empty(&self) -> bool {
        self.non_empty_mask == 0
    }

    /// Yields the first `count` sessions of each queue.
    pub fn iter_next_sessions(&self, count: usize) -> impl Iterator<Item = u32> {
        self.queues.iter().flat_map(move |queue| queue.iter().take(count)).map(|(index, _)| *index)
    }

    #[inline]
    pub fn get_load_level(&self, now: LocalTime) -> LoadLevel {
        // Copies get only idle time, so their queue may never be served.
        let is_busy = self.get_queue_delay(now, TrafficClass::Copy) > MAX_COPY_QUEUE_DELAY
            || self.pressure.get_shedding(now.as_micros() as u32) >= Shedding::Copies;
        self.load.get_level(now).max(if is_busy { LoadLevel::Busy } else { LoadLevel::Normal })
    }

    #[inline]
    pub fn permits_repair(&self, now: LocalTime, listener: &Listener) -> bool {
        self.load.get_level(now).permits_repair(now < listener.priority_speech_until)
            && self.get_shedding(now, listener) < Shedding::Datagrams
    }

    /// Returns whether the worker batches frames for lack of CPU time.
    pub fn is_saturated(&self) -> bool {
        self.pressure.exceeds(Shedding::Copies)
    }

    #[inline]
    pub fn get_shedding(&self, now: LocalTime, listener: &Listener) -> Shedding {
        match self.is_saturated() && now >= listener.priority_speech_until {
            true => self.pressure.get_shedding(listener.user.0),
            false => Shedding::None,
        }
    }

    fn get_queue_delay(&self, now: LocalTime, class: TrafficClass) -> Duration {
        self.queues[class as usize]
            .front()
            .map_or(Duration::ZERO, |(_, queued_at)| now - *queued_at)
    }

    fn has_urgent_backlog(&self, now: LocalTime) -> bool {
        self.non_empty_mask & TrafficClass::URGENT_MASK != 0
            && (self.is_overloaded(now) || self.is_saturated())
    }

    pub fn is_overloaded(&self, now: LocalTime) -> bool {
        self.load.get_level(now) >= LoadLevel::Overloaded
    }
}
