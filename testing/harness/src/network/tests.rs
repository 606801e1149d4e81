use std::sync::Arc;

use super::*;
use crate::random::create_rng;
use crate::scenario::tests::load_scenario;
use crate::scenario::{LinkConfig, LinkKind, LinkOverride, PeerClass, Scenario};
use crate::time::HarnessTime;

const PACKET_COUNT: u64 = 1_000_000;

/// Sends one packet per millisecond, and returns each packet's delays in milliseconds.
fn transmit_packets(config: LinkConfig) -> Vec<Vec<f64>> {
    let (mut link, profile) = (Link::new(create_rng(1, "test", 0)), LinkProfile::new(config));
    let transmit = |now| {
        link.transmit_packet(now, &profile).map(|time| (time.0 - now.0) as f64 / 1e3).collect()
    };
    (0..PACKET_COUNT).map(|index| HarnessTime(index * 1000)).map(transmit).collect()
}

fn compute_percent(packets: &[Vec<f64>], predicate: impl Fn(&[f64]) -> bool) -> f64 {
    100.0 * packets.iter().filter(|delays| predicate(delays)).count() as f64 / packets.len() as f64
}

#[track_caller]
fn assert_within_tenth(actual: f64, expected: f64) {
    assert!((actual / expected - 1.0).abs() < 0.1, "expected {expected}, got {actual}");
}

#[test]
fn injects_independent_loss_delay_and_duplicates() {
    let packets = transmit_packets(LinkConfig {
        late_percent: 0.0,
        ..load_scenario("peak", &[]).network.wifi
    });
    assert_within_tenth(compute_percent(&packets, <[f64]>::is_empty), 5.0);
    assert_within_tenth(compute_percent(&packets, |delays| delays.len() == 2), 0.095);
    let mut delays = packets.concat();
    delays.sort_by(f64::total_cmp);
    assert_within_tenth(delays[delays.len() / 2], 2.0);
    assert_within_tenth(delays[delays.len() * 99 / 100], 8.0);
}

#[test]
fn delays_late_packets_within_range() {
    let packets = transmit_packets(LinkConfig {
        late_percent: 1.0,
        late_extra_ms: [20.0, 60.0],
        ..Default::default()
    });
    assert_within_tenth(compute_percent(&packets, |delays| delays[0] > 0.0), 1.0);
    assert_within_tenth(compute_percent(&packets, |delays| (20.0..40.0).contains(&delays[0])), 0.5);
}

#[test]
fn injects_outages_of_mean_length() {
    let packets = transmit_packets(load_scenario("bursty-wifi", &[]).network.wifi);
    let outage_count =
        packets.windows(2).filter(|pair| !pair[0].is_empty() && pair[1].is_empty()).count();
    let loss_percent = compute_percent(&packets, <[f64]>::is_empty);
    assert_within_tenth(loss_percent, 5.0);
    assert_within_tenth(loss_percent / 100.0 * PACKET_COUNT as f64 / outage_count as f64, 40.0);
}

#[test]
fn drops_and_counts_packets_during_roam() {
    let mut network = create_wireless_network(&load_scenario("demo", &["network.wifi={}"]));
    network.start_roam(0, HarnessTime(80));
    for (time, direction, expected) in [
        (79, Direction::Uplink, false),
        (79, Direction::Downlink, false),
        (80, Direction::Downlink, true),
    ] {
        let datagram = WirelessDatagram {
            station_index: 0,
            interface: Interface::Wifi,
            direction,
            byte_count: 10,
            is_best_effort: false,
            payload: (),
        };
        network.send_datagram(HarnessTime(time), datagram);
        assert_eq!(network.poll_arrival(HarnessTime(time)).is_some(), expected);
    }
    assert_eq!(network.take_usage().wifi.byte_count, 30);
}

#[test]
fn overrides_only_given_keys_at_given_site() {
    let scenario = load_scenario("peak", &[]);
    let keys = LinkOverride { loss_percent: Some(30.0), ..Default::default() };
    let fault = NetworkFault::Override { link: LinkKind::Wan, site: Some(1), keys };
    let conditions = NetworkConditions::with_faults(&scenario, vec![fault]);
    let get_config = |source, destination| {
        conditions.get_wan_profile(source, destination).map(|profile| profile.config)
    };
    let expected = Some(LinkConfig { loss_percent: 30.0, ..scenario.network.wan });
    assert_eq!([get_config(0, 1), get_config(1, 2)], [expected; 2]);
    assert_eq!([get_config(0, 2), get_config(1, 1)], [Some(scenario.network.wan), None]);
    assert_eq!(conditions.get_wifi_profile(1).config, scenario.network.wifi);
}

