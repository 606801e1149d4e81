use quayvox_protocol::distribution::Update;
use quayvox_routing::operation::ChangeBadge;
use quayvox_routing::{Change, HashedSnapshot, Operation};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::*;
use crate::state::tests::{apply_command, build_command, create_state};
use crate::tests::random_commands::{build_random_command, get_copied_tables};

const KEY: CopyKey = CopyKey([1; 32]);

/// A control state, and a relay that follows it by deltas.
#[derive(Clone)]
struct Pair {
    state: State,
    relay: HashedSnapshot,
    deltas: Vec<Delta>,
}

impl Pair {
    fn new(mut state: State) -> Self {
        state.set_copy_key(KEY);
        Self { relay: HashedSnapshot::new(state.snapshot.clone()), state, deltas: Vec::new() }
    }

    /// Returns the size of the delta, or 0 if the command took no version.
    fn apply_command(&mut self, command: impl Into<Command>) -> usize {
        let base = self.state.snapshot.clone();
        let _ = apply_command(&mut self.state, command);
        let Some(delta) = self.state.build_relay_delta(&base) else {
            assert_eq!(self.state.snapshot, base);
            return 0;
        };
        self.relay = self.relay.hash_successor(self.relay.apply_delta(&delta).unwrap().snapshot);
        self.deltas.push(delta);
        self.deltas.last().unwrap().encoded_len()
    }

    /// Returns the size of each delta.
    fn send_backlog(&mut self) -> Vec<usize> {
        let send_batch = || {
            self.state
                .relay_copy
                .has_backlog()
                .then(|| self.apply_command(Command::CopyBacklog(())))
        };
        std::iter::from_fn(send_batch).collect()
    }

    /// Returns `old` after an adoption of the relay's deltas, and of its snapshot.
    fn adopt_into(&self, old: &State) -> [State; 2] {
        let by_deltas = Update { deltas: self.deltas.clone(), ..Update::default() };
        let by_snapshot =
            Update { snapshot: Some(self.relay.encode().into()), ..Update::default() };
        [by_deltas, by_snapshot].map(|update| {
            let mut state = State::decode(&old.encode()).unwrap();
            state.set_copy_key(self.state.relay_copy.key.clone().unwrap());
            state.adopt_update(&update);
            assert_eq!(state.snapshot, self.state.snapshot);
            state
        })
    }
}

fn build_schedule(id: &str, payload_size: usize) -> Command {
    let payload = Vec::from_iter((0..payload_size).map(|index| (index % 251) as u8)).into();
    Command::Schedule(ScheduledChange { id: id.into(), payload, ..Default::default() })
}

fn build_badge_import(state: &State, names: &[String]) -> ChangeCommand {
    let change = names.iter().map(|name| ChangeBadge { user: name.clone() }).collect();
    let badges = state.badges.hash_assignments(b"key", names.iter().map(String::as_str)).unwrap();
    ChangeCommand { badges: Some(badges.into()), ..ChangeCommand::new(&change) }
}

#[test]
fn a_rollback_to_any_earlier_state_ends_with_the_newest_tables() {
    for seed in 0..12 {
        let (mut rng, keyless) = (SmallRng::seed_from_u64(seed), create_state());
        let (mut pair, mut old_states) = (Pair::new(keyless.clone()), vec![keyless]);
        for step in 0..120 {
            pair.apply_command(build_random_command(&mut rng, &pair.state));
            old_states.extend((step % 17 == 0).then(|| pair.state.clone()));
        }
        pair.send_backlog();
        pair.apply_command(build_command(Operation::mute_user("anna")));
        let expected = HashedSnapshot::new(pair.state.snapshot.clone()).compute_content_hash();
        assert_eq!(pair.relay.compute_content_hash(), expected);
        assert_eq!(State::decode(&pair.state.encode()).unwrap(), pair.state);
        for state in old_states.iter().flat_map(|old| pair.adopt_into(old)) {
            assert_eq!(get_copied_tables(&state), get_copied_tables(&pair.state), "seed {seed}");
            assert_eq!(state.iter_recent_losses(0).count(), 0);
            let log = Vec::from_iter(state.administration_log.iter());
            assert!(pair.state.administration_log.iter().all(|record| log.contains(&record)));
        }
    }
}

