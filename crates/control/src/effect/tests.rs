use std::time::Duration;

use quayvox_protocol::distribution::{RelayReport, RelayToControl, SessionReport, SessionReports};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::operation::{AddHeadset, AddNode, RevokeHeadset};
use quayvox_routing::*;

use super::*;

const ANNA: u32 = 1;
const BO: u32 = 2;

/// One site with three relays. Anna and Bo speak in one channel; each has one headset, at version 1
/// on relays 1 and 2.
struct Fixture {
    now: LocalTime,
    snapshot: Snapshot,
    evidence: Evidence,
    reachable_relays: Vec<u32>,
}

impl Fixture {
    fn new() -> Self {
        let mut operations = vec![Operation::add_site("North"), Operation::add_channel("Crane")];
        operations.extend((1..=3).map(|index| {
            let (name, address) = (format!("relay-{index}"), format!("192.0.2.{index}:7400"));
            Operation::from(AddNode { name, site: "North".into(), address, ..AddNode::default() })
        }));
        for user in ["Anna", "Bo"] {
            let headset = AddHeadset { user: user.into(), headset: 7 }.into();
            operations.extend([
                Operation::add_user(user),
                headset,
                Operation::join_channel(user, "Crane", false),
            ]);
        }
        let mut fixture = Self {
            now: LocalTime::MIN_START,
            snapshot: Snapshot::new(Lineage(1)),
            evidence: Evidence::default(),
            reachable_relays: vec![1, 2, 3],
        };
        fixture.apply_change(Change { operations });
        for (relay, user) in [(1, ANNA), (2, ANNA), (1, BO), (2, BO)] {
            fixture.report_session(relay, user, Some((1, 1)));
        }
        fixture.advance_ms(1000);
        fixture
    }

    /// The reachable relays store the change at once.
    fn apply_change(&mut self, change: impl Into<Change>) -> EffectTracker {
        let (before, change) = (self.snapshot.clone(), change.into());
        self.snapshot = before.apply_change(&change).unwrap().snapshot;
        self.evidence.remove_revoked(&self.snapshot);
        self.advance_ms(0);
        EffectTracker::new(&before, &self.snapshot, &change, &self.evidence)
    }

    fn advance_ms(&mut self, duration_ms: u64) {
        self.now += Duration::from_millis(duration_ms);
        for relay in self.reachable_relays.clone() {
            self.evidence.record_message(
                self.now,
                NodeId(relay),
                &RelayToControl::Status(RelayReport::default()),
            );
            self.send_reports(relay, Vec::new());
        }
    }

    fn send_reports(&mut self, relay: u32, sessions: Vec<SessionReport>) {
        let reports = SessionReports {
            is_complete: false,
            sessions,
            stored: Some(self.snapshot.revision.into()),
        };
        self.evidence.record_message(self.now, NodeId(relay), &RelayToControl::Sessions(reports));
    }

    /// `versions` are the applied and the stored one; `None` ends the session.
    fn report_session(&mut self, relay: u32, user: u32, versions: Option<(u64, u64)>) {
        let report = SessionReport {
            user,
            headset: 7,
            is_attached: versions.is_some(),
            is_reachable: versions.is_some(),
            applied: versions.map(|(applied, _)| Revision::new(1, applied).into()),
            stored: versions.map(|(_, stored)| Revision::new(1, stored).into()),
            ..SessionReport::default()
        };
        self.send_reports(relay, vec![report]);
    }

    /// The sessions of `user` fall silent, and then time out.
    fn report_silence(&mut self, user: u32) {
        let silent = SessionReport { user, headset: 7, is_attached: true, ..Default::default() };
        for relay in 1..=2 {
            self.send_reports(relay, vec![silent]);
            self.report_session(relay, user, None);
        }
    }

    /// Relay 1 falls silent, and relay 2 loses `users`.
    fn cut_off_relay(&mut self, users: &[u32]) {
        self.reachable_relays = vec![2, 3];
        users.iter().for_each(|user| self.report_session(2, *user, None));
        self.advance_ms(4000);
    }

