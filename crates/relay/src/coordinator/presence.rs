//! Which relays each user is attached to.
//!
//! A relay announces its own users to the relays of its site, and the whole site's users to the
//! remote relays that use it as an ingress. A move changes none of this, so it costs no message
//! between relays. See `journal/trunk-interest.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::access::{ListedHeadset, MemberHeadset, Recency, get_device_tag};
use quayvox_protocol::datagram::MAX_SUPERVISED_HEADSETS;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::{Availability, Presence, TalkChannel, TrunkMessage};
use quayvox_routing::{Channel, ChannelId, NodeId, SiteId, Snapshot, User, UserId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Coordinator;
use super::duty_table::HeadsetKey;
use super::peers::{Peers, Scope};
use super::sessions::AttachedSession;
use super::timers::Timer;

const FIRST_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// The users of a relay of this site stay present for this long after its last datagram.
pub(super) const PAUSE_TIMEOUT: Duration = Duration::from_millis(700);
const MESH_BATCH_DELAY: Duration = Duration::from_millis(2);
const SITE_BATCH_DELAY: Duration = Duration::from_millis(100);
/// Until its presence arrives, other sites send no speech for a user who is away from the home site.
const VISITOR_BATCH_DELAY: Duration = Duration::from_millis(15);
const SITE_BATCH_DELAY_PER_PEER: Duration = Duration::from_millis(6);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct HearingHeadset {
    device_tag: u8,
    availability: Availability,
    /// See `DeviceDetails::talk_channel`.
    talk_channel: Option<ChannelId>,
}

/// Those of one user.
type HearingHeadsets = SmallVec<[HearingHeadset; 2]>;

pub(super) struct Attachment {
    /// A relay of this site, or the ingress that represents a remote site.
    pub node: NodeId,
    pub availability: Availability,
    headsets: HearingHeadsets,
}

impl Attachment {
    pub fn get_availability(&self, is_node_up: bool) -> Availability {
        if is_node_up { self.availability } else { Availability::Unreachable }
    }
}

/// No frame passes between lineages, and no statement can bridge them.
pub(super) fn has_newer_lineage(session: &AttachedSession, snapshot: &Snapshot) -> bool {
    session.requested_rights.is_some_and(|view| view.lineage > snapshot.revision.lineage)
}

fn get_session_availability(session: &AttachedSession, is_supervised: bool) -> Availability {
    // A handshake does not prove that voice passes, so repeated ones must prevent no member alarm.
    let has_voice_path = session.state.has_received_datagram || session.replaces_live_session;
    if !session.state.is_reachable
        || session.is_discovery
        || is_supervised && !has_voice_path
        || session.device_details.is_some_and(|details| details.is_locked)
    {
        Availability::Unreachable
    } else if session.device_faults.is_earpiece_lost {
        Availability::EarpieceLost
    } else if session.device_faults.is_microphone_lost {
        Availability::ListenOnly
    } else {
        Availability::Reachable
    }
}

/// `users` is in ascending order, and has `None` for a detached user.
fn build_presence(
    is_complete: bool,
    users: &[(UserId, Option<(Availability, HearingHeadsets)>)],
) -> Presence {
    let states = users.iter().map(|(user, state)| (*user, state.as_ref().map(|state| state.0)));
    let mut presence = Presence::new(is_complete, states);
    for (user, state) in users {
        for headset in state.iter().flat_map(|(_, headsets)| headsets) {
            let (user, device_tag) = (user.0, headset.device_tag.into());
            let list = match headset.availability {
                Availability::Reachable => &mut presence.headsets,
                _ => &mut presence.listen_only_headsets,
            };
            list.push(MemberHeadset { user, device_tag });
            let channel = headset.talk_channel.map(|id| id.0);
            presence.talk_channels.extend(channel.map(|channel| TalkChannel {
                user,
                device_tag,
                channel,
            }));
        }
    }
    presence
}

fn collect_headsets(presence: &Presence, user: UserId) -> HearingHeadsets {
    let start = presence.talk_channels.partition_point(|entry| entry.user < user.0);
    let channels = presence.talk_channels[start..].iter().take_while(|entry| entry.user == user.0);
    let mut headsets = HearingHeadsets::new();
    for (list, availability) in [
        (&presence.headsets, Availability::Reachable),
        (&presence.listen_only_headsets, Availability::ListenOnly),
    ] {
        let start = list.partition_point(|headset| headset.user < user.0);
        let own = list[start..].iter().take_while(|headset| headset.user == user.0);
        headsets.extend(own.map(|headset| {
            HearingHeadset {
                device_tag: headset.device_tag as u8,
                availability,
                talk_channel: (channels
                    .clone()
                    .find(|entry| entry.device_tag == headset.device_tag))
                .map(|entry| ChannelId(entry.channel)),
            }
        }));
    }
    headsets
}

/// What has been announced in one scope.
#[derive(Default)]
struct Announcement {
    users: BTreeMap<UserId, (Availability, HearingHeadsets)>,
    dirty_users: BTreeSet<UserId>,
    dirty_duties: BTreeSet<HeadsetKey>,
}

#[derive(Default)]
pub(super) struct PresenceTable {
    attachments: FxHashMap<UserId, SmallVec<[Attachment; 2]>>,
    /// Indexed by `Scope`.
    announcements: [Announcement; 2],
    /// The peers whose presence preceded their first heartbeats, and when that becomes a partition.
    pub starting_trunks: BTreeMap<NodeId, LocalTime>,
    /// The relays of this site that may only have paused, and when their users become unreachable.
    paused_peers: BTreeMap<NodeId, LocalTime>,
    /// The users whom one relay has just lost. Until each time, a paused relay does not keep them present.
    pub disputed_users: BTreeMap<UserId, LocalTime>,
    has_had_session: bool,
    /// From the first session until this time, reports wait for the presence of other sites.
    pub start_deadline: Option<LocalTime>,
}

impl PresenceTable {
    pub fn record_silence(
        &mut self,
        now: LocalTime,
        node: NodeId,
        silent_since: Option<LocalTime>,
    ) {
        let deadline = silent_since.map(|time| time + PAUSE_TIMEOUT).filter(|time| now < *time);
        self.paused_peers.remove(&node);
        self.paused_peers.extend(deadline.map(|time| (node, time)));
    }

    pub fn is_paused(&self, node: NodeId) -> bool {
        self.paused_peers.contains_key(&node)
    }

    /// Returns whether a trunk has failed to come up, or to return, in time, or `start_deadline` has passed.
    pub fn expire_starting_trunks(&mut self, now: LocalTime, peers: &Peers) -> bool {
        let is_down = |node: &NodeId| peers.by_node.get(node).is_some_and(|peer| !peer.state.is_up);
        self.starting_trunks.retain(|node, _| is_down(node));
        let is_expired = |_: &NodeId, deadline: &mut LocalTime| *deadline <= now;
        let expired = self.starting_trunks.extract_if(.., is_expired);
        expired.chain(self.paused_peers.extract_if(.., is_expired)).count()
            + usize::from(self.start_deadline.take_if(|deadline| *deadline <= now).is_some())
            > 0
    }

    pub fn get_attachments(&self, user: UserId) -> &[Attachment] {
        self.attachments.get(&user).map_or(&[], SmallVec::as_slice)
    }

    /// Returns those of the headsets of `user` that hear through `node`.
    fn collect_device_tags(&self, user: UserId, node: NodeId) -> SmallVec<[u8; 4]> {
        let attachments = self.get_attachments(user).iter().filter(|entry| entry.node == node);
        attachments.flat_map(|entry| &entry.headsets).map(|headset| headset.device_tag).collect()
    }

    /// `state` is `None` if `user` is not attached to `node`.
    fn set_attachment(
        &mut self,
        user: UserId,
        node: NodeId,
        state: Option<(Availability, HearingHeadsets)>,
    ) {
        let attachments = self.attachments.entry(user).or_default();
        attachments.retain(|attachment| attachment.node != node);
        attachments.extend(state.map(|(availability, headsets)| Attachment {
            node,
            availability,
            headsets,
        }));
        if attachments.is_empty() {
            self.attachments.remove(&user);
        }
    }
}

impl Coordinator {
    pub(super) fn update_local_presence(&mut self, now: LocalTime, user: UserId) {
        let sessions = self
            .sessions
            .iter_connections(user)
            .map(|connection| &self.sessions.by_connection[&connection]);
        let record = self.snapshot.as_ref().and_then(|snapshot| snapshot.users.get(&user));
        let is_supervised = self.is_in_lift(user);
        let (mut availability, mut headsets) = (None, HearingHeadsets::new());
        for session in sessions.filter(|session| session.user == user) {
            let state = match &self.snapshot {
                Some(snapshot) if has_newer_lineage(session, snapshot) => Availability::Unreachable,
                _ => get_session_availability(session, is_supervised),
            };
            availability = availability.max(Some(state));
            if let Some(record) = record.filter(|_| state.can_hear()) {
                headsets.push(HearingHeadset {
                    device_tag: get_device_tag(record, (session.subject, session.headset)),
                    availability: state,
                    talk_channel: (session.device_details)
                        .and_then(|details| details.talk_channel.map(ChannelId)),
                });
            }
        }
        self.activate_spare(now);
        if !std::mem::replace(&mut self.presence.has_had_session, true) {
            self.presence.start_deadline = Some(now + FIRST_HEARTBEAT_TIMEOUT);
        }
        let state = availability.zip(Some(headsets));
        self.record_attachment(now, user, self.config.node, state, true);
        self.presence.announcements[Scope::Mesh as usize].dirty_users.insert(user);
        self.timers.schedule(Timer::MeshPresence, now + MESH_BATCH_DELAY);
        self.exchange_duties(now, user);
    }

    pub(super) fn is_in_lift(&self, user: UserId) -> bool {
        let Some(snapshot) = &self.snapshot else { return false };
        let user = snapshot.users.get(&user);
        user.is_some_and(|user| {
            snapshot.iter_user_channels(user).any(|channel| channel.safety_critical)
        })
    }

    pub(super) fn announce_duty(&mut self, now: LocalTime, key: HeadsetKey, scope: Scope) {
        self.presence.announcements[scope as usize].dirty_duties.insert(key);
        match scope {
            Scope::Mesh => self.timers.schedule(Timer::MeshPresence, now + MESH_BATCH_DELAY),
            Scope::Remote => {
                self.timers.schedule(Timer::SitePresence, now + self.get_site_batch_delay(key.0))
            }
        }
    }

    pub(super) fn apply_peer_presence(
        &mut self,
        now: LocalTime,
        node: NodeId,
        presence: &Presence,
    ) {
        self.merge_peer_duties(now, node, presence);
        let had_presence = self.peers.by_node.get(&node).is_some_and(|peer| peer.has_presence);
        if presence.is_complete {
            self.clear_peer_presence(now, node);
        }
        let Some(peer) = self.peers.by_node.get_mut(&node).filter(|peer| peer.is_needed) else {
            return;
        };
        peer.has_presence |= presence.is_complete;
        if !had_presence && !peer.state.is_up {
            self.presence.starting_trunks.insert(node, now + FIRST_HEARTBEAT_TIMEOUT);
        }
        if peer.has_presence {
            let is_on_site = peer.scope == Some(Scope::Mesh);
            for (user, availability) in presence.iter_users() {
                let state = availability.zip(Some(collect_headsets(presence, user)));
                if !presence.has_duties {
                    self.assume_peer_duties(now, user, node, state.as_ref().map(|state| &state.1));
                }
                self.record_attachment(now, user, node, state, is_on_site);
            }
            if !(had_presence || is_on_site) {
                self.defer_all_channels(now);
            }
        }
    }

    /// `headsets` is `None` if `user` has detached from `node`, a relay that passes on no duties.
    fn assume_peer_duties(
        &mut self,
        now: LocalTime,
        user: UserId,
        node: NodeId,
        headsets: Option<&HearingHeadsets>,
    ) {
        let previous = self.presence.collect_device_tags(user, node);
        let (device_tags, is_off) = match headsets {
            Some(headsets) => {
                let tags = headsets.iter().map(|headset| headset.device_tag);
                (tags.filter(|tag| !previous.contains(tag)).collect(), false)
            }
            None if self.is_in_lift(user) => return,
            None => (previous, true),
        };
        device_tags.into_iter().for_each(|tag| self.assume_duty(now, (user, tag), is_off, false));
    }

    pub(super) fn clear_peer_presence(&mut self, now: LocalTime, node: NodeId) {
        if self
            .peers
            .by_node
            .get_mut(&node)
            .is_some_and(|peer| std::mem::take(&mut peer.has_presence))
        {
            self.presence.attachments.retain(|_, attachments| {
                attachments.retain(|attachment| attachment.node != node);
                !attachments.is_empty()
            });
            self.channels.remove_attachments(node);
            self.invalidate_presence(now);
        }
    }

    fn record_attachment(
        &mut self,
        now: LocalTime,
        user: UserId,
        node: NodeId,
        state: Option<(Availability, HearingHeadsets)>,
        is_on_site: bool,
    ) {
        let (previous_tags, is_attached) =
            (self.presence.collect_device_tags(user, node), state.is_some());
        self.presence.set_attachment(user, node, state);
        let tags = self.presence.collect_device_tags(user, node);
        for tag in &tags {
            self.sessions.timed_out.remove(&(user, *tag));
        }
        if is_attached && previous_tags.iter().any(|tag| !tags.contains(tag)) {
            self.record_loss(now, user);
        }
        for tag in previous_tags.into_iter().chain(tags) {
            self.duties.table.record_contact(now, (user, tag));
        }
        if is_on_site {
            self.expedite_release(now);
            self.presence.announcements[Scope::Remote as usize].dirty_users.insert(user);
            self.timers.schedule(Timer::SitePresence, now + self.get_site_batch_delay(user));
        }
        let Some(snapshot) = &self.snapshot else { return };
        let Some(user) = snapshot.users.get(&user) else { return };
        let alert_channels = self.alert_routes.get_slices(user.id);
        for channel in
            snapshot.collect_heard_channels(user).into_iter().chain(alert_channels.iter_ids())
        {
            self.channels.update_member(channel, user.id, &self.presence);
            self.channels.mark_dirty(channel, is_on_site);
        }
    }

    /// Large clusters batch for longer, except where speech or a safety warning would wait.
    fn get_site_batch_delay(&self, user: UserId) -> Duration {
        let record = self.snapshot.as_ref().and_then(|snapshot| snapshot.users.get(&user));
        if record.is_some_and(|user| user.site.is_some() && user.site != self.peers.own_site) {
            return VISITOR_BATCH_DELAY;
        }
        let is_urgent = record.is_some_and(|user| user.site.is_none()) || self.is_in_lift(user);
        let peer_count = if is_urgent { 0 } else { self.peers.by_node.len() as u32 };
        SITE_BATCH_DELAY.max(SITE_BATCH_DELAY_PER_PEER * peer_count)
    }

    /// Recomputes everything that depends on which peers are up.
    pub(super) fn invalidate_presence(&mut self, now: LocalTime) {
        let Announcement { users, dirty_users, .. } =
            &mut self.presence.announcements[Scope::Remote as usize];
        dirty_users.extend(users.keys());
        self.timers.schedule(Timer::SitePresence, now + SITE_BATCH_DELAY);
        self.defer_all_channels(now);
    }

    /// Returns the other sites whose users this relay does not know yet.
    pub(super) fn collect_unknown_sites(&self) -> BTreeSet<SiteId> {
        let peers = self.peers.by_node.iter().filter(|(_, peer)| peer.scope == Some(Scope::Remote));
        let mut sites = BTreeSet::from_iter(peers.clone().map(|(_, peer)| peer.site));
        for (node, peer) in peers.filter(|(_, peer)| peer.has_presence) {
            if peer.state.is_up || !self.presence.starting_trunks.contains_key(node) {
                sites.remove(&peer.site);
            }
        }
        sites
    }

    /// Sends the changes since the last call to the subscribers in `scope`.
    pub(super) fn announce_presence(&mut self, now: LocalTime, scope: Scope) {
        let mut changes = Vec::new();
        for user in std::mem::take(&mut self.presence.announcements[scope as usize].dirty_users) {
            let mut headsets = HearingHeadsets::from_iter(
                (self.iter_attachments(user, Some(scope)))
                    .filter(|(_, availability)| availability.can_hear())
                    .flat_map(|(attachment, _)| attachment.headsets.iter().copied()),
            );
            headsets.sort_unstable();
            headsets.dedup();
            let state = self.compute_presence(user, scope).zip(Some(headsets));
            let users = &mut self.presence.announcements[scope as usize].users;
            let previous = match state.clone() {
                Some(state) => users.insert(user, state),
                None => users.remove(&user),
            };
            if previous != state {
                changes.push((user, state));
            }
        }
        let keys = std::mem::take(&mut self.presence.announcements[scope as usize].dirty_duties);
        if !(changes.is_empty() && keys.is_empty()) {
            let (mut presence, table) = (build_presence(false, &changes), &self.duties.table);
            presence.duties.extend(keys.into_iter().filter_map(|key| table.build_record(now, key)));
            for (user, state) in &changes {
                let is_silent = matches!(state, Some((Availability::Unreachable, _)));
                presence
                    .lost
                    .extend((is_silent && table.has_headset_on_duty(*user)).then_some(user.0));
            }
            let message = TrunkMessage::Presence(presence);
            self.send_to_peers(message, |peer| peer.scope == Some(scope) && peer.is_subscriber);
        }
    }

    pub(super) fn send_complete_presence(&mut self, now: LocalTime, node: NodeId) {
        let peer = self.peers.by_node.get(&node).filter(|peer| peer.is_subscriber);
        if let Some(scope) = peer.and_then(|peer| peer.scope) {
            let users = self.presence.announcements[scope as usize].users.iter();
            let users = Vec::from_iter(users.map(|(user, state)| (*user, Some(state.clone()))));
            let mut presence = build_presence(true, &users);
            let records = self.duties.table.iter_records(now);
            presence
                .duties
                .extend(records.filter(|record| scope == Scope::Mesh || !record.is_remote));
            self.send_to_peer(node, TrunkMessage::Presence(presence));
        }
    }

    /// Returns the availability of `user` through this relay or, for `Scope::Remote`, this site;
    /// `None` if the user is not attached there.
    pub(super) fn compute_presence(&self, user: UserId, scope: Scope) -> Option<Availability> {
        self.iter_attachments(user, Some(scope)).map(|(_, availability)| availability).max()
    }

    /// Presence names only the headsets that hear, so any other of a user who has a failed earpiece
    /// counts as that one.
    pub(super) fn get_headset_availability(&self, (user, device_tag): HeadsetKey) -> Availability {
        let states = self.iter_attachments(user, None).filter_map(|(attachment, availability)| {
            let own = attachment.headsets.iter().filter(|headset| headset.device_tag == device_tag);
            let named = own.map(|headset| headset.availability).max();
            if availability.can_hear() { named } else { Some(availability) }
        });
        states.max().unwrap_or_default()
    }

    /// Returns whether a relay that hears the headset knows that it would not speak on `channel`.
    fn has_other_channel(&self, (user, device_tag): HeadsetKey, channel: ChannelId) -> bool {
        let hearing = self.iter_attachments(user, None).filter(|(_, state)| state.can_hear());
        hearing.flat_map(|(attachment, _)| &attachment.headsets).any(|headset| {
            headset.device_tag == device_tag && headset.talk_channel.is_some_and(|id| id != channel)
        })
    }

    /// Appends the state of each enrolled headset of `user`, a member of `lift`, to `headsets`.
    pub(super) fn list_headsets(
        &self,
        now: LocalTime,
        (snapshot, lift): (&Snapshot, &Channel),
        user: &User,
        headsets: &mut Vec<ListedHeadset>,
    ) {
        headsets.extend(snapshot.iter_headsets(user).map(|headset| {
            let key = (user.id, get_device_tag(user, headset));
            let (duty, availability) =
                (self.duties.table.get_duty(key), self.get_headset_availability(key));
            let recency = match availability.can_hear() {
                true => Recency::Recent,
                false => self.duties.table.get_recency(now, key),
            };
            let device_tag = Some(key.1.into());
            ListedHeadset {
                device_tag,
                availability: availability.into(),
                duty,
                recency: recency.into(),
                has_other_channel: lift.listeners.len() > MAX_SUPERVISED_HEADSETS
                    && self.has_other_channel(key, lift.id)
                    && lift.get_speak_right(user.id).is_some(),
            }
        }));
    }

    /// Yields the attachments of `user` that are announced in `scope`, or all if that is `None`.
    fn iter_attachments(
        &self,
        user: UserId,
        scope: Option<Scope>,
    ) -> impl Iterator<Item = (&Attachment, Availability)> {
        self.presence.get_attachments(user).iter().filter_map(move |attachment| {
            if attachment.node == self.config.node {
                return Some((attachment, attachment.availability));
            }
            let peer = self.peers.by_node.get(&attachment.node)?;
            let is_up = peer.state.is_up
                || self.presence.is_paused(attachment.node)
                    && !self.presence.disputed_users.contains_key(&user);
            (scope.is_none_or(|scope| scope == Scope::Remote && peer.scope == Some(Scope::Mesh)))
                .then_some((attachment, attachment.get_availability(is_up)))
        })
    }
}
