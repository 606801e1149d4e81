//! The newest supervision record of each headset of each safety-critical channel.

use std::time::Duration;

use quayvox_protocol::access::get_device_tag;
use quayvox_protocol::datagram::{
    DatagramWriter, ECHO_TIMEOUT, Echo, EchoList, LinkClock, MAX_SUPERVISED_HEADSETS, MemberRole,
    PeerTime, SupervisionRecord,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, Snapshot, UserId, Verdict, evaluate_gate};
use rustc_hash::FxHashMap;

use crate::DropReason;
use crate::worker::Paths;

/// A further headset's record replaces the channel's oldest, and a talker's last of all.
const MAX_ENTRY_COUNT: usize = 2 * MAX_SUPERVISED_HEADSETS;
/// Bounds the records that wait for one session's next pong.
const MAX_REPLY_COUNT: usize = 1024;
/// A revoked headset's record is not renewed, so a newer one needs no check of its enrolment.
const ENROLMENT_CHECK_AGE: Duration = Duration::from_millis(400);

/// A locked device repeats its departure until its sign-out is committed.
const DEPARTURE_BROADCAST_DURATION: Duration = Duration::from_secs(1);

struct Entry {
    record: SupervisionRecord,
    received_at: LocalTime,
    /// When the first record with this stream and role arrived.
    role_since: LocalTime,
    /// A relay that has not seen the headset's enrolment or sign-in must not report its end.
    was_enrolled: bool,
    /// Where the record has been passed on.
    paths: Paths,
}

impl Entry {
    fn is_broadcast(&self, now: LocalTime) -> bool {
        self.record.is_broadcast && now - self.received_at < ECHO_TIMEOUT
    }
}

#[derive(Default)]
pub(super) struct SupervisionTable {
    channels: FxHashMap<ChannelId, Vec<Entry>>,
    /// The records for each session's next pong, by session index.
    replies: Vec<Vec<SupervisionRecord>>,
}

/// Parses `body`, and adds this hop's transit time to the record's age.
pub(super) fn receive_record(
    clock: &LinkClock,
    now: LocalTime,
    sent_at: PeerTime,
    body: &[u8],
) -> Result<SupervisionRecord, DropReason> {
    let record = SupervisionRecord::parse(body)?;
    let capture = super::estimate_capture_time(clock, now, sent_at, record.age)?;
    Ok(SupervisionRecord { age: capture.get_age(now), ..record })
}

fn get_headset_key(record: &SupervisionRecord) -> (UserId, u8) {
    (record.route.talker, record.stream.get_device_tag())
}

fn is_enrolled(snapshot: &Snapshot, record: &SupervisionRecord) -> bool {
    let (user, tag) = get_headset_key(record);
    let Some(user) = snapshot.users.get(&user) else { return false };
    snapshot.iter_headsets(user).any(|headset| get_device_tag(user, headset) == tag)
}

/// Returns whether the sender is a member, and, if it is a speaker, whether its frames would pass.
fn is_routed(snapshot: &Snapshot, record: &SupervisionRecord) -> bool {
    let route = &record.route;
    snapshot.channels.get(&route.channel).is_some_and(|channel| {
        let right = channel.get_speak_right(route.talker);
        channel.safety_critical
            && match record.role {
                MemberRole::Speaker => {
                    evaluate_gate(snapshot.revision, route, right, true) == Verdict::Pass
                }
                _ => channel.listeners.contains(&route.talker),
            }
    })
}

/// Returns whether the sender is a browser that only listens. Its records are answered, but go nowhere.
pub(super) fn is_from_monitor(snapshot: &Snapshot, record: &SupervisionRecord) -> bool {
    let user = snapshot.users.get(&record.route.talker);
    let channel = snapshot.channels.get(&record.route.channel);
    user.zip(channel).is_some_and(|(user, channel)| user.is_monitoring(channel))
}

