//! Chooses between the voice category and best effort for each uplink datagram. The voice category's
//! contention window has 3 to 7 slots, which suits a cell's few talkers but not its many listeners.
//! See `journal/requests-as-best-effort.md`.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::datagram::LinkIndex;
use quayvox_protocol::time::LocalTime;

use super::path::PROBE_INTERVAL;
use super::{Connections, Outgoing};
use crate::repair::{CongestionLevel, LineUse};

/// A saturated cell starves best effort, so one retry or probe in this time is in the voice category.
/// The token bucket holds two.
const VOICE_TOKEN_INTERVAL: Duration = Duration::from_millis(600);
/// After this long with no reply, the primary's pings need no token. They are few by then, and an
/// alarm depends on them.
const MAX_UNANSWERED_DURATION: Duration = Duration::from_millis(200);

/// Whether the headset's speech, in each direction, is on a priority or safety-critical channel.
#[derive(Clone, Copy)]
pub(crate) struct PrioritySpeech {
    pub is_sent: bool,
    pub is_heard: bool,
}

impl Connections {
    /// Returns whether the datagram with `records` is best effort. It may spend a token.
    pub fn select_best_effort(
        &mut self,
        now: LocalTime,
        (session_index, link): (usize, LinkIndex),
        records: &VecDeque<Outgoing>,
        priority: PrioritySpeech,
    ) -> bool {
        let plan = *self.get_plan();
        if link != self.get_active_link() || self.link.controller.line != LineUse::Unused {
            return false;
        }
        if records.iter().any(|record| matches!(record, Outgoing::Frame { .. })) {
            return plan.has_hidden_peers && !priority.is_sent && !self.is_uplink_failing(now);
        }
        // Hidden talkers' frames are best effort already, and would wait behind requests. A slower
        // link has no time for the longer backoff, and only lost requests stop its copies.
        if plan.has_hidden_peers || !plan.is_fast && plan.level < CongestionLevel::Congested {
            return false;
        }
        let has_ping = records.contains(&Outgoing::Ping);
        if has_ping && self.has_overdue_ping(now) {
            let session = &self.sessions[session_index];
            let is_urgent = self.primary == Some(session.node)
                && (session.path.get_unanswered_duration(now) >= MAX_UNANSWERED_DURATION
                    || self.link.needs_outage_pings(now));
            return !(is_urgent || self.try_spend_voice_token(now));
        }
        // Priority speech usually has many listeners, and fills the cell before a delay sample shows it.
        // In any other cell, lost requests are how a listener detects hidden talkers.
        let is_crowded =
            plan.is_busy || plan.level >= CongestionLevel::Congested || priority.is_heard;
        let has_nack = records.iter().any(|record| matches!(record, Outgoing::Nack(_)));
        is_crowded && (has_nack || has_ping && plan.level > CongestionLevel::Clear)
    }

    /// Returns whether a retry or a probe may use the voice category, and if so charges it.
    pub fn try_spend_voice_token(&mut self, now: LocalTime) -> bool {
        let is_covered = self.voice_tokens_full_at <= now + VOICE_TOKEN_INTERVAL;
        if is_covered {
            self.voice_tokens_full_at = self.voice_tokens_full_at.max(now) + VOICE_TOKEN_INTERVAL;
        }
        is_covered
    }

    fn has_overdue_ping(&self, now: LocalTime) -> bool {
        self.iter_active().any(|session| {
            !session.path.has_failed()
                && session.path.get_unanswered_duration(now) >= PROBE_INTERVAL / 2
        })
    }
}
