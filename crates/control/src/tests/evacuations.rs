//! `EvacuationRecorder` on one node of a control group, and the state that it commits.

use quayvox_protocol::access::PRESENCE_TIMEOUT;
use quayvox_protocol::distribution::*;
use quayvox_protocol::evacuation::*;
use quayvox_protocol::signing::{Signer, SimulatedKeyring};
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::operation::{AddHeadset, RemoveSite};
use quayvox_routing::{Change, NodeId, Role, UserId};

use super::cluster::*;
use super::distribution::take_messages;
use crate::*;

struct Fixture {
    cluster: Cluster,
    recorder: EvacuationRecorder,
    node: u32,
    relay: NodeId,
    connection: ConnectionId,
    id: EvacuationId,
    user: UserId,
}

impl Fixture {
    /// The user "anna" has headset 7.
    fn start(control_count: u32) -> Self {
        let mut cluster = Cluster::start(control_count, 1);
        let node = cluster.wait_until_converged()[0];
        cluster.add_user(node, "anna");
        cluster.commit_operation(node, AddHeadset { user: "anna".into(), headset: 7 });
        cluster.commit_operation(node, build_add_node(9, Role::Relay));
        cluster.outcomes.clear();
        let snapshot = &cluster.get_node(node).get_state().snapshot;
        let site = snapshot.topology.find_site("north").unwrap().id.0;
        let (user, id) = (snapshot.find_user("anna").unwrap().id, EvacuationId { site, nonce: 5 });
        let relay = NodeId(control_count + 1);
        let connection = cluster.connect_relay(relay.0, node);
        let recorder = EvacuationRecorder::new(1);
        let mut fixture = Self { cluster, recorder, node, relay, connection, id, user };
        fixture.send_message(RelayToControl::Unsubscribe(()));
        fixture
    }

    fn get_time_ms(&self) -> i64 {
        self.cluster.now.as_micros() as i64 / 1000
    }

    fn get_state(&mut self) -> &State {
        self.cluster.get_node(self.node).get_state()
    }

    fn send_message(&mut self, message: RelayToControl) {
        self.cluster.deliver_relay_message(self.node, self.connection, message.clone());
        let now = self.cluster.now;
        let control = self.cluster.get_node(self.node);
        self.recorder.handle_relay_message(control, now, self.relay, &message);
    }

    fn offer_evacuation(&mut self, evacuation: Evacuation) {
        self.send_message(RelayToControl::Evacuations([evacuation].into_iter().collect()));
    }

    fn submit_request(&mut self, request: EvacuationRequest) {
        let times = (self.cluster.now, self.get_time_ms());
        self.recorder.submit_request(self.cluster.get_node(self.node), times, "mette", request);
    }

    /// Returns what the relay was sent.
    fn advance_ms(&mut self, duration_ms: u64) -> Vec<ControlToRelay> {
        for _ in 0..duration_ms {
            let times = (self.cluster.now, self.get_time_ms());
            self.recorder.synchronize(self.cluster.get_node(self.node), times, |_, _| Some(0xab));
            self.cluster.advance_ms(1);
            for id in std::mem::take(&mut self.cluster.outcomes).into_keys() {
                assert!(self.recorder.handle_response(id));
            }
        }
        take_messages(&mut self.cluster)
    }

    /// Returns each order to the node, as a relay does once it has stored it.
    fn echo_orders(&mut self) {
        for message in self.advance_ms(5) {
            match message {
                ControlToRelay::Evacuations(copies) => {
                    self.send_message(RelayToControl::Evacuations(copies))
                }
                ControlToRelay::RollCall(marks) => {
                    self.send_message(RelayToControl::RollCall(marks))
                }
                _ => {}
            }
        }
    }

    fn list_audit_records(&mut self) -> Vec<String> {
        let records = self.get_state().administration_log.iter();
        let records = records.filter(|record| record.summary.contains("evacuation"));
        records.map(|record| format!("{}: {}", record.actor, record.summary)).collect()
    }

    fn set_other_nodes_running(&mut self, is_running: bool) {
        for id in (1..=3).filter(|id| *id != self.node) {
            if is_running { self.cluster.start_node(id) } else { self.cluster.crash_node(id) }
        }
        self.advance_ms(6000);
    }

    fn report_session(&mut self, is_attached: bool, is_reachable: bool) {
        let (user, site) = (self.user.0, self.id.site);
        let session = SessionReport {
            user,
            headset: 7,
            site,
            is_attached,
            is_reachable,
            ..Default::default()
        };
        let reports = SessionReports { sessions: vec![session], ..Default::default() };
        self.send_message(RelayToControl::Sessions(reports));
    }
}

