//! The changes that add, edit and remove a line, and that start and end its calls. They consist of
//! ordinary operations, so the audit log, recordings and name histories need no rule for lines.

use crate::operation::{AddExternalUser, EndCall, RemoveUser, SetLine, SetLineCall, UpdateUser};
use crate::*;

impl Snapshot {
    /// Returns the operations that turn the `previous` slots, none for a new line, into `slot_count`
    /// slots of `line`, and its emergency slot. A call in progress keeps its target.
    pub fn derive_line_edit(
        &self,
        previous: &[SlotUser],
        line: &Line,
        slot_count: u32,
    ) -> Result<Vec<Operation>, String> {
        self.check_line_edit(previous, line, slot_count)?;
        let site = self.find_target_site(line.target);
        let site = site.map(|site| self.topology.sites[&site].name.to_string());
        let emergency_index = line.emergency_number.as_ref().map(|_| EMERGENCY_SLOT_INDEX);
        let indexes = Vec::from_iter((0..slot_count).chain(emergency_index));
        let surplus = previous.iter().filter(|entry| !indexes.contains(&entry.slot.index));
        let mut operations = derive_line_removal(&Vec::from_iter(surplus.copied()));
        for index in indexes {
            let entry = previous.iter().find(|entry| entry.slot.index == index);
            let call = entry.and_then(|entry| entry.slot.call.as_ref());
            let name = line.build_slot_name(index, call);
            match entry {
                None => operations.push(Operation::from(AddExternalUser {
                    name: name.clone(),
                    site: site.clone(),
                    profile: Profile::Line.into(),
                    expires_at_ms: None,
                })),
                Some(SlotUser { user, .. }) => {
                    let is_moved = user.site != self.find_target_site(line.target);
                    let site = is_moved.then(|| site.clone().unwrap_or_default());
                    operations.extend(derive_update(user, &name, site));
                }
            }
            operations.push(
                SetLine { user: name.clone(), line: Some(line.clone().into()), index }.into(),
            );
            if call.is_none() {
                let channels = entry.map_or(&[][..], |entry| &entry.user.channels);
                operations.extend(self.derive_memberships(&name, channels, line.target, |_| true));
            }
        }
        Ok(operations)
    }

    fn check_line_edit(
        &self,
        previous: &[SlotUser],
        line: &Line,
        slot_count: u32,
    ) -> Result<(), String> {
        line.validate_settings()?;
        let max_count = if line.radio.is_some() { 1 } else { MAX_CALLS_PER_LINE };
        if !(1..=max_count).contains(&slot_count) {
            return Err(format!("max_calls must be in 1..={max_count}, got {slot_count}"));
        }
        let old = previous.first().map(|entry| &entry.slot.line);
        if old.is_some_and(|old| old.radio.is_some() != line.radio.is_some()) {
            return Err("a line cannot change between telephone and radio; add another".into());
        }
        let namesake = self.find_line(&line.name).map(|slots| slots[0].slot.line.name.clone());
        if let Some(name) = namesake.filter(|name| old.is_none_or(|old| old.name != *name)) {
            return Err(format!("line {name:?} already exists"));
        }
        Ok(())
    }

    /// Returns the operations that give the slot `call` in place of its present one. The end of a
    /// call also ends its mute, and returns the slot to its line's channel.
    pub fn derive_call_change(
        &self,
        SlotUser { user, slot }: SlotUser,
        call: Option<LineCall>,
    ) -> Vec<Operation> {
        let mut name = slot.line.build_slot_name(slot.index, call.as_ref());
        // Someone may have taken the name while the slot had another.
        if self.find_user(&name).is_some_and(|other| other.id != user.id) {
            let suffix = format!(" [{}]", user.id);
            name = String::from_iter(name.chars().take(MAX_NAME_LENGTH - suffix.len())) + &suffix;
        }
        let target = match &call {
            Some(call) if call.is_dropped => LineTarget::default(),
            Some(call) => call.target,
            None => slot.line.target,
        };
        let is_same_call = slot.call.as_ref().zip(call.as_ref()).is_some_and(|(a, b)| a.id == b.id);
        let mut operations = Vec::from_iter(derive_update(user, &name, None));
        // The audit log shows the first operations, and names the caller in both.
        let user_name = if call.is_some() { name.clone() } else { user.name.to_string() };
        let position = if call.is_some() { operations.len() } else { 0 };
        operations.insert(position, SetLineCall { user: user_name, call }.into());
        operations.extend(user.call.map(|_| EndCall { user: name.clone() }.into()));
        if user.muted && slot.call.is_some() && !is_same_call {
            operations.push(Operation::unmute_user(&name));
        }
        let can_speak = |id| self.channels[&id].speakers.contains_key(&user.id);
        operations.extend(self.derive_memberships(&name, &user.channels, target, can_speak));
        operations
    }

    /// Returns the operations after which `user`, now in `channels`, is a speaker in only the
    /// channel of `target`.
    fn derive_memberships(
        &self,
        user: &str,
        channels: &[ChannelId],
        target: LineTarget,
        can_speak: impl Fn(ChannelId) -> bool,
    ) -> Vec<Operation> {
        let expected = target.channel.map(ChannelId).filter(|id| self.channels.contains_key(id));
        let left = channels.iter().filter(|id| Some(**id) != expected);
        let joined = expected.filter(|id| !channels.contains(id) || !can_speak(*id));
        left.map(|id| Operation::leave_channel(user, &self.channels[id].name))
            .chain(joined.map(|id| Operation::join_channel(user, &self.channels[&id].name, false)))
            .collect()
    }

    /// Returns the name of the channel or user, unless that has been removed.
    pub fn find_target_name(&self, target: LineTarget) -> Option<String> {
        let channel = target.channel.and_then(|id| self.channels.get(&ChannelId(id)));
        let user = target.user.and_then(|id| self.users.get(&UserId(id)));
        channel.map(|channel| channel.name.to_string()).or(user.map(|user| user.name.to_string()))
    }

    fn find_target_site(&self, target: LineTarget) -> Option<SiteId> {
        let channel = target.channel.and_then(|id| self.channels.get(&ChannelId(id))?.site);
        channel.or_else(|| self.users.get(&UserId(target.user?))?.site)
    }
}

pub fn derive_line_removal(slots: &[SlotUser]) -> Vec<Operation> {
    let names = slots.iter().map(|entry| entry.user.name.to_string());
    let removals = names.map(|user| {
        [SetLine { user: user.clone(), line: None, index: 0 }.into(), RemoveUser { user }.into()]
    });
    removals.flatten().collect()
}

fn derive_update(user: &User, name: &str, site: Option<String>) -> Option<Operation> {
    let name = (*user.name != *name).then(|| name.to_string());
    let is_changed = name.is_some() || site.is_some();
    let update = UpdateUser { user: user.name.to_string(), name, site, ..UpdateUser::default() };
    is_changed.then(|| update.into())
}
