//! Detects and reports silent headsets, failed peers, and this relay's own isolation.

use std::time::Duration;

use quayvox_protocol::access::{DORMANT_SESSION_TIMEOUT, PRESENCE_TIMEOUT, SESSION_TIMEOUT};
use quayvox_protocol::datagram::{FRAME_DURATION, REDIRECTED_FRAME_COUNT, SessionMode};
use quayvox_protocol::distribution::STATUS_INTERVAL;
use quayvox_protocol::machine::Timed;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;

use super::Forwarder;
use super::failure_detector::MESH_FAST_INTERVAL;
use super::stall_monitor::StallMonitor;
use super::trunk::Trunk;
use crate::Counter;
use crate::worker::{
    Condition, Observation, PeerHealth, TRUNK_WORKER, Transfer, TrunkState, WorkerTraffic,
};

const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
const TALK_TIMEOUT: Duration = Duration::from_millis(150);
/// A timer this late means that this process did not run, so its peers' silence proves nothing.
const STALL_THRESHOLD: Duration = MESH_FAST_INTERVAL;
/// The longest that the input of a stall may take to handle, before it shows an overload.
const MAX_CATCH_UP_TIME: Duration = Duration::from_millis(30);
const MIN_HEADSET_SILENCE: Duration = Duration::from_millis(30);
/// The headsets count as lost after this many expected datagrams fail to arrive.
const MISSED_DATAGRAM_COUNT: u32 = 16;
/// While routes change, most heartbeats have a new revision, and each report wakes the coordinator.
const REVISION_REPORT_INTERVAL: Duration = Duration::from_millis(250);
const FRAMES_PER_SECOND: u32 = 50;

#[derive(Default)]
pub(super) struct Liveness {
    pub last_headset_datagram: LocalTime,
    pub has_lost_headsets: bool,
    pub has_lost_mesh: bool,
    pub stalls: StallMonitor,
    /// See `Pong::session_count`.
    pub session_count: u32,
    /// See `Pong::has_limited_line`.
    pub has_limited_line: bool,
    /// `StallMonitor::get_cost` at the last sweep.
    pub reported_stall_cost: Duration,
    /// A frame from another site has arrived since the last sweep.
    pub is_ingress: bool,
    /// `None` while no headset is reachable, and on forwarders that send no heartbeats.
    headset_timeout: Option<Duration>,
    /// Until then, a backlog of input is that of a stall.
    pub catch_up_until: LocalTime,
    /// The time of the latest input, output or timer.
    active_at: LocalTime,
    /// Until then, this relay's talkers may send to their standbys.
    redirected_until: LocalTime,
    sweep_at: Option<LocalTime>,
    /// When a remote peer, and a mesh peer, may next be reported only for being ahead.
    revision_report_times: [LocalTime; 2],
    /// The time and the sent datagram count at the last report of the send rate.
    rate_sample: (LocalTime, u64),
}

impl Liveness {
    pub fn schedule_sweep(&mut self, now: LocalTime) {
        self.sweep_at.get_or_insert(now + SWEEP_INTERVAL);
    }

    fn get_headset_deadline(&self) -> Option<LocalTime> {
        let timeout = self.headset_timeout.filter(|_| !self.has_lost_headsets)?;
        Some(self.last_headset_datagram.max(self.redirected_until) + timeout)
    }

    pub fn get_next_deadline(&self) -> Option<LocalTime> {
        self.sweep_at.into_iter().chain(self.get_headset_deadline()).min()
    }
}

impl Forwarder {
    /// Keeps the queues that a stall leaves from counting as an overload, for which listeners would
    /// give up most of their repair for seconds.
    #[inline]
    pub(super) fn record_activity(&mut self, now: LocalTime) {
        let previous = std::mem::replace(&mut self.liveness.active_at, now);
        if now > previous + STALL_THRESHOLD {
            let due_at =
                if self.scheduler.is_empty() { self.poll_timeout() } else { Some(previous) };
            let stall = now - due_at.unwrap_or(now).max(previous);
            self.scheduler.discount_stall(stall);
            self.liveness.stalls.record_stall(now, stall);
            self.liveness.catch_up_until = now + stall.min(MAX_CATCH_UP_TIME);
        }
    }

    pub(super) fn process_liveness_timers(&mut self, now: LocalTime) {
        let deadlines = [
            self.liveness.get_next_deadline(),
            self.trunks.get_next_deadline(),
            self.get_stall_deadline(),
        ];
        let Some(deadline) = deadlines.into_iter().flatten().min().filter(|at| *at <= now) else {
            return;
        };
        self.liveness.stalls.record_timer_lateness(now, now - deadline);
        if now - deadline > STALL_THRESHOLD {
            self.liveness.last_headset_datagram = now;
            self.dormant.restart_watches(now);
            self.trunks
                .trunks
                .iter_mut()
                .for_each(|(_, trunk)| trunk.detector.restart_timeout(now));
        }
        if self.liveness.sweep_at.take_if(|sweep_at| *sweep_at <= now).is_some() {
            self.run_sweep(now);
        }
        if self.liveness.get_headset_deadline().is_some_and(|deadline| deadline <= now) {
            self.set_lost_headsets(now, true);
        }
        while let Some(index) = self.trunks.run_due_timer(now) {
            self.report_trunk_changes(now, index);
        }
        self.process_stall_timers(now);
    }

