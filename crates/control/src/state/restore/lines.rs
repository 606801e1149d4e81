//! Restores the lines of bridges. Lines are matched by name, or else by extension.

use quayvox_routing::{
    ChannelId, IdMap, Line, LineTarget, NodeId, Operation, SlotUser, Snapshot, UserId,
    derive_line_removal, fold_name,
};

use super::Draft;
use super::matching::Relation;
use crate::Rejection;
use crate::state::validation::reject_as_invalid;

/// A line of the backup, with the running cluster's ids.
pub(super) struct RestoredLine {
    line: Line,
    slot_count: u32,
}

impl RestoredLine {
    fn is_same_line(&self, slots: &[SlotUser]) -> bool {
        let other = &slots[0].slot.line;
        self.line.radio.is_some() == other.radio.is_some()
            && (fold_name(&self.line.name) == fold_name(&other.name)
                || (self.line.extension.is_some() && self.line.extension == other.extension))
    }

    fn has_same_settings(&self, slots: &[SlotUser]) -> bool {
        self.line == slots[0].slot.line && self.slot_count as usize == slots.len()
    }
}

/// Bridges are matched by name.
pub(super) fn translate_lines(
    backup: &Snapshot,
    ids: &IdMap,
    running: &Snapshot,
    relation: &Relation,
) -> Vec<RestoredLine> {
    // A target that was removed stays so. No entity has the id 0.
    let get_fallback = |id| if relation.is_ancestor { id } else { 0 };
    let translate_line = |slots: Vec<SlotUser>| {
        let mut line = slots[0].slot.line.clone();
        let LineTarget { channel, user } = line.target;
        line.target = LineTarget {
            channel: channel
                .map(|id| ids.channels.get(&ChannelId(id)).map_or(get_fallback(id), |id| id.0)),
            user: user.map(|id| ids.users.get(&UserId(id)).map_or(get_fallback(id), |id| id.0)),
        };
        if let Some(bridge) = line.radio.as_mut().and_then(|radio| radio.bridge.as_mut()) {
            let node = backup.topology.nodes.get(&NodeId(*bridge));
            let node = node.and_then(|node| running.topology.find_node(&node.name));
            *bridge = node.map_or(get_fallback(*bridge), |node| node.id.0);
        }
        RestoredLine { line, slot_count: slots.len() as u32 }
    };
    backup.collect_lines().into_iter().map(translate_line).collect()
}

/// Removes each line that differs from the backup's, unless it is one of those and has a call.
pub(super) fn derive_removals(running: &Snapshot, lines: &[RestoredLine]) -> Vec<Operation> {
    let removed = running.collect_lines().into_iter().filter(|slots| {
        let has_call = slots.iter().any(|entry| entry.slot.call.is_some());
        !lines
            .iter()
            .any(|line| line.has_same_settings(slots) || (has_call && line.is_same_line(slots)))
    });
    removed.flat_map(|slots| derive_line_removal(&slots)).collect()
}

/// Follows the restore of the users and channels, which may have brought back a line's channel.
pub(super) fn restore_lines(draft: &mut Draft, lines: &[RestoredLine]) -> Result<(), Rejection> {
    let routes = draft.routes.clone();
    let (mut running, mut edits) = (routes.collect_lines(), Vec::new());
    for restored in lines {
        let index = running.iter().position(|slots| restored.is_same_line(slots));
        edits.push((restored, index.map_or(Vec::new(), |index| running.swap_remove(index))));
    }
    // An edit may free the name or the extension that an addition takes.
    edits.sort_by_key(|(_, slots)| slots.is_empty());
    for (restored @ RestoredLine { line, slot_count }, slots) in edits {
        let channel = line.target.channel.map(ChannelId).and_then(|id| routes.channels.get(&id));
        let is_connected = |entry: &SlotUser| {
            entry.slot.call.is_some()
                || channel.is_none_or(|channel| channel.listeners.contains(&entry.user.id))
        };
        if slots.is_empty()
            || !restored.has_same_settings(&slots)
            || !slots.iter().all(is_connected)
        {
            let operations = draft.routes.derive_line_edit(&slots, line, *slot_count);
            draft.append_operations(operations.map_err(reject_as_invalid)?)?;
        }
    }
    Ok(())
}
