//! What this headset knows of one other headset of a safety-critical channel.

use std::time::Duration;

use quayvox_protocol::datagram::{
    ECHO_TIMEOUT, Echo, MemberRole, SpeechLevel, Stamp, StreamId, SupervisionRecord,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Route, UserId, Verdict, View};

use super::frame_window::FrameWindow;

/// An older timestamp is echoed as missing, long before its 15 bits wrap.
const MAX_ECHOED_AGE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AlarmState {
    Inactive,
    Sounding,
    Acknowledged,
}

#[derive(Clone)]
pub(super) struct Member {
    pub user: UserId,
    /// `None` if a relay has reported the user as present, and no record has arrived.
    pub stream: Option<StreamId>,
    pub role: MemberRole,
    /// The time of this headset's newest echoed record, or of the first contact.
    pub confirmed_at: LocalTime,
    pub alarm: AlarmState,
    first_contact_at: LocalTime,
    pub is_contact_reported: bool,
    /// A report that cannot have been outdated has listed the user as present.
    pub was_present: bool,
    pub is_browser: bool,
    /// The timestamp of the newest record, and when it arrived.
    newest_record: Option<(u32, LocalTime)>,
    /// Like `newest_record`, for the newest record whose speech was played too.
    echoed_record: Option<(u32, LocalTime)>,
    /// The newest record's echo of this headset.
    echo: Option<Echo>,
    has_device_fault: bool,
    /// How many signs showed at the last update that the member still hears.
    hearing_sign_count: u8,
    is_cut_by_emergency: bool,
    frames: FrameWindow,
    /// The latest burst is not known to have ended by the user's choice.
    pub is_burst_open: bool,
    /// When the latest frame that was not silent was played.
    audible_at: LocalTime,
    /// When the latest frame was played, and its route.
    played_at: LocalTime,
    played_route: Route,
}

impl Member {
    pub fn new(now: LocalTime, user: UserId, stream: Option<StreamId>, role: MemberRole) -> Self {
        Self {
            user,
            stream,
            role,
            confirmed_at: now,
            first_contact_at: now,
            is_contact_reported: false,
            was_present: false,
            is_browser: false,
            alarm: AlarmState::Inactive,
            newest_record: None,
            echoed_record: None,
            echo: None,
            has_device_fault: false,
            hearing_sign_count: 0,
            is_cut_by_emergency: false,
            frames: FrameWindow::default(),
            is_burst_open: false,
            audible_at: LocalTime::default(),
            played_at: LocalTime::default(),
            played_route: Route::default(),
        }
    }

    /// Returns false for a repeated or outdated record, and for the departure of an earlier run of the headset.
    pub fn is_new_record(&self, now: LocalTime, record: &SupervisionRecord) -> bool {
        let is_departure = record.role == MemberRole::Departed;
        if self.stream != Some(record.stream) {
            return !(is_departure && self.is_online(now));
        }
        let is_overtaken = record.role != self.role && self.frames.has_played_after(record);
        let is_later = |(timestamp, _)| record.timestamp_millis.wrapping_sub(timestamp) as i32 > 0;
        self.role != MemberRole::Departed
            && (is_departure || !is_overtaken && self.newest_record.is_none_or(is_later))
    }

    /// Returns whether the member is waiting for this headset's next record.
    pub fn adopt_record(
        &mut self,
        now: LocalTime,
        record: &SupervisionRecord,
        own_stream: StreamId,
    ) -> bool {
        let is_new_contact = self.stream != Some(record.stream) || !self.is_online(now);
        if is_new_contact {
            self.frames = FrameWindow::default();
        }
        self.is_burst_open &= self.stream == Some(record.stream);
        if self.role == MemberRole::Departed {
            self.confirmed_at = now;
        }
        if self.confirmed_at == self.first_contact_at {
            // The previous record may have waited in a relay since before this headset joined.
            self.frames.skip_unreported_frames();
        }
        self.echo = record.echoes.find_echo(own_stream);
        self.has_device_fault = record.has_device_fault;
        self.is_cut_by_emergency = record.is_cut_by_emergency;
        (self.stream, self.role) = (Some(record.stream), record.role);
        self.newest_record = Some((record.timestamp_millis, now));
        if !record.is_talking && !self.frames.has_played_after(record) {
            self.is_burst_open = false;
        }
        let was_missing_speech = self.frames.is_missing_speech();
        self.frames.record_sent(now, record);
        self.confirm_record();
        is_new_contact || was_missing_speech != self.frames.is_missing_speech()
    }

