use quayvox_routing::operation::*;
use quayvox_routing::{Revision, Role, Snapshot, Version};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::tests::cluster::{build_add_node, build_request, build_snapshot};
use crate::{RejectionKind::*, *};

/// Has `anna` and `crane` at the north site (id 0), and `bo` and `yard` at the south one.
pub(super) fn create_state() -> State {
    let mut state = State::new(&build_snapshot(1), "secret");
    let mut operations = vec![Operation::add_channel("all")];
    for (site, user, channel) in [("north", "anna", "crane"), ("south", "bo", "yard")] {
        let site = Some(site.to_string());
        operations
            .push(AddUser { name: user.into(), site: site.clone(), ..Default::default() }.into());
        operations.push(AddChannel { name: channel.into(), site, ..Default::default() }.into());
    }
    apply_command(&mut state, &Change { operations }).unwrap();
    state
}

fn apply_at_sites(
    state: &mut State,
    sites: &[u32],
    command: impl Into<Command>,
) -> Result<u64, RejectionKind> {
    let request = Request {
        sites: sites.into(),
        time_ms: 1000,
        ..Request::new(state.results.iter().count().to_string(), command)
    };
    let before = state.clone();
    let result = state.apply_request(&request);
    if result.is_err() {
        assert_eq!(
            *state,
            State { results: state.results.clone(), ..before },
            "a rejection changed the state"
        );
    }
    result.map(|revision| revision.version.0).map_err(|rejection| rejection.kind())
}

pub(super) fn apply_command(
    state: &mut State,
    command: impl Into<Command>,
) -> Result<u64, RejectionKind> {
    apply_at_sites(state, &[], command)
}

pub(super) fn build_command(operation: impl Into<Operation>) -> ChangeCommand {
    ChangeCommand::new(&Change::from(operation.into()))
}

#[test]
fn key_replays_its_result_only_for_the_same_actor_and_change() {
    let mut state = create_state();
    let request = build_request("carl");
    assert_eq!(
        [(); 2].map(|()| state.apply_request(&request)),
        [(); 2].map(|()| Ok(Revision::new(1, 3)))
    );
    let different = Request { key: request.key, ..build_request("dora") };
    assert_eq!(state.apply_request(&different).unwrap_err().kind(), Conflict);
    assert_eq!(
        state.apply_request(&Request { actor: "other".into(), ..different }),
        Ok(Revision::new(1, 4))
    );
}

#[test]
fn base_version_conflicts_per_user_and_expected_version_globally() {
    let mut state = create_state();
    let build_mute =
        |user| ChangeCommand { base_version: Some(2), ..build_command(Operation::mute_user(user)) };
    assert_eq!(apply_command(&mut state, build_mute("anna")), Ok(3));
    assert_eq!(apply_command(&mut state, build_mute("ANNA")), Err(Conflict));
    assert_eq!(
        apply_command(&mut state, ChangeCommand { expected_version: Some(2), ..build_mute("bo") }),
        Err(Conflict)
    );
    assert_eq!(apply_command(&mut state, build_mute("bo")), Ok(4));
}

#[test]
fn site_limit_covers_users_channels_and_topology() {
    let cases: [(Operation, bool); 7] = [
        (Operation::join_channel("anna", "crane", false), true),
        (Operation::join_channel("anna", "all", true), true),
        (Operation::join_channel("anna", "yard", true), false),
        (Operation::mute_user("bo"), false),
        (
            UpdateUser { user: "bo".into(), site: Some("north".into()), ..Default::default() }
                .into(),
            false,
        ),
        (RemoveChannel { channel: "all".into() }.into(), false),
        (Operation::add_site("west"), false),
    ];
    for (operation, is_permitted) in cases {
        let result = apply_at_sites(&mut create_state(), &[0], build_command(operation.clone()));
        assert_eq!(result, if is_permitted { Ok(3) } else { Err(Forbidden) }, "{operation:?}");
    }
}

