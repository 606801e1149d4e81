//! Events and status with names in place of ids, as the screen shows them and JSON lines carry them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use quayvox_headset::{
    BurstEndReason, CallState, CallStatus, CongestionLevel, Counters, Cue, DeviceFaults, Event,
    Headset, LinkIndex, LinkQuality, RequestKind,
};
use quayvox_protocol::access::RefusalReason;
use quayvox_routing::{ChannelId, ChannelSlice, NodeId, SiteId, Topology, UserId, View};
use serde::Serialize;

use crate::command::TalkOption;
pub use crate::evacuation::EvacuationFigures;

type Name = Arc<str>;

pub const REPLACED_MESSAGE: &str = "Offline: another client has started with the same credentials; \
                                    enrol this headset separately, or restart it to take over";

#[derive(Debug, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Notice {
    /// The headset first has its routes and its relays.
    Ready,
    ViewApplied {
        version: u64,
        muted: bool,
        channels: Vec<Name>,
        /// Those of `channels` whose speech is recorded.
        recorded: Vec<Name>,
    },
    /// Applies from the next burst.
    ChannelSelected {
        channel: Arc<str>,
    },
    /// The user has no speak right on the selected channel, so nothing is sent.
    ChannelDeselected,
    BurstStarted {
        channel: Name,
    },
    BurstEnded {
        channel: Name,
        reason: BurstEndReason,
    },
    TalkerStarted {
        talker: Name,
        channel: Name,
    },
    TalkerStopped {
        talker: Name,
    },
    RelayChanged {
        relay: Name,
    },
    /// One of two links. The other one works.
    LinkChanged {
        link: LinkIndex,
        is_lost: bool,
    },
    RelayUnavailable {
        relay: Name,
        reason: String,
    },
    /// The client stays offline until it is restarted.
    Replaced {
        message: &'static str,
    },
    SiteChanged {
        site: Name,
        is_fallback: bool,
    },
    Cue {
        cue: Cue,
    },
    /// Words for the shell to synthesize, or to show.
    Announcement(crate::announcements::Announcement),
    /// A planned departure from a safety-critical channel.
    MemberLeft {
        user: Name,
        channel: Name,
    },
    MemberDropped {
        user: Name,
        channel: Name,
    },
    Emergency {
        user: String,
        site: Name,
    },
    EmergencyEscalated {
        user: String,
        site: Name,
    },
    EmergencyAcknowledged {
        user: String,
        dispatcher: String,
    },
    EvacuationStarted {
        site: Name,
        is_drill: bool,
        started_by: String,
    },
    /// `ended_by` is absent if the device has left the site before the all-clear.
    EvacuationEnded {
        site: Name,
        is_drill: bool,
        ended_by: Option<String>,
    },
    /// A dispatcher's start or end has failed.
    EvacuationRefused {
        reason: String,
    },
    CallChanged(CallFigures),
    CallEnded,
    RequestRefused {
        request: RequestKind,
        reason: String,
    },
    RequestUnconfirmed {
        request: RequestKind,
        reason: String,
    },
    SignedIn {
        user: Name,
    },
    /// The pooled device has no holder, or is locked.
    SignedOut,
    RadioCheck {
        sent_frame_count: u32,
        returned_frame_count: u32,
        delay_ms: Option<f64>,
        link: LinkFigures,
    },
    DeviceLost {
        role: &'static str,
        device: String,
    },
    DeviceRestored {
        role: &'static str,
        device: String,
    },
    InputEnded {
        error: Option<String>,
    },
    /// A log record of a library, such as the result of a certificate renewal.
    Log {
        message: String,
    },
    Status(Box<ClientStatus>),
    /// The reply to a command that succeeded.
    Done,
    Error {
        message: String,
    },
    Stopped,
}

impl Notice {
    pub fn from_device_state(role: &'static str, device: String, is_lost: bool) -> Self {
        if is_lost {
            Self::DeviceLost { role, device }
        } else {
            Self::DeviceRestored { role, device }
        }
    }

