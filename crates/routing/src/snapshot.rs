//! The routing state at one version.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

use crate::*;

/// Identifies a snapshot's whole history: SHA-256 of the previous hash and the change.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct ChainHash(pub [u8; 32]);

impl ChainHash {
    pub(crate) fn extend_with(self, data: &[u8]) -> Self {
        let mut context = ring::digest::Context::new(&ring::digest::SHA256);
        context.update(&self.0);
        context.update(data);
        Self::from_slice(context.finish().as_ref()).expect("SHA-256 yields 32 bytes")
    }

    pub fn from_slice(bytes: &[u8]) -> Result<Self, DecodeError> {
        let invalid = |_| DecodeError::Invalid(format!("hash has {} bytes, not 32", bytes.len()));
        bytes.try_into().map(Self).map_err(invalid)
    }

    /// Returns the first 64 bits, for heartbeats and histories.
    pub fn get_prefix(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a hash has 32 bytes"))
    }
}

impl std::fmt::Display for ChainHash {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

impl std::fmt::Debug for ChainHash {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ChainHash({self})")
    }
}

/// Immutable, and cloned in constant time. It shares unchanged parts with its predecessor.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    pub revision: Revision,
    pub hash: ChainHash,
    pub topology: Arc<Topology>,
    pub users: OrdMap<UserId, Arc<User>>,
    pub channels: OrdMap<ChannelId, Arc<Channel>>,
    pub recovery: RecoveryData,
    pub(crate) user_ids: OrdMap<Arc<str>, UserId>,
    pub(crate) channel_ids: OrdMap<Arc<str>, ChannelId>,
    pub(crate) created: records::CreatedCounts,
}

/// What differs between two snapshots, in id order. Added and removed entities are included.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Affected {
    pub users: Vec<UserId>,
    /// Channels with any difference, listeners included.
    pub channels: Vec<ChannelId>,
    /// Those of `channels` whose slice differs, which changes the view of each member.
    pub slices: Vec<ChannelId>,
    pub topology: bool,
}

impl Affected {
    /// Returns the users whose view changed, or who were removed. `snapshot` is the newer one.
    pub fn collect_view_users(&self, snapshot: &Snapshot) -> BTreeSet<UserId> {
        let channels = self.slices.iter().filter_map(|id| snapshot.channels.get(id));
        channels.flat_map(|channel| &channel.listeners).chain(&self.users).copied().collect()
    }
}

impl Snapshot {
    /// Returns the empty snapshot at version 0.
    pub fn new(lineage: Lineage) -> Self {
        Self::default().start_lineage(lineage)
    }

    /// Returns the same routes and version in `lineage`, which must exceed every lineage in use.
    pub fn start_lineage(&self, lineage: Lineage) -> Self {
        let mut snapshot = self.clone();
        snapshot.revision.lineage = lineage;
        snapshot.hash = self.hash.extend_with(&lineage.0.to_be_bytes());
        Arc::make_mut(&mut snapshot.topology).revision = snapshot.revision;
        snapshot
    }

    pub fn find_user(&self, name: &str) -> Option<&Arc<User>> {
        self.users.get(self.user_ids.get(fold_name(name).as_str())?)
    }

    pub fn find_channel(&self, name: &str) -> Option<&Arc<Channel>> {
        self.channels.get(self.channel_ids.get(fold_name(name).as_str())?)
    }

    pub fn is_enrolled(&self, user: UserId, headset: HeadsetId) -> bool {
        self.users.get(&user).is_some_and(|user| user.headsets.contains(&headset))
    }

    pub fn iter_user_channels(&self, user: &User) -> impl Iterator<Item = &Arc<Channel>> {
        user.channels.iter().map(|id| &self.channels[id])
    }

    /// Costs one lookup per channel of the user. Returns `None` for an unknown user.
    pub fn build_view(&self, user: UserId) -> Option<View> {
        let user = self.users.get(&user)?;
        let channels = self.iter_user_channels(user).map(|channel| channel.slice.clone()).collect();
        Some(View::new(self.revision.lineage, user.clone(), channels))
    }

    pub fn get_speak_right(&self, talker: UserId, channel: ChannelId) -> Option<SpeakRight> {
        if channel == ChannelId::RADIO_CHECK {
            return Some(self.users.get(&talker)?.get_radio_check_right());
        }
        self.channels.get(&channel)?.get_speak_right(talker)
    }

    /// Evaluates the gate for a route's whole audience.
    pub fn check_talker(&self, route: &Route) -> Verdict {
        evaluate_gate(self.revision, route, self.get_speak_right(route.talker, route.channel), true)
    }

    pub fn check_gate(&self, route: &Route, listener: UserId) -> Verdict {
        let channel = self.channels.get(&route.channel);
        let is_member = channel.is_some_and(|channel| channel.listeners.contains(&listener));
        let right = self.get_speak_right(route.talker, route.channel);
        evaluate_gate(self.revision, route, right, route.addresses_listener(listener, is_member))
    }

    /// Skips the parts shared with `older`. Across lineages, everything differs.
    pub fn diff(&self, older: &Self) -> Affected {
        let is_same_lineage = self.revision.lineage == older.revision.lineage;
        let channels = collect_changed_keys(&older.channels, &self.channels, is_same_lineage);
        let has_changed_slice = |id: &ChannelId| {
            let [old, new] = [older, self].map(|side| Some(&side.channels.get(id)?.slice));
            !is_same_lineage || old != new
        };
        Affected {
            users: collect_changed_keys(&older.users, &self.users, is_same_lineage),
            slices: channels.iter().copied().filter(has_changed_slice).collect(),
            channels,
            topology: self.topology != older.topology,
        }
    }
}

pub(crate) fn collect_changed_keys<K: Ord + Copy, V: Clone + Eq>(
    older: &OrdMap<K, V>,
    newer: &OrdMap<K, V>,
    is_same_lineage: bool,
) -> Vec<K> {
    if !is_same_lineage {
        return BTreeSet::from_iter(older.keys().chain(newer.keys()))
            .into_iter()
            .copied()
            .collect();
    }
    let keys = older.diff(newer).map(|item| match item {
        DiffItem::Add(key, _) | DiffItem::Remove(key, _) => *key,
        DiffItem::Update { new: (key, _), .. } => *key,
    });
    keys.collect()
}
