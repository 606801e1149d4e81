//! The part of a relay that handles reliable messages and the disk.

mod alert_archive;
mod alert_downtime;
mod alert_invalidation;
mod alert_location;
mod alert_records;
mod alert_routes;
mod alert_sessions;
mod alert_table;
mod alerts;
mod announcements;
mod audience;
mod backoff;
mod catch_up;
mod channels;
mod controls;
mod dialer;
mod discarded_routes;
mod disputed_losses;
mod dormant;
mod duties;
mod duty_table;
mod evacuation;
mod expiry;
mod headset_requests;
mod health;
mod ingress;
mod jobs;
mod lifecycle;
mod member_log;
mod outbox;
mod pacer;
mod peer_connections;
mod peers;
mod pending;
mod presence;
mod reachability;
mod recovery;
mod replica;
mod reports;
mod revisions;
mod session_views;
mod sessions;
mod stated_rights;
mod store;
mod timed_out_sessions;
mod timers;
mod topology_slices;
mod tunnels;
mod updates;
mod views;

use std::time::Duration;

use bytes::Bytes;
use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::machine::{MessageEndpoint, Persistent, Timed};
use quayvox_protocol::storage::{DiskState, WriteBatch, WriteError};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand, TransportEvent};
use quayvox_protocol::trunk::TrunkMessage;
use quayvox_routing::Snapshot;
use strum::IntoEnumIterator;

pub use self::jobs::{Job, JobResult};
use self::peers::Scope;
use self::pending::Handshake;
use self::timers::Timer;
use crate::worker::Observation;
use crate::{RelayConfig, RelayEvent, RelayStatus, WorkerCommand, WorkerEvent};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
const FIRST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Closing a connection discards its unsent messages.
const REMOVAL_CLOSE_DELAY: Duration = Duration::from_secs(2);

pub struct Coordinator {
    config: RelayConfig,
    /// Distinguishes this run of the process from earlier ones.
    incarnation: u64,
    started_at: LocalTime,
    /// The applied snapshot with `stated_rights`, which the forwarders use.
    snapshot: Option<Snapshot>,
    topology_slices: topology_slices::TopologySlices,
    /// For the applied snapshot.
    summaries: quayvox_routing::SummaryCache,
    pending: pending::PendingConnections,
    lifecycle: lifecycle::Lifecycle,
    replica: replica::Replica,
    updates: updates::Updates,
    staging: quayvox_staging::Staging,
    jobs: jobs::Jobs,
    stated_rights: stated_rights::StatedRights,
    catch_up: catch_up::CatchUp,
    sessions: sessions::Sessions,
    pacer: pacer::Pacer,
    announcements: pacer::Pacer,
    channels: channels::Channels,
    presence: presence::PresenceTable,
    duties: duties::Duties,
    peers: peers::Peers,
    tunnels: tunnels::Tunnels,
    controls: controls::Controls,
    reports: reports::Reports,
    recorders: crate::recording::RecorderFeed,
    alerts: alert_table::AlertTable,
    alert_routes: alert_routes::AlertRoutes,
    evacuations: evacuation::EvacuationState,
    timers: timers::Timers,
    outbox: outbox::Outbox,
}

