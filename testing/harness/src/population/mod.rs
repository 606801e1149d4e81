//! The nodes, users and channels that a scenario describes.

mod profiles;
mod setup;
#[cfg(test)]
pub(crate) mod tests;

use quayvox_routing::{ChannelId, HeadsetId, Profile, UserId};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

pub use setup::ResolveIdsError;

use crate::network::{Endpoint, EndpointKind};
use crate::random::{SeededRng, create_rng, is_in_share};
use crate::scenario::{
    AccessPointConfig, ChannelGroup, Event, EventAction, NodeRole, Scenario, apportion_by_zipf,
};

/// The ids of a user's first and second headset.
pub const HEADSET_IDS: [HeadsetId; 2] = [HeadsetId(1), HeadsetId(2)];

/// The state before any event. Ids are those of an empty cluster until `resolve_ids` is called.
/// An executor may replace `site_names` and `nodes` with those of an existing cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Population {
    pub site_names: Vec<String>,
    /// Control nodes, then the relays of each site, then the recorders.
    pub nodes: Vec<NodeSpec>,
    /// 0 lets the product choose.
    #[serde(default)]
    pub active_relays_per_site: u32,
    pub escalation_timeout_s: u32,
    /// The first `online_count` users are online.
    pub users: Vec<UserSpec>,
    pub online_count: usize,
    /// An upper bound of the share of online users whose emergency microphones are open together.
    #[serde(default)]
    pub emergency_talker_share: f64,
    /// The highest rate of changes that one event sustains.
    #[serde(default)]
    pub max_changes_per_s: f64,
    /// The user index of each headset from index `online_count` on. Earlier headsets have their user's index.
    #[serde(default)]
    pub second_headset_users: Vec<usize>,
    /// By group, then largest first.
    pub channels: Vec<ChannelSpec>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpec {
    pub name: String,
    pub role: NodeRole,
    pub site: usize,
    /// `None` at a site with one room.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub room: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserSpec {
    pub id: UserId,
    pub name: String,
    pub site: usize,
    /// Among the site's access points, of which 0 is the fullest.
    #[serde(default)]
    pub access_point: usize,
    /// In a scenario with emergencies, each site's first online user.
    #[serde(default)]
    pub dispatcher: bool,
    /// Of the first headset.
    #[serde(default, skip_serializing_if = "Profile::is_standard")]
    pub profile: Profile,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChannelSpec {
    pub id: ChannelId,
    pub name: String,
    pub group_index: usize,
    /// `None` for a cross-site channel.
    pub site: Option<usize>,
    /// The mean number of members that talk at once.
    pub talker_share: f64,
    #[serde(default)]
    pub safety_critical: bool,
    #[serde(default)]
    pub priority: bool,
    #[serde(default)]
    pub recorded: bool,
    pub members: Vec<Member>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub user_index: usize,
    pub can_speak: bool,
}

impl Population {
    /// `scenario` must have passed `Scenario::validate`.
    pub fn new(scenario: &Scenario) -> Self {
        let (config, site_count) = (scenario.population, scenario.cluster.sites);
        let user_sites = [config.online_users, config.enrolled_users - config.online_users]
            .into_iter()
            .flat_map(|total| (0..).zip(apportion_by_zipf(total, site_count, config.site_skew, 0)))
            .flat_map(|(site, user_count)| std::iter::repeat_n(site, user_count));
        let mut population = Self {
            site_names: (0..site_count).map(|site| format!("site-{site}")).collect(),
            nodes: build_nodes(scenario),
            active_relays_per_site: scenario.cluster.active_relays_per_site,
            escalation_timeout_s: scenario.cluster.escalation_timeout_s,
            users: (1..)
                .zip(user_sites)
                .map(|(id, site)| UserSpec {
                    id: UserId(id),
                    name: format!("user-{id}"),
                    site,
                    access_point: 0,
                    dispatcher: false,
                    profile: Profile::Standard,
                })
                .collect(),
            online_count: config.online_users,
            emergency_talker_share: 0.0,
            max_changes_per_s: (scenario.events.iter())
                .map(|event| match event.action {
                    EventAction::MoveUsers { count, over_s, batch_size, .. } => {
                        count.div_ceil(batch_size.max(1)) as f64 / over_s.max(1.0)
                    }
                    _ => 0.0,
                })
                .fold(0.0, f64::max),
            second_headset_users: (0..config.online_users)
                .filter(|&index| {
                    is_in_share(
                        scenario.seed,
                        "second headset",
                        index,
                        config.second_headset_percent,
                    )
                })
                .collect(),
            channels: Vec::new(),
        };
        let count_presses = |event: Event| match event.action {
            EventAction::RaiseEmergencies(presses) => Some(presses.count),
            _ => None,
        };
        if let Some(count) = scenario.expand_events().into_iter().filter_map(count_presses).max()
            && config.emergency_voice
        {
            population.emergency_talker_share =
                (count as f64 / config.online_users as f64).min(1.0);
        }
        if scenario.expand_events().iter().any(|event| {
            matches!(event.action, EventAction::RaiseEmergencies(_) | EventAction::Evacuate { .. })
        }) {
            let online_users = &mut population.users[..config.online_users];
            let sites = online_users.chunk_by_mut(|user, next| user.site == next.site);
            sites.for_each(|users| users[0].dispatcher = true);
        }
        if let Some(config) = scenario.network.access_points {
            population.assign_access_points(config);
        }
        for (index, group) in scenario.channel_groups.iter().enumerate() {
            population.add_group(
                index,
                group,
                &mut create_rng(scenario.seed, "group", index as u64),
            );
        }
        population.assign_profiles(scenario);
        population
    }

    pub fn count_headsets(&self) -> usize {
        self.online_count + self.second_headset_users.len()
    }

    pub fn get_user_index(&self, headset_index: usize) -> usize {
        headset_index
            .checked_sub(self.online_count)
            .map_or(headset_index, |index| self.second_headset_users[index])
    }

    pub fn get_node_endpoint(&self, node_index: usize) -> Endpoint {
        let kind = match self.nodes[node_index].role {
            NodeRole::Control | NodeRole::Recorder | NodeRole::Bridge => EndpointKind::Control,
            NodeRole::Relay => EndpointKind::Relay { node_index },
        };
        Endpoint { site: self.nodes[node_index].site, kind }
    }

    /// Returns the indexes of each access point's users.
    pub fn iter_access_points(&self) -> impl Iterator<Item = std::ops::Range<usize>> {
        let get_key = |user: &UserSpec| (user.site, user.access_point);
        let cells = self.users[..self.online_count]
            .chunk_by(move |user, next| get_key(user) == get_key(next));
        cells.scan(0, |end, users| Some(std::mem::replace(end, *end + users.len())..*end))
    }

    fn assign_access_points(&mut self, config: AccessPointConfig) {
        for users in
            self.users[..self.online_count].chunk_by_mut(|user, next| user.site == next.site)
        {
            let count = (users.len() as f64 / config.headsets_per_access_point).ceil() as usize;
            let sizes = apportion_by_zipf(users.len(), count, config.size_skew, 1);
            let ranks = (0..).zip(sizes).flat_map(|(rank, size)| std::iter::repeat_n(rank, size));
            users.iter_mut().zip(ranks).for_each(|(user, rank)| user.access_point = rank);
        }
    }

    fn add_group(&mut self, group_index: usize, group: &ChannelGroup, rng: &mut SeededRng) {
        let assignments = self.assign_members(group, rng);
        for (rank, ((site, mut users), talker_share)) in
            assignments.into_iter().zip(group.compute_talker_shares()).enumerate()
        {
            users.shuffle(rng);
            let speaker_count = group.count_speakers(users.len());
            let members = (0..)
                .zip(users)
                .map(|(index, user_index)| Member { user_index, can_speak: index < speaker_count })
                .collect();
            let id = ChannelId(self.channels.len() as u32 + 1);
            let name = format!("{}-{}", group.name, rank + 1);
            self.channels.push(ChannelSpec {
                id,
                name,
                group_index,
                site,
                talker_share,
                safety_critical: group.safety_critical,
                priority: group.priority,
                recorded: group.recorded,
                members,
            });
        }
    }

    /// Returns the site and the user indexes of each channel of `group`.
    fn assign_members(
        &self,
        group: &ChannelGroup,
        rng: &mut SeededRng,
    ) -> Vec<(Option<usize>, Vec<usize>)> {
        let mut unassigned = vec![Vec::new(); self.site_names.len()];
        for (user_index, user) in self.users[..self.online_count].iter().enumerate() {
            unassigned[user.site].push(user_index);
        }
        unassigned.iter_mut().for_each(|users| users.shuffle(rng));
        let site_sizes: Vec<usize> = unassigned.iter().map(Vec::len).collect();
        let sizes = group.compute_channel_sizes();
        let cross_site_count = (sizes.len() as f64 * group.cross_site_percent / 100.0).round();
        let mut is_cross_site: Vec<bool> =
            (0..sizes.len()).map(|index| index < cross_site_count as usize).collect();
        is_cross_site.shuffle(rng);

        let mut assignments = vec![(None, Vec::new()); sizes.len()];
        for (index, &size) in sizes.iter().enumerate().filter(|(index, _)| !is_cross_site[*index]) {
            // Choosing the least used site leaves users of every site for cross-site channels.
            let site = (0..unassigned.len()).rev().max_by_key(|&site| {
                let free_count = unassigned[site].len();
                (free_count.min(size), free_count * 1_000_000 / site_sizes[site].max(1))
            });
            let candidates = &mut unassigned[site.expect("a scenario has a site")];
            let users = candidates.split_off(candidates.len().saturating_sub(size));
            assignments[index] = (site.filter(|_| users.len() == size), users);
        }

        let mut pool = unassigned.concat();
        pool.shuffle(rng);
        for ((_, users), size) in assignments.iter_mut().zip(sizes) {
            while users.len() < size {
                let other_site_index = match users[..] {
                    [first] => pool
                        .iter()
                        .rposition(|&user| self.users[user].site != self.users[first].site),
                    _ => None,
                };
                users.push(pool.swap_remove(other_site_index.unwrap_or(pool.len() - 1)));
            }
        }
        assignments
    }
}

fn build_nodes(scenario: &Scenario) -> Vec<NodeSpec> {
    let cluster = scenario.cluster;
    let control_nodes = (0..cluster.control_nodes).map(|index| NodeSpec {
        name: format!("control-{index}"),
        role: NodeRole::Control,
        room: None,
        site: index % cluster.sites,
    });
    let relays = (0..cluster.sites).flat_map(|site| {
        (0..cluster.relays_per_site).map(move |index| NodeSpec {
            name: format!("relay-{site}-{index}"),
            role: NodeRole::Relay,
            room: (cluster.rooms_per_site > 1)
                .then(|| format!("room-{}", index % cluster.rooms_per_site)),
            site,
        })
    });
    let recorders = (0..cluster.sites * cluster.recorders_per_site).map(|index| NodeSpec {
        name: format!("recorder-{index}"),
        role: NodeRole::Recorder,
        room: None,
        site: index % cluster.sites,
    });
    control_nodes.chain(relays).chain(recorders).collect()
}
