//! The evacuations that this headset holds, and the one that it sounds. See `journal/evacuation.md`.

mod commands;
mod download;
mod reports;

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_audio::{EvacuationPlayer, EvacuationSound};
use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::evacuation::{Evacuation, EvacuationId, Evacuations};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;

use quayvox_routing::{ChannelId, SiteId};
use serde::Serialize;

pub use self::commands::EvacuationError;
use self::commands::PendingCommand;
use self::download::MessageDownload;
use self::reports::Reporter;
use crate::connection::send_message;
use crate::{Event, Headset, TalkMode};

/// A stored evacuation may have ended while the device was off, so it waits this long for a relay.
const RESTORE_DELAY: Duration = Duration::from_millis(2500);
/// A relay that has not sent an evacuation by then is offered it.
const OFFER_DELAY: Duration = Duration::from_secs(3);
/// A relay that has missed one of this many all-clears cannot restart the sound.
const RETAINED_ENDED_COUNT: usize = 4;
/// Between two repetitions: before, and after the wearer's confirmation.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];

/// The evacuation that a headset sounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct EvacuationStatus {
    pub id: EvacuationId,
    pub site: SiteId,
    pub is_drill: bool,
    pub is_confirmed: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct StoredEvacuation {
    #[prost(message, required, tag = 1)]
    evacuation: Evacuation,
    /// The wearer who has confirmed it, or else the device.
    #[prost(uint32, optional, tag = 2)]
    confirmed_by: Option<u32>,
}

struct HeldEvacuation {
    stored: StoredEvacuation,
    /// When it may start to sound; `None` from then on.
    sounds_at: Option<LocalTime>,
    /// When other relays are first offered it; `None` from then on.
    offer_at: Option<LocalTime>,
    /// The connections whose relay has sent it, or was offered it.
    informed: BTreeSet<ConnectionId>,
    /// `Event::EvacuationStarted` has named it.
    is_announced: bool,
    reporter: Reporter,
}

impl HeldEvacuation {
    fn new(stored: StoredEvacuation) -> Self {
        let (informed, reporter) = Default::default();
        Self { stored, sounds_at: None, offer_at: None, informed, is_announced: false, reporter }
    }
}

impl std::ops::Deref for HeldEvacuation {
    type Target = Evacuation;

    fn deref(&self) -> &Evacuation {
        &self.stored.evacuation
    }
}

#[derive(Default)]
pub(crate) struct EvacuationState {
    active: Vec<HeldEvacuation>,
    /// Oldest first.
    ended: Vec<Evacuation>,
    sounding: Option<EvacuationStatus>,
    commands: Vec<PendingCommand>,
    download: MessageDownload,
}

impl EvacuationState {
    pub fn restore(now: LocalTime, stored: &[StoredEvacuation]) -> Self {
        let (active, ended): (Vec<_>, Vec<_>) =
            stored.iter().cloned().partition(|stored| stored.evacuation.is_active());
        let restore_active = |stored| HeldEvacuation {
            sounds_at: Some(now + RESTORE_DELAY),
            ..HeldEvacuation::new(stored)
        };
        Self {
            active: active.into_iter().map(restore_active).collect(),
            ended: ended.into_iter().map(|stored| stored.evacuation).collect(),
            ..Self::default()
        }
    }

    pub fn get_status(&self) -> Option<EvacuationStatus> {
        self.sounding
    }

    /// Yields the sites whose live voice the headset plays.
    pub fn iter_voice_sites(&self) -> impl Iterator<Item = SiteId> {
        self.active.iter().map(|held| held.get_site())
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let held = self
            .active
            .iter()
            .flat_map(|held| [held.sounds_at, held.offer_at, held.reporter.due_at]);
        let commands = self.commands.iter().map(|pending| pending.due_at);
        held.flatten().chain(commands).chain(self.download.poll_timeout()).min()
    }

    fn find_ended(&self, id: EvacuationId) -> Option<&Evacuation> {
        self.ended.iter().find(|ended| ended.id == id)
    }
}

impl Headset {
    /// Returns whether the headset sounds an evacuation or a drill.
    pub fn is_evacuating(&self) -> bool {
        self.evacuations.sounding.is_some()
    }

