//! Where a wearer meant to talk, and where the headset sent the speech.

use quayvox_routing::ChannelId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum TalkEvent {
    /// The wearer selected `channel`.
    Selected {
        channel: ChannelId,
    },
    /// The headset announced its talk channel, under the view at `view_index`.
    Announced {
        channel: Option<ChannelId>,
        view_index: usize,
    },
    BurstStarted,
    /// The headset stamped one or more frames with `channel`.
    Sent {
        channel: ChannelId,
    },
}
