//! Attaching and detaching headsets, and their messages.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::access::{
    Alert, AlertId, Attach, Attached, DecodeMessageError, DeviceFaults, HeadsetMessage,
    ListenerStatistics, RefusalReason, Refused, RelayMessage,
};
use quayvox_protocol::datagram::{Link, SessionAddress};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity};
use quayvox_routing::{HeadsetId, Revision, SiteId, Snapshot, UserId};
use slab::Slab;

use super::dormant::DormantSessions;
use super::duties::SessionDuty;
use super::session_views::SessionViews;
use super::timed_out_sessions::TimedOutSessions;
use super::timers::Timer;
use super::views::Pace;
use super::{Coordinator, Handshake};
use crate::rate_limit::RateLimiter;
use crate::worker::{ChannelList, Instruction, SessionSetup, SessionState};

const MAX_SESSION_COUNT: usize = 50_000;
/// With this many sessions, the transport's remaining connections are left to active ones.
const MAX_DORMANT_TOTAL: usize = 24_000;
/// The interval between the handshakes of this relay's headsets after it fails. See
/// `journal/scale-on-real-processes.md`.
const STANDBY_INTERVAL_MS: u32 = 3;
/// This many do not overload the other relays, and so do not wait.
const UNPACED_SESSION_COUNT: u32 = 400;
const MAX_STANDBY_DELAY_MS: u32 = 10_000;
/// Closing a connection discards unsent messages, so a refused headset has this long to close it.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// From the relay's start. It is short, because it delays a headset's attempts at other relays.
const MAX_ATTACH_HOLD: Duration = Duration::from_millis(400);
const ATTACH_RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct AttachedSession {
    /// The user or pooled device that the certificate names.
    pub subject: UserId,
    /// The holder of `subject`, or else `subject`.
    pub user: UserId,
    pub headset: HeadsetId,
    /// Where the headset is, which differs from the relay's site during a fallback.
    pub site: SiteId,
    pub address: SessionAddress,
    pub attached_at: LocalTime,
    pub state: SessionState,
    /// It took the place of a session whose datagrams were arriving.
    pub replaces_live_session: bool,
    /// See `Attach::is_discovery`.
    pub is_discovery: bool,
    /// See `Attach::accepts_member_list`.
    pub accepts_member_list: bool,
    /// The reports with `Reachability::is_final` that wait for the headset's slot.
    pub final_reports: Vec<bytes::Bytes>,
    pub duty: SessionDuty,
    /// Without the alert channels.
    pub channels: ChannelList,
    pub alert_channels: quayvox_routing::AlertSlices,
    pub views: SessionViews,
    pub evacuations: super::evacuation::SessionEvacuations,
    pub sent_topology: Revision,
    pub sent_alert_channels: quayvox_routing::AlertChannels,
    /// The headset has signed rights up to this revision.
    pub sent_rights: Option<Revision>,
    pub stored_rights: Option<Revision>,
    /// The headset's view when this relay, cut off and behind it, last asked for its rights.
    pub requested_rights: Option<Revision>,
    pub statistics: Option<ListenerStatistics>,
    pub device_faults: DeviceFaults,
    pub device_details: Option<quayvox_protocol::access::DeviceDetails>,
    /// The headset's previous connection, until it is told which instance has replaced it.
    pub replaced_connection: Option<ConnectionId>,
    /// The headset sends `OfferAlert`, so its `RaiseAlert` is a duplicate without the sender.
    offers_alerts: bool,
    probe_limiter: RateLimiter<10, 20>,
    chunk_limiter: RateLimiter<50, 10>,
    request_limiter: RateLimiter<20, 40>,
    /// Limits the new emergency alerts.
    pub alert_limiter: RateLimiter<1, 8>,
}

impl AttachedSession {
    /// Yields each channel that the session hears.
    pub fn iter_channels(&self) -> impl Iterator<Item = quayvox_routing::ChannelId> {
        self.channels.iter().copied().chain(self.alert_channels.iter_ids())
    }

    /// Forgets what the headset has been sent, because its other relays now change that.
    pub fn clear_deliveries(&mut self) {
        self.views.accepts_records = std::mem::take(&mut self.views).accepts_records;
        (self.final_reports, self.sent_alert_channels) = Default::default();
        (self.duty, self.requested_rights, self.statistics) = Default::default();
        self.evacuations.announced_version = 0;
    }
}