    pub(super) fn record_headset_datagram(&mut self, now: LocalTime) {
        self.liveness.last_headset_datagram = now;
        if self.liveness.has_lost_headsets {
            self.set_lost_headsets(now, false);
        }
    }

    fn set_lost_headsets(&mut self, now: LocalTime, has_lost_headsets: bool) {
        self.liveness.has_lost_headsets = has_lost_headsets;
        self.trunks.queue_heartbeats(now, |trunk| trunk.remote_site.is_none());
    }

    fn run_sweep(&mut self, now: LocalTime) {
        let datagram_rate = self.sweep_sessions(now);
        self.cache.evict_idle_streams(now, |route| {
            self.table.find_audience(route).is_some_and(|(indices, _)| !indices.is_empty())
        });
        self.report_send_rate(now);
        self.renew_watches(now);
        self.liveness.reported_stall_cost = self.liveness.stalls.get_cost(now);
        if !self.cache.is_empty()
            || !self.dormant.is_empty()
            || !self.lines.is_empty()
            || !self.table.user_sessions.is_empty()
            || self.worker_count > 1
        {
            self.liveness.schedule_sweep(now);
        }
        if self.worker_index != TRUNK_WORKER {
            return;
        }
        let timeout = Duration::from_secs(MISSED_DATAGRAM_COUNT.into()).checked_div(datagram_rate);
        self.liveness.headset_timeout = timeout.map(|timeout| timeout.max(MIN_HEADSET_SILENCE));
        if std::mem::take(&mut self.liveness.is_ingress) {
            self.trunks.monitor_mesh(now, 1);
        }
        // Repeated, because stall costs change, and the shell may drop messages between forwarders.
        for position in 0..self.trunks.get_mesh_indices().len() {
            let trunk = &self.trunks.trunks[self.trunks.get_mesh_indices()[position]];
            self.publish_peer_health(now, trunk.id.node, trunk.get_peer_health());
        }
        self.broadcast_transfer(Transfer::Isolation(self.partners.is_isolated));
    }

    fn report_send_rate(&mut self, now: LocalTime) {
        let (sampled_at, previous_count) = self.liveness.rate_sample;
        if now - sampled_at >= STATUS_INTERVAL {
            let count = self.counters.get_count(Counter::HeadsetDatagramsSent)
                + self.counters.get_count(Counter::TrunkDatagramsSent);
            self.liveness.rate_sample = (now, count);
            let datagrams_per_s =
                ((count - previous_count) as f64 / (now - sampled_at).as_secs_f64()) as u32;
            let traffic = WorkerTraffic {
                datagrams_per_s,
                line_levels: self.lines.take_levels(now),
                wakes_late: self.liveness.stalls.is_slow(now),
                is_overloaded: self.scheduler.load.take_overloaded_duration()
                    > (now - sampled_at) / 10
                    || self.scheduler.is_saturated(),
            };
            self.observations
                .push_back(Observation::Traffic { worker_index: self.worker_index, traffic });
        }
    }

    /// Returns a lower bound on the datagrams per second that the headsets send.
    fn sweep_sessions(&mut self, now: LocalTime) -> u32 {
        let (mut session_count, mut reachable_count, mut frame_rate) = (0, 0u32, 0);
        let mut timed_out_indices = Vec::new();
        let sessions = self.table.activities.iter_mut().zip(&self.table.listeners);
        for (index, (session, listener)) in sessions.enumerate() {
            let Some(session) = session else { continue };
            let previous_state = session.state;
            let silence = now - session.last_heard;
            session.state.is_reachable &=
                silence < PRESENCE_TIMEOUT * (1 + u32::from(listener.has_slow_pings));
            session.state.talk_channel.take_if(|_| now - session.last_frame_at > TALK_TIMEOUT);
            session_count += u32::from(!listener.is_dormant);
            reachable_count += u32::from(session.state.is_reachable);
            if listener.is_primary && session.state.talk_channel.is_some() {
                frame_rate += FRAMES_PER_SECOND / (1 + 2 * u32::from(listener.has_slow_pings));
            }
            if silence > SESSION_TIMEOUT && session.accepts_dormant && !listener.is_dormant {
                self.observations.push_back(Observation::SessionTimedOut(session.connection));
                (session.state.mode, session.state.is_primary) = (SessionMode::Dormant, false);
                timed_out_indices.push(index as u32);
            }
            let timeout =
                if session.accepts_dormant { DORMANT_SESSION_TIMEOUT } else { SESSION_TIMEOUT };
            if silence > timeout {
                self.observations.push_back(Observation::SessionExpired(session.connection));
            } else if session.state != previous_state {
                self.observations
                    .push_back(Observation::SessionChanged(session.connection, session.state));
            }
        }
        for index in timed_out_indices {
            self.table.set_dormant(index, true);
            self.dormant.insert_session(index, Default::default());
        }
        self.liveness.session_count = session_count * self.worker_count as u32;
        (reachable_count * 3).div_ceil(4) + frame_rate
    }

