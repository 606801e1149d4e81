//! A standby does the work of a primary that has stalled, with no change of roles. It logs what it
//! leaves to the primary, and repeats what that relay cannot have done. See `journal/hedging.md`.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::datagram::{Delivery, FRAME_DURATION, FrameId};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;

use super::Forwarder;
use super::cache::FrameHandle;
use super::failure_detector::MIN_FAILURE_SILENCE;
use super::load::LoadLevel;
use super::partners::PartnerIndex;
use super::scheduler::{Scheduler, TrafficClass};
use super::session::{Listener, Pending};
use crate::worker::{Condition, StoredFrame, TRUNK_WORKER, Transfer};
use crate::{Counter, DropReason};

/// Covers the time until `Condition::Silent`.
const LOG_DURATION: Duration = Duration::from_millis(36);
/// The primary may get a frame this much later than the standby.
const ARRIVAL_SKEW: Duration = Duration::from_millis(2);

struct Entry<T> {
    session_index: u32,
    content: T,
    /// When the other relay handles `content` at the latest.
    due_at: LocalTime,
}

#[derive(Default)]
pub(super) struct StandbyLog {
    frames: VecDeque<Entry<FrameHandle>>,
    /// The next frame of each talker whose previous one came through its other relay.
    talkers: VecDeque<Entry<FrameId>>,
}

impl StandbyLog {
    #[inline]
    pub fn push_frame(&mut self, session_index: u32, handle: FrameHandle, due_at: LocalTime) {
        self.frames.push_back(Entry { session_index, content: handle, due_at });
    }

    fn push_talker(&mut self, now: LocalTime, session_index: u32, id: FrameId) {
        self.talkers.push_back(Entry { session_index, content: id, due_at: now + FRAME_DURATION });
    }

    #[inline]
    pub fn remove_old_records(&mut self, now: LocalTime) {
        remove_old_entries(&mut self.frames, now);
        remove_old_entries(&mut self.talkers, now);
    }
}

#[inline]
fn remove_old_entries<T>(entries: &mut VecDeque<Entry<T>>, now: LocalTime) {
    while entries.pop_front_if(|entry| entry.due_at + LOG_DURATION < now).is_some() {}
}

/// Decides which listeners a standby serves.
#[derive(Default)]
pub(super) struct CoverPolicy {
    shed_until: LocalTime,
    /// The trunk worker has yet to learn of `shed_until`.
    needs_report: bool,
}

impl CoverPolicy {
    /// `condition` is that of the primary of `listener`. A short stall does not justify the
    /// duplicates where CPU time or a line's capacity is scarce.
    #[inline]
    pub fn should_cover(
        &mut self,
        now: LocalTime,
        condition: Condition,
        listener: &Listener,
        scheduler: &Scheduler,
    ) -> bool {
        if condition != Condition::Stalled || listener.remote_site.is_some() {
            return condition > Condition::Stalled;
        }
        let has_capacity = scheduler.get_load_level(now) == LoadLevel::Normal
            || now < listener.priority_speech_until && scheduler.permits_repair(now, listener);
        if !has_capacity && self.shed_until < now + MIN_FAILURE_SILENCE {
            self.record_shedding(now);
        }
        has_capacity
    }

    /// Keeps `has_shed` true until the current stall has ended, or counts as a failure.
    pub fn record_shedding(&mut self, now: LocalTime) {
        (self.shed_until, self.needs_report) = (now + MIN_FAILURE_SILENCE * 2, true);
    }

    /// See `Heartbeat::has_shed_cover`.
    pub fn has_shed(&self, now: LocalTime) -> bool {
        now < self.shed_until
    }
}

impl Forwarder {
    #[inline]
    pub(super) fn report_shed_cover(&mut self, now: LocalTime) {
        if !std::mem::take(&mut self.cover_policy.needs_report) {
            return;
        }
        if self.worker_index == TRUNK_WORKER {
            self.trunks
                .queue_heartbeats(now, |trunk| trunk.get_peer_condition() == Condition::Stalled);
        } else {
            self.transfers.push_back((TRUNK_WORKER, Transfer::CoverShed));
        }
    }

