//! The second rule: *a burst that ends without its last frame sounds the alarm, until its talker is
//! heard again.*

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_protocol::access::Reachability;
use quayvox_protocol::datagram::{
    ECHO_TIMEOUT, MemberRole, SpeechLevel, Stamp, StreamId, SupervisionRecord,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, Revision, Route, UserId, Verdict, View};

use super::frame_window::precedes_frame;
use super::rule::CHANGE_DELAY;

/// A channel counts as in use for this long after its latest speech.
pub(super) const IN_USE_DURATION: Duration = Duration::from_secs(10);
/// Frames that play this soon after a cut may be the remainder of its burst.
const REMAINDER_DURATION: Duration = Duration::from_millis(500);

/// Who else heard a channel, before a change took this headset out of it.
#[derive(Clone)]
pub(super) struct FormerAudience {
    /// `None` over the headset limit, where any member counts.
    pub listeners: Option<Vec<UserId>>,
    /// That of the last view with the channel.
    pub revision: Revision,
}

#[derive(Clone)]
enum CutKind {
    /// By a power-off, a restart, a restore or a fault.
    Talker,
    /// By the end of the speak right. Its return ends the alarm too.
    Right,
    /// It needs no alarm if this headset gets the emergency's voice.
    Emergency,
    /// It needs no alarm if another listener remains.
    Listener(FormerAudience),
}

/// The latest burst of one headset.
struct Burst {
    stream: StreamId,
    /// These three are of the latest played frame.
    route: Route,
    sequence: u32,
    played_at: LocalTime,
    /// When the latest frame that was not silent was played.
    audible_at: Option<LocalTime>,
    /// It is not known to have ended by the talker's choice.
    is_open: bool,
    /// Its talker has been known as on duty. A starting headset's frames may precede that.
    was_on_duty: bool,
    cut: Option<(CutKind, LocalTime)>,
}

/// The state of a talker, according to its channel.
pub(super) struct TalkerState {
    pub is_off: bool,
    pub may_speak: bool,
    pub is_working_speaker: bool,
    /// No echo would show that its frames have stopped.
    pub is_over_limit: bool,
}

#[derive(Default)]
pub(super) struct Bursts {
    by_headset: BTreeMap<(ChannelId, UserId, u8), Burst>,
}

impl Burst {
    fn is_audible(&self) -> bool {
        self.audible_at.is_some_and(|time| self.played_at - time < ECHO_TIMEOUT)
    }

    fn is_unfinished(&self) -> bool {
        self.is_open && self.is_audible() && self.cut.is_none()
    }

    fn get_alarm_start(&self) -> Option<LocalTime> {
        let (kind, cut_at) = self.cut.as_ref()?;
        let may_have_listener = matches!(kind, CutKind::Listener(audience)
            if audience.listeners.as_ref().is_none_or(|listeners| !listeners.is_empty()));
        Some(*cut_at + CHANGE_DELAY * may_have_listener.into())
    }

    fn get_end_time(&self) -> LocalTime {
        self.cut.as_ref().map_or(self.played_at + ECHO_TIMEOUT, |(_, time)| *time + IN_USE_DURATION)
    }
}

impl Bursts {
    pub fn is_empty(&self) -> bool {
        self.by_headset.is_empty()
    }

    /// `is_supervised` is whether the frame's channel is safety-critical.
    pub fn record_played(&mut self, played_at: LocalTime, stamp: &Stamp, is_supervised: bool) {
        let Stamp { route, stream, sequence, .. } = *stamp;
        self.by_headset.retain(|&(channel, talker, _), burst| match &burst.cut {
            _ if talker != route.talker => true,
            None => true,
            Some((CutKind::Listener(_), _)) => false,
            Some((_, cut_at)) => {
                channel != route.channel
                    || (burst.stream, burst.route) == (stream, route)
                        && played_at < *cut_at + REMAINDER_DURATION
            }
        });
        if is_supervised {
            let key = (route.channel, route.talker, stream.get_device_tag());
            let previous = self.by_headset.remove(&key).filter(|burst| burst.stream == stream);
            let (audible_at, was_on_duty, cut) = previous.map_or((None, false, None), |burst| {
                (burst.audible_at, burst.was_on_duty, burst.cut)
            });
            let audible_at =
                (stamp.level != SpeechLevel::SILENT).then_some(played_at).or(audible_at);
            let is_open = !stamp.is_last;
            let burst =
                Burst { stream, route, sequence, played_at, audible_at, is_open, was_on_duty, cut };
            self.by_headset.insert(key, burst);
        }
    }

    /// Takes a talker's newest record.
    pub fn handle_record(&mut self, now: LocalTime, record: &SupervisionRecord, view: &View) {
        let key = (record.route.channel, record.route.talker, record.stream.get_device_tag());
        let burst = self.by_headset.get_mut(&key);
        let Some(burst) = burst.filter(|burst| burst.cut.is_none() && burst.is_audible()) else {
            return;
        };
        let has_same_right = record.route.lineage == burst.route.lineage
            && view.check_gate(&burst.route) == Verdict::Pass;
        let kind = match record {
            _ if record.stream != burst.stream => burst.is_open.then_some(CutKind::Talker),
            SupervisionRecord { role: MemberRole::Departed, is_talking: true, .. } => {
                Some(CutKind::Talker)
            }
            _ if precedes_frame(record, burst.sequence) => None,
            SupervisionRecord { is_cut_by_emergency: true, .. } => Some(CutKind::Emergency),
            SupervisionRecord { is_talking: true, .. } => None,
            _ if !std::mem::take(&mut burst.is_open) || has_same_right => None,
            SupervisionRecord { role: MemberRole::Listener, .. } => Some(CutKind::Right),
            _ => Some(CutKind::Talker),
        };
        burst.cut = kind.map(|kind| (kind, now));
    }