pub(super) struct Sessions {
    pub dormant: DormantSessions,
    pub by_connection: BTreeMap<ConnectionId, AttachedSession>,
    /// Each session under both its `subject` and its `user`.
    by_user: BTreeSet<(UserId, ConnectionId)>,
    /// Each forwarder's allocated session indices.
    indices: Vec<Slab<()>>,
    pub timed_out: TimedOutSessions,
    /// An upper bound of each session's applied revision.
    pub newest_applied: Option<Revision>,
    /// See `Attached::selection_serial`.
    selection_serials: BTreeMap<(UserId, HeadsetId), u32>,
}

impl Sessions {
    pub fn new(worker_count: usize) -> Self {
        Self {
            dormant: DormantSessions::default(),
            by_connection: BTreeMap::new(),
            by_user: BTreeSet::new(),
            indices: vec![Slab::new(); worker_count],
            timed_out: TimedOutSessions::new(),
            newest_applied: None,
            selection_serials: BTreeMap::new(),
        }
    }

    pub fn iter_connections(&self, user: UserId) -> impl Iterator<Item = ConnectionId> {
        let entries = self.by_user.range((user, ConnectionId(0))..=(user, ConnectionId(u64::MAX)));
        entries.map(|(_, connection)| *connection)
    }

    pub fn find_connection(&self, subject: UserId, headset: HeadsetId) -> Option<ConnectionId> {
        self.iter_connections(subject).find(|connection| {
            let session = &self.by_connection[connection];
            (session.subject, session.headset) == (subject, headset)
        })
    }

    pub fn set_user(
        &mut self,
        connection: ConnectionId,
        user: UserId,
        outbox: &mut super::outbox::Outbox,
    ) {
        let Some(session) = self.by_connection.get_mut(&connection) else { return };
        self.by_user.remove(&(std::mem::replace(&mut session.user, user), connection));
        self.by_user.extend([(session.subject, connection), (user, connection)]);
        let SessionAddress { worker, index } = session.address;
        outbox.instruct_worker(worker.into(), Instruction::SetSessionUser { index, user });
    }

    pub fn collect_connections(&self) -> Vec<ConnectionId> {
        self.by_connection.keys().copied().collect()
    }

    /// Includes the dormant sessions.
    pub fn collect_all_connections(&self) -> Vec<ConnectionId> {
        [self.collect_connections(), self.dormant.collect_connections()].concat()
    }

    fn get_total_count(&self) -> usize {
        self.by_connection.len() + self.dormant.get_count()
    }

    /// Keeps a crew on one forwarder, so that its frames cross no thread, unless that forwarder has
    /// a quarter more sessions than the mean.
    fn allocate_address(&mut self, snapshot: &Snapshot, user: UserId) -> SessionAddress {
        const MAX_CREW_SIZE: usize = 32;
        let worker_count = self.indices.len();
        let max_session_count = self.get_total_count() / worker_count * 5 / 4 + MAX_CREW_SIZE;
        let channels = snapshot
            .users
            .get(&user)
            .into_iter()
            .flat_map(|user| snapshot.iter_user_channels(user));
        let worker_index = channels
            .min_by_key(|channel| channel.listeners.len())
            .filter(|crew| crew.listeners.len() <= MAX_CREW_SIZE)
            // Fibonacci hashing, because a site's channel ids may share a stride.
            .map(|crew| ((crew.id.0.wrapping_mul(0x9e37_79b9) >> 16) as usize * worker_count) >> 16)
            .filter(|index| self.indices[*index].len() < max_session_count)
            .or_else(|| (0..worker_count).min_by_key(|index| self.indices[*index].len()))
            .unwrap_or_default();
        SessionAddress {
            worker: worker_index as u8,
            index: self.indices[worker_index].insert(()) as u32,
        }
    }
}

