//! This headset's evidence for the roll call, which goes to its primary relay.

use std::time::Duration;

use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::evacuation::{EvacuationId, EvacuationReport, RollCallProgress};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use rand::RngExt;

use crate::Headset;
use crate::connection::send_message;

/// All headsets of an access point get an evacuation, or lose a relay, together. Their reports wait
/// until the relays' messages have passed, and are then spread.
const REPORT_DELAYS: std::ops::Range<Duration> =
    Duration::from_millis(700)..Duration::from_millis(2200);
/// Until the wearer confirms, new coordinates are reported this often.
const POSITION_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq)]
struct Evidence {
    user: u32,
    progress: RollCallProgress,
}

#[derive(Default)]
pub(super) struct Reporter {
    /// With the time since which it holds.
    current: Option<(Evidence, LocalTime)>,
    /// The latest report, with its connection.
    sent: Option<(Evidence, ConnectionId)>,
    sent_at: LocalTime,
    pub due_at: Option<LocalTime>,
}

impl Headset {
    /// Sends a confirmation whose report is waiting, because the all-clear of `id` would discard it.
    pub(super) fn flush_confirmation(&mut self, now: LocalTime, id: EvacuationId) {
        let held = self.evacuations.active.iter_mut().find(|held| held.id == id);
        let confirmed = held.filter(|held| held.stored.confirmed_by.is_some());
        if let Some(due_at) = confirmed.and_then(|held| held.reporter.due_at.as_mut()) {
            *due_at = now;
            self.send_evacuation_reports(now);
        }
    }

    pub(super) fn send_evacuation_reports(&mut self, now: LocalTime) {
        let has_rendered = !self.config.is_decoding
            || self.listener.evacuation_player.as_ref().is_some_and(|player| player.has_started());
        let is_audible = has_rendered && !self.device_reports.get_faults().is_earpiece_lost;
        let primary = self.connections.get_primary().map(|primary| primary.connection);
        let (user, position) = (self.emergencies.get_user().0, self.get_position(now));
        for index in 0..self.evacuations.active.len() {
            let held = &self.evacuations.active[index];
            let is_sounding =
                self.evacuations.sounding.is_some_and(|status| status.site == held.get_site());
            let progress = match held.reporter.current {
                _ if self.is_confirmed(held) => RollCallProgress::Confirmed,
                _ if is_audible => RollCallProgress::Played,
                Some((old, _)) if old.user == user => old.progress,
                _ => RollCallProgress::Reached,
            };
            // The relay must have the evacuation before the report.
            let primary = primary.filter(|primary| is_sounding && held.informed.contains(primary));
            let (id, evidence) = (held.id, Evidence { user, progress });
            let reporter = &mut self.evacuations.active[index].reporter;
            let has_changed = reporter.current.take_if(|(old, _)| *old != evidence).is_some();
            let (_, since) = *reporter.current.get_or_insert((evidence, now));
            let is_confirmed = progress == RollCallProgress::Confirmed;
            let has_new_position =
                self.position.is_some_and(|(set_at, _)| set_at > reporter.sent_at)
                    && !is_confirmed
                    && now - reporter.sent_at >= POSITION_INTERVAL;
            let Some(primary) =
                primary.filter(|id| reporter.sent != Some((evidence, *id)) || has_new_position)
            else {
                reporter.due_at = None;
                continue;
            };
            if has_changed && is_confirmed {
                // The wearer may sign out or power off next.
                reporter.due_at = Some(now);
            }
            let due_at =
                *reporter.due_at.get_or_insert_with(|| now + self.rng.random_range(REPORT_DELAYS));
            if due_at <= now {
                (reporter.sent, reporter.sent_at, reporter.due_at) =
                    (Some((evidence, primary)), now, None);
                let report = EvacuationReport {
                    id,
                    user,
                    progress: progress.into(),
                    age_ms: (now - since).as_millis() as u32,
                    bssid: self.access_point.map(|point| point.bssid),
                    position,
                };
                send_message(primary, HeadsetMessage::EvacuationReport(report), &mut self.outputs);
            }
        }
    }
}
