//! The names of the talkers in summarized channels, which arrive with their frames.

use std::collections::VecDeque;
use std::sync::Arc;

use quayvox_routing::{RightId, Speaker, UserId, View};

/// As many talkers as a listener buffers.
const MAX_NAME_COUNT: usize = 64;

/// The most recently received is last.
#[derive(Default)]
pub(crate) struct TalkerNames(VecDeque<(UserId, Arc<str>)>);

impl TalkerNames {
    /// Returns whether `name` is new.
    pub fn record_name(&mut self, talker: UserId, name: &str) -> bool {
        let index = self.0.iter().rposition(|(user, _)| *user == talker);
        let known = index.and_then(|index| self.0.remove(index));
        let known = known.filter(|(_, known_name)| **known_name == *name);
        if self.0.len() == MAX_NAME_COUNT {
            self.0.pop_front();
        }
        let is_new = known.is_none();
        self.0.push_back(known.unwrap_or_else(|| (talker, name.into())));
        is_new
    }

    /// Adds the named speakers whom no channel of `view` lists to its summarized slices. No right changes.
    pub fn extend_view(&self, view: &mut Arc<View>) {
        if self.0.is_empty() || view.summaries.is_empty() {
            return;
        }
        // The view keeps a listed name current.
        let is_listed = |talker: &UserId| {
            let mut lists =
                view.iter_slices().filter(|slice| !view.summaries.contains_key(&slice.id));
            *talker == view.user.id || lists.any(|slice| slice.speakers.contains_key(talker))
        };
        let names = Vec::from_iter(self.0.iter().filter(|(talker, _)| !is_listed(talker)));
        let View { channels, patched, summaries, .. } = Arc::make_mut(view);
        for slice in channels.iter_mut().chain(patched) {
            let Some(runs) = summaries.get(&slice.id) else { continue };
            for (talker, name) in &names {
                let Some(right) = runs.get_speak_right(*talker) else { continue };
                let speaker = Speaker {
                    name: name.clone(),
                    right_id: RightId::from_channel(slice.id),
                    speak_since: right.speak_since,
                    muted: right.muted,
                };
                Arc::make_mut(slice).speakers.insert(*talker, speaker);
            }
        }
    }
}
