//! Open bugs. Each test asserts the correct behaviour, and is expected to fail at that assertion.

use quayvox_control::{AlertLog, AlertRecord, Config, Control, Request, State, create_genesis};
use quayvox_protocol::access::{Alert, AlertId};
use quayvox_protocol::signing::{Signer, SimulatedKeyring};
use quayvox_protocol::storage::DiskState;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::operation::AddNode;
use quayvox_routing::{Change, Lineage, NodeId, Operation, Role, Snapshot};

fn create_state() -> State {
    let node = AddNode {
        name: "control".into(),
        role: Role::Control.into(),
        site: "north".into(),
        address: "192.0.2.1:7400".into(),
        api_address: None,
    };
    let change = Change { operations: vec![Operation::add_site("north"), node.into()] };
    let snapshot = Snapshot::new(Lineage(1)).apply_change(&change).unwrap().snapshot;
    let mut disk = DiskState::default();
    create_genesis(&snapshot, "secret").apply_to(&mut disk.entries);
    let config =
        Config::new(NodeId(1), snapshot.topology, SimulatedKeyring::new(Signer::Authority));
    State::clone(Control::new(config, disk, 1, LocalTime::MIN_START).unwrap().get_state())
}

#[test]
#[should_panic(expected = "known limit:")]
fn an_emergency_stays_on_record_after_100_000_later_ones() {
    let records = Vec::from_iter((0..=100_000).map(|nonce| {
        let alert = Alert { id: AlertId { user: 1, nonce }, ..Alert::default() };
        AlertRecord::new(nonce as i64, alert.into_acknowledged("dora"))
    }));
    let log = AlertLog::from_iter(&records);
    let is_listed = |index: usize| log.get_record(records[index].alert.id).is_some();
    assert!(is_listed(1));
    assert_eq!(log.get_retention_start_ms(), Some(1).filter(|_| !is_listed(0)));
    assert!(is_listed(0), "known limit: the oldest emergency is no longer listed");
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_rejected_key_stays_rejected_after_200_000_later_requests() {
    let mut state = create_state();
    let mut apply_operation = |key: &str, operation: Operation| {
        state.apply_request(&Request::new(key, &Change::from(operation)))
    };
    for index in 0..=200_000 {
        apply_operation(&index.to_string(), Operation::mute_user("anna")).unwrap_err();
    }
    apply_operation("add", Operation::add_user("anna")).unwrap();
    apply_operation("200000", Operation::mute_user("anna")).unwrap_err();
    let result = apply_operation("0", Operation::mute_user("anna"));
    assert!(result.is_err(), "known limit: the retry of a rejected request gives {result:?}");
}
