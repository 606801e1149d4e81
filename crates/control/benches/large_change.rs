//! Prints how long a roster that moves each of 90,000 users holds back a later change: when its log
//! entry applies it, and when it was prepared before 100 other changes.
#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::time::{Duration, Instant};

use quayvox_control::{ChangeCommand, ConflictRule, Request, State};
use quayvox_routing::{Change, HashedSnapshot, Lineage, Operation, Snapshot};

const USER_COUNT: usize = 90_000;
const CHANNEL_COUNT: usize = 9_000;

fn format_user(index: usize) -> String {
    format!("Worker {:07} Hansen", index * 7919 % 1_000_003)
}

fn format_channel(index: usize) -> String {
    format!("Crew {}", index % CHANNEL_COUNT)
}

fn measure_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (run(), start.elapsed())
}

fn main() {
    let mut state = State::default();
    state.snapshot = Snapshot::new(Lineage(1));
    let channels = (0..CHANNEL_COUNT).map(|index| Operation::add_channel(&format_channel(index)));
    let users = (0..USER_COUNT).flat_map(|index| {
        let name = format_user(index);
        [Operation::add_user(&name), Operation::join_channel(&name, &format_channel(index), false)]
    });
    let setup = Request::new("setup", &Change::from_iter(channels.chain(users)));
    let (_, setup_time) = measure_time(|| state.apply_request(&setup).unwrap());
    println!("adding the users: {setup_time:.0?}");
    for round in 0..8 {
        let moves = (0..USER_COUNT).map(|index| {
            let [from, to] = [round, round + 1].map(|shift| format_channel(index + shift));
            Operation::move_user(&format_user(index), &from, &to)
        });
        let command = ChangeCommand {
            base_version: Some(state.snapshot.revision.version.0),
            conflict_rule: ConflictRule::SkipSuperseded.into(),
            is_unconfirmed: true,
            ..ChangeCommand::new(&moves.collect())
        };
        let request = Request::new(format!("roster {round}"), command);
        let (prepared, preparation_time) = measure_time(|| state.prepare_request(&request));
        for index in round * 100..(round + 1) * 100 {
            let mute = Change::from(Operation::mute_user(&format_user(index)));
            state.apply_request(&Request::new(index.to_string(), &mute)).unwrap();
        }
        let (hashed, mut other) = (HashedSnapshot::new(state.snapshot.clone()), state.clone());
        let (_, commit_time) =
            measure_time(|| state.apply_prepared_request(&request, prepared).unwrap());
        let (_, hash_time) = measure_time(|| hashed.hash_successor(state.snapshot.clone()));
        let (_, unprepared_time) = measure_time(|| other.apply_request(&request).unwrap());
        state.audit.start_compression().into_iter().for_each(|compress| compress());
        assert_eq!(state.snapshot.hash, other.snapshot.hash);
        println!(
            "unprepared {unprepared_time:.2?}; preparation {preparation_time:.2?}, commit {commit_time:.0?}; \
             content hash {hash_time:.0?}; audit log {} MB",
            state.audit.get_size() >> 20
        );
    }
}
