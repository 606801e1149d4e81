//! Soft state for the control nodes: status, sessions and alerts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::distribution::{
    KernelLimit, RelayHealth, RelayReport, RelayToControl, STATUS_INTERVAL, SessionReport,
    SessionReports,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{HeadsetId, UserId};

use super::Coordinator;
use super::health::{HealthDetector, HealthSample};
use super::sessions::AttachedSession;
use super::timers::Timer;
use crate::worker::{Instruction, LineLevel, WorkerTraffic};

const MIN_BATCH_DELAY: Duration = Duration::from_millis(50);
const MAX_BATCH_DELAY: Duration = Duration::from_millis(200);
/// Each control node gets every relay's reports, so a larger cluster batches them for longer.
const BATCH_DELAY_PER_PEER: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Reports {
    changed_sessions: BTreeSet<(UserId, HeadsetId)>,
    next_status_at: LocalTime,
    pub health: HealthDetector,
    pub wall_clock_ms: Option<i64>,
    pub gateway_certificate_hashes: Vec<bytes::Bytes>,
    kernel_limits: Vec<i32>,
    busy_percent: u32,
    /// By worker index.
    pub traffic: BTreeMap<usize, WorkerTraffic>,
}

impl Reports {
    fn list_workers(&self, is_listed: fn(&WorkerTraffic) -> bool) -> Vec<u32> {
        let workers = self.traffic.iter().filter(|(_, traffic)| is_listed(traffic));
        workers.map(|(index, _)| *index as u32).collect()
    }

    fn list_line_sites(&self, min_level: LineLevel) -> Vec<u32> {
        let levels = self.traffic.values().flat_map(|traffic| &traffic.line_levels);
        levels.filter(|(_, level)| *level >= min_level).map(|(site, _)| site.0).collect()
    }
}

impl Coordinator {
    /// See `RelayReport::busy_percent`.
    pub fn set_busy_percent(&mut self, busy_percent: u32) {
        self.reports.busy_percent = busy_percent;
    }

    pub fn set_kernel_limits(&mut self, limits: Vec<KernelLimit>) {
        self.reports.kernel_limits = limits.into_iter().map(Into::into).collect();
    }

    pub(super) fn record_traffic(&mut self, worker_index: usize, traffic: WorkerTraffic) {
        let has_limited_line =
            |reports: &Reports| !reports.list_line_sites(LineLevel::Limited).is_empty();
        let was_limited = has_limited_line(&self.reports);
        self.reports.traffic.insert(worker_index, traffic);
        if has_limited_line(&self.reports) != was_limited {
            self.outbox.instruct_all_workers(|| Instruction::SetLimitedLine(!was_limited));
        }
    }

    pub(super) fn report_session(&mut self, now: LocalTime, user: UserId, headset: HeadsetId) {
        self.reports.changed_sessions.insert((user, headset));
        self.schedule_report(now);
    }

    pub(super) fn schedule_report(&mut self, now: LocalTime) {
        let delay = BATCH_DELAY_PER_PEER * self.peers.by_node.len() as u32;
        self.timers.schedule(Timer::Report, now + delay.clamp(MIN_BATCH_DELAY, MAX_BATCH_DELAY));
    }

    pub(super) fn send_session_reports(&mut self) {
        let sessions = std::mem::take(&mut self.reports.changed_sessions).into_iter().map(
            |(user, headset)| {
                let connection = self.sessions.find_connection(user, headset);
                match connection
                    .and_then(|connection| self.sessions.by_connection.get_mut(&connection))
                {
                    Some(session) => SessionReport {
                        statistics: session.statistics.take(),
                        ..describe_session(session)
                    },
                    None => SessionReport {
                        user: user.0,
                        headset: headset.0,
                        ..SessionReport::default()
                    },
                }
            },
        );
        let reports = SessionReports {
            is_complete: false,
            sessions: sessions.collect(),
            stored: Some(self.replica.get_stored_revision().into()),
        };
        let message = RelayToControl::Sessions(reports).into_bytes();
        for connection in self.controls.iter_connections() {
            self.outbox.send_bulk_message(connection, message.clone());
        }
    }

    pub(super) fn send_periodic_status(&mut self, now: LocalTime) {
        if now >= self.reports.next_status_at {
            self.reports.next_status_at = now + STATUS_INTERVAL;
            self.send_status();
            if let Some(message) = self.replica.losses.build_report() {
                self.send_to_controls(message);
            }
            if self.reports.health.add_sample(self.sample_health(now)) {
                let health = self.reports.health.get_health().clone();
                self.send_to_controls(RelayToControl::Health(health.into()));
            }
        }
    }

    pub(super) fn send_status(&mut self) {
        self.send_to_controls(self.build_status_message());
    }

    /// During a recovery, damage that an earlier process repaired would count as its cause.
    fn has_disk_damage_to_report(&self) -> bool {
        let store = &self.replica.store;
        store.has_found_damage || (store.has_damaged_files && self.lifecycle.is_current())
    }

