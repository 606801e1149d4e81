use std::time::Instant;

use jiff::Timestamp;
use quayvox_api::types::{NodeHealth, ProblemKind as Kind};
use quayvox_control::AlertRecord;
use quayvox_protocol::access::{Alert, AlertId, ListenerStatistics};
use quayvox_protocol::distribution::{
    KernelLimit, RelayHealth, RelayReport, RelayToControl, SessionReport, SessionReports,
};
use quayvox_routing::operation::{AddChannel, AddNode, SetNodeRoom, UpdateSite};
use quayvox_routing::{Change, Lineage, NodeId, Operation, Snapshot};

use super::NodeState;

/// Relays 1 and 2 are at North, and 3 and 4 at South. All are healthy.
fn create_state() -> NodeState {
    let relays = ["North", "North", "South", "South"].into_iter().zip(1..).map(|(site, index)| {
        let (name, address) = (format!("relay-{index}"), format!("192.0.2.{index}:7400"));
        AddNode { name, site: site.into(), address, ..AddNode::default() }.into()
    });
    let change = ["North", "South"].map(Operation::add_site).into_iter().chain(relays).collect();
    let mut state = NodeState { accepts_requests: true, ..NodeState::default() };
    state.replicated.snapshot = Snapshot::new(Lineage(1)).apply_change(&change).unwrap().snapshot;
    for relay in 1..=4 {
        let report = RelayReport { is_current: true, worker_count: 1, ..RelayReport::default() };
        send_message(&mut state, relay, RelayToControl::Status(report));
        send_health(&mut state, relay, |health| health.has_reachable_headsets = true);
    }
    assert_problems(&state, &[]);
    state
}

fn send_message(state: &mut NodeState, relay: u32, message: RelayToControl) {
    state.soft.handle_message(Instant::now(), Timestamp::now(), NodeId(relay), message);
}

fn send_health(state: &mut NodeState, relay: u32, set_fields: impl Fn(&mut RelayHealth)) {
    let mut health = RelayHealth::default();
    set_fields(&mut health);
    send_message(state, relay, RelayToControl::Health(health.into()));
}

#[track_caller]
fn assert_problems(state: &NodeState, expected: &[(Kind, &str)]) {
    let problems = state.build_status().problems;
    let actual: Vec<_> = problems.iter().map(|problem| (problem.kind, &*problem.subject)).collect();
    assert_eq!(actual, expected);
}

#[test]
fn unreachable_relays_remove_redundancy_and_then_the_site() {
    let mut state = create_state();
    state.soft.mark_unreachable(NodeId(1));
    // The trunk to a stopped relay is not a second problem.
    send_health(&mut state, 2, |health| health.unreachable_site_relays = vec![1]);
    assert_problems(&state, &[(Kind::NodeUnreachable, "relay-1"), (Kind::NoRedundancy, "North")]);
    state.soft.mark_unreachable(NodeId(2));
    assert_eq!(state.build_status().problems[0].kind, Kind::SiteUnreachable);
}

#[test]
fn a_site_needs_two_rooms_and_the_capacity_to_lose_either() {
    let mut state = create_state();
    let set_room = |state: &mut NodeState, node: &str, room: &str| {
        let change = Operation::from(SetNodeRoom { node: node.into(), room: room.into() }).into();
        state.replicated.snapshot = state.snapshot.apply_change(&change).unwrap().snapshot;
    };
    set_room(&mut state, "relay-1", "Gate house");
    set_room(&mut state, "relay-2", "gate House ");
    assert_problems(&state, &[(Kind::SingleRoom, "North")]);
    set_room(&mut state, "relay-2", "Workshop");
    for (busy_percent, expected) in [(40, &[][..]), (41, &[(Kind::RoomCapacity, "North")])] {
        send_load(&mut state, 1, 1, busy_percent);
        send_load(&mut state, 2, 4, busy_percent);
        assert_problems(&state, expected);
    }
}

fn send_load(state: &mut NodeState, relay: u32, worker_count: u32, busy_percent: u32) {
    let report = RelayReport { is_current: true, worker_count, busy_percent, ..Default::default() };
    send_message(state, relay, RelayToControl::Status(report));
}

