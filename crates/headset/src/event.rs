//! What the engine reports to a user interface or a recorder.

use std::sync::Arc;
use std::time::Duration;

use quayvox_audio::Cue;
use quayvox_protocol::access::{Alert, RefusalReason, RequestKind};
use quayvox_protocol::datagram::{LinkIndex, Stamp};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, NodeId, SiteId, Topology, UserId, View};
use serde::Serialize;

use crate::{CallStatus, EvacuationStatus, LinkQuality};

/// Events are queued in the order in which they happen.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Event {
    /// The headset first learned that a member of a safety-critical channel is online. Like the
    /// frame events, it needs `HeadsetConfig::reports_frames`.
    MemberContacted {
        /// Of the member's headset; `None` if only a presence report names the user.
        device_tag: Option<u8>,
        channel: ChannelId,
        user: UserId,
    },
    /// `captured_at` is when the frame's first sample entered the engine.
    FrameCaptured {
        stamp: Stamp,
        captured_at: LocalTime,
    },
    /// The frame itself, not concealment, passed the gate and started to decode. `played_at` is
    /// when its first captured sample leaves the mixer, codec lookahead and resampler included.
    FramePlayed {
        stamp: Stamp,
        played_at: LocalTime,
        /// The overdue start of a late frame, which does not play. `played_at` is after it.
        skipped_duration: Duration,
    },
    /// Audio that the view revokes is already cleared.
    ViewApplied(Arc<View>),
    /// `Headset::get_routes` differs from the last `ViewApplied` or `RoutesChanged`. Audio that it
    /// revokes is already cleared.
    RoutesChanged(Arc<View>),
    /// The channel of the next bursts, which the shell must show. With `None`, nothing is sent.
    TalkChannelChanged {
        channel: Option<ChannelId>,
    },
    BurstStarted {
        channel: ChannelId,
    },
    BurstEnded {
        channel: ChannelId,
        reason: BurstEndReason,
    },
    TalkerStarted {
        talker: UserId,
        channel: ChannelId,
    },
    TalkerStopped {
        talker: UserId,
    },
    /// `previous` is `None` for the first attachment, which is not a failover.
    PrimaryChanged {
        previous: Option<NodeId>,
        current: NodeId,
    },
    /// One of two links was lost or restored. The other one works, so no alarm sounds.
    LinkChanged {
        link: LinkIndex,
        is_lost: bool,
    },
    AttachRefused {
        relay: NodeId,
        reason: RefusalReason,
    },
    /// A program that started later uses the same credentials. This engine stays offline, with its
    /// link alarm.
    Replaced,
    ConnectFailed {
        relay: NodeId,
        reason: String,
    },
    /// The headset now uses the relays of `site`; with `is_fallback`, because its own are down.
    SiteChanged {
        site: SiteId,
        is_fallback: bool,
    },
    /// Store it for the next start.
    TopologyChanged(Arc<Topology>),
    /// Emitted each time that the cue sounds, so repeatedly for an alarm.
    Cue(Cue),
    /// A member has left a safety-critical channel as planned, and no alarm is needed.
    MemberLeft {
        channel: ChannelId,
        user: UserId,
    },
    /// Speech no longer passes to or from a member of a safety-critical channel.
    /// `Headset::get_member_name` has the name.
    MemberDropped {
        channel: ChannelId,
        user: UserId,
    },
    /// An emergency alert was raised or acknowledged; once for each. It may be this user's own.
    Alert(Alert),
    /// No one has acknowledged the alert in time, so the dispatchers of all sites get it.
    AlertEscalated(Alert),
    /// The headset has started to sound an evacuation or a drill, or another one than before.
    EvacuationStarted {
        status: EvacuationStatus,
        started_by: String,
    },
    /// It sounds none any more. `ended_by` is `None` if there was no all-clear, because the headset
    /// has moved to another site, or has been revoked.
    EvacuationEnded {
        status: EvacuationStatus,
        ended_by: Option<String>,
    },
    /// `start_evacuation` or `end_evacuation` has failed.
    EvacuationRefused {
        reason: String,
    },
    /// `None` if the call has ended, or this headset has left it.
    CallChanged(Option<CallStatus>),
    /// A call or a sign-in has failed, and never applies.
    RequestRefused {
        kind: RequestKind,
        reason: String,
    },
    /// The outcome of a call or a sign-in is unknown. The headset gives it up: it stays on its
    /// channel, or locked.
    RequestUnconfirmed {
        kind: RequestKind,
        reason: String,
    },
    /// A pooled device now uses the routes of `user`; with `None`, it has none.
    HolderChanged {
        user: Option<UserId>,
    },
    RadioCheckCompleted(RadioCheckResult),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BurstEndReason {
    /// The button was released, or speech ended.
    Released,
    Muted,
    /// The speak right on the burst's channel was removed or replaced.
    Moved,
    StuckButton,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct RadioCheckResult {
    /// 0 for a muted user.
    pub sent_frame_count: u32,
    pub returned_frame_count: u32,
    /// Mean mouth-to-ear delay of the returned frames.
    pub delay: Option<Duration>,
    pub link: LinkQuality,
}
