//! Badges, headsets' requests and browser voices.

use quayvox_routing::operation::*;
use quayvox_routing::*;

use crate::*;

pub(super) struct Port {
    pub state: State,
    pub max_rules_version: u32,
    time_ms: i64,
}

impl Port {
    /// Anna, "Gang N" and "unit 1" are at site 0; Bo, "Gang S" and "unit 2" at site 1.
    pub fn new() -> Self {
        let mut operations = Vec::new();
        for names in [["north", "Anna", "Gang N", "unit 1"], ["south", "Bo", "Gang S", "unit 2"]] {
            let [site, user, channel, label] = names.map(String::from);
            operations.push(Operation::add_site(&site));
            let site = Some(site);
            operations.extend([
                AddUser { name: user.clone(), site: site.clone(), ..Default::default() }.into(),
                AddChannel { name: channel, site: site.clone(), ..Default::default() }.into(),
                AddDevice { label: label.clone(), site, id: None }.into(),
                AddHeadset { user: label, headset: 1 }.into(),
                Operation::from(AddHeadset { user, headset: 1 }),
            ]);
        }
        let applied = Snapshot::new(Lineage(1)).apply_change(&Change { operations }).unwrap();
        let mut port = Self {
            state: State::new(&applied.snapshot, "token"),
            max_rules_version: RULES_VERSION,
            time_ms: 0,
        };
        port.set_badge("Anna", "badge-of-anna").unwrap();
        port.set_badge("Bo", "badge-of-bo").unwrap();
        port
    }

    pub fn apply_request(&mut self, request: Request) -> Result<Revision, Rejection> {
        self.time_ms += 1000;
        let rules_version = request.rules_version.min(self.max_rules_version);
        self.state.apply_request(&Request { time_ms: self.time_ms, rules_version, ..request })
    }

    pub fn apply_command(&mut self, command: impl Into<Command>) -> Result<Revision, Rejection> {
        self.apply_request(Request::new(self.time_ms.to_string(), command))
    }

    pub fn set_badge(&mut self, user: &str, badge: &str) -> Result<Revision, Rejection> {
        let hashes = self.state.badges.hash_assignments(b"key", [badge].into_iter())?;
        let change = Change::from_iter([ChangeBadge { user: user.into() }]);
        self.apply_command(ChangeCommand {
            badges: Some(hashes.into()),
            ..ChangeCommand::new(&change)
        })
    }

    pub fn get_user(&self, name: &str) -> &User {
        self.state.snapshot.find_user(name).unwrap()
    }

    fn create_request(&mut self, sender: &str, action: HeadsetAction) -> HeadsetRequest {
        self.time_ms += 1000;
        let (user, snapshot) = (self.get_user(sender).id, &self.state.snapshot);
        HeadsetRequest {
            user,
            headset: HeadsetId(1),
            nonce: self.time_ms as u64,
            holding_version: snapshot.build_view(user).unwrap().user.holding_changed_at,
            base_version: snapshot.revision.version,
            created_at_ms: self.time_ms,
            action,
        }
    }

    fn read_badge(&mut self, device: &str, badge: &str) -> HeadsetRequest {
        self.create_request(device, HeadsetAction::SignIn { badge: badge.into() })
    }

    fn deliver_request(&mut self, request: &HeadsetRequest) -> Result<Revision, RejectionCause> {
        let request = self.state.build_headset_request(request);
        request.and_then(|request| self.apply_request(request)).map_err(|error| error.cause())
    }

    fn send_action(&mut self, sender: &str, action: HeadsetAction) -> Result<(), RejectionCause> {
        let request = self.create_request(sender, action);
        self.deliver_request(&request).map(drop)
    }

    pub fn sign_in(&mut self, device: &str, badge: &str) -> Result<(), RejectionCause> {
        self.send_action(device, HeadsetAction::SignIn { badge: badge.into() })
    }

    /// Applies `command` in `session` of the account "desk".
    pub fn apply_as_desk(
        &mut self,
        session: &str,
        command: Command,
    ) -> Result<Revision, Rejection> {
        let account = Account::clone(self.state.find_account("desk").unwrap());
        self.apply_request(Request {
            actor: "desk".into(),
            sites: account.sites.clone(),
            credential: Some(Credential::Account(account.into())),
            session_id: Some(session.into()),
            session_start: Some(self.state.snapshot.revision.into()),
            ..Request::new(self.time_ms.to_string(), command)
        })
    }
}

pub(super) fn put_desk(role: AccessRole, sites: &[u32], password_hash: &str) -> Command {
    let (name, password_hash) = ("desk".into(), password_hash.into());
    let (role, sites) = (role.into(), sites.into());
    Command::PutAccount(Account { name, role, sites, password_hash, ..Account::default() })
}

