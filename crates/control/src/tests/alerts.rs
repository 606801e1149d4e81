//! `AlertRecorder` on one node of a control group.

use quayvox_protocol::access::{Alert, AlertId, AlertProgress};
use quayvox_protocol::distribution::{ControlToRelay, RelayToControl};
use quayvox_protocol::machine::MessageEndpoint;
use quayvox_protocol::transport::TransportEvent;
use quayvox_routing::{NodeId, Role};

use super::cluster::*;
use super::distribution::take_messages;
use crate::AlertRecorder;

struct Fixture {
    cluster: Cluster,
    recorder: AlertRecorder,
    node: u32,
    relay: NodeId,
    time_ms: i64,
}

impl Fixture {
    fn start(mut cluster: Cluster, node: u32) -> Self {
        cluster.commit_operation(node, build_add_node(9, Role::Relay));
        cluster.outcomes.clear();
        let relay = NodeId(cluster.hosts.len() as u32 + 1);
        let (connection, now) = (cluster.connect_relay(relay.0, node), cluster.now);
        let message = RelayToControl::Unsubscribe(()).into_bytes();
        cluster
            .get_node(node)
            .handle_transport(now, TransportEvent::Message { connection, message });
        Self { cluster, relay, recorder: AlertRecorder::new(1), node, time_ms: 1_000_000 }
    }

    fn offer_alert(&mut self, alert: Alert) {
        let (control, message) = (self.cluster.get_node(self.node), RelayToControl::Alert(alert));
        self.recorder.handle_relay_message(control, self.time_ms, self.relay, &message);
    }

    /// Returns the progress of each alert that the relay was sent.
    fn advance_ms(&mut self, duration_ms: u64) -> Vec<AlertProgress> {
        for _ in 0..duration_ms {
            let now = self.cluster.now;
            self.recorder.synchronize(self.cluster.get_node(self.node), now, self.time_ms);
            self.cluster.advance_ms(1);
            self.time_ms += 1;
            for id in std::mem::take(&mut self.cluster.outcomes).into_keys() {
                assert!(self.recorder.handle_response(id));
            }
        }
        let get_progress = |message| match message {
            ControlToRelay::Alert(alert) => Some(alert.get_progress()),
            _ => None,
        };
        take_messages(&mut self.cluster).into_iter().filter_map(get_progress).collect()
    }

    /// Returns the time of each listed press, and its progress.
    fn list_alerts(&mut self, since_ms: i64) -> Vec<(i64, AlertProgress)> {
        let log = &self.cluster.get_node(self.node).get_state().alerts;
        let records = self.recorder.get_unlogged().collect_records(log, since_ms).into_iter();
        records.map(|record| (record.raised_at_ms, record.alert.get_progress())).collect()
    }
}

fn build_alert(nonce: u64) -> Alert {
    Alert { id: AlertId { user: 1, nonce }, ..Alert::default() }
}

#[test]
fn a_stale_offer_is_answered_from_the_log_and_reopens_nothing() {
    let mut fixture = Fixture::start(Cluster::start(1, 1), 1);
    fixture.offer_alert(build_alert(1));
    assert_eq!(fixture.advance_ms(100), [AlertProgress::OpenAndLogged]);
    for offer in [build_alert(1).into_acknowledged("dora"), build_alert(1)] {
        fixture.offer_alert(offer);
        assert_eq!(fixture.advance_ms(3000), [AlertProgress::Closed]);
        assert_eq!(fixture.list_alerts(0), [(1_000_000, AlertProgress::Closed)]);
    }
}

#[test]
fn an_acknowledgement_without_a_majority_is_repeated_and_logged_later() {
    let mut cluster = Cluster::start(3, 1);
    let [_, follower, _] = cluster.get_roles();
    let mut fixture = Fixture::start(cluster, follower);
    fixture.cluster.isolated.insert(follower);
    fixture.offer_alert(build_alert(1));
    let control = fixture.cluster.get_node(follower);
    fixture.recorder.acknowledge_alert(control, fixture.time_ms, build_alert(1).id, "dora");
    assert_eq!(
        fixture.advance_ms(1500),
        [AlertProgress::Acknowledged, AlertProgress::Open, AlertProgress::Acknowledged]
    );
    // No relay has confirmed it, so a crash would lose it.
    assert_eq!(fixture.list_alerts(0), [(1_000_000, AlertProgress::Open)]);
    fixture.cluster.isolated.clear();
    fixture.advance_ms(10_000);
    assert_eq!(fixture.list_alerts(0), [(1_000_000, AlertProgress::Closed)]);
    assert_eq!(fixture.advance_ms(20_000), []);
}

#[test]
fn late_offers_of_old_acknowledgements_hide_no_recent_one() {
    let mut fixture = Fixture::start(Cluster::start(1, 1), 1);
    fixture.offer_alert(build_alert(0).into_acknowledged("dora"));
    fixture.advance_ms(100);
    for nonce in 1..=200 {
        let alert = build_alert(nonce).into_acknowledged("dora");
        fixture.offer_alert(Alert { age_ms: 900_000, ..alert });
    }
    fixture.advance_ms(100);
    assert_eq!(fixture.list_alerts(500_000), [(1_000_000, AlertProgress::Closed)]);
    assert_eq!(fixture.list_alerts(0).len(), 201);
}

