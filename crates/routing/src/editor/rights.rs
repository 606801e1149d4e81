//! Passes a speak right's id to its successor. See `journal/talk-selection.md`.

use std::collections::BTreeMap;

use crate::*;

/// The speak rights that one change edits, each with its state before the change.
#[derive(Default)]
pub(super) struct RightEdits(BTreeMap<UserId, BTreeMap<ChannelId, Option<PreviousRight>>>);

#[derive(Clone, Copy)]
struct PreviousRight {
    id: RightId,
    has_priority: bool,
}

impl RightEdits {
    /// Must be called before the right of `user` in `channel` is created or ended.
    pub fn record_edit(&mut self, user: UserId, channel: &ChannelSlice) {
        let previous = (channel.speakers.get(&user))
            .map(|speaker| PreviousRight { id: speaker.right_id, has_priority: channel.priority });
        self.0.entry(user).or_default().entry(channel.id).or_insert(previous);
    }

    /// Gives each created right its id. Only the change's effect counts, not its operations: a
    /// roster pairs a user's old and new channels into moves in arbitrary order.
    pub fn assign_ids(self, snapshot: &mut Snapshot) {
        for (user, edits) in self.0 {
            let Some(mut ended_id) = snapshot.users.get(&user).map(|user| user.ended_right_id)
            else {
                continue;
            };
            let (mut ended, mut successors) = (Vec::new(), Vec::new());
            for (channel, previous) in edits {
                if snapshot.get_speak_right(user, channel).is_none() {
                    ended.extend(previous);
                    continue;
                }
                let new_id = RightId { created_at: snapshot.revision.version, channel };
                let slice = snapshot.edit_slice(channel);
                slice.speakers[&user].right_id = previous.map_or(new_id, |right| right.id);
                if previous.is_none() && !slice.priority {
                    successors.push(channel);
                }
            }
            if ended.iter().any(|right| !right.has_priority) {
                ended.retain(|right| !right.has_priority);
            }
            if let Some(first) = ended.first() {
                ended_id = (ended.len() == 1).then_some(first.id);
            }
            if !successors.is_empty()
                && let (Some(id), [channel]) = (ended_id.take(), &successors[..])
            {
                snapshot.edit_slice(*channel).speakers[&user].right_id = id;
            }
            snapshot.edit_user(user).ended_right_id = ended_id;
        }
    }
}
