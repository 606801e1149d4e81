use quayvox_routing::operation::*;
use quayvox_routing::*;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::state::shift_tests::{Port, put_desk};
use crate::*;

const OWN: RestoreOptions = RestoreOptions { is_foreign: false, revives_removed_users: false };
const REVIVING: RestoreOptions = RestoreOptions { revives_removed_users: true, ..OWN };
const FOREIGN: RestoreOptions = RestoreOptions { is_foreign: true, ..OWN };

pub(in crate::state) fn restore_state(state: &mut State, backup: &State, options: RestoreOptions) {
    let (plan, before) = (state.plan_restore(backup, options).unwrap(), state.snapshot.revision);
    let request = Request::new(format!("restore {before}"), plan.command);
    let revision = state.apply_request(&request).unwrap();
    assert_eq!(revision, Revision::new(before.lineage.0, before.version.0 + 1));
    assert_eq!(State::decode(&state.encode()).unwrap(), *state);
}

impl Port {
    pub(in crate::state) fn restore_state(&mut self, backup: &State, options: RestoreOptions) {
        restore_state(&mut self.state, backup, options);
    }

    fn is_badge_valid(&self, badge: &str) -> bool {
        self.state.badges.find_badge_owner(badge, &self.state.snapshot).unwrap().is_some()
    }

    fn remove_user(&mut self, name: &str) {
        self.apply_operation(RemoveUser { user: name.into() });
    }
}

fn create_empty_port() -> Port {
    let mut port = Port::new();
    port.state = State::new(&crate::tests::cluster::build_snapshot(1), "other");
    port
}

/// Its only user is Carl, with Anna's id, a headset and the badge "badge-of-carl".
fn create_foreign_state() -> State {
    let mut port = create_empty_port();
    port.apply_operation(Operation::add_user("Carl"));
    port.apply_operation(AddHeadset { user: "Carl".into(), headset: 1 });
    port.set_badge("Carl", "badge-of-carl").unwrap();
    port.state
}

fn build_schedule(id: &str) -> Command {
    Command::Schedule(ScheduledChange { id: id.into(), due_at_ms: i64::MAX, ..Default::default() })
}

/// Describes by name all that a restore must reproduce.
fn describe_routes(routes: &Snapshot) -> Vec<String> {
    let get_site = |id: Option<SiteId>| id.map(|id| routes.topology.sites[&id].name.clone());
    let sort = |mut texts: Vec<String>| {
        texts.sort();
        texts
    };
    let users = routes.users.values().filter(|user| user.profile != Profile::Guest).map(|user| {
        let channels = routes.iter_user_channels(user);
        let rights =
            channels.map(|item| format!("{} {}", item.name, item.speakers.contains_key(&user.id)));
        let User { name, kind, number, dispatcher, muted, .. } = &**user;
        let line = user
            .line
            .as_ref()
            .map(|slot| (&slot.line.extension, routes.find_target_name(slot.line.target)));
        let fields = (
            name,
            kind,
            number,
            dispatcher,
            muted,
            get_site(user.site).filter(|_| line.is_none()),
            line,
        );
        format!("{fields:?} {:?}", sort(rights.collect()))
    });
    let channels = routes.iter_channels().map(|item| {
        let flags = [
            item.priority,
            item.safety_critical,
            item.evacuation,
            item.recorded,
            item.allows_pages,
        ];
        let links = item.patches.iter().map(|link| routes.channels[&link.channel].name.to_string());
        format!("{} {flags:?} {:?} {:?}", item.name, get_site(item.site), sort(links.collect()))
    });
    sort(users.chain(channels).collect())
}