    /// `channel` is no longer a safety-critical one of `view`.
    pub fn leave_channel(
        &mut self,
        now: LocalTime,
        channel: ChannelId,
        audience: &FormerAudience,
        view: &View,
    ) {
        self.by_headset.retain(|&(id, talker, _), burst| {
            if id != channel {
                return true;
            }
            let is_cut = burst.is_unfinished() && view.check_gate(&burst.route) != Verdict::Pass;
            let mut audience = audience.clone();
            audience.listeners.iter_mut().for_each(|users| users.retain(|user| *user != talker));
            let talker_cut = burst.cut.take().map(|(_, time)| (CutKind::Talker, time));
            burst.cut = is_cut.then_some((CutKind::Listener(audience), now)).or(talker_cut);
            burst.cut.is_some()
        });
    }

    pub fn join_channel(&mut self, channel: ChannelId) {
        self.by_headset.retain(|(id, ..), _| *id != channel);
    }

    /// Forgets each burst that this headset has left, if `report` shows that it still has a listener.
    pub fn apply_final_report(&mut self, report: &Reachability) {
        let Some(list) = report.member_list.as_ref().filter(|_| report.is_final) else { return };
        self.by_headset.retain(|&(channel, talker, _), burst| {
            let Some((CutKind::Listener(audience), _)) = &burst.cut else { return true };
            let has_listener = list.members.iter().any(|member| {
                let was_listening = match &audience.listeners {
                    Some(users) => users.contains(&UserId(member.user)),
                    None => !member.is_browser && member.user != talker.0,
                };
                was_listening && member.get_availability().can_hear()
            });
            !(report.channel == channel.0
                && report.revision.map(Revision::from) > Some(audience.revision)
                && list.find_member(talker.0).is_some()
                && has_listener)
        });
    }

    /// Until `alarms_from`, the link alarm explains missing frames. `get_talker` returns `None` for
    /// a channel that this headset has left.
    pub fn update_cuts(
        &mut self,
        (now, alarms_from): (LocalTime, LocalTime),
        view: &View,
        get_talker: impl Fn(ChannelId, UserId, u8) -> Option<TalkerState>,
        has_emergency_voice: impl Fn(UserId) -> bool,
    ) {
        self.by_headset.retain(|&(channel, user, device_tag), burst| {
            let Some(talker) = get_talker(channel, user, device_tag) else {
                return now < burst.get_end_time();
            };
            burst.was_on_duty |= !talker.is_off;
            if burst.is_unfinished() {
                let has_stopped =
                    talker.is_over_limit && now >= burst.get_end_time().max(alarms_from);
                burst.cut = match talker.may_speak {
                    _ if talker.is_off && burst.was_on_duty || has_stopped => {
                        Some((CutKind::Talker, now))
                    }
                    false => Some((CutKind::Right, now)),
                    true => None,
                };
            }
            let is_resolved = match &burst.cut {
                Some((CutKind::Emergency, _)) => has_emergency_voice(user),
                Some((CutKind::Right, cut_at)) => {
                    talker.is_working_speaker
                        && now >= *cut_at + CHANGE_DELAY
                        && view.check_gate(&burst.route) != Verdict::Pass
                }
                _ => false,
            };
            now < burst.get_end_time() && !is_resolved
        });
    }

    /// Yields the channel and the talker of each alarm.
    pub fn iter_alarms(&self, now: LocalTime) -> impl Iterator<Item = (ChannelId, UserId)> {
        self.by_headset.iter().filter_map(move |(&(channel, user, _), burst)| {
            (burst.get_alarm_start()? <= now).then_some((channel, user))
        })
    }

    /// Yields the channel and the latest frame's time of each burst whose end is not known.
    pub fn iter_unfinished(&self) -> impl Iterator<Item = (ChannelId, LocalTime)> {
        let bursts = self.by_headset.iter().filter(|(_, burst)| burst.is_unfinished());
        bursts.map(|((channel, ..), burst)| (*channel, burst.played_at))
    }

    /// Forgets the bursts of the talkers who satisfy `is_acknowledged`.
    pub fn acknowledge_alarms(&mut self, is_acknowledged: impl Fn(ChannelId, UserId) -> bool) {
        self.by_headset.retain(|&(channel, user, _), _| !is_acknowledged(channel, user));
    }

    pub fn get_next_change_time(&self, now: LocalTime) -> Option<LocalTime> {
        let get_time = |burst: &Burst| {
            burst.get_alarm_start().filter(|time| *time > now).unwrap_or(burst.get_end_time())
        };
        self.by_headset.values().map(get_time).min()
    }
}
