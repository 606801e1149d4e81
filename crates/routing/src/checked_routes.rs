//! The speakers of a listener's summarized channels.
//!
//! A relay states the version at which a frame passed its gate. The talker's right then held from
//! the frame's grant until that version. It counts for a view only once it is known to have lasted
//! until the view's version of the channel, so a reordered datagram or a lagging relay cannot bring
//! back a muted talker. See `journal/view-delivery.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::view_summary::SpeakerChanges;
use crate::*;

/// Twice the talkers that a listener buffers.
const MAX_ROUTE_COUNT: usize = 128;
/// A relay carries new talkers to this listener if it lags by at most this many changes of speakers.
const MAX_CHANGE_COUNT: usize = 256;

struct CheckedRoute {
    route: Route,
    /// The right that `route` uses has not ended by this version.
    valid_through: Version,
    /// The latest `extend_view` added it.
    is_listed: bool,
}

struct ChannelChanges {
    channel: ChannelId,
    from: Revision,
    to: Version,
    speakers: SpeakerChanges,
}

impl CheckedRoute {
    /// Extends `valid_through` as far as `changes`, in ascending version, prove. Returns whether the
    /// route is valid in `view`.
    fn validate(&mut self, view: &View, changes: &VecDeque<ChannelChanges>) -> bool {
        let Route { lineage, talker, channel, grant } = self.route;
        let Some(slice) = view.get_channel(channel) else { return false };
        let first_index = changes.partition_point(|change| change.to <= self.valid_through);
        for change in changes.range(first_index..) {
            if (change.channel, change.from.lineage) != (channel, lineage) {
                continue;
            }
            // A right that began and ended between the two versions is in neither list.
            let has_lasted = grant <= change.from.version
                && change.from.version <= self.valid_through
                && !change.speakers.lost_users.contains(&talker.0);
            let mut gains = change.speakers.gained_users.iter().zip(&change.speakers.gained_ages);
            let has_begun = gains.any(|(user, age)| {
                *user == talker.0 && change.to.0.saturating_sub(*age) <= grant.0
            });
            if has_lasted || has_begun {
                self.valid_through = change.to;
            }
        }
        lineage == view.revision.lineage
            && grant <= view.revision.version
            && slice.changed_at <= self.valid_through
    }
}

#[derive(Default)]
pub struct CheckedRoutes {
    /// The most recently heard is last.
    routes: Vec<CheckedRoute>,
    /// In ascending `to`.
    changes: VecDeque<ChannelChanges>,
    names: BTreeMap<UserId, Arc<str>>,
}

impl CheckedRoutes {
    /// Records that `route` passed a relay's gate at version `checked_at`. Returns whether
    /// [`Self::extend_view`] would now add it to `view`, and did not before.
    pub fn record_route(&mut self, route: Route, checked_at: Version, view: &View) -> bool {
        let index = self.routes.iter().rposition(|checked| checked.route == route);
        let mut checked = match index {
            Some(index) => self.routes.remove(index),
            None => CheckedRoute { route, valid_through: checked_at, is_listed: false },
        };
        checked.valid_through = checked.valid_through.max(checked_at);
        let is_new = !checked.is_listed
            && view.summarized.contains(&route.channel)
            && checked.validate(view, &self.changes);
        if self.routes.len() == MAX_ROUTE_COUNT {
            self.routes.remove(0);
        }
        self.routes.push(checked);
        is_new
    }

    /// Returns whether this changes the name of a speaker that [`Self::extend_view`] has added.
    pub fn record_name(&mut self, user: UserId, name: &str) -> bool {
        if self.names.get(&user).is_some_and(|known| **known == *name) {
            return false;
        }
        let is_talker = |checked: &CheckedRoute, user| checked.route.talker == user;
        if self.names.len() >= 2 * MAX_ROUTE_COUNT {
            self.names.retain(|user, _| self.routes.iter().any(|route| is_talker(route, *user)));
        }
        self.names.insert(user, name.into());
        self.routes.iter().any(|checked| checked.is_listed && is_talker(checked, user))
    }

    /// Keeps the changes of speakers that `update` describes. They are true whether or not it applies.
    pub fn record_update(&mut self, update: &ViewUpdate) {
        let lineage = update.get_revision().lineage;
        if self.changes.back().is_some_and(|change| change.from.lineage < lineage) {
            self.changes.clear();
        }
        for summary in &update.summaries {
            let Some(speakers) = summary.changes.clone() else { continue };
            let Some(from) = summary.changed_at.checked_sub(speakers.version_count) else {
                continue;
            };
            let (channel, to) = (ChannelId(summary.channel), Version(summary.changed_at));
            let from = Revision { lineage, version: Version(from) };
            // Updates from one base repeat each other's changes.
            let has_base = |other: &ChannelChanges| (other.channel, other.from) == (channel, from);
            if let Some(index) = self.changes.iter().rposition(has_base) {
                if self.changes[index].to >= to {
                    continue;
                }
                self.changes.remove(index);
            }
            let index = self.changes.partition_point(|other| other.to <= to);
            self.changes.insert(index, ChannelChanges { channel, from, to, speakers });
            if self.changes.len() > MAX_CHANGE_COUNT {
                self.changes.pop_front();
            }
        }
    }

    /// Keeps the speakers of the channels that `previous` lists and `view` summarizes, so that their
    /// bursts continue.
    pub fn record_listed_speakers(&mut self, previous: &View, view: &View) {
        let ids = view.summarized.iter().filter(|id| !previous.summarized.contains(id));
        for slice in ids.filter_map(|id| previous.get_channel(*id)) {
            for (talker, speaker) in slice.speakers.iter().filter(|(_, speaker)| !speaker.muted) {
                let (lineage, grant) = (previous.revision.lineage, speaker.speak_since);
                let route = Route { lineage, talker: *talker, channel: slice.id, grant };
                self.record_route(route, slice.changed_at, previous);
                self.record_name(*talker, &speaker.name);
            }
        }
    }

    /// Adds the speakers whose rights hold in `view` to its summaries.
    pub fn extend_view(&mut self, view: &mut Arc<View>) {
        self.routes.retain_mut(|checked| {
            let is_valid = checked.validate(view, &self.changes);
            checked.is_listed = is_valid && view.summarized.contains(&checked.route.channel);
            let Route { lineage, grant, .. } = checked.route;
            // A frame can overtake its view.
            is_valid
                || Revision { lineage, version: checked.valid_through.max(grant) } > view.revision
        });
        for checked in self.routes.iter().filter(|checked| checked.is_listed) {
            let Route { talker, channel, grant, .. } = checked.route;
            let known = view.get_speak_right(talker, channel);
            if talker == view.user.id || known.is_some_and(|right| right.speak_since < grant) {
                continue;
            }
            let name = self.names.get(&talker).cloned();
            let speaker = Speaker {
                name: name.unwrap_or_else(|| format!("user {talker}").into()),
                right_id: RightId::from_channel(channel),
                speak_since: grant,
                muted: false,
            };
            let View { channels, patched, .. } = Arc::make_mut(view);
            if let Some(slice) =
                channels.iter_mut().chain(patched).find(|slice| slice.id == channel)
            {
                Arc::make_mut(slice).speakers.insert(talker, speaker);
            }
        }
    }
}