#[test]
fn last_administrator_and_last_control_node_remain() {
    let mut state = create_state();
    assert_eq!(
        apply_command(&mut state, build_command(RemoveNode { node: "node1".into() })),
        Err(Invalid)
    );
    assert_eq!(apply_command(&mut state, Command::RevokeToken("admin".into())), Err(Invalid));
    let account = Account {
        name: "Åse".into(),
        role: AccessRole::Admin.into(),
        password_hash: "hash".into(),
        ..Account::default()
    };
    apply_command(&mut state, Command::PutAccount(account)).unwrap();
    assert!(state.find_token("secret", 0).is_some());
    apply_command(&mut state, Command::RevokeToken("Admin".into())).unwrap();
    assert!(state.find_token("secret", 0).is_none());
    assert_eq!(apply_command(&mut state, Command::RemoveAccountByName("åse".into())), Err(Invalid));
}

#[test]
fn enrolment_token_works_once_and_only_before_its_expiry() {
    let mut state = create_state();
    for (text, expires_at_ms, expected) in
        [("expired", 1000, Err(Forbidden)), ("valid", 1001, Ok(3))]
    {
        let token = EnrolmentToken {
            hash: hash_token(text),
            user: Some(1),
            expires_at_ms,
            ..Default::default()
        };
        apply_command(&mut state, Command::AddEnrolmentToken(token)).unwrap();
        let redemptions = [7, 8].map(|headset| {
            Command::RedeemEnrolmentToken(Redemption {
                hash: hash_token(text),
                headset,
                ..Default::default()
            })
        });
        assert_eq!(
            redemptions.map(|command| apply_command(&mut state, command)),
            [expected, Err(Forbidden)]
        );
    }
}

#[test]
fn schedule_runs_once_and_stays_pending_after_a_conflict() {
    let mut state = create_state();
    let schedule = ScheduledChange { id: "night".into(), due_at_ms: 500, ..Default::default() };
    apply_command(&mut state, Command::Schedule(schedule)).unwrap();
    assert_eq!([499, 500].map(|time_ms| state.schedules.iter_due(time_ms).count()), [0, 1]);
    let results = [1, 2, 3].map(|version| {
        let change = ChangeCommand {
            expected_version: Some(version),
            ..build_command(Operation::mute_user("bo"))
        };
        let run = ScheduledRun { id: "night".into(), change: Some(change), ..Default::default() };
        apply_command(&mut state, Command::RunScheduled(run))
    });
    assert_eq!(results, [Err(Conflict), Ok(3), Err(NotFound)]);
}

#[test]
fn later_runs_displace_no_schedule_that_failed_or_holds_operations_back() {
    for (rules_version, expected_count) in [(3, 202), (2, 200)] {
        let mut state = create_state();
        for index in 0..300 {
            let id = format!("{index:03}");
            let schedule = ScheduledChange { id: id.clone(), ..Default::default() };
            apply_command(&mut state, Command::Schedule(schedule)).unwrap();
            let error = (index == 0).then(|| "failure".into());
            let held_back = (index == 1).then(Default::default);
            let run = ScheduledRun { id: id.clone(), error, held_back, ..Default::default() };
            let request = Request::new(format!("run {id}"), Command::RunScheduled(run));
            state.apply_request(&Request { rules_version, ..request }).unwrap();
        }
        let records = &state.schedules.records;
        assert_eq!(records.len(), expected_count);
        let is_listed = ["000", "001", "099", "100"].map(|id| records.contains_key(id));
        assert_eq!(is_listed, [rules_version == 3, rules_version == 3, false, true]);
    }
}

fn get_active_relay_count(state: &State) -> Option<u32> {
    state.snapshot.topology.find_site("north").unwrap().active_relay_count
}

