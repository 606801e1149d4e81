//! Operations on private calls. See `journal/calls-and-patches.md`.

use super::*;
use crate::operation::StartCall;

const CALL_NAME: &str = "private call";

impl Snapshot {
    pub fn get_next_call_id(&self) -> ChannelId {
        ChannelId::from_call_index(self.created.call_count)
    }

    pub(super) fn start_call(&mut self, operation: &StartCall) -> EditResult {
        let caller = self.resolve_routed_user(&operation.caller)?;
        let callee = self.resolve_routed_user(&operation.callee)?;
        if caller == callee {
            return Err(OperationError::SameUser(operation.callee.clone()));
        }
        if let User { name, profile: profile @ Profile::Announcement, .. } = &*self.users[&callee] {
            return Err(OperationError::UnexpectedProfile {
                name: name.to_string(),
                profile: *profile,
            });
        }
        self.end_call(caller);
        if self.users[&callee].call.is_some() {
            return Err(OperationError::Busy(self.users[&callee].name.to_string()));
        }
        let (id, version) = (self.get_next_call_id(), self.revision.version);
        self.created.call_count = self.created.call_count.wrapping_add(1);
        let mut slice = ChannelSlice {
            id,
            name: CALL_NAME.into(),
            call: Some(Call { caller, callee, is_answered: false }),
            changed_at: version,
            ..ChannelSlice::default()
        };
        for (party, other) in [(caller, callee), (callee, caller)] {
            self.users[&party].check_reach(&self.users[&other].name, self.users[&other].site)?;
            let user = self.edit_user_status(party);
            user.call = Some(id);
            let (name, right_id) = (user.name.clone(), RightId::from_channel(id));
            let speaker = Speaker { name, right_id, speak_since: version, muted: user.muted };
            slice.speakers.insert(party, speaker);
        }
        let listeners = [caller, callee].into_iter().collect();
        self.channels.insert(id, Arc::new(Channel { slice: slice.into(), site: None, listeners }));
        Ok(())
    }

    pub(super) fn answer_call(&mut self, name: &str) -> EditResult {
        let user = self.require_user(name)?.clone();
        let call = user.call.and_then(|id| self.edit_slice(id).call.as_mut());
        let call = call.filter(|call| call.callee == user.id);
        call.ok_or_else(|| OperationError::NoCall(name.into()))?.is_answered = true;
        Ok(())
    }

    pub(super) fn end_named_call(&mut self, name: &str) -> EditResult {
        let user = self.require_user(name)?;
        user.call.ok_or_else(|| OperationError::NoCall(name.into()))?;
        self.end_call(user.id);
        Ok(())
    }

    pub(super) fn end_call(&mut self, user: UserId) {
        let channel = self.users[&user].call.and_then(|id| self.channels.remove(&id));
        for party in channel.iter().flat_map(|channel| &channel.listeners) {
            self.edit_user_status(*party).call = None;
        }
    }
}
