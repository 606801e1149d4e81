use std::net::{Ipv4Addr, UdpSocket};
use std::time::{Duration, Instant};

use quayvox_cluster::ports::{DEFAULT_PORT_RANGE, PortAllocator};
use quayvox_harness::network::{NetworkConditions, WanQueues};
use quayvox_harness::{Population, Scenario};

use super::*;
use crate::network::NodeAddresses;

/// Worker 0 has the headsets, and worker 1 the relay.
struct Testbed {
    relay: UdpSocket,
    tunnels: [Tunnel; 2],
    /// The device index, `is_best_effort` and the payload of each received downlink datagram.
    downlinks: Vec<(usize, bool, Vec<u8>)>,
}

impl Testbed {
    fn start() -> Self {
        let scenario =
            Scenario::parse(include_str!("../../../../../scenarios/demo.toml"), &[]).unwrap();
        let relay = quayvox_node::udp::bind_client_socket((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let (endpoint, bound) =
            (Population::new(&scenario).get_node_endpoint(0), relay.local_addr().unwrap());
        let environment = Environment {
            clock: HarnessClock::new(),
            addresses: Arc::new(AddressTable::new(vec![NodeAddresses {
                endpoint,
                advertised: bound,
                bound,
            }])),
            conditions: Arc::new(NetworkConditions::new(&scenario)),
            wan_queues: WanQueues::new(scenario.cluster.sites),
            seed: 0,
            tunnel_layout: None,
        };
        let mut ports = PortAllocator::new(bound.ip(), DEFAULT_PORT_RANGE);
        let addresses = [(); 2].map(|()| {
            [(); TUNNEL_ADDRESS_COUNT].map(|()| ports.allocate_address().unwrap()).to_vec()
        });
        let tunnels = [0, 1].map(|worker_index| {
            let layout =
                TunnelLayout { worker_index, addresses: addresses.to_vec(), node_workers: vec![1] };
            Tunnel::bind(&environment, Arc::new(layout), 0, 1).unwrap()
        });
        Self { relay, tunnels, downlinks: Vec::new() }
    }

    fn exchange_until<T>(&mut self, poll_result: impl Fn(&mut Self) -> Option<T>) -> T {
        let deadline = Instant::now() + Duration::from_secs(30);
        while Instant::now() < deadline {
            for tunnel in &mut self.tunnels {
                let record_downlink = |index, _, _, is_best_effort, payload: &[u8]| {
                    self.downlinks.push((index, is_best_effort, payload.into()))
                };
                tunnel.exchange_packets(&mut TimerStats::default(), record_downlink).unwrap();
            }
            if let Some(result) = poll_result(self) {
                return result;
            }
        }
        panic!("no datagram arrived within 30 s");
    }

    /// Rebinds the device, and returns the source of its next datagram at the relay.
    fn connect_device(&mut self, device_index: usize) -> SocketAddr {
        let destination = self.relay.local_addr().unwrap();
        self.tunnels[0].rebind_device(device_index);
        assert!(self.tunnels[0].try_send_uplink(
            HarnessTime(0),
            device_index,
            destination,
            b"uplink"
        ));
        let (length, source) =
            self.exchange_until(|testbed| testbed.relay.recv_from(&mut [0; 64]).ok());
        assert_eq!(length, b"uplink".len());
        source
    }
}

#[test]
fn each_headset_socket_has_its_own_address_at_the_relay() {
    let mut testbed = Testbed::start();
    let sources = [0, 1, 0].map(|device_index| testbed.connect_device(device_index));
    for (payload, source) in (0..).zip(sources) {
        quayvox_node::udp::send_datagram(&testbed.relay, source, &[payload], payload == 2).unwrap();
    }
    testbed.exchange_until(|testbed| (testbed.downlinks.len() >= 2).then_some(()));
    assert_eq!(testbed.downlinks, [(1, false, vec![1]), (0, true, vec![2])]);
}

#[test]
fn an_uplink_datagram_waits_at_the_gateway_until_its_link_delay_ends() {
    let mut testbed = Testbed::start();
    let (clock, destination) =
        (testbed.tunnels[0].clock.clone(), testbed.relay.local_addr().unwrap());
    let relay_time = clock.get_time() + Duration::from_millis(100);
    testbed.tunnels[0].rebind_device(0);
    assert!(testbed.tunnels[0].try_send_uplink(relay_time, 0, destination, b"uplink"));
    testbed.exchange_until(|testbed| testbed.relay.recv_from(&mut [0; 64]).ok());
    assert!(clock.get_time() >= relay_time);
}
