//! What this headset has been told of one other headset of a safety-critical channel. Each source
//! has its own field, and none decides anything: `rule` does.

use std::time::Duration;

use quayvox_protocol::access::{Duty, ListedHeadset, Recency};
use quayvox_protocol::datagram::{ECHO_TIMEOUT, MemberRole, Stamp, SupervisionRecord};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::Availability;
use quayvox_routing::{Route, UserId};

use super::bursts::IN_USE_DURATION;
use super::contact::Contact;
use super::frame_window::precedes_frame;

/// No record or list that a later duty has overtaken shows the headset as running for this long.
const MAX_OVERTAKING_TIME: Duration = Duration::from_millis(2500);

/// A user, and the device tag of one headset. A relay of release 0.2.1 omits the tag.
pub(super) type MemberKey = (UserId, Option<u8>);

/// Where the member's next burst would go, according to its newest record or frame.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Selection {
    pub role: MemberRole,
    /// The speak right that the member had then.
    pub route: Route,
    pub run: u32,
    /// See `SupervisionRecord::is_diverted`.
    pub is_diverted: bool,
}

#[derive(Clone, Default)]
pub(super) struct Member {
    /// The greatest that a relay or a record has stated.
    pub duty: Duty,
    duty_received_at: Option<LocalTime>,
    /// Whether a later source that has no `Duty` showed the headset as off.
    unnumbered_is_off: Option<bool>,
    /// A relay has called it recent, or it was heard. It then stays expected, however long it is silent.
    pub is_known: bool,
    /// It is in the member list that has the greatest revision.
    pub is_listed: bool,
    /// Its entry in the primary's list.
    pub listing: Option<ListedHeadset>,
    pub is_browser: bool,
    pub selection: Option<Selection>,
    /// The newest played frame's sequence, and when it was played.
    played: Option<(u32, LocalTime)>,
    pub contact: Contact,
}

impl Member {
    pub fn is_off(&self) -> bool {
        self.unnumbered_is_off.unwrap_or(self.duty.is_off)
    }

    pub fn get_availability(&self) -> Availability {
        self.listing.map_or(Availability::Unreachable, |listing| listing.availability())
    }

    /// A headset with a device fault counts as a speaker, as a lost one does.
    pub fn has_other_channel(&self) -> bool {
        self.get_availability() == Availability::Reachable
            && self.listing.is_some_and(|listing| listing.has_other_channel)
    }

    pub fn has_spoken_lately(&self, now: LocalTime) -> bool {
        self.played.is_some_and(|(_, played_at)| now - played_at < IN_USE_DURATION)
    }

    pub fn is_replaced(&self) -> bool {
        self.listing.is_some_and(|listing| listing.recency() == Recency::Replaced)
    }

    /// `is_running` is whether the source has just heard the headset. If that has a lesser duty long
    /// after this one, it has lost its stored run, and no relay remembers that run either.
    fn merge_duty(&mut self, now: LocalTime, duty: Duty, is_running: bool) {
        let is_reset = is_running
            && !duty.is_off
            && self.duty_received_at.is_none_or(|time| now - time > MAX_OVERTAKING_TIME);
        if duty > self.duty || duty < self.duty && is_reset {
            (self.duty, self.duty_received_at, self.unnumbered_is_off) = (duty, Some(now), None);
        }
    }

    pub fn apply_listing(&mut self, now: LocalTime, listing: ListedHeadset, is_browser: bool) {
        let is_reachable = listing.availability() > Availability::Unreachable;
        let has_returned = is_reachable
            && self.listing.is_some_and(|old| old.availability() == Availability::Unreachable);
        match listing.duty {
            _ if self.listing == Some(listing) => {}
            Some(duty) => self.merge_duty(now, duty, is_reachable),
            None if has_returned => self.unnumbered_is_off = Some(false),
            None => {}
        }
        // A closed page is no loss.
        self.is_known |= listing.recency() == Recency::Recent && (is_reachable || !is_browser);
        (self.listing, self.is_browser) = (Some(listing), is_browser);
    }

    /// Returns false if `record` is repeated or outdated.
    pub fn is_new_record(&self, now: LocalTime, record: &SupervisionRecord) -> bool {
        let is_of_earlier_run = record.run.is_some_and(|run| run < self.duty.run)
            && self.contact.stream != Some(record.stream)
            && self.contact.is_online(now);
        !is_of_earlier_run && self.contact.is_new_record(now, record)
    }

    /// Takes what `record` says of its sender, but not its echo.
    pub fn apply_record(&mut self, now: LocalTime, record: &SupervisionRecord) {
        let is_off = record.role == MemberRole::Departed;
        match record.run {
            Some(run) => self.merge_duty(now, Duty { run, is_off }, true),
            None => self.unnumbered_is_off = Some(is_off),
        }
        self.is_known = true;
        let is_overtaken = self.contact.stream == Some(record.stream)
            && self.played.is_some_and(|(sequence, time)| {
                now - time < ECHO_TIMEOUT && precedes_frame(record, sequence)
            });
        if !is_overtaken {
            let SupervisionRecord { role, route, is_diverted, .. } = *record;
            let run = record.run.unwrap_or(self.duty.run);
            self.selection = Some(Selection { role, route, run, is_diverted });
        }
    }

    /// A frame, or a record that the gate holds, shows that the member speaks on `route`.
    pub fn record_speaker(&mut self, route: Route) {
        let (role, run) = (MemberRole::Speaker, self.duty.run);
        self.selection = Some(Selection { role, route, run, is_diverted: false });
        self.is_known = true;
    }

    pub fn record_played(&mut self, played_at: LocalTime, stamp: &Stamp) {
        self.record_speaker(stamp.route);
        self.played = Some((stamp.sequence, played_at));
        self.contact.record_played(stamp);
    }
}