/// The north site has four relays, one of them a spare, and 2,501 users: it is due to be resized.
fn create_undersized_state() -> State {
    let mut state = create_state();
    let add_user = |index| {
        let (name, site) = (format!("user{index}"), Some("north".into()));
        Operation::from(AddUser { name, site, ..Default::default() })
    };
    let relays = (2..6).map(|id| build_add_node(id, Role::Relay));
    apply_command(&mut state, &Change::from_iter(relays.chain((0..2499).map(add_user)))).unwrap();
    apply_command(&mut state, &Change::from(add_user(2499))).unwrap();
    assert_eq!(get_active_relay_count(&state), Some(3));
    state
}

#[test]
fn a_change_that_resizes_a_site_needs_no_further_right_and_can_be_undone() {
    let mut state = create_undersized_state();
    let joins =
        (0..200).map(|index| Operation::join_channel(&format!("user{index}"), "crane", false));
    apply_at_sites(&mut state, &[0], &Change::from_iter(joins)).unwrap();
    assert_eq!(get_active_relay_count(&state), None);
    let inverse = Change::decode(state.audit.last().unwrap().inverse.as_ref().unwrap()).unwrap();
    apply_at_sites(&mut state, &[0], &inverse).unwrap();
    let addition = Change::from(build_add_node(6, Role::Relay));
    assert_eq!(apply_at_sites(&mut state, &[0], &addition), Err(Forbidden));
}

fn apply_released_restore(state: &mut State, restore: Restore) -> Result<Revision, RejectionKind> {
    let request = Request::new(restore.backup.len().to_string(), Command::Restore(restore));
    state.apply_request(&Request { rules_version: 3, ..request }).map_err(|error| error.kind())
}

#[test]
fn a_released_restore_sizes_the_sites() {
    let mut state = create_undersized_state();
    let restore = Restore { backup: state.encode().into(), ..Default::default() };
    apply_released_restore(&mut state, restore).unwrap();
    assert_eq!(get_active_relay_count(&state), None);
    assert_eq!(state.snapshot.topology.revision, state.snapshot.revision);
}

#[test]
fn a_released_restore_starts_a_lineage_and_keeps_the_running_nodes() {
    let mut state = create_state();
    let backup = bytes::Bytes::from(state.encode());
    apply_command(
        &mut state,
        &Change::from_iter([Operation::mute_user("bo"), build_add_node(2, Role::Relay)]),
    )
    .unwrap();
    let truncated = Restore { backup: backup.slice(..backup.len() - 1), ..Default::default() };
    assert_eq!(apply_released_restore(&mut state, truncated), Err(Invalid));
    apply_released_restore(&mut state, Restore { backup, ..Default::default() }).unwrap();
    assert_eq!(state.snapshot.revision, Revision::new(2, 4));
    assert!(!state.snapshot.find_user("bo").unwrap().muted);
    assert_eq!(state.snapshot.topology.nodes.len(), 2);
    assert_eq!(State::decode(&state.encode()), Ok(state));
}

#[test]
fn a_released_restore_keeps_each_administration_record_once() {
    let mut state = State::new(&Snapshot::default(), "token");
    apply_command(&mut state, Command::LogAdministration("first export".into())).unwrap();
    let restore = Restore { backup: state.encode().into(), ..Default::default() };
    apply_command(&mut state, Command::LogAdministration("second export".into())).unwrap();
    apply_released_restore(&mut state, restore).unwrap();
    let summaries = state.administration_log.iter().map(|record| &record.summary);
    assert!(summaries.filter(|text| text.contains("export")).eq(["first export", "second export"]));
}