    /// Returns `Err` with the users of the lagging headsets unless the change is in effect.
    fn check_effect(&self, tracker: &mut EffectTracker) -> Result<(), Vec<u32>> {
        match tracker.check_effect(&self.evidence.capture(self.now), &self.snapshot.topology) {
            true => Ok(()),
            false => {
                Err(tracker.iter_lagging_headsets().map(|tracked| tracked.user.id.0).collect())
            }
        }
    }
}

#[test]
fn a_change_on_all_relays_is_in_effect_once_one_relay_reports_each_online_headset() {
    let mut fixture = Fixture::new();
    let mut mute = fixture.apply_change(Operation::mute_user("Anna"));
    assert_eq!(fixture.check_effect(&mut mute), Err(vec![ANNA, BO]));
    let mut repetition = fixture.apply_change(Operation::mute_user("Anna"));
    fixture.report_session(2, ANNA, Some((2, 1)));
    assert_eq!(fixture.check_effect(&mut repetition), Err(vec![BO]));
    fixture.report_session(1, BO, Some((2, 1)));
    assert_eq!(fixture.check_effect(&mut mute), Ok(()));
}

#[test]
fn a_headset_that_has_just_fallen_silent_may_play_for_300_ms() {
    let mut fixture = Fixture::new();
    let mut mute = fixture.apply_change(Operation::mute_user("Anna"));
    fixture.report_session(1, ANNA, Some((2, 2)));
    (1..=2).for_each(|relay| fixture.report_session(relay, BO, None));
    fixture.advance_ms(299);
    assert!(fixture.check_effect(&mut mute).is_err());
    fixture.advance_ms(1);
    assert_eq!(fixture.check_effect(&mut mute), Ok(()));
}

#[test]
fn a_mute_waits_for_the_frames_of_the_same_users_previous_channel() {
    let mut fixture = Fixture::new();
    fixture.apply_change(Operation::add_user("Carl"));
    fixture.advance_ms(300);
    fixture.apply_change(Operation::leave_channel("Anna", "Crane"));
    let mut mutes = ["Anna", "Carl"].map(|user| fixture.apply_change(Operation::mute_user(user)));
    fixture.report_session(1, ANNA, Some((4, 4)));
    assert_eq!(mutes.each_mut().map(|mute| fixture.check_effect(mute).is_ok()), [false, true]);
    fixture.advance_ms(300);
    assert_eq!(fixture.check_effect(&mut mutes[0]), Ok(()));
}

#[test]
fn headsets_behind_a_cut_off_relay_lag_until_it_returns() {
    let mut fixture = Fixture::new();
    let cut_at = fixture.now;
    fixture.cut_off_relay(&[ANNA, BO]);
    let revocation = RevokeHeadset { user: "Bo".into(), headset: 7 }.into();
    let mut trackers = [
        (Operation::mute_user("Anna"), vec![ANNA, BO]),
        (Operation::unmute_user("Anna"), vec![ANNA, BO]),
        (revocation, vec![BO]),
        (Operation::mute_user("Bo"), vec![ANNA, BO]),
    ]
    .map(|(operation, expected)| (fixture.apply_change(operation), expected));
    fixture.advance_ms(86_400_000);
    for (tracker, expected) in &mut trackers {
        assert_eq!(fixture.check_effect(tracker), Err(expected.clone()));
    }
    let contact = fixture.evidence.find_last_contact(UserId(ANNA), HeadsetId(7)).unwrap();
    assert_eq!((contact.time, contact.relay), (cut_at, NodeId(2)));
    fixture.reachable_relays.push(1);
    [ANNA, BO].into_iter().for_each(|user| fixture.report_session(1, user, None));
    fixture.advance_ms(300);
    assert!(trackers.iter_mut().all(|(tracker, _)| fixture.check_effect(tracker).is_ok()));
}