impl Coordinator {
    /// Handles a message on a headset's connection that has no session yet.
    pub(super) fn accept_headset(
        &mut self,
        now: LocalTime,
        mut handshake: Handshake,
        (user, headset): (UserId, HeadsetId),
        message: &[u8],
    ) {
        match (HeadsetMessage::decode(message), handshake.deferred_attach) {
            (Ok(HeadsetMessage::Attach(attach)), None) => {
                let applied = attach.applied.map(Revision::from);
                self.replica.recovery.record_view(applied);
                if let Some(snapshot) =
                    self.snapshot.as_ref().filter(|snapshot| applied > Some(snapshot.revision))
                {
                    let needs_rights =
                        !snapshot.is_enrolled(user, headset) && self.stated_rights.is_enabled();
                    self.send_to_headset(handshake.connection, RelayMessage::RequestRights(()));
                    if needs_rights {
                        handshake.deferred_attach = Some(attach);
                        self.pending.add_handshake(handshake, now + REFUSAL_TIMEOUT);
                        return;
                    }
                }
                return self.answer_attach(now, handshake, attach);
            }
            (Ok(HeadsetMessage::Rights(signed)), Some(attach)) => {
                self.accept_rights(now, &signed, None);
                self.publish_revisions(now);
                return self.answer_attach(now, handshake, attach);
            }
            (Ok(_), _) => {}
            (Err(error), _) => tracing::warn!(%user, %error, "refusing a headset"),
        }
        self.refuse_headset(now, handshake.connection, RefusalReason::Unavailable);
    }

    /// A relay that has just started is about to get its routes, so it holds `attach` until then. A
    /// refusal would cost each headset of a site a retry delay and a second handshake.
    fn answer_attach(&mut self, now: LocalTime, mut handshake: Handshake, attach: Attach) {
        let Identity::Headset { user, headset } = handshake.peer else { return };
        match self.attach_session(now, &handshake, (user, headset), attach) {
            Err(RefusalReason::Unavailable) if now - self.started_at < MAX_ATTACH_HOLD => {
                (handshake.deferred_attach, handshake.is_held) = (Some(attach), true);
                self.pending.add_handshake(handshake, now + REFUSAL_TIMEOUT);
                self.timers.schedule(Timer::HeldAttachments, now + ATTACH_RETRY_INTERVAL);
            }
            Err(reason) => self.refuse_headset(now, handshake.connection, reason),
            Ok(()) => {}
        }
    }

    pub(super) fn retry_held_attachments(&mut self, now: LocalTime) {
        for (handshake, attach) in self.pending.take_held_attachments() {
            self.answer_attach(now, handshake, attach);
        }
    }

    fn attach_session(
        &mut self,
        now: LocalTime,
        handshake: &Handshake,
        (user, headset): (UserId, HeadsetId),
        attach: Attach,
    ) -> Result<(), RefusalReason> {
        let applied = attach.applied.map(Revision::from);
        let snapshot = self.snapshot.clone().ok_or(RefusalReason::Unavailable)?;
        self.check_admission((user, headset), applied)?;
        if attach.needs_current_relay && !self.replica.is_current() {
            return Err(RefusalReason::Unavailable);
        } else if self.refuses_headsets(attach.has_no_alternative) {
            return Err(RefusalReason::Draining);
        } else if self.sessions.get_total_count() >= MAX_SESSION_COUNT
            || attach.is_dormant && self.sessions.get_total_count() >= MAX_DORMANT_TOTAL
        {
            return Err(RefusalReason::Overloaded);
        }
        let replaced_connection = self.sessions.find_connection(user, headset);
        let replaces_live_session = replaced_connection.is_some_and(|replaced| {
            let state = self.sessions.by_connection[&replaced].state;
            state.is_reachable && state.has_received_datagram
        });
        let replaced_connection =
            replaced_connection.or(self.sessions.dormant.find_connection(user, headset));
        if let Some(replaced) = replaced_connection {
            self.remove_session(now, replaced);
            self.pending.schedule_close(replaced, now + REFUSAL_TIMEOUT);
        }

        let connection = handshake.connection;
        let address = self.sessions.allocate_address(&snapshot, user);
        let session = AttachedSession {
            subject: user,
            device_details: None,
            user,
            headset,
            site: SiteId(attach.site),
            address,
            state: SessionState { is_reachable: true, applied, ..SessionState::default() },
            attached_at: now,
            replaces_live_session,
            is_discovery: attach.is_discovery,
            accepts_member_list: attach.accepts_member_list,
            final_reports: Vec::new(),
            duty: SessionDuty::default(),
            channels: ChannelList::new(),
            views: SessionViews::new(&attach),
            alert_channels: Default::default(),
            sent_alert_channels: Default::default(),
            sent_rights: applied,
            stored_rights: None,
            requested_rights: None,
            sent_topology: attach.topology.into(),
            statistics: None,
            device_faults: DeviceFaults::default(),
            replaced_connection,
            offers_alerts: false,
            probe_limiter: RateLimiter::default(),
            chunk_limiter: RateLimiter::default(),
            evacuations: Default::default(),
            request_limiter: RateLimiter::default(),
            alert_limiter: RateLimiter::default(),
        };
        let link = Link::new(&handshake.keys, SessionAddress::from_bits(attach.session));
        let setup = Box::new(SessionSetup {
            connection,
            user,
            profile: snapshot.get_headset_profile(user, headset),
            remote_site: self.find_remote_site(SiteId(attach.site)),
            address: handshake.address,
            link,
            token_secret: self.incarnation ^ connection.0,
            is_dormant: attach.is_dormant,
            accepts_dormant: attach.accepts_dormant,
        });
        self.outbox.instruct_worker(
            address.worker.into(),
            Instruction::AddSession { index: address.index, setup },
        );
        let rank = address.index * self.config.worker_count as u32 + u32::from(address.worker);
        let standby_delay_ms =
            rank.saturating_sub(UNPACED_SESSION_COUNT) * STANDBY_INTERVAL_MS % MAX_STANDBY_DELAY_MS;
        self.send_to_headset(
            connection,
            RelayMessage::Attached(Attached {
                session: address.to_bits(),
                answers_probes: true,
                accepts_dormant: true,
                standby_delay_ms,
                selection_serial: self
                    .sessions
                    .selection_serials
                    .get(&(user, headset))
                    .map_or(0, |serial| *serial),
            }),
        );
        if attach.is_dormant {
            self.sessions.dormant.insert_session(connection, session);
        } else {
            self.start_session(now, connection, session);
        }
        Ok(())
    }

