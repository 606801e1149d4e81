//! A bridge's lines: their slots, calls and radios.

use quayvox_routing::operation::*;
use quayvox_routing::*;

fn apply_operations(snapshot: &Snapshot, operations: Vec<Operation>) -> Result<Snapshot, String> {
    let applied =
        snapshot.apply_change(&Change { operations }).map_err(|error| error.to_string())?;
    assert_eq!(snapshot.apply_delta(&applied.delta).unwrap().snapshot, applied.snapshot);
    assert_eq!(Snapshot::decode(&applied.snapshot.encode()).unwrap(), applied.snapshot);
    Ok(applied.snapshot)
}

fn add_bridge(name: &str, port: u16) -> Operation {
    let (name, site, address) = (name.into(), "north".into(), format!("127.0.0.1:{port}"));
    AddNode { name, role: Role::Bridge.into(), site, address, api_address: None }.into()
}

/// The channels Gate, Yard and Lift have the ids 1 to 3. Lift is safety-critical.
fn create_port() -> Snapshot {
    let operations = vec![
        Operation::add_site("north"),
        add_bridge("bridge-1", 1),
        Operation::add_channel("Gate"),
        Operation::add_channel("Yard"),
        AddChannel { name: "Lift".into(), safety_critical: true, ..Default::default() }.into(),
        Operation::add_user("Anna"),
        Operation::join_channel("Anna", "Gate", false),
    ];
    apply_operations(&Snapshot::new(Lineage(1)), operations).unwrap()
}

fn build_target(channel: u32) -> LineTarget {
    LineTarget { channel: Some(channel), user: None }
}

fn build_telephone(name: &str, channel: u32) -> Line {
    let (extension, target) = (Some("100".into()), build_target(channel));
    Line { name: name.into(), extension, target, ..Line::default() }
}

fn build_radio(port: u16, channel: u32, network: Option<&str>) -> Line {
    let radio = Radio {
        rtp_listen: Some(format!("127.0.0.1:{port}")),
        rtp_send: Some(format!("127.0.0.2:{port}")),
        network: network.map(Into::into),
        ..Radio::default()
    };
    let (name, target) = (format!("Radio {port}"), build_target(channel));
    Line { name, target, radio: Some(radio), ..Line::default() }
}

/// Edits the line called `name`, or adds `line` if there is none.
fn put_line(
    snapshot: &Snapshot,
    name: &str,
    line: Line,
    slot_count: u32,
) -> Result<Snapshot, String> {
    let previous = snapshot.find_line(name).unwrap_or_default();
    apply_operations(snapshot, snapshot.derive_line_edit(&previous, &line, slot_count)?)
}

fn set_call(snapshot: &Snapshot, call: Option<LineCall>) -> Result<Snapshot, String> {
    apply_operations(snapshot, snapshot.derive_call_change(snapshot.collect_lines()[0][0], call))
}

fn build_call(name: &str, channel: u32) -> LineCall {
    let (number, target) = ("2001".into(), build_target(channel));
    LineCall { id: 7, name: name.into(), number, target, ..LineCall::default() }
}

fn describe_slots(snapshot: &Snapshot) -> Vec<String> {
    Vec::from_iter(snapshot.iter_line_slots().map(|SlotUser { user, .. }| {
        let channels =
            Vec::from_iter(snapshot.iter_user_channels(user).map(|channel| &*channel.name));
        format!(
            "{} in {}{}",
            user.name,
            channels.join(","),
            if user.muted { ", muted" } else { "" }
        )
    }))
}

fn is_heard(snapshot: &Snapshot, talker: &str, listener: &str) -> bool {
    let [talker, listener] = [talker, listener]
        .map(|name| snapshot.build_view(snapshot.find_user(name).unwrap().id).unwrap());
    let route = talker.get_talk_route(talker.channels[0].id).unwrap();
    listener.check_gate(&route) == Verdict::Pass
}

