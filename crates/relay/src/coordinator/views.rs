//! Keeps each headset's enrolment, channels, view and topology in step with the snapshot. See
//! `journal/view-delivery.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use quayvox_protocol::access::RelayMessage;
use quayvox_protocol::datagram::Record;
use quayvox_protocol::signing::SignedRights;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{Affected, AlertChannels, ChannelId, Snapshot, View};

use super::Coordinator;
use crate::worker::Instruction;

/// A reachable headset that has not confirmed an update after this long gets a whole view. Slow pings
/// are 1.32 s apart.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a primary that expects an early ping.
const EARLY_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a relay with old routes reconsiders a starting headset.
const FIRST_VIEW_INTERVAL: Duration = Duration::from_secs(1);
/// This many headsets of one access point can acknowledge both relays at once without making speech late.
const MAX_IMMEDIATE_USER_COUNT: usize = 8;
/// The same for a record, and the early ping that confirms it.
const MAX_PROMPT_LISTENER_COUNT: usize = 16;
/// A larger channel changes too often for all of its listeners to ping each time.
const MAX_CREW_SIZE: usize = 8;

/// When a session's messages leave. In ascending urgency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pace {
    /// They wait for its slot, unless another datagram carries them.
    Paced,
    /// Its slot has come. A standby leaves the view to the primary, unless that may have failed.
    InSlot,
    /// At once, as a record if possible.
    Prompt,
    /// At once, and reliably.
    Immediate,
}

impl Coordinator {
    /// Adds the sessions that `affected` concerns to `paces`. The changed users, and then the
    /// listeners of small channels, get it at once if they are few. `affected` is the effect of
    /// `change_count` changes.
    pub(super) fn choose_paces(
        &mut self,
        now: LocalTime,
        (snapshot, affected): (&Snapshot, &Affected),
        change_count: usize,
        paces: &mut BTreeMap<ConnectionId, Pace>,
    ) {
        let count_listeners = |id: &ChannelId| {
            let channel = snapshot.channels.get(id).into_iter();
            let listeners = channel.flat_map(|channel| snapshot.iter_audience(channel));
            listeners.take(1 + MAX_CREW_SIZE).count()
        };
        let is_small = |listener_count: usize| listener_count <= MAX_CREW_SIZE;
        let crew_sizes = affected.slices.iter().map(count_listeners).filter(|size| is_small(*size));
        let user_count = affected.users.len();
        let is_bundle = (MAX_IMMEDIATE_USER_COUNT + 1..=MAX_IMMEDIATE_USER_COUNT * change_count)
            .contains(&user_count);
        // Pacing spreads a burst. It would only delay a stream, whose changes therefore count singly.
        let is_stream = is_bundle && self.pacer.record_bundle(now);
        let share_count = if is_stream { change_count } else { 1 };
        let has_few_users = user_count <= MAX_IMMEDIATE_USER_COUNT * share_count;
        let has_few_crew_members =
            has_few_users && crew_sizes.sum::<usize>() <= MAX_PROMPT_LISTENER_COUNT * share_count;
        let mut add_session = |connection, pace: Pace| {
            let known = paces.entry(connection).or_insert(pace);
            *known = pace.max(*known);
        };
        let mut changed_session_count = 0;
        for connection in affected.users.iter().flat_map(|id| self.sessions.iter_connections(*id)) {
            add_session(connection, if has_few_users { Pace::Immediate } else { Pace::Paced });
            changed_session_count += 1;
        }
        for id in &affected.slices {
            let is_prompt = has_few_crew_members && is_small(count_listeners(id));
            for connection in self.channels.iter_listeners(*id) {
                add_session(connection, if is_prompt { Pace::Prompt } else { Pace::Paced });
            }
        }
        self.pacer.record_batch(now, changed_session_count / share_count);
    }

    pub(super) fn synchronize_session(&mut self, now: LocalTime, connection: ConnectionId) {
        self.synchronize_session_at(now, connection, Pace::Immediate);
    }

    pub(super) fn synchronize_all_sessions(&mut self, now: LocalTime) {
        self.check_dormant_sessions(now, self.sessions.dormant.collect_connections());
        for connection in self.sessions.collect_connections() {
            self.synchronize_session_at(now, connection, Pace::Paced);
        }
    }