#[test]
fn a_site_without_rooms_needs_the_capacity_to_lose_a_relay() {
    let mut state = create_state();
    send_load(&mut state, 3, 1, 90);
    assert_problems(&state, &[(Kind::RoomCapacity, "South")]);
}

/// Gives North eight relays of one worker each, in `room_count` rooms.
fn create_large_site(room_count: u32) -> NodeState {
    let mut state = create_state();
    let relays = (5..=10).map(|index| {
        let (name, address) = (format!("relay-{index}"), format!("192.0.2.{index}:7400"));
        Operation::from(AddNode { name, site: "North".into(), address, ..AddNode::default() })
    });
    let rooms = [1, 2, 5, 6, 7, 8, 9, 10].into_iter().filter(|_| room_count > 0).map(|index| {
        let (node, room) = (format!("relay-{index}"), format!("room-{}", index % room_count));
        SetNodeRoom { node, room }.into()
    });
    let change = relays.chain(rooms).collect();
    state.replicated.snapshot = state.snapshot.apply_change(&change).unwrap().snapshot;
    state
}

/// Reports each (time_s, busy_percent) for North, and returns its number of active relays after each.
fn size_large_site(mut state: NodeState, samples: &[(u64, u32)]) -> Vec<usize> {
    let (mut sizer, start) = (crate::site_sizing::SiteSizer::default(), Instant::now());
    let site = state.snapshot.topology.find_site("North").unwrap().id;
    let apply_sample = |&(time_s, busy_percent): &(u64, u32)| {
        for relay in [1, 2, 5, 6, 7, 8, 9, 10] {
            send_load(&mut state, relay, 1, busy_percent * u32::from(relay == 1));
        }
        let now = start + std::time::Duration::from_secs(time_s);
        for operation in sizer.poll_operations(now, &state) {
            let change = Operation::from(operation).into();
            state.replicated.snapshot = state.snapshot.apply_change(&change).unwrap().snapshot;
        }
        state.snapshot.topology.partition_relays(site).0.len()
    };
    samples.iter().map(apply_sample).collect()
}

#[test]
fn spares_become_active_before_the_loss_of_a_room_would_saturate_a_site() {
    let samples = [(0, 80), (1, 160), (40, 160), (80, 161), (81, 400), (120, 2000)];
    assert_eq!(size_large_site(create_large_site(0), &samples), [3, 3, 3, 4, 4, 8]);
    assert_eq!(size_large_site(create_large_site(2), &samples[..4]), [3, 4, 4, 6]);
}

#[test]
fn a_relay_becomes_a_spare_after_a_day_in_which_no_shift_needed_it() {
    const DAY_S: u64 = 24 * 3600;
    let samples =
        [(0, 400), (1, 400), (60, 400), (DAY_S + 1, 10), (DAY_S + 9, 200), (2 * DAY_S + 1, 10)];
    assert_eq!(size_large_site(create_large_site(0), &samples), [6, 6, 6, 6, 6, 4]);
}

#[test]
fn a_period_without_reports_restarts_the_day_before_a_relay_becomes_a_spare() {
    let mut state = create_large_site(0);
    let change = Operation::from(quayvox_routing::operation::SizeSite {
        site: "North".into(),
        relay_count: 6,
    })
    .into();
    state.replicated.snapshot = state.snapshot.apply_change(&change).unwrap().snapshot;
    [1, 2, 5, 6, 7, 8, 9, 10].into_iter().for_each(|relay| send_load(&mut state, relay, 1, 1));
    let (mut sizer, start) = (crate::site_sizing::SiteSizer::default(), Instant::now());
    // A report with no worker_count has no load.
    let counts = [(0, 1), (12, 0), (25, 1), (37, 1)].map(|(hour, worker_count)| {
        send_load(&mut state, 1, worker_count, 1);
        sizer.poll_operations(start + std::time::Duration::from_secs(hour * 3600), &state).len()
    });
    assert_eq!(counts, [0, 0, 0, 1]);
}

#[test]
fn silent_relays_activate_no_spare() {
    let state = create_large_site(0);
    let mut sizer = crate::site_sizing::SiteSizer::default();
    assert_eq!(sizer.poll_operations(Instant::now(), &state), []);
}

