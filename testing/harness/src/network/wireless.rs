//! The links between a set of headsets and the wired network: access points, Wi-Fi and cellular.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::ops::AddAssign;
use std::sync::Arc;

use quayvox_headset::LinkIndex;
use serde::{Deserialize, Serialize};

use super::cell::{Cell, CellDatagram};
use super::conditions::NetworkConditions;
use super::link::{Direction, Link, Traffic};
use crate::random::{create_rng, is_in_share};
use crate::time::HarnessTime;

/// Where one headset is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StationSpec {
    /// Among all headsets of the run.
    pub headset_index: usize,
    pub site: usize,
    /// Among the site's access points, of which 0 is the fullest.
    pub access_point: usize,
    pub has_cellular: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interface {
    Wifi,
    Cellular,
}

impl Interface {
    /// In the order of `LinkIndex`.
    pub const ALL: [Self; 2] = [Self::Wifi, Self::Cellular];
}

impl From<LinkIndex> for Interface {
    fn from(link: LinkIndex) -> Self {
        Self::ALL[link as usize]
    }
}

#[derive(Clone)]
pub struct WirelessDatagram<T> {
    /// An index into the stations of `WirelessNetwork::new`.
    pub station_index: usize,
    pub interface: Interface,
    pub direction: Direction,
    /// The size of the UDP payload.
    pub byte_count: usize,
    /// It is marked DSCP 0 instead of EF.
    pub is_best_effort: bool,
    pub payload: T,
}

/// Each datagram that was sent counts, in both directions, lost ones too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct WirelessUsage {
    pub wifi: Traffic,
    pub cellular: Traffic,
    /// The busy time of each access point.
    pub airtime_us: Vec<u64>,
}

impl AddAssign for WirelessUsage {
    fn add_assign(&mut self, other: Self) {
        self.wifi += other.wifi;
        self.cellular += other.cellular;
        self.airtime_us.extend(other.airtime_us);
    }
}

struct Station {
    site: usize,
    /// An index into `access_points`, and the station's index in that cell.
    association: Option<(usize, usize)>,
    /// Indexed by `Direction`, like `cellular`.
    wifi: [Link; 2],
    cellular: Option<[Link; 2]>,
    roaming_until: HarnessTime,
}

struct AccessPoint<T> {
    site: usize,
    rank: usize,
    cell: Cell<WirelessDatagram<T>>,
    /// The time of its valid entry in `WirelessNetwork::deadlines`.
    deadline: Option<u64>,
}

/// Before `send_datagram(now, ..)`, call `poll_arrival(now)` until it returns `None`.
pub struct WirelessNetwork<T> {
    conditions: Arc<NetworkConditions>,
    stations: Vec<Station>,
    access_points: Vec<AccessPoint<T>>,
    /// (time, access point index), superseded entries included.
    deadlines: BinaryHeap<Reverse<(u64, usize)>>,
    deliveries: Vec<WirelessDatagram<T>>,
    arrivals: VecDeque<(HarnessTime, WirelessDatagram<T>)>,
    usage: WirelessUsage,
}

impl<T: Clone> WirelessNetwork<T> {
    /// `specs` must have all headsets of each access point that it names.
    pub fn new(
        now: HarnessTime,
        conditions: Arc<NetworkConditions>,
        seed: u64,
        specs: impl IntoIterator<Item = StationSpec>,
    ) -> Self {
        let (mut access_points, mut indexes) = (Vec::new(), BTreeMap::new());
        let create_station = |spec: StationSpec| {
            let StationSpec { headset_index, site, access_point: rank, has_cellular } = spec;
            let association = conditions.access_points.map(|config| {
                let index = *indexes.entry((site, rank)).or_insert_with(|| {
                    let id = (site << 20) + rank;
                    let has_upload =
                        is_in_share(seed, "bulk upload", id, config.bulk_upload_percent);
                    let cell =
                        Cell::new(now.0, config, has_upload, create_rng(seed, "cell", id as u64));
                    access_points.push(AccessPoint { site, rank, cell, deadline: None });
                    access_points.len() - 1
                });
                let is_weak = is_in_share(seed, "weak", headset_index, config.weak_headset_percent);
                let outage_rng = is_weak.then(|| create_rng(seed, "outages", headset_index as u64));
                (index, access_points[index].cell.add_station(headset_index, outage_rng))
            });
            let create_link = |purpose| Link::new(create_rng(seed, purpose, headset_index as u64));
            Station {
                site,
                association,
                wifi: ["uplink", "downlink"].map(create_link),
                cellular: has_cellular
                    .then(|| ["cellular uplink", "cellular downlink"].map(create_link)),
                roaming_until: HarnessTime(0),
            }
        };
        let mut network = Self {
            stations: specs.into_iter().map(create_station).collect(),
            conditions: conditions.clone(),
            access_points,
            deadlines: BinaryHeap::new(),
            deliveries: Vec::new(),
            arrivals: VecDeque::new(),
            usage: WirelessUsage::default(),
        };
        network.set_conditions(now, conditions);
        network
    }

