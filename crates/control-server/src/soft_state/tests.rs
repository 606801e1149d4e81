use std::time::Duration;

use quayvox_protocol::access::{AccessPoint, Alert, AlertId, ListenerStatistics};
use quayvox_protocol::distribution::SessionReports;
use quayvox_routing::operation::{AddHeadset, AddNode};
use quayvox_routing::{Lineage, Operation, Snapshot};

use super::*;
use crate::state::NodeState;

const ANNA: UserId = UserId(1);

/// One site with three relays. Anna's headset is at version 1 on relays 1 and 2; version 2 mutes her.
struct Fixture {
    state: NodeState,
    wall_time: Timestamp,
}

fn build_report(applied_version: u64) -> SessionReport {
    let applied = Some(Revision::new(1, applied_version).into());
    SessionReport {
        user: 1,
        headset: 7,
        is_attached: true,
        is_reachable: true,
        applied,
        ..Default::default()
    }
}

impl Fixture {
    fn new() -> Self {
        let add_relay = |index| AddNode {
            name: format!("relay-{index}"),
            site: "North".into(),
            address: format!("192.0.2.{index}:7400"),
            ..AddNode::default()
        };
        let headset = AddHeadset { user: "Anna".into(), headset: 7 };
        let operations =
            [Operation::add_site("North"), Operation::add_user("Anna"), headset.into()];
        let change =
            operations.into_iter().chain((1..=3).map(|index| add_relay(index).into())).collect();
        let before_mute = Snapshot::new(Lineage(1)).apply_change(&change).unwrap().snapshot;
        let mut state = NodeState::default();
        state.replicated.snapshot =
            before_mute.apply_change(&Operation::mute_user("Anna").into()).unwrap().snapshot;
        let mut fixture = Self { state, wall_time: Timestamp::UNIX_EPOCH };
        (1..=3).for_each(|relay| {
            fixture.send_message(relay, RelayToControl::Status(RelayReport::default()))
        });
        (1..=2).for_each(|relay| fixture.send_report(relay, build_report(1)));
        fixture
    }

    fn send_message(&mut self, relay: u32, message: RelayToControl) {
        self.state.soft.handle_message(Instant::now(), self.wall_time, NodeId(relay), message);
    }

    fn send_report(&mut self, relay: u32, report: SessionReport) {
        let reports = SessionReports { is_complete: false, sessions: vec![report], stored: None };
        self.send_message(relay, RelayToControl::Sessions(reports));
    }

    fn send_statistics(&mut self, relay: u32, played_frame_count: u32, concealed_frame_count: u32) {
        let statistics = Some(ListenerStatistics {
            played_frame_count,
            concealed_frame_count,
            ..Default::default()
        });
        self.send_report(relay, SessionReport { statistics, ..build_report(1) });
    }
}

#[test]
fn presence_flags_follow_device_faults() {
    let mut fixture = Fixture::new();
    for (is_microphone_lost, is_earpiece_lost, expected) in
        [(true, false, 2), (false, true, 4), (false, false, 0)]
    {
        let device_faults =
            Some(DeviceFaults { is_microphone_lost, is_earpiece_lost, ..Default::default() });
        fixture.send_report(2, SessionReport { device_faults, ..build_report(1) });
        assert_eq!(fixture.state.soft.collect_presence()[0].2, expected);
    }
}

#[test]
fn changed_users_follow_reports_and_the_reachability_of_relays() {
    let mut fixture = Fixture::new();
    let mut apply_edit = |edit: fn(&mut Fixture)| {
        let previous = fixture.state.soft.clone();
        edit(&mut fixture);
        let soft = &fixture.state.soft;
        (soft.collect_changed_users(&previous).contains(&ANNA), soft.find_presence(ANNA).is_some())
    };
    assert_eq!(apply_edit(|fixture| fixture.send_report(1, build_report(2))), (false, true));
    assert_eq!(apply_edit(|fixture| fixture.send_statistics(1, 90, 10)), (true, true));
    assert_eq!(apply_edit(|fixture| fixture.state.soft.mark_unreachable(NodeId(3))), (false, true));
    assert_eq!(apply_edit(|fixture| fixture.state.soft.mark_unreachable(NodeId(1))), (true, true));
    assert_eq!(apply_edit(|fixture| fixture.state.soft.mark_unreachable(NodeId(2))), (true, false));
    let restore_relay = |fixture: &mut Fixture| {
        fixture.send_message(2, RelayToControl::Status(RelayReport::default()))
    };
    assert_eq!(apply_edit(restore_relay), (true, true));
}

#[test]
fn an_open_alert_keeps_the_last_access_point_of_a_lost_sender() {
    let mut fixture = Fixture::new();
    let site = *fixture.state.snapshot.topology.sites.keys().next().unwrap();
    let alert = Alert { id: AlertId { user: ANNA.0, nonce: 1 }, site: site.0, ..Alert::default() };
    let access_point = Some(AccessPoint { bssid: 0x2a, signal_dbm: None });
    let statistics = Some(ListenerStatistics { access_point, ..Default::default() });
    let report = SessionReport { site: site.0, ..build_report(1) };
    fixture.send_report(1, SessionReport { statistics, ..report });
    for relay in 1..=2 {
        fixture.send_report(relay, SessionReport { is_attached: false, ..report });
    }
    let state = &mut fixture.state;
    assert_eq!(state.describe_alert_place(&alert), "North, access point 00:00:00:00:00:2a");
    let place =
        quayvox_control::Place { bssid: 0x2a, name: "Berth 3".into(), site: "North".into() };
    state.replicated.places = [place].into_iter().collect();
    assert_eq!(state.describe_alert_place(&alert), "North, Berth 3");
    assert_eq!(state.describe_alert_place(&alert.into_acknowledged("Dora")), "North");
}

