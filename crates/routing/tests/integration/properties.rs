use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use prost::Message;
use quayvox_routing::operation::*;
use quayvox_routing::*;

/// Enough users for maps of several levels.
const USER_COUNT: usize = 300;
const CHANNEL_COUNT: usize = 4;

fn create_snapshot() -> Snapshot {
    let channels = (0..CHANNEL_COUNT).map(|index| Operation::add_channel(&index.to_string()));
    let users = (0..USER_COUNT).flat_map(|index| {
        let (user, channel) = (index.to_string(), (index % CHANNEL_COUNT).to_string());
        [Operation::add_user(&user), Operation::join_channel(&user, &channel, index % 5 == 0)]
    });
    Snapshot::new(Lineage(1)).apply_change(&channels.chain(users).collect()).unwrap().snapshot
}

fn generate_operation() -> impl Strategy<Value = Operation> {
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
            39..42 => RemovePatch { channel }.into(),
            42..44 => AddDevice { label: device, site: None }.into(),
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
