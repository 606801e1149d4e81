//! Where the members of a channel are attached, and which of them can be reached.

use std::collections::BTreeSet;

use quayvox_protocol::trunk::Availability;
use quayvox_routing::{Channel, NodeId, SiteId, Snapshot, UserId};
use smallvec::{Array, SmallVec};

use super::Coordinator;
use super::peers::Scope;
use super::presence::PresenceTable;
use crate::worker::{Destinations, SpeechClass};

#[derive(Default)]
pub(super) struct Audience {
    pub destinations: Destinations,
    /// In id order.
    pub reachable_members: Vec<(UserId, Availability)>,
    pub partitioned_sites: BTreeSet<u32>,
    pub unknown_sites: BTreeSet<u32>,
}

#[derive(Debug, PartialEq, Eq)]
struct Member {
    id: UserId,
    home_site: Option<SiteId>,
    attachments: SmallVec<[(NodeId, Availability); 2]>,
}

/// What the snapshot and the presence table hold on a channel's members, copied in id order. Looking
/// each member up costs several cache misses. See `journal/full-size-run.md`.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct MemberTable(Vec<Member>);

impl MemberTable {
    pub fn new(snapshot: &Snapshot, channel: &Channel, presence: &PresenceTable) -> Self {
        let mut ids = Vec::from_iter(snapshot.iter_audience(channel));
        ids.sort_unstable();
        ids.dedup();
        let members = ids.into_iter().map(|id| Member {
            id,
            home_site: snapshot.users.get(&id).and_then(|user| user.site),
            attachments: collect_attachments(presence, id),
        });
        Self(members.collect())
    }

    pub fn update_attachments(&mut self, user: UserId, presence: &PresenceTable) {
        if let Ok(index) = self.0.binary_search_by_key(&user, |member| member.id) {
            self.0[index].attachments = collect_attachments(presence, user);
        }
    }

    pub fn remove_attachments(&mut self, node: NodeId) {
        for member in &mut self.0 {
            member.attachments.retain(|(other, _)| *other != node);
        }
    }
}

fn collect_attachments(
    presence: &PresenceTable,
    user: UserId,
) -> SmallVec<[(NodeId, Availability); 2]> {
    presence.get_attachments(user).iter().map(|entry| (entry.node, entry.availability)).collect()
}

impl Coordinator {
    /// `unknown_sites` is the result of `collect_unknown_sites`.
    pub(super) fn locate_audience(
        &self,
        (snapshot, channel): (&Snapshot, &Channel),
        members: &MemberTable,
        unknown_sites: &BTreeSet<SiteId>,
    ) -> Audience {
        let mut audience = Audience::default();
        let destinations = &mut audience.destinations;
        destinations.class = match (channel.safety_critical, channel.priority) {
            (true, _) => SpeechClass::SafetyCritical,
            (false, true) => SpeechClass::Priority,
            (false, false) => SpeechClass::Ordinary,
        };
        for member in &members.0 {
            // The home site always gets the frames, so speech does not wait for its presence.
            if let Some(site) = member.home_site {
                insert_sorted(&mut destinations.remote_sites, site);
            }
            let (mut availability, mut partitioned_site) = (Availability::Unreachable, None);
            for &(node, stated) in &member.attachments {
                let Some(peer) = self.peers.by_node.get(&node) else {
                    availability = availability.max(stated);
                    continue;
                };
                if peer.state.is_up || self.presence.is_paused(node) {
                    availability = availability.max(stated);
                }
                if peer.scope == Some(Scope::Mesh) {
                    insert_sorted(&mut destinations.mesh_peers, node);
                    continue;
                }
                if member.home_site != Some(peer.site) {
                    insert_sorted(&mut destinations.remote_sites, peer.site);
                }
                if stated.can_hear()
                    && !peer.state.is_up
                    && !self.presence.starting_trunks.contains_key(&node)
                    && !self.peers.is_site_up(peer.site)
                {
                    partitioned_site = Some(peer.site.0);
                }
            }
            if availability > Availability::Unreachable {
                audience.reachable_members.push((member.id, availability));
            } else if (partitioned_site.is_some() || !unknown_sites.is_empty())
                && let Some(user) = snapshot.users.get(&member.id)
            {
                let ids = channel.patches.iter().map(|link| link.channel).chain([channel.id]);
                let mut channels = ids.filter_map(|id| snapshot.channels.get(&id));
                if channels.any(|channel| !user.is_monitoring(channel)) {
                    audience.partitioned_sites.extend(partitioned_site);
                    let sites = unknown_sites
                        .iter()
                        .filter(|site| user.site.is_none_or(|home| home == **site));
                    audience.unknown_sites.extend(sites.map(|site| site.0));
                }
            }
        }
        destinations.remote_sites.retain(|site| Some(*site) != self.peers.own_site);
        audience
    }
}

fn insert_sorted<A: Array<Item: Ord>>(set: &mut SmallVec<A>, value: A::Item) {
    if let Err(index) = set.binary_search(&value) {
        set.insert(index, value);
    }
}
