//! The members of one safety-critical channel: who is supervised, who is lost, and who has left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::access::{MemberHeadset, Reachability};
use quayvox_protocol::datagram::{
    ECHO_TIMEOUT, EchoList, MAX_SUPERVISED_HEADSETS, MemberRole, SpeechLevel, Stamp, StreamId,
    SupervisionRecord,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelSlice, Revision, UserId, View};

use super::frame_window::SequenceSet;
use super::member::{AlarmState, Member};
use super::{MemberChange, POLL_INTERVAL};

/// The headset polls its relay while an echo is older than this.
const POLL_AGE: Duration = Duration::from_millis(900);
/// One change may replace a speaker, whose successor is reported slightly later.
pub(super) const DEPARTURE_DELAY: Duration = Duration::from_millis(500);
/// After a join or a failover, an outdated report may precede the current one by this long.
const REPORT_CORRECTION_TIME: Duration = Duration::from_millis(500);
/// Echoes that were frozen for less time can wait for the next regular ping.
const LONG_FREEZE_DURATION: Duration = Duration::from_millis(200);
/// An emergency's first frame follows the burst that it cuts within this time.
const EMERGENCY_SWITCH_TIME: Duration = Duration::from_millis(300);
/// A channel counts as in use for this long after its latest speech.
pub(super) const IN_USE_DURATION: Duration = Duration::from_secs(10);

/// A headset that has announced its departure is reported as absent within this time.
const DEPARTURE_REPORT_TIMEOUT: Duration = Duration::from_secs(4);

/// The end of a member's speech, by plan or by a restart.
struct Departure {
    user: UserId,
    at: LocalTime,
    cuts_burst: bool,
    /// The talker's return as a speaker does not end the alarm of the cut burst; only speech does.
    needs_speech: bool,
    /// The member was a speaker, and the crew needs another one.
    needs_successor: bool,
    is_sounding: bool,
}

/// This headset's part in a channel.
#[derive(Clone, Copy)]
pub(super) struct OwnState {
    pub user: UserId,
    pub role: MemberRole,
    /// Until then, the link alarm explains a member's silence.
    pub alarms_from: LocalTime,
}

impl OwnState {
    fn supervises_member(self, member: &Member) -> bool {
        member.user != self.user
            && member.is_supervised()
            && [self.role, member.role].contains(&MemberRole::Speaker)
    }
}

#[derive(Default)]
pub(super) struct SupervisedChannel {
    pub members: Vec<Member>,
    pub sent_frames: SequenceSet,
    /// The capture time of the latest of `sent_frames`.
    sent_at: Option<LocalTime>,
    /// When this headset's emergency took the microphone from its latest burst here.
    pub cut_by_emergency_at: Option<LocalTime>,
    /// The talkers whose bursts an emergency has cut since the last `resolve_emergency_cuts`.
    emergency_cuts: Vec<UserId>,
    departures: Vec<Departure>,
    /// The echoes at the start of a suspected device fault, and that time.
    frozen_echoes: Option<(EchoList, LocalTime)>,
    /// The users whom the primary relay can reach.
    present_users: Vec<UserId>,
    /// Those of `present_users` who may speak, except this headset's user.
    present_speakers: Vec<UserId>,
    /// The users who may speak in the latest view.
    view_speakers: BTreeSet<UserId>,
    /// `Reachability::faulty_members` of the latest report, without those whose earpiece works.
    earpiece_lost_users: Vec<u32>,
    /// `Reachability::browser_members` of the latest report.
    browser_users: Vec<u32>,
    /// `Reachability::multi_headset_members` of the latest report.
    multi_headset_users: Vec<u32>,
    /// `Reachability::online_headsets` of the latest report.
    online_headsets: Vec<MemberHeadset>,
    /// `Reachability::offline_headsets` of the latest report.
    offline_headsets: Vec<MemberHeadset>,
    /// The headsets that are in a burst, while no regular records are sent.
    unsupervised_talkers: Vec<Member>,
    /// When each headset's latest record with `MemberRole::Departed` arrived.
    departure_notices: BTreeMap<MemberHeadset, LocalTime>,
    /// The greatest `Reachability::revision` so far.
    report_revision: Option<Revision>,
    /// `Reachability::members` at that revision, and of each report adopted since.
    reported_users: BTreeSet<UserId>,
    /// `reported_users` and the view's speakers; `None` before the first report.
    listed_users: Option<BTreeSet<UserId>>,
    /// A change has put this headset into the channel, and no report has followed.
    pub is_newly_joined: bool,
    /// The members at this headset's power-off, until the first report.
    pub former_users: Vec<UserId>,
    used_at: LocalTime,
    is_over_limit: bool,
}