    pub fn from_error(error: impl Into<anyhow::Error>) -> Self {
        Self::Error { message: format!("{:#}", error.into()) }
    }
}

#[derive(Debug, Serialize)]
pub struct ClientStatus {
    pub user: Name,
    pub site: Name,
    pub is_fallback: bool,
    pub is_link_up: bool,
    pub is_replaced: bool,
    pub primary: Option<Name>,
    pub standby: Option<Name>,
    pub link: LinkFigures,
    pub active_link: LinkIndex,
    pub lost_link: Option<LinkIndex>,
    pub version: Option<u64>,
    pub muted: bool,
    pub talk_mode: TalkOption,
    pub is_talking: bool,
    /// A channel is selected, or a call, even a requested one, or an emergency has the next burst.
    #[serde(skip)]
    pub has_talk_channel: bool,
    pub channels: Vec<ChannelStatus>,
    pub volume_percent: u32,
    pub input_level: f32,
    pub output_level: f32,
    #[serde(flatten)]
    pub devices: DeviceStatus,
    pub alarms: Vec<Cue>,
    /// The users for whom the `member_dropped` alarm sounds.
    pub lost_members: BTreeSet<Name>,
    /// The users whose emergency alerts are not acknowledged.
    pub emergencies: Vec<String>,
    /// The open emergency that was raised on this device.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub own_emergency: Option<OwnEmergency>,
    pub evacuation: Option<EvacuationFigures>,
    pub call: Option<CallFigures>,
    pub is_signed_out: bool,
    pub battery_percent: Option<u32>,
    pub lone_worker_interval_s: Option<u32>,
    pub counters: Counters,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct DeviceStatus {
    /// The sum of the microphone's and the earpiece's buffers.
    pub device_delay_ms: f64,
    pub output_dropout_count: u64,
    #[serde(flatten)]
    pub faults: DeviceFaults,
}

#[derive(Debug, Serialize)]
pub struct ChannelStatus {
    pub name: Name,
    pub can_speak: bool,
    /// The channel, or one that is patched to it, is safety-critical, and this device may only listen.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_speech_restricted: bool,
    pub is_selected: bool,
    pub volume_percent: u32,
    pub priority: bool,
    pub safety_critical: bool,
    pub evacuation: bool,
    pub recorded: bool,
    /// The other channels of its patch.
    pub patched_with: Vec<Name>,
    /// The sender, if this is the channel of an emergency.
    pub emergency_of: Option<Name>,
    pub talkers: Vec<TalkerFigures>,
}

#[derive(Debug, Serialize)]
pub struct OwnEmergency {
    /// The name under which it was raised.
    pub user: String,
    /// A relay has it.
    pub is_delivered: bool,
}

#[derive(Debug, Serialize)]
pub struct CallFigures {
    /// The other party.
    pub user: Name,
    pub state: CallState,
    pub has_talk_button: bool,
}

#[derive(Debug, Serialize)]
pub struct TalkerFigures {
    pub name: Name,
    pub delay_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct LinkFigures {
    pub round_trip_ms: Option<f64>,
    pub uplink_loss_percent: f32,
    pub downlink_loss_percent: f32,
    pub congestion: CongestionLevel,
}

impl From<LinkQuality> for LinkFigures {
    fn from(link: LinkQuality) -> Self {
        Self {
            round_trip_ms: link.round_trip.map(convert_to_millis),
            uplink_loss_percent: link.uplink_loss_percent,
            downlink_loss_percent: link.downlink_loss_percent,
            congestion: link.congestion,
        }
    }
}

/// Rounds to 0.1 ms.
pub fn convert_to_millis(duration: Duration) -> f64 {
    (duration.as_secs_f64() * 1e4).round() / 10.0
}

/// A patch carries speech into the recordings of its other channels.
pub(crate) fn is_recorded(view: &View, channel: &ChannelSlice) -> bool {
    let mut patched = channel.patches.iter().filter_map(|link| view.get_channel(link.channel));
    channel.recorded || patched.any(|other| other.recorded)
}

/// Resolves ids to names.
pub struct Directory {
    pub topology: Arc<Topology>,
    pub last_alert_sender: Option<UserId>,
    /// Of each sender, for the employee number and the name at the press.
    pub last_alerts: std::collections::BTreeMap<UserId, quayvox_protocol::access::Alert>,
    /// The current routes, then earlier ones, which name what has been removed since.
    views: [Option<Arc<View>>; 3],
}

impl Directory {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self {
            topology,
            last_alert_sender: None,
            last_alerts: Default::default(),
            views: Default::default(),
        }
    }

