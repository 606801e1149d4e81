//! Confirms the speech path to each other headset of each safety-critical channel.
//!
//! Each ping carries one record per channel, and each pong the other members' newest records. A
//! member is lost when its echo of this headset's timestamp is too old, or withdrawn. See
//! `journal/supervision.md`.

#[cfg(test)]
mod browser_tests;
mod channel;
mod frame_window;
mod member;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::access::{DeviceFaults, Reachability};
use quayvox_protocol::datagram::{
    DatagramWriter, ECHO_TIMEOUT, Echo, EchoList, FIXED_SPEECH_DELAY, FrameAge, MemberRole, Stamp,
    StreamId, SupervisionRecord,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, Revision, Route, UserId, Verdict, View};

use super::presence::DroppedMember;
use channel::{DEPARTURE_DELAY, IN_USE_DURATION, OwnState, SupervisedChannel};
use member::{AlarmState, Member};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After the link returns, echoes need this long to be renewed.
const RECOVERY_TIME: Duration = Duration::from_millis(1200);
/// Detecting a device fault has used part of the alarm's deadline, so its record is repeated.
const FAULT_REPEAT_DURATION: Duration = Duration::from_millis(700);
/// Each answered ping has put one more copy of the departure on the trunks.
const POWER_OFF_PONG_COUNT: u32 = 3;
const POWER_OFF_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MemberChange {
    Contacted(Option<u8>),
    Lost,
    /// A planned departure that needs no alarm.
    Left,
}

/// The state of this headset that supervision depends on.
#[derive(Clone, Copy, Default)]
pub(crate) struct LocalState {
    /// The channel of the current or next burst; `None` if nothing would be sent.
    pub talk_channel: Option<ChannelId>,
    pub is_talking: bool,
    pub device_faults: DeviceFaults,
    pub is_link_up: bool,
}

/// A headset that is still supervised after a restart.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct MemberRecord {
    #[prost(uint32, tag = 1)]
    channel: u32,
    #[prost(uint32, tag = 2)]
    pub user: u32,
    #[prost(fixed32, optional, tag = 3)]
    stream: Option<u32>,
    #[prost(bool, tag = 4)]
    is_speaker: bool,
    #[prost(string, tag = 5)]
    pub name: String,
    /// It precedes a power-off, so the member counts only if the relay reports a loss of contact.
    #[prost(bool, tag = 6)]
    pub is_former: bool,
}

/// A burst that this headset stopped hearing, because a change took it out of the channel.
struct CutBurst {
    channel: ChannelId,
    talker: UserId,
    /// The burst's other listeners before the change. One who remains prevents the alarm.
    listeners: Vec<UserId>,
    /// That of the last view with the channel.
    revision: Revision,
    /// When the alarm starts.
    at: LocalTime,
    /// When the talker is heard again, or the channel no longer counts as in use.
    ends_at: LocalTime,
    is_sounding: bool,
}

struct PowerOff {
    started_at: LocalTime,
    pong_count: u32,
    was_talking: bool,
}

#[derive(Default)]
pub(crate) struct Supervision {
    stream: StreamId,
    view: Option<Arc<View>>,
    channels: BTreeMap<ChannelId, SupervisedChannel>,
    cut_bursts: Vec<CutBurst>,
    /// The members of the previous run, until the first view.
    restored_members: Vec<MemberRecord>,
    /// Of the latest frame on any channel.
    last_sequence: u32,
    /// The channel of the burst that the latest opening of an emergency's microphone has ended.
    pub interrupted_channel: Option<ChannelId>,
    local: LocalState,
    suspected_faults: DeviceFaults,
    alarms_from: LocalTime,
    power_off: Option<PowerOff>,
    /// How many channels' records the current ping has written, in earlier datagrams.
    written_count: usize,
    last_ping_at: LocalTime,
    /// A member is waiting for this headset's next record.
    is_ping_urgent: bool,
    repeats_fault_until: LocalTime,
    poll_at: Option<LocalTime>,
    alarm_at: Option<LocalTime>,
}

fn stops_speech(faults: DeviceFaults, role: MemberRole) -> bool {
    let cannot_speak = faults.is_microphone_lost || faults.is_talk_control_lost;
    faults.is_earpiece_lost || cannot_speak && role != MemberRole::Listener
}

impl Supervision {
    pub fn new(stream: StreamId, restored_members: Vec<MemberRecord>) -> Self {
        Self { stream, restored_members, ..Self::default() }
    }

    pub fn take_restored_members(&mut self) -> Vec<MemberRecord> {
        std::mem::take(&mut self.restored_members)
    }

    pub fn is_active(&self) -> bool {
        !(self.channels.is_empty() && self.cut_bursts.is_empty())
    }