#[test]
fn a_relay_reads_no_record_and_alters_none_unnoticed() {
    let mut pair = Pair::new(create_state());
    let (name, password_hash) = ("harbour master".into(), "the hash of a password".into());
    let account = Account { name, password_hash, ..Default::default() };
    pair.apply_command(Command::CreateAccount(account.clone()));
    let encoded = pair.relay.encode();
    for secret in [account.name.as_bytes(), account.password_hash.as_bytes(), &KEY.0] {
        assert!(!encoded.windows(secret.len()).any(|window| window == secret));
    }
    let copy = &pair.relay.recovery.copy;
    for (id, value) in copy.iter_entries(..) {
        for replacement in [None, Some([value, &b"x"[..]].concat().into())] {
            let mut altered = Snapshot::clone(&pair.relay);
            altered.recovery.copy.remove_entry(id);
            replacement.into_iter().for_each(|value| altered.recovery.copy.insert_entry(id, value));
            let hash = HashedSnapshot::new(altered).compute_content_hash();
            assert_ne!(hash, pair.relay.compute_content_hash());
        }
    }
    let moved = copy.iter_entries(..).map(|(id, value)| (id ^ 2, value));
    assert!(CopyCipher::new(&KEY).decrypt_records(moved).is_empty());
    assert!(CopyCipher::new(&CopyKey([2; 32])).decrypt_records(copy.iter_entries(..)).is_empty());
}

#[test]
fn no_version_carries_more_than_its_own_records_and_one_batch() {
    let names = Vec::from_iter((0..5000).map(|index| format!("worker {index}")));
    let mut pair = Pair::new(create_state());
    pair.apply_command(&Change::from_iter(names.iter().map(|name| Operation::add_user(name))));
    let mute = build_command(Operation::mute_user("anna"));
    let (old, mute_size) = (pair.state.clone(), pair.apply_command(mute.clone()));
    let import = build_badge_import(&pair.state, &names);
    assert!(pair.apply_command(import.clone()) < import.change.len() + 500);
    assert!(pair.apply_command(build_schedule("night", 1 << 20)) < 500);
    assert_eq!(pair.apply_command(mute.clone()), mute_size);
    let sizes = pair.send_backlog();
    assert!(sizes.len() > 32 && sizes.iter().all(|size| *size < MAX_BATCH_SIZE * 3 / 2));
    assert_eq!(pair.apply_command(mute), mute_size);
    assert!(pair.apply_command(build_badge_import(&pair.state, &["bo".into()])) < 300);
    assert!(pair.apply_command(Command::SuspendScheduled("night".into())) < 500);
    assert!(!pair.state.relay_copy.has_backlog());
    for state in pair.adopt_into(&old) {
        assert_eq!(get_copied_tables(&state), get_copied_tables(&pair.state));
        assert!(!state.relay_copy.has_backlog());
    }
}

#[test]
fn a_rollback_during_a_backlog_keeps_the_disks_content_revives_nothing_and_is_reported() {
    let mut pair = Pair::new(create_state());
    for id in ["kept", "cancelled"] {
        pair.apply_command(build_schedule(id, 200_000));
    }
    let old = pair.state.clone();
    pair.apply_command(build_schedule("lost", 200_000));
    pair.apply_command(Command::CancelScheduled("cancelled".into()));
    pair.apply_command(Command::CopyBacklog(()));
    for state in pair.adopt_into(&old) {
        let records = &state.schedules.records;
        assert_eq!(Vec::from_iter(records.keys()), ["kept", "lost"]);
        assert_eq!(records["kept"], old.schedules.records["kept"]);
        assert!(records["lost"].result.as_ref().is_some_and(|result| result.error.is_some()));
        assert_eq!(state.iter_recent_losses(0).count(), 1);
        let mut next = Pair { state, ..pair.clone() };
        next.send_backlog();
        for state in next.adopt_into(&create_state()) {
            assert_eq!(state.schedules, next.state.schedules);
        }
    }
}

#[test]
fn content_beyond_the_size_limits_is_omitted_and_its_loss_is_reported() {
    let mut pair = Pair::new(create_state());
    let old = pair.state.clone();
    pair.apply_command(build_schedule("oversized", MAX_RECORD_SIZE + 1));
    assert!(!pair.state.relay_copy.has_backlog());
    assert_eq!(pair.adopt_into(&old)[0].iter_recent_losses(0).count(), 1);
    pair.apply_command(Command::CancelScheduled("oversized".into()));
    assert_eq!(pair.adopt_into(&old)[0].iter_recent_losses(0).count(), 0);
    for id in ["a", "b", "c", "d", "e"] {
        pair.apply_command(build_schedule(id, MAX_RECORD_SIZE - 100_000));
    }
    assert_eq!(pair.state.relay_copy.omitted.len(), 1);
    assert!(pair.state.relay_copy.backlog.get_size() <= MAX_COPY_SIZE);
}