impl SupervisionTable {
    /// Stores `record`, unless it is unrouted, outdated, or already passed on along `paths`.
    /// Returns whether it is a recent departure.
    pub fn insert_record(
        &mut self,
        now: LocalTime,
        record: &SupervisionRecord,
        paths: Paths,
        snapshot: &Snapshot,
    ) -> Result<bool, DropReason> {
        if !is_routed(snapshot, record) || is_from_monitor(snapshot, record) {
            return Err(DropReason::NotRouted);
        }
        let entries = self.channels.entry(record.route.channel).or_default();
        let key = get_headset_key(record);
        let stored = entries.iter_mut().find(|other| get_headset_key(&other.record) == key);
        let was_enrolled = (stored.as_ref())
            .is_some_and(|stored| stored.was_enrolled && stored.record.stream == record.stream)
            || is_enrolled(snapshot, record);
        let role_since = (stored.as_ref())
            .filter(|stored| {
                (stored.record.stream, stored.record.role) == (record.stream, record.role)
            })
            .map_or(now, |stored| stored.role_since);
        let entry = Entry { record: *record, received_at: now, role_since, was_enrolled, paths };
        if let Some(stored) = stored {
            let advance = record.timestamp_millis.wrapping_sub(stored.record.timestamp_millis);
            let is_new = advance as i32 > 0 || advance == 0 && !stored.paths.contains(paths);
            if stored.record.stream == record.stream && !is_new {
                return Err(DropReason::Duplicate);
            }
            *stored = entry;
        } else if entries.len() < MAX_ENTRY_COUNT {
            entries.push(entry);
        } else if let Some(oldest) =
            entries.iter_mut().min_by_key(|entry| (entry.is_broadcast(now), entry.received_at))
        {
            *oldest = entry;
        }
        Ok(record.role == MemberRole::Departed && now - role_since < DEPARTURE_BROADCAST_DURATION)
    }

    /// Queues, for the session that sent `request`, the other headsets' recent records, and the
    /// departure of each headset that it still echoes. Each keeps only its echo of that session.
    pub fn queue_replies(
        &mut self,
        now: LocalTime,
        session_index: u32,
        request: &SupervisionRecord,
        snapshot: &Snapshot,
    ) {
        let index = session_index as usize;
        self.replies.resize_with(self.replies.len().max(index + 1), Vec::new);
        let replies = &mut self.replies[index];
        replies.retain(|reply| reply.route.channel != request.route.channel);
        let is_monitor = is_from_monitor(snapshot, request);
        for entry in self.channels.get(&request.route.channel).into_iter().flatten() {
            let (mut reply, wait) = (entry.record, now - entry.received_at);
            let is_expected = request.echoes.find_echo(reply.stream).is_some();
            if is_expected
                && wait > ENROLMENT_CHECK_AGE
                && entry.was_enrolled
                && !is_enrolled(snapshot, &reply)
            {
                reply.role = MemberRole::Departed;
            }
            if (wait < ECHO_TIMEOUT || is_expected && reply.role == MemberRole::Departed)
                && get_headset_key(&reply) != get_headset_key(request)
                && replies.len() < MAX_REPLY_COUNT
            {
                // A monitor confirms only the path from the member, so the relay supplies its echo.
                let echo = if is_monitor {
                    let timestamp = request.timestamp_millis.wrapping_sub(wait.as_millis() as u32);
                    Some(Echo::Timestamp(timestamp as u16))
                } else {
                    reply.echoes.find_echo(request.stream)
                };
                reply.echoes = echo.map(|echo| (request.stream, echo)).into_iter().collect();
                replies.push(reply);
            }
        }
    }

