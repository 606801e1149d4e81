//! Operations on patches. See `journal/calls-and-patches.md`.

use std::collections::BTreeSet;

use super::*;

impl Snapshot {
    /// An existing link keeps its `since`, so that the bursts which cross it continue.
    pub(super) fn add_patch(&mut self, names: &[String]) -> EditResult {
        let named: BTreeSet<_> =
            names.iter().map(|name| self.resolve_channel(name)).collect::<EditResult<_>>()?;
        let links = named.iter().flat_map(|id| &self.channels[id].patches);
        let ids = &named | &links.map(|link| link.channel).collect();
        if let Some(size) =
            [named.len(), ids.len()].into_iter().find(|size| !(2..=MAX_PATCH_SIZE).contains(size))
        {
            return Err(OperationError::PatchSize(size));
        }
        self.patched_channels.extend(ids.iter().copied());
        let since = self.revision.version;
        for &id in &ids {
            for &channel in ids.iter().filter(|other| **other != id) {
                let links = &self.channels[&id].patches;
                if let Err(index) = links.binary_search_by_key(&channel, |link| link.channel) {
                    let slice = self.edit_slice(id);
                    slice.patches.insert(index, PatchLink { channel, since });
                    slice.patched_at = since;
                }
            }
        }
        Ok(())
    }

    pub(super) fn remove_patch(&mut self, name: &str) -> EditResult {
        let id = self.resolve_channel(name)?;
        if self.channels[&id].patches.is_empty() {
            return Err(OperationError::NotPatched(name.into()));
        }
        self.unlink_channel(id);
        Ok(())
    }

    pub(super) fn unlink_channel(&mut self, id: ChannelId) {
        let channel = self.channels[&id].clone();
        if channel.patches.is_empty() {
            return;
        }
        // Each member loses a right, and a headset stores its view only when its user changes.
        for user in Vec::from_iter(self.iter_audience(&channel)) {
            self.edit_user_status(user);
        }
        self.patched_channels.remove(&id);
        for link in std::mem::take(&mut self.edit_slice(id).patches) {
            self.edit_slice(link.channel).patches.retain(|link| link.channel != id);
            if channel.patches.len() == 1 {
                self.patched_channels.remove(&link.channel);
            }
        }
    }
}
