//! Confirms the speech path to each other headset of each safety-critical channel.
//!
//! Each ping carries one record per channel, and each pong the other members' newest records; see
//! `journal/supervision.md`. `rule` and `bursts` derive the alarms; see `journal/lift-duty.md`.

mod bursts;
mod channel;
mod contact;
mod frame_window;
mod member;
mod member_alarm;
mod own_speech;
mod rule;
mod stored_member;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::access::{DeviceFaults, Reachability};
use quayvox_protocol::datagram::{
    DatagramWriter, FIXED_SPEECH_DELAY, FrameAge, MemberRole, Stamp, StreamId, SupervisionRecord,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, Route, UserId, Verdict, View};

use bursts::{Bursts, FormerAudience};
use channel::{OwnState, POLL_AGE, SupervisedChannel};
pub(crate) use stored_member::MemberRecord;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After the link returns, echoes need this long to be renewed.
const RECOVERY_TIME: Duration = Duration::from_millis(1200);
/// Detecting a device fault has used part of the alarm's deadline, so its record is repeated.
const FAULT_REPEAT_DURATION: Duration = Duration::from_millis(700);
/// Each statement reaches the whole lift, and a user may step through several channels.
const STATEMENT_DELAY: Duration = Duration::from_millis(200);
/// Each answered ping has put one more copy of the departure on the trunks.
const POWER_OFF_PONG_COUNT: u32 = 3;
const POWER_OFF_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// The talk channel after the current private call.
    pub diverted_channel: Option<ChannelId>,
    pub is_talking: bool,
    pub device_faults: DeviceFaults,
    pub is_link_up: bool,
    /// `Duty::run`.
    pub run: u32,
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
    bursts: Bursts,
    /// Those whom the alarm names.
    lost_members: BTreeSet<(ChannelId, UserId)>,
    /// The members to store may have changed.
    has_new_members: bool,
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
    /// The first `choose_stated_channel` after this time returns the new talk channel.
    statement_at: Option<LocalTime>,
    poll_at: Option<LocalTime>,
    alarm_at: Option<LocalTime>,
}

fn stops_speech(faults: DeviceFaults, role: MemberRole) -> bool {
    let cannot_speak = faults.is_microphone_lost || faults.is_talk_control_lost;
    faults.is_earpiece_lost || cannot_speak && role != MemberRole::Listener
}

/// `talk_channel` is `LocalState::talk_channel`.
fn get_own_role(view: &View, talk_channel: Option<ChannelId>, channel: ChannelId) -> MemberRole {
    match view.get_talk_route(channel).and(talk_channel) {
        None => MemberRole::Listener,
        Some(selected) if selected == channel => MemberRole::Speaker,
        Some(_) => MemberRole::OtherChannelSelected,
    }
}

impl Supervision {
    pub fn new(stream: StreamId, restored_members: Vec<MemberRecord>) -> Self {
        Self { stream, restored_members, ..Self::default() }
    }

    pub fn take_restored_members(&mut self) -> Vec<MemberRecord> {
        std::mem::take(&mut self.restored_members)
    }

    pub fn is_active(&self) -> bool {
        !(self.channels.is_empty() && self.bursts.is_empty() && self.lost_members.is_empty())
    }

    pub fn is_powering_off(&self) -> bool {
        self.power_off.is_some()
    }

    pub fn apply_view(&mut self, now: LocalTime, view: &Arc<View>) {
        let mut previous = std::mem::take(&mut self.channels);
        for slice in view.channels.iter().filter(|channel| channel.safety_critical) {
            let mut channel = previous.remove(&slice.id).unwrap_or_else(|| {
                self.is_ping_urgent = true;
                self.bursts.join_channel(slice.id);
                SupervisedChannel::new(now)
            });
            (self.restored_members.iter().filter(|record| record.channel == slice.id.0))
                .for_each(|record| channel.restore_member(record));
            channel.invalidate_alarms();
            self.channels.insert(slice.id, channel);
        }
        (self.restored_members, self.has_new_members) = (Vec::new(), true);
        let Some(previous_view) = self.view.replace(view.clone()) else { return };
        for (id, channel) in previous {
            let (listeners, revision) = (channel.collect_listeners(), previous_view.revision);
            self.bursts.leave_channel(now, id, &FormerAudience { listeners, revision }, view);
        }
    }

    /// Returns the next `DeviceDetails::talk_channel`; `talk_channel` is `LocalState::talk_channel`.
    /// The end of a speak right changes nothing, so that no member takes it for the user's choice.
    pub fn choose_stated_channel(
        &mut self,
        now: LocalTime,
        stated: Option<ChannelId>,
        talk_channel: Option<ChannelId>,
    ) -> Option<ChannelId> {
        let Some(view) = self.view.as_ref().filter(|_| self.power_off.is_none()) else {
            return stated;
        };
        let is_outdated = self.channels.iter().any(|(&id, channel)| {
            !channel.sends_records()
                && view.get_talk_route(id).is_some()
                && stated.is_none_or(|stated| stated == id) != (talk_channel == Some(id))
        });
        let delay = if stated.is_some() { STATEMENT_DELAY } else { Duration::ZERO };
        self.statement_at = is_outdated.then(|| self.statement_at.unwrap_or(now + delay));
        let is_due = self.statement_at.take_if(|time| *time <= now).is_some();
        if is_due { Some(talk_channel.unwrap_or(ChannelId(0))) } else { stated }
    }

