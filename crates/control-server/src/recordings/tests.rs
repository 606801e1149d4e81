//! Timelines of intervals in which a relay's routes differ from the audit log's.

use quayvox_api::types::{TimelineEventKind, TimelineQuery};
use quayvox_control::{ChangeCommand, Command, Request, Restore};
use quayvox_protocol::recording::*;
use quayvox_routing::operation::*;
use quayvox_routing::{Change, Operation, Revision, Role};
use serde_json::{Value, json};

use super::Answers;
use super::channel_selector::ChannelSelector;
use super::route_history::{RouteHistory, format_channel_id};
use super::timeline::Incident;
use crate::analysis::audit_filter::AuditFilter;
use crate::analysis::audit_reader::{AuditCache, AuditReader};
use crate::route_archive::add_archived_routes;
use crate::state::NodeState;

fn apply_operations(state: &mut NodeState, time_ms: i64, operations: Value) {
    let change = Change { operations: serde_json::from_value(operations).unwrap() };
    let request =
        Request::new(format!("key-{time_ms}"), Command::Change(ChangeCommand::new(&change)));
    state.replicated.apply_request(&Request { time_ms, ..request }).unwrap();
    state.snapshot_cache.record_snapshot(std::time::Instant::now(), &state.replicated.snapshot);
}

/// Anna sends one frame in Yard, which is patched with Crane, to a relay that has missed `operation`.
/// Returns whether Crane's export has that frame, and the text of its holes.
fn export_while_cut_off(is_recorded: bool, operation: Value) -> (bool, String) {
    let mut state = NodeState::default();
    let (name, site, address) = ("relay".into(), "South".into(), "192.0.2.1:7400".into());
    let operations = vec![
        Operation::add_site("South"),
        AddNode { name, site, address, ..AddNode::default() }.into(),
    ];
    state.replicated.snapshot =
        state.snapshot.apply_change(&Change { operations }).unwrap().snapshot;
    apply_operations(
        &mut state,
        1000,
        json!([
            {"op": "add_channel", "name": "Crane", "recorded": is_recorded},
            {"op": "add_channel", "name": "Yard"},
            {"op": "add_user", "name": "Anna"},
            {"op": "join", "user": "Anna", "channel": "Yard"},
            {"op": "add_patch", "channels": ["Crane", "Yard"]},
        ]),
    );
    let applied = state.snapshot.clone();
    apply_operations(&mut state, 2000, json!([operation]));
    let Revision { lineage, version } = applied.revision;
    let (talker, channel) =
        (applied.find_user("Anna").unwrap().id.0, applied.find_channel("Yard").unwrap().id.0);
    let source = Source { talker, stream: 1, channel, lineage: lineage.0, grant: version.0 };
    let mut runs = RunBuilder::default();
    if is_recorded {
        runs.push_frame(
            Span { source, frame_count: 1, is_last: true, time_ms: 11_000, ..Span::default() },
            &[1],
        );
    }
    let coverage = vec![Coverage {
        relay: applied.topology.nodes.keys().next().unwrap().0,
        until_ms: 20_000,
        presence: vec![PresenceRecord { user: talker, is_reachable: true, ..Default::default() }],
        revisions: vec![RevisionRecord { revision: applied.revision.into(), since_ms: 1000 }],
        ..Coverage::default()
    }];
    let interval = 10_000..12_000;
    let mut history = RouteHistory::from_audit_log(&state, "Crane", &interval);
    history.update_relay_epochs(&state, &coverage);
    let evidence = Evidence { runs: runs.take_runs(), coverage, ..Evidence::default() };
    let (answers, utc_offset) = (Answers { evidence, ..Answers::default() }, jiff::tz::Offset::UTC);
    let incident = Incident { state: state.into(), history, answers, interval, utc_offset };
    let bursts = incident.collect_bursts();
    let events = incident.build_timeline(&bursts, false).events.into_iter();
    let holes = events.filter(|event| event.kind == TimelineEventKind::Hole);
    (bursts.iter().any(|burst| burst.payloads[&0] == [1]), holes.map(|hole| hole.text).collect())
}

#[test]
fn a_relay_that_has_not_begun_recording_leaves_a_hole() {
    let operation = json!({"op": "update_channel", "channel": "Crane", "recorded": true});
    let (_, holes) = export_while_cut_off(false, operation);
    assert_eq!(holes, "The recording lacks speech from South, where recording was not on yet.");
}

