//! Tells the headsets of dormant sessions that their primary and standby have both fallen silent.
//! An idle headset would notice that only at its next ping. See `journal/dormant-sessions.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::datagram::{Ping, SessionMode};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Forwarder;
use super::failure_detector::KEEP_ALIVE_INTERVAL;
use super::scheduler::TrafficClass;
use super::session::Pending;
use super::session_timers::SessionTimers;
use crate::slots::compute_next_slot;
use crate::worker::{INGRESS_COUNT, LineLevel, TRUNK_WORKER, Transfer};

/// A watched relay is silent after this long with no datagram, which allows for one lost keep-alive.
const SILENCE_TIMEOUT: Duration = KEEP_ALIVE_INTERVAL.saturating_mul(3);
/// Replaces it for `STALL_MEMORY` after a relay has returned from a short silence. Otherwise each
/// stall of a site's only relay would send the site to another.
const STALL_TIMEOUT: Duration = Duration::from_millis(160);
const STALL_MEMORY: Duration = Duration::from_secs(60);
/// Only a silence that follows this long without one counts. Otherwise its cause is more likely a
/// congested line, or a peer that sends no keep-alives.
const MIN_STEADY_DURATION: Duration = Duration::from_millis(500);
/// How long a watch lasts unless a sweep renews it.
const WATCH_LEASE: Duration = Duration::from_secs(1);
/// By then, other sites have replaced their ingresses.
const FRAME_REQUEST_DURATION: Duration = Duration::from_secs(1);
/// A notice is repeated until the headset pings, in the headset's slot of this period.
const NOTICE_PERIOD: Duration = Duration::from_millis(20);
const MAX_NOTICE_COUNT: u8 = 8;
/// The last notices follow this pause, in which the headsets that have moved would show a slow line.
/// They end the wait of any headset that has mistaken its own delay for the line's.
const LATE_NOTICE_COUNT: u8 = 3;
const LATE_NOTICE_DELAY: Duration = Duration::from_millis(280);
/// The second notice to another site is padded to about what a headset gets in 60 ms, so that the rise
/// in delay shows whether the line can carry that headset. The first ones cross an empty line.
const LINE_TEST_SIZE: u8 = 250;

struct DormantSession {
    /// The primary and the standby that its latest ping named.
    relays: SmallVec<[NodeId; 2]>,
    remaining_notice_count: u8,
    /// When the first notice after the relays' failure was due.
    first_notice_at: Option<LocalTime>,
}

impl DormantSession {
    /// A limited line carries only the notices that directly follow the failure.
    fn has_due_notice(&self, is_line_limited: bool) -> bool {
        let is_early =
            self.first_notice_at.is_some() && self.remaining_notice_count > LATE_NOTICE_COUNT;
        self.remaining_notice_count > 0 && (is_early || !is_line_limited)
    }
}

struct Watch {
    expires_at: LocalTime,
    /// The start of the watch, or the latest time at which the relay was silent.
    steady_since: LocalTime,
    /// The last datagram before a silence of `SILENCE_TIMEOUT` that may still be running.
    paused_at: Option<LocalTime>,
    /// Until then, `STALL_TIMEOUT` applies.
    stalls_until: LocalTime,
}

impl Watch {
    /// Returns when to check a relay that was last heard at `received_at`; `None` if it is silent.
    fn find_deadline(&mut self, now: LocalTime, received_at: LocalTime) -> Option<LocalTime> {
        if let Some(paused_at) = self.paused_at.take_if(|time| *time < received_at)
            && received_at - paused_at < STALL_TIMEOUT + SILENCE_TIMEOUT
        {
            self.stalls_until = now + STALL_MEMORY;
        }
        if now < received_at + SILENCE_TIMEOUT {
            return Some(received_at + SILENCE_TIMEOUT);
        }
        self.paused_at = Some(received_at);
        let deadline = received_at + STALL_TIMEOUT;
        (now < deadline.min(self.stalls_until)).then_some(deadline.min(now + KEEP_ALIVE_INTERVAL))
    }
}

#[derive(Default)]
pub(super) struct DormantTable {
    sessions: FxHashMap<u32, DormantSession>,
    /// How many of `sessions` name each relay.
    relay_counts: BTreeMap<NodeId, usize>,
    silent_relays: BTreeSet<NodeId>,
    notice_timers: SessionTimers,
    /// Those of all forwarders. Only the trunk worker has any.
    watches: BTreeMap<NodeId, Watch>,
    check_at: Option<LocalTime>,
    /// See `Heartbeat::requests_frames`.
    pub requests_frames_until: LocalTime,
}