    /// For a shell that schedules an evacuation's sound itself, and calls this before each `render`.
    /// Each start, new message and all-clear gives a new player.
    pub fn take_evacuation_player(&mut self) -> Option<Box<EvacuationPlayer>> {
        self.listener.evacuation_player.take()
    }

    /// Tells the roll call that the wearer has the evacuation. It keeps sounding, with longer pauses.
    pub fn confirm_evacuation(&mut self, now: LocalTime) -> Result<(), EvacuationError> {
        let site = self.evacuations.sounding.ok_or(EvacuationError::NotActive)?.site;
        let user = self.emergencies.get_user();
        // The wearer hears a concurrent one that arrived later as the same.
        let is_heard = |held: &&mut HeldEvacuation| {
            held.is_announced || held.get_site() == site && held.sounds_at.is_none()
        };
        for held in self.evacuations.active.iter_mut().filter(is_heard) {
            held.stored.confirmed_by = Some(user.0);
        }
        self.store_evacuations();
        self.update_evacuations(now);
        Ok(())
    }

    fn is_at_site(&self, site: SiteId) -> bool {
        let is_near = self.connections.get_site() == site
            || self.store.get_record().near_site == Some(site.0);
        self.views
            .applied
            .as_ref()
            .map_or(is_near, |view| view.user.hears_evacuation(site, is_near))
    }

    /// A device that is returned after a confirmation needs no other, but a new holder's does.
    fn is_confirmed(&self, held: &HeldEvacuation) -> bool {
        let user = self.emergencies.get_user();
        held.stored.confirmed_by.is_some_and(|id| id == user.0 || user == self.config.user)
    }

    /// Stores and reports the site whose relays were near last, unless that is the configured one.
    pub(crate) fn update_near_site(&mut self) {
        let mut near_site = self.store.get_record().near_site;
        if let Some(site) = self.connections.find_near_site() {
            let found = (site != self.config.site).then_some(site.0);
            if std::mem::replace(&mut near_site, found) != found {
                self.store.edit_record(|record| record.near_site = found);
            }
        }
        let reported = near_site.filter(|site| *site != self.connections.get_site().0);
        if let Some(message) =
            self.device_reports.edit_details(|details| details.near_site = reported)
        {
            self.connections.broadcast_message(message, &mut self.outputs);
        }
    }

    pub(crate) fn handle_evacuations(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        copies: Evacuations,
    ) {
        for copy in copies.evacuations.iter().filter(|copy| !copy.is_active()) {
            self.flush_confirmation(now, copy.id);
        }
        let (state, mut has_changed) = (&mut self.evacuations, false);
        for copy in copies.evacuations {
            if let Some(ended) = state.find_ended(copy.id) {
                if copy.is_active() {
                    let offer =
                        HeadsetMessage::OfferEvacuations([ended.clone()].into_iter().collect());
                    send_message(connection, offer, &mut self.outputs);
                }
            } else if !copy.is_active() {
                state.active.retain(|held| held.id != copy.id);
                state.ended.push(copy);
                state.ended.drain(..state.ended.len().saturating_sub(RETAINED_ENDED_COUNT));
                has_changed = true;
            } else if let Some(held) = state.active.iter_mut().find(|held| held.id == copy.id) {
                held.informed.insert(connection);
                held.sounds_at = None;
            } else {
                let mut held =
                    HeldEvacuation::new(StoredEvacuation { evacuation: copy, confirmed_by: None });
                (held.offer_at, held.informed) = (Some(now + OFFER_DELAY), [connection].into());
                state.active.push(held);
                has_changed = true;
            }
        }
        if has_changed {
            self.store_evacuations();
            self.update_routes(now);
        }
        self.update_evacuations(now);
    }

    /// For a headset that no all-clear can reach.
    pub(crate) fn discard_evacuations(&mut self, now: LocalTime) {
        if !std::mem::take(&mut self.evacuations.active).is_empty() {
            self.store_evacuations();
            self.update_evacuations(now);
        }
    }

    fn store_evacuations(&mut self) {
        let ended = self.evacuations.ended.iter().cloned();
        let ended = ended.map(|evacuation| StoredEvacuation { evacuation, confirmed_by: None });
        let stored =
            ended.chain(self.evacuations.active.iter().map(|held| held.stored.clone())).collect();
        self.store.edit_record(|record| record.evacuations = stored);
    }

