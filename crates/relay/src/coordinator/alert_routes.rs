//! Adds a channel for each emergency to the routes by which this relay forwards.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_protocol::access::RelayMessage;
use quayvox_routing::{Affected, AlertChannels, Revision, SiteId, Snapshot, UserId};

/// Who holds one sender's alerts, apart from the dispatchers at other relays.
#[derive(Default, PartialEq)]
pub(super) struct AlertAudience {
    pub sites: BTreeSet<SiteId>,
    pub recipients: BTreeSet<UserId>,
}

#[derive(Default)]
pub(super) struct AlertRoutes {
    audiences: BTreeMap<UserId, AlertAudience>,
    has_changed: bool,
    /// The previous result of `extend_snapshot`, if it had an alert channel, and its dispatchers.
    previous: Option<(Snapshot, BTreeSet<UserId>)>,
}

impl AlertRoutes {
    /// Returns whether `audiences`, which is keyed by sender, differs from the previous value.
    pub fn set_audiences(&mut self, audiences: BTreeMap<UserId, AlertAudience>) -> bool {
        self.has_changed |= self.audiences != audiences;
        self.audiences = audiences;
        self.has_changed
    }

    /// Yields each sender whose alert carries voice, with its recipients.
    pub fn iter_recipients(&self) -> impl Iterator<Item = (UserId, &BTreeSet<UserId>)> {
        self.audiences.iter().map(|(sender, audience)| (*sender, &audience.recipients))
    }

    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    /// Adds the alert channels. If there are or were any, returns the difference from the previous
    /// result.
    pub fn extend_snapshot(&mut self, snapshot: &mut Snapshot) -> Option<Affected> {
        if !std::mem::take(&mut self.has_changed) && self.audiences.is_empty() {
            return None;
        }
        let (previous, candidates): (_, Vec<_>) = match self.previous.take() {
            Some((previous, dispatchers)) => {
                let changed_users = snapshot.diff(&previous).users;
                (previous, dispatchers.into_iter().chain(changed_users).collect())
            }
            None => (snapshot.clone(), snapshot.users.keys().copied().collect()),
        };
        let is_dispatcher =
            |id: &UserId| snapshot.users.get(id).is_some_and(|user| user.dispatcher);
        let dispatchers = BTreeSet::from_iter(candidates.into_iter().filter(is_dispatcher));
        for (&sender, audience) in &self.audiences {
            let alerted = dispatchers.iter().filter(|id| {
                let user = &snapshot.users[*id];
                audience
                    .sites
                    .iter()
                    .any(|site| snapshot.is_dispatcher_alerted(user, sender, *site))
            });
            let holder = snapshot.users.get(&sender).and_then(|device| device.holder);
            let members = alerted.chain(&audience.recipients).copied().chain(holder).collect();
            snapshot.add_alert_channel(sender, &members);
        }
        self.previous = (!self.audiences.is_empty()).then(|| (snapshot.clone(), dispatchers));
        Some(snapshot.diff(&previous))
    }
}

/// Returns the message that brings a headset from `sent` to `current`. A headset ignores alert
/// channels that are older than its view, so this must precede the view at `view_revision`.
pub(super) fn update_alert_channels(
    sent: &mut AlertChannels,
    current: AlertChannels,
    view_revision: Revision,
) -> Option<RelayMessage> {
    let is_outdated = !sent.slices.is_empty() && sent.revision < view_revision;
    (is_outdated || sent.slices != current.slices).then(|| {
        let update = current.diff(sent);
        *sent = current;
        RelayMessage::AlertChannels(update)
    })
}