impl Coordinator {
    /// `seed` must differ at each start of a process.
    pub fn new(config: RelayConfig, disk: DiskState, seed: u64, now: LocalTime) -> Self {
        let worker_count = config.worker_count;
        let valid_counts = 1..=RelayConfig::MAX_WORKER_COUNT;
        assert!(
            valid_counts.contains(&worker_count),
            "worker_count must be in {valid_counts:?}, got {worker_count}"
        );
        let replica = replica::Replica::new(now, &disk, &*config.keyring);
        let mut coordinator = Self {
            incarnation: seed,
            started_at: now,
            snapshot: None,
            topology_slices: Default::default(),
            summaries: Default::default(),
            pending: Default::default(),
            lifecycle: lifecycle::Lifecycle::new(replica.store.get_removal()),
            replica,
            updates: Default::default(),
            staging: Default::default(),
            jobs: Default::default(),
            stated_rights: stated_rights::StatedRights::new(config.keyring.clone()),
            catch_up: catch_up::CatchUp::new(config.node),
            sessions: sessions::Sessions::new(worker_count),
            pacer: Default::default(),
            announcements: Default::default(),
            channels: Default::default(),
            presence: Default::default(),
            duties: duties::Duties::load(now, &disk.entries),
            peers: peers::Peers::new(&config),
            tunnels: tunnels::Tunnels::new(seed),
            controls: Default::default(),
            reports: Default::default(),
            recorders: crate::recording::RecorderFeed::new(config.node, seed, now),
            alerts: alert_table::AlertTable::load(now, &disk.entries),
            alert_routes: Default::default(),
            evacuations: evacuation::EvacuationState::load(&disk.entries),
            timers: Default::default(),
            outbox: outbox::Outbox::new(worker_count),
            config,
        };
        coordinator.update_control_addresses();
        coordinator.publish_revisions(now);
        coordinator.run_maintenance(now);
        coordinator
    }

    /// Returns a worker index and a command for that worker.
    #[inline]
    pub fn poll_worker_command(&mut self) -> Option<(usize, WorkerCommand)> {
        self.outbox.poll_worker_command()
    }

    /// `time_ms` is the host's Unix time. It can corroborate the clock of a recorder that is cut off,
    /// and measures the relay's downtime for its alerts. Call it again when the clock may have stepped.
    pub fn set_wall_clock(&mut self, now: LocalTime, time_ms: i64) {
        self.recorders.set_wall_clock(now, time_ms);
        self.alerts.set_wall_clock(now, time_ms);
        let previous_ms = self.reports.wall_clock_ms.replace(time_ms);
        if previous_ms.is_none_or(|previous_ms| previous_ms / 1000 != time_ms / 1000) {
            self.end_expired_sessions(now);
        }
        self.evacuations.set_wall_clock(now, time_ms);
    }

    pub fn handle_worker_event(&mut self, now: LocalTime, event: WorkerEvent) {
        match event.0 {
            Observation::Traffic { worker_index, traffic } => {
                self.record_traffic(worker_index, traffic)
            }
            Observation::RetiredSnapshot(snapshot) => drop(snapshot),
            Observation::TappedFrames(frames) => self.recorders.add_frames(now, &frames),
            Observation::SessionChanged(connection, state) => {
                self.apply_session_mode(now, connection, state);
                self.update_session_state(now, connection, state)
            }
            Observation::HeadsetDeparted(user, device_tag, run) => {
                self.record_departure(now, (user, device_tag), run)
            }
            Observation::SessionRoamed(connection, address) => {
                self.outbox.events.push_back(RelayEvent::PeerRoamed { connection, address });
            }
            Observation::SessionTimedOut(connection) => self.record_session_timeout(connection),
            Observation::SessionExpired(connection) => {
                self.record_session_timeout(connection);
                self.close_connection(now, connection);
            }
            Observation::TrunkRoamed(node, address) => self.redirect_peer(node, address),
            Observation::TrunkChanged(node, state) => self.update_trunk_state(now, node, state),
        }
        self.refresh_dirty_channels(now);
    }

    pub fn poll_event(&mut self) -> Option<RelayEvent> {
        self.outbox.events.pop_front()
    }

    /// Takes time in proportion to the number of sessions.
    pub fn get_status(&self) -> RelayStatus {
        let states = self.sessions.by_connection.values().map(|session| session.state);
        RelayStatus {
            revision: self.snapshot.as_ref().map(|snapshot| snapshot.revision),
            newest_known_revision: self.replica.get_newest_known_revision(),
            is_current: self.lifecycle.is_current(),
            is_draining: self.lifecycle.is_draining(),
            is_removed: self.lifecycle.is_removed(),
            has_detected_fork: self.replica.has_detected_fork(),
            is_disk_failing: self.replica.store.has_failed(),
            session_count: states.len(),
            dormant_session_count: self.sessions.dormant.get_count(),
            primary_listener_count: states
                .filter(|state| state.is_primary && state.is_reachable)
                .count(),
            control_connection_count: self.controls.iter_connections().count(),
            trunk_connection_count: self.peers.by_connection.len(),
            lost_headset_count: self.reports.health.get_health().lost_headset_count,
        }
    }