fn may_speak(channel: &ChannelSlice, user: UserId) -> bool {
    channel.get_speak_right(user).is_some_and(|right| !right.muted)
}

fn identify_headset(user: UserId, stream: StreamId) -> MemberHeadset {
    MemberHeadset { user: user.0, device_tag: stream.get_device_tag().into() }
}

/// Returns whether `member` is known only from a report that a newer one may yet correct.
fn is_tentative(now: LocalTime, member: &Member) -> bool {
    member.stream.is_none()
        && !member.was_present
        && now - member.confirmed_at < REPORT_CORRECTION_TIME
}

impl SupervisedChannel {
    pub fn is_supervised(&self) -> bool {
        !self.is_over_limit
    }

    /// Second headsets are counted only by their records, which therefore continue over the limit.
    pub fn sends_records(&self) -> bool {
        self.present_users.len() <= MAX_SUPERVISED_HEADSETS
    }

    /// Without regular records, a talker's go to every listener, until all have seen the burst's end.
    pub fn is_broadcasting(&self, now: LocalTime) -> bool {
        !self.sends_records() && self.sent_at.is_some_and(|time| now - time < ECHO_TIMEOUT)
    }

    pub fn record_sent(&mut self, captured_at: LocalTime, stamp: &Stamp) {
        self.sent_frames.insert_mask(stamp.sequence, 1);
        (self.sent_at, self.cut_by_emergency_at) = (Some(captured_at), None);
        self.record_speech(captured_at, stamp);
    }

    /// Takes the capture time of a frame of this headset's own emergency.
    pub fn record_emergency_frame(&mut self, captured_at: LocalTime) {
        if self.sent_at.is_some_and(|time| captured_at - time < EMERGENCY_SWITCH_TIME) {
            self.cut_by_emergency_at.get_or_insert(captured_at);
        }
    }

    /// A burst that an emergency has cut needs the alarm, unless its talker satisfies `is_heard`.
    pub fn resolve_emergency_cuts(&mut self, now: LocalTime, is_heard: impl Fn(UserId) -> bool) {
        let users = self.emergency_cuts.drain(..).filter(|user| !is_heard(*user));
        self.departures.extend(users.map(|user| Departure {
            user,
            at: now,
            cuts_burst: true,
            needs_speech: true,
            needs_successor: false,
            is_sounding: false,
        }));
    }

    fn record_speech(&mut self, time: LocalTime, stamp: &Stamp) {
        if stamp.level != SpeechLevel::SILENT {
            self.used_at = time;
        }
    }

    /// A frame may precede the record that announces its talker as a speaker.
    pub fn record_played(&mut self, played_at: LocalTime, stamp: &Stamp) {
        self.record_speech(played_at, stamp);
        let (user, stream) = (stamp.route.talker, Some(stamp.stream));
        // Only its own talker can finish a burst that was cut. Earlier frames may be its remainder.
        for departure in self.departures.iter_mut().filter(|departure| departure.user == user) {
            departure.cuts_burst &= played_at < departure.at + DEPARTURE_DELAY;
        }
        if !self.sends_records() {
            let talkers = &mut self.unsupervised_talkers;
            let previous = talkers.extract_if(.., |talker| talker.user == user).next();
            let mut talker = (previous.filter(|talker| talker.stream == stream))
                .unwrap_or_else(|| Member::new(played_at, user, stream, MemberRole::Speaker));
            talker.record_played(played_at, stamp);
            talkers.push(talker);
        }
        if let Some(index) = self.find_member(user, stream).or_else(|| self.find_member(user, None))
        {
            self.members[index].record_played(played_at, stamp);
        } else if self.is_supervised() && self.is_listed(user) {
            self.members.push(Member::new(played_at, user, stream, MemberRole::Speaker));
        }
    }

    /// Returns the index of the headset that `stream` belongs to, in this run or another.
    fn find_member(&self, user: UserId, stream: Option<StreamId>) -> Option<usize> {
        let get_tag = |stream: Option<StreamId>| stream.map(StreamId::get_device_tag);
        self.members
            .iter()
            .position(|member| (member.user, get_tag(member.stream)) == (user, get_tag(stream)))
    }

