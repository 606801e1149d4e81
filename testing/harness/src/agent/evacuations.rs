//! A wearer's confirmation of an evacuation, and a dispatcher's orders to start and end one.

use std::time::Duration;

use quayvox_headset::{Event, Headset};
use quayvox_protocol::time::LocalTime;
use rand::RngExt;

use crate::history::{EvacuationRecord, Sounding};
use crate::random::{SeededRng, create_rng};
use crate::time::{HarnessTime, Interval};

const MAX_CONFIRMATION_DELAY_S: f64 = 10.0;
const ORDER_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct EvacuationActions {
    rng: SeededRng,
    confirm_at: HarnessTime,
    /// Whether the wearer, as a dispatcher, expects the site to be evacuated.
    expects_evacuation: Option<bool>,
    order_at: HarnessTime,
    is_off: bool,
}

impl EvacuationActions {
    pub fn new(seed: u64, headset_index: usize) -> Self {
        Self {
            rng: create_rng(seed, "evacuation", headset_index as u64),
            confirm_at: HarnessTime::NEVER,
            expects_evacuation: None,
            order_at: HarnessTime::NEVER,
            is_off: false,
        }
    }

    pub fn set_expectation(&mut self, now: HarnessTime, expects_evacuation: Option<bool>) {
        (self.expects_evacuation, self.order_at) = (expects_evacuation, HarnessTime::NEVER);
        self.schedule_order(now);
    }

    pub fn handle_power_off(&mut self, now: HarnessTime, record: &mut EvacuationRecord) {
        self.is_off = true;
        (self.confirm_at, self.order_at) = (HarnessTime::NEVER, HarnessTime::NEVER);
        close_sounding(now, false, record);
    }

    pub fn handle_power_on(&mut self, now: HarnessTime) {
        self.is_off = false;
        self.schedule_order(now);
    }

    fn schedule_order(&mut self, now: HarnessTime) {
        if self.expects_evacuation.is_some() && !self.is_off {
            self.order_at = now;
        }
    }

    #[inline]
    pub fn handle_event(&mut self, now: HarnessTime, event: &Event, record: &mut EvacuationRecord) {
        match event {
            Event::EvacuationStarted { status, .. } => {
                close_sounding(now, false, record);
                record.soundings.push(Sounding {
                    id: status.id.to_string(),
                    site: status.site.0 as usize,
                    interval: Interval::new(now, HarnessTime::NEVER),
                    has_ended: false,
                });
                let delay_s = self.rng.random_range(0.0..MAX_CONFIRMATION_DELAY_S);
                self.confirm_at =
                    if status.is_confirmed { HarnessTime::NEVER } else { now.add_seconds(delay_s) };
            }
            Event::EvacuationEnded { .. } => {
                close_sounding(now, true, record);
                self.confirm_at = HarnessTime::NEVER;
            }
            _ => return,
        }
        // A start may surface after the order to end, and an end after the next order to start.
        self.schedule_order(now);
    }

    #[inline]
    pub fn get_deadline(&self) -> HarnessTime {
        self.confirm_at.min(self.order_at)
    }

    /// Runs the action that is due at `get_deadline`.
    pub fn run_action(
        &mut self,
        now: LocalTime,
        headset: &mut Headset,
        record: &mut EvacuationRecord,
    ) {
        let time = self.get_deadline();
        if self.confirm_at == time {
            self.confirm_at = HarnessTime::NEVER;
            record.confirmations.extend(headset.confirm_evacuation(now).ok().map(|()| time));
            return;
        }
        let site = headset.get_status(now).site;
        let is_pending = match self.expects_evacuation {
            Some(true) if headset.is_evacuating() => false,
            Some(true) => {
                // A relay with old routes may not know the dispatcher yet.
                let _refusal = headset.start_evacuation(now, site, false);
                true
            }
            _ => headset.end_evacuation(now, site).is_ok(),
        };
        self.order_at = if is_pending { time + ORDER_RETRY_INTERVAL } else { HarnessTime::NEVER };
    }
}

fn close_sounding(now: HarnessTime, has_ended: bool, record: &mut EvacuationRecord) {
    if let Some(last) =
        record.soundings.last_mut().filter(|last| last.interval.end == HarnessTime::NEVER)
    {
        (last.interval.end, last.has_ended) = (now, has_ended);
    }
}
