//! Selects the changes that an explanation lists.

use std::collections::BTreeSet;

use quayvox_api::types::AuditRecord;
use quayvox_routing::{EntityKind, Operation, fold_reference};

const RECENT_CHANGE_COUNT: usize = 5;
/// Bounds the part of the audit log that is read.
const MAX_EXAMINED_CHANGE_COUNT: usize = 100;

/// What an operation sets, with folded names.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Setting {
    Membership {
        user: String,
        channel: String,
    },
    Mute(String),
    /// A sign-in, a sign-out or a revocation.
    Headset(String),
    Channel(String),
}

/// Omits the memberships of channels that are not among `channel_keys`.
fn collect_settings(operation: &Operation, channel_keys: &BTreeSet<String>) -> Vec<Setting> {
    let user = fold_reference(operation.get_user_name().unwrap_or_default());
    let mut channels = Vec::new();
    operation.visit_names(|kind, _, name| {
        channels.extend((kind == EntityKind::Channel).then(|| fold_reference(name)))
    });
    match operation {
        Operation::Join(_) | Operation::Leave(_) | Operation::Move(_) => {
            channels.retain(|channel| channel_keys.contains(channel));
            let create_setting = |channel| Setting::Membership { user: user.clone(), channel };
            channels.into_iter().map(create_setting).collect()
        }
        Operation::Mute(_) | Operation::Unmute(_) => vec![Setting::Mute(user)],
        Operation::SignIn(_) | Operation::RevokeHeadset(_) => vec![Setting::Headset(user)],
        Operation::AddPatch(_) | Operation::RemovePatch(_) | Operation::RemoveChannel(_) => {
            channels.into_iter().map(Setting::Channel).collect()
        }
        _ => Vec::new(),
    }
}

/// Keeps the most recent of `changes`, which are newest first, and the last change of each setting
/// that decides the route. `channel_names` are the two users' channels. Also returns whether any
/// change is omitted.
pub fn select_changes<'a>(
    mut changes: impl Iterator<Item = AuditRecord>,
    channel_names: impl Iterator<Item = &'a str>,
) -> (Vec<AuditRecord>, bool) {
    let channel_keys = channel_names.map(fold_reference).collect();
    let (mut selected, mut settings, mut has_omitted) = (Vec::new(), BTreeSet::new(), false);
    for change in changes.by_ref().take(MAX_EXAMINED_CHANGE_COUNT) {
        let (operations, known_count) = (change.operations.iter(), settings.len());
        settings
            .extend(operations.flat_map(|operation| collect_settings(operation, &channel_keys)));
        match selected.len() < RECENT_CHANGE_COUNT || settings.len() > known_count {
            true => selected.push(change),
            false => has_omitted = true,
        }
    }
    (selected, has_omitted || changes.next().is_some())
}
