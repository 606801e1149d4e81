//! Delays a large request until the other nodes hold it, and have prepared its change. Its log entry
//! and its delta are then a few bytes on the wire, and quick to apply, so a small request that
//! follows hardly waits. See `journal/large-changes.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use quayvox_protocol::distribution::DISTRIBUTION_VERSION;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::Change;
use quayvox_staging::{Payload, PayloadId, Staging, StagingEvent};

use super::job_output::{JobOutput, StagingOutput};
use super::jobs::Jobs;
use crate::wire::PEER_PROTOCOL_VERSION;
use crate::*;

/// In bytes. A smaller request takes less time on a slow line than the round trips of staging.
pub(super) const MIN_STAGED_SIZE: usize = 8 << 10;
/// A request waits for a slow node this long, plus its transfer at the least rate of a full line.
const MIN_STAGING_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_BYTES_PER_SECOND: u32 = 6000;
/// Leaves the commit enough of the time that a client allows a large request.
const MAX_STAGING_TIMEOUT: Duration = Duration::from_secs(20);

/// The nodes to which a payload is offered.
#[derive(Default)]
pub(super) struct Recipients {
    pub peers: Vec<ConnectionId>,
    pub local_relays: Vec<ConnectionId>,
    pub remote_relays: Vec<ConnectionId>,
}

/// A request of any node's client.
#[derive(Default)]
struct StagedRequest {
    job_count: usize,
    change: Option<PayloadId>,
    /// In bytes.
    change_size: usize,
    has_offered_remotely: bool,
    is_finished: bool,
    prepared: Option<Box<PreparedRequest>>,
}

/// A request of this node's client, before it is forwarded.
struct DelayedRequest {
    request: Request,
    payload: Option<PayloadId>,
    deadline: LocalTime,
}

#[derive(Default)]
pub(super) struct LargeRequests {
    pub staging: Staging,
    staged: BTreeMap<PayloadId, StagedRequest>,
    delayed: BTreeMap<RequestId, DelayedRequest>,
    /// By the id under which it was forwarded: the client's id, and the payload.
    forwarded: BTreeMap<RequestId, (RequestId, Option<PayloadId>)>,
}

/// One slow site must not delay a mute at the others. Those that a restore repeats can wait.
fn is_urgent(request: &Request) -> bool {
    request.get_change_command().is_some_and(|command| {
        command.restore.is_none() && Change::has_urgent_operation(&command.change)
    })
}

impl LargeRequests {
    pub fn is_large(request: &Request) -> bool {
        use Command::{Change, RecordCertificates, RunScheduled, Schedule};
        matches!(
            request.command,
            Some(Change(_) | RunScheduled(_) | Schedule(_) | RecordCertificates(_))
        ) && (MIN_STAGED_SIZE..=MAX_REQUEST_SIZE).contains(&request.encoded_len())
    }

    pub fn delay_request(
        &mut self,
        now: LocalTime,
        id: RequestId,
        request: Request,
        jobs: &mut Jobs,
    ) {
        // Without its time, a retry at any node has the same payload.
        let staged = Request { time_ms: 0, ..request.clone() };
        let deadline = now + MAX_STAGING_TIMEOUT;
        self.delayed.insert(id, DelayedRequest { request, payload: None, deadline });
        start_job(jobs, move || {
            let payload =
                (!is_urgent(&staged)).then(|| Payload::new(staged.encode_to_vec().into()));
            StagingOutput::Packed(id, payload)
        });
    }

    pub fn finish_job(
        &mut self,
        now: LocalTime,
        output: StagingOutput,
        state: &State,
        recipients: &Recipients,
        jobs: &mut Jobs,
    ) -> Option<()> {
        match output {
            StagingOutput::Packed(id, None) => self.delayed.get_mut(&id)?.deadline = now,
            StagingOutput::Packed(id, Some(payload)) => {
                let delayed = self.delayed.get_mut(&id)?;
                let transfer = Duration::from_secs(payload.get_compressed_size() as u64)
                    / MIN_BYTES_PER_SECOND;
                delayed.deadline = delayed.deadline.min(now + MIN_STAGING_TIMEOUT + transfer);
                delayed.payload = Some(payload.get_id());
                let request = delayed.request.clone();
                self.stage_request(now, (payload, request), state, recipients, jobs);
            }
            StagingOutput::Unpacked(id, None) => self.staging.discard_payload(id),
            StagingOutput::Unpacked(_, Some((payload, request))) => {
                self.stage_request(now, (payload, *request), state, recipients, jobs)
            }
            StagingOutput::PackedChange(id, payload) => {
                let (staged, change) = (self.staged.get_mut(&id)?, payload.get_id());
                (staged.job_count, staged.change) =
                    (staged.job_count.saturating_sub(1), Some(change));
                self.staging.insert_payload(now, payload);
                self.staging.finish_work(now, change);
                for relay in &recipients.local_relays {
                    self.staging.offer_payload(now, change, *relay, DISTRIBUTION_VERSION);
                }
            }
            StagingOutput::Prepared(id, prepared) => {
                let staged = self.staged.get_mut(&id)?;
                (staged.job_count, staged.prepared) =
                    (staged.job_count.saturating_sub(1), prepared);
            }
        }
        Some(())
    }