/// Few names and numbers, so that they are often swapped, shared and reused.
fn draw_operations(routes: &Snapshot, rng: &mut SmallRng) -> Vec<Operation> {
    let user = routes.users.values().filter(|user| user.line.is_none()).choose(rng);
    let user = user.map_or(String::new(), |user| user.build_reference());
    let [channel, other, name] =
        ["Gang", "Gang", "Name"].map(|stem| format!("{stem} {}", rng.random_range(0..5)));
    let number = rng.random_bool(0.6).then(|| rng.random_range(1..8).to_string());
    let site = rng.random_bool(0.5).then(|| ["north", "south"][rng.random_range(0..2)].to_string());
    let [first, second, third, fourth] = [(); 4].map(|()| rng.random_bool(0.3));
    let operation = match rng.random_range(0..26) {
        0..3 => AddUser { name, site, number, dispatcher: first, ..Default::default() }.into(),
        3..5 => UpdateUser { user, name: Some(name), ..Default::default() }.into(),
        5 => UpdateUser {
            user,
            site,
            number: Some(number.unwrap_or_default()),
            dispatcher: Some(first),
            name: None,
        }
        .into(),
        6 => RemoveUser { user }.into(),
        7..9 => AddChannel {
            name: channel,
            site,
            priority: first,
            safety_critical: second,
            evacuation: third,
            recorded: fourth,
            id: None,
        }
        .into(),
        9 => UpdateChannel { channel, name: Some(other), site, ..Default::default() }.into(),
        10 => UpdateChannel {
            channel,
            priority: Some(first),
            safety_critical: Some(second),
            recorded: Some(third),
            ..Default::default()
        }
        .into(),
        11 => RemoveChannel { channel }.into(),
        12..16 => Operation::join_channel(&user, &channel, first),
        16 => Operation::leave_channel(&user, &channel),
        17 if first => Operation::unmute_user(&user),
        17 => Operation::mute_user(&user),
        18 => AddPatch { channels: vec![channel, other] }.into(),
        19 => RemovePatch { channel, companions: Vec::new() }.into(),
        20 => AddDevice { label: name, site, id: None }.into(),
        21 => AddHeadset { user, headset: rng.random() }.into(),
        22 => AllowPages { channel, allowed: first }.into(),
        23 => {
            let (name, profile) = (get_guest_user_name(&name), Profile::Guest.into());
            let join = Operation::join_channel(&name, &channel, first);
            return vec![
                AddExternalUser { name, site, profile, expires_at_ms: Some(1) }.into(),
                join,
            ];
        }
        _ => {
            let name = format!("Line {}", rng.random_range(0..2));
            let slots = routes.find_line(&name).unwrap_or_default();
            let Some(channel) = routes.find_channel(&channel) else {
                return derive_line_removal(&slots);
            };
            let target = LineTarget { channel: Some(channel.id.0), user: None };
            let line = Line { name, extension: number, target, ..Default::default() };
            return routes.derive_line_edit(&slots, &line, rng.random_range(1..3)).unwrap();
        }
    };
    vec![operation]
}

fn apply_random_changes(port: &mut Port, rng: &mut SmallRng) {
    for _ in 0..rng.random_range(0..120) {
        let operations = draw_operations(&port.state.snapshot, rng);
        _ = port.apply_command(&Change { operations });
    }
}

