//! What this headset knows of one other headset of a safety-critical channel.

use std::time::Duration;

use quayvox_protocol::datagram::{
    ECHO_TIMEOUT, Echo, MemberRole, SpeechLevel, Stamp, StreamId, SupervisionRecord,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::UserId;

use super::frame_window::FrameWindow;

/// An older timestamp is echoed as withdrawn, long before its 15 bits wrap.
const MAX_ECHOED_AGE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AlarmState {
    Inactive,
    Sounding,
    Acknowledged,
}

pub(super) struct Member {
    pub user: UserId,
    /// `None` if a relay has reported the user as present, and no record has arrived.
    pub stream: Option<StreamId>,
    pub role: MemberRole,
    /// The time of this headset's newest echoed record, or of the first contact.
    pub confirmed_at: LocalTime,
    pub alarm: AlarmState,
    /// The timestamp of the newest record, and when it arrived.
    newest_record: Option<(u32, LocalTime)>,
    has_withdrawn: bool,
    frames: FrameWindow,
    /// The latest burst is not known to have ended by the user's choice.
    pub is_burst_open: bool,
    /// When the latest frame that was not silent was played.
    audible_at: LocalTime,
}

impl Member {
    pub fn new(now: LocalTime, user: UserId, stream: Option<StreamId>, role: MemberRole) -> Self {
        Self {
            user,
            stream,
            role,
            confirmed_at: now,
            alarm: AlarmState::Inactive,
            newest_record: None,
            has_withdrawn: false,
            frames: FrameWindow::default(),
            is_burst_open: false,
            audible_at: LocalTime::default(),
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
        if self.role == MemberRole::Departed {
            self.confirmed_at = now;
        }
        let echo = record.echoes.find_echo(own_stream);
        if let Some(echo) = echo.filter(|echo| !echo.is_withdrawn) {
            self.confirmed_at = self.confirmed_at.max(echo.resolve_time(now));
        }
        self.has_withdrawn = record.has_device_fault || echo.is_some_and(|echo| echo.is_withdrawn);
        (self.stream, self.role) = (Some(record.stream), record.role);
        self.newest_record = Some((record.timestamp_millis, now));
        if !record.is_talking && !self.frames.has_played_after(record) {
            self.is_burst_open = false;
        }
        let was_missing_speech = self.frames.is_missing_speech();
        self.frames.record_sent(now, record.last_sequence, record.sent_mask);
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
        self.is_burst_open = !stamp.is_last;
        if stamp.level != SpeechLevel::SILENT {
            self.audible_at = played_at;
        }
    }

    pub fn build_echo(&self, now: LocalTime) -> Option<Echo> {
        let (timestamp, received_at) = self.newest_record.unwrap_or_default();
        Some(Echo {
            stream: self.stream.filter(|_| self.role != MemberRole::Departed)?,
            timestamp_millis: timestamp as u16,
            is_withdrawn: now - received_at > MAX_ECHOED_AGE || self.frames.is_missing_speech(),
        })
    }

    pub fn has_recent_record(&self, now: LocalTime) -> bool {
        self.newest_record.is_some_and(|(_, received_at)| now - received_at < ECHO_TIMEOUT)
    }

    pub fn is_online(&self, now: LocalTime) -> bool {
        self.role != MemberRole::Departed && self.has_recent_record(now)
    }

    pub fn is_in_burst(&self, now: LocalTime) -> bool {
        self.is_burst_open && now - self.audible_at < ECHO_TIMEOUT
    }

    /// Returns whether speech is not known to pass in both directions.
    pub fn has_failed(&self, now: LocalTime) -> bool {
        now >= self.confirmed_at + ECHO_TIMEOUT
            || self.has_withdrawn
            || self.frames.is_missing_speech()
    }
}
