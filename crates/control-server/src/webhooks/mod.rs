//! Posts emergencies, evacuations and problems to other systems, at least once, with or without a
//! majority. Every node holds every event; one posts first, and the others only when it stalls.
//! See `journal/webhooks.md`.

mod events;
mod exchange;
mod outbox;
mod post;
mod queue;
mod storage;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use jiff::Timestamp;
use quayvox_api::types::{Problem, ProblemKind, WebhookEventKind};
use quayvox_control::{Status, Webhook};
use quayvox_routing::NodeId;
use tokio::sync::Notify;
use tokio::task::block_in_place;

use self::events::{Event, EventSource};
pub use self::exchange::OutboxCursor;
use self::exchange::{PeerReport, Precedence};
use self::outbox::{Outbox, Receiver};
pub use self::post::{PostError, parse_url, redact_url};
use crate::Server;
use crate::state::NodeState;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const TICKS_PER_STATUS: u64 = 10;
const POST_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than the timeout of the API's clients.
const TEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Between the times at which successive nodes take over a stalled delivery.
const TAKEOVER_STEP: Duration = Duration::from_secs(3);
/// After this wait, an event is a problem if attempts fail, and after `MAX_WAIT` in any case.
const MAX_FAILING_WAIT: Duration = Duration::from_secs(5);
const MAX_WAIT: Duration = Duration::from_secs(60);

pub struct Webhooks {
    state: Mutex<DeliveryState>,
    /// Notified when an attempt may have become due.
    wakeup: Notify,
    /// See `OutboxCursor::run`.
    run: u64,
}

#[derive(Default)]
struct DeliveryState {
    outbox: Outbox,
    /// Of each node whose outbox this one can read, which Raft's reachability does not imply.
    peer_reports: BTreeMap<NodeId, PeerReport>,
    /// Until then, the node may lack the receipts of the time for which it was down.
    has_asked_peers: bool,
}

impl DeliveryState {
    /// Returns how many nodes post before this one.
    fn compute_rank(&self, status: &Status) -> u32 {
        let others = self.peer_reports.values().filter_map(|report| report.precedence);
        others.filter(|other| *other < Precedence::from_status(status)).count() as u32
    }

    fn find_peer_error(&self, webhook: &str) -> Option<&str> {
        self.peer_reports.values().find_map(|report| report.errors.get(webhook)).map(String::as_str)
    }

    /// Returns the number of pending events, and why they are.
    fn describe_delivery(&self, webhook: &str) -> (usize, Option<&str>) {
        let Some(Receiver { queue, .. }) = self.outbox.receivers.get(webhook) else {
            return (0, None);
        };
        let count = queue.count_events();
        (count, queue.get_error().or(self.find_peer_error(webhook)).filter(|_| count > 0))
    }

    fn collect_problems(&self, now: Instant) -> Vec<Problem> {
        let problems = self.outbox.receivers.values().filter_map(|Receiver { webhook, queue }| {
            let (count, error) = self.describe_delivery(&webhook.id);
            let max_wait = if error.is_some() { MAX_FAILING_WAIT } else { MAX_WAIT };
            (queue.compute_wait(now) >= max_wait).then(|| {
                let cause = error.unwrap_or("the receiver is too slow");
                let message = format!("The {webhook} has {count} undelivered events: {cause}.");
                Problem::new(ProblemKind::WebhookFailing, &webhook.id, message)
            })
        });
        problems.collect()
    }

    /// `rank` is the result of `compute_rank`.
    fn start_attempts(&mut self, now: Instant, rank: u32) -> Vec<(Arc<Webhook>, Arc<Event>)> {
        let mut attempts = Vec::new();
        for (id, Receiver { webhook, queue }) in &mut self.outbox.receivers {
            // Another node's attempt may still succeed, unless that node reports a failure.
            let is_failing =
                self.peer_reports.values().any(|report| report.errors.contains_key(id));
            let delay =
                TAKEOVER_STEP * rank + if is_failing { Duration::ZERO } else { POST_TIMEOUT };
            if self.has_asked_peers && (rank == 0 || queue.compute_stall(now) >= delay) {
                let events = std::iter::from_fn(|| queue.start_attempt(now, rank == 0));
                attempts.extend(events.map(|event| (webhook.clone(), event)));
            }
        }
        attempts
    }
}

