//! Pooled devices, employee numbers, calls, patches and browser users.

use quayvox_routing::operation::*;
use quayvox_routing::*;

struct Port(Snapshot);

impl Port {
    /// The users a, b and c speak in the channels A, B and C.
    fn new() -> Self {
        let mut port = Self(Snapshot::new(Lineage(1)));
        for name in ["a", "b", "c"] {
            port.apply(Operation::add_user(name));
            port.apply(Operation::add_channel(&name.to_uppercase()));
            port.apply(Operation::join_channel(name, name, false));
        }
        for label in ["unit 1", "unit 2"] {
            port.apply(AddDevice { label: label.into(), site: None, id: None });
            port.apply(AddHeadset { user: label.into(), headset: 1 });
        }
        port
    }

    fn apply(&mut self, operation: impl Into<Operation>) {
        self.0 = self.0.apply_change(&operation.into().into()).unwrap().snapshot;
    }

    fn get_error(&self, operation: impl Into<Operation>) -> String {
        self.0.apply_change(&operation.into().into()).unwrap_err().to_string()
    }

    fn build_view(&self, name: &str) -> View {
        self.0.build_view(self.0.find_user(name).unwrap().id).unwrap()
    }

    /// Returns the route of the user's call, or else of the user's channel.
    fn start_burst(&self, name: &str) -> Route {
        let view = self.build_view(name);
        view.get_talk_route(view.user.iter_memberships().last().unwrap()).unwrap()
    }

    /// Returns the names of those who hear `route`, on which relays and headsets must agree.
    fn list_listeners(&self, route: &Route) -> String {
        let listeners = self.0.users.values().filter(|user| {
            let view = self.build_view(&user.name);
            let is_passed = view.check_gate(route) == Verdict::Pass;
            let is_forwarded = self.0.check_talker(route) == Verdict::Pass
                && self.0.collect_heard_channels(&view.user).contains(&route.channel)
                && route.addresses_listener(view.user.id, true)
                && !self.0.predates_patch(route, view.user.id);
            assert_eq!(is_passed, is_forwarded, "{}", user.name);
            is_passed
        });
        Vec::from_iter(listeners.map(|user| &*user.name)).join(",")
    }
}

fn patch_channels(names: [&str; 2]) -> AddPatch {
    AddPatch { channels: names.map(Into::into).into() }
}

fn sign_in(user: &str, device: &str) -> SignIn {
    SignIn { user: user.into(), device: device.into() }
}

fn start_call(caller: &str, callee: &str) -> StartCall {
    StartCall { caller: caller.into(), callee: callee.into() }
}

fn add_numbered(name: &str, number: &str) -> AddUser {
    AddUser { name: name.into(), number: Some(number.into()), ..AddUser::default() }
}

#[test]
fn a_burst_crosses_only_the_links_under_which_it_began() {
    let mut port = Port::new();
    let unpatched = port.start_burst("a");
    port.apply(patch_channels(["A", "B"]));
    let with_b = port.start_burst("a");
    port.apply(patch_channels(["B", "C"]));
    let bursts = [unpatched, with_b, port.start_burst("a")];
    assert_eq!(bursts.map(|route| port.list_listeners(&route)), ["", "b", "b,c"]);

    port.apply(RemovePatch { channel: "B".into(), companions: Vec::new() });
    assert_eq!(bursts.map(|route| port.list_listeners(&route)), ["", "", "c"]);
    port.apply(patch_channels(["A", "B"]));
    assert_eq!(bursts.map(|route| port.list_listeners(&route)), ["", "", "c"]);
    assert!(bursts.iter().all(|route| port.build_view("a").is_route_valid(route)));
}

#[test]
fn a_call_reaches_only_the_other_party_until_it_ends() {
    let mut port = Port::new();
    port.apply(patch_channels(["A", "C"]));
    port.apply(start_call("a", "b"));
    let first = port.start_burst("a");
    assert_eq!(port.list_listeners(&first), "b");
    assert!(port.get_error(start_call("c", "b")).contains("another call"));
    assert!(port.get_error(AnswerCall { user: "a".into() }).contains("no such call"));
    port.apply(Operation::mute_user("a"));
    assert_eq!(port.list_listeners(&first), "");
    port.apply(Operation::unmute_user("a"));

    let second = port.start_burst("a");
    port.apply(start_call("a", "c"));
    assert_eq!(port.list_listeners(&second), "");
    port.apply(RemoveUser { user: "c".into() });
    assert_eq!((port.0.iter_calls().count(), port.build_view("a").call), (0, None));
}

