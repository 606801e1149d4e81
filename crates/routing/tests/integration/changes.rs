use quayvox_routing::*;

fn apply(snapshot: &Snapshot, operations: impl IntoIterator<Item = Operation>) -> Applied {
    snapshot.apply_change(&operations.into_iter().collect()).unwrap()
}

const TALKER: UserId = UserId(1);
const LISTENER: UserId = UserId(2);
const OUTSIDER: UserId = UserId(3);

fn create_crew() -> (Snapshot, Route) {
    let users = ["talker", "listener", "Søren Ågård"].map(Operation::add_user);
    let channels = ["crane", "yard"].map(Operation::add_channel);
    let joins = ["talker", "listener"].map(|user| Operation::join_channel(user, "crane", false));
    let operations = users.into_iter().chain(channels).chain(joins);
    let snapshot = apply(&Snapshot::new(Lineage(1)), operations).snapshot;
    let route = snapshot.build_view(TALKER).unwrap().get_talk_route(ChannelId(1)).unwrap();
    (snapshot, route)
}

#[test]
fn passes_only_to_other_members() {
    let (snapshot, route) = create_crew();
    assert_eq!(snapshot.check_gate(&route, LISTENER), Verdict::Pass);
    for user in [TALKER, OUTSIDER] {
        assert_eq!(snapshot.check_gate(&route, user), Verdict::Deny(Denial::NotListening));
    }
}

#[test]
fn denies_frames_captured_before_a_mute_even_after_the_unmute() {
    let (snapshot, route) = create_crew();
    let muted = apply(&snapshot, [Operation::mute_user("talker")]).snapshot;
    assert_eq!(muted.check_gate(&route, LISTENER), Verdict::Deny(Denial::TalkerMuted));
    let unmuted = apply(&muted, [Operation::unmute_user("talker")]).snapshot;
    assert_eq!(unmuted.check_gate(&route, LISTENER), Verdict::Deny(Denial::StaleGrant));

    let renewed = unmuted.build_view(TALKER).unwrap().get_talk_route(route.channel).unwrap();
    assert_eq!(muted.check_gate(&renewed, LISTENER), Verdict::Hold);
    assert_eq!(snapshot.check_gate(&renewed, LISTENER), Verdict::Pass);
}

#[test]
fn keeps_the_grant_through_a_redundant_join_and_unmute() {
    let (snapshot, route) = create_crew();
    let operations =
        [Operation::unmute_user("talker"), Operation::join_channel("talker", "crane", false)];
    let applied = apply(&snapshot, operations);
    assert_eq!(applied.affected, Affected::default());
    assert_eq!(applied.snapshot.check_gate(&route, LISTENER), Verdict::Pass);
}

#[test]
fn routes_a_radio_check_to_its_talker_alone() {
    let (snapshot, _) = create_crew();
    let route =
        snapshot.build_view(TALKER).unwrap().get_talk_route(ChannelId::RADIO_CHECK).unwrap();
    assert_eq!(snapshot.check_gate(&route, TALKER), Verdict::Pass);
    assert_eq!(snapshot.check_gate(&route, LISTENER), Verdict::Deny(Denial::NotListening));
}

#[test]
fn changes_one_view_for_a_listen_only_join() {
    let applied = apply(&create_crew().0, [Operation::join_channel("Søren Ågård", "crane", true)]);
    assert_eq!(applied.affected.collect_view_users(&applied.snapshot), [OUTSIDER].into());
}

#[test]
fn matches_names_in_any_case_and_normalization_form() {
    let (snapshot, _) = create_crew();
    let name = " SØREN A\u{30a}GA\u{30a}RD ";
    assert_eq!(snapshot.find_user(name).unwrap().id, OUTSIDER);
    let change = [Operation::add_user("new"), Operation::add_user(name)].into_iter().collect();
    let error = snapshot.apply_change(&change).unwrap_err().to_string();
    assert!(error.starts_with("operations[1]: user \"SØREN ÅGÅRD\" already exists"), "{error}");
}

#[test]
fn applies_a_delta_only_to_its_exact_base() {
    let (base, _) = create_crew();
    let first = apply(&base, [Operation::mute_user("talker")]);
    let second = apply(&first.snapshot, [Operation::add_user("new")]);
    let fork = apply(&base, [Operation::mute_user("listener")]).snapshot;
    assert!(matches!(base.apply_delta(&second.delta), Err(ApplyDeltaError::Gap { .. })));
    assert!(matches!(fork.apply_delta(&second.delta), Err(ApplyDeltaError::Fork(_))));
    assert!(matches!(fork.apply_delta(&first.delta), Err(ApplyDeltaError::Stale { .. })));
}

#[test]
fn orders_views_by_lineage_first() {
    let (backup, route) = create_crew();
    let later =
        apply(&backup, [Operation::mute_user("listener")]).snapshot.build_view(LISTENER).unwrap();
    let restored = backup.start_lineage(Lineage(2)).build_view(LISTENER).unwrap();
    assert_eq!(View::apply_update(Some(&later), &restored.diff(Some(&later))).unwrap(), restored);
    assert!(matches!(
        View::apply_update(Some(&restored), &later.diff(None)),
        Err(ApplyViewError::Stale { .. })
    ));
    assert_eq!(restored.check_gate(&route), Verdict::Deny(Denial::OtherLineage));
}

#[test]
fn names_an_unknown_json_field() {
    let json = r#"{"op": "join", "user": "a", "channel": "b", "listenonly": true}"#;
    let error = serde_json::from_str::<Operation>(json).unwrap_err().to_string();
    assert!(error.contains("listenonly"), "{error}");
}

#[test]
fn an_addition_takes_a_requested_id_only_while_that_is_unused() {
    let add_user = |name: &str, id| {
        Operation::from(operation::AddUser { name: name.into(), id, ..Default::default() })
    };
    let removal = operation::RemoveUser { user: "Anna".into() }.into();
    let operations = [
        add_user("Anna", None),
        add_user("Bo", Some(7)),
        removal,
        add_user("Cy", Some(1)),
        add_user("Dora", None),
    ];
    let routes = Snapshot::default().apply_change(&Change::from_iter(operations)).unwrap().snapshot;
    assert_eq!(["Bo", "Cy", "Dora"].map(|name| routes.find_user(name).unwrap().id.0), [7, 1, 8]);
    for id in [0, 7, u32::MAX] {
        let error = routes.apply_change(&add_user("Eva", Some(id)).into()).unwrap_err();
        assert!(error.to_string().contains(&format!("user id {id} is in use, or outside")));
    }
}