impl Webhooks {
    pub fn load(data_directory: &Path) -> Self {
        let mut state = DeliveryState::default();
        // The cluster's time is not known yet, so nothing expires here.
        for record in storage::load_records(data_directory) {
            state.outbox.merge_record(Instant::now(), 0, record);
        }
        Self { state: Mutex::new(state), wakeup: Notify::new(), run: rand::random() }
    }

    fn lock_state(&self) -> MutexGuard<'_, DeliveryState> {
        self.state.lock().expect("a panic aborts the process")
    }

    pub fn describe_webhook(&self, webhook: &Webhook) -> quayvox_api::types::Webhook {
        let state = self.lock_state();
        let (pending_count, error) = state.describe_delivery(&webhook.id);
        quayvox_api::types::Webhook {
            id: webhook.id.clone(),
            url: redact_url(webhook),
            added_at: Timestamp::from_millisecond(webhook.added_at_ms).unwrap_or_default(),
            pending_count,
            error: error.map(Into::into),
        }
    }
}

/// Posts one event of the kind `test`, with no retry.
pub async fn post_test_event(webhook: &Webhook, time: Timestamp) -> Result<(), PostError> {
    let id = (WebhookEventKind::Test, &*format!("{:016x}", rand::random::<u64>()));
    let text = "This is a test of the webhook.".into();
    let event = Event::new(id, String::new(), [time.as_millisecond(); 2], text, None);
    let client = block_in_place(|| post::connect(webhook))?;
    post::post_event(&client, webhook, &event, time, TEST_TIMEOUT).await
}

pub(crate) async fn run_deliveries(server: Arc<Server>, credentials_path: PathBuf) {
    tokio::spawn(storage::save_periodically(server.clone()));
    tokio::spawn(exchange::fetch_periodically(server.clone(), credentials_path));
    tokio::spawn(post_due_events(server.clone()));
    let mut source = EventSource::default();
    for tick_index in 0.. {
        tokio::time::sleep(TICK_INTERVAL).await;
        let state = server.control.get_state();
        if !(state.webhooks.is_empty() && server.webhooks.lock_state().outbox.receivers.is_empty())
        {
            let is_status_due = tick_index % TICKS_PER_STATUS == 0;
            block_in_place(|| collect_events(&server.webhooks, &state, &mut source, is_status_due));
            server.webhooks.wakeup.notify_one();
        }
    }
}

fn collect_events(
    webhooks: &Webhooks,
    state: &NodeState,
    source: &mut EventSource,
    is_status_due: bool,
) {
    let (now, time_ms) = (Instant::now(), state.clock.get_time().as_millisecond());
    let is_primary = webhooks.lock_state().compute_rank(&state.status) == 0;
    let problems = (is_status_due && is_primary).then(|| state.build_status().problems);
    let delivery = &mut *webhooks.lock_state();
    delivery.outbox.set_webhooks(now, &state.webhooks);
    delivery.outbox.remove_expired(time_ms);
    let mut events = source.derive_events(state, &delivery.outbox);
    if let Some(problems) = problems {
        events.extend(source.derive_problem_events(now, time_ms, &problems, &delivery.outbox));
    } else if !is_primary {
        source.forget_problems();
    }
    events.into_iter().for_each(|event| delivery.outbox.add_event(now, time_ms, event));
    state.webhook_problems.store(Arc::new(delivery.collect_problems(now)));
}

/// Each attempt is a task of its own, so a slow receiver delays no other.
async fn post_due_events(server: Arc<Server>) {
    let mut clients = BTreeMap::<String, reqwest::Client>::new();
    loop {
        server.webhooks.wakeup.notified().await;
        let state = server.control.get_state();
        clients.retain(|id, _| state.webhooks.find_webhook(id).is_some());
        let rank = server.webhooks.lock_state().compute_rank(&state.status);
        let attempts = server.webhooks.lock_state().start_attempts(Instant::now(), rank);
        for (webhook, event) in attempts {
            let client = clients.get(&webhook.id).cloned();
            let client = client.map_or_else(|| block_in_place(|| post::connect(&webhook)), Ok);
            clients.extend(client.iter().map(|client| (webhook.id.clone(), client.clone())));
            let server = server.clone();
            tokio::spawn(async move {
                let time = server.control.get_time();
                let post = async {
                    post::post_event(&client?, &webhook, &event, time, POST_TIMEOUT).await
                };
                let result = post.await;
                let outbox = &mut server.webhooks.lock_state().outbox;
                outbox.finish_attempt(Instant::now(), &webhook.id, &event, &result);
                server.webhooks.wakeup.notify_one();
            });
        }
    }
}
