//! The request handlers' access to the driver thread.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use arc_swap::ArcSwap;
use jiff::Timestamp;
use quayvox_api::types::{ApiError, ErrorCode};
use quayvox_control::{MAX_REQUEST_SIZE, Outcome, Refusal, Rejection, RejectionKind, Request};
use quayvox_node::Waker;
use quayvox_node::renewal::CheckRequest;
use quayvox_protocol::access::AlertId;
use quayvox_routing::{NodeId, Revision, UserId};
use tokio::sync::{OnceCell, Semaphore, oneshot};

use crate::archive_status::{ArchiveProgress, ArchiveStatus, OVERDUE_MESSAGE};
use crate::http::{HttpError, HttpResult};
use crate::soft_state::sightings::Sighting;
use crate::state::NodeState;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Each reachable peer's heartbeat arrives within this time.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ANONYMOUS_READ_COUNT: usize = 256;

pub enum Input {
    Submit(Box<Request>, oneshot::Sender<Outcome>),
    Read(oneshot::Sender<Outcome>),
    AcknowledgeAlert { id: AlertId, dispatcher_name: String },
    Evacuation { actor: String, request: quayvox_control::EvacuationRequest },
    SetArchiveStatus(ArchiveStatus),
    RequestChecks(BTreeMap<NodeId, CheckRequest>),
    MergeSightings(Vec<(UserId, Sighting)>),
    ForceRecovery,
    BeginShutdown,
}

/// Write requests that this node has answered.
#[derive(Default)]
pub struct OutcomeCounts {
    pub acknowledged: AtomicU64,
    pub invalid: AtomicU64,
    pub refused: AtomicU64,
    pub unknown: AtomicU64,
}

pub struct ControlHandle {
    inputs: mpsc::Sender<Input>,
    waker: Waker,
    state: Arc<ArcSwap<NodeState>>,
    anonymous_reads: Semaphore,
    clock_wait: OnceCell<()>,
    pub outcome_counts: OutcomeCounts,
    pub archive_progress: ArchiveProgress,
}

impl ControlHandle {
    pub fn new(inputs: mpsc::Sender<Input>, waker: Waker, state: Arc<ArcSwap<NodeState>>) -> Self {
        Self {
            inputs,
            waker,
            state,
            anonymous_reads: Semaphore::new(MAX_ANONYMOUS_READ_COUNT),
            clock_wait: OnceCell::new(),
            archive_progress: ArchiveProgress::default(),
            outcome_counts: OutcomeCounts::default(),
        }
    }

    /// Returns this node's state, which may be old.
    pub fn get_state(&self) -> Arc<NodeState> {
        self.state.load_full()
    }

    /// Returns the time by which rights expire and schedules run.
    pub fn get_time(&self) -> Timestamp {
        self.state.load().clock.get_time()
    }

    pub fn send_input(&self, input: Input) {
        // After the driver has stopped, the dropped reply channel yields an unknown outcome.
        let _ = self.inputs.send(input);
        self.waker.wake();
    }

    /// Returns a state that includes each change acknowledged before this call.
    pub async fn read_state(&self) -> HttpResult<Arc<NodeState>> {
        convert_outcome(self.request_outcome(Input::Read).await)?;
        // A node that has just started may not have heard all clocks yet.
        self.clock_wait
            .get_or_init(async || {
                let confirmation =
                    self.wait_until(|state| state.clock.get_majority_time().is_some());
                let _ = tokio::time::timeout(CLOCK_TIMEOUT, confirmation).await;
            })
            .await;
        Ok(self.get_state())
    }

    /// Like `read_state`, but limited so that callers with no valid token cannot fill the state
    /// machine's request queue.
    pub async fn read_state_anonymously(&self) -> HttpResult<Arc<NodeState>> {
        let permit = self.anonymous_reads.try_acquire();
        let _permit =
            permit.map_err(|_| HttpError::new(ErrorCode::Refused, Refusal::Overloaded))?;
        self.read_state().await
    }

