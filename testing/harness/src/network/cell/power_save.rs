//! A station that dozes when idle. Its datagrams are held until it wakes.

use super::queue::MAX_QUEUE_LENGTH;
use crate::network::link::Direction;
use crate::scenario::AccessPointConfig;

const BEACON_INTERVAL_US: u64 = 102_400;
const WAKE_DELAY_US: u64 = 2_000;

pub struct PowerSave<T> {
    idle_timeout_us: u64,
    dtim_interval_us: u64,
    awake_until: u64,
    wakes_at: Option<u64>,
    held: Vec<T>,
}

impl<T> PowerSave<T> {
    pub fn new(config: &AccessPointConfig) -> Self {
        Self {
            idle_timeout_us: (config.power_save_timeout_ms * 1e3).ceil() as u64,
            dtim_interval_us: config.dtim_period * BEACON_INTERVAL_US,
            awake_until: 0,
            wakes_at: None,
            held: Vec::new(),
        }
    }

    /// Restarts the idle timer for a datagram at `now`. Returns false if the station dozes.
    pub fn try_stay_awake(&mut self, now: u64) -> bool {
        let is_awake = self.idle_timeout_us == 0 || now < self.awake_until;
        if is_awake {
            self.awake_until = now + self.idle_timeout_us;
        }
        is_awake
    }

    /// Returns the time for `release_datagrams`, if this datagram makes it earlier.
    pub fn hold_datagram(&mut self, now: u64, direction: Direction, datagram: T) -> Option<u64> {
        if self.held.len() < MAX_QUEUE_LENGTH {
            self.held.push(datagram);
        }
        let wakes_at = match direction {
            Direction::Uplink => now + WAKE_DELAY_US,
            Direction::Downlink => now.next_multiple_of(self.dtim_interval_us) + WAKE_DELAY_US,
        };
        self.wakes_at.is_none_or(|time| wakes_at < time).then(|| *self.wakes_at.insert(wakes_at))
    }

    /// Returns nothing if an earlier wake-up superseded the one at `now`.
    pub fn release_datagrams(&mut self, now: u64) -> Vec<T> {
        if self.wakes_at.take_if(|time| *time <= now).is_none() {
            return Vec::new();
        }
        self.awake_until = now + self.idle_timeout_us;
        std::mem::take(&mut self.held)
    }
}