#[test]
fn a_call_names_its_slot_and_its_end_restores_the_name_channel_and_speak_right() {
    let idle = put_line(&create_port(), "", build_telephone("Phone", 1), 2).unwrap();
    assert_eq!(describe_slots(&idle), ["Phone in Gate", "Phone #2 in Gate"]);
    assert!(is_heard(&idle, "Phone", "Phone #2"));
    let call = build_call("=Jan\u{202e}\r\n Berg", 2);
    let busy = set_call(&idle, Some(call.clone())).unwrap();
    let muted =
        apply_operations(&busy, vec![Operation::mute_user("Phone #1: =Jan Berg 2001")]).unwrap();
    assert_eq!(describe_slots(&muted)[0], "Phone #1: =Jan Berg 2001 in Yard, muted");
    let dropped = set_call(&muted, Some(LineCall { is_dropped: true, ..call })).unwrap();
    assert_eq!(describe_slots(&dropped)[0], "Phone #1: =Jan Berg 2001 in , muted");
    assert_eq!(describe_slots(&set_call(&dropped, None).unwrap()), describe_slots(&idle));
}

#[test]
fn a_call_ends_although_someone_has_taken_the_slots_name() {
    let idle = put_line(&create_port(), "", build_telephone("Phone", 1), 1).unwrap();
    let busy = set_call(&idle, Some(build_call(&"x".repeat(500), 1))).unwrap();
    let taken = apply_operations(&busy, vec![Operation::add_user("Phone")]).unwrap();
    assert_eq!(describe_slots(&set_call(&taken, None).unwrap()), ["Phone [2] in Gate"]);
}

#[test]
fn an_edit_renames_moves_and_resizes_a_line_but_leaves_a_call_in_its_channel() {
    let idle = put_line(&create_port(), "", build_telephone("Phone", 1), 3).unwrap();
    let busy = set_call(&idle, Some(build_call("", 1))).unwrap();
    let edited = put_line(&busy, "phone", build_telephone("Desk", 2), 2).unwrap();
    assert_eq!(describe_slots(&edited), ["Desk #1: 2001 in Gate", "Desk #2 in Yard"]);
    let error = apply_operations(&edited, vec![RemoveUser { user: "Desk #2".into() }.into()]);
    assert!(error.unwrap_err().contains("belongs to line \"Desk\""));
    let removal = derive_line_removal(&edited.find_line("Desk").unwrap());
    assert_eq!(apply_operations(&edited, removal).unwrap().users.len(), 1);
}

#[test]
fn refuses_a_line_or_a_call_within_reach_of_a_safety_critical_channel() {
    let patch =
        |channel: &str| vec![AddPatch { channels: vec![channel.into(), "Lift".into()] }.into()];
    let idle = put_line(&create_port(), "", build_telephone("Phone", 1), 1).unwrap();
    let patched = apply_operations(&idle, patch("Yard")).unwrap();
    for result in [
        put_line(&idle, "", build_radio(5004, 3, None), 1),
        put_line(&patched, "Phone", build_telephone("Phone", 2), 1),
        set_call(&idle, Some(build_call("", 3))),
        set_call(&patched, Some(build_call("", 2))),
        apply_operations(&idle, patch("Gate")),
        // The slot will return to Gate, although its call has taken it elsewhere.
        apply_operations(&set_call(&idle, Some(build_call("", 2))).unwrap(), patch("Gate")),
    ] {
        let error = result.expect_err("the change is refused");
        assert!(error.contains("safety-critical channel \"Lift\""), "{error}");
    }
}