    pub(super) fn synchronize_session_at(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        mut pace: Pace,
    ) {
        self.update_session_evacuations(now, connection, pace);
        let Some(view) = self.update_session_routes(now, connection) else { return };
        let Some(session) = self.sessions.by_connection.get(&connection) else { return };
        let base = session.views.base.as_ref();
        let is_attaching = base.is_none();
        if base.is_some_and(|base| base.user.holding_changed_at != view.user.holding_changed_at) {
            // The new holder's alerts must follow the view.
            self.alerts.invalidate_connection(connection, session.user, self.snapshot.as_ref());
            pace = Pace::Immediate;
        }
        let needs_slot = [
            self.update_alert_channels(connection, &view, pace),
            self.update_rights(connection, &view, pace),
            self.update_view(now, connection, view, pace),
        ];
        let is_due = pace == Pace::Immediate || is_attaching && pace > Pace::Paced;
        if self.update_topology(connection, is_attaching, is_due) {
            self.request_announcement(now, connection);
        }
        if needs_slot.contains(&true) {
            self.request_slot(now, connection);
        }
    }

    /// Updates the session's enrolment, user and channels. Returns its view, if it may get one.
    fn update_session_routes(&mut self, now: LocalTime, connection: ConnectionId) -> Option<View> {
        let session = self.sessions.by_connection.get(&connection)?;
        if let Err(reason) =
            self.check_enrolment(session.subject, session.headset, session.state.applied)
        {
            self.refuse_headset(now, connection, reason);
            return None;
        }
        let previous_user = session.user;
        let user = self.snapshot.as_ref()?.get_acting_user(session.subject);
        if user != previous_user {
            self.sessions.set_user(connection, user, &mut self.outbox);
            self.set_session_channels(connection, &[]);
            self.set_session_alert_channels(connection, Default::default());
            self.update_local_presence(now, previous_user);
            self.update_local_presence(now, user);
            self.alerts.invalidate_connection(connection, user, self.snapshot.as_ref());
        }
        let snapshot = self.snapshot.as_ref()?;
        let user = snapshot.users.get(&user)?;
        if self.replica.recovery.may_forward() {
            let alert_channels =
                self.collect_alert_slices(self.sessions.by_connection.get(&connection)?);
            self.set_session_channels(connection, &snapshot.collect_heard_channels(user));
            self.set_session_alert_channels(connection, alert_channels);
        }
        // A view shows one revision exactly, without stated rights.
        let snapshot = self.replica.get_applied()?;
        let session = self.sessions.by_connection.get_mut(&connection)?;
        // A view that is ahead of the headset's own relay would stop the speech of its site.
        if session.is_discovery && session.state.applied.is_some() {
            return None;
        }
        let recovery = &self.replica.recovery;
        if session.state.applied.is_none() && !recovery.is_current() && !recovery.accepts_minority()
        {
            // These routes are known to be old, so a starting headset exchanges only alerts.
            session.views.await_revision(now, None, FIRST_VIEW_INTERVAL);
            return None;
        }
        snapshot.build_view(session.subject)
    }

    /// Returns whether a relay of this site, which may be a headset's primary, is dead or cut off.
    pub(super) fn has_lost_mesh_peer(&self) -> bool {
        self.peers.iter_unreachable_mesh_peers().next().is_some()
    }

    /// Sends the user's new and ended alert channels at once. A headset ignores those that are older
    /// than its view, so they are also renewed before `view`. Returns whether that waits for a slot.
    fn update_alert_channels(&mut self, connection: ConnectionId, view: &View, pace: Pace) -> bool {
        let Some(session) = self.sessions.by_connection.get(&connection) else { return false };
        let slices = self.collect_alert_slices(session);
        let session = self.sessions.by_connection.get_mut(&connection);
        let Some((session, routes)) = session.zip(self.snapshot.as_ref()) else { return false };
        let current = AlertChannels { revision: routes.revision, slices };
        let sent = &mut session.sent_alert_channels;
        let is_outdated = !sent.slices.is_empty() && sent.revision < view.revision;
        let is_outdated = is_outdated || current.slices.iter_changes(&sent.slices).next().is_some();
        // A change of speakers waits for a slot, as that of any other channel does.
        let is_urgent = (current.slices.iter_changes(&sent.slices))
            .any(|(id, slice)| slice.is_none() || sent.slices.get_slice(id).is_none());
        if is_urgent || is_outdated && pace > Pace::Paced {
            let message = RelayMessage::AlertChannels(current.diff(sent));
            self.outbox.send_message(connection, message.into_bytes());
            *sent = current;
            return false;
        }
        is_outdated
    }

    /// Sends the statement of the user's rights if they have changed. Returns whether it must wait
    /// for a slot.
    fn update_rights(&mut self, connection: ConnectionId, view: &View, pace: Pace) -> bool {
        let session = self.sessions.by_connection.get_mut(&connection);
        let Some((session, snapshot)) = session.zip(self.replica.get_applied()) else {
            return false;
        };
        let revision = Some(view.get_rights_revision());
        let is_outdated = session.sent_rights < revision && self.replica.is_applied_verified();
        if is_outdated && pace > Pace::Paced {
            session.sent_rights = revision;
            let signed =
                SignedRights::sign(&snapshot.extract_rights(&view.user), &*self.config.keyring);
            self.outbox.send_message(connection, RelayMessage::Rights(signed).into_bytes());
        }
        is_outdated && pace == Pace::Paced
    }

