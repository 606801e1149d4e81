//! Profiles limit memberships and speech.

use quayvox_routing::operation::*;
use quayvox_routing::*;

const GUEST: &str = "Bob (guest)";

fn apply(snapshot: &Snapshot, operations: &[Operation]) -> Result<Snapshot, OperationError> {
    let change = Change::decode(&Change { operations: operations.to_vec() }.encode()).unwrap();
    match snapshot.apply_change(&change) {
        Ok(applied) => Ok(applied.snapshot),
        Err(ApplyChangeError::Operation { error, .. }) => Err(error),
        Err(error) => panic!("{error}"),
    }
}

fn set_safety_critical(channel: &str) -> Operation {
    UpdateChannel { channel: channel.into(), safety_critical: Some(true), ..Default::default() }
        .into()
}

fn add_patch(channels: [&str; 2]) -> Operation {
    AddPatch { channels: channels.map(Into::into).into() }.into()
}

/// The guest is in Gate. Anna speaks in Lift and Yard, and her headset 2 is a page.
fn create_port(profile: Profile) -> Snapshot {
    let mut operations = Vec::from(["Gate", "Lift", "Yard"].map(Operation::add_channel));
    operations.extend([
        set_safety_critical("Lift"),
        AddExternalUser { name: GUEST.into(), profile: profile.into(), ..Default::default() }
            .into(),
        AddHeadset { user: GUEST.into(), headset: 1 }.into(),
        Operation::join_channel(GUEST, "Gate", false),
        Operation::add_user("Anna"),
        Operation::join_channel("Anna", "Lift", false),
        Operation::join_channel("Anna", "Yard", false),
        AddHeadset { user: "Anna".into(), headset: 1 }.into(),
        AddHeadset { user: "Anna".into(), headset: 2 }.into(),
        SetHeadsetProfile { user: "Anna".into(), headset: 2, profile: Profile::Page.into() }.into(),
    ]);
    let snapshot = apply(&Snapshot::new(Lineage(1)), &operations).unwrap();
    let decoded = Snapshot::decode(&snapshot.encode()).unwrap();
    assert_eq!(decoded, snapshot);
    decoded
}

#[test]
fn no_operation_puts_a_guest_or_a_line_within_reach_of_a_safety_critical_channel() {
    let move_to = |channel| Operation::move_user(GUEST, "Gate", channel);
    for profile in [Profile::Guest, Profile::Line] {
        let port = create_port(profile);
        for operations in [
            vec![move_to("Lift")],
            vec![
                Operation::leave_channel(GUEST, "Gate"),
                Operation::join_channel(GUEST, "Lift", true),
            ],
            vec![set_safety_critical("Gate")],
            vec![add_patch(["Gate", "Lift"])],
            vec![add_patch(["Yard", "Lift"]), move_to("Yard")],
            vec![add_patch(["Gate", "Yard"]), add_patch(["Yard", "Lift"])],
            vec![add_patch(["Gate", "Yard"]), set_safety_critical("Yard")],
        ] {
            let error = apply(&port, &operations).unwrap_err();
            assert!(matches!(error, OperationError::UnsupervisedMember { .. }), "{operations:?}");
        }
        apply(&port, &[move_to("Yard"), add_patch(["Gate", "Lift"])]).unwrap();
    }
}

#[test]
fn a_guest_has_one_channel_one_device_and_no_employee_attribute() {
    let (port, user) = (create_port(Profile::Guest), || String::from(GUEST));
    let update = || UpdateUser { user: user(), ..Default::default() };
    for operation in [
        Operation::join_channel(GUEST, "Yard", true),
        AddHeadset { user: user(), headset: 2 }.into(),
        UpdateUser { name: Some("Bob".into()), ..update() }.into(),
        UpdateUser { number: Some("7".into()), ..update() }.into(),
        UpdateUser { dispatcher: Some(true), ..update() }.into(),
        ChangeBadge { user: user() }.into(),
        SetHeadsetProfile { user: user(), headset: 1, profile: Profile::Standard.into() }.into(),
    ] {
        let error = apply(&port, std::slice::from_ref(&operation)).unwrap_err();
        assert!(error.to_string().contains("the guest"), "{operation:?}: {error}");
    }
    let removed = apply(&port, &[RemoveUser { user: user() }.into()]).unwrap();
    assert_eq!([&port, &removed].map(|side| side.iter_external_users().count()), [1, 0]);
}

