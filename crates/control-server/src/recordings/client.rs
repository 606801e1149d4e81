//! The thread that polls and queries the recorders, on a UDP socket of its own.

use std::convert::Infallible;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quayvox_evidence::{Burst, assemble_bursts, intersect_intervals};
use quayvox_node::renewal::NodeResolver;
use quayvox_node::udp::bind_server_socket;
use quayvox_node::{Clock, Credentials, EventLoop, QuicTransport, Waker};
use quayvox_protocol::diskless::Diskless;
use quayvox_protocol::recording::{
    Evidence, FRAME_MS, PRESENCE_CHECKPOINT_INTERVAL_MS, Query, QueryResult, Span,
};
use quayvox_routing::{Node, NodeId, Role, Topology};
use tokio::sync::oneshot;
use tokio::task::block_in_place;

use super::connections::RecorderConnections;
use crate::Server;
use crate::handle::ControlHandle;
use crate::http::{HttpError, HttpResult};

/// The node's own renewal replaces the credentials file.
const CREDENTIALS_INTERVAL: Duration = Duration::from_secs(1);
/// A record is found by its start, and lasts up to this long.
const MAX_SPAN_MS: i64 = Span::MAX_FRAME_COUNT as i64 * FRAME_MS;

/// A long burst is followed through further queries of these lengths, on each side.
const EXTENSION_MINUTES: [i64; 4] = [2, 4, 8, 16];

const UNREACHABLE_CAUSE: &str = "it is unreachable";
/// A query to a recorder that had already stopped fails within this time.
const MAX_DETECTION_DELAY: Duration = Duration::from_secs(4);

type Submission = (NodeId, Query, oneshot::Sender<QueryResult>);

pub struct RecorderClient {
    submissions: mpsc::Sender<Submission>,
    waker: Waker,
}

/// The union of the recorders' answers.
#[derive(Default)]
pub struct Answers {
    pub evidence: Evidence,
    pub answer_count: usize,
    /// Sentences about recorders that did not answer, and about damaged files.
    pub warnings: Vec<String>,
    pub has_damage: bool,
    /// A recorder that was reachable gave no records.
    pub has_interrupted_query: bool,
}

impl RecorderClient {
    pub fn bind(
        address: IpAddr,
        credentials_path: PathBuf,
    ) -> anyhow::Result<(Self, ClientThread)> {
        let (clock, socket) = (Clock::new(), bind_server_socket((address, 0).into())?);
        let transport =
            QuicTransport::new(&Credentials::load(&credentials_path)?.tls, clock.now())?;
        let event_loop = EventLoop::without_disk(clock, socket, transport)?;
        let ((sender, submissions), waker) = (mpsc::channel(), event_loop.get_waker());
        let thread = ClientThread { event_loop, clock, submissions, credentials_path };
        Ok((Self { submissions: sender, waker }, thread))
    }

    /// Asks each recorder of `topology`. The result also has the records around the query's interval
    /// that complete its bursts and its presence.
    pub async fn collect_answers(
        &self,
        topology: &Topology,
        mut query: Query,
        timeout: Duration,
    ) -> HttpResult<Answers> {
        let interval = query.from_ms..query.until_ms;
        query.from_ms -= PRESENCE_CHECKPOINT_INTERVAL_MS.max(MAX_SPAN_MS) + 1000;
        query.until_ms += MAX_SPAN_MS;
        let mut answers = self.query_recorders(topology, &query, timeout).await?;
        let mut read = query.from_ms..query.until_ms;
        for length_ms in EXTENSION_MINUTES.map(|minutes| minutes * 60_000) {
            let mut bursts = block_in_place(|| assemble_bursts(&answers.evidence));
            bursts.retain(|burst| intersect_intervals(&burst.get_interval(), &interval).is_some());
            let began_earlier = |burst: &&Burst| {
                !burst.has_known_start() && burst.start_ms < read.start + MAX_SPAN_MS
                    || burst.start_ms < read.start
            };
            let ends_later = |burst: &&Burst| burst.get_interval().end > read.end - 1000;
            let get_channel = |burst: &Burst| burst.source.channel;
            let extensions = [
                (
                    read.start - length_ms..read.start,
                    Vec::from_iter(bursts.iter().filter(began_earlier).map(get_channel)),
                ),
                (
                    read.end..read.end + length_ms,
                    Vec::from_iter(bursts.iter().filter(ends_later).map(get_channel)),
                ),
            ];
            if extensions.iter().all(|(_, channels)| channels.is_empty()) {
                break;
            }
            for (added, channels) in
                extensions.into_iter().filter(|(_, channels)| !channels.is_empty())
            {
                let query = Query {
                    from_ms: added.start,
                    until_ms: added.end,
                    channels,
                    ..Query::default()
                };
                let Answers { evidence, mut warnings, has_damage, .. } =
                    self.query_recorders(topology, &query, timeout).await?;
                answers.evidence.runs.extend(evidence.runs);
                answers.evidence.receipts.extend(evidence.receipts);
                warnings.retain(|warning| !answers.warnings.contains(warning));
                answers.warnings.extend(warnings);
                answers.has_damage |= has_damage;
                read = read.start.min(added.start)..read.end.max(added.end);
            }
        }
        Ok(answers)
    }

