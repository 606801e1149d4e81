//! The cues that tell a user what a new view has changed.

use quayvox_audio::Cue;
use quayvox_routing::{ChannelId, PatchLink, View};

fn collect_talk_channels(view: &View) -> Vec<ChannelId> {
    view.iter_talk_channels().map(|channel| channel.id).collect()
}

fn collect_patches(view: &View) -> Vec<(ChannelId, PatchLink)> {
    let channels = view.iter_talk_channels();
    channels.flat_map(|channel| channel.patches.iter().map(|link| (channel.id, *link))).collect()
}

/// `previous` is `None` for the user's first view. `ends_burst` is whether `view` cut a burst.
pub(crate) fn collect_view_cues(
    previous: Option<&View>,
    view: &View,
    ends_burst: bool,
) -> Vec<Cue> {
    let mut cues = Vec::new();
    if let Some(previous) = previous {
        if previous.user.muted != view.user.muted {
            cues.push(if view.user.muted { Cue::Muted } else { Cue::Unmuted });
        }
        if previous.user.channels != view.user.channels
            || collect_talk_channels(previous) != collect_talk_channels(view)
            || (ends_burst && !view.user.muted && previous.user.call == view.user.call)
        {
            cues.push(Cue::Moved);
        }
    }
    let (old, new) = (previous.map(collect_patches).unwrap_or_default(), collect_patches(view));
    let has_ended =
        |patch: &(ChannelId, _)| !new.contains(patch) && view.user.channels.contains(&patch.0);
    let continues = |patch: &(ChannelId, _)| new.iter().any(|other| other.0 == patch.0);
    if new.iter().any(|patch| !old.contains(patch))
        || old.iter().any(|patch| has_ended(patch) && continues(patch))
    {
        cues.push(Cue::Patched);
    } else if old.iter().any(has_ended) {
        cues.push(Cue::Unpatched);
    }
    cues
}