fn sign_start(id: EvacuationId, signer: Signer) -> Evacuation {
    let order = EvacuationOrder::new("eva", Some(3), 1000);
    Evacuation::sign_start(id, false, id.nonce, order, &*SimulatedKeyring::new(signer))
}

fn sign_end(start: &Evacuation) -> Evacuation {
    start.sign_end(
        EvacuationOrder::new("eva", None, 2000),
        &*SimulatedKeyring::new(Signer::Authority),
    )
}

fn build_record_request(key: &str, evacuation: Evacuation) -> Request {
    let update = EvacuationUpdate { evacuation, site_name: "north".into(), rows: Vec::new() };
    Request::new(key, Command::RecordEvacuations(EvacuationUpdates { updates: vec![update] }))
}

#[test]
fn orders_without_a_majority_are_audited_once_it_returns() {
    let mut fixture = Fixture::start(3);
    let (id, marks) = (fixture.id, vec![Mark { user: fixture.user, serial: 0 }]);
    fixture.set_other_nodes_running(false);
    for request in [
        EvacuationRequest::Start { id, is_drill: true },
        EvacuationRequest::Mark { id, marks },
        EvacuationRequest::End { ids: vec![id], request_digest: None },
    ] {
        fixture.submit_request(request);
        fixture.echo_orders();
    }
    let record = fixture.recorder.get_known().get_record(id).unwrap();
    assert!(!record.evacuation.is_active() && !record.evacuation.is_logged);
    assert_eq!(fixture.list_audit_records(), [""; 0]);

    fixture.advance_ms(5000);
    fixture.set_other_nodes_running(true);
    for _ in 0..20 {
        let report =
            RelayReport { rules_version: RULES_VERSION, is_current: true, ..Default::default() };
        fixture.send_message(RelayToControl::Status(report));
        fixture.advance_ms(500);
    }
    let subject = format!("evacuation drill {id} of site \"north\"");
    let expected = ["start", "mark \"anna\" as safe in", "end"];
    assert_eq!(
        fixture.list_audit_records(),
        expected.map(|verb| format!("mette: {verb} {subject}"))
    );
    assert!(fixture.recorder.get_known().get_record(id).unwrap().evacuation.is_logged);
    let state = fixture.get_state();
    assert_eq!(State::decode(&state.encode()).unwrap().evacuations, state.evacuations);
}

#[test]
fn a_start_that_nobody_confirmed_does_not_take_effect_later() {
    let mut fixture = Fixture::start(3);
    fixture.set_other_nodes_running(false);
    fixture.submit_request(EvacuationRequest::Start { id: fixture.id, is_drill: false });
    fixture.advance_ms(4000);
    fixture.set_other_nodes_running(true);
    let reports = SessionReports { is_complete: true, ..Default::default() };
    fixture.send_message(RelayToControl::Sessions(reports));
    let messages = fixture.advance_ms(4000);
    assert!(!messages.iter().any(|message| matches!(message, ControlToRelay::Evacuations(_))));
    assert_eq!(fixture.recorder.get_known().iter_records().count(), 0);
}

#[test]
fn only_a_real_start_takes_effect_during_a_drill() {
    let mut fixture = Fixture::start(1);
    for (nonce, is_drill) in [(1, true), (2, true), (3, false), (4, false), (5, true)] {
        let id = EvacuationId { nonce, ..fixture.id };
        fixture.submit_request(EvacuationRequest::Start { id, is_drill });
    }
    fixture.advance_ms(100);
    let active = fixture.get_state().evacuations.iter_active();
    assert_eq!(Vec::from_iter(active.map(|record| record.evacuation.id.nonce)), [1, 3]);
}

#[test]
fn a_forged_start_is_ignored_and_a_replayed_one_gets_its_end() {
    let mut fixture = Fixture::start(1);
    fixture.offer_evacuation(Evacuation {
        is_drill: true,
        ..sign_start(fixture.id, Signer::Authority)
    });
    assert_eq!(fixture.recorder.get_known().iter_records().count(), 0);
    let start = sign_start(fixture.id, Signer::Relay(fixture.relay));
    let end = sign_end(&start);
    fixture.offer_evacuation(end.clone());
    fixture.advance_ms(100);
    fixture.offer_evacuation(start);
    let expected = [Evacuation { is_logged: true, ..end }].into_iter().collect();
    assert!(fixture.advance_ms(100).contains(&ControlToRelay::Evacuations(expected)));
    assert_eq!(fixture.list_audit_records().len(), 2);
}

