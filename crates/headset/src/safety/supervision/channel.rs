//! One safety-critical channel: it files each input under its member, and applies the rule to all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::access::Reachability;
use quayvox_protocol::datagram::{
    ECHO_TIMEOUT, EchoList, MAX_SUPERVISED_HEADSETS, MemberRole, SpeechLevel, Stamp, StreamId,
    SupervisionRecord,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, ChannelSlice, Revision, Route, UserId, View};

use super::bursts::{IN_USE_DURATION, TalkerState};
use super::member::{Member, MemberKey};
use super::member_alarm::{MemberAlarm, PlannedEnd};
use super::own_speech::OwnSpeech;
use super::rule::{CHANGE_DELAY, Evidence, Observer, Role};
use super::stored_member::MemberRecord;
use super::{MemberChange, POLL_INTERVAL};

/// The headset polls its relay while evidence is older than this.
pub(super) const POLL_AGE: Duration = Duration::from_millis(900);
/// Echoes that were frozen for less time can wait for the next regular ping.
const LONG_FREEZE_DURATION: Duration = Duration::from_millis(200);
/// Without new input or a deadline, the rule is applied at most this often.
const ASSESSMENT_INTERVAL: Duration = Duration::from_millis(100);

/// A user's planned end. It gives one cue, or the alarm while the crew has no other speaker.
struct Departure {
    at: LocalTime,
    needs_successor: bool,
    /// The cue or the alarm has sounded.
    is_announced: bool,
}

/// This headset's part in a channel.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct OwnState {
    /// A speaker who is in a private call remains one.
    pub role: MemberRole,
    /// See `Observer::alarms_from`.
    pub alarms_from: LocalTime,
}

#[derive(Default)]
pub(super) struct SupervisedChannel {
    members: BTreeMap<MemberKey, (Member, MemberAlarm)>,
    /// The primary's latest, which has a member list.
    report: Option<Arc<Reachability>>,
    /// The next three are as in `Observer`.
    newest_list: Option<(Revision, LocalTime)>,
    speaker_since: Option<LocalTime>,
    echoes_since: Option<LocalTime>,
    own: OwnState,
    has_assessed_list: bool,
    departures: BTreeMap<UserId, Departure>,
    used_at: Option<LocalTime>,
    pub own_speech: OwnSpeech,
    /// The echoes at the start of a suspected device fault, and that time.
    frozen_echoes: Option<(EchoList, LocalTime)>,
    /// The next three are results of `update_alarms`, and hold until `assess_at`.
    lost_users: Vec<UserId>,
    poll_at: Option<LocalTime>,
    alarm_at: Option<LocalTime>,
    assess_at: Option<LocalTime>,
}

impl SupervisedChannel {
    pub fn new(now: LocalTime) -> Self {
        Self { echoes_since: Some(now), ..Self::default() }
    }

    pub fn restore_member(&mut self, record: &MemberRecord) {
        self.members.extend([record.restore_member()]);
    }

    /// Second headsets are counted only by their records, which therefore continue over the limit.
    pub fn sends_records(&self) -> bool {
        let list = self.report.as_ref().and_then(|report| report.member_list.as_ref());
        list.is_none_or(|list| !list.is_over_limit)
    }

    pub fn is_over_limit(&self) -> bool {
        self.echoes_since.is_none()
    }

    /// Makes the next `update_alarms` apply the rule.
    pub fn invalidate_alarms(&mut self) {
        self.assess_at = None;
    }

    fn iter_user_members(&self, user: UserId) -> impl Iterator<Item = (MemberKey, &MemberAlarm)> {
        let members = self.members.range((user, None)..=(user, Some(u8::MAX)));
        members.map(|(key, (_, alarm))| (*key, alarm))
    }

    /// A member that a relay has listed without a tag gets `device_tag`.
    fn get_member(&mut self, user: UserId, device_tag: Option<u8>) -> &mut Member {
        let untagged = self.members.remove(&(user, None));
        &mut self.members.entry((user, device_tag)).or_insert(untagged.unwrap_or_default()).0
    }

    /// Returns the members that a listing with no tag may describe: those of `user` who are on duty,
    /// or else the only one that is off.
    fn match_untagged_headset(&self, user: UserId) -> Vec<MemberKey> {
        let keys = self.iter_user_members(user).map(|(key, _)| key);
        let (off, on_duty): (Vec<_>, Vec<_>) = keys
            .filter(|key| self.members[key].0.is_known)
            .partition(|key| self.members[key].0.is_off());
        if on_duty.is_empty() && off.len() == 1 { off } else { on_duty }
    }

