//! Which relays each user is attached to.
//!
//! A relay announces its own users to the relays of its site, and the whole site's users to the
//! remote relays that use it as an ingress. A move changes none of this, so it costs no message
//! between relays. See `journal/trunk-interest.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::{Availability, Presence, TrunkMessage};
use quayvox_routing::{NodeId, UserId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Coordinator;
use super::peers::{Peers, Scope};
use super::sessions::AttachedSession;
use super::timers::Timer;

const FIRST_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
const MESH_BATCH_DELAY: Duration = Duration::from_millis(2);
const SITE_BATCH_DELAY: Duration = Duration::from_millis(100);
const SITE_BATCH_DELAY_PER_PEER: Duration = Duration::from_millis(6);

#[derive(Clone, Copy)]
pub(super) struct Attachment {
    /// A relay of this site, or the ingress that represents a remote site.
    pub node: NodeId,
    pub availability: Availability,
}

impl Attachment {
    pub fn get_availability(&self, is_node_up: bool) -> Availability {
        if is_node_up { self.availability } else { Availability::Unreachable }
    }
}

fn get_session_availability(session: &AttachedSession) -> Availability {
    if !session.state.is_reachable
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

/// What has been announced in one scope.
#[derive(Default)]
struct Announcement {
    users: BTreeMap<UserId, Availability>,
    dirty_users: BTreeSet<UserId>,
}

#[derive(Default)]
pub(super) struct PresenceTable {
    attachments: FxHashMap<UserId, SmallVec<[Attachment; 2]>>,
    /// Indexed by `Scope`.
    announcements: [Announcement; 2],
    /// The peers whose presence preceded their first heartbeats, and when that becomes a partition.
    pub starting_trunks: BTreeMap<NodeId, LocalTime>,
}

impl PresenceTable {
    /// Returns whether a trunk has failed to come up in time.
    pub fn expire_starting_trunks(&mut self, now: LocalTime, peers: &Peers) -> bool {
        let is_down = |node: &NodeId| peers.by_node.get(node).is_some_and(|peer| !peer.state.is_up);
        self.starting_trunks.retain(|node, _| is_down(node));
        self.starting_trunks.extract_if(.., |_, deadline| *deadline <= now).count() > 0
    }

    pub fn get_attachments(&self, user: UserId) -> &[Attachment] {
        self.attachments.get(&user).map_or(&[], SmallVec::as_slice)
    }

    /// `availability` is `None` if `user` is not attached to `node`.
    fn set_attachment(&mut self, user: UserId, node: NodeId, availability: Option<Availability>) {
        let attachments = self.attachments.entry(user).or_default();
        attachments.retain(|attachment| attachment.node != node);
        attachments.extend(availability.map(|availability| Attachment { node, availability }));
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
        let sessions = sessions.filter(|session| session.user == user);
        let availability = sessions.map(get_session_availability).max();
        self.activate_spare(now);
        self.record_attachment(now, user, self.config.node, availability, true);
        self.presence.announcements[Scope::Mesh as usize].dirty_users.insert(user);
        self.timers.schedule(Timer::MeshPresence, now + MESH_BATCH_DELAY);
    }

    pub(super) fn apply_peer_presence(
        &mut self,
        now: LocalTime,
        node: NodeId,
        presence: &Presence,
    ) {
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
                self.record_attachment(now, user, node, availability, is_on_site);
            }
        }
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
            self.invalidate_presence(now);
        }
    }

    fn record_attachment(
        &mut self,
        now: LocalTime,
        user: UserId,
        node: NodeId,
        availability: Option<Availability>,
        is_on_site: bool,
    ) {
        self.presence.set_attachment(user, node, availability);
        if is_on_site {
            self.expedite_release(now);
            self.presence.announcements[Scope::Remote as usize].dirty_users.insert(user);
            self.timers.schedule(Timer::SitePresence, now + self.get_site_batch_delay(user));
        }
        let Some(snapshot) = &self.snapshot else { return };
        let Some(user) = snapshot.users.get(&user) else { return };
        for channel in snapshot.collect_heard_channels(user) {
            self.channels.mark_dirty(channel, is_on_site);
        }
    }

    /// Large clusters batch for longer, except where speech or a safety warning would wait.
    fn get_site_batch_delay(&self, user: UserId) -> Duration {
        let is_urgent = self.snapshot.as_ref().is_some_and(|snapshot| {
            snapshot.users.get(&user).is_some_and(|user| {
                user.site != self.peers.own_site
                    || snapshot.iter_user_channels(user).any(|channel| channel.safety_critical)
            })
        });
        let peer_count = if is_urgent { 0 } else { self.peers.by_node.len() as u32 };
        SITE_BATCH_DELAY.max(SITE_BATCH_DELAY_PER_PEER * peer_count)
    }

    /// Recomputes everything that depends on which peers are up.
    pub(super) fn invalidate_presence(&mut self, now: LocalTime) {
        let Announcement { users, dirty_users } =
            &mut self.presence.announcements[Scope::Remote as usize];
        dirty_users.extend(users.keys());
        self.timers.schedule(Timer::SitePresence, now + SITE_BATCH_DELAY);
        self.defer_all_channels(now);
    }

    /// Sends the changes since the last call to the subscribers in `scope`.
    pub(super) fn announce_presence(&mut self, scope: Scope) {
        let mut changes = Vec::new();
        for user in std::mem::take(&mut self.presence.announcements[scope as usize].dirty_users) {
            let availability = self.compute_presence(user, scope);
            let users = &mut self.presence.announcements[scope as usize].users;
            let previous = match availability {
                Some(availability) => users.insert(user, availability),
                None => users.remove(&user),
            };
            if previous != availability {
                changes.push((user, availability));
            }
        }
        if !changes.is_empty() {
            let message = TrunkMessage::Presence(Presence::new(false, changes));
            self.send_to_peers(message, |peer| peer.scope == Some(scope) && peer.is_subscriber);
        }
    }

    pub(super) fn send_complete_presence(&mut self, node: NodeId) {
        let peer = self.peers.by_node.get(&node).filter(|peer| peer.is_subscriber);
        if let Some(scope) = peer.and_then(|peer| peer.scope) {
            let users = self.presence.announcements[scope as usize].users.iter();
            let presence =
                Presence::new(true, users.map(|(user, availability)| (*user, Some(*availability))));
            self.send_to_peer(node, TrunkMessage::Presence(presence));
        }
    }

    /// Returns the availability of `user` through this relay or, for `Scope::Remote`, this site;
    /// `None` if the user is not attached there.
    pub(super) fn compute_presence(&self, user: UserId, scope: Scope) -> Option<Availability> {
        let states = self.presence.get_attachments(user).iter().filter_map(|attachment| {
            if attachment.node == self.config.node {
                return Some(attachment.availability);
            }
            let peer = self.peers.by_node.get(&attachment.node)?;
            (scope == Scope::Remote && peer.scope == Some(Scope::Mesh))
                .then_some(attachment.get_availability(peer.state.is_up))
        });
        states.max()
    }
}