#[test]
fn a_headset_that_fell_silent_is_listed_and_one_that_powered_off_is_not() {
    for is_powered_off in [false, true] {
        let mut fixture = Fixture::start(1);
        fixture.report_session(true, true);
        let seen_at_ms = fixture.get_time_ms() - PRESENCE_TIMEOUT.as_millis() as i64;
        fixture.report_session(!is_powered_off, false);
        fixture.advance_ms(1000);
        fixture.submit_request(EvacuationRequest::Start { id: fixture.id, is_drill: false });
        fixture.advance_ms(1000);
        let id = fixture.id;
        let rows = fixture.get_state().evacuations.get_record(id).unwrap().rows.values();
        let rows =
            Vec::from_iter(rows.map(|row| (&*row.name, row.entry.seen_at_ms, row.entry.bssid)));
        assert_eq!(
            rows,
            Vec::from_iter((!is_powered_off).then_some(("anna", seen_at_ms, Some(0xab))))
        );
    }
}

#[test]
fn a_relay_gets_its_message_once_until_the_retry() {
    let mut fixture = Fixture::start(1);
    let frames = vec![bytes::Bytes::from("frame")];
    let edit = Some(SiteAssetEdit::Message(StoredMessage { frames: frames.clone() }));
    let command = Command::EditSiteAssets(SiteAssetCommand { site: "NORTH".into(), edit });
    let outcome = fixture.cluster.execute_request(fixture.node, Request::new("message", command));
    assert!(matches!(outcome, Outcome::Acknowledged(_)));
    fixture.cluster.outcomes.clear();
    let mut report = RelayReport { rules_version: RULES_VERSION, ..Default::default() };
    let mut collect_sent = |report, duration_ms| {
        fixture.send_message(RelayToControl::Status(report));
        let messages = fixture.advance_ms(duration_ms).into_iter();
        Vec::from_iter(messages.filter_map(|message| match message {
            ControlToRelay::EvacuationMessage(message) => Some((message.version, message.frames)),
            _ => None,
        }))
    };
    assert_eq!(collect_sent(report, 1000), [(1, frames.clone())]);
    assert_eq!(collect_sent(report, 90_000), []);
    assert_eq!(collect_sent(report, 90_000), [(1, frames)]);
    report.evacuation_message_version = 1;
    assert_eq!(collect_sent(report, 10), []);
}

#[test]
fn a_restore_neither_revives_nor_ends_an_evacuation() {
    let mut state = State::new(&build_snapshot(1), "secret");
    let empty = state.clone();
    let site = state.snapshot.topology.find_site("north").unwrap().id.0;
    let [first, second, third] =
        [1, 2, 3].map(|nonce| sign_start(EvacuationId { site, nonce }, Signer::Authority));
    state.apply_request(&build_record_request("a", sign_end(&first))).unwrap();
    state.apply_request(&build_record_request("b", second.clone())).unwrap();
    let backup = state.clone();
    state.apply_request(&build_record_request("c", sign_end(&second))).unwrap();
    state.apply_request(&build_record_request("d", third)).unwrap();
    for (mut state, expected) in [(state, vec![(1, false), (2, false), (3, true)]), (empty, vec![])]
    {
        let plan = state.plan_restore(&backup, RestoreOptions::default()).unwrap();
        state.apply_request(&Request::new("restore", plan.command)).unwrap();
        let copies = state.evacuations.iter_records().map(|record| &record.evacuation);
        assert_eq!(Vec::from_iter(copies.map(|copy| (copy.id.nonce, copy.is_active()))), expected);
    }
}

#[test]
fn the_log_keeps_16_ended_evacuations_and_refuses_an_older_start() {
    let mut state = State::new(&build_snapshot(1), "secret");
    let starts = Vec::from_iter(
        (1..=20).map(|nonce| sign_start(EvacuationId { site: 1, nonce }, Signer::Authority)),
    );
    for (index, copy) in starts.iter().map(sign_end).chain(starts.clone()).enumerate() {
        state.apply_request(&build_record_request(&index.to_string(), copy)).unwrap();
    }
    assert_eq!(state.evacuations.iter_records().count(), 16);
    assert_eq!(state.evacuations.iter_active().count(), 0);
    assert_eq!(state.administration_log.iter().count(), 40);
}

#[test]
fn a_site_is_removed_only_after_its_all_clear() {
    let mut state = State::new(&build_snapshot(1), "secret");
    let site = state.snapshot.topology.find_site("south").unwrap().id.0;
    let start = sign_start(EvacuationId { site, nonce: 1 }, Signer::Authority);
    let removal = Change::from_iter([RemoveSite { site: "south".into() }]);
    state.apply_request(&build_record_request("a", start.clone())).unwrap();
    let rejection = state.apply_request(&Request::new("b", &removal)).unwrap_err();
    assert_eq!(rejection.message, "site \"south\" has an active evacuation; end it first");
    state.apply_request(&build_record_request("c", sign_end(&start))).unwrap();
    state.apply_request(&Request::new("d", &removal)).unwrap();
}