    /// Takes the primary relay's current report for one channel.
    pub fn apply_report(&mut self, now: LocalTime, report: &Arc<Reachability>) {
        if let Some(channel) = self.channels.get_mut(&ChannelId(report.channel)) {
            channel.apply_report(now, report);
        }
    }

    /// Takes any relay's report of a channel that this headset may have left.
    pub fn apply_final_report(&mut self, report: &Reachability) {
        self.bursts.apply_final_report(report);
    }

    /// A speaker's record that fails the gate confirms nothing, so that both ends time out.
    pub fn handle_record(&mut self, now: LocalTime, record: &SupervisionRecord) {
        let (Some(view), Some(channel)) =
            (&self.view, self.channels.get_mut(&record.route.channel))
        else {
            return;
        };
        if record.role == MemberRole::Speaker && record.route.talker != view.user.id {
            match view.check_gate(&record.route) {
                Verdict::Deny(_) => return,
                // Over the limit, the frames that this headset's older view stops count as missed.
                Verdict::Hold if channel.sends_records() => {
                    return channel.handle_held_record(record.route, record.stream);
                }
                Verdict::Hold | Verdict::Pass => {}
            }
        }
        if let Some(is_waiting) = channel.handle_record(now, record, self.stream) {
            self.is_ping_urgent |= is_waiting;
            self.bursts.handle_record(now, record, view);
        }
    }

    pub fn record_sent(&mut self, captured_at: LocalTime, stamp: &Stamp) {
        self.last_sequence = stamp.sequence;
        if stamp.route.channel.get_alert_sender() == Some(stamp.route.talker)
            && let Some(channel) =
                self.interrupted_channel.and_then(|id| self.channels.get_mut(&id))
        {
            channel.own_speech.record_emergency_frame(captured_at);
        }
        if let Some(channel) = self.channels.get_mut(&stamp.route.channel) {
            channel.own_speech.record_sent(captured_at, stamp.sequence);
            channel.record_speech(captured_at, stamp);
            if !channel.sends_records() {
                // Listeners learn of the burst, and the talker of their withdrawals, without delay.
                self.poll_at = Some(captured_at);
            }
        }
    }

