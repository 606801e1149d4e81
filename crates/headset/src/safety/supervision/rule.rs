//! The member alarm: *a member is on duty, either end may speak, and there is no fresh evidence of
//! the path.* These functions are pure, so the order in which their inputs arrived does not matter.

use std::time::Duration;

use quayvox_protocol::datagram::{ECHO_TIMEOUT, MemberRole};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::Availability;
use quayvox_routing::{ChannelSlice, Revision, UserId, Verdict, View};

use super::member::Member;

/// The view and the member list of one change arrive within this time of each other.
pub(super) const CHANGE_DELAY: Duration = Duration::from_millis(500);

/// Over the headset limit, the time for a relay to hear a headset that has come on duty.
const PRESENCE_DELAY: Duration = Duration::from_millis(1500);

/// Why a path has failed. An acknowledgement also covers the lesser causes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration)]
pub(super) enum Cause {
    /// The member still hears.
    Microphone = 0,
    Earpiece = 1,
    Path = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Evidence {
    /// With an echo, until that time.
    Fresh(Option<LocalTime>),
    /// The first evidence has until that time to arrive.
    Awaited(LocalTime),
    Failed(Cause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Listener,
    /// Has a speak right and another talk channel or none, and may return unnoticed while it is cut off.
    Elsewhere,
    /// In a private call, whose end returns its talk button to this channel.
    InCall,
    Speaker,
}

/// A member who is on duty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Assessment {
    pub role: Role,
    pub evidence: Evidence,
}

/// This headset's side of one channel.
#[derive(Clone, Copy)]
pub(super) struct Observer<'a> {
    pub now: LocalTime,
    pub view: &'a View,
    pub slice: &'a ChannelSlice,
    /// The greatest revision of any member list, and when that arrived.
    pub newest_list: Option<(Revision, LocalTime)>,
    pub own_role: MemberRole,
    /// Since when this headset's next burst, or the next after its call, would go to the channel.
    pub speaker_since: Option<LocalTime>,
    /// Since when echoes are the evidence; `None` over the headset limit, where presence is.
    pub echoes_since: Option<LocalTime>,
    /// Until then, the link alarm explains a member's silence.
    pub alarms_from: LocalTime,
}

impl Assessment {
    /// Returns whether the crew can count on this member to speak.
    pub fn is_working_speaker(self) -> bool {
        self.role == Role::Speaker && !matches!(self.evidence, Evidence::Failed(_))
    }
}

impl Observer<'_> {
    pub fn may_speak(&self, user: UserId) -> bool {
        self.view.get_speak_right(user, self.slice.id).is_some_and(|right| !right.muted)
    }

    /// A relay that lags omits a recent joiner, which must not pass for a planned departure.
    pub fn is_member(&self, user: UserId, member: &Member) -> bool {
        let joined_at = (self.view.get_speak_right(user, self.slice.id))
            .map(|right| Revision { version: right.speak_since, ..self.view.revision });
        let Some((revision, listed_at)) = self.newest_list else { return true };
        // A relay that is cut off from the control group learns of a joiner from the joiner itself.
        let is_still_heard = member.contact.get_record_time() > Some(listed_at + ECHO_TIMEOUT);
        member.is_listed || member.listing.is_some() && is_still_heard || joined_at > Some(revision)
    }

    /// Returns `None` unless `member` is on duty. It has been so since `expected_since`.
    pub fn assess_member(
        &self,
        user: UserId,
        member: &Member,
        expected_since: LocalTime,
    ) -> Option<Assessment> {
        let role = self.find_role(user, member);
        let is_on_duty = member.is_known
            && !member.is_off()
            && self.is_member(user, member)
            && (role == Role::Speaker || !member.is_browser);
        let evidence = || self.find_evidence(user, member, expected_since);
        (is_on_duty && user != self.view.user.id).then(|| Assessment { role, evidence: evidence() })
    }

    /// Whoever has a speak right is a speaker, unless this run has said otherwise under that right,
    /// or its relay says so over the headset limit.
    /// A browser is one only once it has said so, which therefore holds in its later runs too.
    fn find_role(&self, user: UserId, member: &Member) -> Role {
        let selection = member.selection.filter(|selection| {
            (selection.run == member.duty.run
                || member.is_browser && selection.role == MemberRole::Speaker)
                && !matches!(self.view.check_gate(&selection.route), Verdict::Deny(_))
        });
        match selection.map(|selection| (selection.role, selection.is_diverted)) {
            Some((_, true)) => Role::InCall,
            Some((MemberRole::Speaker, _)) => Role::Speaker,
            Some((MemberRole::OtherChannelSelected | MemberRole::Listener, _)) => Role::Elsewhere,
            None if self.may_speak(user)
                && self.echoes_since.is_none()
                && member.has_other_channel() =>
            {
                Role::Elsewhere
            }
            None if self.may_speak(user) && (!member.is_browser || self.echoes_since.is_none()) => {
                Role::Speaker
            }
            _ => Role::Listener,
        }
    }

    fn find_evidence(&self, user: UserId, member: &Member, expected_since: LocalTime) -> Evidence {
        let (now, contact, availability) = (self.now, &member.contact, member.get_availability());
        let is_reachable = availability > Availability::Unreachable;
        let has_device_fault = match (self.echoes_since, availability) {
            (None, Availability::EarpieceLost) => true,
            (None, Availability::ListenOnly) => self.may_speak(user),
            _ => contact.has_device_fault(now),
        };
        let echo_deadline = contact.confirmed_at.map(|time| time + ECHO_TIMEOUT);
        let awaited_since = self.echoes_since.filter(|_| is_reachable).unwrap_or(expected_since);
        let awaited_until = awaited_since.max(expected_since)
            + self.echoes_since.map_or(PRESENCE_DELAY, |_| ECHO_TIMEOUT);
        match availability {
            Availability::Unreachable if has_device_fault => Evidence::Failed(Cause::Path),
            Availability::EarpieceLost if has_device_fault => Evidence::Failed(Cause::Earpiece),
            _ if has_device_fault => Evidence::Failed(Cause::Microphone),
            _ if contact.is_withdrawn(now) => Evidence::Failed(Cause::Path),
            _ if is_reachable && self.echoes_since.is_none() => Evidence::Fresh(None),
            _ if echo_deadline > Some(now) => Evidence::Fresh(echo_deadline),
            _ if awaited_until > now => Evidence::Awaited(awaited_until),
            _ => Evidence::Failed(Cause::Path),
        }
    }

    /// Returns from when a failed path to a member with `role` sounds the alarm; `None` if neither
    /// end may speak. `has_working_speaker` concerns the other members.
    pub fn get_supervision_start(
        &self,
        role: Role,
        has_working_speaker: bool,
    ) -> Option<LocalTime> {
        let start = match role {
            Role::Speaker | Role::InCall => LocalTime::default(),
            Role::Elsewhere if self.own_role == MemberRole::Listener && !has_working_speaker => {
                LocalTime::default()
            }
            // The change that gave this headset its right may also remove the member.
            _ => self.speaker_since? + CHANGE_DELAY,
        };
        Some(start.max(self.alarms_from))
    }
}