    /// Returns whether `member` speaks here, or may do so by the end of this headset's restart.
    pub fn is_stored_as_speaker(&self, member: &Member) -> bool {
        match member.role {
            MemberRole::OtherChannelSelected => self.present_users.contains(&member.user),
            role => role != MemberRole::Listener,
        }
    }

    fn is_listed(&self, user: UserId) -> bool {
        self.listed_users.as_ref().is_none_or(|users| users.contains(&user))
    }

    fn is_reported(&self, user: UserId) -> bool {
        self.report_revision.is_none() || self.reported_users.contains(&user)
    }

    fn has_departure_notice(&self, user: UserId) -> bool {
        self.departure_notices.keys().any(|headset| headset.user == user.0)
    }

    /// Returns whether the absence of `user`, or of its headset with `device_tag`, is unplanned.
    pub fn is_expected(&self, user: UserId, device_tag: Option<u8>) -> bool {
        let is_announced = match device_tag.map(u32::from) {
            Some(device_tag) => {
                self.departure_notices.contains_key(&MemberHeadset { user: user.0, device_tag })
            }
            None => self.has_departure_notice(user) && !self.multi_headset_users.contains(&user.0),
        };
        self.is_reported(user) && !is_announced
    }

    /// Returns whether `user` has left the channel, or has powered each running headset off.
    fn has_departed(&self, user: UserId) -> bool {
        let mut running = self.online_headsets.iter().filter(|headset| headset.user == user.0);
        !self.is_reported(user)
            || self.has_departure_notice(user)
                && running.all(|headset| self.departure_notices.contains_key(headset))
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
        let get_rank = move |member: &Member| match member.is_online(now) {
            true => u8::from(!member.is_missing_speech()),
            false => 2,
        };
        let select = |rank| self.members.iter().filter(move |member| get_rank(member) == rank);
        (0..=2).flat_map(select).filter_map(|member| member.build_echo(now)).collect()
    }

    /// Notes that the member at `index` leaves, or stops speaking, as planned.
    fn add_departure(&mut self, now: LocalTime, index: usize, own: OwnState) {
        let member = &self.members[index];
        // A speaker's move arrives twice: in the view, and then in the report.
        let is_repeated = (member.role == MemberRole::Listener || !self.sends_records())
            && self.departures.iter().any(|departure| departure.user == member.user);
        if own.supervises_member(member) && member.alarm != AlarmState::Acknowledged && !is_repeated
        {
            let (is_speaker, was_lost) =
                (member.role == MemberRole::Speaker, member.alarm == AlarmState::Sounding);
            self.departures.push(Departure {
                user: member.user,
                at: now,
                cuts_burst: is_speaker && member.is_in_burst(now),
                needs_speech: false,
                needs_successor: is_speaker && (was_lost || now - self.used_at < IN_USE_DURATION),
                is_sounding: was_lost,
            });
        }
    }

    /// Like `add_departure`, for a speaker whose headset sends no regular records.
    fn add_unsupervised_departure(&mut self, now: LocalTime, user: UserId, was_talking: bool) {
        self.present_speakers.retain(|speaker| *speaker != user);
        let talker = self.unsupervised_talkers.extract_if(.., |talker| talker.user == user).next();
        let cuts_burst = talker.is_some_and(|mut talker| {
            talker.is_burst_open |= was_talking;
            talker.is_in_burst(now)
        });
        if self.departures.iter().all(|departure| departure.user != user) {
            self.departures.push(Departure {
                user,
                at: now,
                cuts_burst,
                needs_speech: false,
                needs_successor: now - self.used_at < IN_USE_DURATION,
                is_sounding: false,
            });
        }
    }

    /// Returns the users in a burst that this headset no longer hears with `view`.
    pub fn collect_gated_talkers(&self, now: LocalTime, view: &View) -> BTreeSet<UserId> {
        let members = self.members.iter().chain(&self.unsupervised_talkers);
        members
            .filter(|member| member.is_burst_gated(now, view))
            .map(|member| member.user)
            .collect()
    }

