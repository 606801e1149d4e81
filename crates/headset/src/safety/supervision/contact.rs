//! The echo protocol with one other headset.

use std::time::Duration;

use quayvox_protocol::datagram::{
    ECHO_TIMEOUT, Echo, MemberRole, Stamp, StreamId, SupervisionRecord,
};
use quayvox_protocol::time::LocalTime;

use super::frame_window::FrameWindow;

/// An older timestamp is echoed as missing, long before its 15 bits wrap.
const MAX_ECHOED_AGE: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub(super) struct Contact {
    /// Of the newest record, in this run of the program or the previous one.
    pub stream: Option<StreamId>,
    /// The time of this headset's newest echoed record.
    pub confirmed_at: Option<LocalTime>,
    first_record_at: Option<LocalTime>,
    /// The timestamp of the newest record, and when it arrived.
    newest_record: Option<(u32, LocalTime)>,
    /// Like `newest_record`, for the newest record whose speech was played too.
    echoed_record: Option<(u32, LocalTime)>,
    /// The newest record's echo of this headset.
    echo: Option<Echo>,
    has_device_fault: bool,
    has_departed: bool,
    frames: FrameWindow,
}

impl Contact {
    pub fn new(stream: Option<StreamId>) -> Self {
        Self { stream, ..Self::default() }
    }

    /// Returns false for a repeated or outdated record, and for the departure of an earlier stream.
    pub fn is_new_record(&self, now: LocalTime, record: &SupervisionRecord) -> bool {
        let is_departure = record.role == MemberRole::Departed;
        if self.stream != Some(record.stream) {
            return !(is_departure && self.is_online(now));
        }
        let is_later = |(timestamp, _)| record.timestamp_millis.wrapping_sub(timestamp) as i32 > 0;
        !self.has_departed && (is_departure || self.newest_record.is_none_or(is_later))
    }

    /// Returns whether the member is waiting for this headset's next record. `expects_echo` is false
    /// over the headset limit.
    pub fn adopt_record(
        &mut self,
        now: LocalTime,
        record: &SupervisionRecord,
        own_stream: StreamId,
        expects_echo: bool,
    ) -> bool {
        let is_new_contact = self.stream != Some(record.stream) || !self.is_online(now);
        if is_new_contact {
            self.frames = FrameWindow::default();
        }
        let first_record_at = *self.first_record_at.get_or_insert(now);
        if expects_echo && self.confirmed_at <= Some(first_record_at) {
            // The previous record may have waited in a relay since before this headset joined.
            self.frames.skip_unreported_frames();
        }
        self.echo = record.echoes.find_echo(own_stream);
        self.has_device_fault = record.has_device_fault;
        self.has_departed = record.role == MemberRole::Departed;
        self.stream = Some(record.stream);
        self.newest_record = Some((record.timestamp_millis, now));
        let was_missing_speech = self.frames.is_missing_speech();
        self.frames.record_sent(now, record);
        self.confirm_record();
        is_new_contact || was_missing_speech != self.frames.is_missing_speech()
    }

    pub fn record_played(&mut self, stamp: &Stamp) {
        if *self.stream.get_or_insert(stamp.stream) == stamp.stream {
            self.frames.record_played(stamp.sequence);
            self.confirm_record();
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
            self.confirmed_at = self.confirmed_at.max(echoed_at);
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
        Some((self.stream.filter(|_| !self.has_departed)?, echo))
    }

    pub fn get_record_time(&self) -> Option<LocalTime> {
        self.newest_record.map(|(_, received_at)| received_at)
    }

    pub fn has_recent_record(&self, now: LocalTime) -> bool {
        self.get_record_time().is_some_and(|time| now - time < ECHO_TIMEOUT)
    }

    pub fn is_online(&self, now: LocalTime) -> bool {
        !self.has_departed && self.has_recent_record(now)
    }

    pub fn has_device_fault(&self, now: LocalTime) -> bool {
        self.has_device_fault && self.is_online(now)
    }

    /// Returns whether this headset withdraws its echo of the member.
    pub fn is_missing_speech(&self, now: LocalTime) -> bool {
        self.frames.is_missing_speech() && self.is_online(now)
    }

    /// Returns whether either end has played too little of the other's speech.
    pub fn is_withdrawn(&self, now: LocalTime) -> bool {
        self.is_missing_speech(now) || self.echo == Some(Echo::Withdrawn) && self.is_online(now)
    }

    /// Returns when the newest record arrived, if the speech before it has not been played.
    pub fn get_unconfirmed_record_time(&self, now: LocalTime) -> Option<LocalTime> {
        self.get_record_time().filter(|_| self.is_online(now) && !self.frames.is_record_confirmed())
    }
}
