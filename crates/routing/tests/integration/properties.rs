use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use prost::Message;
use quayvox_routing::operation::*;
use quayvox_routing::*;

/// Enough users for maps of several levels.
pub const USER_COUNT: usize = 300;
pub const CHANNEL_COUNT: usize = 4;
const TALKER_COUNT: usize = 8;

pub fn create_snapshot() -> Snapshot {
    let channels = (0..CHANNEL_COUNT).map(|index| Operation::add_channel(&index.to_string()));
    let users = (0..USER_COUNT).flat_map(|index| {
        let (user, channel) = (index.to_string(), (index % CHANNEL_COUNT).to_string());
        [Operation::add_user(&user), Operation::join_channel(&user, &channel, index % 5 == 0)]
    });
    Snapshot::new(Lineage(1)).apply_change(&channels.chain(users).collect()).unwrap().snapshot
}

pub fn generate_operation() -> impl Strategy<Value = Operation> {
    (0..60, 0..USER_COUNT + 20, 0..CHANNEL_COUNT).prop_map(|(kind, user, channel)| {
        let home = (user % CHANNEL_COUNT).to_string();
        let (device, party) = (format!("unit {}", user % 2), (user % 7).to_string());
        let (user, channel) = (user.to_string(), channel.to_string());
        match kind {
            0 => RemoveChannel { channel }.into(),
            1..4 => Operation::add_channel(&channel),
            4..8 => RemoveUser { user }.into(),
            8..10 => Operation::add_user(&user),
            10..12 => {
                UpdateUser { name: Some(format!("x{user}")), user, ..Default::default() }.into()
            }
            12..20 => Operation::join_channel(&user, &channel, kind % 2 == 0),
            20..24 => Operation::leave_channel(&user, &home),
            24..32 => Operation::move_user(&user, &home, &channel),
            32..36 => Operation::mute_user(&channel),
            36..39 => AddPatch { channels: vec![home, channel] }.into(),
            39..41 => RemovePatch { channel, companions: Vec::new() }.into(),
            41 => RemovePatch { channel, companions: vec![home] }.into(),
            42..44 => AddDevice { label: device, site: None, id: None }.into(),
            44..47 => SignIn { device, user: channel }.into(),
            47 => SignOut { device }.into(),
            48..51 => StartCall { caller: channel, callee: party }.into(),
            51 => AnswerCall { user: party }.into(),
            52 => EndCall { user: party }.into(),
            53..55 => {
                AddUser { name: "Jan".into(), number: Some(home), ..Default::default() }.into()
            }
            55 => RemoveUser { user: qualify_name("Jan", &home) }.into(),
            _ => Operation::unmute_user(&channel),
        }
    })
}

fn check_views(old: &Snapshot, applied: &Applied) {
    let new = &applied.snapshot;
    let affected = applied.affected.collect_view_users(new);
    let mut routes = Vec::new();
    for id in affected.iter().take(2) {
        for view in [old, new].into_iter().filter_map(|side| side.build_view(*id)) {
            routes.extend(view.user.iter_memberships().filter_map(|id| view.get_talk_route(id)));
        }
    }
    for id in new.users.keys() {
        let (before, after) = (old.build_view(*id), new.build_view(*id).unwrap());
        for route in &routes {
            assert_eq!(
                after.check_gate(route) == Verdict::Pass,
                new.check_gate(route, after.user.id) == Verdict::Pass
            );
        }
        if !affected.contains(&after.user.id) {
            assert_eq!(before, Some(after));
            continue;
        }
        assert_eq!(after.revision, new.revision);
        let update = ViewUpdate::decode(&*after.diff(before.as_ref()).encode_to_vec()).unwrap();
        let patched = View::apply_update(before.as_ref(), &update).unwrap();
        // The map's own equality uses its diff, which is under test here.
        for (patched, expected) in patched.channels.iter().zip(&after.channels) {
            assert!(patched.speakers.iter().eq(&expected.speakers));
        }
        assert_eq!(patched, after);
    }
}

/// A headset's summarized view, and its relay's base.
struct SummaryHolder {
    user: UserId,
    base: View,
    view: View,
}

impl SummaryHolder {
    fn new(snapshot: &Snapshot, user: UserId) -> Self {
        let base = snapshot.build_view(user).unwrap();
        let update = base.diff_summarized(None, &mut SummaryCache::default());
        Self { user, view: View::apply_update(None, &update).unwrap(), base }
    }

    /// Applies the delta to `snapshot`, and checks the result against the snapshot's own rights.
    fn apply_snapshot(&mut self, snapshot: &Snapshot, cache: &mut SummaryCache) {
        let whole = snapshot.build_view(self.user);
        let Some(whole) = whole.filter(|whole| whole.revision > self.base.revision) else { return };
        let bytes = whole.diff_summarized(Some(&self.base), cache).encode_to_vec();
        let update = ViewUpdate::decode(&*bytes).unwrap();
        let view = View::apply_update(Some(&self.view), &update).unwrap();
        // A headset may hold the base as a list, from a relay that predates summaries.
        let from_list = View::apply_update(Some(&self.base), &update).unwrap();
        let stored = View::apply_update(None, &view.diff(None)).unwrap();
        for slice in whole.iter_slices() {
            assert_eq!(view.summaries.contains_key(&slice.id), slice.needs_summary());
            for user in (0..USER_COUNT as u32 + 30).map(UserId) {
                let [expected, actual @ ..] = [&whole, &view, &from_list, &stored]
                    .map(|view| view.get_speak_right(user, slice.id).filter(|right| !right.muted));
                assert_eq!(actual, [expected; 3], "user {user} in channel {}", slice.id);
            }
        }
        assert_eq!(view.diff(None), Self::new(snapshot, self.user).view.diff(None));
        (self.base, self.view) = (whole, view);
    }
}

