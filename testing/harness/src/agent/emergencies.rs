//! A wearer's use of the emergency button, and a dispatcher's acknowledgements.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use quayvox_headset::{Headset, Position};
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
    /// Each of those that has a result of `find_response`.
    responses: BTreeSet<(HarnessTime, AlertId)>,
}

impl EmergencyActions {
    pub fn queue_press(&mut self, now: HarnessTime) {
        self.press_times.push_back(now);
    }

    pub fn set_response_time(&mut self, sender: UserId, time: HarnessTime) {
        let alerts = self.unanswered_alerts.range(AlertId::get_sender_range(sender.0));
        let alerts = Vec::from_iter(alerts.map(|(id, started_at)| (*id, *started_at)));
        alerts.iter().for_each(|(id, _)| self.remove_alert(*id));
        self.response_times.insert(sender, time);
        alerts.into_iter().for_each(|(id, started_at)| self.insert_alert(id, started_at));
    }

    pub fn handle_power_off(&mut self) {
        self.press_times.clear();
        self.unanswered_alerts.clear();
        self.responses.clear();
    }

    pub fn handle_alert(&mut self, now: HarnessTime, alert: &Alert, record: &mut EmergencyRecord) {
        let event = AlertEvent::new(now, alert.id);
        self.remove_alert(alert.id);
        if alert.is_open() {
            self.insert_alert(alert.id, now);
            record.starts.push(event);
        } else {
            record.ends.push(event);
        }
    }

    fn find_response(&self, id: AlertId) -> Option<(HarnessTime, AlertId)> {
        let time = self.response_times.get(&UserId(id.user))?.max(self.unanswered_alerts.get(&id)?);
        Some((*time, id))
    }

    fn insert_alert(&mut self, id: AlertId, started_at: HarnessTime) {
        self.unanswered_alerts.insert(id, started_at);
        self.responses.extend(self.find_response(id));
    }

    fn remove_alert(&mut self, id: AlertId) {
        if let Some(response) = self.find_response(id) {
            self.responses.remove(&response);
        }
        self.unanswered_alerts.remove(&id);
    }

    /// Moves the presses that are due before `time` to it.
    pub fn try_postpone_presses(&mut self, time: HarnessTime) -> bool {
        self.press_times.iter_mut().for_each(|press_time| *press_time = time.max(*press_time));
        !self.press_times.is_empty()
    }

    #[inline]
    pub fn get_deadline(&self) -> HarnessTime {
        let response_time = self.responses.first().map(|(time, _)| *time);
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
            // The coordinates take airtime, and differ at each press.
            let position = Position::from_degrees(52.0, time.0 as f64 * 1e-7 % 180.0, Some(5.0));
            headset.set_position(now, position.expect("the coordinates are in range"));
            headset.raise_emergency(now);
        } else if let Some((time, id)) = self.responses.first().copied() {
            self.remove_alert(id);
            record.acknowledgements.push(AlertEvent::new(time, id));
            headset.acknowledge_alert(now, id);
        }
    }
}