    /// Sets the request's time. `Ok` means acknowledged, and included in `get_state`.
    pub async fn submit_request(&self, request: Request) -> HttpResult<Revision> {
        let size = prost::Message::encoded_len(&request);
        if size > MAX_REQUEST_SIZE {
            let message =
                format!("a change has at most {MAX_REQUEST_SIZE} bytes, got {size}; split it");
            return Err(HttpError::new(ErrorCode::TooLarge, message));
        }
        let state = self.get_state();
        let has_capacity_for = self.archive_progress.has_capacity_for(&state, &request);
        let is_allowed = has_capacity_for && state.archive_status.allows_request(&request);
        drop(state);
        if !is_allowed {
            self.outcome_counts.refused.fetch_add(1, Ordering::Relaxed);
            return Err(HttpError::new(ErrorCode::Refused, OVERDUE_MESSAGE));
        }
        if self.get_state().clock.get_majority_time().is_none() {
            // This node's clock alone must not date a request that then waits for a leader.
            self.read_state().await.inspect_err(|_| {
                self.outcome_counts.refused.fetch_add(1, Ordering::Relaxed);
            })?;
        }
        let request = Box::new(Request { time_ms: self.get_time().as_millisecond(), ..request });
        let outcome = self.request_outcome(|reply| Input::Submit(request, reply)).await;
        let count = match outcome {
            Outcome::Acknowledged(_) => &self.outcome_counts.acknowledged,
            Outcome::Rejected(_) => &self.outcome_counts.invalid,
            Outcome::Refused(_) => &self.outcome_counts.refused,
            Outcome::Unknown => &self.outcome_counts.unknown,
        };
        count.fetch_add(1, Ordering::Relaxed);
        convert_outcome(outcome)
    }

    /// Polls the state until `condition` holds.
    pub async fn wait_until(&self, mut condition: impl FnMut(&NodeState) -> bool) {
        while !condition(&self.get_state()) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Makes the node report that it is not ready, and returns once it has handed over leadership.
    pub async fn begin_shutdown(&self) {
        self.send_input(Input::BeginShutdown);
        self.wait_until(|state| {
            let has_peer = state.status.peers.iter().any(|peer| peer.is_reachable);
            state.is_shutting_down && !(state.status.is_leader() && has_peer)
        })
        .await;
    }

    async fn request_outcome(
        &self,
        build_input: impl FnOnce(oneshot::Sender<Outcome>) -> Input,
    ) -> Outcome {
        let (reply, outcome) = oneshot::channel();
        self.send_input(build_input(reply));
        outcome.await.unwrap_or(Outcome::Unknown)
    }
}

fn convert_outcome(outcome: Outcome) -> HttpResult<Revision> {
    Err(match outcome {
        Outcome::Acknowledged(revision) => return Ok(revision),
        Outcome::Rejected(rejection) => {
            HttpError(ApiError { committed: true, ..HttpError::from(rejection).0 })
        }
        Outcome::Refused(refusal @ (Refusal::InvalidSize | Refusal::UpgradeIncomplete)) => {
            HttpError::invalid(refusal)
        }
        Outcome::Refused(refusal) => HttpError::new(ErrorCode::Refused, refusal),
        Outcome::Unknown => HttpError::new(
            ErrorCode::Unknown,
            "the request was sent to the leader, but no majority confirmed it in time",
        ),
    })
}

impl From<Rejection> for HttpError {
    fn from(rejection: Rejection) -> Self {
        let code = match rejection.kind() {
            RejectionKind::Invalid => ErrorCode::Invalid,
            RejectionKind::Conflict => ErrorCode::Conflict,
            RejectionKind::Forbidden => ErrorCode::Forbidden,
            RejectionKind::NotFound => ErrorCode::NotFound,
        };
        Self::new(code, rejection.message)
    }
}