#[test]
fn a_fixed_number_of_active_relays_ignores_the_load() {
    let mut state = create_large_site(0);
    let change = Operation::from(UpdateSite { site: "North".into(), active_relays: 4 }).into();
    state.replicated.snapshot = state.snapshot.apply_change(&change).unwrap().snapshot;
    assert_eq!(size_large_site(state, &[(0, 2000)]), [4]);
}

#[test]
fn lost_headsets_are_critical_once_no_relay_of_the_site_has_any() {
    let mut state = create_state();
    send_health(&mut state, 1, |health| health.lost_headset_count = 1);
    assert_problems(&state, &[]);
    send_health(&mut state, 1, |health| health.lost_headset_count = 40);
    assert_problems(&state, &[(Kind::RelayLostHeadsets, "relay-1")]);
    send_health(&mut state, 2, |health| health.lost_headset_count = 40);
    assert_problems(&state, &[(Kind::HeadsetsUnreachable, "North")]);
}

#[test]
fn missing_trunks_and_failing_disks_degrade_a_relay() {
    let mut state = create_state();
    let south = state.snapshot.topology.nodes[&NodeId(3)].site.0;
    send_health(&mut state, 1, |health| health.unreachable_sites = vec![south]);
    assert_problems(&state, &[(Kind::TrunkDown, "relay-1")]);
    send_health(&mut state, 2, |health| health.unreachable_sites = vec![south]);
    send_health(&mut state, 3, |health| health.is_disk_failing = true);
    assert_problems(&state, &[(Kind::SitesDisconnected, "North"), (Kind::DiskFailing, "relay-3")]);
    let nodes = state.build_status().nodes;
    let degraded = nodes.iter().map(|node| node.health == NodeHealth::Degraded);
    assert_eq!(Vec::from_iter(degraded), [true, true, true, false]);
}

#[test]
fn late_wake_ups_and_overload_are_problems() {
    let mut state = create_state();
    send_health(&mut state, 1, |health| health.wakes_late = true);
    send_health(&mut state, 3, |health| (health.wakes_late, health.is_overloaded) = (true, true));
    assert_problems(
        &state,
        &[(Kind::RelayOverloaded, "relay-3"), (Kind::RelayWakesLate, "relay-1")],
    );
}

#[test]
fn the_kernel_limits_of_a_relay_are_one_problem_that_names_their_settings() {
    let mut state = create_state();
    let limits = [KernelLimit::NeighbourTable, KernelLimit::SocketBufferSize];
    send_health(&mut state, 1, |health| health.kernel_limits = limits.map(Into::into).into());
    assert_problems(&state, &[(Kind::KernelLimit, "relay-1")]);
    let message = &state.build_status().problems[0].message;
    assert!(message.contains("gc_thresh3") && message.contains("rmem_max"), "{message}");
}

#[test]
fn full_and_bypassed_lines_are_named() {
    let mut state = create_state();
    let [north, south] = [1, 3].map(|relay| state.snapshot.topology.nodes[&NodeId(relay)].site.0);
    send_health(&mut state, 1, |health| health.limited_sites = vec![south]);
    send_health(&mut state, 2, |health| health.full_sites = vec![south]);
    send_health(&mut state, 3, |health| health.limited_sites = vec![north]);
    send_health(&mut state, 4, |health| health.bypassed_relays = vec![1]);
    assert_problems(
        &state,
        &[(Kind::LineFull, "North"), (Kind::LineBypassed, "South"), (Kind::LineLimited, "South")],
    );
    assert_eq!(
        state.build_status().problems[1].message,
        "The line from South to North is cut: speech takes a detour."
    );
}

#[test]
fn late_speech_is_a_problem() {
    let mut state = create_state();
    let north = state.snapshot.topology.nodes[&NodeId(1)].site;
    let statistics = ListenerStatistics {
        played_frame_count: 900,
        concealed_frame_count: 100,
        ..Default::default()
    };
    state.soft.quality.add_statistics(Timestamp::now(), north, &statistics);
    assert_problems(&state, &[(Kind::LateSpeech, "North")]);
}