    /// Returns the supervised users who are known to hear this channel.
    pub fn collect_listeners(&self, now: LocalTime) -> Vec<UserId> {
        if !self.sends_records() {
            let users = self.present_users.iter().copied();
            return users.filter(|user| !self.browser_users.contains(&user.0)).collect();
        }
        let is_listening = |member: &&Member| {
            member.is_online(now) && !member.has_failed(now) && member.is_supervised()
        };
        self.members.iter().filter(is_listening).map(|member| member.user).collect()
    }

    pub fn apply_view(&mut self, now: LocalTime, channel: &ChannelSlice, own: OwnState) {
        // A speaker's replaced headset must not alarm again when the speak right returns.
        let online = self.members.iter().filter(|member| member.is_online(now));
        let online_users = BTreeSet::from_iter(online.map(|member| member.user));
        self.members.retain(|member| {
            (member.role, member.alarm) != (MemberRole::Speaker, AlarmState::Acknowledged)
                || may_speak(channel, member.user)
                || member.has_recent_record(now)
                || !online_users.contains(&member.user)
        });
        for index in 0..self.members.len() {
            let member = &self.members[index];
            if member.role == MemberRole::Speaker && !may_speak(channel, member.user) {
                self.add_departure(now, index, own);
                self.members[index].role = MemberRole::Listener;
            }
        }
        let speakers = channel.speakers.keys().copied().filter(|user| may_speak(channel, *user));
        let previous_speakers = std::mem::replace(&mut self.view_speakers, speakers.collect());
        let is_new_speaker = may_speak(channel, own.user) && !previous_speakers.contains(&own.user);
        for member in self.members.iter_mut().filter(|member| !member.has_recent_record(now)) {
            // The same change may remove the member, which only the next report shows.
            if is_new_speaker && member.alarm == AlarmState::Inactive {
                member.confirmed_at = member.confirmed_at.max(now + DEPARTURE_DELAY - ECHO_TIMEOUT);
            }
            // A lost member cannot announce a new speak right.
            if (member.role, member.is_browser) == (MemberRole::Listener, false)
                && may_speak(channel, member.user)
                && !previous_speakers.contains(&member.user)
            {
                member.role = MemberRole::Speaker;
            }
        }
    }

    /// Removes the members who have left the channel, and expects a record of each new user.
    pub fn apply_report(
        &mut self,
        now: LocalTime,
        report: &Reachability,
        channel: &ChannelSlice,
        own: OwnState,
    ) {
        // A relay that lags omits a recent joiner, which must not pass for a planned departure.
        let revision = report.revision.map(Revision::from);
        let joined_at = channel.get_speak_right(own.user).map(|right| right.speak_since);
        let is_current = revision > self.report_revision
            && revision.map(|revision| revision.version) >= joined_at;
        // A report from before the channel became safety-critical has no revision and no members.
        let is_newly_joined = revision.is_some() && std::mem::take(&mut self.is_newly_joined);
        let former_users = std::mem::take(&mut self.former_users);
        let is_new = |user: &UserId| {
            *user != own.user
                && (is_newly_joined
                    || former_users.contains(user)
                    || is_current && !self.is_reported(*user))
        };
        let lost_users =
            Vec::from_iter(report.lost_members.iter().copied().map(UserId).filter(is_new));
        if revision >= self.report_revision {
            self.report_revision = revision;
            self.reported_users.clear();
        }
        self.reported_users.extend(report.members.iter().copied().map(UserId));
        let listed_users =
            BTreeSet::from_iter(self.reported_users.iter().chain(channel.speakers.keys()).copied());
        for index in (0..self.members.len()).rev() {
            let user = self.members[index].user;
            let is_corrected =
                is_tentative(now, &self.members[index]) && !report.is_present(user.0);
            if is_corrected || !listed_users.contains(&user) {
                if !is_corrected && self.listed_users.is_some() {
                    self.add_departure(now, index, own);
                }
                self.members.remove(index);
            }
        }
        self.listed_users = Some(listed_users);
        self.earpiece_lost_users.clone_from(&report.faulty_members);
        self.earpiece_lost_users.retain(|user| !report.hearing_faulty_members.contains(user));
        self.browser_users.clone_from(&report.browser_members);
        self.multi_headset_users.clone_from(&report.multi_headset_members);
        let present_users = report.iter_present_members().map(UserId).collect();
        let previous_users = std::mem::replace(&mut self.present_users, present_users);
        let was_sending = previous_users.len() <= MAX_SUPERVISED_HEADSETS;
        self.departure_notices.retain(|headset, _| {
            let has_user_returned =
                report.is_present(headset.user) && !previous_users.contains(&UserId(headset.user));
            !(has_user_returned
                || report.online_headsets.contains(headset)
                    && self.offline_headsets.contains(headset))
        });
        self.online_headsets.clone_from(&report.online_headsets);
        self.offline_headsets.clone_from(&report.offline_headsets);
        let is_speaker = |state: &Self, user| may_speak(channel, user) && !state.has_departed(user);
        // A talker's absence may be reported before the change that caused it.
        let talkers = self.unsupervised_talkers.iter().filter(|talker| talker.is_in_burst(now));
        let talkers = talkers.map(|talker| talker.user);
        for user in Vec::from_iter(talkers.chain(self.present_speakers.iter().copied())) {
            if !was_sending && !is_speaker(self, user) {
                self.add_unsupervised_departure(now, user, false);
            }
        }
        let other_users = self.present_users.iter().copied().filter(|user| *user != own.user);
        self.present_speakers = other_users.filter(|user| is_speaker(self, *user)).collect();
        if !self.sends_records() {
            return;
        }
        for &user in self.present_users.iter().chain(&lost_users) {
            let is_known =
                |member: &Member| member.user == user && member.role != MemberRole::Departed;
            if user != own.user
                && !(was_sending && previous_users.contains(&user))
                && !self.members.iter().any(is_known)
            {
                let role = if may_speak(channel, user) {
                    MemberRole::Speaker
                } else {
                    MemberRole::Listener
                };
                self.members.push(Member::new(now, user, None, role));
            }
        }
        for member in &mut self.members {
            member.was_present |=
                is_current && report.is_present(member.user.0) || lost_users.contains(&member.user);
        }
    }