    pub fn apply_report(&mut self, now: LocalTime, report: &Arc<Reachability>) {
        let Some(list) = &report.member_list else { return };
        if self.report.replace(report.clone()).is_some_and(|old| Arc::ptr_eq(&old, report)) {
            return;
        }
        let revision = report.revision.map(Revision::from).unwrap_or_default();
        let is_newest = self.newest_list.is_none_or(|(newest, _)| revision >= newest);
        if is_newest {
            self.newest_list = Some((revision, now));
        }
        let mut listed_keys = Vec::new();
        for listed in &list.members {
            let user = UserId(listed.user);
            for headset in &listed.headsets {
                let start = listed_keys.len();
                if headset.device_tag.is_none() {
                    listed_keys.extend(self.match_untagged_headset(user));
                }
                if listed_keys.len() == start {
                    listed_keys.push((user, headset.device_tag.map(|tag| tag as u8)));
                }
                for (_, device_tag) in &listed_keys[start..] {
                    let member = self.get_member(user, *device_tag);
                    member.apply_listing(now, *headset, listed.is_browser);
                    member.is_listed |= is_newest;
                }
            }
        }
        listed_keys.sort_unstable();
        for (key, (member, _)) in &mut self.members {
            if listed_keys.binary_search(key).is_err() {
                (member.listing, member.is_listed) = (None, member.is_listed && !is_newest);
            }
        }
        self.invalidate_alarms();
    }

    /// Returns `None` for a repeated or outdated record, or else whether its sender is waiting for
    /// this headset's next one.
    pub fn handle_record(
        &mut self,
        now: LocalTime,
        record: &SupervisionRecord,
        own_stream: StreamId,
    ) -> Option<bool> {
        let (sends_records, expects_echo) = (self.sends_records(), !self.is_over_limit());
        let member = self.get_member(record.route.talker, Some(record.stream.get_device_tag()));
        if !member.is_new_record(now, record) {
            return None;
        }
        member.apply_record(now, record);
        let is_waiting = member.contact.adopt_record(now, record, own_stream, expects_echo)
            && (sends_records || member.contact.is_missing_speech(now));
        self.invalidate_alarms();
        Some(is_waiting)
    }

    /// Takes a speaker's record whose right this headset's view lacks. It confirms nothing.
    pub fn handle_held_record(&mut self, route: Route, stream: StreamId) {
        self.get_member(route.talker, Some(stream.get_device_tag())).record_speaker(route);
        self.invalidate_alarms();
    }

    pub fn record_speech(&mut self, time: LocalTime, stamp: &Stamp) {
        if stamp.level != SpeechLevel::SILENT {
            self.used_at = Some(time);
        }
    }

    pub fn record_played(&mut self, played_at: LocalTime, stamp: &Stamp) {
        self.record_speech(played_at, stamp);
        let device_tag = Some(stamp.stream.get_device_tag());
        self.get_member(stamp.route.talker, device_tag).record_played(played_at, stamp);
        if !self.is_over_limit() {
            self.invalidate_alarms();
        }
    }

    /// A member whose records ended with this headset's link may have changed its selection since.
    pub fn forget_recent_selections(&mut self, now: LocalTime) {
        for (member, _) in self.members.values_mut() {
            if member.contact.get_record_time().is_some_and(|time| now - time < 2 * ECHO_TIMEOUT) {
                member.selection.take_if(|selection| selection.role != MemberRole::Speaker);
            }
        }
    }

    /// Returns whether the members are waiting for this headset's next record.
    pub fn set_echoes_frozen(&mut self, now: LocalTime, is_frozen: bool) -> bool {
        if is_frozen && self.frozen_echoes.is_none() {
            self.frozen_echoes = Some((self.build_echoes(now), now));
        }
        let ended = self.frozen_echoes.take_if(|_| !is_frozen);
        ended.is_some_and(|(_, frozen_at)| now - frozen_at >= LONG_FREEZE_DURATION)
    }

    pub fn build_echoes(&self, now: LocalTime) -> EchoList {
        if let Some((echoes, _)) = self.frozen_echoes {
            return echoes;
        }
        // The list is bounded, so withdrawals come first, and offline members last.
        let get_rank = move |(member, alarm): &(Member, MemberAlarm)| match () {
            _ if member.contact.is_online(now) => u8::from(!member.contact.is_missing_speech(now)),
            _ => 2 + u8::from(alarm.assessment.is_none()),
        };
        let select = |rank| self.members.values().filter(move |entry| get_rank(entry) == rank);
        (0..=2).flat_map(select).filter_map(|(member, _)| member.contact.build_echo(now)).collect()
    }

