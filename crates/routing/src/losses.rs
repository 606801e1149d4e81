//! What a change takes away from safety-critical channels, whether or not they are in use.

use std::collections::BTreeSet;

use crate::{Affected, Channel, ChannelId, HeadsetId, Snapshot, User, UserId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    /// The channel is no longer safety-critical, so its members get no alarms.
    Supervision,
    Membership(UserId),
    Speech(UserId),
    Headset(UserId),
}

/// Considers the channels that are safety-critical in `initial`. `affected` is the difference between
/// `before` and `after`. The loss of a member's headset counts if `is_counted` accepts it.
pub fn collect_route_losses(
    initial: &Snapshot,
    [before, after]: [&Snapshot; 2],
    affected: &Affected,
    is_counted: impl Fn(&User, &Channel, (UserId, HeadsetId)) -> bool,
) -> BTreeSet<(ChannelId, Loss)> {
    let is_safety_critical = |snapshot: &Snapshot, id: &ChannelId| {
        snapshot.channels.get(id).is_some_and(|channel| channel.safety_critical)
    };
    let unsupervised = affected
        .channels
        .iter()
        .filter(|id| is_safety_critical(before, id) && !is_safety_critical(after, id));
    let mut losses: BTreeSet<_> = unsupervised.map(|id| (*id, Loss::Supervision)).collect();
    let channels = affected.channels.iter().copied().chain(affected.iter_patched_channels(before));
    for channel in channels.filter_map(|id| before.channels.get(&id)).filter(|old| old.allows_pages)
    {
        let is_silenced = |profile| {
            before.may_speak_in(profile, channel.id) && !after.may_speak_in(profile, channel.id)
        };
        let speakers = channel.speakers.iter().filter(|(id, speaker)| {
            !speaker.muted
                && after.get_speak_right(**id, channel.id).is_some()
                && before.iter_headset_profiles(&before.users[*id]).any(is_silenced)
        });
        losses.extend(speakers.map(|(id, _)| (channel.id, Loss::Speech(*id))));
    }
    for user in affected.users.iter().filter_map(|id| before.users.get(id)) {
        for channel in before.iter_user_channels(user).filter(|channel| {
            is_safety_critical(initial, &channel.id) && !user.is_monitoring(channel)
        }) {
            let id = channel.id;
            let can_speak = |snapshot: &Snapshot| {
                snapshot.get_speak_right(user.id, id).is_some_and(|right| !right.muted)
            };
            if after.channels.get(&id).is_none_or(|channel| !channel.listeners.contains(&user.id)) {
                losses.insert((id, Loss::Membership(user.id)));
            } else if can_speak(before) && !can_speak(after) {
                losses.insert((id, Loss::Speech(user.id)));
            }
            let loses_headset = before.iter_headsets(user).any(|(owner, headset)| {
                after.resolve_headset(owner, headset) != Some(user.id)
                    && is_counted(user, channel, (owner, headset))
            });
            losses.extend(loses_headset.then_some((id, Loss::Headset(user.id))));
        }
    }
    losses.retain(|(id, _)| is_safety_critical(initial, id));
    losses
}