#[test]
fn a_device_has_the_routes_of_its_present_holder_only() {
    let mut port = Port::new();
    port.apply(Operation::join_channel("b", "A", true));
    let route = port.start_burst("a");
    port.apply(sign_in("b", "unit 1"));
    assert_eq!(port.list_listeners(&route), "b,unit 1");
    port.apply(sign_in("b", "unit 2"));
    assert_eq!(port.list_listeners(&route), "b,unit 2");
    assert_eq!(port.build_view("unit 1").revision, port.0.revision);
    assert_eq!(port.build_view("unit 1").get_talk_route(ChannelId::RADIO_CHECK), None);

    port.apply(start_call("a", "b"));
    port.apply(sign_in("c", "unit 2"));
    assert_eq!((&*port.list_listeners(&route), port.0.iter_calls().count()), ("b", 0));
    port.apply(RevokeHeadset { user: "unit 2".into(), headset: 1 });
    assert_eq!(port.build_view("c").user.device, None);
    assert!(port.get_error(Operation::join_channel("unit 1", "A", true)).contains("pooled device"));
}

#[test]
fn a_relay_that_is_behind_follows_a_stated_sign_in() {
    let mut port = Port::new();
    port.apply(sign_in("a", "unit 1"));
    let (mut behind, device) = (port.0.clone(), port.0.find_user("unit 1").unwrap().id);
    for operation in [sign_in("b", "unit 1").into(), Operation::from(sign_in("b", "unit 2"))] {
        port.apply(operation);
        let user = port.build_view("unit 1").user;
        behind.override_rights(&port.0.extract_rights(&user));
        assert_eq!(behind.resolve_headset(device, HeadsetId(1)), Some(user.id));
    }
}

#[test]
fn people_with_numbers_may_share_a_name_which_then_denotes_none_of_them() {
    let mut port = Port::new();
    assert!(port.get_error(add_numbered("a", "1")).contains("employee number"));
    port.apply(add_numbered("Jan", "007"));
    assert!(port.get_error(add_numbered("Bo", "7")).contains(r#"belongs to user "Jan""#));
    assert!(port.get_error(Operation::add_user("Jan (7)")).contains("already exists"));
    port.apply(add_numbered("JAN", "8"));
    assert!(port.get_error(Operation::mute_user("jan")).ends_with(r#""Jan (007)", "JAN (8)""#));
    assert!(port.get_error(Operation::add_user("Jan")).contains("employee number"));
    assert!(port.0.find_user("Bo (8)").is_none());

    port.apply(RemoveUser { user: "Jan (8)".into() });
    assert_eq!(&*port.0.find_user("jan (7)").unwrap().name, "Jan");
}

#[test]
fn a_browser_user_has_routes_only_within_its_sites() {
    let mut port = Port::new();
    let set_site = |channel: &str, site: &str| UpdateChannel {
        channel: channel.into(),
        site: Some(site.into()),
        ..UpdateChannel::default()
    };
    for (channel, site) in [("A", "north"), ("B", "south"), ("C", "east")] {
        port.apply(Operation::add_site(site));
        port.apply(set_site(channel, site));
    }
    port.apply(PutBrowserUser { name: "desk".into(), sites: vec![0, 1] });
    port.apply(Operation::join_channel("desk", "A", true));
    port.apply(Operation::join_channel("desk", "B", true));
    assert!(port.get_error(Operation::join_channel("desk", "C", true)).contains("outside"));
    assert!(port.get_error(Operation::move_user("desk", "A", "C")).contains("outside"));

    port.apply(PutBrowserUser { name: "desk".into(), sites: vec![0] });
    assert_eq!(port.build_view("desk").channels.len(), 1);
    port.apply(set_site("A", "east"));
    assert_eq!(port.build_view("desk").channels.len(), 0);
}

#[test]
fn no_text_is_one_users_name_and_another_users_number() {
    let mut port = Port::new();
    port.apply(add_numbered("Jan", "7"));
    port.apply(add_numbered("9", "9"));
    port.apply(AddDevice { label: "008".into(), site: None, id: None });
    let device = AddDevice { label: "7".into(), site: None, id: None }.into();
    for operation in [Operation::add_user("07"), device, add_numbered("Bo", "8").into()] {
        assert!(port.get_error(operation).contains("cannot be both"));
    }
}