    fn handle_departure_notice(&mut self, now: LocalTime, record: &SupervisionRecord) {
        let (user, stream) = (record.route.talker, record.stream);
        self.departure_notices.insert(identify_headset(user, stream), now);
        if self.sends_records() || !self.present_speakers.contains(&user) {
            return;
        }
        if self.has_departed(user) {
            self.add_unsupervised_departure(now, user, record.is_talking);
        } else if self
            .unsupervised_talkers
            .iter()
            .any(|talker| (talker.user, talker.stream) == (user, Some(stream)))
        {
            self.add_unsupervised_departure(now, user, record.is_talking);
            // The user remains a speaker until a report shows that no other headset runs.
            self.present_speakers.push(user);
        }
    }

    /// Returns whether the sender is waiting for this headset's next record.
    pub fn handle_record(
        &mut self,
        now: LocalTime,
        record: &SupervisionRecord,
        own: OwnState,
        own_stream: StreamId,
        view: &View,
    ) -> bool {
        let user = record.route.talker;
        if !self.is_listed(user) {
            return false;
        }
        if record.role == MemberRole::Departed {
            self.handle_departure_notice(now, record);
        }
        let placeholder_index = self.find_member(user, None);
        let index = self.find_member(user, Some(record.stream)).or(placeholder_index);
        let index = match index {
            Some(index) if !self.members[index].is_new_record(now, record) => return false,
            Some(index) => index,
            None => {
                // For a listen-only wearer, a new headset replaces its user's silent listening ones.
                let has_speak_right =
                    view.get_speak_right(own.user, record.route.channel).is_some();
                self.members.retain(|member| {
                    member.user != user
                        || has_speak_right
                        || own.supervises_member(member)
                        || member.has_recent_record(now)
                });
                // A burst's frames may precede its first record.
                let mut talkers =
                    self.unsupervised_talkers.iter().filter(|_| !self.sends_records());
                let talker = talkers
                    .find(|talker| (talker.user, talker.stream) == (user, Some(record.stream)));
                let member =
                    talker.cloned().unwrap_or_else(|| Member::new(now, user, None, record.role));
                self.members.push(member);
                self.members.len() - 1
            }
        };
        let member = &mut self.members[index];
        member.is_burst_open |= record.role == MemberRole::Departed && record.is_talking;
        self.emergency_cuts.extend(member.is_newly_cut_by_emergency(now, record).then_some(user));
        let was_speaker = member.role == MemberRole::Speaker;
        let is_departure = match record.role {
            MemberRole::Departed => true,
            MemberRole::Listener => was_speaker,
            // A user may choose another channel, but a restart must not do so unnoticed.
            MemberRole::OtherChannelSelected => was_speaker && member.stream != Some(record.stream),
            MemberRole::Speaker => false,
        };
        let is_burst_cut = was_speaker && member.is_burst_cut(now, record, view);
        if (is_departure || is_burst_cut) && member.stream.is_some() {
            self.add_departure(now, index, own);
            for departure in self.departures.iter_mut().filter(|departure| departure.user == user) {
                departure.needs_speech |= record.role != MemberRole::Listener;
            }
        }
        let is_waiting = self.members[index].adopt_record(now, record, own_stream);
        let is_waiting =
            is_waiting && (self.sends_records() || self.members[index].is_missing_speech());
        if let Some(placeholder_index) = placeholder_index.filter(|other| *other != index) {
            self.members.remove(placeholder_index);
        }
        is_waiting
    }

