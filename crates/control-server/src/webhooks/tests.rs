use quayvox_api::types::WebhookEventKind as Kind;
use reqwest::StatusCode;

use super::outbox::RETENTION_MS;
use super::*;

const WEBHOOK: &str = "a";
const ADDED_AT_MS: i64 = 1000;
const SECOND: Duration = Duration::from_secs(1);

fn create_node(now: Instant) -> DeliveryState {
    let mut node = DeliveryState { has_asked_peers: true, ..DeliveryState::default() };
    let webhook = Webhook { id: WEBHOOK.into(), added_at_ms: ADDED_AT_MS, ..Webhook::default() };
    node.outbox.set_webhooks(now, &[webhook].into_iter().collect());
    node
}

fn add_event(node: &mut DeliveryState, now: Instant, kind: Kind, subject: &str) {
    let event = Event::new((kind, subject), subject.into(), [ADDED_AT_MS; 2], String::new(), None);
    node.outbox.add_event(now, ADDED_AT_MS, event);
}

/// Makes the attempts that are due at `now`, and returns the ids of their events.
fn run_attempts(
    node: &mut DeliveryState,
    (now, rank): (Instant, u32),
    get_status: impl Fn(&Event) -> u16,
) -> Vec<String> {
    let mut ids = Vec::new();
    while let attempts = node.start_attempts(now, rank)
        && !attempts.is_empty()
    {
        for (_, event) in attempts {
            let status = StatusCode::from_u16(get_status(&event)).unwrap();
            let result = status.is_success().then_some(()).ok_or(PostError::Status(status));
            node.outbox.finish_attempt(now, WEBHOOK, &event, &result);
            ids.push(event.id.clone());
        }
    }
    ids
}

fn copy_records(source: &DeliveryState, target: &mut DeliveryState, now: Instant) {
    for (record, _) in source.outbox.iter_records(0) {
        let record = serde_json::from_slice(&serde_json::to_vec(record).unwrap()).unwrap();
        target.outbox.merge_record(now, ADDED_AT_MS, record);
    }
}

#[test]
fn the_events_of_one_subject_keep_their_order_through_an_outage() {
    let start = Instant::now();
    let mut node = create_node(start);
    for kind in [Kind::EvacuationStarted, Kind::EvacuationEnded] {
        add_event(&mut node, start, kind, "1");
        assert_eq!(run_attempts(&mut node, (start, 0), |_| 503), ["evacuation_started-1"]);
    }
    assert_eq!(node.collect_problems(start + 5 * SECOND).len(), 1);
    let ids = run_attempts(&mut node, (start + 5 * SECOND, 0), |_| 200);
    assert_eq!(ids, ["evacuation_started-1", "evacuation_ended-1"]);
    assert!(node.collect_problems(start + 100 * SECOND).is_empty());
}

#[test]
fn a_failing_receiver_gets_each_new_event_at_once_and_few_retries() {
    let start = Instant::now();
    let mut node = create_node(start);
    for index in 0..500 {
        add_event(&mut node, start, Kind::EmergencyRaised, &index.to_string());
    }
    assert_eq!(run_attempts(&mut node, (start, 0), |_| 500).len(), 500);
    let retries =
        (1..=60).flat_map(|index| run_attempts(&mut node, (start + index * SECOND, 0), |_| 500));
    assert_eq!(retries.count(), 6);
    add_event(&mut node, start + 61 * SECOND, Kind::EmergencyRaised, "new");
    let ids = run_attempts(&mut node, (start + 61 * SECOND, 0), |_| 200);
    assert_eq!((ids[0].as_str(), ids.len()), ("emergency_raised-new", 501));
}

#[test]
fn a_rejected_event_does_not_block_later_ones() {
    let start = Instant::now();
    let mut node = create_node(start);
    add_event(&mut node, start, Kind::EmergencyRaised, "1");
    add_event(&mut node, start, Kind::EmergencyEscalated, "1");
    let get_status = |event: &Event| if event.kind == Kind::EmergencyRaised { 400 } else { 200 };
    let ids = [start, start + SECOND].map(|now| run_attempts(&mut node, (now, 0), get_status));
    assert!(ids.concat().contains(&"emergency_escalated-1".into()));
    assert_eq!(node.describe_delivery(WEBHOOK), (1, Some("the receiver answered 400 Bad Request")));
}

