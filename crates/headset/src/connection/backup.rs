//! The *backup* link of a headset that has two: its paths, its copies, and when it must replace the
//! *active* link. All other code sees only the active one. See `docs/development/protocol.md`.

use std::time::Duration;

use quayvox_protocol::datagram::{
    CopyLease, Deadline, Delivery, FRAME_DURATION, FrameId, Link, LinkIndex, LinkUse, Pong,
    RepairPolicy,
};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;

use super::local_link::LocalLink;
use super::path::{Comparison, PING_INTERVAL, Path};
use super::{Outgoing, RelaySession};
use crate::{BackupCopies, RepairConfig};

/// For each relay. It keeps the clocks synchronized and a NAT binding open.
const IDLE_PING_INTERVAL: Duration = Duration::from_secs(4);
/// Replaces it while the first link is the backup, and is tested for its return.
const RETURN_PING_INTERVAL: Duration = Duration::from_millis(400);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A relay is pinged on the backup link once the active link has been silent for this long.
const COMPARISON_DELAY: Duration = Duration::from_millis(100);
/// Longer than a roam, and shorter than the silence after which relays are dialled again.
const SWITCH_DELAY: Duration = Duration::from_millis(200);
/// The backup link is shown as lost after its pings have been unanswered for this long.
const LOSS_TIMEOUT: Duration = Duration::from_secs(1);
/// The pongs that must favour the first link, and the second, before it replaces one that answers.
const SWITCH_PONG_COUNTS: [u32; 2] = [8, 5];
/// A round trip on the first link is too long if it exceeds that on the second by this.
const ROUND_TRIP_TOLERANCE: Duration = Duration::from_millis(30);
const MAX_NACK_DELAY_MICROS: u32 = 15_000;

pub(crate) struct BackupPath {
    pub connection: ConnectionId,
    pub link: Link,
    pub path: Path,
}

pub(crate) struct BackupLink {
    pub(super) link: LocalLink,
    pub index: LinkIndex,
    /// One for each session.
    pub paths: Vec<BackupPath>,
    pub is_lost: bool,
    /// Until this time, this link carries the reliable transport, which the active one has dropped.
    pub(super) carries_transport_until: LocalTime,
    mode: BackupCopies,
    has_copies: bool,
    pub(super) lease: CopyLease,
    frame_received_at: LocalTime,
    /// A leaky count of the pongs that favoured this link.
    favourable_pong_count: u32,
}

impl BackupLink {
    pub fn new(config: RepairConfig, seed: u64) -> Self {
        Self {
            // Cellular capacity is too scarce for four copies of a frame.
            link: LocalLink::new(RepairConfig { slow_link_copies: false, ..config }, seed),
            index: LinkIndex::Second,
            paths: Vec::new(),
            is_lost: false,
            carries_transport_until: LocalTime::default(),
            mode: config.backup_copies,
            has_copies: false,
            lease: CopyLease::default(),
            frame_received_at: LocalTime::default(),
            favourable_pong_count: 0,
        }
    }

    pub fn get_link_use(&self) -> LinkUse {
        LinkUse { active: self.index.get_other(), has_copies: self.has_copies }
    }

    /// With no copies, only the relay's NACK shows a talker in time that the active link has failed.
    pub fn adjust_policy(&self, policy: &mut RepairPolicy) {
        if !self.is_lost && !self.has_copies {
            policy.nack_count = policy.nack_count.max(1);
            policy.nack_delay_micros = policy.nack_delay_micros.min(MAX_NACK_DELAY_MICROS);
        }
    }

    pub fn find_path(&mut self, connection: ConnectionId) -> Option<&mut BackupPath> {
        self.paths.iter_mut().find(|backup| backup.connection == connection)
    }

    /// Adds and removes paths, so that they have the order of `sessions`.
    pub(super) fn synchronize_paths(&mut self, sessions: &mut [RelaySession]) {
        for (index, session) in sessions.iter_mut().enumerate() {
            let connection = session.connection;
            let position = self.paths.iter().position(|backup| backup.connection == connection);
            if position.is_none() {
                // A new session has the keys of the first link.
                let mut link = session.link.derive_second_link();
                if self.index == LinkIndex::First {
                    std::mem::swap(&mut link, &mut session.link);
                }
                self.paths.push(BackupPath { connection, link, path: Path::default() });
            }
            let position = position.unwrap_or(self.paths.len() - 1);
            if position != index {
                self.paths.swap(index, position);
            }
        }
        self.paths.truncate(sessions.len());
    }

