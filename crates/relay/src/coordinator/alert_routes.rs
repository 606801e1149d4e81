//! Adds a channel for each emergency to the routes by which this relay forwards. Each update costs in
//! proportion to the channels that it changes. See `journal/mass-emergencies.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quayvox_routing::{Affected, AlertSlices, Channel, ChannelId, SiteId, Snapshot, User, UserId};

/// Who holds one sender's alerts, apart from the dispatchers at other relays.
#[derive(Default, PartialEq)]
pub(super) struct AlertAudience {
    pub sites: BTreeSet<SiteId>,
    pub recipients: BTreeSet<UserId>,
    /// Every dispatcher is alerted, whatever `sites` has.
    pub is_escalated: bool,
}

/// The result of an update.
#[derive(Default)]
pub(super) struct AlertRouteChanges {
    pub channels: BTreeSet<ChannelId>,
    /// Those whose `get_slices` has changed.
    pub users: BTreeSet<UserId>,
}

#[derive(Default)]
pub(super) struct AlertRoutes {
    /// By sender.
    audiences: BTreeMap<UserId, AlertAudience>,
    /// Each (recipient, sender) of `audiences`. A sender is always a recipient.
    senders_by_recipient: BTreeSet<(UserId, UserId)>,
    /// The senders whose channel must be rebuilt.
    stale_senders: BTreeSet<UserId>,
    slices_by_user: BTreeMap<UserId, AlertSlices>,
    /// Built on demand, and maintained only while there are audiences or an evacuation.
    dispatchers: Option<BTreeMap<UserId, Arc<User>>>,
    /// The routes have an evacuation's channel, which `extend_snapshot` moves too.
    pub has_evacuation: bool,
}

impl AlertRoutes {
    /// `audience` is `None` if no alert of `sender` carries voice.
    pub fn set_audience(&mut self, sender: UserId, audience: Option<AlertAudience>) {
        if self.audiences.get(&sender) == audience.as_ref() {
            return;
        }
        for user in self.audiences.remove(&sender).unwrap_or_default().recipients {
            self.senders_by_recipient.remove(&(user, sender));
        }
        if let Some(audience) = audience {
            self.senders_by_recipient
                .extend(audience.recipients.iter().map(|user| (*user, sender)));
            self.audiences.insert(sender, audience);
        }
        self.stale_senders.insert(sender);
    }

    /// Yields each sender whose alert carries voice, with its recipients.
    pub fn iter_recipients(&self) -> impl Iterator<Item = (UserId, &BTreeSet<UserId>)> {
        self.audiences.iter().map(|(sender, audience)| (*sender, &audience.recipients))
    }

    /// Returns the alert channels that `user` hears.
    pub fn get_slices(&self, user: UserId) -> AlertSlices {
        self.slices_by_user.get(&user).cloned().unwrap_or_default()
    }

    pub fn iter_dispatchers(&mut self, routes: &Snapshot) -> impl Iterator<Item = &User> + use<'_> {
        let dispatchers = self.dispatchers.get_or_insert_with(|| {
            let users = routes.users.iter().filter(|(_, user)| user.dispatcher);
            users.map(|(id, user)| (*id, user.clone())).collect()
        });
        dispatchers.values().map(Arc::as_ref)
    }

    /// Moves the alert channels from `previous` to `routes`, which has none. `changes` has each
    /// other difference between the two. Call `rebuild_channels` afterwards.
    pub fn extend_snapshot<'a>(
        &mut self,
        routes: &mut Snapshot,
        previous: &Snapshot,
        changes: impl Iterator<Item = &'a Affected>,
    ) {
        if self.audiences.is_empty() && !self.has_evacuation {
            self.dispatchers = None;
            return;
        }
        let (mut channels, mut is_all_stale) = (previous.channels.clone(), false);
        for affected in changes {
            for id in &affected.channels {
                match routes.channels.get(id) {
                    Some(channel) => channels.insert(*id, channel.clone()),
                    None => channels.remove(id),
                };
            }
            for id in &affected.users {
                let entries = self.senders_by_recipient.range((*id, UserId(0))..);
                let own = entries.take_while(|(recipient, _)| recipient == id);
                self.stale_senders.extend(own.map(|(_, sender)| *sender));
                let Some(dispatchers) = &mut self.dispatchers else { continue };
                let current = routes.users.get(id).filter(|user| user.dispatcher);
                is_all_stale |= dispatchers.remove(id).is_some() || current.is_some();
                dispatchers.extend(current.map(|user| (*id, user.clone())));
            }
        }
        if is_all_stale {
            self.stale_senders.extend(self.audiences.keys());
        }
        routes.channels = channels;
    }

    /// Brings the alert channels of `routes` up to date.
    pub fn rebuild_channels(&mut self, routes: &mut Snapshot) -> AlertRouteChanges {
        let mut changes = AlertRouteChanges::default();
        for sender in std::mem::take(&mut self.stale_senders) {
            let id = ChannelId::from_alert_sender(sender);
            let new = self.build_channel(routes, sender).map(Arc::new);
            if routes.channels.get(&id) == new.as_ref() {
                continue;
            }
            let old = match &new {
                Some(channel) => routes.channels.insert(id, channel.clone()),
                None => routes.channels.remove(&id),
            };
            for user in old.iter().chain(&new).flat_map(|channel| &channel.listeners) {
                let slices = self.slices_by_user.entry(*user).or_default();
                let slice = new.as_ref().filter(|channel| channel.listeners.contains(user));
                if slices.set_slice(id, slice.map(|channel| &channel.slice)) {
                    changes.users.insert(*user);
                }
                if slices.is_empty() {
                    self.slices_by_user.remove(user);
                }
            }
            changes.channels.insert(id);
        }
        changes
    }

    fn build_channel(&mut self, routes: &Snapshot, sender: UserId) -> Option<Channel> {
        let AlertAudience { sites, recipients, is_escalated } = self.audiences.get(&sender)?;
        let (sites, mut members, is_escalated) = (sites.clone(), recipients.clone(), *is_escalated);
        let alerted = self.iter_dispatchers(routes).filter(|user| {
            is_escalated
                || sites.iter().any(|site| routes.is_dispatcher_alerted(user, sender, *site))
        });
        members.extend(alerted.map(|user| user.id));
        members.extend(routes.users.get(&sender).and_then(|device| device.holder));
        Some(routes.build_alert_channel(sender, &members))
    }
}