    fn sample_health(&self, now: LocalTime) -> HealthSample {
        let sessions = &self.sessions.by_connection;
        let topology = self.snapshot.as_ref().map(|snapshot| &snapshot.topology);
        let is_fallback = |site| {
            Some(site) != self.peers.own_site
                && topology.is_some_and(|topology| topology.iter_site_relays(site).next().is_some())
        };
        let (mut reachable_headset_count, mut silent_headset_count) = (0, 0);
        for session in sessions.values().filter(|own| !(own.is_discovery || is_fallback(own.site)))
        {
            reachable_headset_count += u32::from(session.state.is_reachable);
            silent_headset_count += u32::from(!session.state.is_reachable);
        }
        HealthSample {
            is_in_service: self.lifecycle.is_current() && !self.lifecycle.is_draining(),
            is_disk_failing: self.replica.store.has_failed(),
            gateway_certificate_hashes: self.reports.gateway_certificate_hashes.clone(),
            kernel_limits: self.reports.kernel_limits.clone(),
            has_found_disk_damage: self.has_disk_damage_to_report(),
            heard_control_nodes: self.controls.iter_heard_nodes(now).map(|node| node.0).collect(),
            heard_alert_senders: self.list_heard_alert_senders(),
            has_reachable_headsets: sessions.values().any(|session| session.state.is_reachable),
            reachable_headset_count,
            silent_headset_count,
            late_workers: self.reports.list_workers(|traffic| traffic.wakes_late),
            overloaded_workers: self.reports.list_workers(|traffic| traffic.is_overloaded),
            limited_sites: self.reports.list_line_sites(LineLevel::Limited),
            full_sites: self.reports.list_line_sites(LineLevel::Full),
            bypassed_relays: self.peers.iter_bypassed_peers().map(|node| node.0).collect(),
            unreachable_sites: self.peers.iter_unreachable_sites().map(|site| site.0).collect(),
            unreachable_site_relays: self
                .peers
                .iter_unreachable_mesh_peers()
                .map(|node| node.0)
                .collect(),
        }
    }

    pub(super) fn send_complete_report(&mut self, now: LocalTime, connection: ConnectionId) {
        let sessions = self.sessions.by_connection.values().map(describe_session).collect();
        let messages = [
            // A connection can open before the first sample. The status follows, because it makes
            // the relay reachable, with the health that the control node has by then.
            RelayToControl::Health(Box::new(RelayHealth {
                has_found_disk_damage: self.has_disk_damage_to_report(),
                ..self.reports.health.get_health().clone()
            })),
            self.build_status_message(),
        ];
        for message in messages
            .into_iter()
            .chain(self.replica.losses.build_report())
            .chain(self.alerts.iter_alerts(now).map(RelayToControl::Alert))
        {
            self.outbox.send_message(connection, message.into_bytes());
        }
        let stored = Some(self.replica.get_stored_revision().into());
        let reports =
            RelayToControl::Sessions(SessionReports { is_complete: true, sessions, stored });
        self.outbox.send_bulk_message(connection, reports.into_bytes());
    }

    pub(super) fn send_to_controls(&mut self, message: RelayToControl) {
        let message = message.into_bytes();
        for connection in self.controls.iter_connections() {
            self.outbox.send_message(connection, message.clone());
        }
    }

    fn build_status_message(&self) -> RelayToControl {
        let status = self.get_status();
        RelayToControl::Status(RelayReport {
            evacuation_message_version: self.evacuations.message.get_version(self.peers.own_site),
            revision: self.replica.get_revision().map(Into::into),
            hash_prefix: self.replica.get_head().map_or(0, |head| head.hash.get_prefix()),
            is_current: status.is_current,
            is_draining: status.is_draining,
            has_detected_fork: status.has_detected_fork,
            session_count: status.session_count as u32,
            primary_listener_count: status.primary_listener_count as u32,
            sent_datagrams_per_s: self
                .reports
                .traffic
                .values()
                .map(|traffic| traffic.datagrams_per_s)
                .sum(),
            administration_time_ms: self.replica.store.get_rejections().administration_time_ms,
            wall_clock_ms: self.reports.wall_clock_ms,
            rules_version: quayvox_protocol::distribution::RULES_VERSION,
            worker_count: self.config.worker_count as u32,
            busy_percent: self.reports.busy_percent,
            has_recovery_data: !self.replica.store.get_rejections().digests.is_empty()
                || (!self.peers.is_spare && self.alerts.has_closed_alerts()),
        })
    }
}

fn describe_session(session: &AttachedSession) -> SessionReport {
    SessionReport {
        user: session.subject.0,
        device_details: session.device_details,
        headset: session.headset.0,
        is_attached: true,
        // A discovery session gets no views, so the headset still depends on its other relay.
        is_reachable: session.state.is_reachable && !session.is_discovery,
        is_primary: session.state.is_primary,
        site: session.site.0,
        applied: session.state.applied.map(Into::into),
        talk_channel: session.state.talk_channel.map(|channel| channel.0),
        statistics: None,
        stored: session.stored_rights.map(Into::into),
        device_faults: Some(session.device_faults),
    }
}