#[test]
fn safety_critical_channel_is_unsupervised_past_32_online_headsets() {
    let mut state = create_state();
    let channel = AddChannel { name: "Lift".into(), safety_critical: true, ..Default::default() };
    let operations = [
        channel.into(),
        Operation::add_user("Anna"),
        Operation::join_channel("Anna", "Lift", false),
    ];
    let change = operations.into_iter().collect();
    state.replicated.snapshot = state.snapshot.apply_change(&change).unwrap().snapshot;
    for (headset_count, expected) in [(32, &[][..]), (33, &[(Kind::Unsupervised, "Lift")])] {
        let report =
            SessionReport { user: 1, is_attached: true, is_reachable: true, ..Default::default() };
        for relay in [1, 2] {
            let sessions = (0..headset_count).map(|headset| SessionReport { headset, ..report });
            let reports =
                SessionReports { is_complete: true, sessions: sessions.collect(), stored: None };
            send_message(&mut state, relay, RelayToControl::Sessions(reports));
        }
        assert_problems(&state, expected);
    }
}

#[test]
fn stalled_node_is_degraded_and_a_problem() {
    let mut state = create_state();
    state.status.stalled_nodes = vec![NodeId(1)];
    assert_problems(&state, &[(Kind::NodeStalled, "relay-1")]);
    assert_eq!(state.build_status().nodes[0].health, NodeHealth::Degraded);
}

#[test]
fn an_emergency_is_a_problem_if_no_recipient_is_online_or_none_acknowledges_it() {
    let mut state = create_state();
    let operations = serde_json::json!([
        {"op": "add_channel", "name": "Gang"},
        {"op": "add_user", "name": "Anna", "site": "North"},
        {"op": "add_user", "name": "Ben", "site": "North"},
        {"op": "add_user", "name": "Nora", "site": "North", "dispatcher": true},
        {"op": "add_user", "name": "Sven", "site": "South", "dispatcher": true},
        {"op": "join", "user": "Anna", "channel": "Gang"},
        {"op": "join", "user": "Ben", "channel": "Gang"},
    ]);
    let change = Change { operations: serde_json::from_value(operations).unwrap() };
    state.replicated.snapshot = state.snapshot.apply_change(&change).unwrap().snapshot;
    let site = state.snapshot.topology.nodes[&NodeId(1)].site.0;
    let find_id = |state: &NodeState, name| state.snapshot.find_user(name).unwrap().id.0;
    let id = AlertId { user: find_id(&state, "Anna"), nonce: 1 };
    for (online_name, age_ms, acknowledged_by, expected) in [
        ("Sven", 0, None, &[(Kind::EmergencyUnheard, "North")][..]),
        ("Ben", 0, None, &[]),
        ("Nora", 0, None, &[]),
        ("Nora", 31_000, None, &[(Kind::EmergencyUnacknowledged, "North")]),
        ("Sven", 31_000, Some("Nora".into()), &[]),
    ] {
        let alert = Alert { id, site, age_ms, acknowledged_by, ..Alert::default() };
        let is_open = alert.is_open();
        let record = AlertRecord::new(state.clock.get_time().as_millisecond(), alert);
        state.replicated.alerts = [record].iter().collect();
        let report =
            SessionReport { site, is_attached: true, is_reachable: true, ..Default::default() };
        let sessions = ["Anna", online_name]
            .map(|name| SessionReport { user: find_id(&state, name), ..report });
        let reports = SessionReports { is_complete: true, sessions: sessions.into(), stored: None };
        send_message(&mut state, 1, RelayToControl::Sessions(reports));
        assert_problems(&state, expected);
        assert_eq!(state.list_alerts()[0].provisional, is_open);
    }
}

#[test]
fn the_status_has_the_software_version_of_each_reachable_node_that_reports_one() {
    let mut state = create_state();
    let version = Some(quayvox_protocol::access::SoftwareVersion::CURRENT);
    for relay in [1, 2] {
        send_health(&mut state, relay, |health| health.software_version = version);
    }
    state.soft.mark_unreachable(NodeId(2));
    let nodes = state.build_status().nodes;
    let versions = Vec::from_iter(nodes.iter().map(|node| node.software_version.as_deref()));
    assert_eq!(versions, [Some(env!("CARGO_PKG_VERSION")), None, None, None]);
}