#[test]
fn blocks_packets_of_partitions_and_isolations() {
    let faults = vec![
        NetworkFault::Partition { site: 1, one_way: true },
        NetworkFault::Partition { site: 2, one_way: false },
        NetworkFault::Isolation { node_index: 7, from: PeerClass::Headsets },
    ];
    let conditions = NetworkConditions::with_faults(&load_scenario("peak", &[]), faults);
    let control = [0, 1, 2].map(|site| Endpoint { site, kind: EndpointKind::Control });
    let relays =
        [7, 8].map(|node_index| Endpoint { site: 0, kind: EndpointKind::Relay { node_index } });
    let headset = Endpoint { site: 0, kind: EndpointKind::Headset { user_index: 0 } };
    for (first, second, expected) in [
        (control[1], control[0], [true, false]),
        (control[2], control[0], [true, true]),
        (control[2], control[2], [false, false]),
        (relays[0], headset, [true, true]),
        (relays[0], control[0], [false, false]),
        (relays[1], headset, [false, false]),
    ] {
        let actual = [conditions.is_blocked(first, second), conditions.is_blocked(second, first)];
        assert_eq!(actual, expected, "{first:?} and {second:?}");
    }
}

#[test]
fn blocks_only_the_cut_line_and_the_other_half() {
    let faults =
        vec![NetworkFault::PairPartition { sites: [1, 2] }, NetworkFault::Split { site: 0 }];
    let conditions = NetworkConditions::with_faults(&load_scenario("peak", &[]), faults);
    let build_relay =
        |site, node_index| Endpoint { site, kind: EndpointKind::Relay { node_index } };
    let headset = Endpoint { site: 0, kind: EndpointKind::Headset { user_index: 0 } };
    for (first, second, expected) in [
        (build_relay(1, 7), build_relay(2, 9), true),
        (build_relay(1, 7), build_relay(1, 8), false),
        (build_relay(1, 7), build_relay(0, 6), false),
        (build_relay(0, 5), build_relay(0, 6), true),
        (build_relay(0, 5), headset, true),
        (build_relay(0, 6), headset, false),
        (build_relay(0, 5), Endpoint { site: 0, kind: EndpointKind::Control }, false),
    ] {
        let actual = [conditions.is_blocked(first, second), conditions.is_blocked(second, first)];
        assert_eq!(actual, [expected; 2], "{first:?} and {second:?}");
    }
}

#[test]
fn shares_wan_capacity_between_threads_through_one_tail_drop_queue() {
    let scenario = load_scenario("demo", &["network.wan={capacity_mbit_s=1}"]);
    let (conditions, queues) = (Arc::new(NetworkConditions::new(&scenario)), WanQueues::new(2));
    let mut networks =
        [1, 2].map(|seed| WiredNetwork::new(conditions.clone(), queues.clone(), seed));
    let [first, second] = [0, 1].map(|site| Endpoint { site, kind: EndpointKind::Control });
    // With its headers, each packet takes 1 ms.
    let arrivals = (0..200)
        .flat_map(|index| networks[index % 2].transmit_packet(HarnessTime(0), first, second, 97));
    assert!(arrivals.eq((1..=101).map(|millis| HarnessTime(1000 * millis))));
    assert!(networks[0].transmit_packet(HarnessTime(0), second, first, 97).eq([HarnessTime(1000)]));
}

fn create_wireless_network(scenario: &Scenario) -> WirelessNetwork<()> {
    let stations = (0..2).map(|index| StationSpec {
        headset_index: index,
        site: 0,
        access_point: index,
        has_cellular: index == 0,
    });
    WirelessNetwork::new(HarnessTime(0), NetworkConditions::new(scenario).into(), 1, stations)
}

#[test]
fn keeps_cellular_link_during_roam() {
    let mut network =
        create_wireless_network(&load_scenario("demo", &["network.cellular={delay_median_ms=7}"]));
    for (station_index, interface, expected) in [
        (0, Interface::Wifi, None),
        (0, Interface::Cellular, Some(7000)),
        (1, Interface::Cellular, None),
    ] {
        network.start_roam(station_index, HarnessTime(1));
        let datagram = WirelessDatagram {
            station_index,
            interface,
            direction: Direction::Uplink,
            byte_count: 10,
            is_best_effort: false,
            payload: (),
        };
        network.send_datagram(HarnessTime(0), datagram);
        assert_eq!(network.poll_arrival(HarnessTime::NEVER).map(|(time, _)| time.0), expected);
    }
    let usage = network.take_usage();
    assert_eq!([usage.wifi.datagram_count, usage.cellular.datagram_count], [1, 2]);
}

#[test]
fn floods_only_fullest_access_points() {
    let scenario = load_scenario("cell-flood", &[]);
    let mut network = create_wireless_network(&scenario);
    let faults = vec![NetworkFault::Flood { site: 0, count: 1 }];
    network
        .set_conditions(HarnessTime(0), NetworkConditions::with_faults(&scenario, faults).into());
    assert!(network.poll_arrival(HarnessTime(1_000_000)).is_none());
    assert!(matches!(network.take_usage().airtime_us[..], [900_000..1_001_000, 0]));
}