impl DormantTable {
    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty() && self.watches.is_empty()
    }

    pub fn adopt_ping(&mut self, now: LocalTime, index: u32, ping: &Ping, own_node: NodeId) {
        self.remove_session(index);
        if ping.mode != SessionMode::Active {
            let relays = [ping.primary].into_iter().chain(ping.standby);
            self.insert_session(index, relays.filter(|node| *node != own_node).collect());
        }
        // The pong is the first notice, and may be lost.
        if self.has_lost_relays(index)
            && let Some(session) = self.sessions.get_mut(&index)
        {
            session.remaining_notice_count = MAX_NOTICE_COUNT - 1;
            self.notice_timers.set_deadline(index, Some(now + NOTICE_PERIOD));
        }
    }

    /// Returns whether the datagram of `sent_at` was the first notice to the session with `index`.
    pub fn is_first_notice(&self, index: u32, sent_at: LocalTime) -> bool {
        let due_at = self.sessions.get(&index).and_then(|session| session.first_notice_at);
        due_at.is_some_and(|time| (time..time + NOTICE_PERIOD).contains(&sent_at))
    }

    pub fn insert_session(&mut self, index: u32, relays: SmallVec<[NodeId; 2]>) {
        relays.iter().for_each(|node| *self.relay_counts.entry(*node).or_default() += 1);
        self.sessions.insert(
            index,
            DormantSession { relays, remaining_notice_count: 0, first_notice_at: None },
        );
    }

    pub fn remove_session(&mut self, index: u32) {
        for node in self.sessions.remove(&index).into_iter().flat_map(|session| session.relays) {
            *self.relay_counts.entry(node).or_default() -= 1;
            self.relay_counts.retain(|_, count| *count > 0);
        }
    }

    /// Returns whether the session with `index` is not active, and all relays that it names are silent.
    pub fn has_lost_relays(&self, index: u32) -> bool {
        self.sessions.get(&index).is_some_and(|DormantSession { relays, .. }| {
            !relays.is_empty() && relays.iter().all(|node| self.silent_relays.contains(node))
        })
    }

    pub fn get_next_deadline(&self) -> Option<LocalTime> {
        self.notice_timers.get_next_deadline().into_iter().chain(self.check_at).min()
    }

    /// Call it after a stall of this process, during which any relay seems silent.
    pub fn restart_watches(&mut self, now: LocalTime) {
        self.check_at = self.check_at.map(|_| now + KEEP_ALIVE_INTERVAL);
    }
}

impl Forwarder {
    /// Call it at each sweep.
    pub(super) fn renew_watches(&mut self, now: LocalTime) {
        let nodes = self.dormant.relay_counts.keys().copied();
        // A headset can name any id.
        let nodes = nodes.filter(|node| self.snapshot.topology.nodes.contains_key(node));
        for node in SmallVec::<[_; 8]>::from_iter(nodes) {
            if self.worker_index == TRUNK_WORKER {
                self.watch_relay(now, node);
            } else {
                self.transfers.push_back((TRUNK_WORKER, Transfer::WatchRelay(node)));
            }
        }
    }

    pub(super) fn watch_relay(&mut self, now: LocalTime, node: NodeId) {
        let expires_at = now + WATCH_LEASE;
        let watch = Watch { expires_at, steady_since: now, paused_at: None, stalls_until: now };
        self.dormant.watches.entry(node).or_insert(watch).expires_at = expires_at;
        self.dormant.check_at.get_or_insert(now + SILENCE_TIMEOUT);
        for index in self.find_watched_trunks(node) {
            let detector = &mut self.trunks.trunks[index].detector;
            if std::mem::replace(&mut detector.watched_until, expires_at) <= now {
                self.trunks.queue_heartbeat(now, index);
            }
        }
    }

    /// Returns the trunk to `node`, or else those to its site.
    fn find_watched_trunks(&self, node: NodeId) -> SmallVec<[usize; 4]> {
        if let Some(index) = self.trunks.find_index(node) {
            return [index].into_iter().collect();
        }
        let site = self.snapshot.topology.nodes.get(&node).map(|node| node.site);
        let trunks = self.trunks.trunks.iter();
        let at_site = trunks.filter(|(_, trunk)| site.is_some() && trunk.remote_site == site);
        at_site.map(|(index, _)| index).collect()
    }

    /// Returns whether watched relays of two sites have just fallen silent, and all others too. The
    /// fault is then more likely this relay's.
    fn is_cut_off(&self, now: LocalTime, watches: &BTreeMap<NodeId, Watch>) -> bool {
        let indices = watches.keys().filter_map(|node| self.trunks.find_index(*node));
        let trunks = indices.map(|index| &self.trunks.trunks[index]);
        let recent = trunks.filter(|trunk| trunk.detector.get_silence(now) < MIN_STEADY_DURATION);
        let first_site = recent.clone().next().map(|trunk| trunk.remote_site);
        recent.clone().any(|trunk| Some(trunk.remote_site) != first_site)
            && recent.clone().all(|trunk| trunk.detector.get_silence(now) > KEEP_ALIVE_INTERVAL * 2)
    }