    fn record_view(&mut self, view: Arc<View>) {
        self.views.rotate_right(1);
        self.views[0] = Some(view);
    }

    pub fn get_site_name(&self, id: SiteId) -> Name {
        self.topology
            .sites
            .get(&id)
            .map_or_else(|| format!("site {id}").into(), |site| site.name.clone())
    }

    pub fn get_relay_name(&self, id: NodeId) -> Name {
        self.topology
            .nodes
            .get(&id)
            .map_or_else(|| format!("node {id}").into(), |node| node.name.clone())
    }

    pub fn get_user_name(&self, id: UserId) -> Name {
        let find_name = |view: &Arc<View>| {
            let speaker = view.iter_slices().find_map(|channel| channel.speakers.get(&id));
            speaker
                .map(|speaker| &speaker.name)
                .or((id == view.user.id).then_some(&view.user.name))
                .cloned()
        };
        self.views
            .iter()
            .flatten()
            .find_map(find_name)
            .unwrap_or_else(|| format!("user {id}").into())
    }

    pub fn get_member_name(&self, id: UserId, engine: &Headset) -> Name {
        engine.get_member_name(id).unwrap_or_else(|| self.get_user_name(id))
    }

    pub fn get_channel_name(&self, id: ChannelId) -> Name {
        match self.views.iter().flatten().find_map(|view| view.get_channel(id)) {
            Some(channel) => channel.name.clone(),
            None if id == ChannelId::RADIO_CHECK => "radio check".into(),
            None => format!("channel {id}").into(),
        }
    }

    pub fn describe_call(&self, call: CallStatus) -> CallFigures {
        CallFigures {
            user: self.get_user_name(call.partner),
            state: call.state,
            has_talk_button: call.has_talk_button,
        }
    }

