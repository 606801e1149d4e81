//! Everything that keeps silence from being mistaken for "all clear".

mod alarms;
mod alert_table;
mod devices;
mod emergency;
mod presence;

use std::time::Duration;

use quayvox_audio::Cue;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::View;

use crate::Headset;
pub(crate) use alarms::Alarms;
pub(crate) use alert_table::{Emergencies, StoredAlert};
pub(crate) use presence::Presence;

/// The link alarm sounds this long after the last confirmed round trip.
const LINK_TIMEOUT: Duration = Duration::from_secs(1);
/// The time allowed for the first attachment, which includes a handshake.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(3);

impl Headset {
    /// Stops the current alarms, other than emergency alerts, from repeating.
    pub fn acknowledge_alarms(&mut self) {
        self.alarms.acknowledge_all();
        self.presence.acknowledge_dropped_members();
    }

    /// Returns when the link counts as lost, unless a round trip is confirmed first.
    pub(crate) fn get_link_deadline(&self) -> LocalTime {
        let confirmed_at =
            self.connections.get_last_pong_time().filter(|_| self.views.applied.is_some());
        confirmed_at.map_or(self.started_at + STARTUP_TIMEOUT, |time| time + LINK_TIMEOUT)
    }

    pub(crate) fn update_link_alarm(&mut self, now: LocalTime) {
        let is_lost = now >= self.get_link_deadline();
        if self.alarms.set_active(now, Cue::LinkLost, is_lost, &mut self.outputs) {
            self.outputs.counters.link_alarm_count += u64::from(is_lost);
            if !is_lost {
                self.outputs.play_cue(Cue::LinkRestored);
                self.connections.announce_change(now);
                self.connections.update(now, &mut self.outputs);
            }
        }
    }

    pub(crate) fn update_presence_alarms(&mut self, now: LocalTime) {
        let Some(view) = &self.views.applied else { return };
        let channel = self
            .talk
            .get_channel()
            .filter(|channel| self.is_talking() && self.presence.has_listeners(*channel));
        self.presence.update_alarms(
            now,
            view,
            &self.connections,
            &mut self.alarms,
            &mut self.outputs,
        );
        if channel.is_some_and(|channel| !self.presence.has_listeners(channel)) {
            self.outputs.play_cue(Cue::NoListeners);
        }
    }

    pub(crate) fn play_view_cues(&mut self, previous: &View, view: &View, ends_burst: bool) {
        if previous.user.muted != view.user.muted {
            self.outputs.play_cue(if view.user.muted { Cue::Muted } else { Cue::Unmuted });
        }
        let get_talk_channels = |view: &View| -> Vec<_> {
            view.iter_talk_channels().map(|channel| channel.id).collect()
        };
        if previous.user.channels != view.user.channels
            || get_talk_channels(previous) != get_talk_channels(view)
            || (ends_burst && !view.user.muted)
        {
            self.outputs.play_cue(Cue::Moved);
        }
    }
}