    /// The checks of each attachment, and of each activation of a dormant session.
    pub(super) fn check_admission(
        &self,
        (user, headset): (UserId, HeadsetId),
        applied: Option<Revision>,
    ) -> Result<(), RefusalReason> {
        self.check_enrolment(user, headset, applied)?;
        let has_no_routes = !self.replica.recovery.may_forward() && applied.is_none();
        if has_no_routes || self.replica.may_have_rolled_back() {
            return Err(RefusalReason::Unavailable);
        }
        Ok(())
    }

    /// Makes a new or a dormant session active.
    pub(super) fn start_session(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        session: AttachedSession,
    ) {
        let AttachedSession { subject, user, headset, device_details, .. } = session;
        // A pooled device may have timed out under another holder.
        self.sessions
            .timed_out
            .retain(|_, report| (report.user, report.headset) != (subject.0, headset.0));
        self.sessions.by_user.extend([(subject, connection), (user, connection)]);
        self.sessions.newest_applied = self.sessions.newest_applied.max(session.state.applied);
        self.sessions.by_connection.insert(connection, session);
        if let Some(site) = device_details.and_then(|details| details.site) {
            self.set_session_site(now, connection, SiteId(site));
        }
        self.record_reachability_change(now, connection);
        // A pooled device's holder may have changed while the session was dormant.
        self.synchronize_session(now, connection);
        self.update_local_presence(now, user);
        self.recorders.send_status(now, connection);
        if self.lifecycle.is_draining() {
            self.send_to_headset(connection, RelayMessage::Drain(()));
        }
        self.alerts.invalidate_connection(connection, user, self.snapshot.as_ref());
        self.report_session(now, subject, headset);
    }

    fn find_remote_site(&self, site: SiteId) -> Option<SiteId> {
        let sites = &self.snapshot.as_ref()?.topology.sites;
        (Some(site) != self.peers.own_site && sites.contains_key(&site)).then_some(site)
    }

    fn set_session_site(&mut self, now: LocalTime, connection: ConnectionId, site: SiteId) {
        let remote_site = self.find_remote_site(site);
        let session = self.sessions.by_connection.get_mut(&connection);
        let Some(session) = session.filter(|session| session.site != site) else { return };
        (session.site, session.sent_topology) = (site, Revision::default());
        session.evacuations.announced_version = 0;
        let SessionAddress { worker, index } = session.address;
        self.outbox
            .instruct_worker(worker.into(), Instruction::SetSessionSite { index, remote_site });
        self.synchronize_session(now, connection);
    }