    /// Prepares to request the successor of `frame` from its talker, who has the session `index`, in
    /// case the talker's other relay fails to pass it on.
    pub(super) fn await_next_frame(
        &mut self,
        now: LocalTime,
        index: u32,
        frame: &StoredFrame,
        is_from_mesh: bool,
    ) {
        let Some((session, listener)) = self.table.get_mut(index) else { return };
        let Some(partner) = listener.partner.filter(|_| !listener.is_primary || is_from_mesh)
        else {
            return;
        };
        let (stamp, condition) = (&frame.stamp, self.partners.check_condition(now, partner));
        self.nack_timers.expect_successor((index, session), stamp, frame.capture);
        // The first frame of a burst goes to both relays.
        let uses_partner = is_from_mesh || stamp.burst_index == 0;
        if !uses_partner || stamp.is_last || !session.policy.has_single_copy {
            return;
        }
        let id = FrameId { sequence: stamp.sequence.wrapping_add(1), ..stamp.get_id() };
        if matches!(condition, Condition::Stalled | Condition::Silent) {
            let result = redirect_talker(now, (index, listener), id, &mut self.scheduler);
            self.counters.count_error(result);
        } else {
            self.standby_log.push_talker(now, index, id);
        }
    }

    /// Drops the queued frames that `standby` has sent during this relay's stall, which began after
    /// `since`. They would only add a burst to the access point's queue.
    pub(super) fn drop_covered_frames(&mut self, standby: NodeId, since: LocalTime) {
        let partner = self.partners.find_index(standby);
        for listener in &mut self.table.listeners {
            // Only a link with loss and spare airtime requests copies of a burst's start.
            let needs_copies = listener.start_frame_count > 0;
            if listener.partner != partner || listener.remote_site.is_some() || needs_copies {
                continue;
            }
            let held_until = listener.hold.map(|(until, _)| until);
            listener.pending.retain(|record| {
                let Pending::Frame(handle, Delivery::First) = *record else { return true };
                // The standby lacks this relay's own input since then, and takes a frame that only
                // waited for its turn as sent.
                let is_covered = self.cache.get_entry(handle).is_some_and(|entry| {
                    if entry.received_at > since {
                        entry.mesh_source.is_some()
                    } else {
                        held_until.is_some_and(|until| until >= since)
                    }
                });
                if is_covered {
                    self.counters.count_drop(DropReason::Duplicate);
                }
                !is_covered
            });
        }
    }

    /// Redirects the talkers of `partner`, and sends the logged frames that it had yet to send at
    /// `silent_since`.
    pub(super) fn cover_stall(
        &mut self,
        now: LocalTime,
        (partner, condition): (PartnerIndex, Condition),
        silent_since: LocalTime,
    ) {
        let Self { standby_log, cover_policy, table, scheduler, counters, cache, .. } = self;
        standby_log.talkers.retain(|&Entry { session_index: index, content: id, .. }| {
            let Some((_, listener)) = table.get_mut(index) else { return false };
            let is_covered = listener.partner == Some(partner) && cache.find_cached(id).is_none();
            if is_covered {
                counters.count_error(redirect_talker(now, (index, listener), id, scheduler));
            }
            !is_covered
        });
        standby_log.frames.retain(|&Entry { session_index: index, content: handle, due_at }| {
            let listener = &mut table.listeners[index as usize];
            let is_covered = due_at + ARRIVAL_SKEW >= silent_since
                && (listener.partner, listener.is_primary) == (Some(partner), false)
                && cover_policy.should_cover(now, condition, listener, scheduler);
            if is_covered {
                let (class, record) =
                    (TrafficClass::Repair, Pending::Frame(handle, Delivery::Takeover));
                counters.increment(Counter::HedgedFrames);
                counters.count_error(scheduler.push_record(now, class, (index, listener), record));
            }
            !is_covered
        });
    }
}

/// Asks a talker to send the frames from `id` on to this relay.
pub(super) fn redirect_talker(
    now: LocalTime,
    (index, listener): (u32, &mut Listener),
    id: FrameId,
    scheduler: &mut Scheduler,
) -> Result<(), DropReason> {
    let record = Pending::Redirect(id);
    if listener.pending.contains(&record) {
        return Ok(());
    }
    scheduler.push_record(now, TrafficClass::Signalling, (index, listener), record)
}