#[test]
fn with_a_relay_unreachable_a_mute_is_in_effect_300_ms_after_the_talker_stores_it() {
    let mut fixture = Fixture::new();
    fixture.cut_off_relay(&[BO]);
    let mut mute = fixture.apply_change(Operation::mute_user("Anna"));
    fixture.report_session(2, ANNA, Some((2, 1)));
    fixture.advance_ms(1000);
    assert_eq!(fixture.check_effect(&mut mute), Err(vec![ANNA, BO]));
    fixture.report_session(2, ANNA, Some((2, 2)));
    fixture.report_session(2, ANNA, None);
    fixture.advance_ms(299);
    assert_eq!(fixture.check_effect(&mut mute), Err(vec![BO]));
    fixture.advance_ms(1);
    assert_eq!(fixture.check_effect(&mut mute), Ok(()));
}

#[test]
fn a_headset_that_was_never_seen_may_have_started_on_an_unreachable_relay() {
    let mut fixture = Fixture::new();
    fixture.apply_change(Operation::from(AddHeadset { user: "Anna".into(), headset: 8 }));
    fixture.cut_off_relay(&[]);
    let mut mute = fixture.apply_change(Operation::mute_user("Anna"));
    [ANNA, BO].into_iter().for_each(|user| fixture.report_session(2, user, Some((3, 3))));
    fixture.advance_ms(60_000);
    assert_eq!(fixture.check_effect(&mut mute), Err(vec![ANNA]));
    assert_eq!(fixture.evidence.find_last_contact(UserId(ANNA), HeadsetId(8)), None);
}

#[test]
fn a_restarted_control_node_claims_no_effect_before_relays_report() {
    let mut fixture = Fixture::new();
    (fixture.evidence, fixture.reachable_relays) = Default::default();
    for operation in [Operation::mute_user("Anna"), Operation::unmute_user("Anna")] {
        let mut tracker = fixture.apply_change(operation);
        assert_eq!(fixture.check_effect(&mut tracker), Err(vec![ANNA, BO]));
    }
}

#[test]
fn a_mute_waits_3_s_for_a_talker_whose_relays_have_restarted() {
    for does_return in [false, true] {
        let mut fixture = Fixture::new();
        for relay in [NodeId(1), NodeId(2)] {
            let reports = SessionReports { is_complete: true, ..SessionReports::default() };
            fixture.evidence.record_message(fixture.now, relay, &RelayToControl::Sessions(reports));
        }
        let mut mute = fixture.apply_change(Operation::mute_user("Anna"));
        fixture.advance_ms(2999);
        assert_eq!(fixture.check_effect(&mut mute), Err(vec![ANNA]));
        if does_return {
            fixture.report_session(1, ANNA, Some((2, 1)));
        } else {
            fixture.advance_ms(1);
            // The talker may still run with the old view.
            assert_eq!(fixture.check_effect(&mut mute), Err(vec![ANNA]));
            fixture.report_session(1, ANNA, Some((2, 1)));
        }
        assert_eq!(fixture.check_effect(&mut mute), Ok(()));
    }
}

#[test]
fn a_pooled_device_confirms_its_sign_in_and_the_changes_of_its_holder() {
    use quayvox_routing::operation::{AddDevice, SignIn};
    const DEVICE: u32 = 3;
    let sign_in = |user: &str| Operation::from(SignIn { device: "A17".into(), user: user.into() });
    let mut fixture = Fixture::new();
    fixture.apply_change(Change::from_iter([
        AddDevice { label: "A17".into(), site: None, id: None }.into(),
        AddHeadset { user: "A17".into(), headset: 7 }.into(),
        sign_in("Anna"),
    ]));
    fixture.report_session(2, DEVICE, Some((2, 2)));
    let mut mute = fixture.apply_change(Operation::mute_user("Bo"));
    [ANNA, BO].into_iter().for_each(|user| fixture.report_session(2, user, Some((3, 3))));
    assert_eq!(fixture.check_effect(&mut mute), Err(vec![DEVICE]));

    // The relay that is cut off would still serve the device as Anna.
    fixture.cut_off_relay(&[]);
    let mut handover = fixture.apply_change(sign_in("Bo"));
    [ANNA, BO, DEVICE].into_iter().for_each(|user| fixture.report_session(2, user, Some((4, 3))));
    assert_eq!(fixture.check_effect(&mut handover), Err(vec![DEVICE]));
    fixture.report_session(2, DEVICE, Some((4, 4)));
    fixture.advance_ms(300);
    assert_eq!(fixture.check_effect(&mut handover), Ok(()));
}

