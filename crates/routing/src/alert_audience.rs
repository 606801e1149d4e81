//! Who gets an emergency alert.

use crate::{Channel, ChannelId, SiteId, Snapshot, User, UserId};

/// A larger channel is never a crew.
const MAX_CREW_SIZE: usize = 64;

impl Snapshot {
    /// Returns the members of `sender`'s safety-critical channels or, if there are none, of the
    /// smallest other channel. A channel on which a dispatcher speaks is the last choice, because
    /// several crews share it. Priority channels never count, and only employees affect the choice.
    /// A guest, line or announcement is in no one else's crew. A user may appear more than once.
    pub fn collect_crew(&self, sender: UserId) -> Vec<UserId> {
        self.collect_crew_or_former(sender, &[])
    }

    /// Like `collect_crew`, but chooses among `former_channels` if `sender` has been removed.
    pub fn collect_crew_or_former(
        &self,
        sender: UserId,
        former_channels: &[ChannelId],
    ) -> Vec<UserId> {
        let can_hear = |id: &&UserId| **id == sender || self.users[*id].get_capabilities().is_staff;
        let is_person = |id: &&UserId| self.users[*id].is_employee();
        let count_members = |channel: &Channel| {
            channel.listeners.iter().filter(is_person).take(MAX_CREW_SIZE + 1).count()
        };
        let is_dispatcher = |id: &UserId| *id != sender && self.users[id].dispatcher;
        let compute_rank = |channel: &Channel| {
            let has_dispatcher = channel.speakers.keys().filter(is_person).any(is_dispatcher);
            (!channel.safety_critical).then_some((has_dispatcher, count_members(channel)))
        };
        let ids = self.users.get(&sender).map_or(former_channels, |user| &user.channels);
        let candidates: Vec<_> = (ids.iter().filter(|id| id.is_named()))
            .filter_map(|id| self.channels.get(id))
            .filter(|channel| !channel.priority && count_members(channel) <= MAX_CREW_SIZE)
            .map(|channel| (compute_rank(channel), channel))
            .collect();
        let best_rank = candidates.iter().map(|(rank, _)| *rank).min();
        let crews = candidates.iter().filter(|(rank, _)| Some(*rank) == best_rank);
        crews.flat_map(|(_, channel)| channel.listeners.iter().filter(can_hear).copied()).collect()
    }

    /// Returns whether `dispatcher` gets an alert that `sender` raised at `alert_site`.
    pub fn is_dispatcher_alerted(
        &self,
        dispatcher: &User,
        sender: UserId,
        alert_site: SiteId,
    ) -> bool {
        let home_site = self.users.get(&sender).and_then(|user| user.site);
        home_site.into_iter().chain([alert_site]).any(|site| {
            dispatcher.site.is_none_or(|own| own == site) && dispatcher.may_reach_site(Some(site))
        })
    }
}