#[test]
fn refuses_invalid_settings_and_two_lines_at_one_address() {
    let snapshot = put_line(&create_port(), "", build_telephone("Phone", 1), 1).unwrap();
    let snapshot = put_line(&snapshot, "", build_radio(5004, 1, None), 1).unwrap();
    let edit_radio = |edit: fn(&mut Radio)| {
        let mut line = build_radio(6000, 1, None);
        edit(line.radio.as_mut().unwrap());
        line
    };
    for (line, slot_count, expected) in [
        (build_telephone("PHONE", 1), 1, "already exists"),
        (build_telephone("Desk", 1), 1, "same extension"),
        (build_telephone("Desk", 1), 201, "max_calls must be in 1..=200"),
        (Line { extension: Some("1 0".into()), ..build_telephone("Desk", 1) }, 1, "extension must"),
        (build_radio(6000, 1, None), 2, "max_calls must be in 1..=1"),
        (edit_radio(|radio| radio.rtp_send = Some("127.0.0.2:5004".into())), 1, "same rtp_send"),
        (edit_radio(|radio| radio.rtp_listen = None), 1, "IP address"),
        (edit_radio(|radio| radio.lead_ms = Some(2001)), 1, "lead_ms must be in 0..=2000"),
        (edit_radio(|radio| radio.serial_port = Some("/dev/ttyS0".into())), 1, "set bridge"),
    ] {
        let error = put_line(&snapshot, "", line, slot_count).expect_err(expected);
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_slot_has_exactly_the_headsets_of_the_bridges() {
    let snapshot = put_line(&create_port(), "", build_telephone("Phone", 1), 1).unwrap();
    let get_headsets = |snapshot: &Snapshot| snapshot.find_user("Phone").unwrap().headsets.clone();
    assert_eq!(get_headsets(&snapshot), [HeadsetId(1)]);
    let replacement =
        vec![add_bridge("bridge-2", 2), RemoveNode { node: "bridge-1".into() }.into()];
    assert_eq!(get_headsets(&apply_operations(&snapshot, replacement).unwrap()), [HeadsetId(2)]);
    let enrolment = AddHeadset { user: "Phone".into(), headset: 9 }.into();
    assert!(apply_operations(&snapshot, vec![enrolment]).is_err());
    let (user, line) = ("Anna".into(), Some(build_telephone("Desk", 1).into()));
    assert!(apply_operations(&snapshot, vec![SetLine { user, line, index: 0 }.into()]).is_err());
}

#[test]
fn a_radio_transmits_only_the_radios_that_are_alone_on_another_named_network() {
    const NETWORKS: [Option<&str>; 4] = [None, Some("TETRA"), Some("VHF"), Some("vhf")];
    for combination in 0..4usize.pow(4) {
        let networks = [0, 1, 2, 3].map(|index| NETWORKS[combination >> (2 * index) & 3]);
        let patch = AddPatch { channels: vec!["Gate".into(), "Yard".into()] }.into();
        let mut snapshot = apply_operations(&create_port(), vec![patch]).unwrap();
        for (index, network) in (1..).zip(networks) {
            snapshot =
                put_line(&snapshot, "", build_radio(index, u32::from(index) % 2 + 1, network), 1)
                    .unwrap();
        }
        let keys = networks.map(|network| network.map(fold_name));
        for (talker, listener) in (0..16).map(|pair| (pair / 4, pair % 4)) {
            let [from, to] = [talker, listener].map(|index| format!("Radio {}", index + 1));
            let is_sole = keys.iter().filter(|key| **key == keys[talker]).count() == 1;
            let is_expected =
                talker != listener && keys[talker].is_some() && keys[listener].is_some() && is_sole;
            assert_eq!(
                is_heard(&snapshot, &from, &to),
                is_expected,
                "{networks:?}: {from} to {to}"
            );
            assert!(is_heard(&snapshot, &from, "Anna") && is_heard(&snapshot, "Anna", &to));
        }
    }
}

#[test]
fn a_dialled_number_may_have_separators_but_no_letters() {
    for (text, expected) in [
        ("+31 (10) 252-10.10", Some("+31102521010")),
        ("*21#", Some("*21#")),
        ("2001@other.example", None),
        ("1+1", None),
        ("+ -", None),
    ] {
        assert_eq!(normalize_dialled_number("number", text).ok().as_deref(), expected, "{text}");
    }
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    })]

    /// NFC expands U+0344, U+0958, U+FB2C and U+1D160.
    #[test]
    fn any_caller_gives_its_slot_a_valid_name(
        texts in proptest::array::uniform2("[\u{344}\u{958}\u{fb2c}\u{1d160}]{0,40}.{0,40}"),
    ) {
        let idle = put_line(&create_port(), "", build_telephone(&"L".repeat(48), 1), 1).unwrap();
        let call = LineCall { number: texts[1].clone(), ..build_call(&texts[0], 1) };
        let busy = set_call(&idle, Some(call.clone())).unwrap();
        let dropped = set_call(&busy, Some(LineCall { is_dropped: true, ..call })).unwrap();
        assert_eq!(describe_slots(&set_call(&dropped, None).unwrap()), describe_slots(&idle));
    }
}

