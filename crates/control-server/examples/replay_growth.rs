//! Replays moves through a control node, a relay's store and their disks, and prints the peak
//! logical bytes, allocated bytes and file length of each twelfth of the run, in kB.
//!
//! Usage: `replay_growth soak|growth control|relay REQUEST_COUNT SEED USER_COUNT`

#[allow(dead_code)]
#[path = "../../relay/src/coordinator/store.rs"]
mod relay_store;

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use quayvox_control::*;
use quayvox_node::Disk;
use quayvox_protocol::distribution::RejectionDigests;
use quayvox_protocol::machine::{Persistent, Timed};
use quayvox_protocol::storage::{DiskState, Entries};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::operation::{AddHeadset, AddNode, AddUser};
use quayvox_routing::{Change, NodeId, Operation, Snapshot};
use rand::{RngExt, SeedableRng};

fn create_population(is_soak: bool, member_count: usize, user_count: usize) -> Change {
    let mut operations: Vec<_> =
        (0..600).map(|index| Operation::add_channel(&format!("team-{index}"))).collect();
    for index in 0..user_count {
        let (name, site) = (format!("user-{index}"), is_soak.then(|| "site".into()));
        operations.push(AddUser { name: name.clone(), site, dispatcher: false }.into());
        operations.extend(is_soak.then(|| AddHeadset { user: name.clone(), headset: 1 }.into()));
        if index < member_count + 950 {
            operations.push(Operation::join_channel(
                &name,
                &format!("team-{}", index % 600),
                false,
            ));
        }
    }
    Change { operations }
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let (is_soak, is_relay) = (arguments[1] == "soak", arguments[2] == "relay");
    let [request_count, seed, user_count] =
        [3, 4, 5].map(|index| arguments[index].parse::<u64>().unwrap());
    let mut random = rand::rngs::SmallRng::seed_from_u64(seed);
    let directory = tempfile::tempdir().unwrap();
    let (mut disk, _) = Disk::open(directory.path(), &directory.path().join("run")).unwrap();
    let (address, site) = ("127.0.0.1:1".into(), "site".into());
    let node = AddNode { name: "control".into(), role: 1, site, address, api_address: None };
    let change = Change { operations: vec![Operation::add_site("site"), node.into()] };
    let snapshot = Snapshot::default().apply_change(&change).unwrap().snapshot;
    let (mut entries, mut now) = (Entries::new(), LocalTime::MIN_START);
    create_genesis(&snapshot, "admin").apply_to(&mut entries);
    let state = DiskState { entries: std::mem::take(&mut entries), is_current: true };
    let mut control =
        Control::new(Config::new(NodeId(1), snapshot.topology), state, seed, now).unwrap();
    while !control.is_ready() {
        now = control.poll_timeout().unwrap();
        control.handle_timeout(now);
        while control.poll_write().is_some() {
            control.handle_write_result(now, Ok(()));
        }
    }
    let mut channels: Vec<_> =
        (0..if is_soak { 2500 } else { 9000 }).map(|user| user % 600).collect();
    let mut commands =
        vec![Command::from(&create_population(is_soak, channels.len(), user_count as usize))];
    let mut relay = relay_store::Store::default();
    relay.request_snapshot_write();
    let (mut sent_count, mut peaks, mut durations) = (0, [[0; 12]; 3], Vec::new());
    while sent_count < request_count {
        let column = (sent_count * 12 / request_count) as usize;
        let base = control.get_state().snapshot.revision;
        for command in commands.drain(..) {
            sent_count += 1;
            now += Duration::from_micros(if is_soak { 195_000 } else { 400 });
            let request = Request::new(format!("{:032x}", random.random::<u128>()), command);
            let time_ms = 1_800_000_000_000 + (now - LocalTime::MIN_START).as_millis() as i64;
            control.submit(now, Request { actor: "token:admin".into(), time_ms, ..request });
        }
        control.handle_timeout(now);
        let mut batches = Vec::new();
        while let Some(batch) = control.poll_write() {
            batches.extend((!is_relay).then_some(batch));
            control.handle_write_result(now, Ok(()));
        }
        while let Some(response) = control.poll_response() {
            match response.outcome {
                Outcome::Acknowledged(_) => {}
                Outcome::Rejected(_) if !is_soak => {
                    if is_relay {
                        relay.add_rejections(RejectionDigests { digests: vec![random.random()] })
                    }
                }
                outcome => panic!("{outcome:?}"),
            }
        }
        if is_relay {
            let state = control.get_state();
            let records = state.audit.iter_from(base).filter(|record| record.get_revision() > base);
            records.for_each(|record| relay.append_delta(&record.delta));
            batches.extend(relay.poll_write(&state.snapshot, true));
            relay.finish_write(now, Ok(()));
        }
        if is_soak && random.random_ratio(1, 4000) {
            drop(disk);
            (disk, _) = Disk::open(directory.path(), &directory.path().join("run")).unwrap();
        }
        for batch in batches {
            let started_at = Instant::now();
            disk.write(&batch).unwrap();
            durations.push(started_at.elapsed());
            // The logical size peaks just before a compaction deletes entries.
            let is_compaction = batch.operations.iter().any(|operation| {
                matches!(operation, quayvox_protocol::storage::WriteOperation::DeleteRange(_))
            });
            let sizes = entries.iter().map(|(key, value)| (key.len() + value.len()) as u64);
            let logical_size = if is_compaction { sizes.sum() } else { 0 };
            batch.apply_to(&mut entries);
            let file = directory.path().join("state.redb").metadata().unwrap();
            for (row, size) in peaks.iter_mut().zip([logical_size, file.blocks() * 512, file.len()])
            {
                row[column] = row[column].max(size / 1000);
            }
        }
        for _ in 0..if is_soak { 1 } else { random.random_range(1..40) } {
            let user = random.random_range(0..channels.len());
            let from = format!("team-{}", channels[user]);
            channels[user] = (channels[user] + random.random_range(1..600)) % 600;
            let to = format!("team-{}", channels[user]);
            let change = Change::from(Operation::move_user(&format!("user-{user}"), &from, &to));
            commands.push((&change).into());
            if !is_soak && random.random_bool(0.06) {
                let hash = random.random::<[u8; 32]>().to_vec().into();
                let token = Token { hash, name: "token".into(), ..Token::default() };
                commands.push((&change).into());
                commands.extend([Command::AddToken(token), Command::RevokeToken("token".into())]);
            }
        }
    }
    for (label, row) in ["logical", "allocated", "length"].iter().zip(peaks) {
        let [middle, last] = [&row[4..8], &row[8..]].map(|third| *third.iter().max().unwrap());
        println!("{label:9} {row:?} ratio {:.3}", last as f64 / middle as f64);
    }
    durations.sort();
    let total: Duration = durations.iter().sum();
    let slowest = [10, 1].map(|rank| durations[durations.len() - rank]);
    println!("{} writes in {total:.1?}; 10th slowest, slowest: {slowest:.1?}", durations.len());
}
