//! The checkers' own routing model, built from the population and the outcomes that clients were
//! told. It shares no logic with the `routing` crate.

use std::ops::Range;

use quayvox_routing::{ChannelId, Profile, Revision, UserId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::history::{ChangeRecord, History, OperationRecord};
use crate::scheduler::ChangeOutcome;
use crate::time::{HarnessTime, Interval};

const LAST_REVISION: Revision = Revision::new(u32::MAX, u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Right {
    Listen(ChannelId),
    Speak(ChannelId),
    Unmuted,
}

/// One uninterrupted period in which a user holds a right.
#[derive(Clone, Debug)]
pub(super) struct Span {
    pub right: Right,
    pub revisions: Range<Revision>,
    /// From the acknowledgement that began it until the request that ended it.
    pub interval: Interval,
    /// False if a change with an unknown outcome began or ended it, so that it may or may not hold.
    pub is_certain: bool,
}

#[derive(Default)]
pub(super) struct RoutingModel {
    spans: FxHashMap<UserId, Vec<Span>>,
    /// Each user that was ever a member of the channel.
    members: FxHashMap<ChannelId, Vec<UserId>>,
    /// Only a first headset talks, so a page's user has no speak right in a safety-critical channel.
    pages: FxHashSet<UserId>,
    safety_critical_channels: FxHashSet<ChannelId>,
}

impl RoutingModel {
    /// The scheduler has at most one move, and one mute or unmute, in flight per user, so the order
    /// of the requests is the order in which they apply.
    pub fn new(history: &History) -> Self {
        let (mut model, population) = (Self::default(), &history.population);
        let pages = population.users.iter().filter(|user| user.profile == Profile::Page);
        model.pages.extend(pages.map(|user| user.id));
        let lifts = population.channels.iter().filter(|channel| channel.safety_critical);
        model.safety_critical_channels.extend(lifts.map(|channel| channel.id));
        let setup = Some((HarnessTime(0), Revision::default()));
        for user in &population.users {
            model.begin_span(user.id, Right::Unmuted, setup);
        }
        for channel in &population.channels {
            for member in &channel.members {
                for right in list_member_rights(channel.id, member.can_speak) {
                    model.begin_span(population.users[member.user_index].id, right, setup);
                }
            }
        }
        history.changes.iter().for_each(|change| model.apply_change(change));
        for members in model.members.values_mut() {
            members.sort_unstable();
            members.dedup();
        }
        model
    }

    pub fn get_spans(&self, user: UserId) -> &[Span] {
        self.spans.get(&user).map_or(&[], Vec::as_slice)
    }

    pub fn iter_spans(&self, user: UserId, right: Right) -> impl Iterator<Item = &Span> {
        self.get_spans(user).iter().filter(move |span| span.right == right)
    }

    pub fn iter_spans_at(&self, user: UserId, revision: Revision) -> impl Iterator<Item = &Span> {
        self.get_spans(user).iter().filter(move |span| span.revisions.contains(&revision))
    }

    /// Returns the earliest revision since which `user` may have held `right` at `revision`.
    pub fn find_start(&self, user: UserId, right: Right, revision: Revision) -> Option<Revision> {
        self.iter_spans_at(user, revision)
            .find(|span| span.right == right)
            .map(|span| span.revisions.start)
    }

    /// Returns the users that certainly hear `channel` at `revision`.
    pub fn iter_listeners(
        &self,
        channel: ChannelId,
        revision: Revision,
    ) -> impl Iterator<Item = UserId> {
        self.members.get(&channel).into_iter().flatten().copied().filter(move |&user| {
            self.iter_spans_at(user, revision)
                .any(|span| span.is_certain && span.right == Right::Listen(channel))
        })
    }

    /// Returns the users who hear `channel` at any time in `interval`.
    pub fn iter_members(
        &self,
        channel: ChannelId,
        interval: Interval,
    ) -> impl Iterator<Item = UserId> {
        self.members.get(&channel).into_iter().flatten().copied().filter(move |&user| {
            self.iter_spans(user, Right::Listen(channel))
                .any(|span| span.interval.overlaps(interval))
        })
    }

    fn apply_change(&mut self, change: &ChangeRecord) {
        if matches!(change.outcome, ChangeOutcome::Refused | ChangeOutcome::Invalid) {
            return;
        }
        let acknowledgement = change.get_acknowledgement();
        for operation in &change.operations {
            match *operation {
                OperationRecord::Move { user, from, to, can_speak } => {
                    list_member_rights(from, can_speak)
                        .for_each(|right| self.end_span(user, right, change));
                    list_member_rights(to, can_speak)
                        .for_each(|right| self.begin_span(user, right, acknowledgement));
                }
                OperationRecord::SetMember { user, channel, is_member: true } => {
                    list_member_rights(channel, true)
                        .for_each(|right| self.begin_span(user, right, acknowledgement))
                }
                OperationRecord::SetMember { user, channel, is_member: false } => {
                    list_member_rights(channel, true)
                        .for_each(|right| self.end_span(user, right, change))
                }
                OperationRecord::SetMuted { user, muted: true } => {
                    self.end_span(user, Right::Unmuted, change)
                }
                OperationRecord::SetMuted { user, muted: false } => {
                    self.begin_span(user, Right::Unmuted, acknowledgement)
                }
            }
        }
    }

    fn begin_span(
        &mut self,
        user: UserId,
        right: Right,
        acknowledgement: Option<(HarnessTime, Revision)>,
    ) {
        if let Right::Speak(channel) = right
            && self.pages.contains(&user)
            && self.safety_critical_channels.contains(&channel)
        {
            return;
        }
        let (start, revision) = acknowledgement.unwrap_or_else(|| {
            let previous_end = self.iter_spans(user, right).last().map(|span| span.revisions.end);
            (HarnessTime::NEVER, previous_end.unwrap_or_default())
        });
        self.spans.entry(user).or_default().push(Span {
            right,
            revisions: revision..LAST_REVISION,
            interval: Interval::new(start, HarnessTime::NEVER),
            is_certain: acknowledgement.is_some(),
        });
        if let Right::Listen(channel) = right {
            self.members.entry(channel).or_default().push(user);
        }
    }

    fn end_span(&mut self, user: UserId, right: Right, change: &ChangeRecord) {
        let spans = self.spans.entry(user).or_default();
        let Some(span) = spans.iter_mut().rfind(|span| span.right == right) else { return };
        span.interval.end = change.requested_at;
        match change.get_acknowledgement() {
            Some((_, revision)) => span.revisions.end = revision,
            None => span.is_certain = false,
        }
    }
}

fn list_member_rights(channel: ChannelId, can_speak: bool) -> impl Iterator<Item = Right> {
    std::iter::once(Right::Listen(channel)).chain(can_speak.then_some(Right::Speak(channel)))
}