#[test]
fn speech_that_a_relay_stored_under_earlier_routes_is_exported() {
    for operation in
        [json!({"op": "remove_patch", "channel": "Crane"}), json!({"op": "add_user", "name": "Bo"})]
    {
        assert_eq!(export_while_cut_off(true, operation), (true, String::new()));
    }
    let operation = json!({"op": "update_channel", "channel": "Crane", "recorded": false});
    let hole = "The channel was recorded only where relays still had earlier routes.";
    assert_eq!(export_while_cut_off(true, operation), (true, hole.into()));
}

#[test]
fn a_removed_relay_hides_no_later_link_outage() {
    let mut state = NodeState::default();
    let mut operations = Vec::new();
    for (site, address) in [("North", "192.0.2.1:7400"), ("South", "192.0.2.2:7400")] {
        operations.push(Operation::add_site(site));
        let (name, site, address) = (site.to_lowercase(), site.into(), address.into());
        operations.push(AddNode { name, site, address, ..AddNode::default() }.into());
    }
    let control = AddNode {
        name: "control".into(),
        role: Role::Control.into(),
        site: "North".into(),
        address: "192.0.2.3:7400".into(),
        api_address: Some("192.0.2.3:7401".into()),
    };
    operations.push(control.into());
    state.replicated.snapshot =
        state.snapshot.apply_change(&Change { operations }).unwrap().snapshot;
    apply_operations(
        &mut state,
        1000,
        json!([
            {"op": "add_channel", "name": "Crane", "recorded": true},
            {"op": "add_user", "name": "Bo"},
            {"op": "join", "user": "Bo", "channel": "Crane"},
        ]),
    );
    apply_operations(&mut state, 3000, json!([{"op": "remove_node", "node": "south"}]));
    let user = state.snapshot.find_user("Bo").unwrap().id.0;
    let presence = [(0, true), (5000, false), (8000, true)].map(|(since_ms, is_reachable)| {
        PresenceRecord { user, since_ms, is_reachable, ..Default::default() }
    });
    let coverage = vec![Coverage {
        relay: state.snapshot.topology.nodes.keys().next().unwrap().0,
        until_ms: 20_000,
        presence: presence.into(),
        ..Coverage::default()
    }];
    let interval = 2000..10_000;
    let history = RouteHistory::from_audit_log(&state, "Crane", &interval);
    let evidence = Evidence { coverage, ..Evidence::default() };
    let (answers, utc_offset) = (Answers { evidence, ..Answers::default() }, jiff::tz::Offset::UTC);
    let incident = Incident { state: state.into(), history, answers, interval, utc_offset };
    let events = incident.build_timeline(&[], false).events.into_iter();
    let outages = events.filter(|event| event.kind == TimelineEventKind::LinkDown);
    assert_eq!(
        Vec::from_iter(outages.map(|outage| outage.text)),
        ["The headset's link was down from 00:00:05 to 00:00:08."]
    );
}

#[test]
fn a_user_who_was_added_after_the_last_change_of_the_channel_is_named() {
    let mut state = NodeState::default();
    apply_operations(&mut state, 1000, json!([{"op": "add_channel", "name": "Crane"}]));
    apply_operations(&mut state, 3000, json!([{"op": "add_user", "name": "Mette"}]));
    let user = state.snapshot.find_user("Mette").unwrap().id.0;
    apply_operations(&mut state, 20_000, json!([{"op": "remove_user", "user": "Mette"}]));
    let interval = 2000..10_000;
    let history = RouteHistory::from_audit_log(&state, "Crane", &interval);
    let (answers, utc_offset) = (Answers::default(), jiff::tz::Offset::UTC);
    let incident = Incident { state: state.into(), history, answers, interval, utc_offset };
    assert_eq!(incident.get_user_name(user, 2000), "Mette");
}

