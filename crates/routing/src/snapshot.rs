//! The routing state at one version.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};

use crate::name_index::NameIndex;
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
    /// Includes the calls, which `iter_channels` omits.
    pub channels: OrdMap<ChannelId, Arc<Channel>>,
    pub recovery: RecoveryData,
    pub(crate) user_ids: NameIndex<UserId>,
    pub(crate) number_ids: NameIndex<UserId>,
    pub(crate) channel_ids: NameIndex<ChannelId>,
    pub(crate) patched_channels: OrdSet<ChannelId>,
    pub(crate) browser_users: OrdSet<UserId>,
    pub(crate) external_users: OrdSet<UserId>,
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
    /// Returns the channels that are patched to one of `channels`, and so share its audience.
    pub fn iter_patched_channels(&self, snapshot: &Snapshot) -> impl Iterator<Item = ChannelId> {
        let channels = self.channels.iter().filter_map(|id| snapshot.channels.get(id));
        channels.flat_map(|channel| &channel.patches).map(|link| link.channel)
    }

    /// Returns the users whose view changed, or who were removed. `snapshot` is the newer one.
    pub fn collect_view_users(&self, snapshot: &Snapshot) -> BTreeSet<UserId> {
        let channels = self.slices.iter().filter_map(|id| snapshot.channels.get(id));
        let listeners = channels.flat_map(|channel| snapshot.iter_audience(channel));
        listeners.chain(self.users.iter().copied()).collect()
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

    /// Continues at a pseudorandom one of the 2^30 call ids, because headsets may hold those of lost versions.
    pub fn skip_call_ids(&mut self) {
        self.created.call_count = self.hash.get_prefix() as u32 >> 2;
    }

    pub fn iter_users(&self, kind: UserKind) -> impl Iterator<Item = &Arc<User>> {
        self.users.values().filter(move |user| user.kind == kind)
    }

    /// See [`User::is_employee`].
    pub fn iter_employees(&self) -> impl Iterator<Item = &Arc<User>> {
        self.users.values().filter(|user| user.is_employee())
    }

    /// Omits the devices.
    pub fn iter_routed_users(&self) -> impl Iterator<Item = &Arc<User>> {
        self.users.values().filter(|user| user.kind != UserKind::Device)
    }

    /// Unlike [`Self::iter_users`], it visits no other user.
    pub fn iter_browser_users(&self) -> impl Iterator<Item = &Arc<User>> {
        self.browser_users.iter().map(|id| &self.users[id])
    }

    /// Omits the calls.
    pub fn iter_channels(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.channels.values().take_while(|channel| !channel.id.is_call())
    }

    pub fn iter_calls(&self) -> impl Iterator<Item = (&Arc<Channel>, Call)> {
        let channels = self.channels.range(ChannelId::from_call_index(0)..);
        channels.filter_map(|(_, channel)| Some((channel, channel.call?)))
    }

    /// Returns the other party of the call of `user`.
    pub fn find_call_partner(&self, user: &User) -> Option<&Arc<User>> {
        let call = self.channels.get(&user.call?)?.call?;
        self.users.get(if call.caller == user.id { &call.callee } else { &call.caller })
    }

    pub fn find_channel(&self, name: &str) -> Option<&Arc<Channel>> {
        self.channels.get(&self.channel_ids.get(&fold_name(name))?)
    }

    pub fn is_enrolled(&self, user: UserId, headset: HeadsetId) -> bool {
        self.users.get(&user).is_some_and(|user| user.headsets.contains(&headset))
    }

    /// Returns the holder of the device `user`, or else `user`.
    pub fn get_acting_user(&self, user: UserId) -> UserId {
        let holder = self.users.get(&user).and_then(|device| self.users.get(&device.holder?));
        // The two sides disagree if `override_rights` has replaced only one of them.
        holder.filter(|holder| holder.device == Some(user)).map_or(user, |holder| holder.id)
    }

    /// Returns `users`, and the devices that they hold.
    pub fn include_devices(&self, users: BTreeSet<UserId>) -> BTreeSet<UserId> {
        let devices = users.iter().filter_map(|id| self.users.get(id)?.device);
        devices.chain(users.iter().copied()).collect()
    }

    /// Returns the certificates that act as `user`: its own, and those of its device.
    pub fn iter_headsets(&self, user: &User) -> impl Iterator<Item = (UserId, HeadsetId)> {
        let owners = [user.id].into_iter().chain(user.device).filter_map(|id| self.users.get(&id));
        owners.flat_map(|owner| owner.headsets.iter().map(|headset| (owner.id, *headset)))
    }

    /// Returns the user whose routes a certificate has; `None` if it is not enrolled.
    pub fn resolve_headset(&self, user: UserId, headset: HeadsetId) -> Option<UserId> {
        self.is_enrolled(user, headset).then(|| self.get_acting_user(user))
    }

    /// Returns the members of `channel` and of its patch. A user may appear more than once.
    pub fn iter_audience<'a>(&'a self, channel: &'a Channel) -> impl Iterator<Item = UserId> {
        let patched = channel.patches.iter().filter_map(|link| self.channels.get(&link.channel));
        channel.listeners.iter().chain(patched.flat_map(|other| &other.listeners)).copied()
    }

    /// Returns the channels that `user` hears only through a patch, in id order. Together with the
    /// user's own, a view has at most [`MAX_CHANNELS_PER_USER`].
    pub(crate) fn collect_patched_channels(&self, user: &User) -> Vec<ChannelId> {
        let patched = user.channels.iter().filter(|id| self.patched_channels.contains(*id));
        let links = patched.flat_map(|id| &self.channels[id].patches);
        let ids = BTreeSet::from_iter(links.map(|link| link.channel)).into_iter();
        ids.filter(|id| !user.channels.contains(id) && self.channels.contains_key(id))
            .take(MAX_CHANNELS_PER_USER.saturating_sub(user.channels.len()))
            .collect()
    }

    /// Returns the channels of `user`, those that are patched to them, and the call, in id order.
    pub fn collect_heard_channels(&self, user: &User) -> Vec<ChannelId> {
        let mut ids = self.collect_patched_channels(user);
        ids.extend(user.iter_memberships());
        ids.sort_unstable();
        ids
    }

    pub fn iter_user_channels(&self, user: &User) -> impl Iterator<Item = &Arc<Channel>> {
        user.channels.iter().map(|id| &self.channels[id])
    }

    /// Costs one lookup per channel of the user. Returns `None` for an unknown user. A device has
    /// the view of its holder.
    pub fn build_view(&self, user: UserId) -> Option<View> {
        let user = self.users.get(&self.get_acting_user(user))?;
        let ids = user.iter_memberships().chain(self.collect_patched_channels(user));
        let slices = ids.map(|id| self.channels[&id].slice.clone()).collect();
        Some(View::new(self.revision.lineage, user.clone(), slices))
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
        let reached = channel.into_iter().flat_map(|channel| channel.iter_reached_channels(route));
        let is_member = reached
            .filter_map(|id| self.channels.get(&id))
            .any(|channel| channel.listeners.contains(&listener));
        let right = self.get_speak_right(route.talker, route.channel);
        evaluate_gate(self.revision, route, right, route.addresses_listener(listener, is_member))
    }

    /// Returns whether `listener`, who hears the route's channel, does so only through a patch that
    /// is newer than the burst. It costs no channel lookup unless the channel is patched.
    #[inline]
    pub fn predates_patch(&self, route: &Route, listener: UserId) -> bool {
        self.patched_channels.contains(&route.channel)
            && self.check_gate(route, listener) != Verdict::Pass
    }

    /// Returns the channels of each patch, in id order.
    pub fn iter_patches(&self) -> impl Iterator<Item = Vec<&Arc<Channel>>> {
        let channels = self.patched_channels.iter().map(|id| &self.channels[id]);
        channels.filter(|first| first.id < first.patches[0].channel).map(|first| {
            let others = first.patches.iter().map(|link| &self.channels[&link.channel]);
            std::iter::once(first).chain(others).collect()
        })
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
