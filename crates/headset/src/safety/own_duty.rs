//! This headset's own `Duty`, which it states to each relay. See `journal/lift-duty.md`.

use std::time::Duration;

use quayvox_protocol::access::{DeviceFaults, Duty};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::UserId;

/// A power-off waits this long for a relay to confirm it.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct OwnDuty {
    duty: Duty,
    /// The user of this run, once a view has named one.
    wearer: Option<UserId>,
    /// The greatest value that a relay has returned.
    confirmed: Duty,
    powered_off_at: Option<LocalTime>,
    has_fault: bool,
}

impl OwnDuty {
    /// `previous_run` is 0 if none is stored.
    pub fn new(previous_run: u32) -> Self {
        let duty =
            Duty { run: previous_run.saturating_add((previous_run > 0).into()), is_off: false };
        Self {
            duty,
            wearer: None,
            confirmed: Duty::default(),
            powered_off_at: None,
            has_fault: false,
        }
    }

    pub fn get_duty(&self) -> Duty {
        self.duty
    }

    /// A run belongs to one wearer, and ends when the device locks.
    pub fn set_wearer(&mut self, wearer: Option<UserId>, is_locked: bool) {
        let is_off = is_locked || self.powered_off_at.is_some();
        let previous = std::mem::replace(&mut self.wearer, wearer);
        if !is_off && (self.duty.is_off || previous.is_some() && previous != wearer) {
            self.start_run();
        }
        self.duty.is_off = is_off;
    }

    /// The repair of the last faulty device starts a run.
    pub fn set_faults(&mut self, faults: DeviceFaults) {
        let had_fault = std::mem::replace(&mut self.has_fault, faults != DeviceFaults::default());
        if had_fault && !self.has_fault {
            self.start_run();
        }
    }

    /// The other members' acknowledgements do not cover the loss of a later run.
    pub fn start_run(&mut self) {
        self.duty.run = self.duty.run.saturating_add(1);
    }

    /// Takes this headset's register at a relay, which is ahead if the stored run was lost. Run 0
    /// may repeat that of an earlier start, so it always ends here.
    pub fn handle_register(&mut self, register: Duty) {
        self.confirmed = self.confirmed.max(register);
        if register > self.duty || self.duty.run == 0 {
            self.duty.run = register.run.saturating_add(1);
        }
    }

    /// A locked device also ends the next run, which a relay presumes once a sign-in commits.
    pub fn start_power_off(&mut self, now: LocalTime) {
        if self.powered_off_at.is_none() && self.duty.is_off {
            self.start_run();
        }
        self.powered_off_at.get_or_insert(now);
    }

    pub fn is_powering_off(&self) -> bool {
        self.powered_off_at.is_some()
    }

    pub fn is_power_off_complete(&self, now: LocalTime) -> bool {
        self.powered_off_at
            .is_some_and(|time| self.confirmed == self.duty || now - time >= CONFIRMATION_TIMEOUT)
    }
}
