//! Operations on the slots of a bridge's lines.

use super::*;
use crate::operation::{SetLine, SetLineCall};

pub(super) enum SlotEdit {
    Mute,
    /// It has been applied.
    Join(ChannelId),
    Leave(ChannelId),
}

impl Snapshot {
    pub(super) fn set_line(&mut self, SetLine { user, line, index }: &SetLine) -> EditResult {
        let user = self.require_user(user)?.clone();
        if user.profile != Profile::Line {
            let (name, profile) = (user.name.to_string(), user.profile);
            return Err(OperationError::UnexpectedProfile { name, profile });
        }
        let Some(line) = line else {
            self.edit_user(user.id).line = None;
            return Ok(());
        };
        line.validate_settings().map_err(OperationError::InvalidLine)?;
        let (call, line) =
            (user.line.as_ref().and_then(|slot| slot.call.clone()), Line::clone(line));
        let slot = LineSlot { line, index: *index, call, ignored_talkers: Vec::new() };
        self.edit_user(user.id).line = Some(Arc::new(slot));
        self.check_memberships(user.id)
    }

    pub(super) fn set_line_call(&mut self, SetLineCall { user, call }: &SetLineCall) -> EditResult {
        let user = self.require_user(user)?.clone();
        let slot = user.line.as_deref().filter(|slot| slot.line.radio.is_none());
        let slot = slot.ok_or_else(|| OperationError::NoCall(user.name.to_string()))?;
        self.edit_user(user.id).line =
            Some(Arc::new(LineSlot { call: call.clone(), ..slot.clone() }));
        Ok(())
    }

    /// Fails if `user` is a telephone slot without a call, and `edit` leaves it other than an
    /// unmuted speaker in just its line's channel.
    pub(super) fn check_idle_slot(&self, user: UserId, edit: SlotEdit) -> EditResult {
        let user = &self.users[&user];
        let slot = user.line.as_deref();
        let Some(slot) = slot.filter(|slot| slot.call.is_none() && slot.line.radio.is_none())
        else {
            return Ok(());
        };
        let target = slot.line.target.channel.map(ChannelId);
        let is_allowed = match edit {
            SlotEdit::Mute => false,
            // The line takes no call until an update, and the removal of its channel can be undone.
            _ if target.is_some_and(|id| !self.channels.contains_key(&id)) => true,
            SlotEdit::Join(channel) => {
                target == Some(channel) && self.channels[&channel].speakers.contains_key(&user.id)
            }
            SlotEdit::Leave(channel) => target != Some(channel),
        };
        if is_allowed {
            return Ok(());
        }
        Err(OperationError::InvalidLine(format!(
            "{:?} has no call, so this would apply to its next caller; wait for a call, or let an admin update line {:?}",
            user.name, slot.line.name
        )))
    }

    /// Fails if two lines would take the same calls, or transmit to the same radio.
    pub(super) fn check_line_addresses(&self) -> EditResult {
        let lines = Vec::from_iter(self.collect_lines().iter().map(|slots| &slots[0].slot.line));
        let mut owners = std::collections::BTreeMap::new();
        for line in lines {
            let radio = line.radio.clone().unwrap_or_default();
            let addresses = radio.parse_rtp_addresses();
            let qualify = |device: Option<String>| Some(format!("{} {}", radio.bridge?, device?));
            for (field, value) in [
                ("extension", line.extension.clone()),
                ("rtp_listen", addresses.map(|[listen, _]| listen.to_string())),
                ("rtp_send", addresses.map(|[_, send]| send.to_string())),
                ("sound_device", qualify(radio.sound_device.clone())),
                ("serial_port", qualify(radio.serial_port.clone())),
            ] {
                if let Some(other) = value.and_then(|value| owners.insert((field, value), line)) {
                    return Err(OperationError::InvalidLine(format!(
                        "lines {:?} and {:?} would have the same {field}",
                        other.name, line.name
                    )));
                }
            }
        }
        Ok(())
    }

    /// Updates what each slot derives from the bridges and the other lines. It runs at the end of
    /// a change, so that a view has a new radio's speak right only together with the rule to ignore it.
    pub(super) fn update_line_slots(&mut self) {
        let headsets = self.collect_bridge_headsets();
        let radios =
            Vec::from_iter(self.iter_line_slots().filter_map(|SlotUser { user, slot }| {
                Some((user.id, slot.line.radio.as_ref()?.network.as_deref().map(fold_name)))
            }));
        // A second line on a network would receive what the first one transmits there.
        let is_sole_line = |network: &Option<String>| {
            network.is_some() && radios.iter().filter(|(_, other)| other == network).count() == 1
        };
        for user in Vec::from_iter(self.iter_line_slots().map(|entry| entry.user.clone())) {
            let own = radios.iter().find(|(id, _)| *id == user.id);
            let ignored = radios.iter().filter(|(id, network)| {
                own.is_some_and(|(own_id, own_network)| {
                    id != own_id && !(own_network.is_some() && is_sole_line(network))
                })
            });
            let ignored_talkers = Vec::from_iter(ignored.map(|(id, _)| id.0));
            let slot = user.line.as_deref().expect("iter_line_slots yields only slots");
            if user.headsets != headsets || slot.ignored_talkers != ignored_talkers {
                let user = self.edit_user_status(user.id);
                user.headsets = headsets.clone();
                user.line = Some(Arc::new(LineSlot { ignored_talkers, ..slot.clone() }));
            }
        }
    }
}

impl User {
    /// Only bridges have the headsets of a slot.
    pub(super) fn refuse_line_slot(&self) -> EditResult {
        let (name, profile) = (&self.name, self.profile);
        match self.line {
            Some(_) => Err(OperationError::UnexpectedProfile { name: name.to_string(), profile }),
            None => Ok(()),
        }
    }
}

impl Operation {
    pub(super) fn affects_line_slots(&self) -> bool {
        matches!(self, Self::SetLine(_) | Self::AddNode(_) | Self::RemoveNode(_))
    }
}
