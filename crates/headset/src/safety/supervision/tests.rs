//! The driver's side of the safety-critical channel `crane`, with scripted inputs.

use quayvox_protocol::access::{Duty, ListedHeadset, ListedMember, MemberList, Recency};
use quayvox_protocol::datagram::{ECHO_TIMEOUT, Echo, SpeechLevel};
use quayvox_protocol::trunk::Availability;
use quayvox_routing::operation::{AddChannel, PutBrowserUser};
use quayvox_routing::{Change, HeadsetId, Lineage, Operation, Snapshot};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::rule::CHANGE_DELAY;
use super::*;

const CRANE: ChannelId = ChannelId(1);
const DRIVER: UserId = UserId(1);
const SIGNALLER: UserId = UserId(2);
const START_TIME: LocalTime = LocalTime::MIN_START;
const FIRST_RUN: Duty = Duty { run: 1, is_off: false };

fn get_name(user: UserId) -> String {
    format!("user-{}", user.0)
}

fn apply_change(snapshot: &Snapshot, operations: impl IntoIterator<Item = Operation>) -> Snapshot {
    snapshot.apply_change(&Change::from_iter(operations)).unwrap().snapshot
}

/// The driver is the first user. Each has a speak right if its item of `rights` is true.
fn create_snapshot(rights: &[bool]) -> Snapshot {
    let channel = AddChannel { name: "crane".into(), safety_critical: true, ..Default::default() };
    let members = (1..).map(UserId).map(get_name).zip(rights).flat_map(|(name, has_right)| {
        [Operation::add_user(&name), Operation::join_channel(&name, "crane", !has_right)]
    });
    apply_change(&Snapshot::new(Lineage(1)), [channel.into()].into_iter().chain(members))
}

fn create_stream(user: UserId, run: u32) -> StreamId {
    StreamId::new(HeadsetId(1), (user.0 * 16 + run) << 8)
}

fn build_view(snapshot: &Snapshot) -> Arc<View> {
    snapshot.build_view(DRIVER).unwrap().into()
}

fn build_report(snapshot: &Snapshot, get_duty: impl Fn(UserId) -> Duty) -> Reachability {
    let members = snapshot.channels[&CRANE].listeners.iter().map(|user| ListedMember {
        user: user.0,
        is_browser: snapshot.users[user].kind == quayvox_routing::UserKind::Browser,
        headsets: vec![ListedHeadset {
            device_tag: Some(1),
            availability: Availability::Reachable.into(),
            duty: Some(get_duty(*user)),
            recency: Recency::Recent.into(),
            has_other_channel: false,
        }],
        ..ListedMember::default()
    });
    Reachability {
        channel: CRANE.0,
        revision: Some(snapshot.revision.into()),
        member_list: Some(MemberList { members: members.collect(), ..MemberList::default() }),
        ..Reachability::default()
    }
}

/// Returns the record that `user` sends at `time`, which echoes the driver's of that time.
fn build_record(
    snapshot: &Snapshot,
    user: UserId,
    (duty, has_selected): (Duty, bool),
    time: LocalTime,
) -> SupervisionRecord {
    let route = snapshot.build_view(user).unwrap().get_talk_route(CRANE);
    let timestamp_millis = SupervisionRecord::convert_to_timestamp(time);
    SupervisionRecord {
        route: route.unwrap_or(Route { talker: user, channel: CRANE, ..Route::default() }),
        stream: create_stream(user, duty.run),
        role: match route {
            _ if duty.is_off => MemberRole::Departed,
            None => MemberRole::Listener,
            Some(_) if has_selected => MemberRole::Speaker,
            Some(_) => MemberRole::OtherChannelSelected,
        },
        timestamp_millis,
        echoes: [(create_stream(DRIVER, 1), Echo::Timestamp(timestamp_millis as u16))]
            .into_iter()
            .collect(),
        run: Some(duty.run),
        ..SupervisionRecord::default()
    }
}

fn start_supervision(snapshot: &Snapshot) -> Supervision {
    let mut supervision = Supervision::new(create_stream(DRIVER, 1), Vec::new());
    supervision.apply_view(START_TIME, &build_view(snapshot));
    supervision
}

