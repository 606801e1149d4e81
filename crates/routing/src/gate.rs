//! The rule that decides whether a frame may reach a listener. See `journal/gate.md`.

use crate::{ChannelId, Lineage, Revision, UserId, Version};

/// The routing part of a frame's stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Route {
    pub lineage: Lineage,
    pub talker: UserId,
    pub channel: ChannelId,
    /// The talker's `speak_since` or, if later, the channel's newest patch, when the burst began.
    pub grant: Version,
}

impl Route {
    /// Returns whether `listener` is in this route's audience, given its channel membership.
    /// Talkers hear themselves only in a radio check.
    #[inline]
    pub fn addresses_listener(&self, listener: UserId, is_member: bool) -> bool {
        if self.channel == ChannelId::RADIO_CHECK {
            listener == self.talker
        } else {
            is_member && listener != self.talker
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpeakRight {
    /// The version of the join, move or unmute that created this right.
    pub speak_since: Version,
    pub muted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    OtherLineage,
    NoSpeakRight,
    TalkerMuted,
    /// Captured under a speak right that has ended since.
    StaleGrant,
    NotListening,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Pass,
    /// Fails, but the talker has a newer revision: keep the frame until its deadline, and evaluate
    /// it again after catching up.
    Hold,
    Deny(Denial),
}

/// Evaluates `route` against what its holder knows at `revision`: the talker's `right` in the
/// route's channel, and whether the listener is in the route's audience.
#[inline]
pub fn evaluate_gate(
    revision: Revision,
    route: &Route,
    right: Option<SpeakRight>,
    is_addressed: bool,
) -> Verdict {
    let denial = match right {
        _ if route.lineage != revision.lineage => Denial::OtherLineage,
        None => Denial::NoSpeakRight,
        Some(right) if right.muted => Denial::TalkerMuted,
        Some(right) if route.grant < right.speak_since => Denial::StaleGrant,
        Some(_) if !is_addressed => Denial::NotListening,
        Some(_) => return Verdict::Pass,
    };
    let granted_at = Revision { lineage: route.lineage, version: route.grant };
    if granted_at > revision { Verdict::Hold } else { Verdict::Deny(denial) }
}
