use std::collections::BTreeSet;

use quayvox_routing::operation::{AddNode, AddUser, SetNodeRoom, SizeSite, UpdateNode, UpdateSite};
use quayvox_routing::*;

const NORTH: SiteId = SiteId(0);
const SOUTH: SiteId = SiteId(1);

/// Also checks that a relay derives the same snapshot from the delta.
fn apply_operations<T: Into<Operation>>(
    base: &Snapshot,
    operations: impl IntoIterator<Item = T>,
) -> Snapshot {
    let applied = base.apply_change(&Change::from_iter(operations)).unwrap();
    assert_eq!(
        base.apply_delta(&applied.delta).unwrap().snapshot.topology,
        applied.snapshot.topology
    );
    Snapshot::decode(&applied.snapshot.encode()).unwrap()
}

fn list_setup_operations() -> Vec<Operation> {
    let relays = (0..16).map(|index| AddNode {
        name: format!("relay-{index}"),
        site: ["north", "south"][index % 2].into(),
        address: format!("192.0.2.{index}:7400"),
        ..AddNode::default()
    });
    ["north", "south"].map(Operation::add_site).into_iter().chain(relays.map(Into::into)).collect()
}

fn build_snapshot() -> Snapshot {
    apply_operations(&Snapshot::new(Lineage(1)), list_setup_operations())
}

fn count_active_relays(snapshot: &Snapshot) -> [usize; 2] {
    [NORTH, SOUTH].map(|site| snapshot.topology.partition_relays(site).0.len())
}

#[test]
fn the_active_relay_count_follows_the_users_unless_it_is_set() {
    let snapshot = build_snapshot();
    assert_eq!(count_active_relays(&snapshot), [3, 3]);
    let users = (0..4000).map(|index| AddUser {
        number: None,
        name: format!("user-{index}"),
        site: Some("north".into()),
        dispatcher: false,
        ..Default::default()
    });
    let mut snapshot = apply_operations(&snapshot, users);
    assert_eq!(count_active_relays(&snapshot), [5, 3]);
    for (active_relays, expected_count) in [(4, 4), (100, 8), (0, 5)] {
        snapshot =
            apply_operations(&snapshot, [UpdateSite { site: "north".into(), active_relays }]);
        assert_eq!(count_active_relays(&snapshot), [expected_count, 3]);
    }
}

#[test]
fn a_measured_count_replaces_the_estimate_from_users_but_not_a_set_one() {
    let size_north = |relay_count| [SizeSite { site: "north".into(), relay_count }];
    let set_north = |active_relays| [UpdateSite { site: "north".into(), active_relays }];
    let snapshot = apply_operations(&build_snapshot(), size_north(6));
    assert_eq!(count_active_relays(&snapshot), [6, 3]);
    let snapshot = apply_operations(&apply_operations(&snapshot, set_north(4)), size_north(5));
    assert_eq!(count_active_relays(&snapshot), [4, 3]);
    let snapshot = Snapshot::decode(&apply_operations(&snapshot, set_north(0)).encode()).unwrap();
    assert_eq!(count_active_relays(&apply_operations(&snapshot, set_north(0))), [5, 3]);
}

#[test]
fn replaying_a_change_that_predates_spares_leaves_all_relays_active() {
    let change = Change::from_iter(list_setup_operations());
    let applied = Snapshot::new(Lineage(1)).replay_change_without_right_ids(&change, None).unwrap();
    assert_eq!(count_active_relays(&applied.snapshot), [8, 8]);
}

#[test]
fn a_drain_promotes_the_first_spare() {
    let snapshot = build_snapshot();
    let (active, spares) = snapshot.topology.partition_relays(NORTH);
    let node = active[0].name.to_string();
    let drained = apply_operations(
        &snapshot,
        [UpdateNode { node, draining: Some(true), ..Default::default() }],
    );
    assert_eq!(drained.topology.partition_relays(NORTH).0, [active[1], active[2], spares[0]]);
}

#[test]
fn active_relays_and_each_headsets_first_two_are_in_different_rooms() {
    // North has the even relays. Six share a room, whose name is spelled in two ways.
    let rooms = ["a", "A", "a", "A", "a", "A", "b", "c"].into_iter().enumerate();
    let operations = rooms.map(|(index, room)| SetNodeRoom {
        node: format!("relay-{}", 2 * index),
        room: room.into(),
    });
    let mut snapshot = apply_operations(&build_snapshot(), operations);
    for (active_relays, expected_room_count) in [(2, 2), (3, 3), (8, 3)] {
        snapshot =
            apply_operations(&snapshot, [UpdateSite { site: "north".into(), active_relays }]);
        let slice = snapshot.topology.build_headset_slice(&[NORTH]).encode();
        let topology = Topology::decode(&slice).unwrap();
        let active = topology.partition_relays(NORTH).0;
        let rooms = BTreeSet::from_iter(active.iter().map(|node| node.get_room_key()));
        assert_eq!(rooms.len(), expected_room_count);
        let primaries = BTreeSet::from_iter((0..200).map(|key| {
            let relays = topology.rank_relays(NORTH, key);
            assert_ne!(relays[0].get_room_key(), relays[1].get_room_key());
            relays[0].id
        }));
        assert_eq!(primaries.len(), active.len());
    }
}

#[test]
fn only_a_relay_has_a_room() {
    let address = "192.0.2.100:7400".to_string();
    for role in [Role::Control, Role::Recorder, Role::Bridge] {
        let node = AddNode {
            name: "other".into(),
            role: role.into(),
            site: "north".into(),
            address: address.clone(),
            api_address: (role == Role::Control).then(|| address.clone()),
        };
        let snapshot = apply_operations(&build_snapshot(), [node]);
        let change = Change::from_iter([SetNodeRoom { node: "other".into(), room: "a".into() }]);
        let message = snapshot.apply_change(&change).err().unwrap().to_string();
        assert!(message.contains(&format!("node \"other\" has the role {role}")), "{message}");
    }
}

#[test]
fn a_slice_ranks_its_site_as_the_whole_topology_does() {
    let topology = build_snapshot().topology;
    let slice = Topology::decode(&topology.build_headset_slice(&[NORTH]).encode()).unwrap();
    assert_eq!([NORTH, SOUTH].map(|site| slice.sites[&site].is_partial), [false, true]);
    for key in 0..20 {
        assert_eq!(slice.rank_relays(NORTH, key), topology.rank_relays(NORTH, key));
        assert_eq!(slice.rank_relays(SOUTH, key), topology.rank_relays(SOUTH, key)[..3]);
    }
}