    /// Starts and ends alarms, and calls `report_change` for each `MemberChange`.
    pub fn update_alarms(
        &mut self,
        now: LocalTime,
        own: OwnState,
        mut report_change: impl FnMut(UserId, MemberChange),
    ) {
        self.update_limit(now, own);
        self.departure_notices.retain(|_, time| now - *time < DEPARTURE_REPORT_TIMEOUT);
        self.unsupervised_talkers.retain(|talker| talker.has_recent_frame(now));
        for member in &mut self.members {
            member.is_browser = self.browser_users.contains(&member.user.0);
            if !is_tentative(now, member)
                && !std::mem::replace(&mut member.is_contact_reported, true)
            {
                report_change(
                    member.user,
                    MemberChange::Contacted(member.stream.map(StreamId::get_device_tag)),
                );
            }
            if now >= own.alarms_from {
                let is_present = self.present_users.contains(&member.user);
                let has_earpiece = is_present && !self.earpiece_lost_users.contains(&member.user.0);
                member.update_hearing(now, is_present, has_earpiece);
            }
            if !(own.supervises_member(member) && member.has_failed(now)) {
                member.alarm = AlarmState::Inactive;
            } else if member.alarm == AlarmState::Inactive && now >= own.alarms_from {
                member.alarm = AlarmState::Sounding;
                report_change(member.user, MemberChange::Lost);
            }
        }
        // The wearer may become a speaker on this channel, and must then be warned.
        let own = OwnState { role: MemberRole::Speaker, ..own };
        self.members.retain(|member| {
            let is_expected =
                own.supervises_member(member) && member.alarm != AlarmState::Acknowledged;
            is_expected
                || member.has_recent_record(now)
                || self.present_users.contains(&member.user)
        });
        let (members, unsupervised_speakers) = match self.sends_records() {
            true => (&self.members[..], &[][..]),
            false => (&[][..], &self.present_speakers[..]),
        };
        self.departures.retain_mut(|departure| {
            let elapsed = now - departure.at;
            if elapsed < DEPARTURE_DELAY && !departure.cuts_burst {
                return true;
            }
            let mut speakers = members.iter().filter(|member| {
                (member.role, member.alarm) == (MemberRole::Speaker, AlarmState::Inactive)
                    && member.user != own.user
            });
            let has_returned = !departure.needs_speech
                && elapsed >= DEPARTURE_DELAY
                && speakers.clone().any(|member| member.user == departure.user);
            let is_burst_cut = departure.cuts_burst && elapsed < IN_USE_DURATION && !has_returned;
            let has_successor = !unsupervised_speakers.is_empty() || speakers.next().is_some();
            let is_alarm = is_burst_cut || departure.needs_successor && !has_successor;
            if !std::mem::replace(&mut departure.is_sounding, true) {
                report_change(
                    departure.user,
                    if is_alarm { MemberChange::Lost } else { MemberChange::Left },
                );
            }
            is_alarm
        });
    }

