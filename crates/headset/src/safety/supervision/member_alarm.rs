//! The little that the member alarm must remember: since when a headset is expected, and what the
//! wearer has acknowledged.

use std::time::Duration;

use quayvox_protocol::datagram::MemberRole;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::UserId;

use super::member::{Member, Selection};
use super::rule::{Assessment, Cause, Evidence, Observer, Role};

/// Over the headset limit, a new speaker who has another talk channel is listed so within this time.
const SELECTION_LISTING_DELAY: Duration = Duration::from_secs(2);

/// It covers one run of the member's headset, until the path works again.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Acknowledgement {
    pub run: u32,
    pub cause: Cause,
}

#[derive(Clone, Default)]
pub(super) struct MemberAlarm {
    expected_since: Option<LocalTime>,
    /// The latest result of the rule.
    pub assessment: Option<Assessment>,
    /// `Member::selection` at that time.
    selection: Option<Selection>,
    /// Since when `Assessment::is_working_speaker` has held.
    working_since: Option<LocalTime>,
    /// See `PlannedEnd::was_presumed`.
    is_presumed: bool,
    /// It is a working speaker, and has said so or, over the headset limit, has had time to deny it.
    pub is_successor: bool,
    pub acknowledgement: Option<Acknowledgement>,
    pub is_sounding: bool,
    /// It has sounded, and neither the path nor the wearer has ended it.
    pub is_unanswered: bool,
    /// The headset was replaced while the wearer had no speak right, and no unanswered alarm for it.
    is_retired: bool,
    pub is_contact_reported: bool,
}

/// A member's planned end: of its duty, or only as a speaker.
pub(super) struct PlannedEnd {
    pub was_speaker: bool,
    /// It was a speaker only by its speak right: it had not spoken lately, and its selection was still due.
    pub was_presumed: bool,
    pub was_lost: bool,
}

impl MemberAlarm {
    /// Applies the rule. Returns the planned end that the result shows, if any.
    pub fn assess_member(
        &mut self,
        observer: &Observer,
        user: UserId,
        member: &Member,
    ) -> Option<PlannedEnd> {
        let is_outdated = |covered: &mut Acknowledgement| {
            covered.run != member.duty.run || !observer.is_member(user, member)
        };
        if self.acknowledgement.take_if(is_outdated).is_some() {
            self.expected_since = None;
        }
        let expected_since = self.expected_since.unwrap_or(observer.now);
        let has_speak_right = observer.slice.get_speak_right(observer.view.user.id).is_some();
        self.is_retired = member.is_replaced()
            && !member.contact.is_online(observer.now)
            && (self.is_retired || !(has_speak_right || self.is_unanswered));
        let is_retired = self.is_retired;
        let assessment =
            observer.assess_member(user, member, expected_since).filter(|_| !is_retired);
        self.expected_since = assessment.map(|_| expected_since);
        let previous = std::mem::replace(&mut self.assessment, assessment);
        let previous_selection = std::mem::replace(&mut self.selection, member.selection);
        let (was_acknowledged, was_presumed) = (self.acknowledgement.is_some(), self.is_presumed);
        self.assess_selection(observer, member);
        match (assessment.map(|assessment| assessment.evidence), &mut self.acknowledgement) {
            (Some(Evidence::Fresh(_)), _) => {
                (self.acknowledgement, self.is_unanswered) = (None, false)
            }
            (Some(Evidence::Failed(cause)), Some(covered)) if cause < covered.cause => {
                covered.cause = cause
            }
            _ => {}
        }
        let was_speaker =
            previous.filter(|_| !was_acknowledged && !is_retired)?.role == Role::Speaker;
        // A user may choose another channel, but a restart must not do so unnoticed.
        let has_stopped_speaking = !observer.may_speak(user)
            || previous_selection.zip(member.selection).is_some_and(|(old, new)| {
                old.role == MemberRole::Speaker
                    && (new.role == MemberRole::Listener || new.run != old.run)
            });
        let has_ended = match assessment {
            // A browser is supervised only on its talk channel.
            None if member.is_browser && !member.is_off() => has_stopped_speaking,
            None => true,
            Some(current) => {
                was_speaker
                    && matches!(current.role, Role::Listener | Role::Elsewhere)
                    && has_stopped_speaking
            }
        };
        has_ended.then_some(PlannedEnd { was_speaker, was_presumed, was_lost: self.is_sounding })
    }

    fn assess_selection(&mut self, observer: &Observer, member: &Member) {
        let now = observer.now;
        let is_working = self.assessment.is_some_and(Assessment::is_working_speaker);
        self.working_since = is_working.then(|| self.working_since.unwrap_or(now));
        let is_listing_current = observer.echoes_since.is_none()
            && self.working_since.is_none_or(|time| now - time >= SELECTION_LISTING_DELAY);
        let has_said_so = member.selection.is_some_and(|selection| {
            (selection.role, selection.run) == (MemberRole::Speaker, member.duty.run)
        });
        self.is_successor = is_working && (has_said_so || is_listing_current);
        self.is_presumed = !(is_listing_current || member.has_spoken_lately(now))
            && member.selection.is_none_or(|selection| {
                selection.role == MemberRole::Listener && !selection.is_diverted
            });
    }

    /// `start` is `Observer::get_supervision_start`. Returns when the evidence runs out, unless the
    /// pair is not supervised, or the alarm sounds or is acknowledged.
    pub fn update_sound(&mut self, now: LocalTime, start: Option<LocalTime>) -> Option<LocalTime> {
        let (Some(assessment), Some(start)) = (self.assessment, start) else {
            self.is_sounding = false;
            return None;
        };
        let deadline = match assessment.evidence {
            Evidence::Fresh(deadline) => {
                self.is_sounding = false;
                deadline?
            }
            Evidence::Awaited(deadline) => deadline,
            Evidence::Failed(cause) => {
                let is_covered = self.acknowledgement.is_some_and(|covered| covered.cause >= cause);
                self.is_sounding = !is_covered && (self.is_sounding || now >= start);
                self.is_unanswered |= self.is_sounding;
                (!is_covered).then_some(now)?
            }
        };
        (!self.is_sounding).then_some(deadline)
    }

    /// Without a link, the wearer cannot see whether the member is still lost, so the alarm only
    /// stops until the link returns.
    pub fn acknowledge(&mut self, member: &Member, is_link_up: bool) {
        if std::mem::take(&mut self.is_sounding) && is_link_up {
            self.is_unanswered = false;
            let cause = match self.assessment.map(|assessment| assessment.evidence) {
                Some(Evidence::Failed(cause)) => cause,
                _ => Cause::Path,
            };
            self.acknowledgement = Some(Acknowledgement { run: member.duty.run, cause });
        }
    }
}
