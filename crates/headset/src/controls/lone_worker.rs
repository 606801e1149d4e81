//! The lone-worker timer and the fall warning.

use quayvox_audio::Cue;
use quayvox_protocol::time::LocalTime;

use crate::Headset;
use crate::own_rights::decode_view;

impl Headset {
    /// Sets and stores the longest time without `press_talk` or `acknowledge_alarms`, after which the
    /// headset acts as for `report_fall`. `None` turns the timer off.
    pub fn set_lone_worker_interval(&mut self, now: LocalTime, interval_s: Option<u32>) {
        let view = self.views.applied.clone().or_else(|| decode_view(&self.store).map(Into::into));
        let is_held =
            view.is_some_and(|view| self.lock.get_alert_sender(&view) != self.config.user);
        if let Some(settings) = &mut self.lock.pending_settings {
            settings.has_lone_worker_interval = true;
        }
        let is_by_holder = is_held || self.lock.pending_settings.is_some();
        self.lone_worker.set_interval(now, interval_s, is_by_holder);
        self.update_lone_worker(now);
    }

    /// Like `set_lone_worker_interval`, for each holder of a pooled device who has set none.
    pub fn set_device_lone_worker_interval(&mut self, now: LocalTime, interval_s: Option<u32>) {
        self.lone_worker.set_device_interval(now, interval_s);
        self.update_lone_worker(now);
    }

    /// Warns for 15 s, and then raises an emergency. `press_talk` or `acknowledge_alarms` cancels it.
    pub fn report_fall(&mut self, now: LocalTime) {
        self.lone_worker.start_warning(now);
        self.update_lone_worker(now);
    }

    /// Has the effect of a press on the fall warning and the lone-worker timer. A shell that queues
    /// `press_talk` calls it at once.
    pub fn record_activity(&mut self, now: LocalTime) {
        self.lone_worker.record_activity(now);
        self.update_lone_worker(now);
    }

    pub(crate) fn update_lone_worker(&mut self, now: LocalTime) {
        if self.lone_worker.handle_timeout(now, self.may_have_wearer) {
            self.raise_emergency(now);
        }
        let timer = self.lone_worker.get_record();
        self.alarms.set_active(now, Cue::EmergencyWarning, timer.is_warning, &mut self.outputs);
        if self.store.get_record().lone_worker != timer {
            self.store.edit_record(|record| record.lone_worker = timer);
        }
    }
}