fn collect_lost_users(supervision: &mut Supervision, now: LocalTime) -> Vec<UserId> {
    let local = LocalState { is_link_up: true, talk_channel: Some(CRANE), ..Default::default() };
    supervision.update_members(now, local, |_| false, |_, _, _| {});
    supervision.iter_lost_members().map(|(_, user)| user).collect()
}

#[derive(Clone)]
enum Input {
    View(Arc<View>),
    Report(Arc<Reachability>),
    Record(Box<SupervisionRecord>),
}

/// What becomes of a member around one routing change.
#[derive(Debug)]
struct Fate {
    user: UserId,
    duty: Duty,
    has_selected: bool,
    /// Its record with `duty` and `has_selected` has reached the driver.
    has_sent_record: bool,
    is_cut_off: bool,
}

/// States the rule on the true final state, with no use of the code under test.
fn list_expected_alarms(snapshot: &Snapshot, fates: &[Fate]) -> Vec<UserId> {
    let channel = &snapshot.channels[&CRANE];
    let may_speak = |user| channel.get_speak_right(user).is_some_and(|right| !right.muted);
    let on_duty =
        fates.iter().filter(|fate| channel.listeners.contains(&fate.user) && !fate.duty.is_off);
    let is_speaker =
        |fate: &Fate| may_speak(fate.user) && (fate.has_selected || !fate.has_sent_record);
    let has_speaker = on_duty.clone().any(|fate| !fate.is_cut_off && is_speaker(fate));
    let lost = on_duty.filter(|fate| {
        fate.is_cut_off
            && (may_speak(DRIVER) || is_speaker(fate) || may_speak(fate.user) && !has_speaker)
    });
    lost.map(|fate| fate.user).collect()
}

#[test]
fn each_order_of_the_same_inputs_gives_the_same_alarms() {
    let mut alarm_counts = BTreeSet::new();
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let before = create_snapshot(&std::array::from_fn::<_, 5, _>(|_| rng.random()));
        let operations = Vec::from_iter((1..=5).map(UserId).map(|user| {
            let name = &get_name(user);
            match rng.random_range(0..6) {
                0 => Operation::mute_user(name),
                1 if user != DRIVER => Operation::leave_channel(name, "crane"),
                choice => Operation::join_channel(name, "crane", choice < 3),
            }
        }));
        let after = apply_change(&before, operations);
        let later_duties = [(1, false), (1, false), (1, true), (2, false), (2, true)];
        let fates = Vec::from_iter((2..=5).map(UserId).map(|user| {
            let (&(run, is_off), is_cut_off) =
                (later_duties.choose(rng).unwrap(), rng.random::<bool>());
            let (duty, has_sent_record) = (Duty { run, is_off }, !is_cut_off || rng.random());
            Fate { user, duty, has_selected: rng.random(), has_sent_record, is_cut_off }
        }));
        let is_member = |fate: &&Fate| after.channels[&CRANE].listeners.contains(&fate.user);
        let build_last_record = |fate: &Fate, time| {
            build_record(&after, fate.user, (fate.duty, fate.has_selected), time)
        };
        let get_duty = |user| fates.iter().find(|fate| fate.user == user).map(|fate| fate.duty);
        let mut inputs = vec![
            Input::View(build_view(&after)),
            Input::Report(build_report(&before, |_| FIRST_RUN).into()),
            Input::Report(build_report(&after, |user| get_duty(user).unwrap_or(FIRST_RUN)).into()),
        ];
        for fate in &fates {
            let state = (FIRST_RUN, fate.has_selected || !fate.has_sent_record);
            let first = build_record(&before, fate.user, state, START_TIME - POLL_INTERVAL);
            let last = (fate.has_sent_record && is_member(&fate))
                .then(|| build_last_record(fate, START_TIME));
            inputs.extend([first].into_iter().chain(last).map(Box::new).map(Input::Record));
        }
        let expected = list_expected_alarms(&after, &fates);
        alarm_counts.insert(expected.len());
        for _ in 0..30 {
            inputs.shuffle(rng);
            let (mut supervision, mut now) = (start_supervision(&before), START_TIME);
            for input in &inputs {
                now += Duration::from_millis(rng.random_range(0..10));
                match input {
                    Input::View(view) => supervision.apply_view(now, view),
                    Input::Report(report) => supervision.apply_report(now, report),
                    Input::Record(record) => supervision.handle_record(now, record),
                }
                assert_eq!(collect_lost_users(&mut supervision, now), []);
            }
            for step in 1..=30 {
                now += POLL_INTERVAL;
                let running = fates.iter().filter(|fate| !(fate.is_cut_off || fate.duty.is_off));
                for fate in running.filter(is_member) {
                    supervision.handle_record(now, &build_last_record(fate, now));
                }
                let lost_users = collect_lost_users(&mut supervision, now);
                assert!(lost_users.iter().all(|user| expected.contains(user)), "seed {seed}");
                if POLL_INTERVAL * step >= ECHO_TIMEOUT {
                    assert_eq!(lost_users, expected, "seed {seed}: {fates:#?}");
                }
            }
        }
    }
    assert!(alarm_counts.len() >= 4, "the seeds give only these alarm counts: {alarm_counts:?}");
}

