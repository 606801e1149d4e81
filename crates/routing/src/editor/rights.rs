//! Passes a speak right's id to its successor. See `journal/talk-selection.md`.

use crate::*;

/// The speak rights that one change edits, each with its state before that edit.
#[derive(Default)]
pub(super) struct RightEdits(Vec<(UserId, ChannelId, Option<PreviousRight>)>);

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
        self.0.push((user, channel.id, previous));
    }

    /// Returns the edited rights in ascending order.
    pub fn collect_rights(&self) -> Vec<(ChannelId, UserId)> {
        let mut rights = Vec::from_iter(self.0.iter().map(|(user, channel, _)| (*channel, *user)));
        rights.sort_unstable();
        rights
    }

    /// Gives each created right its id. Only the change's effect counts, not its operations: a
    /// roster pairs a user's old and new channels into moves in arbitrary order.
    pub fn assign_ids(mut self, snapshot: &mut Snapshot) {
        // The sort is stable, so a right's first edit has its state before the change.
        self.0.sort_by_key(|(user, channel, _)| (*user, *channel));
        let (mut ended, mut successors) = (Vec::<PreviousRight>::new(), Vec::new());
        for edits in self.0.chunk_by(|left, right| left.0 == right.0) {
            let user = edits[0].0;
            let Some(mut ended_id) = snapshot.users.get(&user).map(|user| user.ended_right_id)
            else {
                continue;
            };
            ended.clear();
            successors.clear();
            for edits in edits.chunk_by(|left, right| left.1 == right.1) {
                let (_, channel, previous) = edits[0];
                // Each edit reverses the one before it.
                if edits[edits.len() - 1].2.is_some() {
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