    /// Queues the other users' broadcast records of `channel`, unless the session of `user` has asked
    /// for all records.
    pub fn queue_broadcasts(
        &mut self,
        now: LocalTime,
        (session_index, user): (u32, UserId),
        channel: ChannelId,
    ) {
        let index = session_index as usize;
        self.replies.resize_with(self.replies.len().max(index + 1), Vec::new);
        let replies = &mut self.replies[index];
        for entry @ Entry { record, .. } in self.channels.get(&channel).into_iter().flatten() {
            let is_same_sender = |reply: &SupervisionRecord| {
                reply.route.channel == channel && get_headset_key(reply) == get_headset_key(record)
            };
            if entry.is_broadcast(now)
                && record.route.talker != user
                && replies.len() < MAX_REPLY_COUNT
                && !replies.iter().any(is_same_sender)
            {
                replies.push(SupervisionRecord { echoes: EchoList::default(), ..*record });
            }
        }
    }

    /// Queues a departure that the session has not asked for.
    pub fn queue_departure(&mut self, session_index: u32, record: &SupervisionRecord) {
        let index = session_index as usize;
        self.replies.resize_with(self.replies.len().max(index + 1), Vec::new);
        if self.replies[index].len() < MAX_REPLY_COUNT {
            self.replies[index].push(SupervisionRecord { echoes: EchoList::default(), ..*record });
        }
    }

    /// Writes the session's queued replies. Returns false if some must wait for the next datagram.
    pub fn write_replies(&mut self, session_index: u32, writer: &mut DatagramWriter<'_>) -> bool {
        let Some(replies) = self.replies.get_mut(session_index as usize) else { return true };
        while replies.pop_if(|reply| reply.write_record(writer)).is_some() {}
        writer.pad_to_speech_size();
        replies.is_empty()
    }

    pub fn remove_session(&mut self, session_index: u32) {
        if let Some(replies) = self.replies.get_mut(session_index as usize) {
            *replies = Vec::new();
        }
    }

    /// Frees those of `changed_channels` that are no longer safety-critical in `snapshot`.
    pub fn remove_unsupervised_channels<'a>(
        &mut self,
        snapshot: &Snapshot,
        changed_channels: impl IntoIterator<Item = &'a ChannelId>,
    ) {
        for id in changed_channels {
            if self.channels.contains_key(id)
                && !snapshot.channels.get(id).is_some_and(|channel| channel.safety_critical)
            {
                self.channels.remove(id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quayvox_protocol::datagram::StreamId;
    use quayvox_routing::operation::{AddChannel, PutBrowserUser};
    use quayvox_routing::{Change, Lineage, Operation, Route};

    use super::*;

    #[test]
    fn a_listening_browser_gets_the_speakers_records_with_an_echo_and_no_one_gets_its_own() {
        let change = Change::from_iter([
            AddChannel { name: "crane".into(), safety_critical: true, ..Default::default() }.into(),
            Operation::add_user("signaller"),
            PutBrowserUser { name: "console".into(), sites: Vec::new() }.into(),
            Operation::join_channel("signaller", "crane", false),
            Operation::join_channel("console", "crane", true),
        ]);
        let snapshot = Snapshot::new(Lineage(1)).apply_change(&change).unwrap().snapshot;
        let [signaller, browser] = [1, 2].map(|id| SupervisionRecord {
            route: Route { talker: UserId(id), channel: ChannelId(1), ..Route::default() },
            stream: StreamId(id),
            timestamp_millis: 700,
            ..SupervisionRecord::default()
        });
        let (mut table, now) = (SupervisionTable::default(), LocalTime::MIN_START);
        let results = [signaller, browser]
            .map(|record| table.insert_record(now, &record, Paths::all(), &snapshot));
        assert_eq!(results, [Ok(false), Err(DropReason::NotRouted)]);
        table.queue_replies(now + Duration::from_millis(200), 0, &browser, &snapshot);
        let echoes = [(browser.stream, Echo::Timestamp(500))].into_iter().collect();
        assert_eq!(table.replies[0], [SupervisionRecord { echoes, ..signaller }]);
    }
}