#[test]
fn a_delayed_sign_in_never_overrides_a_later_one() {
    let mut port = Port::new();
    let mut same_user = port.read_badge("unit 1", "badge-of-anna");
    let same_device = port.read_badge("unit 2", "badge-of-bo");
    let in_flight = port.state.build_headset_request(&same_user).unwrap();
    let newest = port.read_badge("unit 2", " BADGE-of-anna");
    let revision = port.deliver_request(&newest).unwrap();

    assert_eq!(port.apply_request(in_flight).unwrap_err().cause(), RejectionCause::Conflict);
    // This one waited on the headset, so its relay is up to date.
    (same_user.nonce, same_user.base_version) = (1, revision.version);
    for request in [same_user, same_device] {
        assert_eq!(port.deliver_request(&request), Err(RejectionCause::Conflict));
    }
    assert_eq!(port.deliver_request(&newest), Ok(revision));
    assert_eq!(port.get_user("Anna").device, Some(port.get_user("unit 2").id));
}

#[test]
fn a_headset_acts_only_for_its_present_user_and_call() {
    let mut port = Port::new();
    let call = |callee: &str| HeadsetAction::StartCall { callee: callee.into() };
    assert_eq!(port.sign_in("Bo", "badge-of-anna"), Err(RejectionCause::NotPooled));
    assert_eq!(port.send_action("unit 1", call("Bo")), Err(RejectionCause::NoHolder));
    port.sign_in("unit 1", "badge-of-anna").unwrap();
    assert_eq!(port.send_action("unit 1", call("unit 2")), Err(RejectionCause::UnknownUser));
    port.send_action("unit 1", call("bo")).unwrap();
    let end_first = HeadsetAction::EndCall(port.get_user("Anna").call.unwrap());
    port.send_action("Bo", call("unit 1")).unwrap();
    assert_eq!(port.send_action("Bo", end_first), Err(RejectionCause::NoCall));
    let answer = HeadsetAction::AnswerCall(port.get_user("Anna").call.unwrap());
    port.send_action("unit 1", answer).unwrap();

    let revocation = RevokeHeadset { user: "unit 1".into(), headset: 1 };
    port.apply_command(&Change::from_iter([revocation])).unwrap();
    assert_eq!(port.sign_in("unit 1", "badge-of-anna"), Err(RejectionCause::NotEnrolled));
    assert_eq!(port.get_user("Bo").call, None);
}

#[test]
fn a_replaced_badge_stays_invalid_after_a_restore_or_a_rollback() {
    let mut port = Port::new();
    port.sign_in("unit 1", "badge-of-anna").unwrap();
    port.send_action("unit 1", HeadsetAction::StartCall { callee: "Bo".into() }).unwrap();
    let backup = port.state.encode();
    assert_eq!(State::decode(&backup).unwrap(), port.state);
    assert!(!String::from_utf8_lossy(&backup).contains("badge-of"));
    assert_eq!(port.set_badge("Bo", "badge-of-anna").unwrap_err().kind(), RejectionKind::Conflict);
    port.set_badge("Anna", "new").unwrap();
    port.sign_in("unit 1", "badge-of-bo").unwrap();

    let mut rolled_back = Port { state: State::decode(&backup).unwrap(), ..port };
    let snapshot = Some(port.state.snapshot.encode().into());
    let update = quayvox_protocol::distribution::Update { snapshot, ..Default::default() };
    rolled_back.state.adopt_update(&update);
    port.restore_state(&State::decode(&backup).unwrap(), RestoreOptions::default());
    for port in [&mut rolled_back, &mut port] {
        assert_eq!(port.get_user("unit 1").holder, Some(port.get_user("Bo").id));
        assert_eq!((port.get_user("Anna").device, port.get_user("Anna").call), (None, None));
        assert_eq!(port.sign_in("unit 2", "badge-of-anna"), Err(RejectionCause::UnknownBadge));
    }
    assert_eq!(State::decode(&port.state.encode()).unwrap(), port.state);
    port.sign_in("unit 1", "new").unwrap();
}

#[test]
fn a_site_limit_covers_devices_and_patches_but_not_their_side_effects() {
    let mut port = Port::new();
    port.apply_command(put_desk(AccessRole::Dispatcher, &[0], "hash")).unwrap();
    let patch = |other: &str| AddPatch { channels: vec!["Gang N".into(), other.into()] }.into();
    let yard = AddChannel { name: "Yard".into(), site: Some("north".into()), ..Default::default() };
    let setup = [yard.into(), Operation::join_channel("Bo", "Yard", false)];
    port.apply_command(&Change::from_iter(setup)).unwrap();
    port.sign_in("unit 1", "badge-of-bo").unwrap();
    for (operation, is_allowed) in [
        (patch("Gang S"), false),
        (patch("Yard"), true),
        (RemovePatch { channel: "Yard".into(), companions: Vec::new() }.into(), true),
        (SignOut { device: "unit 2".into() }.into(), false),
        (SignOut { device: "unit 1".into() }.into(), true),
        (Operation::from(AddDevice { label: "unit 3".into(), site: None, id: None }), false),
    ] {
        let result = port.apply_as_desk("1", (&Change::from(operation.clone())).into());
        let expected = (!is_allowed).then_some(RejectionKind::Forbidden);
        assert_eq!(result.err().map(|error| error.kind()), expected, "{operation:?}");
    }
}

