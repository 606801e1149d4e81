//! One 802.11n access point and its headsets. Times are microseconds of `HarnessTime`. See
//! `journal/wifi-model.md`.

mod contention;
mod medium;
mod phy;
mod power_save;
mod queue;

use medium::Medium;
use power_save::PowerSave;
use queue::Frame;

use super::link::Direction;
use crate::random::SeededRng;
use crate::scenario::AccessPointConfig;
use crate::time::HarnessTime;
use crate::timer_queue::TimerQueue;

const FLOOD_INTERVAL_US: u64 = 200;
const FLOOD_DATAGRAM_SIZE: usize = 200;

pub struct CellDatagram<T> {
    pub direction: Direction,
    /// The size of the UDP payload.
    pub byte_count: usize,
    pub is_best_effort: bool,
    pub payload: T,
}

struct Station<T> {
    node_index: usize,
    power_save: PowerSave<CellDatagram<T>>,
}

pub struct Cell<T> {
    config: AccessPointConfig,
    medium: Medium<T>,
    stations: Vec<Station<T>>,
    /// The indexes of dozing stations that have held datagrams.
    wake_ups: TimerQueue<usize>,
    /// The node that receives a flood.
    flood_node_index: usize,
    next_flood_at: Option<u64>,
    /// The latest input or event. An earlier input is delayed until then.
    time: u64,
}

impl<T> Cell<T> {
    pub fn new(now: u64, config: AccessPointConfig, has_bulk_upload: bool, rng: SeededRng) -> Self {
        let mut medium = Medium::new(config, rng);
        if has_bulk_upload {
            medium.add_bulk_station(now);
        }
        Self {
            config,
            flood_node_index: medium.add_station(0, None),
            medium,
            stations: Vec::new(),
            wake_ups: TimerQueue::new(),
            next_flood_at: None,
            time: now,
        }
    }

    /// Returns the station's index. `outage_rng` makes its link weak.
    pub fn add_station(&mut self, headset_index: usize, outage_rng: Option<SeededRng>) -> usize {
        let node_index =
            self.medium.add_station(headset_index % self.config.hidden_groups, outage_rng);
        self.stations.push(Station { node_index, power_save: PowerSave::new(&self.config) });
        self.stations.len() - 1
    }

    pub fn set_flooded(&mut self, now: u64, is_flooded: bool) {
        self.next_flood_at = is_flooded.then(|| self.next_flood_at.unwrap_or(now.max(self.time)));
    }

    /// Every event before `now` must have run.
    pub fn send_datagram(&mut self, now: u64, station_index: usize, datagram: CellDatagram<T>) {
        self.time = self.time.max(now);
        let Station { node_index, power_save } = &mut self.stations[station_index];
        if power_save.try_stay_awake(self.time) {
            let CellDatagram { direction, byte_count, is_best_effort, payload } = datagram;
            let frame = Frame::new(self.time, *node_index, byte_count, Some(payload));
            self.medium.queue_frame(self.time, direction, is_best_effort, frame);
        } else if let Some(time) = power_save.hold_datagram(self.time, datagram.direction, datagram)
        {
            self.wake_ups.push(HarnessTime(time), station_index);
        }
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        let wakes_at = self.wake_ups.peek_deadline().map(|time| time.0);
        [self.medium.poll_timeout(), wakes_at, self.next_flood_at].into_iter().flatten().min()
    }

    /// Runs the event at `poll_timeout`, which is `now`, and appends what is received then.
    pub fn run_event(&mut self, now: u64, deliveries: &mut Vec<T>) {
        self.time = self.time.max(now);
        if self.medium.poll_timeout() == Some(now) {
            self.medium.run_event(now, deliveries);
        } else if let Some((_, index)) = self.wake_ups.pop_due(HarnessTime(now)) {
            for datagram in self.stations[index].power_save.release_datagrams(now) {
                self.send_datagram(now, index, datagram);
            }
        } else {
            let frame = Frame::new(now, self.flood_node_index, FLOOD_DATAGRAM_SIZE, None);
            self.medium.queue_frame(now, Direction::Downlink, false, frame);
            self.next_flood_at = Some(now + FLOOD_INTERVAL_US);
        }
    }

    /// Returns the airtime since the previous call.
    pub fn take_busy_us(&mut self) -> u64 {
        std::mem::take(&mut self.medium.busy_us)
    }
}