    fn stage_request(
        &mut self,
        now: LocalTime,
        (payload, request): (Payload, Request),
        state: &State,
        recipients: &Recipients,
        jobs: &mut Jobs,
    ) {
        let id = payload.get_id();
        if !self.staging.insert_payload(now, payload) {
            return;
        }
        // Any node may be the leader at the commit, and so must know which others hold the payload.
        for peer in &recipients.peers {
            self.staging.offer_payload(now, id, *peer, PEER_PROTOCOL_VERSION);
        }
        let mut staged = StagedRequest::default();
        let change = request.get_change_command().map(|command| command.change.clone());
        if let Some(change) = change.filter(|_| !state.has_key(&request.actor, &request.key)) {
            staged.change_size = change.len();
            let state = state.clone();
            start_job(jobs, move || StagingOutput::PackedChange(id, Payload::new(change)));
            start_job(jobs, move || {
                StagingOutput::Prepared(id, state.prepare_request(&request).map(Box::new))
            });
            staged.job_count = 2;
        }
        self.staged.insert(id, staged);
    }

    /// Returns the size of the largest change that a job still packs or prepares, or 0.
    pub fn get_preparing_size(&self) -> usize {
        let preparing = self.staged.values().filter(|staged| staged.job_count > 0);
        preparing.map(|staged| staged.change_size).max().unwrap_or(0)
    }

    /// Returns true if no payload is staged or awaited.
    pub fn is_idle(&self) -> bool {
        self.delayed.is_empty() && self.staging.is_idle()
    }

    /// Runs after each input.
    pub fn advance_staging(&mut self, now: LocalTime, recipients: &Recipients, jobs: &mut Jobs) {
        while let Some(event) = self.staging.poll_event() {
            match event {
                StagingEvent::Received(id, compressed) => start_job(jobs, move || {
                    let payload = Payload::decompress(id, compressed);
                    let request = payload
                        .as_ref()
                        .and_then(|payload| Request::decode(payload.get_bytes().clone()).ok());
                    StagingOutput::Unpacked(id, payload.zip(request.map(Box::new)))
                }),
                StagingEvent::Retired(id) => self.retire_request(now, id, jobs),
            }
        }
        for (&id, staged) in self.staged.iter_mut().filter(|(_, staged)| !staged.is_finished) {
            // By now, a relay has the change from its own site's control node, if there is one.
            if let Some(change) = staged.change.filter(|_| !staged.has_offered_remotely)
                && [id, change].iter().all(|id| self.staging.is_delivered(now, *id))
            {
                staged.has_offered_remotely = true;
                for &relay in &recipients.remote_relays {
                    self.staging.offer_payload(now, change, relay, DISTRIBUTION_VERSION);
                }
            }
            staged.is_finished = staged.job_count == 0
                && staged.change.is_none_or(|change| {
                    staged.has_offered_remotely && self.staging.is_ready(now, change)
                });
            if staged.is_finished {
                self.staging.finish_work(now, id);
            }
        }
    }

    fn retire_request(&mut self, now: LocalTime, id: PayloadId, jobs: &mut Jobs) {
        let Some(StagedRequest { change, prepared, .. }) = self.staged.remove(&id) else { return };
        if let Some(change) =
            change.filter(|_| self.staged.values().all(|other| other.change != change))
        {
            self.staging.release_payload(now, change);
        }
        if let Some(prepared) = prepared {
            jobs.run_in_background(|| drop(prepared));
        }
    }

    /// Returns a request whose wait has ended. A node that is not ready lets none wait.
    pub fn poll_request(
        &mut self,
        now: LocalTime,
        is_ready: bool,
    ) -> Option<(Request, (RequestId, Option<PayloadId>))> {
        let mut due = self.delayed.extract_if(.., |_, delayed| {
            delayed.deadline <= now
                || delayed.payload.is_some_and(|id| self.staging.is_ready(now, id))
                || !is_ready
        });
        due.next().map(|(id, delayed)| (delayed.request, (id, delayed.payload)))
    }

    /// `origin` is from [`Self::poll_request`].
    pub fn record_forwarding(&mut self, id: RequestId, origin: (RequestId, Option<PayloadId>)) {
        self.forwarded.insert(id, origin);
    }

    /// Gives `response` the id that its client knows.
    pub fn translate_response(&mut self, now: LocalTime, response: Response) -> Response {
        let Some((id, payload)) = self.forwarded.remove(&response.id) else { return response };
        payload.into_iter().for_each(|payload| self.staging.release_payload(now, payload));
        Response { id, ..response }
    }

    /// Takes the preparation of the request with `key`.
    pub fn take_prepared(&mut self, key: &str) -> Option<PreparedRequest> {
        let mut all = self.staged.values_mut();
        all.find_map(|staged| staged.prepared.take_if(|prepared| prepared.has_key(key)))
            .map(|prepared| *prepared)
    }
}

fn start_job(jobs: &mut Jobs, compute: impl FnOnce() -> StagingOutput + Send + 'static) {
    jobs.start_job(|| JobOutput::Staging(compute()));
}