    pub fn has_access_points(&self) -> bool {
        !self.access_points.is_empty()
    }

    pub fn set_conditions(&mut self, now: HarnessTime, conditions: Arc<NetworkConditions>) {
        for index in 0..self.access_points.len() {
            let AccessPoint { site, rank, cell, .. } = &mut self.access_points[index];
            cell.set_flooded(now.0, conditions.is_flooded(*site, *rank));
            self.update_deadline(index);
        }
        self.conditions = conditions;
    }

    /// Drops each Wi-Fi datagram of the station that is sent, or leaves a queue, before `until`.
    pub fn start_roam(&mut self, station_index: usize, until: HarnessTime) {
        self.stations[station_index].roaming_until = until;
    }

    pub fn send_datagram(&mut self, now: HarnessTime, datagram: WirelessDatagram<T>) {
        let WirelessDatagram { direction, byte_count, is_best_effort, .. } = datagram;
        let (station, is_wifi) =
            (&self.stations[datagram.station_index], datagram.interface == Interface::Wifi);
        let traffic = if is_wifi { &mut self.usage.wifi } else { &mut self.usage.cellular };
        *traffic += Traffic { datagram_count: 1, byte_count: byte_count as u64 };
        match station.association.filter(|_| is_wifi && now >= station.roaming_until) {
            Some((index, cell_station_index)) => {
                let datagram =
                    CellDatagram { direction, byte_count, is_best_effort, payload: datagram };
                self.access_points[index].cell.send_datagram(now.0, cell_station_index, datagram);
                self.update_deadline(index);
            }
            None => self.impair_datagram(now, datagram),
        }
    }

    /// Runs the access points until one delivers a datagram, or else to `until`. Returns a datagram
    /// with the time at which it reaches the link's other end, which may be after `until`.
    #[inline]
    pub fn poll_arrival(
        &mut self,
        until: HarnessTime,
    ) -> Option<(HarnessTime, WirelessDatagram<T>)> {
        while self.arrivals.is_empty() {
            let Reverse((time, index)) =
                *self.deadlines.peek().filter(|entry| entry.0.0 <= until.0)?;
            self.deadlines.pop();
            if self.access_points[index].deadline.take_if(|deadline| *deadline == time).is_some() {
                self.run_access_point(index, until.0);
            }
        }
        self.arrivals.pop_front()
    }

    /// Returns the usage since the previous call.
    pub fn take_usage(&mut self) -> WirelessUsage {
        let airtime_us =
            self.access_points.iter_mut().map(|point| point.cell.take_busy_us()).collect();
        WirelessUsage { airtime_us, ..std::mem::take(&mut self.usage) }
    }

    /// Stops at the first delivery, and before another access point's delivery could cause an input.
    fn run_access_point(&mut self, index: usize, until: u64) {
        let until = self.deadlines.peek().map_or(until, |entry| entry.0.0.min(until));
        let mut deliveries = std::mem::take(&mut self.deliveries);
        while let Some(now) =
            self.access_points[index].cell.poll_timeout().filter(|&time| time <= until)
        {
            self.access_points[index].cell.run_event(now, &mut deliveries);
            if !deliveries.is_empty() {
                deliveries
                    .drain(..)
                    .for_each(|datagram| self.impair_datagram(HarnessTime(now), datagram));
                break;
            }
        }
        self.deliveries = deliveries;
        self.update_deadline(index);
    }

    fn update_deadline(&mut self, index: usize) {
        let access_point = &mut self.access_points[index];
        let deadline = access_point.cell.poll_timeout();
        if std::mem::replace(&mut access_point.deadline, deadline) != deadline {
            self.deadlines.extend(deadline.map(|time| Reverse((time, index))));
        }
    }

    /// Applies the loss and delay that the MAC does not repair.
    fn impair_datagram(&mut self, now: HarnessTime, datagram: WirelessDatagram<T>) {
        let station = &mut self.stations[datagram.station_index];
        let (link, profile) = match (datagram.interface, &mut station.cellular) {
            (Interface::Wifi, _) if now >= station.roaming_until => {
                (&mut station.wifi, self.conditions.get_wifi_profile(station.site))
            }
            (Interface::Cellular, Some(link)) => {
                (link, self.conditions.get_cellular_profile(station.site))
            }
            _ => return,
        };
        let arrivals = link[datagram.direction as usize].transmit_packet(now, profile);
        self.arrivals.extend(arrivals.pair_with_copies(datagram));
    }
}
