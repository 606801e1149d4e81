use std::sync::Arc;

use quayvox_routing::*;

fn create_snapshot() -> Snapshot {
    let operations = [
        Operation::add_site("north"),
        Operation::add_channel("lift"),
        Operation::add_channel("yard"),
        Operation::add_user("anna"),
        Operation::add_user("bo"),
        Operation::join_channel("anna", "lift", false),
        Operation::join_channel("bo", "lift", true),
    ];
    let change = operations.into_iter().collect();
    let snapshot = Snapshot::new(Lineage(1)).apply_change(&change).unwrap().snapshot;
    let mut recovery = RecoveryUpdate { request_digest: 7, ..RecoveryUpdate::default() };
    recovery.credential_list = Some(vec![1, 2, 3].into());
    snapshot.apply_empty_change(recovery).snapshot
}

fn compute_hash(snapshot: &Snapshot) -> ContentHash {
    HashedSnapshot::new(snapshot.clone()).compute_content_hash()
}

#[test]
fn each_bit_flip_that_alters_a_snapshot_alters_its_hash() {
    let snapshot = create_snapshot();
    let (encoded, mut altered_count) = (snapshot.encode(), 0);
    for bit_index in 0..encoded.len() * 8 {
        let mut bytes = encoded.clone();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        let Ok(decoded) = Snapshot::decode(&bytes) else { continue };
        assert_eq!(
            compute_hash(&decoded) == compute_hash(&snapshot),
            decoded == snapshot,
            "bit {bit_index}"
        );
        altered_count += usize::from(decoded != snapshot);
    }
    assert!(altered_count > encoded.len(), "{altered_count}");
}

#[test]
fn a_speaker_who_is_no_member_alters_the_hash() {
    let (snapshot, mut forged) = (create_snapshot(), create_snapshot());
    let speaker = snapshot.channels[&ChannelId(1)].speakers[&UserId(1)].clone();
    let slice = &mut Arc::make_mut(&mut forged.channels[&ChannelId(2)]).slice;
    Arc::make_mut(slice).speakers.insert(UserId(1), speaker);
    assert_ne!(compute_hash(&forged), compute_hash(&snapshot));
}

#[test]
fn a_record_hidden_behind_another_with_its_id_is_refused() {
    let snapshot = create_snapshot();
    let forged =
        snapshot.apply_change(&Operation::join_channel("bo", "yard", true).into()).unwrap();
    assert!(Snapshot::decode(&[forged.snapshot.encode(), snapshot.encode()].concat()).is_err());
}

#[test]
fn the_incremental_hash_follows_request_digests_as_they_expire_or_are_cleared() {
    let mut hashed = HashedSnapshot::new(create_snapshot());
    for version_count in [1, 16_380, 1, 1, 1, 40, 17_000, 0, 3] {
        let mut next = Snapshot::clone(&hashed);
        if version_count == 0 {
            next = next.apply_change(&Operation::mute_user("anna").into()).unwrap().snapshot;
        }
        for request_digest in 0..version_count {
            next = next
                .apply_empty_change(RecoveryUpdate { request_digest, ..Default::default() })
                .snapshot;
        }
        hashed = hashed.hash_successor(next);
        assert_eq!(hashed.compute_content_hash(), compute_hash(&hashed));
    }
}