#[test]
fn a_browser_route_ends_in_the_version_that_ends_its_right() {
    let update = |role, sites, password_hash| Some(put_desk(role, sites, password_hash));
    let sign_out =
        Command::RevokeSessions(SessionRevocation { account: "desk".into(), ..Default::default() });
    for (command, expected_channel_count) in [
        (update(AccessRole::Dispatcher, &[0][..], ""), Some(1)),
        (update(AccessRole::Dispatcher, &[0, 1], "other"), None),
        (update(AccessRole::Viewer, &[], ""), None),
        (Some(Command::RemoveAccountByName("desk".into())), None),
        (Some(sign_out), None),
        (Some(Command::EndVoices(())), Some(2)),
        (None, None),
    ] {
        let mut port = Port::new();
        port.apply_command(put_desk(AccessRole::Dispatcher, &[0, 1], "hash")).unwrap();
        let start = Command::StartVoice(StartVoice { headset: 5, expires_at_ms: 100_000 });
        let revision = port.apply_as_desk("1", start.clone()).unwrap();
        assert_eq!(port.apply_as_desk("1", start), Ok(revision));
        let name = get_browser_user_name("desk");
        let joins = ["Gang N", "Gang S"].map(|gang| Operation::join_channel(&name, gang, true));
        port.apply_as_desk("1", (&Change::from_iter(joins)).into()).unwrap();
        let enrolment = Change::from_iter([AddHeadset { user: name.clone(), headset: 6 }]);
        assert_eq!(port.apply_command(&enrolment).unwrap_err().kind(), RejectionKind::Forbidden);

        port.state = State::decode(&port.state.encode()).unwrap();
        if command.is_none() {
            port.time_ms = 100_000;
        }
        port.apply_command(command.clone().unwrap_or(Command::EndVoices(()))).unwrap();
        let channel_count = port.state.snapshot.find_user(&name).map(|user| user.channels.len());
        assert_eq!(channel_count, expected_channel_count, "{command:?}");
        assert_eq!(port.state.find_voice("1").is_some(), channel_count.is_some());
    }
}

#[test]
fn a_sign_in_or_a_call_is_no_conflict_for_an_operator() {
    let mut port = Port::new();
    let base_version = Some(port.state.snapshot.revision.version.0);
    port.sign_in("unit 1", "badge-of-anna").unwrap();
    port.send_action("Bo", HeadsetAction::StartCall { callee: "Anna".into() }).unwrap();
    let mute = ChangeCommand::new(&Operation::mute_user("Anna").into());
    let mute = ChangeCommand { base_version, ..mute };
    port.apply_command(mute.clone()).unwrap();
    port.send_action("unit 1", HeadsetAction::SignOut).unwrap();
    assert_eq!(port.apply_command(mute).unwrap_err().kind(), RejectionKind::Conflict);
}

/// Under those rules, the nodes that first applied the entry ignored `prepared_version`.
#[test]
fn a_prepared_request_of_rules_version_2_applies_like_an_unprepared_one() {
    let snapshots = [false, true].map(|is_prepared| {
        let mut port = Port::new();
        let stale = port.create_request("Anna", HeadsetAction::StartCall { callee: "Bo".into() });
        port.send_action("Anna", HeadsetAction::StartCall { callee: "Bo".into() }).unwrap();
        let crossed = port.create_request("Bo", HeadsetAction::StartCall { callee: "Anna".into() });
        for request in [crossed, stale] {
            let request = request.build_checked_request(&port.state, is_prepared);
            let _ = port.apply_request(Request { rules_version: 2, ..request.unwrap() });
        }
        port.state.snapshot
    });
    assert!(snapshots[0] == snapshots[1]);
}

#[test]
fn only_rules_version_3_corrects_the_time_of_an_emergency() {
    for (rules_version, expected_ms) in [(2, 9000), (3, 1000)] {
        let mut port = Port::new();
        for (raised_at_ms, is_correction) in [(9000, false), (1000, true)] {
            let records = vec![AlertRecord { raised_at_ms, is_correction, ..Default::default() }];
            let command = Command::RecordAlerts(AlertRecords { records });
            let request = Request::new(format!("alert {raised_at_ms}"), command);
            port.apply_request(Request { rules_version, ..request }).unwrap();
        }
        assert!(
            port.state.alerts.iter_records().map(|record| record.raised_at_ms).eq([expected_ms])
        );
    }
}

#[test]
fn from_rules_version_3_only_a_different_badge_gets_a_new_serial() {
    let cases = [(3, "badge-of-anna"), (3, "new-badge"), (2, "badge-of-anna")];
    let serials = cases.map(|(rules_version, badge)| {
        let mut port = Port::new();
        let hashes = port.state.badges.hash_assignments(b"key", [badge].into_iter()).unwrap();
        let change = Change::from_iter([ChangeBadge { user: "Anna".into() }]);
        let command = ChangeCommand { badges: Some(hashes.into()), ..ChangeCommand::new(&change) };
        port.apply_request(Request { rules_version, ..Request::new("again", command) }).unwrap();
        assert_eq!(port.sign_in("unit 1", badge), Ok(()));
        port.get_user("Anna").badge_serial
    });
    assert_eq!(serials, [1, 2, 2]);
}
