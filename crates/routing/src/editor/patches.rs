//! Operations on patches. See `journal/calls-and-patches.md`.

use std::collections::BTreeSet;

use super::*;
use crate::operation::RemovePatch;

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
        self.check_external_memberships()
    }

    pub(super) fn remove_patch(&mut self, operation: &RemovePatch) -> EditResult {
        let id = self.resolve_channel(&operation.channel)?;
        let links = &self.channels[&id].patches;
        if links.is_empty() {
            return Err(OperationError::NotPatched(operation.channel.clone()));
        }
        let mut group = BTreeSet::from([id]);
        for name in &operation.companions {
            let companion = self.resolve_channel(name)?;
            if !links.iter().any(|link| link.channel == companion) {
                let (channel, companion) = (operation.channel.clone(), name.clone());
                return Err(OperationError::NotPatchedWith { channel, companion });
            }
            group.insert(companion);
        }
        self.split_patch(id, &group);
        Ok(())
    }

    pub(super) fn unlink_channel(&mut self, id: ChannelId) {
        self.split_patch(id, &BTreeSet::from([id]));
    }

    /// Removes the links between `group`, which includes `id`, and the rest of the patch of `id`.
    fn split_patch(&mut self, id: ChannelId, group: &BTreeSet<ChannelId>) {
        let channel = self.channels[&id].clone();
        if channel.patches.iter().all(|link| group.contains(&link.channel)) {
            return;
        }
        // Each member loses a right, and a headset stores its view only when its user changes.
        for user in Vec::from_iter(self.iter_audience(&channel)) {
            self.edit_user_status(user);
        }
        for member in channel.patches.iter().map(|link| link.channel).chain([id]) {
            let links = &mut self.edit_slice(member).patches;
            links.retain(|link| group.contains(&link.channel) == group.contains(&member));
            if links.is_empty() {
                self.patched_channels.remove(&member);
            }
        }
    }
}
