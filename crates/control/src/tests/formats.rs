//! Malformed messages and disks, and the cost of a checkpoint.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Instant;

use quayvox_protocol::storage::DiskState;
use quayvox_routing::{Change, Operation};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::cluster::{Cluster, build_snapshot};
use crate::store::Store;
use crate::wire::PeerMessage;
use crate::{PeerEnvelope, Request, State};

#[test]
fn peer_messages_round_trip_and_corrupt_ones_decode_without_panic() {
    let mut cluster = Cluster::start(3, 1);
    let messages = Rc::new(RefCell::new(Vec::new()));
    let recorded = messages.clone();
    cluster.discard = Some(Box::new(move |_, _, message| {
        recorded.borrow_mut().push(message.clone());
        false
    }));
    cluster.replace_disk(1, Default::default());
    let [_, follower, _] = cluster.get_roles();
    cluster.add_user(follower, "anna");
    let mut rng = SmallRng::seed_from_u64(1);
    for message in messages.take() {
        let envelope = PeerEnvelope { message: Some(message), ..Default::default() };
        let mut bytes = envelope.clone().into_bytes().to_vec();
        assert_eq!(PeerEnvelope::from_bytes(&bytes).unwrap(), envelope);
        for _ in 0..200 {
            let index = rng.random_range(0..bytes.len());
            let original = std::mem::replace(&mut bytes[index], rng.random());
            if let Ok(PeerEnvelope { message: Some(PeerMessage::Raft(message)), .. }) =
                PeerEnvelope::from_bytes(&bytes)
            {
                message.into_raft(1, 2);
            }
            bytes[index] = original;
        }
        bytes[0] += 1;
        assert!(
            PeerEnvelope::from_bytes(&bytes).unwrap_err().to_string().contains("format version 3")
        );
    }
}

#[test]
fn disk_that_lacks_a_committed_entry_is_damaged() {
    let mut cluster = Cluster::start(1, 1);
    cluster.add_user(1, "anna");
    cluster.advance_ms(100);
    let disk = cluster.copy_disk(1);
    let is_damaged =
        |entries| Store::load(&DiskState { entries, ..DiskState::default() }).unwrap().is_damaged;
    assert!(!is_damaged(disk.clone()));
    for key in disk.keys().filter(|key| !key.ends_with(b"metadata") && !key.ends_with(b"signature"))
    {
        let mut damaged = disk.clone();
        damaged.remove(key);
        assert!(is_damaged(damaged), "{key:?}");
    }
}

#[test]
#[ignore = "a measurement"]
#[expect(clippy::disallowed_methods, reason = "measures real time")]
fn measure_checkpoint_cost() {
    for (user_count, change_count) in [(9000, 20_000), (9000, 400_000), (90_000, 400_000)] {
        let mut state = State::new(&build_snapshot(3), "secret");
        let users: Change =
            (0..user_count).map(|user| Operation::add_user(&format!("user{user}"))).collect();
        state.apply_request(&Request::new("users", &users)).unwrap();
        let started_at = Instant::now();
        for index in 0..change_count {
            let build_operation =
                [Operation::mute_user, Operation::unmute_user][index / user_count % 2];
            let change = Change::from(build_operation(&format!("user{}", index % user_count)));
            state.apply_request(&Request::new(format!("{index:032}"), &change)).unwrap();
        }
        let applied_at = Instant::now();
        let bytes = state.encode();
        let encoded_at = Instant::now();
        let record_count = State::decode(&bytes).unwrap().audit.iter().count();
        assert_eq!(record_count, state.audit.iter().count());
        println!(
            "{user_count} users, {record_count} audit records, {} bytes: apply {:?} per change, encode {:?}, decode {:?}",
            bytes.len(),
            (applied_at - started_at) / change_count as u32,
            encoded_at - applied_at,
            encoded_at.elapsed()
        );
    }
}