fn draw_change(rng: &mut SmallRng) -> Change {
    let operations = (0..rng.random_range(1..4)).map(|_| {
        let [user, from, to] = [(); 3].map(|()| format!("name{}", rng.random_range(0..3)));
        match rng.random_range(0..20) {
            0 | 1 => Operation::add_user(&user),
            2 | 3 => Operation::add_channel(&from),
            4 => RemoveUser { user }.into(),
            5 => RemoveChannel { channel: from }.into(),
            6 => UpdateUser {
                user,
                name: Some(to),
                dispatcher: Some(rng.random()),
                ..Default::default()
            }
            .into(),
            7 => UpdateChannel {
                evacuation: None,
                recorded: None,
                channel: from,
                name: Some(to),
                site: Some("north".into()),
                ..Default::default()
            }
            .into(),
            14 | 15 => AddPatch { channels: vec![from, to] }.into(),
            16 => RemovePatch { channel: from, companions: Vec::new() }.into(),
            17 | 18 => AddUser { name: user, number: Some(from), ..Default::default() }.into(),
            19 => {
                let user = quayvox_routing::qualify_name(&user, &from);
                UpdateUser { user, name: Some(from), number: Some(to), ..Default::default() }.into()
            }
            8 => Operation::leave_channel(&user, &from),
            9 => Operation::move_user(&user, &from, &to),
            10 => Operation::mute_user(&user),
            11 => Operation::unmute_user(&user),
            _ => Operation::join_channel(&user, &from, rng.random()),
        }
    });
    operations.collect()
}

/// Omits ids and versions.
fn describe_routes(snapshot: &Snapshot) -> std::collections::BTreeSet<String> {
    let users = snapshot.users.values().flat_map(|user| {
        let channels = snapshot.iter_user_channels(user);
        let routes = channels.map(|channel| {
            format!("{:?}", (&user.name, &channel.name, channel.speakers.contains_key(&user.id)))
        });
        routes.chain([format!(
            "user {:?}",
            (&user.name, &user.number, user.site, user.dispatcher, user.muted)
        )])
    });
    let patches = snapshot.iter_patches().map(|channels| {
        let names = channels.iter().map(|channel| &channel.name);
        format!("patch {:?}", std::collections::BTreeSet::from_iter(names))
    });
    users
        .chain(patches)
        .chain(
            snapshot
                .channels
                .values()
                .map(|channel| format!("channel {:?}", (&channel.name, channel.site))),
        )
        .collect()
}

#[test]
fn inverse_restores_the_previous_routes() {
    let (mut state, mut rng, mut undo_count) = (create_state(), SmallRng::seed_from_u64(1), 0);
    for key in 0..100_000 {
        let (before, change) = (state.snapshot.clone(), draw_change(&mut rng));
        if state.apply_request(&Request::new(key.to_string(), &change)).is_ok() {
            let mut undone = state.snapshot.clone();
            if let Some(inverse) = &state.audit.last().unwrap().inverse {
                let applied = undone.apply_change(&Change::decode(inverse).unwrap());
                undone = applied.unwrap_or_else(|error| panic!("{change:?}: {error}")).snapshot;
                undo_count += 1;
            }
            assert_eq!(describe_routes(&undone), describe_routes(&before), "{change:?}");
        }
    }
    assert!(undo_count > 5000);
}

/// Applies `patches` to the channels `a` to `d`, and undoes the last. Returns whether the undo kept
/// each link that preceded it.
fn check_undo_keeps_links(patches: &[[&str; 2]], rules_version: u32) -> bool {
    let mut state = create_state();
    apply_command(&mut state, &Change::from_iter(["a", "b", "c", "d"].map(Operation::add_channel)))
        .unwrap();
    let mut before = state.snapshot.clone();
    for names in patches {
        before = state.snapshot.clone();
        let change =
            Change::from(Operation::from(AddPatch { channels: names.map(String::from).into() }));
        let request = Request { rules_version, ..Request::new(names.concat(), &change) };
        state.apply_request(&request).unwrap();
    }
    let inverse = Change::decode(state.audit.last().unwrap().inverse.as_ref().unwrap()).unwrap();
    let undone = state.snapshot.apply_change(&inverse).unwrap().snapshot;
    before.channels.values().all(|channel| undone.channels[&channel.id].patches == channel.patches)
}

