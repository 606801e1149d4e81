//! The state that a screen shows, and the engine's counters.

use std::time::Duration;

use quayvox_audio::Cue;
use quayvox_protocol::access::Alert;
use quayvox_routing::{ChannelId, NodeId, Revision, SiteId, UserId};
use serde::Serialize;

use crate::{CallStatus, CongestionLevel, LinkIndex};

#[derive(Clone, Debug, Serialize)]
pub struct Status {
    pub site: SiteId,
    pub is_fallback: bool,
    pub primary: Option<NodeId>,
    pub standby: Option<NodeId>,
    /// The link can carry speech and messages, and a view is applied.
    pub is_link_up: bool,
    /// See `Event::Replaced`.
    pub is_replaced: bool,
    /// Of `active_link`.
    pub link: LinkQuality,
    pub active_link: LinkIndex,
    /// One of two links, which has stopped working while the other one worked.
    pub lost_link: Option<LinkIndex>,
    pub applied: Option<Revision>,
    /// The channel of the current burst, or else of the next one.
    pub talk_channel: Option<ChannelId>,
    pub is_talking: bool,
    /// Peak magnitudes of the latest blocks, in `0.0..=1.0`.
    pub input_level: f32,
    pub output_level: f32,
    pub talkers: Vec<TalkerStatus>,
    /// The alarms whose condition holds, acknowledged or not.
    pub alarms: Vec<Cue>,
    /// The members for whom `Cue::MemberDropped` sounds.
    pub lost_members: Vec<(ChannelId, UserId)>,
    /// The emergency alerts that no dispatcher has acknowledged: the newest of each sender, by sender id.
    pub alerts: Vec<Alert>,
    pub evacuation: Option<crate::EvacuationStatus>,
    pub call: Option<CallStatus>,
    /// See `Headset::is_signed_out`.
    pub is_signed_out: bool,
    pub battery_percent: Option<u32>,
    pub lone_worker_interval_s: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct LinkQuality {
    /// The median; `None` before the first reply.
    pub round_trip: Option<Duration>,
    /// Datagram loss before repair.
    pub uplink_loss_percent: f32,
    pub downlink_loss_percent: f32,
    /// How full the access point is. Its drops are not in the loss figures.
    pub congestion: CongestionLevel,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct TalkerStatus {
    pub talker: UserId,
    pub channel: ChannelId,
    /// Mouth-to-ear delay of the latest frame, device delay included.
    pub delay: Duration,
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counters {
    pub malformed_datagram_count: u64,
    /// Includes datagrams for an unknown session.
    pub unauthenticated_datagram_count: u64,
    pub replayed_datagram_count: u64,
    pub malformed_message_count: u64,
    pub captured_frame_count: u64,
    pub played_frame_count: u64,
    /// Played after the deadline; included in `played_frame_count`.
    pub overdue_frame_count: u64,
    /// Played without their overdue start; included in `overdue_frame_count` if at least half was
    /// left, and otherwise in `missed_frame_count`.
    pub partial_frame_count: u64,
    pub concealed_frame_count: u64,
    /// Routed to this headset, and not played.
    pub missed_frame_count: u64,
    /// The sum of the played frames' mouth-to-ear delays.
    pub total_delay_micros: u64,
    pub sent_nack_count: u64,
    pub link_alarm_count: u64,
}

impl crate::Headset {
    /// Returns whether speech, and not only a cue, plays at the end of the last rendered block.
    pub fn has_playing_talker(&self) -> bool {
        self.listener.iter_talkers().next().is_some()
    }
}