#[test]
fn a_change_waits_for_the_headsets_that_an_earlier_lagging_change_has_not_reached() {
    use quayvox_routing::operation::{AddDevice, RemoveChannel, SignIn, SignOut};
    let revoke = |user: &str| Operation::from(RevokeHeadset { user: user.into(), headset: 7 });
    let leave = |user| Operation::leave_channel(user, "Crane");
    let (mute, unmute) = (Operation::mute_user("Anna"), Operation::unmute_user("Anna"));
    let join = Operation::join_channel("Bo", "Crane", false);
    let sign_in = vec![
        revoke("Anna"),
        AddDevice { label: "A17".into(), site: None, id: None }.into(),
        AddHeadset { user: "A17".into(), headset: 7 }.into(),
        SignIn { device: "A17".into(), user: "Anna".into() }.into(),
    ];
    let removal = RemoveChannel { channel: "Crane".into() }.into();
    for (setup, first, second, expected_user) in [
        (sign_in, vec![SignOut { device: "A17".into() }.into()], mute.clone(), 3),
        (vec![unmute.clone()], vec![revoke("Anna")], mute.clone(), ANNA),
        (vec![unmute.clone()], vec![leave("Anna"), leave("Bo")], removal, BO),
        (vec![leave("Bo")], vec![join.clone()], join, BO),
        (vec![mute], vec![unmute.clone()], unmute, BO),
    ] {
        let mut fixture = Fixture::new();
        (1..=2).for_each(|relay| fixture.report_session(relay, ANNA, None));
        fixture.apply_change(Change { operations: setup });
        fixture.cut_off_relay(&[BO]);
        fixture.apply_change(Change { operations: first });
        let mut tracker = fixture.apply_change(second.clone());
        fixture.advance_ms(1000);
        let result = fixture.check_effect(&mut tracker);
        assert!(result.is_err_and(|users| users.contains(&expected_user)), "{second:?}");
        fixture.reachable_relays.push(1);
        fixture.report_session(1, BO, None);
        fixture.advance_ms(300);
        assert_eq!(fixture.check_effect(&mut tracker), Ok(()));
    }
}

#[test]
fn a_mute_waits_for_a_relay_of_unknown_version_if_its_user_had_another_headset() {
    let mut fixture = Fixture::new();
    fixture.apply_change(Operation::from(RevokeHeadset { user: "Anna".into(), headset: 7 }));
    (fixture.evidence, fixture.reachable_relays) = (Evidence::default(), vec![2, 3]);
    let mut mute = fixture.apply_change(Operation::mute_user("Anna"));
    let recorded = [ANNA, BO].map(|user| (UserId(user), HeadsetId(7)));
    mute.include_revoked(recorded.into_iter(), &fixture.snapshot, &fixture.evidence);
    fixture.advance_ms(1000);
    assert_eq!(fixture.check_effect(&mut mute), Err(vec![ANNA]));
}

#[test]
fn a_mute_waits_for_a_talker_who_fell_silent_without_leaving() {
    let mut fixture = Fixture::new();
    fixture.report_silence(ANNA);
    let mut mute = fixture.apply_change(Operation::mute_user("Anna"));
    fixture.report_session(1, BO, Some((2, 1)));
    fixture.advance_ms(60_000);
    assert_eq!(fixture.check_effect(&mut mute), Err(vec![ANNA]));
    fixture.report_session(1, ANNA, Some((2, 2)));
    assert_eq!(fixture.check_effect(&mut mute), Ok(()));
}

