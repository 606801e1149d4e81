//! The routing changes that create a population.

use quayvox_routing::operation::{
    AddChannel, AddExternalUser, AddHeadset, AddUser, SetEscalationTimeout, SetHeadsetProfile,
    SetNodeRoom, UpdateSite,
};
use quayvox_routing::{
    Change, ChannelId, DEFAULT_ESCALATION_TIMEOUT_S, Operation, Profile, UserId,
};

use super::{HEADSET_IDS, Population};

/// Each change costs several round trips, and a pass over the routes on each node.
const OPERATIONS_PER_CHANGE: usize = 100_000;

#[derive(Debug, thiserror::Error)]
#[error("the cluster has no user or channel named {0:?} after set-up")]
pub struct ResolveIdsError(String);

impl Population {
    /// Returns the changes that add users, headsets, channels and members, to be applied in order.
    /// The sites and nodes must exist already.
    pub fn build_setup_changes(&self) -> Vec<Change> {
        let get_site_name = |site: usize| self.site_names[site].clone();
        let mut operations: Vec<Operation> = Vec::new();
        let active_relays = self.active_relays_per_site;
        for site in self.site_names.iter().filter(|_| active_relays > 0) {
            operations.push(UpdateSite { site: site.clone(), active_relays }.into());
        }
        let timeout_s = self.escalation_timeout_s;
        for site in self.site_names.iter().filter(|_| timeout_s != DEFAULT_ESCALATION_TIMEOUT_S) {
            operations.push(SetEscalationTimeout { site: site.clone(), timeout_s }.into());
        }
        operations.extend(self.nodes.iter().filter_map(|node| {
            Some(Operation::from(SetNodeRoom { node: node.name.clone(), room: node.room.clone()? }))
        }));
        for user in &self.users {
            let site = Some(get_site_name(user.site));
            let (name, dispatcher, profile) =
                (user.name.clone(), user.dispatcher, user.profile.into());
            operations.push(match user.profile {
                Profile::Guest | Profile::Line => {
                    AddExternalUser { name, site, profile, expires_at_ms: None }.into()
                }
                _ => AddUser { name, site, dispatcher, number: None, ..Default::default() }.into(),
            });
            let headset = HEADSET_IDS[0].0;
            operations.push(AddHeadset { user: user.name.clone(), headset }.into());
            if user.profile == Profile::Page {
                operations
                    .push(SetHeadsetProfile { user: user.name.clone(), headset, profile }.into());
            }
        }
        for &index in &self.second_headset_users {
            operations.push(
                AddHeadset { user: self.users[index].name.clone(), headset: HEADSET_IDS[1].0 }
                    .into(),
            );
        }
        for channel in &self.channels {
            let (name, site) = (channel.name.clone(), channel.site.map(get_site_name));
            let (priority, safety_critical) = (channel.priority, channel.safety_critical);
            operations.push(
                AddChannel {
                    name,
                    site,
                    priority,
                    safety_critical,
                    recorded: channel.recorded,
                    ..Default::default()
                }
                .into(),
            );
            operations.extend(channel.members.iter().map(|member| {
                let user = &self.users[member.user_index];
                Operation::join_channel(&user.name, &channel.name, !member.can_speak)
            }));
        }
        operations
            .chunks(OPERATIONS_PER_CHANGE)
            .map(|chunk| Change { operations: chunk.to_vec() })
            .collect()
    }

    /// Prepends `prefix` to each user and channel name, for a cluster that already has others.
    pub fn add_name_prefix(&mut self, prefix: &str) {
        self.users.iter_mut().for_each(|user| user.name.insert_str(0, prefix));
        self.channels.iter_mut().for_each(|channel| channel.name.insert_str(0, prefix));
    }

    /// Replaces each id with the one that a cluster assigned to the name.
    pub fn resolve_ids(
        &mut self,
        find_user: impl Fn(&str) -> Option<UserId>,
        find_channel: impl Fn(&str) -> Option<ChannelId>,
    ) -> Result<(), ResolveIdsError> {
        for user in &mut self.users {
            user.id = find_user(&user.name).ok_or_else(|| ResolveIdsError(user.name.clone()))?;
        }
        for channel in &mut self.channels {
            channel.id =
                find_channel(&channel.name).ok_or_else(|| ResolveIdsError(channel.name.clone()))?;
        }
        Ok(())
    }
}
