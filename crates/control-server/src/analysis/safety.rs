//! Finds what a change takes away from safety-critical channels that are in use. It compares the
//! routes before and after, so the answer does not depend on the operations that made the change.

use std::collections::BTreeSet;

use quayvox_control::ChangeCommand;
use quayvox_routing::{
    Change, Channel, ChannelId, HeadsetId, Loss, Operation, SiteId, Snapshot, User, UserId,
    collect_route_losses,
};

use super::held_back::DeferredOperations;
use crate::state::NodeState;

const MAX_DESCRIBED_LOSS_COUNT: usize = 50;
/// Applying one operation costs about as much as visiting this many channels.
const CHANNELS_PER_OPERATION: usize = 500;

/// The losses that need a dispatcher's confirmation.
pub struct SafetyRisks<'a> {
    state: &'a NodeState,
    losses: BTreeSet<(ChannelId, Loss)>,
    /// The channels whose losses need none, because nobody uses the channel or the lost headset.
    idle_channels: BTreeSet<ChannelId>,
}

impl<'a> SafetyRisks<'a> {
    pub fn from_snapshot(state: &'a NodeState, after: &Snapshot) -> Self {
        let before = &state.snapshot;
        let all_losses =
            collect_route_losses(before, [before, after], &after.diff(before), |_, _, _| true);
        let losses = collect_losses(state, before, after);
        let [all_channels, used_channels] = [&all_losses, &losses]
            .map(|losses| BTreeSet::from_iter(losses.iter().map(|(id, _)| *id)));
        Self { state, losses, idle_channels: &all_channels - &used_channels }
    }

    /// Makes `command` a conflict if a concurrent change gives it a loss in another channel.
    pub fn guard_command(&self, command: &mut ChangeCommand) {
        command.is_unconfirmed = true;
        command.idle_channels = self.idle_channels.iter().map(|id| id.0).collect();
    }

    /// An invalid change has no risk, because it never applies.
    pub fn from_operations(state: &'a NodeState, operations: &[Operation]) -> Self {
        let is_small = operations.len() * CHANNELS_PER_OPERATION < state.snapshot.channels.len();
        let applied = (is_small || has_safety_critical_channel(&state.snapshot))
            .then(|| state.snapshot.apply_change(&Change { operations: operations.into() }));
        match applied {
            Some(Ok(applied)) => Self::from_snapshot(state, &applied.snapshot),
            _ => Self { state, losses: BTreeSet::new(), idle_channels: BTreeSet::new() },
        }
    }

    /// Returns the names that the affected users have before the change.
    pub fn collect_user_names(&self) -> BTreeSet<&'a str> {
        let users = self.losses.iter().filter_map(|(_, loss)| match loss {
            Loss::Supervision => None,
            Loss::Membership(id) | Loss::Speech(id) | Loss::Headset(id) => Some(id),
        });
        users.map(|id| &*self.state.snapshot.users[id].name).collect()
    }

    /// Returns why the change needs confirmation, if it does.
    pub fn describe_risks(&self) -> Option<String> {
        let Snapshot { users, channels, .. } = &self.state.snapshot;
        let losses: Vec<_> = self.losses.iter().take(MAX_DESCRIBED_LOSS_COUNT).collect();
        let clauses = losses.chunk_by(|left, right| left.0 == right.0).map(|losses| {
            let effects = losses.iter().map(|(_, loss)| match loss {
                Loss::Supervision => "ends its alarms".into(),
                Loss::Membership(id) => format!("takes {} out", users[id].name),
                Loss::Speech(id) => format!("silences {}", users[id].name),
                Loss::Headset(id) => format!("revokes the headset of {}", users[id].name),
            });
            let (name, effects) = (&channels[&losses[0].0].name, Vec::from_iter(effects));
            format!("safety-critical channel {name:?} is in use, and this {}", effects.join(", "))
        });
        let text = clauses.reduce(|text, clause| text + "; " + &clause)?;
        Some(match self.losses.len() - losses.len() {
            0 => text,
            omitted_count => format!("{text}; and {omitted_count} more"),
        })
    }

    /// Splits `operations`, whose risks these are, into those that apply now and those that are
    /// held back: each that causes a loss, or depends on one that does. The held-back operations
    /// use the names that hold after the others.
    pub fn split_operations(&self, operations: Vec<Operation>) -> (Vec<Operation>, Vec<Operation>) {
        if self.losses.is_empty() {
            return (operations, Vec::new());
        }
        self.split_in_order(operations)
    }

    /// Like [`Self::split_operations`], but holds back an invalid operation even if there is no loss.
    pub fn split_in_order(&self, operations: Vec<Operation>) -> (Vec<Operation>, Vec<Operation>) {
        let is_risk = |&(channel, loss): &(ChannelId, Loss)| {
            let is_listed = |loss| self.losses.contains(&(channel, loss));
            match loss {
                Loss::Membership(id) | Loss::Speech(id) => {
                    is_listed(Loss::Membership(id)) || is_listed(Loss::Speech(id))
                }
                _ => is_listed(loss),
            }
        };
        let (mut snapshot, mut accepted) = (self.state.snapshot.clone(), Vec::new());
        let mut held_back = DeferredOperations::default();
        for operation in operations.iter().cloned() {
            let after = snapshot.apply_change(&operation.clone().into()).ok();
            let is_independent = !held_back.blocks_operation(&snapshot, &operation);
            let after = after.filter(|_| is_independent).map(|applied| applied.snapshot);
            match after
                .filter(|after| !collect_losses(self.state, &snapshot, after).iter().any(is_risk))
            {
                Some(after) => {
                    if !operation.list_changed_names().is_empty() {
                        held_back.follow_renames(&snapshot, &after);
                    }
                    snapshot = after;
                    accepted.push(operation);
                }
                None => held_back.push_operation(&snapshot, operation),
            }
        }
        // A loss that the batch reverts remains if the operation that reverts it is held back.
        if !collect_losses(self.state, &self.state.snapshot, &snapshot).is_empty() {
            return (Vec::new(), operations);
        }
        (accepted, held_back.operations)
    }
}