/// Anna talks in Crane through a drained relay, whose partner has no records. Bo is another member, whom
/// that relay hears from `heard_from_ms` on. Its records end at `until_ms`. Returns the holes of 10 to 12 s.
fn collect_holes_of_drained_site(heard_from_ms: i64, until_ms: i64) -> Vec<std::ops::Range<i64>> {
    let mut state = NodeState::default();
    let mut operations = vec![Operation::add_site("South")];
    for (name, address) in [("drained", "192.0.2.1:7400"), ("missing", "192.0.2.2:7400")] {
        let (name, site, address) = (name.into(), "South".into(), address.into());
        operations.push(AddNode { name, site, address, ..AddNode::default() }.into());
    }
    let drain = json!({"op": "update_node", "node": "drained", "draining": true});
    operations.push(serde_json::from_value(drain).unwrap());
    state.replicated.snapshot =
        state.snapshot.apply_change(&Change { operations }).unwrap().snapshot;
    apply_operations(
        &mut state,
        1000,
        json!([
            {"op": "add_channel", "name": "Crane", "recorded": true},
            {"op": "add_user", "name": "Anna"},
            {"op": "add_user", "name": "Bo"},
            {"op": "join", "user": "Anna", "channel": "Crane"},
            {"op": "join", "user": "Bo", "channel": "Crane"},
        ]),
    );
    let presence = [("Anna", 0), ("Bo", heard_from_ms)].map(|(name, since_ms)| {
        let user = state.snapshot.find_user(name).unwrap().id.0;
        PresenceRecord { user, since_ms, is_reachable: true, ..Default::default() }
    });
    let coverage = vec![Coverage {
        relay: state.snapshot.topology.nodes.keys().next().unwrap().0,
        until_ms,
        presence: presence.into(),
        ..Coverage::default()
    }];
    let interval = 10_000..12_000;
    let history = RouteHistory::from_audit_log(&state, "Crane", &interval);
    let evidence = Evidence { coverage, ..Evidence::default() };
    let (answers, utc_offset) = (Answers { evidence, ..Answers::default() }, jiff::tz::Offset::UTC);
    let incident = Incident { state: state.into(), history, answers, interval, utc_offset };
    let holes = incident.build_timeline(&[], true).events.into_iter();
    holes.map(|hole| hole.time.as_millisecond()..hole.until.unwrap().as_millisecond()).collect()
}

#[test]
fn a_drained_relay_stands_in_for_its_partner_only_while_it_hears_each_talker() {
    assert_eq!(collect_holes_of_drained_site(0, 20_000), []);
    assert_eq!(collect_holes_of_drained_site(11_000, 20_000), vec![10_000..11_000; 1]);
}