    /// Queues a copy of an uplink frame, if it needs one. The first frame of a burst does: it starts
    /// the relay's NACK timer, in case the active link has just failed.
    pub(super) fn copy_frame(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        sequence: u32,
        is_start: bool,
    ) {
        if !self.is_lost
            && (self.has_copies || self.lease.is_active(now + FRAME_DURATION / 2) || is_start)
            && let Some(backup) = self.find_path(connection)
        {
            backup.path.enqueue(Outgoing::Frame { sequence, delivery: Delivery::Second });
        }
    }

    pub(super) fn send_repair(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        repair: Outgoing,
    ) {
        self.lease.record_repair(now);
        if let Some(backup) = self.find_path(connection) {
            backup.path.enqueue(repair);
        }
    }

    /// Queues a NACK unless the relay is known to send copies, and returns whether it did.
    pub(super) fn try_enqueue_nack(&mut self, connection: ConnectionId, id: FrameId) -> bool {
        let (has_copies, is_lost) = (self.has_copies, self.is_lost);
        let backup = self.find_path(connection).filter(|_| !is_lost);
        let backup = backup.filter(|backup| !has_copies || backup.path.is_probing());
        backup.map(|backup| backup.path.enqueue(Outgoing::Nack(id))).is_some()
    }

    /// Records a frame on this link. If `active` has been silent since before the previous one, and
    /// for two datagram intervals, it has an outage.
    pub fn record_frame(&mut self, now: LocalTime, deadline: Deadline, active: &mut LocalLink) {
        let datagram_interval = match deadline {
            Deadline::OnSite => FRAME_DURATION,
            // On the active link, the relay holds each second frame for its successor.
            Deadline::CrossSite => FRAME_DURATION * 2,
        };
        let previous_at = std::mem::replace(&mut self.frame_received_at, now);
        if previous_at > active.datagram_at && now - active.datagram_at > datagram_interval * 2 {
            active.controller.outages.record_losses(1);
        }
    }

    pub fn handle_pong(&mut self, now: LocalTime, session: &RelaySession, pong: &Pong) {
        let is_first = self.index == LinkIndex::First;
        let interval = if is_first { RETURN_PING_INTERVAL } else { IDLE_PING_INTERVAL };
        // The two relays' pings alternate, so that the link's loss shows sooner.
        let interval =
            if now - self.link.datagram_at < interval / 8 { interval / 2 } else { interval };
        let Some(BackupPath { link, path, .. }) = self.find_path(session.connection) else {
            return;
        };
        // What a link lost while it was the backup says nothing about it once it is active again.
        path.uplink_loss.record_totals(pong.received_count, pong.expected_count);
        path.downlink_loss
            .record_totals(link.get_received_count() as u32, link.get_expected_count() as u32);
        path.uplink_loss.discard_unconfirmed();
        path.downlink_loss.discard_unconfirmed();

        let ping_sent_at = LocalTime::from_micros(pong.ping_sent_at_micros);
        let reply_delay = path.get_unanswered_duration(now).max(now - ping_sent_at);
        path.record_pong(now, ping_sent_at, now + interval, Comparison::default());
        path.datagram_at = now;
        if is_first {
            let limit = session.path.get_latest_round_trip() + ROUND_TRIP_TOLERANCE / 2;
            self.record_comparison(reply_delay <= limit);
        }
        self.link.estimator.record_round_trip(now - ping_sent_at, false);
        (self.link.datagram_at, self.link.latest_round_trip) = (now, now - ping_sent_at);
    }

    /// Compares the round trip of a pong on the active path of `session` with that of this link.
    pub(super) fn compare_round_trips(&mut self, now: LocalTime, session: &mut RelaySession) {
        let is_second = self.index == LinkIndex::Second;
        let Some(BackupPath { path, .. }) =
            self.find_path(session.connection).filter(|_| is_second)
        else {
            return;
        };
        let is_slow = path.get_current_round_trip(now).is_some_and(|round_trip| {
            session.path.get_latest_round_trip() > round_trip + ROUND_TRIP_TOLERANCE
        });
        if is_slow {
            // A slow relay is slow on both links, which only fresh samples show.
            path.request_ping(now + MIN_PROBE_INTERVAL);
            session.path.request_ping(now + MIN_PROBE_INTERVAL);
        }
        self.record_comparison(is_slow);
    }

