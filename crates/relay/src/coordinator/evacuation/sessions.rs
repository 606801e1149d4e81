//! Delivers evacuations to headsets, and takes their offers and their dispatchers' commands.

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_protocol::access::RelayMessage;
use quayvox_protocol::evacuation::{
    Evacuation, EvacuationAction, EvacuationCommand, EvacuationId, EvacuationOrder,
    EvacuationRefusal, Evacuations,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::SiteId;

use super::EvacuationSource;
use crate::coordinator::Coordinator;
use crate::coordinator::sessions::AttachedSession;
use crate::coordinator::views::Pace;

/// The headsets of a full access point acknowledge a start within this time without making speech late.
const PRIMARY_PERIOD: Duration = Duration::from_millis(300);
/// The standby's copy covers a primary that has failed unnoticed, within the target of 1 s.
const STANDBY_PERIOD: Duration = Duration::from_millis(700);
/// Bounds the signature checks for one offer, and what a faulty dispatcher's headset can start.
const MAX_ACTIVE_COUNT: usize = 16;

#[derive(Default)]
pub(in crate::coordinator) struct SessionEvacuations {
    /// Those that the headset holds as active, as far as this session has shown.
    held_ids: BTreeSet<EvacuationId>,
    /// Those that the headset has offered and this relay could not verify. It may learn them later.
    unverified_ids: BTreeSet<EvacuationId>,
    /// The sites whose evacuation channel the session hears.
    pub(super) voice_sites: BTreeSet<SiteId>,
    /// The `EvacuationMessage::version` that the headset has been told of.
    pub announced_version: u64,
    /// When the headset was last heard, while it is unreachable.
    pub(super) silent_since: Option<LocalTime>,
}

impl AttachedSession {
    /// Returns whether the headset is at `site`.
    pub(super) fn is_at_site(&self, site: SiteId) -> bool {
        self.site == site
            || self.device_details.and_then(|details| details.near_site) == Some(site.0)
    }
}

impl Coordinator {
    /// Call it after a start, an end or a new stored message.
    pub(super) fn schedule_evacuation_deliveries(&mut self, now: LocalTime) {
        for connection in self.sessions.collect_connections() {
            self.update_roll_calls(now, connection);
            self.update_session_evacuations(now, connection, Pace::Paced);
        }
    }

    pub(super) fn schedule_evacuation_slot(&mut self, now: LocalTime, connection: ConnectionId) {
        let Some(session) = self.sessions.by_connection.get(&connection) else { return };
        let period = if session.state.is_primary { PRIMARY_PERIOD } else { STANDBY_PERIOD };
        self.pacer.schedule(now, connection, session.user, period);
        self.schedule_pacing();
    }

    /// Sends what the headset lacks or, at `Pace::Paced`, requests a slot for that. The session's alert
    /// channels must be updated afterwards.
    pub(in crate::coordinator) fn update_session_evacuations(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        pace: Pace,
    ) {
        let session = self.sessions.by_connection.get_mut(&connection);
        let Some((session, snapshot)) = session.zip(self.snapshot.as_ref()) else { return };
        let (state, own) = (&self.evacuations, &mut session.evacuations);
        let is_known = |id: &EvacuationId| state.table.get_evacuation(*id).is_some();
        own.held_ids.extend(own.unverified_ids.extract_if(.., is_known));
        let own = &session.evacuations;
        let announcement = state.message.find_announcement(session);
        if state.channels.is_empty() && own.held_ids.is_empty() && announcement.is_none() {
            return;
        }
        let Some(user) = snapshot.users.get(&snapshot.get_acting_user(session.subject)) else {
            return;
        };
        let is_needed = |site| {
            user.may_evacuate_site(site) || user.hears_evacuation(site, session.is_at_site(site))
        };
        let needed = || state.table.iter_active().filter(|active| is_needed(active.get_site()));
        let started = needed().filter(|active| !own.held_ids.contains(&active.id));
        let ended = own.held_ids.iter().filter_map(|id| match state.table.get_evacuation(*id) {
            Some(held) => (!held.is_active()).then(|| held.clone()),
            None => {
                Some(Evacuation { id: *id, end: Some(Default::default()), ..Default::default() })
            }
        });
        let changes = Evacuations::from_iter(started.cloned().chain(ended));
        let voice_sites = BTreeSet::from_iter(needed().map(Evacuation::get_site));
        if changes.evacuations.is_empty()
            && announcement.is_none()
            && voice_sites == own.voice_sites
        {
            return;
        } else if pace == Pace::Paced {
            return self.schedule_evacuation_slot(now, connection);
        }
        let own_site = self.peers.own_site.map(|site| site.0);
        let unserved = Vec::from_iter(needed().filter_map(|active| {
            let site = own_site.filter(|site| *site != active.id.site)?;
            let serving_sites = (!active.serving_sites.contains(&site)).then(|| vec![site])?;
            Some(Evacuation { serving_sites, ..active.clone() })
        }));
        session.evacuations.voice_sites = voice_sites;
        session.evacuations.announced_version = announcement
            .as_ref()
            .map_or(session.evacuations.announced_version, |chunk| chunk.version);
        self.send_evacuations_to_headset(connection, changes);
        if let Some(chunk) = announcement {
            self.send_to_headset(connection, RelayMessage::MessageChunk(chunk));
        }
        self.update_roll_calls(now, connection);
        self.merge_evacuations(now, EvacuationSource::Local, unserved);
    }

    fn send_evacuations_to_headset(&mut self, connection: ConnectionId, mut batch: Evacuations) {
        let session = self.sessions.by_connection.get_mut(&connection);
        let Some(session) = session.filter(|_| !batch.evacuations.is_empty()) else { return };
        for evacuation in &mut batch.evacuations {
            evacuation.serving_sites.clear();
            match evacuation.is_active() {
                true => session.evacuations.held_ids.insert(evacuation.id),
                false => session.evacuations.held_ids.remove(&evacuation.id),
            };
        }
        self.send_to_headset(connection, RelayMessage::Evacuations(batch));
    }

    pub(in crate::coordinator) fn accept_offered_evacuations(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        offer: Evacuations,
    ) {
        let copies = offer.evacuations.into_iter().take(MAX_ACTIVE_COUNT);
        let copies = Vec::from_iter(copies.map(|copy| Evacuation {
            is_logged: false,
            serving_sites: Vec::new(),
            ..copy
        }));
        let ids = Vec::from_iter(copies.iter().map(|copy| copy.id));
        let answers = self.merge_evacuations(now, EvacuationSource::Headset, copies);
        self.send_evacuations_to_headset(connection, answers.into_iter().collect());
        let Some(session) = self.sessions.by_connection.get_mut(&connection) else { return };
        let is_active = |id: &EvacuationId| {
            self.evacuations.table.get_evacuation(*id).is_some_and(Evacuation::is_active)
        };
        let is_unknown = |id: &EvacuationId| self.evacuations.table.get_evacuation(*id).is_none();
        let unverified = &mut session.evacuations.unverified_ids;
        let free_count = MAX_ACTIVE_COUNT - unverified.len();
        unverified.extend(ids.iter().copied().filter(is_unknown).take(free_count));
        session.evacuations.held_ids.extend(ids.into_iter().filter(is_active));
    }

    pub(in crate::coordinator) fn execute_evacuation_command(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        command: EvacuationCommand,
    ) {
        match self.sign_evacuation_command(now, connection, command) {
            Ok(evacuation) => {
                self.merge_evacuations(now, EvacuationSource::Local, [evacuation.clone()]);
                self.send_evacuations_to_headset(connection, [evacuation].into_iter().collect());
                self.synchronize_session(now, connection);
            }
            Err(reason) => {
                let refusal = EvacuationRefusal { command, reason: reason.into() };
                self.send_to_headset(connection, RelayMessage::EvacuationRefusal(refusal));
            }
        }
    }

    /// Returns the evacuation as `command` leaves it, or the reason for a refusal.
    fn sign_evacuation_command(
        &self,
        now: LocalTime,
        connection: ConnectionId,
        command: EvacuationCommand,
    ) -> Result<Evacuation, &'static str> {
        let (session, site) = (&self.sessions.by_connection[&connection], SiteId(command.id.site));
        let snapshot = self.snapshot.as_ref().ok_or("the relay has no routes")?;
        let is_locked = session.device_details.is_some_and(|details| details.is_locked);
        let user = (snapshot.users.get(&session.user))
            .filter(|user| user.may_evacuate_site(site) && !is_locked)
            .ok_or("only a dispatcher of that site can start or end its evacuation")?;
        let (state, keyring) = (&self.evacuations, &*self.config.keyring);
        let order =
            EvacuationOrder::new(&user.name, Some(user.id.0), state.convert_to_unix_ms(now));
        let action = EvacuationAction::try_from(command.action)
            .map_err(|_| "the relay does not know this command")?;
        match (action, state.table.get_evacuation(command.id)) {
            (EvacuationAction::End, Some(held)) if held.is_active() => {
                Ok(held.sign_end(order, keyring))
            }
            (_, Some(held)) => Ok(held.clone()),
            (EvacuationAction::End, None) => Err("the relay does not hold this evacuation"),
            _ if !snapshot.topology.sites.contains_key(&site) => Err("there is no such site"),
            _ if state.iter_active(site).count() >= MAX_ACTIVE_COUNT => {
                Err("the site is being evacuated already")
            }
            (action, None) => {
                let is_drill = action == EvacuationAction::StartDrill;
                Ok(state.table.create_evacuation(command.id, is_drill, order, keyring))
            }
        }
    }
}