#[test]
fn another_node_posts_only_what_has_stalled() {
    let start = Instant::now();
    let [mut primary, mut other] = [create_node(start), create_node(start)];
    add_event(&mut primary, start, Kind::EmergencyRaised, "1");
    add_event(&mut primary, start, Kind::EmergencyRaised, "2");
    copy_records(&primary, &mut other, start);
    assert!(run_attempts(&mut other, (start + 12 * SECOND, 1), |_| 200).is_empty());
    run_attempts(&mut primary, (start, 0), |event| if event.subject == "1" { 200 } else { 500 });
    copy_records(&primary, &mut other, start + 12 * SECOND);
    assert!(run_attempts(&mut other, (start + 15 * SECOND, 1), |_| 200).is_empty());
    let errors = [(WEBHOOK.into(), "refused".into())].into();
    other.peer_reports.insert(NodeId(1), PeerReport { precedence: None, errors });
    assert_eq!(run_attempts(&mut other, (start + 15 * SECOND, 1), |_| 200), ["emergency_raised-2"]);
    copy_records(&other, &mut primary, start + 15 * SECOND);
    assert_eq!(primary.describe_delivery(WEBHOOK), (0, None));
}

#[test]
fn only_the_primary_skips_its_delay_for_a_new_event() {
    for (rank, expected_count) in [(0, 2), (1, 0)] {
        let start = Instant::now();
        let (mut node, now) = (create_node(start), start + 20 * SECOND);
        add_event(&mut node, start, Kind::EmergencyRaised, "1");
        assert_eq!(run_attempts(&mut node, (now, rank), |_| 503).len(), 1);
        add_event(&mut node, now, Kind::EmergencyRaised, "2");
        assert_eq!(run_attempts(&mut node, (now, rank), |_| 200).len(), expected_count);
    }
}

#[test]
fn a_receiver_gets_no_event_from_before_its_addition_or_past_the_retention() {
    let now = Instant::now();
    let mut node = create_node(now);
    let event =
        Event::new((Kind::Test, "early"), String::new(), [ADDED_AT_MS - 1; 2], String::new(), None);
    node.outbox.add_event(now, ADDED_AT_MS, event);
    add_event(&mut node, now, Kind::EmergencyRaised, "1");
    assert_eq!(node.describe_delivery(WEBHOOK).0, 1);
    node.outbox.remove_expired(ADDED_AT_MS + RETENTION_MS + 1);
    assert_eq!((node.describe_delivery(WEBHOOK).0, node.outbox.count_records()), (0, 0));
}

#[test]
fn a_lasting_problem_starts_and_ends_once_across_a_change_of_the_primary() {
    let start = Instant::now();
    let problems = [Problem::new(ProblemKind::NodeUnreachable, "relay-1", "It is down.".into())];
    let observe = |node: &mut DeliveryState,
                   seconds: std::ops::Range<u32>,
                   problems: &[Problem]| {
        let (mut source, mut ids) = (EventSource::default(), Vec::new());
        for second in seconds {
            let (now, time_ms) = (start + second * SECOND, ADDED_AT_MS + i64::from(second) * 1000);
            for event in source.derive_problem_events(now, time_ms, problems, &node.outbox) {
                ids.push(event.kind);
                node.outbox.add_event(now, time_ms, event);
            }
        }
        ids
    };
    let [mut first, mut second] = [create_node(start), create_node(start)];
    assert_eq!(observe(&mut first, 0..4, &problems), []);
    assert_eq!(observe(&mut first, 10..30, &problems), [Kind::ProblemStarted]);
    copy_records(&first, &mut second, start);
    assert_eq!(observe(&mut second, 30..50, &problems), []);
    assert_eq!(observe(&mut second, 50..70, &[]), [Kind::ProblemEnded]);
}

#[test]
fn a_wrong_clock_hides_neither_an_ongoing_evacuation_nor_its_end() {
    let now = Instant::now();
    let mut node = create_node(now);
    let select_steps = |node: &DeliveryState, is_ongoing, steps: &[_]| {
        let filter = events::StepFilter { outbox: &node.outbox, window: 1000..=2000 };
        filter.select_steps("1", is_ongoing, steps.into())
    };
    let steps = [(Kind::EvacuationStarted, 5), (Kind::EvacuationEnded, 6)];
    assert_eq!(select_steps(&node, false, &steps), []);
    assert_eq!(select_steps(&node, true, &steps[..1]), [(Kind::EvacuationStarted, [2000, 5])]);
    add_event(&mut node, now, Kind::EvacuationStarted, "1");
    assert_eq!(select_steps(&node, false, &steps), [(Kind::EvacuationEnded, [2000, 6])]);
}
