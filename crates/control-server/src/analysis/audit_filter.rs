//! Selects the operations that concern some users and channels, under any of their names.

use std::cell::LazyCell;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;

use quayvox_api::types;
use quayvox_control::{AuditRecord, AuditSegment};
use quayvox_routing::{
    Change, EntityKind, NameKey, NameUse, Operation, Revision, TextSearch, fold_name,
    fold_reference, qualify_name,
};

use super::audit_reader::AuditReader;
use super::name_history::EntityHistory;
use super::topic_index::{SegmentTopics, Topic};
use crate::state::NodeState;

#[derive(Default)]
pub struct AuditFilter {
    search: Option<TextSearch>,
    /// By folded name: the revisions in which it denotes a selected entity.
    aliases: HashMap<(EntityKind, String), Vec<RangeInclusive<Revision>>>,
}

impl AuditFilter {
    pub fn from_histories<'a>(histories: impl IntoIterator<Item = &'a EntityHistory>) -> Self {
        let mut filter = Self::default();
        for EntityHistory { kind, aliases, .. } in histories {
            for alias in aliases {
                for name in [&alias.name, &alias.plain_name] {
                    let key = (*kind, fold_reference(name));
                    filter.aliases.entry(key).or_default().push(alias.revisions.clone());
                }
            }
        }
        filter
    }

    /// Selects each operation that contains `text`, and each entity that ever had it in its name
    /// or employee number.
    pub fn from_search(text: &str, histories: &[EntityHistory]) -> Self {
        let search = TextSearch::new(text);
        let renamed = histories.iter().filter(|EntityHistory { aliases, .. }| {
            // Operations mostly use the plain name, which the search finds without an alias.
            aliases.iter().any(|alias| {
                search.matches_text(&alias.name)
                    && (aliases.len() > 1 || !search.matches_text(&alias.plain_name))
            })
        });
        Self { aliases: Self::from_histories(renamed).aliases, search: Some(search) }
    }

    /// Returns `record` with the selected operations, if it has any. A channel's removal concerns
    /// each of its members, and an operation on a pooled device the holder who loses it.
    pub fn describe_matches(
        &self,
        reader: &AuditReader,
        record: &AuditRecord,
        max_operation_count: usize,
    ) -> Option<types::AuditRecord> {
        let former_channels = LazyCell::new(|| self.collect_former_channels(reader.state, record));
        let has_text =
            |text: &str| self.search.as_ref().is_some_and(|search| search.matches_text(text));
        let described = reader.describe_record(record, max_operation_count, |operation| {
            let holder = reader.find_former_holder(record, operation);
            let mut is_match = holder
                .is_some_and(|name| self.has_alias(EntityKind::User, name, record))
                || self.search.is_some() && has_text(&reader.describe_operation(record, operation));
            operation.visit_names(|kind, name_use, name| {
                let number = operation
                    .get_assigned_number()
                    .filter(|number| name_use == NameUse::Assignment && !number.is_empty());
                let qualified = number.map(|number| qualify_name(name, number));
                is_match |= self.has_alias(kind, qualified.as_ref().unwrap_or(name), record);
            });
            is_match
                || matches!(operation, Operation::RemoveChannel(removal)
                    if former_channels.contains(&fold_name(&removal.channel)))
        });
        described.filter(|described| described.operation_count > 0)
    }

    /// Returns a predicate that is false for a segment in which `describe_matches` finds nothing.
    pub fn build_segment_filter<'a>(
        &'a self,
        reader: &AuditReader,
        topics: &'a SegmentTopics,
    ) -> impl Fn(&AuditSegment) -> bool + use<'a> {
        let keys = self.aliases.keys().map(|(kind, name)| NameKey::new(*kind, name));
        let selected = keys.map(Topic::Reference).chain([Topic::UnlistedMembers]);
        let selected = Vec::from_iter(selected.map(Topic::compute_hash));
        let (mut releases, release) = (BTreeSet::new(), [Topic::Release.compute_hash()]);
        if reader
            .state
            .audit
            .get_segments()
            .iter()
            .any(|segment| topics.has_any_topic(segment, &release))
        {
            let own = reader.get_former_holders().iter_releases().filter(|(_, name)| {
                self.aliases.contains_key(&(EntityKind::User, fold_reference(name)))
            });
            releases.extend(own.map(|(revision, _)| revision));
        }
        move |segment| {
            self.search.is_some()
                || topics.has_any_topic(segment, &selected)
                || releases
                    .range(segment.get_base_revision()..=segment.get_last_revision())
                    .next()
                    .is_some()
        }
    }

    fn has_alias(&self, kind: EntityKind, name: &str, record: &AuditRecord) -> bool {
        !self.aliases.is_empty()
            && self.aliases.get(&(kind, fold_reference(name))).is_some_and(|ranges| {
                ranges.iter().any(|range| range.contains(&record.get_revision()))
            })
    }

    /// Returns the folded names of the channels that selected users had before `record`; at least
    /// of those that they leave.
    fn collect_former_channels(&self, state: &NodeState, record: &AuditRecord) -> HashSet<String> {
        let is_selected = |user: &str| {
            self.has_alias(EntityKind::User, user, record)
                || self.search.as_ref().is_some_and(|search| search.matches_text(user))
        };
        // The inverse restores each membership, so it avoids a replay of the log.
        if let Some(inverse) = &record.inverse {
            let operations = Change::decode(inverse).unwrap_or_default().operations.into_iter();
            return HashSet::from_iter(operations.filter_map(|operation| match operation {
                Operation::Join(join) if is_selected(&join.user) => Some(fold_name(&join.channel)),
                _ => None,
            }));
        }
        let before = state.snapshot_cache.rebuild_snapshot(state, record.delta.get_base_revision());
        let before = before.unwrap_or_default();
        let users = before.users.values().filter(|user| is_selected(&user.name));
        let channels = users.flat_map(|user| before.iter_user_channels(user));
        channels.map(|channel| fold_name(&channel.name)).collect()
    }
}