    fn run_maintenance(&mut self, now: LocalTime) {
        self.timers.schedule(Timer::Maintenance, now + MAINTENANCE_INTERVAL);
        self.maintain_peers(now);
        if self.presence.expire_starting_trunks(now, &self.peers) {
            self.invalidate_presence(now);
        }
        self.maintain_duties(now);
        self.monitor_disputing_peers(now);
        self.maintain_controls(now);
        self.renew_subscriptions(now);
        self.update_readiness(now);
        self.repeat_unapplied_views(now);
        self.close_old_dormant_sessions(now);
        if let Some(snapshot) = &self.snapshot {
            let sessions = self.sessions.by_connection.iter().map(|(connection, session)| {
                let is_locked = session.device_details.is_some_and(|details| details.is_locked);
                (*connection, session.user, session.headset, session.state.is_reachable, is_locked)
            });
            self.recorders.run_maintenance(now, snapshot, sessions);
        }
        self.maintain_alerts(now);
        self.maintain_evacuations(now);
        self.replica.store.retry_failed_write(now);
        self.replica.start_compaction(now, &mut self.jobs);
        self.staging.handle_tick(now);
        self.updates.free_replaced_routes(now, &mut self.jobs);
        for connection in self.pending.take_overdue(now) {
            self.close_connection(now, connection);
        }
    }

    fn handle_message(&mut self, now: LocalTime, connection: ConnectionId, message: Bytes) {
        if let Some(handshake) = self.pending.take_handshake(connection) {
            match handshake.peer {
                Identity::Headset { user, headset } => {
                    self.accept_headset(now, handshake, (user, headset), &message)
                }
                Identity::Relay(node) => self.accept_peer(now, handshake, node, &message),
                Identity::Control(_) | Identity::Recorder(_) | Identity::Bridge(_) => {}
            }
        } else if let Some(&node) = self.peers.by_connection.get(&connection) {
            self.handle_peer_message(now, node, &message);
        } else if self.sessions.by_connection.contains_key(&connection) {
            self.handle_headset_message(now, connection, &message);
        } else if self.sessions.dormant.get_session(connection).is_some() {
            self.handle_dormant_message(now, connection, &message);
        } else {
            self.handle_control_message(now, connection, &message);
        }
    }

    fn is_node_connection(&self, connection: ConnectionId) -> bool {
        self.peers.by_connection.contains_key(&connection)
            || self.controls.iter_connections().any(|other| other == connection)
    }

    fn close_connection(&mut self, now: LocalTime, connection: ConnectionId) {
        self.outbox.close_connection(connection);
        self.remove_connection(now, connection);
    }

    fn remove_connection(&mut self, now: LocalTime, connection: ConnectionId) {
        self.pending.remove_connection(connection);
        self.remove_session(now, connection);
        self.remove_peer_connection(connection);
        for tunnel in self.tunnels.close_tunnels(|carrier| carrier == connection, &mut self.outbox)
        {
            self.remove_connection(now, tunnel);
        }
        self.controls.remove_connection(connection);
    }
}

impl Timed for Coordinator {
    fn handle_timeout(&mut self, now: LocalTime) {
        if self.poll_timeout().is_none_or(|deadline| deadline > now) {
            return;
        }
        for timer in Timer::iter() {
            if !self.timers.take_due(timer, now) {
                continue;
            }
            match timer {
                Timer::Release => self.release_deltas(now),
                Timer::Publish => self.publish_revisions(now),
                Timer::CatchUp => self.request_missing_revisions(now),
                Timer::Maintenance => self.run_maintenance(now),
                Timer::MeshPresence => self.announce_presence(now, Scope::Mesh),
                Timer::SitePresence => self.announce_presence(now, Scope::Remote),
                Timer::ChannelRefresh => self.refresh_deferred_channels(now),
                Timer::Pacing => self.serve_due_slots(now),
                Timer::Announcements => self.send_due_announcements(now),
                Timer::HeldAttachments => self.retry_held_attachments(now),
                Timer::Report => self.send_session_reports(),
            }
        }
        self.advance_jobs(now);
        self.refresh_dirty_channels(now);
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        self.timers.get_next_deadline()
    }
}