    fn record_comparison(&mut self, is_favourable: bool) {
        let step = if is_favourable { 1 } else { -3 };
        self.favourable_pong_count = self.favourable_pong_count.saturating_add_signed(step);
    }

    /// Returns whether a relay answers on this link, and either not on the active link, or worse.
    pub(super) fn should_switch(&self, now: LocalTime, sessions: &[RelaySession]) -> bool {
        sessions.iter().zip(&self.paths).any(|(session, BackupPath { path, .. })| {
            let is_replacement = get_silence_start(session, sessions).is_some_and(|start| {
                now >= start + SWITCH_DELAY && path.pong_at >= start + COMPARISON_DELAY
            });
            path.is_live(now)
                && now - path.pong_at <= SWITCH_DELAY
                && (is_replacement
                    || self.favourable_pong_count >= SWITCH_PONG_COUNTS[self.index as usize])
        })
    }

    /// Makes this link the active one, and `active` the backup.
    pub(super) fn swap_links(&mut self, active: &mut LocalLink, sessions: &mut [RelaySession]) {
        self.carries_transport_until = LocalTime::default();
        self.link.is_supervised = active.is_supervised;
        std::mem::swap(&mut self.link, active);
        for (session, backup) in sessions.iter_mut().zip(&mut self.paths) {
            std::mem::swap(&mut session.link, &mut backup.link);
            std::mem::swap(&mut session.path, &mut backup.path);
        }
        (self.index, self.favourable_pong_count) = (self.index.get_other(), 0);
    }

    /// Returns whether copies have just become necessary.
    pub(super) fn update_copies(&mut self, active: &LocalLink) -> bool {
        let has_copies = !self.is_lost
            && match self.mode {
                BackupCopies::Always => true,
                BackupCopies::OnEvidence => active.controller.outages.needs_copies(),
                BackupCopies::OnRequest => false,
            };
        !std::mem::replace(&mut self.has_copies, has_copies) && has_copies
    }

    /// Returns whether `is_lost` has changed. It is set only while relays answer on the active link.
    pub(super) fn update_loss(&mut self, now: LocalTime, sessions: &[RelaySession]) -> bool {
        let is_unanswered = |(session, backup): (&RelaySession, &BackupPath)| {
            let since = backup.path.unanswered_since.map(|time| time.max(self.link.datagram_at));
            since.is_some_and(|since| session.path.pong_at > since + LOSS_TIMEOUT)
        };
        let is_lost = now - self.link.datagram_at > LOSS_TIMEOUT
            && (self.is_lost || sessions.iter().zip(&self.paths).any(is_unanswered));
        std::mem::replace(&mut self.is_lost, is_lost) != is_lost
    }

    /// Queues the pings that are due, and returns when to call it again.
    pub(super) fn send_due_pings(
        &mut self,
        now: LocalTime,
        sessions: &[RelaySession],
    ) -> LocalTime {
        let mut next_timeout = now + IDLE_PING_INTERVAL;
        for (session, BackupPath { path, .. }) in sessions.iter().zip(&mut self.paths) {
            if let Some(start) = get_silence_start(session, sessions) {
                let interval = ((now - start) / 4).clamp(MIN_PROBE_INTERVAL, PING_INTERVAL);
                let due_at = (start + COMPARISON_DELAY).max(path.last_ping_at + interval);
                if due_at <= now {
                    path.advance_ping(now);
                }
                let timeouts = [due_at, start + SWITCH_DELAY];
                next_timeout =
                    timeouts.into_iter().filter(|time| *time > now).fold(next_timeout, Ord::min);
            }
            if path.next_ping_at <= now {
                let timeout = path.get_unanswered_duration(now) / 2;
                let timeout = timeout.clamp(MIN_PROBE_INTERVAL, LOSS_TIMEOUT);
                path.record_ping(now, timeout, Comparison::default());
                path.enqueue(Outgoing::Ping);
            }
            next_timeout = next_timeout.min(path.next_ping_at);
        }
        next_timeout
    }
}

/// Returns since when neither the relay of `session` nor any other has answered on the active link.
fn get_silence_start(session: &RelaySession, sessions: &[RelaySession]) -> Option<LocalTime> {
    let pong_at = sessions.iter().map(|session| session.path.pong_at).max()?;
    // Beside a failed relay, the other one's next regular pong is not overdue yet.
    let allowance = PING_INTERVAL * session.path.has_failed().into();
    Some(session.path.unanswered_since?.max(pong_at + allowance))
}