    pub fn record_played(&mut self, played_at: LocalTime, stamp: &Stamp) {
        let channel = self.channels.get_mut(&stamp.route.channel);
        self.bursts.record_played(played_at, stamp, channel.is_some());
        channel.into_iter().for_each(|channel| channel.record_played(played_at, stamp));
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
        let is_talking =
            self.power_off.as_ref().map_or(local.is_talking, |power_off| power_off.was_talking);
        for (&id, channel) in self.channels.iter().skip(self.written_count) {
            let role = if self.power_off.is_some() {
                MemberRole::Departed
            } else {
                get_own_role(view, local.talk_channel, id)
            };
            let speech = &channel.own_speech;
            // Without regular records, a talker's go to every listener, until all have seen its end.
            let is_broadcast = !channel.sends_records() && speech.is_recent(now);
            let is_needed = channel.sends_records()
                || role == MemberRole::Departed
                || is_broadcast
                || channel.is_missing_speech(now);
            let last_sequence = speech.sent_frames.get_newest();
            let build_record = || SupervisionRecord {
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
                is_broadcast,
                is_cut_by_emergency: speech.is_cut_by_emergency(now),
                is_diverted: local.diverted_channel == Some(id),
                last_sequence,
                sent_mask: speech.sent_frames.get_mask(last_sequence) as u64,
                echoes: channel.build_echoes(now),
                run: Some(local.run),
            };
            if is_needed && !build_record().write_record(writer) {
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
        has_emergency_voice: impl Fn(UserId) -> bool,
        mut report_change: impl FnMut(ChannelId, UserId, MemberChange),
    ) -> bool {
        if local.device_faults != self.local.device_faults {
            (self.is_ping_urgent, self.repeats_fault_until) = (true, now + FAULT_REPEAT_DURATION);
        }
        let was_link_up = std::mem::replace(&mut self.local, local).is_link_up;
        if !(was_link_up && local.is_link_up) {
            self.alarms_from = now + RECOVERY_TIME;
        }
        if was_link_up && !local.is_link_up {
            self.channels.values_mut().for_each(|channel| channel.forget_recent_selections(now));
        }
        (self.poll_at, self.alarm_at) =
            ((now < self.repeats_fault_until && self.is_active()).then_some(now), None);
        let (mut lost_members, mut changes) = (BTreeSet::new(), Vec::new());
        if let Some(view) = self.view.clone().filter(|_| self.power_off.is_none()) {
            self.update_channels(now, &view, &mut changes);
            let get_talker = |id, user, device_tag| {
                let (channel, slice) = (self.channels.get(&id)?, view.get_channel(id)?);
                let observer = channel.create_observer(now, &view, slice);
                Some(channel.get_talker_state(user, device_tag, &observer))
            };
            self.bursts.update_cuts(
                (now, self.alarms_from),
                &view,
                get_talker,
                has_emergency_voice,
            );
            self.alarm_at =
                self.alarm_at.into_iter().chain(self.bursts.get_next_change_time(now)).min();
            // Over the limit, only the talker's record shows the end of a burst whose last frame is lost.
            let unfinished = self.bursts.iter_unfinished().filter_map(|(id, played_at)| {
                self.channels.get(&id)?.is_over_limit().then_some(played_at + POLL_AGE)
            });
            self.poll_at = self.poll_at.into_iter().chain(unfinished).min();
            lost_members.extend(self.bursts.iter_alarms(now));
            for (id, channel) in &self.channels {
                lost_members.extend(channel.get_lost_users().iter().map(|user| (*id, *user)));
            }
        }
        for (id, user, change) in changes {
            if change != MemberChange::Left || !lost_members.contains(&(id, user)) {
                report_change(id, user, change);
            }
        }
        for &(id, user) in lost_members.difference(&self.lost_members) {
            report_change(id, user, MemberChange::Lost);
        }
        self.lost_members = lost_members;
        let is_ping_due = std::mem::take(&mut self.is_ping_urgent)
            || self.get_next_poll_time().is_some_and(|time| time <= now);
        if is_ping_due {
            self.last_ping_at = now;
        }
        is_ping_due
    }

    fn update_channels(
        &mut self,
        now: LocalTime,
        view: &View,
        changes: &mut Vec<(ChannelId, UserId, MemberChange)>,
    ) {
        for (&id, channel) in &mut self.channels {
            let Some(slice) = view.get_channel(id) else { continue };
            let role = get_own_role(view, self.local.talk_channel, id);
            let is_suspected = stops_speech(self.suspected_faults, role);
            self.is_ping_urgent |= channel.set_echoes_frozen(now, is_suspected);
            let role =
                get_own_role(view, self.local.diverted_channel.or(self.local.talk_channel), id);
            let own = OwnState { role, alarms_from: self.alarms_from };
            let report_change = |user, change| changes.push((id, user, change));
            self.has_new_members |= channel.update_alarms(now, (view, slice), own, report_change);
            self.poll_at = self.poll_at.into_iter().chain(channel.get_poll_time(now)).min();
            self.alarm_at = self.alarm_at.into_iter().chain(channel.get_alarm_time()).min();
        }
    }

    fn get_next_poll_time(&self) -> Option<LocalTime> {
        let poll_at = self.poll_at.filter(|_| self.local.is_link_up)?;
        Some(poll_at.max(self.last_ping_at + POLL_INTERVAL))
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.alarm_at.into_iter().chain(self.get_next_poll_time()).min()
    }

    pub fn acknowledge_alarms(&mut self) {
        let lost_members = std::mem::take(&mut self.lost_members);
        if !lost_members.is_empty() {
            self.bursts.acknowledge_alarms(|id, user| lost_members.contains(&(id, user)));
            for (&id, channel) in &mut self.channels {
                channel.acknowledge_alarms(self.local.is_link_up, |user| {
                    lost_members.contains(&(id, user))
                });
            }
        }
    }

    pub fn iter_lost_members(&self) -> impl Iterator<Item = (ChannelId, UserId)> {
        self.lost_members.iter().copied()
    }

    /// This ends the alarms, and does not acknowledge them.
    pub fn start_power_off(&mut self, now: LocalTime, was_talking: bool) {
        self.power_off.get_or_insert(PowerOff { started_at: now, pong_count: 0, was_talking });
        (self.bursts, self.has_new_members) = (Bursts::default(), true);
    }

    pub fn is_power_off_complete(&self, now: LocalTime) -> bool {
        self.power_off.as_ref().is_some_and(|power_off| {
            !self.is_active()
                || power_off.pong_count >= POWER_OFF_PONG_COUNT
                || now - power_off.started_at >= POWER_OFF_TIMEOUT
        })
    }

    /// Returns the members to store, without their names, if they differ from `stored`.
    pub fn take_changed_members(&mut self, stored: &[MemberRecord]) -> Option<Vec<MemberRecord>> {
        self.view.as_ref().filter(|_| std::mem::take(&mut self.has_new_members))?;
        let records = (self.channels.iter())
            .flat_map(|(id, channel)| channel.iter_member_records(*id, self.power_off.is_some()));
        let is_stored = records.clone().count() == stored.len()
            && records.clone().zip(stored).all(|(record, stored)| record.has_same_state(stored));
        (!is_stored).then(|| records.collect())
    }
}
