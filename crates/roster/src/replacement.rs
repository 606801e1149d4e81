//! Ends the previous shift: the people who have no row leave the channels that a roster names.

use std::collections::{BTreeSet, HashSet};

use quayvox_routing::{EntityKind, NameResolver, Operation, Snapshot};

use crate::identity::Identity;
use crate::plan::list_memberships;
use crate::{Departure, Plan, Roster};

impl Plan {
    /// A person for whom `authorize_operation` fails stays in the channel.
    pub(crate) fn add_departures(
        &mut self,
        roster: &Roster,
        snapshot: &Snapshot,
        authorize_operation: impl Fn(&Operation) -> Result<(), String>,
    ) {
        let resolver = NameResolver::new(snapshot);
        let mut listed_users = self.listed_users.clone();
        for entry in &roster.omitted_entries {
            match Identity::from_entry(entry, snapshot, &resolver) {
                Identity::Existing(user) => drop(listed_users.insert(user.id)),
                Identity::Unknown(_) => {}
                // Each person whom the row may denote keeps the channels.
                Identity::Invalid(_) => {
                    let mut users = snapshot.collect_namesakes(&entry.name);
                    users.extend(
                        entry
                            .number
                            .iter()
                            .filter_map(|number| snapshot.find_user_by_number(number)),
                    );
                    listed_users.extend(users.iter().map(|user| user.id));
                }
            }
        }
        let memberships = roster.entries.iter().flat_map(|entry| &entry.memberships);
        let names = HashSet::<_>::from_iter(memberships.map(|membership| &membership.channel));
        let channels = names.into_iter().filter_map(|name| {
            snapshot.find_channel(&resolver.resolve_name(EntityKind::Channel, name))
        });
        let channels = channels.filter(|channel| !channel.priority && !channel.evacuation);
        self.replaced_channels = channels.map(|channel| channel.id).collect();

        let members = self.replaced_channels.iter().flat_map(|id| &snapshot.channels[id].listeners);
        let unlisted = BTreeSet::from_iter(members.filter(|id| !listed_users.contains(id)));
        for user in unlisted.into_iter().map(|id| &snapshot.users[id]) {
            let (mut left_channels, mut is_kept) = (Vec::new(), false);
            for channel in snapshot.iter_user_channels(user).filter(|channel| {
                user.is_employee()
                    && self.replaced_channels.contains(&channel.id)
                    && match channel.speakers.contains_key(&user.id) {
                        true => roster.sets_talk_channels,
                        false => roster.sets_listen_channels,
                    }
            }) {
                let operation = Operation::leave_channel(&user.build_reference(), &channel.name);
                if authorize_operation(&operation).is_ok() {
                    left_channels.push(&*channel.name);
                    self.operations.push(operation);
                } else {
                    is_kept = true;
                }
            }
            self.preview.kept_users.extend(is_kept.then(|| user.name.to_string()));
            if !left_channels.is_empty() {
                let before = list_memberships(snapshot, user);
                let mut after = before.clone();
                after.retain(|membership| !left_channels.contains(&&*membership.channel));
                let user = user.name.to_string();
                let departure = Departure { user, before, after, needs_confirmation: false };
                self.preview.departures.push(departure);
            }
        }
    }
}