#[test]
fn a_browser_speaker_stays_supervised_until_its_new_run_has_sent_a_record() {
    const BROWSER: UserId = UserId(2);
    let browser = PutBrowserUser { name: "console".into(), sites: Vec::new() };
    let snapshot = apply_change(
        &create_snapshot(&[true]),
        [browser.into(), Operation::join_channel("console", "crane", false)],
    );
    for is_closed in [false, true] {
        let mut supervision = start_supervision(&snapshot);
        let record = build_record(&snapshot, BROWSER, (FIRST_RUN, true), START_TIME);
        let mut changes = Vec::new();
        let duties =
            [FIRST_RUN, Duty { run: 2, is_off: false }, Duty { run: 2, is_off: is_closed }];
        supervision.handle_record(START_TIME, &record);
        for (duty, now) in duties.into_iter().chain([duties[2]]).zip(0..) {
            let now = START_TIME + CHANGE_DELAY * now;
            supervision.apply_report(now, &build_report(&snapshot, |_| duty).into());
            let local =
                LocalState { is_link_up: true, talk_channel: Some(CRANE), ..Default::default() };
            supervision.update_members(now, local, |_| false, |_, _, change| changes.push(change));
        }
        let has_cue = changes.iter().any(|change| matches!(change, MemberChange::Left));
        let lost_users = collect_lost_users(&mut supervision, START_TIME + 2 * ECHO_TIMEOUT);
        assert_eq!((has_cue, lost_users == [BROWSER]), (is_closed, !is_closed));
    }
}

#[test]
fn a_browser_that_has_selected_the_channel_prevents_the_alarm_of_a_removed_listener() {
    const BROWSER: UserId = UserId(3);
    for (has_selected, expected) in [(false, vec![SIGNALLER]), (true, vec![])] {
        let browser = PutBrowserUser { name: "console".into(), sites: Vec::new() };
        let before = apply_change(
            &create_snapshot(&[false, true]),
            [browser.into(), Operation::join_channel("console", "crane", false)],
        );
        let after = apply_change(&before, [Operation::leave_channel(&get_name(DRIVER), "crane")]);
        let mut supervision = start_supervision(&before);
        supervision.apply_report(START_TIME, &build_report(&before, |_| FIRST_RUN).into());
        let record = build_record(&before, BROWSER, (FIRST_RUN, has_selected), START_TIME);
        supervision.handle_record(START_TIME, &record);
        let record = build_record(&before, SIGNALLER, (FIRST_RUN, true), START_TIME);
        supervision.handle_record(START_TIME, &record);
        let stamp = Stamp {
            route: record.route,
            stream: record.stream,
            sequence: 1,
            capture_micros: 0,
            next_due_micros: 0,
            site: None,
            burst_index: 0,
            is_last: false,
            level: SpeechLevel::default(),
        };
        supervision.record_played(START_TIME, &stamp);
        assert_eq!(collect_lost_users(&mut supervision, START_TIME), []);
        supervision.apply_view(START_TIME, &build_view(&after));
        let report = Reachability { is_final: true, ..build_report(&after, |_| FIRST_RUN) };
        supervision.apply_final_report(&report);
        assert_eq!(collect_lost_users(&mut supervision, START_TIME + CHANGE_DELAY), expected);
    }
}
