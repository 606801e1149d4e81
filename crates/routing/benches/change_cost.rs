//! Prints the cost of routing changes at the port's size and at ten times that.
#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::time::{Duration, Instant};

use quayvox_routing::{Change, HashedSnapshot, Lineage, Operation, Snapshot};

const MOVE_COUNT: usize = 8_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for user_count in [9_000, 90_000] {
        let channel_count = user_count / 15;
        let format_channel = |index: usize| format!("channel-{}", index % channel_count);
        let channels =
            (0..channel_count).map(|index| Operation::add_channel(&format_channel(index)));
        let users = (0..user_count).flat_map(|index| {
            let name = format!("user-{index}");
            [
                Operation::add_user(&name),
                Operation::join_channel(&name, &format_channel(index), false),
            ]
        });
        let setup: Change = channels.chain(users).collect();

        let start = Instant::now();
        let mut snapshot = Snapshot::new(Lineage(1)).apply_change(&setup)?.snapshot;
        let setup_time = start.elapsed();

        let start = Instant::now();
        let mut hashed = HashedSnapshot::new(snapshot.clone());
        let (hash_time, mut rehash_time) = (start.elapsed(), Duration::ZERO);

        let start = Instant::now();
        for step in 0..MOVE_COUNT {
            let index = step * 7_919 % user_count;
            let (from, to) = (format_channel(index), format_channel(index + 17));
            let operation = Operation::move_user(&format!("user-{index}"), &from, &to);
            snapshot = snapshot.apply_change(&operation.into())?.snapshot;
            let rehash_start = Instant::now();
            hashed = hashed.hash_successor(snapshot.clone());
            std::hint::black_box(hashed.compute_content_hash());
            rehash_time += rehash_start.elapsed();
        }
        let move_time = (start.elapsed() - rehash_time) / MOVE_COUNT as u32;
        rehash_time /= MOVE_COUNT as u32;

        let start = Instant::now();
        let bytes = snapshot.encode();
        let decoded = Snapshot::decode(&bytes)?;
        let copy_time = start.elapsed();
        assert_eq!(decoded, snapshot);
        println!(
            "{user_count} users: one batch {setup_time:.1?}, one move {move_time:.1?}, \
             content hash {hash_time:.1?}, its update for one move {rehash_time:.1?}, \
             encode and decode {copy_time:.1?} ({} bytes)",
            bytes.len()
        );
    }
    Ok(())
}