#[test]
fn statistics_set_link_quality_and_bounded_history() {
    let mut fixture = Fixture::new();
    let collect_percentages = |fixture: &Fixture, window_s| {
        let samples =
            fixture.state.soft.quality.collect_samples(SiteId(0), fixture.wall_time, window_s);
        Vec::from_iter(samples.iter().map(|sample| sample.on_time_percent))
    };
    fixture.send_statistics(1, 90, 10);
    assert_eq!(fixture.state.soft.collect_presence(), [PresenceRow(ANNA, SiteId(0), 1, None)]);
    fixture.wall_time += Duration::from_secs(10);
    fixture.send_statistics(2, 300, 0);
    assert!(!fixture.state.soft.has_poor_link(ANNA));
    assert_eq!(collect_percentages(&fixture, 3600), [90.0, 100.0]);
    assert_eq!(collect_percentages(&fixture, 7200), [97.5]);
    fixture.wall_time += Duration::from_hours(13);
    fixture.send_statistics(2, 1, 1);
    assert_eq!(collect_percentages(&fixture, 2 * HISTORY_DURATION_S), [50.0]);
}

#[test]
fn ranks_access_points_and_separates_congestion_from_loss() {
    let mut fixture = Fixture::new();
    for (bssid, missed_count, congested_percent, loss_percent) in [
        (1, 600, 0.0, 0.0),
        (2, 1, f32::NAN, 0.0),
        (3, 0, 40.0, 0.0),
        (4, 900, 0.0, 12.0),
        (4, 100, 0.0, 8.0),
    ] {
        fixture.wall_time += Duration::from_secs(if bssid == 2 { 3600 } else { 1 });
        let statistics = Some(ListenerStatistics {
            played_frame_count: 10_000 - missed_count,
            missed_frame_count: Some(missed_count),
            congested_percent,
            uplink_loss_percent: loss_percent,
            access_point: Some(AccessPoint { bssid, signal_dbm: Some(-70 - loss_percent as i32) }),
            has_power_save: missed_count == 100,
            ..Default::default()
        });
        fixture.send_report(1, SessionReport { statistics, ..build_report(1) });
    }
    let (soft, topology) = (&fixture.state.soft, &fixture.state.replicated.snapshot.topology);
    let rank = |window_s| {
        soft.access_points.rank_access_points(
            topology,
            &Default::default(),
            fixture.wall_time,
            window_s,
        )
    };
    let orders = [600, 7200]
        .map(|window_s| String::from_iter(rank(window_s).iter().map(|row| &row.bssid[16..])));
    assert_eq!(orders, ["342", "3412"]);
    let [congested, lossy, _] = &rank(600)[..] else { unreachable!() };
    assert_eq!(
        (lossy.headset_count, lossy.on_time_percent, lossy.signal_dbm),
        (2.0, Some(95.0), Some(-80))
    );
    let causes = [lossy, congested]
        .map(|row| [row.loss_percent, row.congested_percent, row.power_save_percent]);
    assert_eq!(causes, [[10.0, 0.0, 50.0], [0.0, 40.0, 0.0]]);
    assert_eq!(soft.collect_presence()[0].2, 64);
}

#[test]
fn a_talkers_lossy_access_point_outranks_those_of_its_listeners() {
    let mut fixture = Fixture::new();
    // 1 is clean, 2 delays its own listener, and 3 has only the talker.
    for (bssid, played_frame_count, missed_count, round_trip_micros, uplink_loss_percent) in
        [(1, 500, 500, 2000, 0.0), (2, 900, 100, 80_000, 0.0), (3, 0, 0, 2000, 40.0)]
    {
        let statistics = Some(ListenerStatistics {
            played_frame_count,
            missed_frame_count: Some(missed_count),
            round_trip_micros,
            uplink_loss_percent,
            access_point: Some(AccessPoint { bssid, signal_dbm: None }),
            ..Default::default()
        });
        fixture.send_report(1, SessionReport { statistics, ..build_report(1) });
    }
    let (soft, topology) = (&fixture.state.soft, &fixture.state.replicated.snapshot.topology);
    let rows = soft.access_points.rank_access_points(
        topology,
        &Default::default(),
        fixture.wall_time,
        600,
    );
    assert_eq!(String::from_iter(rows.iter().map(|row| &row.bssid[16..])), "321");
}

#[test]
fn a_headset_outage_outlives_a_restart_of_its_relay() {
    let mut soft = SoftState::default();
    let lost_counts =
        [(40, false), (0, false), (0, true)].map(|(lost_headset_count, has_had_headsets)| {
            let health = RelayHealth { lost_headset_count, has_had_headsets, ..Default::default() };
            soft.handle_message(
                Instant::now(),
                Timestamp::now(),
                NodeId(1),
                RelayToControl::Health(health.into()),
            );
            soft.relay_health[&NodeId(1)].lost_headset_count
        });
    assert_eq!(lost_counts, [40, 40, 0]);
}

#[test]
fn a_headset_outage_ends_although_the_report_of_their_return_was_lost() {
    let mut soft = SoftState::default();
    for lost_headset_count in [40, 0] {
        let health =
            RelayHealth { lost_headset_count, has_had_headsets: true, ..Default::default() };
        soft.handle_message(
            Instant::now(),
            Timestamp::now(),
            NodeId(1),
            RelayToControl::Health(health.into()),
        );
        assert_eq!(soft.relay_health[&NodeId(1)].lost_headset_count, lost_headset_count);
    }
}
