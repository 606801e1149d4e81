//! A dispatcher's commands: to start, end and address an evacuation. None needs a control node.

use std::time::Duration;

use quayvox_audio::Cue;
use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::evacuation::{
    EvacuationAction, EvacuationCommand, EvacuationId, EvacuationRefusal,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{ChannelId, SiteId};
use rand::RngExt;

use crate::talk::Diversion;
use crate::{Event, Headset, TalkError};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The dispatcher must learn of a failure, and a command must not take effect much later.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvacuationError {
    #[error("there is no evacuation")]
    NotActive,
    #[error("only a dispatcher of that site can start, end or address its evacuation")]
    NotPermitted,
    #[error("the site is being evacuated, so no drill can start")]
    AlreadyActive,
    #[error(transparent)]
    Talk(#[from] TalkError),
}

pub(super) struct PendingCommand {
    command: EvacuationCommand,
    pub due_at: LocalTime,
    deadline: LocalTime,
}

impl Headset {
    /// Returns the sites whose active evacuations this headset holds, in id order.
    pub fn list_evacuated_sites(&self) -> Vec<SiteId> {
        std::collections::BTreeSet::from_iter(self.evacuations.iter_voice_sites())
            .into_iter()
            .collect()
    }

    /// Has no effect if the same kind is active already. A failure is an `Event::EvacuationRefused`.
    pub fn start_evacuation(
        &mut self,
        now: LocalTime,
        site: SiteId,
        is_drill: bool,
    ) -> Result<(), EvacuationError> {
        self.check_evacuation_right(site)?;
        let action = if is_drill { EvacuationAction::StartDrill } else { EvacuationAction::Start };
        let state = &self.evacuations;
        let active = state.active.iter().filter(|held| held.get_site() == site);
        let is_only_drill = active.map(|held| held.is_drill).min();
        let mut pending = state.commands.iter().map(|pending| pending.command);
        if is_drill && is_only_drill == Some(false) {
            return Err(EvacuationError::AlreadyActive);
        } else if is_only_drill != Some(is_drill)
            && !pending.any(|command| (command.id.site, command.action()) == (site.0, action))
        {
            let id = EvacuationId { site: site.0, nonce: self.rng.random() };
            self.submit_evacuation_command(now, id, action);
        }
        Ok(())
    }

    /// Gives the all-clear for each evacuation of `site` that this headset holds.
    pub fn end_evacuation(&mut self, now: LocalTime, site: SiteId) -> Result<(), EvacuationError> {
        self.check_evacuation_right(site)?;
        let state = &mut self.evacuations;
        // A relay may have executed a start that it has not answered yet.
        let pending = state.commands.extract_if(.., |pending| pending.command.id.site == site.0);
        let mut ids = Vec::from_iter(pending.map(|pending| pending.command.id));
        ids.extend(state.active.iter().map(|held| held.id).filter(|id| id.site == site.0));
        ids.first().ok_or(EvacuationError::NotActive)?;
        ids.into_iter()
            .for_each(|id| self.submit_evacuation_command(now, id, EvacuationAction::End));
        Ok(())
    }

    /// Sends the next bursts to each device at `site`, until `hang_up` or the all-clear.
    pub fn address_evacuation(
        &mut self,
        now: LocalTime,
        site: SiteId,
    ) -> Result<(), EvacuationError> {
        self.check_evacuation_right(site)?;
        self.list_evacuated_sites()
            .contains(&site)
            .then_some(())
            .ok_or(EvacuationError::NotActive)?;
        let (channel, view) =
            (ChannelId::from_evacuated_site(site), self.get_routes().ok_or(TalkError::NoView)?);
        let error = if view.user.muted { TalkError::Muted } else { TalkError::NoSpeakRight };
        view.get_talk_route(channel).ok_or(error)?;
        let was_in_call = self.transmitter.get_diversion().is_some_and(Diversion::is_call);
        self.divert_talk(Some(Diversion::Channel(channel)));
        if was_in_call {
            self.end_call(now);
        }
        Ok(())
    }

    /// Before the first view, only the relay checks the right.
    fn check_evacuation_right(&self, site: SiteId) -> Result<(), EvacuationError> {
        let is_permitted = self.get_routes().is_none_or(|view| view.user.may_evacuate_site(site));
        is_permitted.then_some(()).ok_or(EvacuationError::NotPermitted)
    }

    fn submit_evacuation_command(
        &mut self,
        now: LocalTime,
        id: EvacuationId,
        action: EvacuationAction,
    ) {
        let command = EvacuationCommand { id, action: action.into() };
        self.evacuations.commands.push(PendingCommand {
            command,
            due_at: now,
            deadline: now + COMMAND_TIMEOUT,
        });
        self.send_evacuation_commands(now);
    }

    pub(super) fn send_evacuation_commands(&mut self, now: LocalTime) {
        for mut pending in std::mem::take(&mut self.evacuations.commands) {
            let PendingCommand { command, due_at, deadline } = pending;
            let is_started = || self.evacuations.active.iter().any(|held| held.id == command.id);
            if self.evacuations.find_ended(command.id).is_some()
                || command.action() != EvacuationAction::End && is_started()
            {
                continue;
            } else if deadline <= now {
                self.report_refusal(
                    "no relay has answered, so the outcome is unknown; try again".into(),
                );
                continue;
            } else if due_at <= now {
                pending.due_at = now + RETRY_INTERVAL;
                self.connections.broadcast_message(
                    HeadsetMessage::EvacuationCommand(command),
                    &mut self.outputs,
                );
            }
            self.evacuations.commands.push(pending);
        }
    }

    /// Another relay may only be behind the primary.
    pub(crate) fn handle_evacuation_refusal(
        &mut self,
        connection: ConnectionId,
        refusal: EvacuationRefusal,
    ) {
        let commands = &mut self.evacuations.commands;
        if self.connections.get_primary().is_some_and(|primary| primary.connection == connection)
            && let Some(index) =
                commands.iter().position(|pending| pending.command == refusal.command)
        {
            commands.remove(index);
            self.report_refusal(refusal.reason);
        }
    }

    fn report_refusal(&mut self, reason: String) {
        self.outputs.emit_event(Event::EvacuationRefused { reason });
        self.outputs.play_cue(Cue::RequestRefused);
    }
}
