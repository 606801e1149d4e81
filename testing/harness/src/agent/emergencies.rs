//! A wearer's use of the emergency button, and a dispatcher's acknowledgements.

use std::collections::{BTreeMap, VecDeque};

use quayvox_headset::Headset;
use quayvox_protocol::access::{Alert, AlertId};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::UserId;

use crate::history::{AlertEvent, EmergencyRecord};
use crate::time::HarnessTime;

#[derive(Default)]
pub(super) struct EmergencyActions {
    press_times: VecDeque<HarnessTime>,
    /// From when the wearer acknowledges each sender's alerts.
    response_times: BTreeMap<UserId, HarnessTime>,
    /// When each sounding alert started, unless the wearer has acknowledged it.
    unanswered_alerts: BTreeMap<AlertId, HarnessTime>,
}

impl EmergencyActions {
    pub fn queue_press(&mut self, now: HarnessTime) {
        self.press_times.push_back(now);
    }

    pub fn set_response_time(&mut self, sender: UserId, time: HarnessTime) {
        self.response_times.insert(sender, time);
    }

    pub fn handle_power_off(&mut self) {
        self.press_times.clear();
        self.unanswered_alerts.clear();
    }

    pub fn handle_alert(&mut self, now: HarnessTime, alert: &Alert, record: &mut EmergencyRecord) {
        let event = AlertEvent::new(now, alert.id);
        if alert.is_open() {
            self.unanswered_alerts.insert(alert.id, now);
            record.starts.push(event);
        } else {
            self.unanswered_alerts.remove(&alert.id);
            record.ends.push(event);
        }
    }

    fn find_next_response(&self) -> Option<(HarnessTime, AlertId)> {
        let responses = self.unanswered_alerts.iter().filter_map(|(id, started_at)| {
            Some((*self.response_times.get(&UserId(id.user))?.max(started_at), *id))
        });
        responses.min()
    }

    #[inline]
    pub fn get_deadline(&self) -> HarnessTime {
        let response_time = self.find_next_response().map(|(time, _)| time);
        self.press_times.front().copied().or(response_time).unwrap_or(HarnessTime::NEVER)
    }

    /// Runs the action that is due at `get_deadline`.
    pub fn run_action(
        &mut self,
        now: LocalTime,
        headset: &mut Headset,
        record: &mut EmergencyRecord,
    ) {
        if let Some(time) = self.press_times.pop_front() {
            record.presses.push(time);
            headset.raise_emergency(now);
        } else if let Some((time, id)) = self.find_next_response() {
            self.unanswered_alerts.remove(&id);
            record.acknowledgements.push(AlertEvent::new(time, id));
            headset.acknowledge_alert(now, id);
        }
    }
}
