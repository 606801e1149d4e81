//! A signaller, a driver and a browser user in one safety-critical channel.

use quayvox_protocol::datagram::{Echo, SpeechLevel};
use quayvox_routing::operation::{AddChannel, PutBrowserUser};
use quayvox_routing::{Change, Lineage, Operation, Snapshot};

use super::*;

const CRANE: ChannelId = ChannelId(1);
const SIGNALLER: UserId = UserId(1);
const DRIVER: UserId = UserId(2);
const BROWSER: UserId = UserId(3);
const START_TIME: LocalTime = LocalTime::MIN_START;

fn create_snapshot(listen_only: bool) -> Snapshot {
    let change = Change::from_iter([
        AddChannel { name: "crane".into(), safety_critical: true, ..Default::default() }.into(),
        Operation::add_user("signaller"),
        Operation::add_user("driver"),
        PutBrowserUser { name: "console".into(), sites: Vec::new() }.into(),
        Operation::join_channel("signaller", "crane", false),
        Operation::join_channel("driver", "crane", true),
        Operation::join_channel("console", "crane", listen_only),
    ]);
    Snapshot::new(Lineage(1)).apply_change(&change).unwrap().snapshot
}

fn start_supervision(snapshot: &Snapshot, user: UserId) -> Supervision {
    let mut supervision = Supervision::new(StreamId(user.0), Vec::new());
    supervision.apply_view(START_TIME, &snapshot.build_view(user).unwrap().into());
    supervision
}

fn build_record(snapshot: &Snapshot, user: UserId, role: MemberRole) -> SupervisionRecord {
    let route = snapshot.build_view(user).unwrap().get_talk_route(CRANE).unwrap();
    let echo = Echo::Timestamp(SupervisionRecord::convert_to_timestamp(START_TIME) as u16);
    let echoes = [(StreamId(DRIVER.0), echo)].into_iter().collect();
    SupervisionRecord { route, stream: StreamId(user.0), role, echoes, ..Default::default() }
}

fn collect_lost_users(supervision: &mut Supervision, now: LocalTime) -> Vec<UserId> {
    let local = LocalState { is_link_up: true, ..LocalState::default() };
    supervision.update_members(now, local, |_, _, _| {});
    supervision.iter_lost_members().map(|(_, user)| user).collect()
}

#[test]
fn a_browser_that_has_selected_the_channel_prevents_the_alarm_of_a_removed_listener() {
    for (role, expected) in
        [(MemberRole::OtherChannelSelected, vec![SIGNALLER]), (MemberRole::Speaker, vec![])]
    {
        let before = create_snapshot(false);
        let change = Operation::leave_channel("driver", "crane").into();
        let after = before.apply_change(&change).unwrap().snapshot;
        let build_report = |snapshot: &Snapshot, members: &[u32]| Reachability {
            channel: CRANE.0,
            revision: Some(snapshot.revision.into()),
            members: members.into(),
            online_members: members.into(),
            browser_members: vec![BROWSER.0],
            ..Reachability::default()
        };
        let mut supervision = start_supervision(&before, DRIVER);
        supervision.apply_report(START_TIME, &build_report(&before, &[1, 2, 3]));
        supervision.handle_record(START_TIME, &build_record(&before, BROWSER, role));
        let record = build_record(&before, SIGNALLER, MemberRole::Speaker);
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
        supervision.apply_view(START_TIME, &after.build_view(DRIVER).unwrap().into());
        supervision.resolve_cut_bursts([build_report(&after, &[1, 3])].iter());
        assert_eq!(collect_lost_users(&mut supervision, START_TIME + DEPARTURE_DELAY), expected);
    }
}

#[test]
fn a_listening_browser_needs_the_speakers_records_but_no_echo() {
    let snapshot = create_snapshot(true);
    let mut supervision = start_supervision(&snapshot, BROWSER);
    let mut record = build_record(&snapshot, SIGNALLER, MemberRole::Speaker);
    let mut now = START_TIME;
    for _ in 0..10 {
        now += Duration::from_millis(500);
        record.timestamp_millis += 500;
        supervision.handle_record(now, &record);
        assert_eq!(collect_lost_users(&mut supervision, now), []);
    }
    assert_eq!(collect_lost_users(&mut supervision, now + Duration::from_secs(2)), [SIGNALLER]);
}