    pub(super) fn report_trunk_changes(&mut self, now: LocalTime, index: usize) {
        self.trunks.update_detour(index);
        let trunk = &mut self.trunks.trunks[index];
        let (node, state, health) = (trunk.id.node, trunk.get_state(), trunk.get_peer_health());
        self.stall_detector.add_trunk(now, index, trunk);
        if trunk.heartbeat.covers_stall && health.condition == Condition::Running {
            self.liveness.redirected_until = now + FRAME_DURATION * (REDIRECTED_FRAME_COUNT + 1);
        }
        let is_mesh = trunk.remote_site.is_none();
        let previous_state = trunk.reported_state;
        if is_mesh && trunk.reported_condition.replace(health.condition) != Some(health.condition) {
            self.publish_peer_health(now, node, health);
            self.check_watches(now);
            self.update_isolation(now);
        }
        if self.is_report_due(now, is_mesh, previous_state, state) {
            self.trunks.trunks[index].reported_state = state;
            self.observations.push_back(Observation::TrunkChanged(node, state));
        }
        if (state.is_up, state.detour) != (previous_state.is_up, previous_state.detour) {
            if is_mesh && !self.cache.is_empty() && self.trunks.is_mesh_silent(now) {
                // The failure may be this relay's own.
                self.trunks.monitor_mesh(now, usize::MAX);
            }
            self.update_isolation(now);
        }
    }

    fn is_report_due(
        &mut self,
        now: LocalTime,
        is_mesh: bool,
        reported: TrunkState,
        state: TrunkState,
    ) -> bool {
        if !self.readiness.is_current
            || state != (TrunkState { revision: state.revision, ..reported })
        {
            return state != reported;
        }
        let report_at = &mut self.liveness.revision_report_times[usize::from(is_mesh)];
        let is_due = now >= *report_at
            && state.revision > reported.revision.max(Some(self.snapshot.revision));
        if is_due {
            *report_at = now + REVISION_REPORT_INTERVAL;
        }
        is_due
    }

    pub(super) fn publish_peer_health(&mut self, now: LocalTime, node: NodeId, health: PeerHealth) {
        match (self.apply_peer_health(now, node, health), health.condition) {
            (previous, current) if current <= previous => {}
            (_, Condition::Failed) => self.counters.increment(Counter::Takeovers),
            (Condition::Running, _) => self.counters.increment(Counter::PeerStalls),
            _ => {}
        }
        self.broadcast_transfer(Transfer::PeerHealth(node, health));
    }

    /// Returns the peer's previous condition.
    pub(super) fn apply_peer_health(
        &mut self,
        now: LocalTime,
        node: NodeId,
        health: PeerHealth,
    ) -> Condition {
        let (index, previous) = self.partners.set_health(now, node, health);
        if previous < health.condition && health.condition < Condition::Failed {
            self.cover_stall(now, (index, health.condition), health.silent_since);
        }
        previous
    }

    pub(super) fn update_isolation(&mut self, now: LocalTime) {
        let (trunks, mesh) = (&self.trunks.trunks, self.trunks.get_mesh_indices());
        // A silent peer may be the only ingress that another site uses, so that site is told early.
        let is_usable = |trunk: &Trunk| {
            trunk.is_directly_up() && trunk.detector.silence_condition < Condition::Silent
        };
        let has_lost_mesh =
            !mesh.is_empty() && !mesh.iter().any(|index| is_usable(&trunks[*index]));
        let is_isolated = !trunks.is_empty() && !trunks.iter().any(|(_, trunk)| trunk.is_up());
        if std::mem::replace(&mut self.liveness.has_lost_mesh, has_lost_mesh) != has_lost_mesh {
            self.trunks.queue_heartbeats(now, |trunk| trunk.remote_site.is_some());
            // The fault may be this relay's own, and an idle trunk would hide that for over a second.
            for index in 0..self.trunks.trunks.capacity() * usize::from(has_lost_mesh) {
                if self
                    .trunks
                    .trunks
                    .get(index)
                    .is_some_and(|trunk| trunk.remote_site.is_some() && trunk.is_up())
                {
                    self.trunks.monitor_trunk(now, index);
                }
            }
        }
        if std::mem::replace(&mut self.partners.is_isolated, is_isolated) != is_isolated {
            self.broadcast_transfer(Transfer::Isolation(is_isolated));
        }
    }

    pub(super) fn broadcast_transfer(&mut self, transfer: Transfer) {
        let others = (0..self.worker_count).filter(|index| *index != self.worker_index);
        self.transfers.extend(others.map(|index| (index, transfer)));
    }
}