    /// Publishes each change of a watched relay's silence.
    pub(super) fn check_watches(&mut self, now: LocalTime) {
        let mut watches = std::mem::take(&mut self.dormant.watches);
        let mut check_at = now + SILENCE_TIMEOUT;
        let is_cut_off = self.is_cut_off(now, &watches);
        watches.retain(|&node, watch| {
            let indices = self.find_watched_trunks(node);
            let trunks = indices.iter().map(|index| &self.trunks.trunks[*index]);
            // The peer then sends no keep-alives, and the notices would fill the line.
            let is_line_limited = trunks.clone().any(|trunk| trunk.heartbeat.requests_feedback);
            let detectors = trunks.map(|trunk| &trunk.detector);
            let receiving = detectors.filter(|detector| detector.is_receiving());
            let received_at = receiving.map(|detector| detector.last_received).max();
            let deadline = received_at.and_then(|time| watch.find_deadline(now, time));
            check_at = check_at.min(deadline.unwrap_or(check_at));
            let was_silent = self.dormant.silent_relays.contains(&node);
            let is_kept = now < watch.expires_at;
            let is_silent = deadline.is_none() && {
                let steady_since = std::mem::replace(&mut watch.steady_since, now);
                is_kept
                    && !is_line_limited
                    && (was_silent || now - steady_since >= MIN_STEADY_DURATION && !is_cut_off)
            };
            if is_silent != was_silent {
                self.set_relay_silence(now, node, is_silent);
                self.broadcast_transfer(Transfer::RelaySilence { node, is_silent });
            }
            is_kept
        });
        self.dormant.check_at = (!watches.is_empty()).then_some(check_at);
        self.dormant.watches = watches;
    }

    pub(super) fn set_relay_silence(&mut self, now: LocalTime, node: NodeId, is_silent: bool) {
        let DormantTable { sessions, silent_relays, notice_timers, requests_frames_until, .. } =
            &mut self.dormant;
        if !is_silent {
            silent_relays.remove(&node);
            return;
        }
        silent_relays.insert(node);
        let is_local = |node: &&NodeId| {
            self.snapshot
                .topology
                .nodes
                .get(node)
                .is_some_and(|relay| Some(relay.site) == self.site)
        };
        if is_local(&&node) && silent_relays.iter().filter(is_local).count() >= INGRESS_COUNT {
            *requests_frames_until = now + FRAME_REQUEST_DURATION;
            self.trunks.queue_heartbeats(now, |trunk| trunk.remote_site.is_some());
        }
        for (&index, session) in sessions {
            let relays = &session.relays;
            if relays.contains(&node) && relays.iter().all(|node| silent_relays.contains(node)) {
                session.remaining_notice_count = MAX_NOTICE_COUNT;
                let user = self.table.listeners[index as usize].user;
                session.first_notice_at = Some(compute_next_slot(now, user, NOTICE_PERIOD));
                notice_timers.set_deadline(index, session.first_notice_at);
            }
        }
    }

    pub(super) fn process_dormant_timers(&mut self, now: LocalTime) {
        if self.dormant.check_at.is_some_and(|time| time <= now) {
            self.check_watches(now);
        }
        while let Some(index) = self.dormant.notice_timers.pop_due(now) {
            let has_lost_relays = self.dormant.has_lost_relays(index);
            let site = self.table.listeners[index as usize].remote_site;
            let is_line_limited = self.lines.get_level(site) > LineLevel::Clear;
            if let Some(session) = self.dormant.sessions.get_mut(&index)
                && has_lost_relays
                && session.has_due_notice(is_line_limited)
            {
                let is_second = session.remaining_notice_count == MAX_NOTICE_COUNT - 1;
                session.remaining_notice_count -= 1;
                let is_pause = session.remaining_notice_count == LATE_NOTICE_COUNT;
                let delay = if is_pause { LATE_NOTICE_DELAY } else { NOTICE_PERIOD };
                self.dormant.notice_timers.set_deadline(index, Some(now + delay));
                // The datagram's warning is the notice.
                let listener = (index, &mut self.table.listeners[index as usize]);
                let size =
                    if is_second && listener.1.remote_site.is_some() { LINE_TEST_SIZE } else { 0 };
                let (class, record) = (TrafficClass::Signalling, Pending::KeepAlive(size));
                self.counters.count_error(self.scheduler.push_record(now, class, listener, record));
            }
        }
    }
}