    /// Follows each change of the timers, the site, the wearer and the relays.
    pub(crate) fn update_evacuations(&mut self, now: LocalTime) {
        self.request_message_chunk(now);
        self.send_evacuation_commands(now);
        if self.evacuations.active.is_empty() && self.evacuations.sounding.is_none() {
            return;
        }
        for held in &mut self.evacuations.active {
            held.sounds_at.take_if(|time| *time <= now);
            held.offer_at.take_if(|time| *time <= now);
        }
        self.update_sounding_evacuation();
        self.offer_evacuations();
        self.send_evacuation_reports(now);
    }

    /// Each relay that knows that the headset holds an evacuation sends it the all-clear.
    fn offer_evacuations(&mut self) {
        for held in self.evacuations.active.iter_mut().filter(|held| held.offer_at.is_none()) {
            for session in self.connections.iter_active() {
                if held.informed.insert(session.connection) {
                    held.informed.retain(|connection| self.connections.is_open(*connection));
                    let offer = [held.stored.evacuation.clone()].into_iter().collect();
                    send_message(
                        session.connection,
                        HeadsetMessage::OfferEvacuations(offer),
                        &mut self.outputs,
                    );
                }
            }
        }
    }

    /// A real evacuation precedes a drill, and then an unconfirmed one.
    fn update_sounding_evacuation(&mut self) {
        let candidates = (self.evacuations.active.iter().enumerate())
            .filter(|(_, held)| held.sounds_at.is_none() && self.is_at_site(held.get_site()));
        let chosen = candidates.min_by_key(|(_, held)| (held.is_drill, self.is_confirmed(held)));
        let status = chosen.map(|(_, held)| EvacuationStatus {
            id: held.id,
            site: held.get_site(),
            is_drill: held.is_drill,
            is_confirmed: self.is_confirmed(held),
        });
        let (index, previous) = (chosen.map(|(index, _)| index), self.evacuations.sounding);
        self.evacuations.sounding = status;
        if status == previous {
            return;
        }
        if let Some((status, index)) = status.zip(index) {
            let is_continued = previous
                .is_some_and(|old| (old.site, old.is_drill) == (status.site, status.is_drill));
            let held = &mut self.evacuations.active[index];
            if !(held.is_announced && is_continued) {
                let started_by = held.start.name.clone();
                self.outputs.emit_event(Event::EvacuationStarted { status, started_by });
                self.listener.evacuation_player = None;
            }
            // One confirmation covers each evacuation of the site that the wearer hears as one.
            for held in
                self.evacuations.active.iter_mut().filter(|held| held.get_site() == status.site)
            {
                held.is_announced = true;
            }
            self.update_evacuation_sound();
        } else if let Some(status) = previous {
            let end = self.evacuations.find_ended(status.id).and_then(|ended| ended.end.as_ref());
            let has_all_clear = end.is_some() && self.config.is_decoding;
            let ended_by = end.map(|end| end.name.clone());
            self.outputs.emit_event(Event::EvacuationEnded { status, ended_by });
            self.listener.evacuation_player =
                has_all_clear.then(|| EvacuationPlayer::new_all_clear().into());
        }
    }

    /// A loudspeaker's sound would enter the microphone, and mask the wearer's words for all listeners.
    pub(crate) fn yield_evacuation_to_wearer(&mut self, now: LocalTime) {
        if self.listener.evacuation_player.is_some()
            && self.is_talking()
            && (self.get_talk_mode() != TalkMode::OpenMicrophone
                || self.get_talk_channel().is_some_and(ChannelId::is_alert))
        {
            self.listener.evacuation_levels.record_own_speech(now, &self.listener.volume);
        }
    }

    fn update_evacuation_sound(&mut self) {
        let Some(status) = self.evacuations.sounding.filter(|_| self.config.is_decoding) else {
            return;
        };
        let sound = EvacuationSound {
            is_drill: status.is_drill,
            message: self.evacuations.download.collect_frames(status.site),
            pause: PAUSES[usize::from(status.is_confirmed)],
        };
        match &mut self.listener.evacuation_player {
            Some(player) => player.update_sound(sound),
            player => *player = Some(EvacuationPlayer::new(sound).into()),
        }
    }
}