    pub fn convert_event(&mut self, event: Event, engine: &Headset) -> Option<Notice> {
        Some(match event {
            Event::ViewApplied(view) => {
                self.record_view(view.clone());
                let channels = view.channels.iter().map(|channel| channel.name.clone()).collect();
                Notice::ViewApplied {
                    version: view.revision.version.0,
                    muted: view.user.muted,
                    channels,
                    recorded: (view.channels.iter().filter(|channel| is_recorded(&view, channel)))
                        .map(|channel| channel.name.clone())
                        .collect(),
                }
            }
            Event::RoutesChanged(routes) => {
                self.record_view(routes);
                return None;
            }
            Event::TopologyChanged(topology) => {
                self.topology = topology;
                return None;
            }
            Event::TalkChannelChanged { channel: Some(channel) } => {
                Notice::ChannelSelected { channel: self.get_channel_name(channel) }
            }
            Event::TalkChannelChanged { channel: None } => Notice::ChannelDeselected,
            Event::BurstStarted { channel } => {
                Notice::BurstStarted { channel: self.get_channel_name(channel) }
            }
            Event::BurstEnded { channel, reason } => {
                Notice::BurstEnded { channel: self.get_channel_name(channel), reason }
            }
            Event::TalkerStarted { talker, channel } => Notice::TalkerStarted {
                talker: self.get_user_name(talker),
                channel: self.get_channel_name(channel),
            },
            Event::TalkerStopped { talker } => {
                Notice::TalkerStopped { talker: self.get_user_name(talker) }
            }
            Event::PrimaryChanged { current, .. } => {
                Notice::RelayChanged { relay: self.get_relay_name(current) }
            }
            Event::AttachRefused { relay, reason } => Notice::RelayUnavailable {
                relay: self.get_relay_name(relay),
                reason: describe_refusal(reason).into(),
            },
            Event::Replaced => Notice::Replaced { message: REPLACED_MESSAGE },
            Event::ConnectFailed { relay, reason } => {
                Notice::RelayUnavailable { relay: self.get_relay_name(relay), reason }
            }
            Event::SiteChanged { site, is_fallback } => {
                Notice::SiteChanged { site: self.get_site_name(site), is_fallback }
            }
            Event::LinkChanged { link, is_lost } => Notice::LinkChanged { link, is_lost },
            Event::CallChanged(Some(call)) => Notice::CallChanged(self.describe_call(call)),
            Event::CallChanged(None) => Notice::CallEnded,
            Event::RequestRefused { kind, reason } => {
                Notice::RequestRefused { request: kind, reason }
            }
            Event::RequestUnconfirmed { kind, reason } => {
                Notice::RequestUnconfirmed { request: kind, reason }
            }
            Event::HolderChanged { user: Some(user) } => {
                Notice::SignedIn { user: self.get_user_name(user) }
            }
            Event::HolderChanged { user: None } => Notice::SignedOut,
            Event::Cue(cue) => Notice::Cue { cue },
            Event::MemberDropped { channel, user } => Notice::MemberDropped {
                user: self.get_member_name(user, engine),
                channel: self.get_channel_name(channel),
            },
            Event::MemberLeft { channel, user } => Notice::MemberLeft {
                user: self.get_member_name(user, engine),
                channel: self.get_channel_name(channel),
            },
            Event::Alert(alert) => match alert.acknowledged_by {
                Some(dispatcher) => {
                    Notice::EmergencyAcknowledged { user: alert.user_name, dispatcher }
                }
                None => {
                    self.last_alert_sender = Some(UserId(alert.id.user));
                    self.last_alerts.insert(UserId(alert.id.user), alert.clone());
                    let site = self.get_site_name(SiteId(alert.site));
                    Notice::Emergency { user: alert.user_name, site }
                }
            },
            Event::AlertEscalated(alert) => {
                let site = self.get_site_name(SiteId(alert.site));
                Notice::EmergencyEscalated { user: alert.user_name, site }
            }
            Event::EvacuationStarted { status, started_by } => Notice::EvacuationStarted {
                site: self.get_site_name(status.site),
                is_drill: status.is_drill,
                started_by,
            },
            Event::EvacuationEnded { status, ended_by } => Notice::EvacuationEnded {
                site: self.get_site_name(status.site),
                is_drill: status.is_drill,
                ended_by,
            },
            Event::EvacuationRefused { reason } => Notice::EvacuationRefused { reason },
            Event::RadioCheckCompleted(result) => Notice::RadioCheck {
                sent_frame_count: result.sent_frame_count,
                returned_frame_count: result.returned_frame_count,
                delay_ms: result.delay.map(convert_to_millis),
                link: result.link.into(),
            },
            _ => return None,
        })
    }
}

fn describe_refusal(reason: RefusalReason) -> &'static str {
    match reason {
        RefusalReason::NotEnrolled => {
            "either the relay has not received this headset's enrolment yet (wait, the client \
             retries; check that the relay reaches the control nodes), or the headset was revoked \
             (enrol it again with a new token)"
        }
        RefusalReason::Draining => "the relay is draining",
        RefusalReason::Overloaded => "the relay is overloaded",
        _ => "the relay is not ready",
    }
}