    pub fn is_supervised(&self, channel: ChannelId) -> bool {
        self.channels.get(&channel).is_some_and(SupervisedChannel::is_supervised)
    }

    /// Returns a function that gives this headset's part in a channel of `view`.
    fn bind_own_state<'a>(&self, view: &'a View) -> impl Fn(ChannelId) -> OwnState + use<'a> {
        let (talk_channel, alarms_from) = (self.local.talk_channel, self.alarms_from);
        move |channel| {
            let role = match view.get_talk_route(channel).and(talk_channel) {
                None => MemberRole::Listener,
                Some(selected) if selected == channel => MemberRole::Speaker,
                Some(_) => MemberRole::OtherChannelSelected,
            };
            OwnState { user: view.user.id, role, alarms_from }
        }
    }

    pub fn apply_view(&mut self, now: LocalTime, view: &Arc<View>) {
        let get_own_state = self.bind_own_state(view);
        let mut previous = std::mem::take(&mut self.channels);
        for slice in view.channels.iter().filter(|channel| channel.safety_critical) {
            let is_new = !previous.contains_key(&slice.id);
            self.is_ping_urgent |= is_new;
            let mut channel = previous.remove(&slice.id).unwrap_or_default();
            channel.is_newly_joined |= is_new && self.view.is_some();
            channel.apply_view(now, slice, get_own_state(slice.id));
            for record in self.restored_members.iter().filter(|record| record.channel == slice.id.0)
            {
                if record.is_former {
                    channel.former_users.push(UserId(record.user));
                    continue;
                }
                let role =
                    if record.is_speaker { MemberRole::Speaker } else { MemberRole::Listener };
                channel.members.push(Member::new(
                    now,
                    UserId(record.user),
                    record.stream.map(StreamId),
                    role,
                ));
            }
            self.channels.insert(slice.id, channel);
        }
        self.cut_bursts.retain(|cut| !self.channels.contains_key(&cut.channel));
        self.restored_members = Vec::new();
        let Some(previous_view) = self.view.replace(view.clone()) else { return };
        for (&channel, state) in &previous {
            for talker in state.collect_gated_talkers(now, view) {
                let mut listeners = state.collect_listeners(now);
                listeners.retain(|user| ![talker, previous_view.user.id].contains(user));
                self.cut_bursts.push(CutBurst {
                    channel,
                    talker,
                    at: if listeners.is_empty() { now } else { now + DEPARTURE_DELAY },
                    ends_at: now + IN_USE_DURATION,
                    listeners,
                    revision: previous_view.revision,
                    is_sounding: false,
                });
            }
        }
    }

    /// Cancels the alarm of each cut burst that still has a listener, according to one of `reports`
    /// from after the change.
    pub fn resolve_cut_bursts<'a>(&mut self, reports: impl Iterator<Item = &'a Reachability>) {
        let Some(view) = self.view.as_ref().filter(|_| !self.cut_bursts.is_empty()) else { return };
        for report in reports {
            let is_listening = |user: &UserId| {
                report.online_members.contains(&user.0)
                    || report.hearing_faulty_members.contains(&user.0)
            };
            self.cut_bursts.retain(|cut| {
                let is_later = report.channel == cut.channel.0
                    && report.revision.map(Revision::from) > Some(cut.revision)
                    && (report.is_final || !report.members.contains(&view.user.id.0));
                !(is_later
                    && report.members.contains(&cut.talker.0)
                    && cut.listeners.iter().any(is_listening))
            });
        }
    }

    /// `is_heard` says whether this headset gets the emergency of a user.
    pub fn resolve_emergency_cuts(&mut self, now: LocalTime, is_heard: impl Fn(UserId) -> bool) {
        self.channels
            .values_mut()
            .for_each(|channel| channel.resolve_emergency_cuts(now, &is_heard));
    }

    /// Returns whether the absence of the member from `channel` is unplanned.
    pub fn is_expected(&self, (channel, user, device_tag): DroppedMember) -> bool {
        self.channels.get(&channel).is_some_and(|channel| channel.is_expected(user, device_tag))
    }

    /// Takes the primary relay's current report for one channel.
    pub fn apply_report(&mut self, now: LocalTime, report: &Reachability) {
        let id = ChannelId(report.channel);
        let Some(view) = &self.view else { return };
        let own = self.bind_own_state(view)(id);
        if let (Some(channel), Some(slice)) = (self.channels.get_mut(&id), view.get_channel(id)) {
            channel.apply_report(now, report, slice, own);
        }
    }

    /// Ignores a speaker's record that fails the gate, so that both ends time out.
    pub fn handle_record(&mut self, now: LocalTime, record: &SupervisionRecord) {
        let Some(view) = &self.view else { return };
        let own = self.bind_own_state(view)(record.route.channel);
        let mut record = *record;
        // No member echoes a monitor, and a relay of version 0.2.0 does not supply that echo.
        if record.echoes.find_echo(self.stream).is_none()
            && view
                .get_channel(record.route.channel)
                .is_some_and(|slice| view.user.is_monitoring(slice))
        {
            let echo = Echo::Timestamp(SupervisionRecord::convert_to_timestamp(now) as u16);
            record.echoes = EchoList::from_iter([(self.stream, echo)]);
        }
        let is_gated = record.role == MemberRole::Speaker && record.route.talker != own.user;
        if let Some(channel) = self.channels.get_mut(&record.route.channel)
            && (!is_gated
                || match view.check_gate(&record.route) {
                    Verdict::Pass => true,
                    // The frames that this headset's older view stops count as missed.
                    Verdict::Hold => !channel.sends_records(),
                    Verdict::Deny(_) => false,
                })
        {
            self.is_ping_urgent |= channel.handle_record(now, &record, own, self.stream, view);
        }
    }

    pub fn record_sent(&mut self, captured_at: LocalTime, stamp: &Stamp) {
        self.last_sequence = stamp.sequence;
        if stamp.route.channel.get_alert_sender() == Some(stamp.route.talker)
            && let Some(channel) =
                self.interrupted_channel.and_then(|id| self.channels.get_mut(&id))
        {
            channel.record_emergency_frame(captured_at);
        }
        if let Some(channel) = self.channels.get_mut(&stamp.route.channel) {
            channel.record_sent(captured_at, stamp);
            if !channel.sends_records() {
                // Listeners learn of the burst, and the talker of their withdrawals, without delay.
                self.poll_at = Some(captured_at);
            }
        }
    }

    pub fn record_played(&mut self, played_at: LocalTime, stamp: &Stamp) {
        for cut in self.cut_bursts.iter_mut().filter(|cut| cut.talker == stamp.route.talker) {
            cut.ends_at = cut.ends_at.min(played_at);
        }
        if let Some(channel) = self.channels.get_mut(&stamp.route.channel) {
            channel.record_played(played_at, stamp);
        }
    }

    /// Returns whether `faults` differs from the previous value.
    pub fn set_suspected_faults(&mut self, faults: DeviceFaults) -> bool {
        std::mem::replace(&mut self.suspected_faults, faults) != faults
    }

    pub fn record_pong(&mut self, ping_sent_at: LocalTime) {
        if let Some(power_off) = self.power_off.as_mut() {
            power_off.pong_count += u32::from(ping_sent_at >= power_off.started_at);
            self.is_ping_urgent |= power_off.pong_count < POWER_OFF_PONG_COUNT;
        }
    }

    /// Writes the records that go with a ping. Returns false if the rest needs another datagram.
    /// Call `record_ping` once the ping itself is written.
    pub fn write_records(
        &mut self,
        now: LocalTime,
        local: LocalState,
        writer: &mut DatagramWriter<'_>,
    ) -> bool {
        let Some(view) = self.view.as_ref().filter(|_| self.is_active()) else { return true };
        self.local = LocalState { is_link_up: self.local.is_link_up, ..local };
        let get_own_state = self.bind_own_state(view);
        let is_talking =
            self.power_off.as_ref().map_or(local.is_talking, |power_off| power_off.was_talking);
        for (&id, channel) in self.channels.iter().skip(self.written_count) {
            let role = if self.power_off.is_some() {
                MemberRole::Departed
            } else {
                get_own_state(id).role
            };
            let last_sequence = channel.sent_frames.get_newest();
            let record = SupervisionRecord {
                route: (view.get_talk_route(id)).unwrap_or(Route {
                    talker: view.user.id,
                    channel: id,
                    ..Route::default()
                }),
                stream: self.stream,
                timestamp_millis: SupervisionRecord::convert_to_timestamp(now),
                age: FrameAge { micros: FIXED_SPEECH_DELAY.as_micros() as u32, error_micros: 0 },
                role,
                has_device_fault: stops_speech(local.device_faults, role),
                is_talking: is_talking && last_sequence == self.last_sequence,
                is_broadcast: channel.is_broadcasting(now),
                is_cut_by_emergency: (channel.cut_by_emergency_at)
                    .is_some_and(|time| now - time < ECHO_TIMEOUT),
                last_sequence,
                sent_mask: channel.sent_frames.get_mask(last_sequence) as u64,
                echoes: channel.build_echoes(now),
            };
            let is_needed = channel.sends_records()
                || role == MemberRole::Departed
                || record.is_broadcast
                || channel.members.iter().any(Member::is_missing_speech);
            if is_needed && !record.write_record(writer) {
                return false;
            }
            self.written_count += 1;
        }
        true
    }

    pub fn record_ping(&mut self, now: LocalTime, writer: &mut DatagramWriter<'_>) {
        if self.is_active() {
            (self.written_count, self.last_ping_at) = (0, now);
            writer.pad_to_speech_size();
        }
    }

    /// Calls `report_change` for each `MemberChange`. Returns whether to ping now.
    pub fn update_members(
        &mut self,
        now: LocalTime,
        local: LocalState,
        mut report_change: impl FnMut(ChannelId, UserId, MemberChange),
    ) -> bool {
        if local.device_faults != self.local.device_faults {
            (self.is_ping_urgent, self.repeats_fault_until) = (true, now + FAULT_REPEAT_DURATION);
        }
        if !(std::mem::replace(&mut self.local, local).is_link_up && local.is_link_up) {
            self.alarms_from = now + RECOVERY_TIME;
        }
        (self.poll_at, self.alarm_at) =
            ((now < self.repeats_fault_until && self.is_active()).then_some(now), None);
        if let Some(view) = self.view.as_ref().filter(|_| self.power_off.is_none()) {
            let get_own_state = self.bind_own_state(view);
            for (&id, channel) in &mut self.channels {
                let own = get_own_state(id);
                let is_suspected = stops_speech(self.suspected_faults, own.role);
                self.is_ping_urgent |= channel.set_echoes_frozen(now, is_suspected);
                channel.update_alarms(now, own, |user, change| report_change(id, user, change));
                self.poll_at =
                    self.poll_at.into_iter().chain(channel.get_poll_time(now, own)).min();
                self.alarm_at = self.alarm_at.into_iter().chain(channel.get_alarm_time(own)).min();
            }
        }
        self.cut_bursts.retain_mut(|cut| {
            if now >= cut.at && !std::mem::replace(&mut cut.is_sounding, true) {
                report_change(cut.channel, cut.talker, MemberChange::Lost);
            }
            now < cut.ends_at
        });
        let is_ping_due = std::mem::take(&mut self.is_ping_urgent)
            || self.get_next_poll_time().is_some_and(|time| time <= now);
        if is_ping_due {
            self.last_ping_at = now;
        }
        is_ping_due
    }

    fn get_next_poll_time(&self) -> Option<LocalTime> {
        let poll_at = self.poll_at.filter(|_| self.local.is_link_up)?;
        Some(poll_at.max(self.last_ping_at + POLL_INTERVAL))
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let cut_ends = self
            .cut_bursts
            .iter()
            .map(|cut| if cut.is_sounding { cut.ends_at } else { cut.at.min(cut.ends_at) });
        cut_ends.chain(self.alarm_at).chain(self.get_next_poll_time()).min()
    }

    pub fn acknowledge_alarms(&mut self) {
        self.cut_bursts.clear();
        self.channels.values_mut().for_each(SupervisedChannel::acknowledge_alarms);
    }

    pub fn iter_lost_members(&self) -> impl Iterator<Item = (ChannelId, UserId)> {
        let channels = self.channels.iter();
        channels.flat_map(|(id, channel)| channel.iter_lost_users().map(|user| (*id, user))).chain(
            self.cut_bursts
                .iter()
                .filter(|cut| cut.is_sounding)
                .map(|cut| (cut.channel, cut.talker)),
        )
    }

    pub fn start_power_off(&mut self, now: LocalTime, was_talking: bool) {
        self.power_off.get_or_insert(PowerOff { started_at: now, pong_count: 0, was_talking });
    }

    pub fn is_power_off_complete(&self, now: LocalTime) -> bool {
        self.power_off.as_ref().is_some_and(|power_off| {
            !self.is_active()
                || power_off.pong_count >= POWER_OFF_PONG_COUNT
                || now - power_off.started_at >= POWER_OFF_TIMEOUT
        })
    }

    /// Returns the members to store, without their names, if they differ from `stored`. After an
    /// orderly power-off, those are only the lost ones: the others may leave meanwhile.
    pub fn find_changed_members(&self, stored: &[MemberRecord]) -> Option<Vec<MemberRecord>> {
        self.view.as_ref()?;
        let records = self.channels.iter().flat_map(|(id, channel)| {
            let is_supervising = self.power_off.is_none() && channel.sends_records();
            let is_stored = move |member: &&Member| match member.alarm {
                AlarmState::Inactive => is_supervising && member.role != MemberRole::Departed,
                alarm => alarm == AlarmState::Sounding,
            };
            channel.members.iter().filter(is_stored).map(|member| MemberRecord {
                channel: id.0,
                user: member.user.0,
                stream: member.stream.map(|stream| stream.0),
                is_speaker: channel.is_stored_as_speaker(member),
                ..MemberRecord::default()
            })
        });
        let unnamed = stored.iter().map(|record| MemberRecord { name: String::new(), ..*record });
        records.clone().ne(unnamed).then(|| records.collect())
    }
}