#[test]
fn a_new_key_replaces_every_entry() {
    let (mut pair, old) = (Pair::new(create_state()), create_state());
    pair.apply_command(build_schedule("night", 100_000));
    pair.send_backlog();
    pair.state.set_copy_key(CopyKey([2; 32]));
    pair.send_backlog();
    let entries = pair.relay.recovery.copy.iter_entries(..);
    assert!(CopyCipher::new(&KEY).decrypt_records(entries).is_empty());
    for state in pair.adopt_into(&old) {
        assert_eq!(get_copied_tables(&state), get_copied_tables(&pair.state));
    }
}

#[test]
fn a_copy_whose_key_is_lost_leaves_no_credential_valid() {
    let (mut pair, mut old) = (Pair::new(create_state()), create_state());
    pair.apply_command(build_schedule("night", 10));
    let mut preview = old.clone();
    preview.preview_credentials(Snapshot::clone(&pair.relay), None);
    old.adopt_update(&Update { deltas: pair.deltas, ..Update::default() });
    assert_eq!([&preview, &old].map(|state| state.find_token("secret", 0)), [None, None]);
    assert_eq!(old.iter_recent_losses(0).count(), 1);
}

#[test]
fn a_sign_in_takes_no_version_and_a_preview_ends_only_the_session_that_signed_out() {
    let mut pair = Pair::new(create_state());
    let (mut old, start) = (pair.state.clone(), pair.state.snapshot.revision);
    let session = SignInSession { id: "a".into(), account: "dora".into(), ..Default::default() };
    assert_eq!(pair.apply_command(Command::PutSession(session.clone())), 0);
    pair.apply_command(Command::PutSession(session.into_revoked()));
    old.preview_credentials(Snapshot::clone(&pair.relay), Some(KEY));
    assert_eq!(["a", "b"].map(|id| old.sessions.has_ended(id, "dora", start)), [true, false]);
}

#[test]
fn waiting_records_take_a_version_once_they_fill_a_batch() {
    let mut pair = Pair::new(create_state());
    let sizes = [0; 40].map(|_| pair.apply_command(Command::LogAdministration("x".repeat(1000))));
    assert_eq!(sizes.iter().filter(|size| **size > 0).count(), 1);
    assert_eq!(pair.state.audit.last().unwrap().actor, COPY_ACTOR);
}

#[test]
fn an_emergency_that_a_relay_reports_again_is_logged_once() {
    let mut pair = Pair::new(create_state());
    let (old, records) = (pair.state.clone(), vec![AlertRecord::new(9000, Default::default())]);
    let command = Command::RecordAlerts(AlertRecords { records });
    pair.apply_command(command.clone());
    pair.apply_command(build_command(Operation::mute_user("anna")));
    let [mut state, _] = pair.adopt_into(&old);
    state.apply_request(&Request::new("again", command)).unwrap();
    let records = state.administration_log.iter().filter(|record| record.time_ms == 9000);
    assert_eq!((records.count(), state.alerts.iter_records().count()), (1, 1));
}

#[test]
#[ignore = "a measurement"]
#[expect(clippy::disallowed_methods, reason = "measures real time")]
fn measure_copy_cost() {
    let names = Vec::from_iter((0..90_000).map(|index| format!("worker {index}")));
    let mut pair = Pair::new(create_state());
    pair.apply_command(&Change::from_iter(names.iter().map(|name| Operation::add_user(name))));
    let measure_command = |pair: &mut Pair, name: &str, command: ChangeCommand| {
        let started_at = std::time::Instant::now();
        let size = pair.apply_command(command);
        println!(
            "{name}: a delta of {size} bytes, applied and hashed in {:?}",
            started_at.elapsed()
        );
    };
    let mute = build_command(Operation::mute_user("anna"));
    measure_command(&mut pair, "mute", mute.clone());
    let import = build_badge_import(&pair.state, &names);
    measure_command(&mut pair, "90,000 badges", import);
    let (batch_count, copy_size) = (pair.send_backlog().len(), pair.relay.recovery.copy.get_size());
    println!("{batch_count} batches; the copy has {copy_size} bytes");
    measure_command(&mut pair, "mute", mute);
    let badge = build_badge_import(&pair.state, &["bo".into()]);
    measure_command(&mut pair, "one badge", badge);
}