impl MessageEndpoint for Coordinator {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) {
        let Some(event) = self.recorders.filter_event(now, event) else { return };
        let event = match &event {
            TransportEvent::Message { connection, .. } if !self.is_node_connection(*connection) => {
                Some(event)
            }
            _ => self.staging.filter_event(now, event, |_| true),
        };
        let Some(event) = event else { return self.advance_jobs(now) };
        match event {
            TransportEvent::Connected { connection, peer: Identity::Control(node), .. } => {
                let routes = self.snapshot.as_ref().filter(|_| self.replica.is_applied_verified());
                if let Some(routes) = routes.filter(|routes| routes.has_removed_node(node))
                    && !self.controls.has_node(node)
                {
                    let message = RelayToControl::Removed(routes.revision.into());
                    self.outbox.send_message(connection, message.into_bytes());
                    self.pending.schedule_close(connection, now + REMOVAL_CLOSE_DELAY);
                } else if self.controls.accept_connection(now, node, connection, &mut self.outbox) {
                    self.send_complete_report(now, connection);
                    self.send_evacuations_to_control(connection);
                    self.send_timed_out_sessions(connection);
                    self.fetch_duties(now, connection);
                }
            }
            TransportEvent::Connected { connection, peer, address, keys, is_initiator } => {
                let mut handshake = Handshake {
                    connection,
                    peer,
                    address,
                    keys,
                    trunk_generation: 0,
                    deferred_attach: None,
                    is_held: false,
                };
                if let Identity::Relay(node) = peer {
                    handshake.trunk_generation =
                        self.peers.trunk_generations.entry(node).or_default().allocate_generation();
                    let hello = TrunkMessage::Hello(self.create_hello(node, &handshake));
                    self.outbox.send_message(connection, hello.into_bytes());
                    if is_initiator {
                        self.finish_dial(now, node, false);
                    }
                }
                self.pending.add_handshake(handshake, now + FIRST_MESSAGE_TIMEOUT);
            }
            TransportEvent::ConnectFailed { peer, reason } => {
                tracing::debug!(?peer, reason, "connection failed");
                if let Identity::Relay(node) = peer {
                    self.finish_dial(now, node, true);
                }
            }
            TransportEvent::Message { connection, message } => {
                self.handle_message(now, connection, message)
            }
            TransportEvent::Closed { connection } => self.remove_connection(now, connection),
        }
        self.advance_jobs(now);
        self.refresh_dirty_channels(now);
    }

    fn poll_transport(&mut self) -> Option<TransportCommand> {
        let poll_command = || {
            let command = self.outbox.transport.pop_front();
            command
                .map(|command| self.staging.translate_command(command))
                .or_else(|| self.staging.poll_command())
        };
        std::iter::from_fn(poll_command)
            .find_map(|command| self.tunnels.translate_command(command))
            .or_else(|| self.recorders.poll_transport())
    }
}

impl Persistent for Coordinator {
    fn poll_write(&mut self) -> Option<WriteBatch> {
        while let Some((key, value)) = self.alerts.poll_write() {
            self.replica.store.set_entry(key, value);
        }
        self.replica.poll_write().inspect(|_| self.evacuations.record_write_start())
    }

    fn handle_write_result(&mut self, now: LocalTime, result: Result<(), WriteError>) {
        self.report_evacuations(now, result.is_ok());
        self.replica.finish_write(now, result);
        self.schedule_report(now);
        self.publish_revisions(now);
        self.refresh_dirty_channels(now);
    }
}