    pub fn record_played(&mut self, played_at: LocalTime, stamp: &Stamp) {
        if *self.stream.get_or_insert(stamp.stream) != stamp.stream {
            return;
        }
        if self.role != MemberRole::Departed {
            self.role = MemberRole::Speaker;
        }
        self.frames.record_played(stamp.sequence);
        self.confirm_record();
        self.is_burst_open = !stamp.is_last;
        (self.played_at, self.played_route) = (played_at, stamp.route);
        if stamp.level != SpeechLevel::SILENT {
            self.audible_at = played_at;
        }
    }

    /// A record that arrives without its speech proves nothing. Both ends then time out, even if
    /// the withdrawal is lost.
    fn confirm_record(&mut self) {
        if let Some((_, received_at)) = self.newest_record
            && self.frames.is_record_confirmed()
        {
            self.echoed_record = self.newest_record;
            let echoed_at = self.echo.and_then(|echo| echo.resolve_time(received_at));
            self.confirmed_at = self.confirmed_at.max(echoed_at.unwrap_or_default());
        }
    }

    pub fn build_echo(&self, now: LocalTime) -> Option<(StreamId, Echo)> {
        let echo = match self.echoed_record {
            _ if self.frames.is_missing_speech() => Echo::Withdrawn,
            Some((timestamp, time)) if now - time < MAX_ECHOED_AGE => {
                Echo::Timestamp(timestamp as u16)
            }
            _ => Echo::Missing,
        };
        Some((self.stream.filter(|_| self.role != MemberRole::Departed)?, echo))
    }

    pub fn has_recent_record(&self, now: LocalTime) -> bool {
        self.newest_record.is_some_and(|(_, received_at)| now - received_at < ECHO_TIMEOUT)
    }

    /// A browser is supervised only while it has selected the channel.
    pub fn is_supervised(&self) -> bool {
        self.role == MemberRole::Speaker || self.role != MemberRole::Departed && !self.is_browser
    }

    pub fn is_online(&self, now: LocalTime) -> bool {
        self.role != MemberRole::Departed && self.has_recent_record(now)
    }

    pub fn is_in_burst(&self, now: LocalTime) -> bool {
        self.get_open_burst_time().is_some() && self.has_recent_frame(now)
    }

    /// Returns when the latest frame was played, if it belongs to an audible burst with no known end.
    pub fn get_open_burst_time(&self) -> Option<LocalTime> {
        (self.is_burst_open && self.played_at - self.audible_at < ECHO_TIMEOUT)
            .then_some(self.played_at)
    }

    pub fn is_missing_speech(&self) -> bool {
        self.frames.is_missing_speech()
    }

    /// Returns when the newest record arrived, if the speech before it has not been played.
    pub fn get_unconfirmed_record_time(&self) -> Option<LocalTime> {
        let (_, received_at) = self.newest_record?;
        (!self.frames.is_record_confirmed()).then_some(received_at)
    }

    pub fn has_recent_frame(&self, now: LocalTime) -> bool {
        now - self.played_at < ECHO_TIMEOUT
    }

    /// Returns whether the member is in a burst whose frames fail the gate of `view`.
    pub fn is_burst_gated(&self, now: LocalTime, view: &View) -> bool {
        self.is_in_burst(now) && view.check_gate(&self.played_route) != Verdict::Pass
    }

    /// Returns whether `record` shows that a restart or a new route has ended the member's burst.
    pub fn is_burst_cut(&self, now: LocalTime, record: &SupervisionRecord, view: &View) -> bool {
        let has_new_route =
            record.route.lineage > self.played_route.lineage || self.is_burst_gated(now, view);
        self.is_in_burst(now)
            && (self.stream != Some(record.stream) || has_new_route && !record.is_talking)
    }

    /// Returns whether `record` is the first to show that an emergency has cut an audible burst.
    pub fn is_newly_cut_by_emergency(&self, now: LocalTime, record: &SupervisionRecord) -> bool {
        record.is_cut_by_emergency
            && !self.is_cut_by_emergency
            && now - self.audible_at < ECHO_TIMEOUT
    }

    /// The acknowledgement of a device fault does not cover a later cut, or the loss of the earpiece.
    pub fn update_hearing(&mut self, now: LocalTime, is_present: bool, has_earpiece: bool) {
        let count =
            [self.has_recent_record(now) && is_present, has_earpiece].map(u8::from).iter().sum();
        if count < std::mem::replace(&mut self.hearing_sign_count, count)
            && self.has_device_fault
            && self.alarm == AlarmState::Acknowledged
        {
            self.alarm = AlarmState::Inactive;
        }
    }

    /// Returns whether speech is not known to pass in both directions.
    pub fn has_failed(&self, now: LocalTime) -> bool {
        now >= self.confirmed_at + ECHO_TIMEOUT
            || self.has_device_fault
            || self.echo == Some(Echo::Withdrawn)
            || self.frames.is_missing_speech()
    }
}
