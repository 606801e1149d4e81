//! Finds operations that take a user out of a safety-critical channel that is in use.

use std::collections::HashMap;

use quayvox_routing::operation::{Leave, Move, RemoveChannel, RemoveUser};
use quayvox_routing::{Channel, ChannelId, Operation};

use crate::state::NodeState;

pub struct SafetyCheck<'a> {
    state: &'a NodeState,
    is_protected: HashMap<ChannelId, bool>,
}

impl<'a> SafetyCheck<'a> {
    pub fn new(state: &'a NodeState) -> Self {
        Self { state, is_protected: HashMap::new() }
    }

    /// Returns why `operation` needs confirmation, if it does.
    pub fn describe_risk(&mut self, operation: &Operation) -> Option<String> {
        let snapshot = &self.state.snapshot;
        let (subject, channel) = match operation {
            Operation::Leave(Leave { user, channel })
            | Operation::Move(Move { user, from: channel, .. }) => {
                let channel =
                    snapshot.find_channel(channel).filter(|channel| self.is_protected(channel))?;
                let user =
                    snapshot.find_user(user).filter(|user| channel.listeners.contains(&user.id))?;
                (&*user.name, channel)
            }
            Operation::RemoveUser(RemoveUser { user }) => {
                let user = snapshot.find_user(user)?;
                (
                    &*user.name,
                    snapshot.iter_user_channels(user).find(|channel| self.is_protected(channel))?,
                )
            }
            Operation::RemoveChannel(RemoveChannel { channel }) => (
                "all members",
                snapshot.find_channel(channel).filter(|channel| self.is_protected(channel))?,
            ),
            _ => return None,
        };
        let name = &channel.name;
        Some(format!(
            "this takes {subject} out of safety-critical channel {name:?}, which is in use"
        ))
    }

    /// A channel is in use while two members are online, even in silence, or one talks on it.
    fn is_protected(&mut self, channel: &Channel) -> bool {
        let soft = &self.state.soft;
        let is_in_use = || {
            let members = || channel.listeners.iter().copied();
            let mut sessions = members().flat_map(|user| soft.iter_sessions(user));
            members()
                .filter(|user| soft.iter_possible_sessions(*user).next().is_some())
                .nth(1)
                .is_some()
                || sessions.any(|session| session.talk_channel == Some(channel.id))
        };
        channel.safety_critical && *self.is_protected.entry(channel.id).or_insert_with(is_in_use)
    }
}