    /// Returns `Unavailable` instead of `NotEnrolled` if the snapshot may predate the enrolment.
    pub(super) fn check_enrolment(
        &self,
        user: UserId,
        headset: HeadsetId,
        applied: Option<Revision>,
    ) -> Result<(), RefusalReason> {
        let is_enrolled = |snapshot: &Snapshot| snapshot.is_enrolled(user, headset);
        match &self.snapshot {
            _ if self.has_expired(user) => Err(RefusalReason::NotEnrolled),
            Some(snapshot) if is_enrolled(snapshot) => Ok(()),
            _ if self.replica.get_head().is_some_and(is_enrolled) => {
                Err(RefusalReason::Unavailable)
            }
            Some(snapshot) if self.lifecycle.is_current() && applied <= Some(snapshot.revision) => {
                Err(RefusalReason::NotEnrolled)
            }
            _ => Err(RefusalReason::Unavailable),
        }
    }

    pub(super) fn refuse_headset(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        reason: RefusalReason,
    ) {
        self.remove_session(now, connection);
        self.send_to_headset(connection, RelayMessage::Refused(Refused { reason: reason.into() }));
        self.pending.schedule_close(connection, now + REFUSAL_TIMEOUT);
    }

    pub(super) fn remove_session(&mut self, now: LocalTime, connection: ConnectionId) {
        self.record_session_end(now, connection);
        let session = self.deactivate_session(now, connection);
        if let Some(session) = session.or_else(|| self.sessions.dormant.take_session(connection)) {
            let SessionAddress { worker, index } = session.address;
            self.sessions.indices[usize::from(worker)].remove(index as usize);
            self.outbox.instruct_worker(worker.into(), Instruction::RemoveSession { index });
        }
    }

    /// Takes an active session out of routes, presence and reports. Its forwarder keeps its keys.
    pub(super) fn deactivate_session(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
    ) -> Option<AttachedSession> {
        self.set_session_channels(connection, &[]);
        self.set_session_alert_channels(connection, Default::default());
        let session = self.sessions.by_connection.remove(&connection)?;
        self.recorders.remove_headset(connection);
        self.sessions.by_user.remove(&(session.subject, connection));
        self.sessions.by_user.remove(&(session.user, connection));
        self.update_local_presence(now, session.user);
        self.report_session(now, session.subject, session.headset);
        Some(session)
    }

