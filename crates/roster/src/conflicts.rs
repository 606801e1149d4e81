//! A three-way comparison of a roster, the routes that its preview showed, and the current routes.

use std::collections::HashSet;

use quayvox_routing::{ChannelId, SiteId, Snapshot, User, UserId, qualify_name};

use crate::{Plan, PlanOptions, Roster, UserChange};

impl Plan {
    /// Removes the rows of users whose site or channels have changed between `base` and `current`,
    /// the snapshot that this plan was made for. Returns those that conflict: the rows that
    /// requested a change at `base`. Any other row only restated what a dispatcher has since changed.
    pub fn remove_concurrent_changes(
        &mut self,
        roster: &Roster,
        base: &Snapshot,
        current: &Snapshot,
    ) -> Vec<UserChange> {
        let is_concurrent = |change: &mut UserChange| {
            current.find_user(&change.user).is_some_and(|user| is_reassigned(user, base, current))
        };
        let mut removed: Vec<_> = self.preview.changes.extract_if(.., is_concurrent).collect();
        let users: HashSet<_> = removed.iter().map(|change| change.user.as_str()).collect();
        self.operations.retain(|operation| {
            let Some(user) = operation.get_user_name() else { return true };
            let qualified =
                operation.get_assigned_number().map(|number| qualify_name(user, number));
            !users.contains(user) && qualified.is_none_or(|name| !users.contains(&*name))
        });

        let options = PlanOptions { create_users: true, create_channels: true };
        let previewed = roster
            .select_rows(&collect_rows(&removed))
            .plan_change(base, options, |_| Ok(()))
            .preview;
        let requested_rows = collect_rows(&previewed.changes);
        removed.retain(|change| previewed.issue_count > 0 || requested_rows.contains(&change.row));
        removed
    }

    /// Like [`Self::remove_concurrent_changes`], for the people who have no row. Returns those whom
    /// the preview took out. Someone who has entered the roster's channels since then just stays.
    pub fn remove_concurrent_departures(
        &mut self,
        base: &Snapshot,
        current: &Snapshot,
    ) -> Vec<String> {
        let (mut references, mut conflicts) = (HashSet::new(), Vec::new());
        self.preview.departures.retain(|departure| {
            let user = current.find_user(&departure.user);
            let Some(user) = user.filter(|user| is_reassigned(user, base, current)) else {
                return true;
            };
            references.insert(user.build_reference());
            let mut channels = base.users.get(&user.id).into_iter().flat_map(|old| &old.channels);
            if channels.any(|id| self.replaced_channels.contains(id)) {
                conflicts.push(departure.user.clone());
            }
            false
        });
        self.operations.retain(|operation| {
            operation.get_user_name().is_none_or(|user| !references.contains(user))
        });
        conflicts
    }
}

fn is_reassigned(user: &User, base: &Snapshot, current: &Snapshot) -> bool {
    user.changed_at > base.revision.version
        && get_assignment(base, user.id) != get_assignment(current, user.id)
}

fn collect_rows(changes: &[UserChange]) -> HashSet<usize> {
    changes.iter().map(|change| change.row).collect()
}

/// What a roster can set: the home site, and each channel with its speak right.
type Assignment = (Option<SiteId>, Vec<(ChannelId, bool)>);

fn get_assignment(snapshot: &Snapshot, id: UserId) -> Option<Assignment> {
    let user = snapshot.users.get(&id)?;
    let channels = snapshot.iter_user_channels(user);
    let rights = channels.map(|channel| (channel.id, channel.speakers.contains_key(&user.id)));
    Some((user.site, rights.collect()))
}
