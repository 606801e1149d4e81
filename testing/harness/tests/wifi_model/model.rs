//! The 802.11 model as a `Medium`.

use std::sync::Arc;

use quayvox_harness::network::{
    Interface, NetworkConditions, StationSpec, WirelessDatagram, WirelessNetwork,
};
use quayvox_harness::{HarnessTime, Scenario};

use crate::traffic::{Datagram, Medium};

pub type Model = WirelessNetwork<usize>;

pub fn create_conditions(keys: &str) -> Arc<NetworkConditions> {
    let mut overrides =
        Vec::from_iter(keys.split_whitespace().map(|key| format!("network.access_points.{key}")));
    overrides.push("network.wifi={}".into());
    let text = include_str!("../../../../scenarios/cell-crews.toml");
    Arc::new(NetworkConditions::new(&Scenario::parse(text, &overrides).unwrap()))
}

pub fn create_model(keys: &str, headset_count: usize) -> Model {
    let create_station = |headset_index| StationSpec {
        headset_index,
        site: 0,
        access_point: 0,
        has_cellular: false,
    };
    Model::new(HarnessTime(0), create_conditions(keys), 1, (0..headset_count).map(create_station))
}

impl Medium for Model {
    fn send_datagram(&mut self, now: u64, payload: usize, datagram: Datagram) {
        let Datagram { station: station_index, direction, byte_count, is_best_effort } = datagram;
        let interface = Interface::Wifi;
        Model::send_datagram(
            self,
            HarnessTime(now),
            WirelessDatagram {
                station_index,
                interface,
                direction,
                byte_count,
                is_best_effort,
                payload,
            },
        );
    }

    fn poll_delivery(&mut self, until: u64) -> Option<(u64, usize)> {
        self.poll_arrival(HarnessTime(until)).map(|(time, datagram)| (time.0, datagram.payload))
    }
}