    pub(super) fn handle_headset_message(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        message: &[u8],
    ) {
        let Some(session) = self.sessions.by_connection.get_mut(&connection) else { return };
        let (user, headset, holder) = (session.subject, session.headset, session.user);
        match HeadsetMessage::decode(message) {
            Ok(HeadsetMessage::ViewApplied(revision)) => {
                let state = SessionState { applied: Some(revision.into()), ..session.state };
                self.update_session_state(now, connection, state);
            }
            Ok(HeadsetMessage::RightsStored(revision)) => {
                session.stored_rights = Some(revision.into());
                self.report_session(now, user, headset);
            }
            Ok(HeadsetMessage::DeviceFaults(faults))
                if session.request_limiter.try_acquire(now) =>
            {
                session.device_faults = faults;
                self.update_local_presence(now, holder);
                self.report_session(now, user, headset);
            }
            // A fault must not be dropped. The headset reports it again when it reattaches.
            Ok(HeadsetMessage::DeviceFaults(_)) => self.close_connection(now, connection),
            Ok(HeadsetMessage::RaiseAlert(_)) if session.offers_alerts => {}
            Ok(HeadsetMessage::RaiseAlert(nonce)) => {
                let id = AlertId { user: holder.0, nonce };
                let alert = Alert { id, site: session.site.0, ..Alert::default() };
                self.accept_offered_alert(now, connection, alert);
            }
            Ok(HeadsetMessage::OfferAlert(alert)) => {
                session.offers_alerts = true;
                self.accept_offered_alert(now, connection, alert)
            }
            Ok(HeadsetMessage::AcknowledgeAlert(id)) => self.acknowledge_alert_as(now, holder, id),
            Ok(HeadsetMessage::Instance(instance)) => {
                if let Some(replaced) = session.replaced_connection.take() {
                    self.send_to_headset(replaced, RelayMessage::Replaced(instance));
                }
            }
            Ok(HeadsetMessage::Probe(())) => {
                if session.probe_limiter.try_acquire(now) {
                    self.send_to_headset(connection, RelayMessage::ProbeReply(()));
                    self.recorders.send_status(now, connection);
                }
            }
            Ok(HeadsetMessage::Receipts(batch)) => {
                let sender = (connection, user, headset);
                self.recorders.add_receipts(now, sender, batch, self.snapshot.as_ref())
            }
            Ok(HeadsetMessage::EvacuationReport(report)) => {
                self.accept_evacuation_report(now, connection, report)
            }
            Ok(HeadsetMessage::RequestMessageChunk(request)) => {
                if session.chunk_limiter.try_acquire(now) {
                    self.send_message_chunk(now, connection, request);
                }
            }
            _ if !session.request_limiter.try_acquire(now) => {}
            Ok(HeadsetMessage::Rights(signed)) => self.accept_rights(now, &signed, None),
            Ok(HeadsetMessage::DeviceDetails(details)) => {
                let previous = session.device_details.replace(details).unwrap_or_default();
                if previous.answered_sender != details.answered_sender {
                    let SessionAddress { worker, index } = session.address;
                    let sender = details.answered_sender.map(UserId);
                    let instruction = Instruction::SetAnsweredSender { index, sender };
                    self.outbox.instruct_worker(worker.into(), instruction);
                }
                if details.selection_serial > 0 {
                    self.sessions
                        .selection_serials
                        .insert((user, headset), details.selection_serial);
                }
                if let Some(site) = details.site {
                    self.set_session_site(now, connection, SiteId(site));
                }
                if previous.near_site != details.near_site {
                    self.synchronize_session_at(now, connection, Pace::Paced);
                }
                self.update_local_presence(now, holder);
                self.report_session(now, user, headset);
            }
            Ok(HeadsetMessage::Request(request)) => super::headset_requests::forward_request(
                request,
                (connection, session),
                (self.config.node, self.replica.get_revision()),
                self.controls.iter_majority_connections(now),
                &mut self.outbox,
            ),
            Ok(HeadsetMessage::RequestView(())) => self.send_whole_view(now, connection),
            Ok(HeadsetMessage::Statistics(statistics)) => {
                session.statistics = Some(statistics);
                self.record_access_point(
                    now,
                    connection,
                    statistics.access_point.map(|point| point.bssid),
                );
                self.report_session(now, user, headset);
            }
            Ok(HeadsetMessage::OfferEvacuations(offer)) => {
                self.accept_offered_evacuations(now, connection, offer)
            }
            Ok(HeadsetMessage::EvacuationCommand(command)) => {
                self.execute_evacuation_command(now, connection, command)
            }
            Ok(HeadsetMessage::Attach(_)) | Err(DecodeMessageError::UnknownKind) => {}
            Err(error) => {
                tracing::warn!(%user, %error, "closing a headset's connection");
                self.close_connection(now, connection);
            }
        }
    }

    pub(super) fn update_session_state(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        mut state: SessionState,
    ) {
        let Some(session) = self.sessions.by_connection.get_mut(&connection) else { return };
        state.applied = state.applied.max(session.state.applied);
        self.sessions.newest_applied = self.sessions.newest_applied.max(state.applied);
        let previous = std::mem::replace(&mut session.state, state);
        let ends_discovery = state.is_primary && std::mem::take(&mut session.is_discovery);
        let (subject, headset, user) = (session.subject, session.headset, session.user);
        if let Some(applied) = state.applied {
            session.views.record_confirmation(now, applied);
        }
        if state.is_reachable != previous.is_reachable {
            self.record_reachability_change(now, connection);
        }
        if ends_discovery
            || state.is_reachable != previous.is_reachable
            || state.has_received_datagram != previous.has_received_datagram
        {
            self.update_local_presence(now, user);
        }
        let revision = self.snapshot.as_ref().map(|snapshot| snapshot.revision);
        if state.is_primary && state.applied > revision.max(previous.applied) {
            self.mark_lifts_dirty(user);
        }
        if state != previous {
            self.report_session(now, subject, headset);
        }
        if ends_discovery {
            self.synchronize_session(now, connection);
        }
        if state.is_primary && !previous.is_primary {
            self.request_slot(now, connection);
        }
    }

    pub(super) fn send_to_headset(&mut self, connection: ConnectionId, message: RelayMessage) {
        self.outbox.send_message(connection, message.into_bytes());
    }
}