#[test]
fn a_page_speaks_within_reach_of_a_safety_critical_channel_only_if_allowed() {
    let port = create_port(Profile::Guest);
    let patched = apply(&port, &[add_patch(["Yard", "Lift"])]).unwrap();
    let allow = AllowPages { channel: "Lift".into(), allowed: true };
    let allowed = apply(&patched, &[allow.into()]).unwrap();
    for (snapshot, expected) in [(port, [false, true]), (patched, [false; 2]), (allowed, [true; 2])]
    {
        let anna = snapshot.find_user("Anna").unwrap().id;
        let view = snapshot.build_view(anna).unwrap();
        for (headset, expected) in [(1, [true; 2]), (2, expected)] {
            let profile = snapshot.get_headset_profile(anna, HeadsetId(headset));
            let own_view = View { profile, ..view.clone() };
            for (name, expected) in ["Lift", "Yard"].into_iter().zip(expected) {
                let route = view.get_talk_route(snapshot.find_channel(name).unwrap().id).unwrap();
                assert_eq!(snapshot.may_send_on(profile, &route), expected);
                assert_eq!(own_view.is_route_valid(&route), expected);
                assert_eq!(own_view.get_talk_route(route.channel).is_some(), expected);
            }
        }
    }
}

#[test]
fn an_emergency_reaches_no_guest_or_line_and_a_guests_reaches_its_channel() {
    for profile in [Profile::Guest, Profile::Line, Profile::Announcement] {
        let operations =
            [Operation::add_user("Ben"), Operation::join_channel("Ben", "Gate", false)];
        let port = apply(&create_port(profile), &operations).unwrap();
        let [guest, ben] = [GUEST, "Ben"].map(|name| port.find_user(name).unwrap().id);
        assert_eq!(
            [ben, guest].map(|sender| port.collect_crew(sender)),
            [vec![ben], vec![guest, ben]]
        );
    }
}

#[test]
fn forbidding_pages_is_a_loss_of_speech_for_those_who_have_one() {
    let set_allowed = |allowed| AllowPages { channel: "Lift".into(), allowed }.into();
    let ben = [Operation::add_user("Ben"), Operation::join_channel("Ben", "Lift", false)];
    let port = apply(&create_port(Profile::Guest), &ben).unwrap();
    let before = apply(&port, &[set_allowed(true), set_safety_critical("Yard")]).unwrap();
    let (lift, anna) =
        (before.find_channel("Lift").unwrap().id, before.find_user("Anna").unwrap().id);
    for operation in [set_allowed(false), add_patch(["Lift", "Yard"])] {
        let after = apply(&before, &[operation]).unwrap();
        let losses =
            collect_route_losses(&before, [&before, &after], &after.diff(&before), |_, _, _| true);
        assert_eq!(Vec::from_iter(losses), [(lift, Loss::Speech(anna))]);
    }
}

#[test]
fn a_relay_that_is_behind_serves_and_expires_a_guest_by_its_stated_rights() {
    let port = create_port(Profile::Guest);
    let addition =
        AddExternalUser { name: "Di".into(), profile: Profile::Guest.into(), ..Default::default() };
    let newer =
        apply(&port, &[addition.into(), Operation::join_channel("Di", "Gate", false)]).unwrap();
    let guest = newer.find_user("Di").unwrap();
    let route = newer.build_view(guest.id).unwrap().get_talk_route(guest.channels[0]).unwrap();
    let mut stated = port.clone();
    stated.override_rights(&newer.extract_rights(guest));
    assert!(stated.iter_external_users().any(|user| user.id == guest.id));
    let unknown = Route { grant: Version(route.grant.0 + 1), ..route };
    let cases = [(&port, route), (&stated, route), (&stated, unknown)];
    let results = cases.map(|(snapshot, route)| snapshot.may_send_on(Profile::Guest, &route));
    assert_eq!(results, [false, true, false]);
}