    /// Over the limit, presence alarms take over, except that an open burst needs its next frame. An
    /// alarm that already sounds for an absent user stays.
    fn update_limit(&mut self, now: LocalTime, own: OwnState) {
        let online_count = 1 + self.members.iter().filter(|member| member.is_online(now)).count();
        let is_over_limit = online_count > MAX_SUPERVISED_HEADSETS || !self.sends_records();
        if std::mem::replace(&mut self.is_over_limit, is_over_limit) || is_over_limit {
            self.members.retain_mut(|member| {
                let is_absent = !self.present_users.contains(&member.user);
                let headset = member.stream.map(|stream| identify_headset(member.user, stream));
                // The link alarm or a departure already accounts for the burst's end.
                member.is_burst_open &= now >= own.alarms_from
                    && self.departures.iter().all(|departure| departure.user != member.user);
                let burst_time = member.get_open_burst_time().filter(|time| {
                    let has_presence_alarm = is_absent
                        || headset.is_some_and(|headset| self.offline_headsets.contains(&headset));
                    now - *time < IN_USE_DURATION && !has_presence_alarm
                });
                let confirmed_at = burst_time.or(member.is_online(now).then_some(now));
                member.confirmed_at = confirmed_at.unwrap_or(member.confirmed_at);
                confirmed_at.is_some() || member.alarm == AlarmState::Sounding && is_absent
            });
        }
    }

    pub fn acknowledge_alarms(&mut self) {
        self.departures.retain(|departure| !departure.is_sounding);
        for member in self.members.iter_mut().filter(|member| member.alarm == AlarmState::Sounding)
        {
            member.alarm = AlarmState::Acknowledged;
        }
    }

    pub fn iter_lost_users(&self) -> impl Iterator<Item = UserId> {
        let members = self.members.iter().filter(|member| member.alarm == AlarmState::Sounding);
        let departures = self.departures.iter().filter(|departure| departure.is_sounding);
        members.map(|member| member.user).chain(departures.map(|departure| departure.user))
    }

    /// Returns the oldest echo among the supervised members who have no alarm.
    fn get_oldest_confirmation(&self, own: OwnState) -> Option<LocalTime> {
        let is_awaited = |member: &&Member| {
            member.alarm == AlarmState::Inactive && own.supervises_member(member)
        };
        self.members.iter().filter(is_awaited).map(|member| member.confirmed_at).min()
    }

    pub fn get_poll_time(&self, now: LocalTime, own: OwnState) -> Option<LocalTime> {
        let echo_poll_time = self.get_oldest_confirmation(own).map(|time| time + POLL_AGE);
        if self.sends_records() {
            return echo_poll_time;
        }
        // No echo times out, so a talker polls for withdrawals, and a listener for missed frames.
        let sent_at = self.sent_at.filter(|time| now - *time < 2 * POLL_INTERVAL);
        let unconfirmed = self.members.iter().filter_map(Member::get_unconfirmed_record_time);
        unconfirmed.map(|time| time + POLL_INTERVAL).chain(sent_at).chain(echo_poll_time).min()
    }

    /// Returns when `update_alarms` must next run. Each pong runs it too.
    pub fn get_alarm_time(&self, own: OwnState) -> Option<LocalTime> {
        let echo_deadline = self
            .get_oldest_confirmation(own)
            .map(|time| (time + ECHO_TIMEOUT).max(own.alarms_from));
        let undecided = self.departures.iter().filter(|departure| !departure.is_sounding);
        undecided.map(|departure| departure.at + DEPARTURE_DELAY).chain(echo_deadline).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_newer_report_that_omits_a_joiner_ends_its_supervision() {
        let (start, slice) = (LocalTime::MIN_START, ChannelSlice::default());
        let own = OwnState { user: UserId(1), role: MemberRole::Speaker, alarms_from: start };
        let build_report = |version, members: &[u32]| Reachability {
            revision: Some(Revision::new(1, version).into()),
            members: members.into(),
            online_members: members.into(),
            ..Reachability::default()
        };
        let offline = Reachability { online_members: vec![1], ..build_report(5, &[1, 2]) };
        for (report, delay, expected) in [
            (build_report(4, &[1]), POLL_AGE, MemberChange::Lost),
            (build_report(6, &[1]), POLL_AGE, MemberChange::Left),
            (offline, REPORT_CORRECTION_TIME / 2, MemberChange::Lost),
        ] {
            let (mut channel, mut changes) = (SupervisedChannel::default(), Vec::new());
            channel.apply_report(start, &build_report(5, &[1, 2]), &slice, own);
            channel.update_alarms(start, own, |_, change| changes.push(change));
            channel.apply_report(start + delay, &report, &slice, own);
            channel.update_alarms(start + ECHO_TIMEOUT, own, |_, change| changes.push(change));
            assert!(changes == [MemberChange::Contacted(None), expected], "{report:?}");
        }
    }
}