#[test]
fn a_restore_reproduces_random_routes_and_enrols_no_headset() {
    let collect_headsets = |routes: &Snapshot| {
        let users = routes.users.values().filter(|user| user.line.is_none());
        Vec::from_iter(users.flat_map(|user| user.headsets.iter().map(|id| (user.id, *id))))
    };
    for seed in 0..600 {
        let (mut port, rng) = (Port::new(), &mut SmallRng::seed_from_u64(seed));
        apply_random_changes(&mut port, rng);
        let mut source = Port::new();
        // An ancestor, a divergent backup, and another cluster's.
        match seed % 3 {
            0 => source.state = port.state.clone(),
            _ => apply_random_changes(&mut source, rng),
        }
        let options = if seed % 3 == 2 { FOREIGN } else { OWN };
        apply_random_changes(&mut port, rng);
        let (before, backup) = (port.state.snapshot.clone(), &source.state);
        let plan = port.state.plan_restore(backup, options);
        assert_eq!(plan.err(), None, "seed {seed}");
        port.restore_state(backup, options);
        let after = &port.state.snapshot;
        assert_eq!(describe_routes(after), describe_routes(&backup.snapshot), "seed {seed}");
        let mut expected = collect_headsets(&before);
        expected.retain(|(user, _)| after.users.contains_key(user));
        assert_eq!(collect_headsets(after), expected, "seed {seed}");
        if seed % 3 == 0 {
            let repeated = port.state.plan_restore(backup, options).unwrap();
            assert_eq!(
                Change::decode(&repeated.command.change).unwrap().operations,
                [],
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_restore_keeps_each_unchanged_right_holding_and_call() {
    let mut port = Port::new();
    port.apply_operation(Operation::join_channel("Anna", "Gang N", false));
    let backup = port.state.clone();
    port.sign_in("unit 1", "badge-of-anna").unwrap();
    port.apply_operation(StartCall { caller: "Anna".into(), callee: "Bo".into() });
    port.apply_operation(Operation::add_user("Carl"));
    let build_view = |port: &Port| port.state.snapshot.build_view(port.get_user("unit 1").id);
    let expected = build_view(&port);
    port.restore_state(&backup, OWN);
    assert!(port.state.snapshot.find_user("Carl").is_none());
    assert_eq!(build_view(&port), expected);
}

#[test]
fn a_restore_changes_no_credential_schedule_or_audit_record() {
    for options in [OWN, REVIVING, FOREIGN] {
        let mut port = Port::new();
        port.apply_command(put_desk(AccessRole::Admin, &[], "old hash")).unwrap();
        port.apply_command(build_schedule("cancelled")).unwrap();
        let backup = port.state.clone();
        port.apply_command(Command::RemoveAccountByName("desk".into())).unwrap();
        port.apply_command(Command::CancelScheduled("cancelled".into())).unwrap();
        port.apply_command(build_schedule("later")).unwrap();
        port.apply_operation(RevokeHeadset { user: "Anna".into(), headset: 1 });
        port.set_badge("Anna", "new").unwrap();
        let before = port.state.clone();
        port.restore_state(&backup, options);
        let after = &port.state;
        assert_eq!((&after.principals, &after.schedules), (&before.principals, &before.schedules));
        assert_eq!(
            (&after.badges, &after.snapshot.users),
            (&before.badges, &before.snapshot.users)
        );
        assert!(after.audit.iter().rev().skip(1).eq(before.audit.iter().rev()));
    }
}

#[test]
fn a_removed_user_returns_with_its_id_and_only_on_request_with_its_last_credentials() {
    for options in [OWN, REVIVING] {
        let mut port = Port::new();
        let (backup, id) = (port.state.clone(), port.get_user("Anna").id);
        port.set_badge("Anna", "new").unwrap();
        port.apply_operation(AddHeadset { user: "Anna".into(), headset: 2 });
        let (hash, user) = (hash_token("unused"), Some(id.0));
        let token = EnrolmentToken { hash, user, expires_at_ms: i64::MAX, ..Default::default() };
        port.apply_command(Command::AddEnrolmentToken(token)).unwrap();
        let revocation = Operation::from(RevokeHeadset { user: "Anna".into(), headset: 1 });
        let removal = RemoveUser { user: "Anna".into() }.into();
        port.apply_command(&Change::from_iter([revocation, removal])).unwrap();
        port.restore_state(&backup, options);
        let is_revived = options.revives_removed_users;
        let (user, headsets) =
            (port.get_user("Anna"), Vec::from_iter(is_revived.then_some(HeadsetId(2))));
        assert_eq!((user.id, &user.headsets), (id, &headsets));
        assert_eq!(
            ["badge-of-anna", "new"].map(|badge| port.is_badge_valid(badge)),
            [false, is_revived]
        );
        assert!(port.state.enrolments.tokens.is_empty());
    }
}

#[test]
fn no_number_of_mistakes_and_repairs_revives_a_replaced_credential() {
    let (mut port, foreign) = (Port::new(), create_foreign_state());
    let backup = port.state.clone();
    for round in 0..6 {
        port.restore_state(&foreign, RestoreOptions { revives_removed_users: true, ..FOREIGN });
        let carl = port.get_user("Carl");
        assert!(carl.id.0 > 4 && carl.headsets.is_empty() && !port.is_badge_valid("badge-of-carl"));
        port.restore_state(&backup, OWN);
        assert!(port.get_user("Bo").headsets.is_empty() && !port.is_badge_valid("badge-of-bo"));
        if round == 0 {
            port.set_badge("Anna", "new").unwrap();
            port.apply_operation(AddHeadset { user: "Anna".into(), headset: 2 });
            port.apply_operation(RevokeHeadset { user: "Anna".into(), headset: 2 });
        }
    }
    for _ in 0..2 {
        port.restore_state(&backup, REVIVING);
        let headsets = ["Anna", "Bo", "unit 1"].map(|name| port.get_user(name).headsets.len());
        assert_eq!(headsets, [0, 1, 1]);
        let results =
            ["badge-of-anna", "new", "badge-of-bo"].map(|badge| port.is_badge_valid(badge));
        assert_eq!(results, [false, true, true]);
    }
}

#[test]
fn a_backup_of_a_copy_of_this_cluster_gives_nobody_the_headset_of_another() {
    let (mut port, mut copy) = (Port::new(), Port::new());
    for (port, names) in [(&mut port, &["Carl"][..]), (&mut copy, &["Dora", "Eva"])] {
        for name in names {
            port.apply_operation(Operation::add_user(name));
            port.apply_operation(AddHeadset { user: (*name).into(), headset: 7 });
        }
    }
    let own_backup = port.state.clone();
    port.set_badge("Anna", "new").unwrap();
    port.remove_user("Anna");
    port.restore_state(&copy.state, REVIVING);
    // Anna's is that of her removal here. Of the others, only Eva's id has had no meaning here.
    let headsets = ["Anna", "Dora", "Eva"].map(|name| port.get_user(name).headsets.len());
    assert_eq!(headsets, [1, 0, 1]);
    assert_eq!(port.get_user("Eva").id, copy.get_user("Eva").id);
    port.restore_state(&own_backup, REVIVING);
    assert_eq!(["badge-of-anna", "new"].map(|badge| port.is_badge_valid(badge)), [false, true]);
    assert_eq!(port.get_user("Carl").headsets, [HeadsetId(7)]);
}

#[test]
fn a_removal_before_a_gap_in_the_audit_log_revives_nothing() {
    let mut port = Port::new();
    let backup = port.state.clone();
    port.remove_user("Anna");
    let later = port.state.snapshot.apply_change(&Operation::add_user("Carl").into()).unwrap();
    let snapshot = Some(later.snapshot.encode().into());
    port.state
        .adopt_update(&quayvox_protocol::distribution::Update { snapshot, ..Default::default() });
    port.restore_state(&backup, REVIVING);
    assert!(port.get_user("Anna").headsets.is_empty() && !port.is_badge_valid("badge-of-anna"));
}

#[test]
fn a_new_cluster_also_takes_accounts_schedules_and_badges() {
    let mut source = create_empty_port();
    source.apply_operation(Operation::add_site("east"));
    source.apply_operation(Operation::add_user("Anna"));
    source.apply_operation(AddHeadset { user: "Anna".into(), headset: 1 });
    source.set_badge("Anna", "badge-of-anna").unwrap();
    source.apply_command(put_desk(AccessRole::Dispatcher, &[2], "hash")).unwrap();
    source.apply_as_desk("1", build_schedule("night")).unwrap();
    let mut port = create_empty_port();
    port.apply_operation(Operation::add_site("west"));
    let tokens = port.state.principals.tokens.clone();
    port.restore_state(&source.state, FOREIGN);
    assert_eq!(port.state.find_account("desk").unwrap().sites, [3]);
    assert_eq!(port.state.schedules.records["night"].sites, [3]);
    assert!(port.is_badge_valid("badge-of-anna") && port.get_user("Anna").headsets.is_empty());
    assert_eq!(port.state.principals.tokens, tokens);
}

#[test]
fn a_mute_that_commits_during_a_restore_stays() {
    let mut port = Port::new();
    let backup = port.state.clone();
    port.apply_operation(Operation::join_channel("Anna", "Gang N", false));
    let plan = port.state.plan_restore(&backup, OWN).unwrap();
    port.apply_operation(Operation::mute_user("Anna"));
    port.apply_command(plan.command).unwrap();
    assert!(port.get_user("Anna").muted && port.get_user("Anna").channels.is_empty());
}

#[test]
fn a_restore_that_changes_no_credential_can_be_undone() {
    let mut port = Port::new();
    port.apply_operation(Operation::add_user("Carl"));
    let backup = port.state.clone();
    port.remove_user("Carl");
    port.apply_operation(Operation::mute_user("Bo"));
    let expected = describe_routes(&port.state.snapshot);
    port.restore_state(&backup, OWN);
    let inverse = port.state.audit.last().unwrap().inverse.clone().unwrap();
    port.apply_command(&Change::decode(&inverse).unwrap()).unwrap();
    assert_eq!(describe_routes(&port.state.snapshot), expected);
}

#[test]
fn a_staged_restore_has_the_result_of_an_unstaged_one() {
    let (mut prepared_count, mut patching_count) = (0, 0);
    for seed in 0..1500 {
        let (mut port, rng) = (Port::new(), &mut SmallRng::seed_from_u64(seed));
        // A change that edits a line is not prepared.
        let mut apply_changes = |port: &mut Port, max_count| {
            for _ in 0..rng.random_range(0..max_count) {
                let operations = draw_operations(&port.state.snapshot, rng);
                if !operations.iter().any(|item| matches!(item, Operation::SetLine(_))) {
                    _ = port.apply_command(&Change { operations });
                }
            }
        };
        apply_changes(&mut port, 150);
        let backup = port.state.clone();
        apply_changes(&mut port, 60);
        let command = port.state.plan_restore(&backup, REVIVING).unwrap().command;
        let request = Request::new("restore", command.clone());
        let [first, second] = [(); 2].map(|()| port.state.prepare_request(&request));
        apply_changes(&mut port, 4);

        let (mut expected, mut actual) = (port.state.clone(), port.state.clone());
        let result = expected.apply_request(&request);
        assert_eq!(actual.apply_prepared_request(&request, first), result, "seed {seed}");
        assert!(actual == expected, "seed {seed}");
        if second
            .and_then(|second| port.state.commit_prepared(&request, &command, second))
            .is_some()
        {
            let operations = Change::decode(&command.change).unwrap().operations;
            let is_patching =
                |item| matches!(item, &Operation::AddPatch(_) | &Operation::RemovePatch(_));
            prepared_count += 1;
            patching_count += u32::from(operations.iter().any(is_patching));
        }
    }
    assert!(prepared_count > 750 && patching_count > 75, "{prepared_count}, {patching_count}");
}

#[test]
fn only_a_restore_gives_a_person_the_name_of_a_guest_even_if_it_is_staged() {
    let (mut port, addition) = (Port::new(), Change::from(Operation::add_user("Ben (guest)")));
    let request = Request::new("add", &addition);
    let prepared = port.state.prepare_request(&request);
    assert!(port.state.clone().apply_prepared_request(&request, prepared).is_err());
    port.apply_request(Request { rules_version: 3, ..request }).unwrap();
    let backup = port.state.clone();
    port.remove_user("Ben (guest)");
    port.restore_state(&backup, OWN);
    assert!(port.get_user("Ben (guest)").is_employee());
}

#[test]
fn a_newer_backup_after_a_rebuild_is_matched_by_the_ids_that_both_histories_have() {
    let (mut port, mut lost) = (Port::new(), Port::new());
    for (user, name) in [("Anna", "Anna Berg"), ("Bo", "Anna")] {
        let (user, name) = (user.into(), Some(name.into()));
        lost.apply_operation(UpdateUser { user, name, ..Default::default() });
    }
    let (channel, name) = ("Gang N".into(), Some("Yard".into()));
    lost.apply_operation(UpdateChannel { channel, name, ..Default::default() });
    lost.apply_operation(Operation::add_user("Bo"));
    port.state.start_lineage(0, true);
    port.restore_state(&lost.state, OWN);
    let list_entities = |State { snapshot, .. }: &State| {
        let users =
            snapshot.users.values().map(|user| (user.id.0, user.name.clone(), user.headsets.len()));
        Vec::from_iter(
            users.chain(snapshot.iter_channels().map(|item| (item.id.0, item.name.clone(), 0))),
        )
    };
    assert_eq!(list_entities(&port.state), list_entities(&lost.state));
}

#[test]
fn no_undo_of_a_restore_separates_a_person_from_the_scim_record() {
    let provision = |port: &mut Port, base_serial, name: &str| {
        let record = Some(ProvisionedUser { user_name: "di".into(), ..Default::default() });
        let change = Some(ChangeCommand::new(&Operation::add_user(name).into()));
        let (id, person) = ("1".into(), Some(name.into()));
        let provision = Provision { id, base_serial, record, change, person };
        port.apply_command(Command::Provision(provision.into())).unwrap();
    };
    let mut port = Port::new();
    let older_backup = port.state.clone();
    provision(&mut port, 0, "Di");
    let newer_backup = port.state.clone();
    port.restore_state(&older_backup, OWN);
    assert_eq!(port.state.provisioned_users, newer_backup.provisioned_users);
    assert!(port.state.audit.last().unwrap().inverse.is_some());

    provision(&mut port, 1, "Di Berg");
    port.restore_state(&newer_backup, OWN);
    assert_eq!(port.state.provisioned_users, newer_backup.provisioned_users);
    assert!(port.state.audit.last().unwrap().inverse.is_none());
}

#[test]
fn a_restore_that_exceeds_one_change_is_refused_with_the_remedy() {
    let (channel_count, mut backup) = (250, State::default());
    let channels = Vec::from_iter((0..channel_count).map(|index| format!("Gang {index}")));
    let mut apply_change = |change: Change| {
        backup.snapshot = backup.snapshot.apply_change(&change).unwrap().snapshot;
    };
    apply_change(channels.iter().map(|name| Operation::add_channel(name)).collect());
    for index in 0..MAX_OPERATION_COUNT / channel_count {
        let user = format!("User {index}");
        let joins = channels.iter().map(|channel| Operation::join_channel(&user, channel, true));
        apply_change(std::iter::once(Operation::add_user(&user)).chain(joins).collect());
    }
    let message = State::default().plan_restore(&backup, FOREIGN).err().unwrap().message;
    assert!(
        message.contains("502250 operations") && message.contains("--restore-disk"),
        "{message}"
    );
}