    pub fn is_missing_speech(&self, now: LocalTime) -> bool {
        self.members.values().any(|(member, _)| member.contact.is_missing_speech(now))
    }

    /// Returns the users who are known to hear this channel; `None` over the headset limit.
    pub fn collect_listeners(&self) -> Option<Vec<UserId>> {
        let listeners = self.members.iter().filter(|(_, (_, alarm))| {
            alarm.assessment.is_some_and(|member| matches!(member.evidence, Evidence::Fresh(_)))
        });
        self.sends_records().then(|| listeners.map(|((user, _), _)| *user).collect())
    }

    pub fn get_talker_state(
        &self,
        user: UserId,
        device_tag: u8,
        observer: &Observer,
    ) -> TalkerState {
        let member = self.members.get(&(user, Some(device_tag)));
        let assessment = member.and_then(|(_, alarm)| alarm.assessment);
        TalkerState {
            is_off: member
                .is_none_or(|(member, _)| member.is_off() || !observer.is_member(user, member)),
            may_speak: observer.may_speak(user),
            is_working_speaker: assessment.is_some_and(|state| state.is_working_speaker()),
            is_over_limit: self.is_over_limit(),
        }
    }

    pub fn create_observer<'a>(
        &self,
        now: LocalTime,
        view: &'a View,
        slice: &'a ChannelSlice,
    ) -> Observer<'a> {
        let Self { newest_list, speaker_since, echoes_since, .. } = *self;
        let OwnState { role: own_role, alarms_from } = self.own;
        Observer {
            now,
            view,
            slice,
            newest_list,
            own_role,
            speaker_since,
            echoes_since,
            alarms_from,
        }
    }

    /// Applies the rule if its result may have changed, and returns whether it did so. It calls
    /// `report_change` for each first contact and each planned departure.
    pub fn update_alarms(
        &mut self,
        now: LocalTime,
        (view, slice): (&View, &ChannelSlice),
        own: OwnState,
        mut report_change: impl FnMut(UserId, MemberChange),
    ) -> bool {
        if std::mem::replace(&mut self.own, own) == own && self.assess_at > Some(now) {
            return false;
        }
        let online = self.members.values().filter(|(member, _)| member.contact.is_online(now));
        let uses_echoes = self.sends_records() && online.count() < MAX_SUPERVISED_HEADSETS;
        self.echoes_since = uses_echoes.then(|| self.echoes_since.unwrap_or(now));
        self.speaker_since =
            (own.role == MemberRole::Speaker).then(|| self.speaker_since.unwrap_or(now));
        let (observer, sends_records) =
            (self.create_observer(now, view, slice), self.sends_records());

        let (mut ends, mut has_working_speaker) = (Vec::new(), false);
        for (&(user, device_tag), (member, alarm)) in &mut self.members {
            if !sends_records && !member.contact.has_recent_record(now) {
                member.selection = None;
            }
            ends.extend(alarm.assess_member(&observer, user, member).map(|end| (user, end)));
            has_working_speaker |= alarm.assessment.is_some_and(|state| state.is_working_speaker());
            let is_expected = alarm.assessment.is_some();
            if !std::mem::replace(&mut alarm.is_contact_reported, is_expected) && is_expected {
                report_change(user, MemberChange::Contacted(device_tag));
            }
        }
        (self.poll_at, self.alarm_at) = (None, None);
        self.lost_users.clear();
        for (&(user, _), (member, alarm)) in &mut self.members {
            let start = (alarm.assessment)
                .and_then(|state| observer.get_supervision_start(state.role, has_working_speaker));
            let deadline = alarm.update_sound(now, start);
            let poll_at = match sends_records {
                true => deadline.map(|time| time - (ECHO_TIMEOUT - POLL_AGE)),
                // No echo times out, so a listener polls for missed frames.
                false => (member.contact.get_unconfirmed_record_time(now))
                    .map(|time| time + POLL_INTERVAL),
            };
            self.poll_at = self.poll_at.into_iter().chain(poll_at).min();
            self.alarm_at =
                self.alarm_at.into_iter().chain(deadline.and(deadline.max(start))).min();
            self.lost_users.extend(alarm.is_sounding.then_some(user));
        }
        // A stored member whom the first list removes may have left long ago.
        if std::mem::replace(&mut self.has_assessed_list, self.report.is_some()) {
            ends.into_iter().for_each(|(user, end)| self.add_departure(now, user, end));
        }
        self.update_departures(now, has_working_speaker, report_change);
        self.remove_former_members(&observer);
        let interval_end = now + ASSESSMENT_INTERVAL;
        self.assess_at = Some(self.alarm_at.map_or(interval_end, |time| time.min(interval_end)));
        true
    }

    fn add_departure(&mut self, now: LocalTime, user: UserId, end: PlannedEnd) {
        let has_other_headset = self.iter_user_members(user).any(|(_, alarm)| {
            alarm.acknowledgement.is_none()
                && (alarm.assessment)
                    .is_some_and(|other| !end.was_speaker || other.role == Role::Speaker)
        });
        let was_supervised =
            end.was_speaker || self.speaker_since.is_some() && self.sends_records();
        if was_supervised && !has_other_headset {
            let is_in_use = self.used_at.is_some_and(|time| now - time < IN_USE_DURATION);
            let needs_successor =
                end.was_speaker && (end.was_lost || is_in_use && !end.was_presumed);
            let departure = Departure { at: now, needs_successor, is_announced: end.was_lost };
            self.departures.entry(user).or_insert(departure).needs_successor |= needs_successor;
        }
    }

    fn update_departures(
        &mut self,
        now: LocalTime,
        has_working_speaker: bool,
        mut report_change: impl FnMut(UserId, MemberChange),
    ) {
        // A member who is only presumed to speak silences the alarm, but does not end it.
        let has_successor = self.members.values().any(|(_, alarm)| alarm.is_successor);
        self.departures.retain(|&user, departure| {
            // One change may replace a speaker, whose successor is listed slightly later.
            let decided_at = departure.at + CHANGE_DELAY;
            let is_alarm = departure.needs_successor && !has_working_speaker;
            if now < decided_at {
                self.alarm_at = self.alarm_at.into_iter().chain([decided_at]).min();
            } else if !std::mem::replace(&mut departure.is_announced, true) && !is_alarm {
                report_change(user, MemberChange::Left);
            }
            self.lost_users.extend((is_alarm && departure.is_announced).then_some(user));
            departure.needs_successor && !has_successor || now < decided_at
        });
    }

    /// A list of only speakers says nothing of the others.
    fn remove_former_members(&mut self, observer: &Observer) {
        let list = self.report.as_ref().and_then(|report| report.member_list.as_ref());
        let has_only_speakers = list.is_some_and(|list| list.has_only_speakers);
        self.members.retain(|&(user, _), (member, _)| {
            observer.is_member(user, member)
                || member.listing.is_some()
                || member.contact.has_recent_record(observer.now)
                || has_only_speakers && member.is_known
        });
    }

    pub fn get_lost_users(&self) -> &[UserId] {
        &self.lost_users
    }

    /// `is_sounding` is whether the alarm names a user, by either rule.
    pub fn acknowledge_alarms(&mut self, is_link_up: bool, is_sounding: impl Fn(UserId) -> bool) {
        self.departures.retain(|user, _| !is_sounding(*user));
        self.members.values_mut().for_each(|(member, alarm)| alarm.acknowledge(member, is_link_up));
        self.lost_users.clear();
        self.invalidate_alarms();
    }

    pub fn get_poll_time(&self, now: LocalTime) -> Option<LocalTime> {
        // Without regular records, a talker polls for withdrawals.
        let sent_at = (self.own_speech.sent_at)
            .filter(|time| !self.sends_records() && now - *time < 2 * POLL_INTERVAL);
        self.poll_at.into_iter().chain(sent_at).min()
    }

    /// Returns when `update_alarms` must next run. Each pong runs it too.
    pub fn get_alarm_time(&self) -> Option<LocalTime> {
        self.alarm_at
    }

    /// Yields the members to store. After a power-off or over the headset limit, those are only the
    /// lost ones: the relays know who else is expected.
    pub fn iter_member_records(
        &self,
        id: ChannelId,
        is_powering_off: bool,
    ) -> impl Iterator<Item = MemberRecord> + Clone {
        let stores_all = self.sends_records() && !is_powering_off;
        let members = self.members.iter().filter(move |(_, (_, alarm))| {
            (alarm.assessment)
                .is_some_and(|state| stores_all || !matches!(state.evidence, Evidence::Fresh(_)))
        });
        members.map(move |(key, entry)| MemberRecord::new(id, *key, entry))
    }
}