    async fn query_recorders(
        &self,
        topology: &Topology,
        query: &Query,
        timeout: Duration,
    ) -> HttpResult<Answers> {
        let ask_recorder = async |recorder: &Node| {
            let (sender, receiver) = oneshot::channel();
            // If the thread has ended, `receiver` reports it.
            let _ = self.submissions.send((recorder.id, query.clone(), sender));
            self.waker.wake();
            let started_at = Instant::now();
            let result = match tokio::time::timeout(timeout, receiver).await {
                Ok(Ok(QueryResult { error: Some(error), .. })) => Err(error),
                Ok(result) => result.map_err(|_| UNREACHABLE_CAUSE.into()),
                Err(_) => Err(format!("it did not answer within {timeout:?}")),
            };
            let is_interrupted = result.as_ref().is_err_and(|cause| {
                cause != UNREACHABLE_CAUSE || started_at.elapsed() > MAX_DETECTION_DELAY
            });
            (recorder.name.clone(), result, is_interrupted)
        };
        let requests = Vec::from_iter(topology.iter_nodes(Role::Recorder).map(&ask_recorder));
        let mut answers = Answers::default();
        for (name, result, is_interrupted) in join_all(requests).await {
            answers.has_interrupted_query |= is_interrupted;
            match result {
                Ok(QueryResult { is_too_large: true, .. }) => {
                    let message = "the interval has too much speech for one request; shorten it";
                    return Err(HttpError::invalid(message));
                }
                Ok(QueryResult { evidence, damage, .. }) => {
                    answers.answer_count += 1;
                    answers.evidence.append_records(evidence);
                    answers.has_damage |= !damage.is_empty();
                    answers.warnings.extend(damage.iter().map(|damage| {
                        let (file, cause) = (&damage.file, &damage.cause);
                        format!("{file} on {name} is damaged or was tampered with: {cause}.")
                    }));
                }
                Err(cause) => answers
                    .warnings
                    .push(format!("The copy on {name} was not read, because {cause}.")),
            }
        }
        answers.evidence.merge_coverage();
        answers.evidence.alarms.sort_unstable();
        answers.evidence.alarms.dedup();
        Ok(answers)
    }
}

pub struct ClientThread {
    event_loop: EventLoop,
    clock: Clock,
    submissions: mpsc::Receiver<Submission>,
    credentials_path: PathBuf,
}

impl ClientThread {
    /// The thread runs until the process exits.
    pub(crate) fn spawn(self, server: Arc<Server>) -> std::io::Result<()> {
        let run_thread = move || {
            let Err(error) = self.serve_queries(&server.control);
            tracing::error!(%error, "the connections to the recorders have ended");
            server.control.get_state().recorders.store(Arc::default());
        };
        std::thread::Builder::new().name("recorders".into()).spawn(run_thread).map(drop)
    }

    fn serve_queries(mut self, control: &ControlHandle) -> anyhow::Result<Infallible> {
        let mut machine = Diskless(RecorderConnections::default());
        let resolver = NodeResolver::spawn()?;
        let (mut checked_at, mut modified_at) = (Instant::now(), None);
        loop {
            let Diskless(connections) = &mut machine;
            for (recorder, query, reply) in self.submissions.try_iter() {
                connections.send_query(recorder, query, reply);
            }
            if checked_at.elapsed() > CREDENTIALS_INTERVAL {
                checked_at = Instant::now();
                let modified =
                    self.credentials_path.metadata().and_then(|file| file.modified()).ok();
                if modified != modified_at
                    && let Ok(credentials) = Credentials::load(&self.credentials_path)
                {
                    self.event_loop.get_transport().set_credentials(&credentials.tls)?;
                    modified_at = modified;
                }
            }
            let state = control.get_state();
            resolver.update_addresses(state.get_topology(), self.event_loop.get_transport());
            connections.request_statuses(self.clock.now(), &state);
            state.recorders.store(connections.collect_reports().into());
            drop(state);
            self.event_loop.run_once(&mut machine, CREDENTIALS_INTERVAL)?;
        }
    }
}