#[test]
fn only_a_measured_age_corrects_the_times_of_an_offer_that_waited_in_a_queue() {
    let mut fixture = Fixture::start(Cluster::start(1, 1), 1);
    let alert = Alert { age_ms: 5000, ..build_alert(1) }.into_acknowledged("dora");
    fixture.offer_alert(alert.clone());
    let times = [(26_000, false), (28_000, true)].map(|(age_ms, is_age_measured)| {
        fixture.advance_ms(1000);
        fixture.offer_alert(Alert { age_ms, is_age_measured, ..alert.clone() });
        fixture.advance_ms(1000);
        let record = fixture.cluster.get_node(1).get_state().alerts.get_record(alert.id).unwrap();
        (record.raised_at_ms, record.get_acknowledgement_time_ms().unwrap())
    });
    assert_eq!(times, [(995_000, 1_000_000), (975_000, 980_000)]);
    assert_eq!(fixture.advance_ms(20_000), []);
}

#[test]
fn a_correction_of_the_clock_moves_an_unlogged_alert() {
    let mut cluster = Cluster::start(3, 1);
    let [_, follower, _] = cluster.get_roles();
    let mut fixture = Fixture::start(cluster, follower);
    fixture.cluster.isolated.insert(follower);
    fixture.offer_alert(build_alert(1));
    fixture.advance_ms(500);
    fixture.time_ms += 600_000;
    fixture.cluster.isolated.clear();
    fixture.advance_ms(10_000);
    assert_eq!(fixture.list_alerts(0), [(1_600_000, AlertProgress::OpenAndLogged)]);
}

#[test]
fn an_alert_that_arrives_after_a_move_has_the_channels_of_its_press() {
    use quayvox_routing::{Change, Operation};
    let mut fixture = Fixture::start(Cluster::start(1, 1), 1);
    let cluster = &mut fixture.cluster;
    let mut setup = Vec::from(["Crane", "Yard"].map(Operation::add_channel));
    for user in ["Anna", "Bo"] {
        setup.extend([Operation::add_user(user), Operation::join_channel(user, "Crane", false)]);
    }
    let moves = ["Anna", "Bo"].map(|user| Operation::move_user(user, "Crane", "Yard")).into();
    let later_moves = vec![Operation::move_user("Bo", "Yard", "Crane")];
    for (time_ms, operations) in [(980_000, setup), (995_000, moves), (996_000, later_moves)] {
        let (request, now) =
            (crate::Request::new(time_ms.to_string(), &Change { operations }), cluster.now);
        cluster.get_node(1).submit(now, crate::Request { time_ms, ..request });
        cluster.advance_ms(100);
    }
    cluster.outcomes.clear();
    let channels = [[10_000; 2], [1000; 2], [0, 10_000]].map(|ages_ms| {
        let alert = build_alert(ages_ms[0]);
        for age_ms in ages_ms {
            fixture.offer_alert(Alert { age_ms, is_age_measured: true, ..alert.clone() });
            fixture.advance_ms(100);
        }
        let record = fixture.cluster.get_node(1).get_state().alerts.get_record(alert.id).unwrap();
        record.channels.clone().unwrap().names
    });
    assert_eq!(channels, [["Crane"], ["Yard"], ["Crane"]]);
}

#[test]
fn a_follower_passes_logged_alerts_to_its_relays() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, follower, _] = cluster.get_roles();
    let mut fixture = Fixture::start(cluster, follower);
    let progress = [build_alert(1), build_alert(1).into_acknowledged("dora")].map(|alert| {
        let (time_ms, now) = (fixture.time_ms, fixture.cluster.now);
        let records = vec![crate::AlertRecord::new(time_ms, alert)];
        let command = crate::Command::RecordAlerts(crate::AlertRecords { records });
        fixture
            .cluster
            .get_node(leader)
            .submit(now, crate::Request::new(time_ms.to_string(), command));
        fixture.cluster.advance_ms(200);
        fixture.cluster.outcomes.clear();
        fixture.advance_ms(1000)
    });
    assert_eq!(progress, [[AlertProgress::OpenAndLogged], [AlertProgress::Closed]]);
}

/// A relay's work is quadratic in the number of alerts that it receives, and it archives only 4,096.
#[test]
fn a_released_restore_sends_a_relay_a_bounded_number_of_old_emergencies() {
    let mut fixture = Fixture::start(Cluster::start(1, 1), 1);
    let mut backup = crate::State::clone(fixture.cluster.get_node(1).get_state());
    let build_record =
        |nonce| crate::AlertRecord::new(0, build_alert(nonce).into_acknowledged("dora"));
    backup.alerts = Vec::from_iter((0..5000).map(build_record)).iter().collect();
    let restore = crate::Restore { backup: backup.encode().into(), ..Default::default() };
    let request = crate::Request::new("restore", crate::Command::Restore(restore));
    fixture.cluster.execute_request(1, crate::Request { rules_version: 3, ..request });
    fixture.cluster.outcomes.clear();
    assert_eq!(fixture.list_alerts(-1).len(), 5000);
    let sent_count = fixture.advance_ms(100).len();
    assert_eq!(sent_count, 4096);
}