    /// Like `update_rights`, for the view.
    fn update_view(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        view: View,
        pace: Pace,
    ) -> bool {
        let may_send_views = self.lifecycle.is_current() || self.replica.is_applied_verified();
        let has_lost_peer = pace == Pace::InSlot && self.has_lost_mesh_peer();
        let Some(session) = self.sessions.by_connection.get_mut(&connection) else { return false };
        let (views, revision) = (&mut session.views, Some(view.revision));
        if revision == session.state.applied {
            views.set_base(view);
            return false;
        }
        let base = views.base.as_ref();
        let is_queued = revision == views.queued_revision && base.is_some();
        if !may_send_views
            || revision < session.state.applied
            || revision == base.map(|base| base.revision)
            || is_queued && pace < Pace::Prompt
        {
            return false;
        }
        // A standby has no base once a ping has shown that the primary's update is missing.
        let is_sender = session.state.is_primary || base.is_none() || has_lost_peer;
        let is_due = pace >= Pace::Prompt || pace == Pace::InSlot && is_sender;
        // The user's rights and alert channels must arrive before the view.
        let may_use_record = views.accepts_records
            && pace != Pace::Immediate
            && base.is_some_and(|base| base.get_rights_revision() == view.get_rights_revision())
            && session.sent_alert_channels.slices.is_empty()
            // Each changed speaker takes at least a byte.
            && base.is_some_and(|base| !view.has_speaker_changes_over(base, Record::MAX_BODY_SIZE));
        let update = (is_due || may_use_record).then(|| {
            let mut update = if views.accepts_records {
                view.diff_summarized(base, &mut self.summaries)
            } else {
                view.diff(base)
            };
            update.is_paced = pace < Pace::Prompt;
            update
        });
        let is_early = pace >= Pace::Prompt && session.state.is_primary;
        let timeout = if is_early { EARLY_CONFIRMATION_TIMEOUT } else { CONFIRMATION_TIMEOUT };
        views.await_revision(now, revision, timeout);
        match update {
            Some(update) if may_use_record && update.encoded_len() <= Record::MAX_BODY_SIZE => {
                let instruction = Instruction::QueueViewUpdate {
                    index: session.address.index,
                    revision: view.revision,
                    body: update.encode_to_vec().into(),
                    is_paced: update.is_paced,
                };
                self.outbox.instruct_worker(session.address.worker.into(), instruction);
                views.queued_revision = revision;
                views.add_unconfirmed(view);
                false
            }
            Some(update) if is_due => {
                self.outbox.send_message(connection, RelayMessage::View(update).into_bytes());
                views.set_base(view);
                false
            }
            _ => {
                views.add_unconfirmed(view);
                // A standby reconsiders in each of its slots, until a ping confirms the view.
                session.state.is_reachable || pace == Pace::Paced
            }
        }
    }

    /// Sends a changed topology if `is_due`. Returns whether it waits for an announcement instead.
    pub(super) fn update_topology(
        &mut self,
        connection: ConnectionId,
        is_attaching: bool,
        is_due: bool,
    ) -> bool {
        let session = self.sessions.by_connection.get_mut(&connection);
        let Some((session, snapshot)) = session.zip(self.replica.get_applied()) else {
            return false;
        };
        if session.sent_topology >= snapshot.topology.revision {
            return false;
        }
        let own_site = self.peers.own_site.unwrap_or_default();
        let slice = self.topology_slices.get_slice(&snapshot.topology, session.site, own_site);
        // Another relay may have sent a change that this one applied together with its reversal.
        if is_attaching || session.sent_topology < slice.changed_at {
            if !is_due {
                return true;
            }
            self.outbox.send_message(connection, slice.message.clone());
        }
        session.sent_topology = snapshot.topology.revision;
        false
    }

    pub(super) fn send_whole_view(&mut self, now: LocalTime, connection: ConnectionId) {
        if let Some(session) = self.sessions.by_connection.get_mut(&connection) {
            session.views.base = None;
            self.synchronize_session(now, connection);
        }
    }

    pub(super) fn repeat_unapplied_views(&mut self, now: LocalTime) {
        let sessions = self.sessions.by_connection.iter_mut();
        let overdue = sessions.filter_map(|(connection, session)| {
            (session.state.is_reachable && session.views.take_overdue(now)).then_some(*connection)
        });
        for connection in Vec::from_iter(overdue) {
            self.request_slot(now, connection);
        }
    }
}