#[test]
fn a_drained_relay_does_not_stand_in_before_it_could_have_recorded_a_loss() {
    assert_eq!(collect_holes_of_drained_site(0, 12_500), vec![10_000..12_000; 1]);
    assert_eq!(collect_holes_of_drained_site(0, 15_000), []);
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_channel_whose_audit_records_an_earlier_release_discarded_is_found() {
    let mut state = NodeState::default();
    apply_operations(&mut state, 1000, json!([{"op": "add_user", "name": "Anna"}]));
    let restore = Restore { backup: state.replicated.encode().into(), ..Restore::default() };
    apply_operations(&mut state, 2000, json!([{"op": "add_channel", "name": "Crane"}]));
    let request = Request::new("restore", Command::Restore(restore));
    let request = Request { time_ms: 9000, rules_version: 2, ..request };
    state.replicated.apply_request(&request).unwrap();
    let history = RouteHistory::from_audit_log(&state, "Crane", &(3000..4000));
    assert!(history.iter_channels().next().is_some(), "known issue: the channel has no id");
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_channel_is_followed_through_an_undo_that_has_no_mark() {
    let mut state = NodeState::default();
    let addition = json!([{"op": "add_channel", "name": "Crane", "recorded": true}]);
    apply_operations(&mut state, 1000, addition);
    apply_operations(&mut state, 5000, json!([{"op": "remove_channel", "channel": "Crane"}]));
    // 0.2.0 logs an undo as an ordinary change.
    let inverse = state.audit.last().unwrap().inverse.clone().unwrap();
    apply_operations(
        &mut state,
        6000,
        json!(quayvox_routing::Change::decode(&inverse).unwrap().operations),
    );
    let rename = json!([{"op": "update_channel", "channel": "Crane", "name": "Lift"}]);
    apply_operations(&mut state, 7000, rename);
    let history = RouteHistory::from_audit_log(&state, "Lift", &(2000..3000));
    assert!(history.epochs[0].is_recorded(), "known issue: the earlier id is not linked");
}

/// Crane gives its name to Gate at 5 s. Then the log drops that change, and is copied to `directory`
/// as it grows.
fn create_trimmed_state(directory: &std::path::Path) -> std::sync::Arc<NodeState> {
    const MAX_SIZE: usize = 512 << 10;
    let mut state = NodeState::default();
    // A released restore gives the log its first base.
    let restore = Restore { backup: state.replicated.encode().into(), ..Restore::default() };
    let request = Request::new("restore", Command::Restore(restore));
    state.replicated.apply_request(&Request { rules_version: 3, ..request }).unwrap();
    let additions = ["Crane", "Gate"].map(|name| json!({"op": "add_channel", "name": name}));
    apply_operations(&mut state, 1000, json!(additions));
    let renames = [("Crane", "Old"), ("Gate", "Crane")]
        .map(|(channel, name)| json!({"op": "update_channel", "channel": channel, "name": name}));
    apply_operations(&mut state, 5000, json!(renames));
    for index in 0..6000 {
        let addition = json!([{"op": "add_user", "name": format!("{index:0100}")}]);
        apply_operations(&mut state, 10_000 + index, addition);
        state.replicated.trim_audit(MAX_SIZE);
        crate::route_archive::write_due_copy(directory, &state.audit, MAX_SIZE / 2).unwrap();
    }
    state.snapshot_cache = Default::default();
    assert!(state.audit.iter().next().unwrap().time_ms > 13_000);
    state.into()
}

#[test]
fn the_route_archive_has_the_routes_that_the_log_has_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let state = create_trimmed_state(directory.path());
    let read_history = |name, interval| {
        add_archived_routes(directory.path(), state.clone(), &interval)
            .map(|state| RouteHistory::from_audit_log(&state, name, &interval))
    };
    for (name, interval) in [("Crane", 2000..3000), ("Old", 2000..3000), ("Old", 2000..20_000)] {
        let history = read_history(name, interval).unwrap();
        let id = history.epochs[0].channel.as_ref().unwrap().id;
        assert_eq!(
            (id, history.is_incomplete),
            (state.snapshot.find_channel("Old").unwrap().id, false)
        );
    }
    for start_ms in (10_000..15_500).step_by(250) {
        let history = read_history("Crane", start_ms..start_ms + 300).unwrap();
        let user_count = history.epochs[0].snapshot.users.len() as i64;
        assert_eq!((user_count, history.is_incomplete), (start_ms - 9999, false));
    }
    for entry in directory.path().join("route-archive").read_dir().unwrap() {
        let path = entry.unwrap().path();
        let content = std::fs::read(&path).unwrap();
        std::fs::write(&path, "damaged").unwrap();
        assert!(!read_history("Crane", 12_000..12_010).unwrap().is_incomplete, "{path:?}");
        std::fs::write(&path, content).unwrap();
    }
    for entry in directory.path().join("route-archive").read_dir().unwrap() {
        std::fs::write(entry.unwrap().path(), "damaged").unwrap();
    }
    assert!(read_history("Crane", 2000..3000).is_err());
    assert!(read_history("Crane", 15_900..15_950).is_ok());
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_node_without_the_route_archive_takes_no_other_channel() {
    let [directory, successor] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let state = create_trimmed_state(directory.path());
    let state = add_archived_routes(successor.path(), state, &(2000..3000)).unwrap();
    let history = RouteHistory::from_audit_log(&state, "Crane", &(2000..3000));
    let other = state.snapshot.find_channel("Crane").unwrap().id;
    assert!(
        history.iter_channels().all(|channel| channel.id != other),
        "known issue: it takes Gate"
    );
}

#[test]
fn a_listener_has_the_name_of_each_time() {
    let mut state = NodeState::default();
    let operations = json!([
        {"op": "add_channel", "name": "Crane"},
        {"op": "add_user", "name": "Anna"},
        {"op": "join", "user": "Anna", "channel": "Crane", "listen_only": true},
    ]);
    apply_operations(&mut state, 1000, operations);
    apply_operations(
        &mut state,
        3000,
        json!([{"op": "update_user", "user": "Anna", "name": "Bo"}]),
    );
    let (interval, user) = (2000..5000, state.snapshot.find_user("Bo").unwrap().id.0);
    let history = RouteHistory::from_audit_log(&state, "Crane", &interval);
    let (answers, utc_offset) = (Answers::default(), jiff::tz::Offset::UTC);
    let incident = Incident { state: state.into(), history, answers, interval, utc_offset };
    assert_eq!([2500, 4000].map(|time_ms| incident.get_user_name(user, time_ms)), ["Anna", "Bo"]);
}

#[test]
fn emergency_speech_that_is_stored_without_audio_is_a_hole_in_a_recorded_crew() {
    let mut state = NodeState::default();
    let operations = json!([
        {"op": "add_channel", "name": "Crane", "recorded": true},
        {"op": "add_user", "name": "Anna"},
        {"op": "join", "user": "Anna", "channel": "Crane"},
    ]);
    apply_operations(&mut state, 1000, operations);
    let Revision { lineage, version } = state.snapshot.revision;
    let anna = state.snapshot.find_user("Anna").unwrap().id;
    let channel = quayvox_routing::ChannelId::from_alert_sender(anna).0;
    let source =
        Source { talker: anna.0, stream: 1, channel, lineage: lineage.0, grant: version.0 };
    let (first, mut runs) = (
        Span { source, frame_count: 1, time_ms: 11_000, ..Span::default() },
        RunBuilder::default(),
    );
    for index in 0..10 {
        let span = Span { is_last: index == 9, ..first.get_frame(index) };
        runs.push_frame(span, if index < 6 { &[] } else { &[1] });
    }
    let interval = 10_000..12_000;
    let history = RouteHistory::from_audit_log(&state, "Crane", &interval);
    let evidence = Evidence { runs: runs.take_runs(), ..Evidence::default() };
    let (answers, utc_offset) = (Answers { evidence, ..Answers::default() }, jiff::tz::Offset::UTC);
    let incident = Incident { state: state.into(), history, answers, interval, utc_offset };
    let bursts = incident.collect_bursts();
    assert_eq!(bursts[0].payloads[&6], [1]);
    let [hole] = &incident.build_timeline(&bursts, true).events[..] else {
        panic!("expected one hole")
    };
    assert_eq!(hole.text, "The recording lacks emergency speech of Anna's headset.");
    assert_eq!(
        [hole.time, hole.until.unwrap()].map(|time| time.as_millisecond()),
        [11_000, 11_120]
    );
}

#[test]
fn a_channel_id_selects_what_its_timeline_showed_after_the_name_has_passed_on() {
    let mut state = NodeState::default();
    let rename =
        |from: &str, to: &str| json!([{"op": "update_channel", "channel": from, "name": to}]);
    let channels = ["East", "Seven"].map(|name| json!({"op": "add_channel", "name": name}));
    apply_operations(&mut state, 1000, json!(channels));
    let [east, seven] = ["East", "Seven"].map(|name| state.snapshot.find_channel(name).unwrap().id);
    apply_operations(&mut state, 3000, rename("East", "Old"));
    apply_operations(&mut state, 6000, rename("Seven", "East"));
    for (shown, played, expected) in [
        (2000..5000, 4000..5000, east),
        (2000..8000, 4000..5000, east),
        (2000..8000, 7000..8000, seven),
    ] {
        let channel_id = format_channel_id([&RouteHistory::from_audit_log(&state, "East", &shown)]);
        let query = TimelineQuery { channel_id: Some(channel_id), ..TimelineQuery::default() };
        let selector = ChannelSelector::from_query(&query).ok().unwrap();
        let history = RouteHistory::from_selector(&state, &selector, &played);
        assert_eq!(Vec::from_iter(history.iter_channels().map(|channel| channel.id)), [expected]);
    }
    for text in ["", "1.2", "1.2.x", "1.2.3-"] {
        let query = TimelineQuery { channel_id: Some(text.into()), ..TimelineQuery::default() };
        assert!(ChannelSelector::from_query(&query).is_err(), "{text}");
    }
}

/// Mette makes each of `operations`, a second apart from 2 s on, while Anna holds Unit.
fn cut_off_holder(operations: &[Operation]) -> NodeState {
    let mut state = NodeState::default();
    apply_operations(
        &mut state,
        500,
        json!([
            {"op": "add_channel", "name": "Crane", "recorded": true},
            {"op": "add_user", "name": "Anna", "number": "71"},
            {"op": "add_user", "name": "Bo"},
            {"op": "add_device", "label": "Unit"},
            {"op": "join", "user": "Anna", "channel": "Crane"},
        ]),
    );
    let enrolment = AddHeadset { user: "Unit".into(), headset: 1 }.into();
    let sign_in = SignIn { device: "Unit".into(), user: "Anna".into() }.into();
    let changes = [vec![enrolment, sign_in]].into_iter();
    let changes = changes.chain(operations.iter().map(|operation| vec![operation.clone()]));
    for (operations, time_ms) in changes.zip((1000..).step_by(1000)) {
        let command = Command::Change(ChangeCommand::new(&Change { operations }));
        let request = Request::new(format!("key-{time_ms}"), command);
        state
            .replicated
            .apply_request(&Request { actor: "mette".into(), time_ms, ..request })
            .unwrap();
    }
    state
}

fn list_cutoff_operations() -> [(Operation, &'static str); 4] {
    [
        (SignOut { device: "Unit".into() }.into(), "signed out by mette"),
        (
            SignIn { device: "Unit".into(), user: "Bo".into() }.into(),
            "signed out by the sign-in of Bo",
        ),
        (
            RevokeHeadset { user: "Unit".into(), headset: 1 }.into(),
            "cut off by a revocation by mette",
        ),
        (RemoveUser { user: "Unit".into() }.into(), "cut off by a revocation by mette"),
    ]
}

#[test]
fn a_timeline_names_whoever_cut_off_the_holder_of_a_device() {
    for (operation, predicate) in list_cutoff_operations() {
        let state = cut_off_holder(&[operation]);
        let user = state.snapshot.find_user("Anna").unwrap().id.0;
        let presence = [(1000, true), (2050, false), (8000, true), (9000, false)].map(
            |(since_ms, is_reachable)| PresenceRecord {
                user,
                since_ms,
                is_reachable,
                ..Default::default()
            },
        );
        let coverage =
            vec![Coverage { until_ms: 20_000, presence: presence.into(), ..Coverage::default() }];
        let interval = 1500..10_000;
        let history = RouteHistory::from_audit_log(&state, "Crane", &interval);
        let answers = Answers {
            evidence: Evidence { coverage, ..Evidence::default() },
            ..Answers::default()
        };
        let utc_offset = jiff::tz::Offset::UTC;
        let incident = Incident { state: state.into(), history, answers, interval, utc_offset };
        let events = incident.build_timeline(&[], false).events.into_iter();
        let events =
            Vec::from_iter(events.map(|event| format!("{}: {}", event.user.unwrap(), event.text)));
        let cutoff = format!("mette: Anna was {predicate} from 00:00:02 to 00:00:08.");
        assert_eq!(events, [&cutoff, "Anna: The headset's link was down from 00:00:09."]);
    }
}

#[test]
fn a_search_for_a_worker_finds_whoever_took_the_device_under_any_of_their_names() {
    let rename =
        UpdateUser { user: "Anna".into(), name: Some("Ida".into()), ..UpdateUser::default() };
    for (operation, _) in list_cutoff_operations() {
        let state = cut_off_holder(&[rename.clone().into(), operation]);
        let (cache, record) = (AuditCache::default(), state.audit.last().unwrap());
        let reader = AuditReader::new(&state, &cache);
        for (text, is_match) in [("anna", true), ("Ida", true), ("71", true), ("Crane", false)] {
            let filter = AuditFilter::from_search(text, reader.get_histories());
            let found = filter.describe_matches(&reader, record, 1);
            assert_eq!(found.is_some(), is_match, "{text}");
            for line in found.iter().flat_map(|found| [&found.summary, &found.descriptions[0]]) {
                assert!(line.ends_with(" (Unit was held by Ida (71))"), "{line}");
            }
        }
    }
}

#[test]
fn a_device_that_its_holder_has_left_names_nobody() {
    let state = cut_off_holder(&[
        AddDevice { label: "Spare".into(), site: None, id: None }.into(),
        SignIn { device: "Spare".into(), user: "Anna".into() }.into(),
        RemoveUser { user: "Unit".into() }.into(),
    ]);
    let cache = AuditCache::default();
    let described =
        AuditReader::new(&state, &cache).describe_record(state.audit.last().unwrap(), 1, |_| true);
    assert_eq!(described.unwrap().summary, "remove user Unit");
}