#[test]
fn a_change_of_who_gets_emergencies_waits_for_a_cut_off_headset() {
    let mut fixture = Fixture::new();
    fixture.cut_off_relay(&[BO]);
    for (dispatcher, site) in [(true, None), (true, Some("North".into())), (false, None)] {
        let (user, dispatcher) = ("Bo".into(), Some(dispatcher));
        let update = operation::UpdateUser { user, dispatcher, site, ..Default::default() };
        let mut tracker = fixture.apply_change(Operation::from(update));
        fixture.advance_ms(1000);
        assert_eq!(fixture.check_effect(&mut tracker), Err(vec![BO]));
    }
    // A headset that is off could start on the lagging relay.
    (1..=2).for_each(|relay| fixture.report_session(relay, ANNA, None));
    let [_, mut revocation] = [true, false].map(|dispatcher| {
        let (user, dispatcher) = ("Anna".into(), Some(dispatcher));
        let update = operation::UpdateUser { user, dispatcher, ..Default::default() };
        fixture.apply_change(Operation::from(update))
    });
    fixture.advance_ms(1000);
    assert_eq!(fixture.check_effect(&mut revocation), Err(vec![ANNA]));
}

#[test]
fn a_drain_waits_for_its_own_relay_only() {
    let mut fixture = Fixture::new();
    fixture.cut_off_relay(&[]);
    for (node, expected) in [("relay-1", false), ("relay-2", true)] {
        let (node, draining) = (node.into(), Some(true));
        let drain = operation::UpdateNode { node, draining, ..Default::default() };
        let mut tracker = fixture.apply_change(Operation::from(drain));
        assert_eq!(fixture.check_effect(&mut tracker).is_ok(), expected);
    }
}

#[test]
fn silent_headsets_delay_a_restore_and_a_mute_at_a_restarted_control_node() {
    let mut fixture = Fixture::new();
    fixture.evidence = Evidence::default();
    [ANNA, BO].into_iter().for_each(|user| fixture.report_silence(user));
    let mut mute = fixture.apply_change(Operation::mute_user("Anna"));
    fixture.snapshot = fixture.snapshot.start_lineage(Lineage(2));
    let mut restore = EffectTracker::from_restore(&fixture.snapshot, &fixture.evidence);
    (0..2).for_each(|_| fixture.advance_ms(60_000));
    let results = [&mut mute, &mut restore].map(|tracker| fixture.check_effect(tracker));
    assert_eq!(results, [Err(vec![ANNA]), Err(vec![ANNA, BO])]);
}

#[test]
fn the_sessions_of_a_removed_relay_delay_no_change() {
    let mut fixture = Fixture::new();
    fixture.cut_off_relay(&[ANNA]);
    fixture.apply_change(Operation::from(operation::RemoveNode { node: "relay-1".into() }));
    let mut mute = fixture.apply_change(Operation::mute_user("Anna"));
    fixture.report_session(2, BO, Some((3, 1)));
    fixture.advance_ms(300);
    assert_eq!(fixture.check_effect(&mut mute), Ok(()));
}

#[test]
fn a_mute_waits_for_two_silent_headsets_whose_route_an_earlier_change_has_ended() {
    for user in ["Anna", "Bo"] {
        let mut fixture = Fixture::new();
        [ANNA, BO].into_iter().for_each(|user| fixture.report_silence(user));
        fixture.apply_change(Operation::leave_channel(user, "Crane"));
        let mut mute = fixture.apply_change(Operation::mute_user("Anna"));
        fixture.advance_ms(60_000);
        assert_eq!(fixture.check_effect(&mut mute), Err(vec![ANNA]), "{user}");
    }
}
