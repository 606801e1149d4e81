//! Gives a backup's users and channels the ids of a running cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::*;

/// No two keys have the same value.
#[derive(Clone, Debug, Default)]
pub struct IdMap {
    pub users: BTreeMap<UserId, UserId>,
    pub channels: BTreeMap<ChannelId, ChannelId>,
}

impl Snapshot {
    /// Returns the greatest id that a user has had.
    pub fn get_created_user_count(&self) -> u32 {
        self.created.user_count
    }

    /// Returns the greatest id that a channel other than a call has had.
    pub fn get_created_channel_count(&self) -> u32 {
        self.created.channel_count
    }

    /// Returns the users and channels that `ids` maps, with those ids, and with the sites of
    /// `topology` that have the same names. It omits calls and holders, and is only for comparison.
    pub fn translate_ids(&self, ids: &IdMap, topology: Arc<Topology>) -> Self {
        let sites = BTreeMap::from_iter(
            self.topology
                .sites
                .values()
                .filter_map(|site| Some((Some(site.id), topology.find_site(&site.name)?.id))),
        );
        let channels = self.iter_channels().filter_map(|channel| {
            let speakers = channel.speakers.iter();
            let speakers =
                speakers.filter_map(|(id, right)| Some((*ids.users.get(id)?, right.clone())));
            let mut patches = Vec::from_iter(channel.patches.iter().filter_map(|link| {
                Some(PatchLink { channel: *ids.channels.get(&link.channel)?, ..*link })
            }));
            patches.sort_by_key(|link| link.channel);
            let (id, speakers) = (*ids.channels.get(&channel.id)?, speakers.collect());
            let slice =
                Arc::new(ChannelSlice { id, speakers, patches, ..ChannelSlice::clone(channel) });
            Some(Channel {
                slice,
                site: sites.get(&channel.site).copied(),
                listeners: Default::default(),
            })
        });
        let users = self.users.values().filter_map(|user| {
            let channels = user.channels.iter().filter(|id| !id.is_call());
            let mut channels =
                Vec::from_iter(channels.filter_map(|id| ids.channels.get(id).copied()));
            channels.sort_unstable();
            let (id, site) = (*ids.users.get(&user.id)?, sites.get(&user.site).copied());
            Some(User {
                id,
                site,
                channels,
                call: None,
                holder: None,
                device: None,
                ..User::clone(user)
            })
        });
        let mut translated = Self { topology, ..Self::default() };
        translated.insert_entities(channels, users).expect("each mapped channel is inserted");
        translated
    }
}