#[test]
fn the_undo_of_a_patch_extension_keeps_the_earlier_links() {
    for patches in [[["a", "b"], ["b", "c"]], [["b", "c"], ["a", "c"]], [["a", "c"], ["b", "c"]]] {
        assert!(check_undo_keeps_links(&patches, 3), "{patches:?}");
        assert!(!check_undo_keeps_links(&patches, 2), "{patches:?}");
    }
}

#[test]
fn the_undo_of_a_merge_keeps_the_links_of_both_patches() {
    let patches = [["a", "b"], ["c", "d"], ["b", "c"]];
    assert!(check_undo_keeps_links(&patches, 4));
    assert!(!check_undo_keeps_links(&patches, 3));
}

#[test]
fn trimmed_audit_log_rebuilds_each_retained_version() {
    let mut state = create_state();
    let (snapshots, records): (Vec<_>, Vec<_>) = (0..4000)
        .map(|time_ms| {
            state
                .apply_request(&Request { time_ms, ..build_request(&format!("user{time_ms}")) })
                .unwrap();
            (state.snapshot.clone(), state.audit.last().unwrap().clone())
        })
        .unzip();
    state.trim_audit(state.audit.get_size() - 1);
    let decoded = State::decode(&state.encode()).unwrap();
    assert!(decoded == state && state.audit.get_segments().len() > 1);
    assert_eq!(decoded.rebuild_snapshot(Version(10)), None);
    assert!(decoded.audit.iter_from(snapshots[1700].revision).eq(records[1700..].iter().cloned()));
    for snapshot in snapshots[1700..].iter().step_by(97) {
        assert_eq!(decoded.rebuild_snapshot(snapshot.revision.version).as_ref(), Some(snapshot));
    }
}

#[test]
fn every_corrupt_byte_of_a_backup_is_detected() {
    let backup = create_state().encode();
    for index in 0..backup.len() {
        let mut corrupt = backup.clone();
        corrupt[index] ^= 1;
        assert!(State::decode(&corrupt).is_err() && State::decode(&backup[..index]).is_err());
    }
}

#[test]
fn revocation_needs_its_own_key_and_stops_requests_in_flight() {
    let mut state = create_state();
    let token = Token { hash: hash_token("text"), name: "roster".into(), ..Default::default() };
    state.apply_request(&Request::new("first", Command::AddToken(token))).unwrap();
    let token = Token::clone(state.find_token("text", 0).unwrap());
    let credential = Some(Credential::Token(Box::new(token)));
    let [before, after] = ["carl", "dora"]
        .map(|name| Request { credential: credential.clone(), ..build_request(name) });
    let [reused, revocation] =
        ["first", "second"].map(|key| Request::new(key, Command::RevokeToken("roster".into())));
    let errors = [before, reused, revocation, after]
        .map(|request| state.apply_request(&request).err().map(|error| error.kind()));
    assert_eq!(errors, [None, Some(Conflict), None, Some(Forbidden)]);
}

#[test]
fn undo_of_a_removal_returns_the_id_but_no_enrolment_token() {
    let (mut state, hash) = (create_state(), hash_token("unused"));
    let token =
        EnrolmentToken { hash, user: Some(1), expires_at_ms: i64::MAX, ..Default::default() };
    apply_command(&mut state, Command::AddEnrolmentToken(token)).unwrap();
    let find_ids = |state: &State| {
        (
            state.snapshot.find_user("anna").unwrap().id,
            state.snapshot.find_channel("crane").unwrap().id,
        )
    };
    let (ids, user, channel) = (find_ids(&state), "anna".into(), "crane".into());
    let operations = vec![RemoveUser { user }.into(), RemoveChannel { channel }.into()];
    let version = apply_command(&mut state, &Change { operations }).unwrap();
    let change = state.audit.last().unwrap().inverse.clone().unwrap();
    let intent = Some(format!("{UNDO_INTENT_PREFIX}{version}"));
    apply_command(&mut state, ChangeCommand { change, intent, ..Default::default() }).unwrap();
    assert_eq!((find_ids(&state), state.enrolments.tokens.len()), (ids, 0));
}