/// Each listener skips the versions whose number is a multiple of its id plus 1.
fn check_summaries(changes: Vec<Vec<Operation>>) {
    let mut snapshot = create_snapshot();
    let mut holders = Vec::from_iter((1..=6).map(|id| SummaryHolder::new(&snapshot, UserId(id))));
    for operations in changes {
        let Ok(applied) = snapshot.apply_change(&Change { operations }) else { continue };
        snapshot = applied.snapshot;
        let mut cache = SummaryCache::default();
        for holder in &mut holders {
            if !snapshot.revision.version.0.is_multiple_of(u64::from(holder.user.0) + 1) {
                holder.apply_snapshot(&snapshot, &mut cache);
            }
        }
    }
}

/// Changes the rights of a few talkers, and sometimes takes a channel across the size of a summary.
fn generate_speaker_change() -> impl Strategy<Value = Vec<Operation>> {
    (0..14, 0..TALKER_COUNT, 0..2usize).prop_map(|(kind, user, channel)| {
        let (user, channel) = (user.to_string(), channel.to_string());
        // It includes half of the talkers, whose changes then split its run.
        let crowd = (TALKER_COUNT / 2..USER_COUNT).map(|index| index.to_string());
        match kind {
            0 | 1 => {
                crowd.map(|user| Operation::join_channel(&user, &channel, kind == 0)).collect()
            }
            2..5 => vec![Operation::join_channel(&user, &channel, kind == 2)],
            5..7 => vec![Operation::leave_channel(&user, &channel)],
            7..9 => vec![Operation::mute_user(&user)],
            9..12 => vec![Operation::unmute_user(&user)],
            12 => vec![AddPatch { channels: vec!["0".into(), "1".into()] }.into()],
            _ => vec![RemovePatch { channel, companions: Vec::new() }.into()],
        }
    })
}

#[test]
fn a_roster_costs_a_few_bytes_and_an_individual_speaker_at_most_three() {
    let mut snapshot = create_snapshot();
    let add_speaker = |index| {
        let user = format!("worker {index}");
        [Operation::add_user(&user), Operation::join_channel(&user, "0", false)]
    };
    let measure_update = |snapshot: &Snapshot, base: Option<&Snapshot>| {
        let base = base.and_then(|base| base.build_view(UserId(1)));
        let view = snapshot.build_view(UserId(1)).unwrap();
        view.diff_summarized(base.as_ref(), &mut SummaryCache::default()).encoded_len()
    };
    let first_size = measure_update(&snapshot, None);
    for change in
        [(0..9000).flat_map(add_speaker).collect(), Operation::mute_user("worker 7").into()]
    {
        let base = snapshot.clone();
        snapshot = base.apply_change(&change).unwrap().snapshot;
        assert!(measure_update(&snapshot, Some(&base)) < 24);
        assert!(measure_update(&snapshot, None) < first_size + 16);
    }
    for index in 9000..9500 {
        snapshot = snapshot.apply_change(&Change::from_iter(add_speaker(index))).unwrap().snapshot;
    }
    assert!(measure_update(&snapshot, None) < first_size + 100 + 3 * 500);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn replicas_and_views_follow_any_changes(changes in vec(vec(generate_operation(), 1..3), 60)) {
        let mut snapshot = create_snapshot();
        let mut hashed = HashedSnapshot::new(snapshot.clone());
        for operations in changes {
            let Ok(applied) = snapshot.apply_change(&Change { operations }) else { continue };
            let replica = Snapshot::decode(&snapshot.encode()).unwrap();
            let replica = replica.apply_delta(&applied.delta).unwrap().snapshot;
            prop_assert_eq!(&replica, &applied.snapshot);
            prop_assert_eq!(&replica.diff(&snapshot), &applied.affected);
            hashed = hashed.hash_successor(applied.snapshot.clone());
            prop_assert_eq!(hashed.compute_content_hash(), HashedSnapshot::new(replica).compute_content_hash());
            check_views(&snapshot, &applied);
            snapshot = applied.snapshot;
        }
    }

    #[test]
    fn summaries_follow_any_changes(changes in vec(vec(generate_operation(), 1..3), 60)) {
        check_summaries(changes);
    }

    #[test]
    fn summaries_follow_channels_that_grow_and_shrink(changes in vec(generate_speaker_change(), 40)) {
        check_summaries(changes);
    }

    #[test]
    fn applies_a_corrupted_summary_to_an_error_or_a_usable_view(edits in vec(any::<(usize, u8)>(), 40)) {
        let original = SummaryHolder::new(&create_snapshot(), UserId(1)).view.diff(None).encode_to_vec();
        for (index, byte) in edits {
            let mut bytes = original.clone();
            bytes[index % original.len()] = byte;
            if let Ok(Ok(view)) = ViewUpdate::decode(&*bytes).map(|update| View::apply_update(None, &update)) {
                prop_assert_eq!(view.diff(None).get_revision(), view.revision);
            }
        }
    }

    #[test]
    fn decodes_a_corrupted_snapshot_to_an_error_or_a_usable_value(edits in vec(any::<(usize, u8)>(), 40)) {
        let original = create_snapshot().encode();
        for (index, byte) in edits {
            let mut bytes = original.clone();
            bytes[index % original.len()] = byte;
            if let Ok(snapshot) = Snapshot::decode(&bytes) {
                prop_assert!(snapshot.users.keys().all(|id| snapshot.build_view(*id).is_some()));
            }
        }
    }
}