#[test]
fn refuses_each_edit_of_an_idle_slot_that_its_next_caller_would_inherit() {
    let idle = put_line(&create_port(), "", build_telephone("Phone", 1), 2).unwrap();
    let busy = set_call(&idle, Some(build_call("", 1))).unwrap();
    let edits: [fn(&str) -> Operation; 5] = [
        |user| Operation::mute_user(user),
        |user| Operation::join_channel(user, "Yard", false),
        |user| Operation::join_channel(user, "Gate", true),
        |user| Operation::leave_channel(user, "Gate"),
        |user| Move { user: user.into(), from: "Gate".into(), to: "Yard".into() }.into(),
    ];
    for build_edit in edits {
        for user in ["Phone", "Phone #2"] {
            let error = apply_operations(&idle, vec![build_edit(user)]).unwrap_err();
            assert!(error.contains("has no call"), "{error}");
        }
        let edited = apply_operations(&busy, vec![build_edit("Phone #1: 2001")]).unwrap();
        let ended = set_call(&edited, None).unwrap();
        assert_eq!(describe_slots(&ended), describe_slots(&idle));
        assert!(is_heard(&ended, "Phone", "Anna"), "{:?}", build_edit("Phone"));
    }
}

#[test]
fn an_emergency_number_adds_a_slot_beside_those_of_max_calls() {
    let line = Line { emergency_number: Some("112".into()), ..build_telephone("Phone", 1) };
    let small = put_line(&create_port(), "", line.clone(), 1).unwrap();
    assert_eq!(describe_slots(&small), ["Phone in Gate", "Phone #0 in Gate"]);
    let large = put_line(&small, "Phone", line, MAX_CALLS_PER_LINE).unwrap();
    assert_eq!(large.iter_line_slots().filter(|entry| entry.slot.is_for_emergencies()).count(), 1);
    let cleared = put_line(&large, "Phone", build_telephone("Phone", 1), 1).unwrap();
    assert_eq!(describe_slots(&cleared), ["Phone in Gate"]);
}

#[test]
fn the_call_to_an_emergency_number_hears_no_evacuation() {
    let line = Line { emergency_number: Some("112".into()), ..build_telephone("Phone", 1) };
    let snapshot = put_line(&create_port(), "", line, 1).unwrap();
    let site = *snapshot.topology.sites.keys().next().unwrap();
    let users = ["Phone", "Phone #0"].map(|name| snapshot.find_user(name).unwrap());
    assert_eq!(users.map(|user| user.hears_evacuation(site, true)), [true, false]);
}

#[test]
fn a_line_hears_the_evacuations_of_its_own_site_unless_it_ignores_them() {
    let site = Some("south".into());
    let operations = vec![
        Operation::add_site("south"),
        AddChannel { name: "Quay".into(), site, ..Default::default() }.into(),
    ];
    let port = apply_operations(&create_port(), operations).unwrap();
    // The bridge is at the first site. Only channel 4 has a site.
    let sites = Vec::from_iter(port.topology.sites.keys().copied());
    for (channel, ignores_evacuations, expected) in
        [(1, false, [true, false]), (4, false, [false, true]), (4, true, [false, false])]
    {
        let line = Line { ignores_evacuations, ..build_telephone("Phone", channel) };
        let snapshot = put_line(&port, "", line, 1).unwrap();
        let user = snapshot.find_user("Phone").unwrap();
        assert_eq!([0, 1].map(|index| user.hears_evacuation(sites[index], index == 0)), expected);
        assert!(!user.is_on_roll_calls());
    }
}