fn has_safety_critical_channel(snapshot: &Snapshot) -> bool {
    snapshot.channels.values().any(|channel| channel.safety_critical)
}

/// Considers the channels that are safety-critical and in use in `state`.
fn collect_losses(
    state: &NodeState,
    before: &Snapshot,
    after: &Snapshot,
) -> BTreeSet<(ChannelId, Loss)> {
    let affected = after.diff(before);
    let unreachable_sites = state.evidence.collect_unreachable_sites(&state.snapshot.topology);
    let mut losses =
        collect_route_losses(&state.snapshot, [before, after], &affected, |user, channel, lost| {
            iter_possible_headsets(state, &unreachable_sites, user, channel.site)
                .any(|headset| headset == lost)
        });
    let mut channels: BTreeSet<_> = losses.iter().map(|(id, _)| *id).collect();
    channels.retain(|id| is_in_use(state, &unreachable_sites, &state.snapshot.channels[id]));
    losses.retain(|(id, _)| channels.contains(id));
    losses
}

/// `unreachable_sites` is from `Evidence::collect_unreachable_sites`.
pub fn may_be_online(state: &NodeState, unreachable_sites: &BTreeSet<SiteId>, user: &User) -> bool {
    iter_possible_headsets(state, unreachable_sites, user, None).next().is_some()
}

/// Returns the headsets of `user`, a member of a channel of `channel_site`, that may be online. At a
/// site whose relays do not report, as after a restart of this node, that is any of them.
fn iter_possible_headsets(
    state: &NodeState,
    unreachable_sites: &BTreeSet<SiteId>,
    user: &User,
    channel_site: Option<SiteId>,
) -> impl Iterator<Item = (UserId, HeadsetId)> {
    let home_site = user.site.or(channel_site);
    let is_unreported = unreachable_sites.iter().any(|&site| {
        home_site.is_none_or(|home_site| home_site == site) || channel_site == Some(site)
    });
    let unreported = state.snapshot.iter_headsets(user).filter(move |_| is_unreported);
    let reported = [user.id].into_iter().chain(user.device).flat_map(|owner| {
        state.evidence.iter_possible_headsets(owner).map(move |headset| (owner, headset))
    });
    reported.chain(unreported)
}

/// A channel is in use while two members are online, even in silence, or one talks on it. A browser
/// that only listens does not count.
fn is_in_use(state: &NodeState, unreachable_sites: &BTreeSet<SiteId>, channel: &Channel) -> bool {
    let is_crew = |user: &UserId| !state.snapshot.users[user].is_monitoring(channel);
    let iter_members = || channel.listeners.iter().copied().filter(is_crew);
    let is_online = |user: &UserId| {
        iter_possible_headsets(state, unreachable_sites, &state.snapshot.users[user], channel.site)
            .next()
            .is_some()
    };
    let mut sessions = iter_members().flat_map(|user| state.soft.iter_sessions(user));
    iter_members().filter(is_online).nth(1).is_some()
        || sessions.any(|session| session.talk_channel == Some(channel.id))
}
