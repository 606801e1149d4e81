//! Node selection and retries.
//!
//! A write is reported as refused only if every attempt is known never to apply. After an attempt
//! with an unknown outcome, only the committed result of the request's key ends the uncertainty.

use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::request::RequestKind;
use super::{Client, Request, RequestError};
use crate::types::Health;

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// How often a node with an open attempt is probed, and how long it has to answer.
const LIVENESS_TIMEOUT: Duration = Duration::from_millis(350);
/// A probe waits behind a request's body, which is assumed to leave at least at this rate.
const MIN_UPLOAD_BYTES_PER_S: f64 = 32_000.0;
/// A small linearizable read, which only a node with a majority answers.
const MAJORITY_PROBE_PATH: &str = "/v1/sites";
/// How long a probe round waits for a ready node after a node that is not ready has answered.
const PROBE_GRACE_PERIOD: Duration = Duration::from_millis(400);
const UNREACHABLE_MESSAGE: &str =
    "no control node is reachable; check that they are running, and the addresses in use";

impl Client {
    /// Like [`Self::send_request`], and parses the body as JSON.
    pub async fn fetch_json<T: DeserializeOwned>(
        &self,
        request: Request,
    ) -> Result<T, RequestError> {
        serde_json::from_slice(&self.send_request(request).await?)
            .map_err(|error| RequestError::Unknown(format!("cannot parse the response: {error}")))
    }

    /// Sends `request` until a node gives a final answer or the timeout expires. An attempt on a
    /// node that stops answering probes stays open while the next node is tried.
    pub async fn send_request(&self, request: Request) -> Result<Bytes, RequestError> {
        let request = &request;
        let start = Instant::now();
        // 1.7 s by default: longer than an election, and short enough for a prompt refusal.
        let mut refusal_deadline = start + self.timeout * 3 / 8;
        let is_write = matches!(request.kind, RequestKind::Write | RequestKind::MinorityWrite);
        let mut refused_indexes = Vec::new();
        let download_deadline = &Mutex::new(start);
        let extend_download = || {
            let deadline = Instant::now() + self.timeout / 12;
            *download_deadline.lock().expect("no panic while locked") = deadline;
        };
        let mut attempts = FuturesUnordered::new();
        let mut pending_indexes = Vec::new();
        let mut unknown_reason = None;
        let mut refusal_reason = UNREACHABLE_MESSAGE.to_string();
        let mut delay = Duration::ZERO;
        loop {
            let can_refuse = attempts.is_empty() && unknown_reason.is_none();
            let deadline = if can_refuse { refusal_deadline } else { start + self.timeout };
            let next_index = async {
                if let Some(&index) = pending_indexes.last() {
                    sleep(delay).await;
                    self.wait_for_silence(index, request, download_deadline).await;
                } else if !delay.is_zero() {
                    sleep(delay).await;
                } else if let Some(index) = self.get_preferred_index() {
                    return index;
                }
                // A node waits 1.4 s for an election. A second one must prove that it will not.
                let proof_needed_at = (can_refuse && !refused_indexes.is_empty())
                    .then(|| start + self.timeout * 3 / 10);
                self.select_node(
                    request,
                    &pending_indexes,
                    &refused_indexes,
                    proof_needed_at,
                    &mut refusal_reason,
                )
                .await
            };
            tokio::select! {
                biased;
                Some((index, result)) = attempts.next() => {
                    pending_indexes.retain(|&pending_index| pending_index != index);
                    let has_answered = matches!(result, Ok(_) | Err(RequestError::Invalid(_)));
                    self.set_preferred_index(has_answered.then_some(index));
                    let may_apply = is_write && (unknown_reason.is_some() || !attempts.is_empty());
                    match result {
                        Err(RequestError::Invalid(error)) if may_apply && !error.committed => {
                            refusal_reason = error.message;
                        }
                        Err(RequestError::Unknown(reason)) if is_write => {
                            unknown_reason = Some(reason);
                        }
                        Err(RequestError::Unknown(reason) | RequestError::Refused(reason)) => {
                            refusal_reason = reason;
                            if refused_indexes.is_empty() {
                                refusal_deadline = (Instant::now() + self.timeout / 16)
                                    .clamp(refusal_deadline, start + self.timeout);
                            }
                            refused_indexes.push(index);
                        }
                        Ok(_) | Err(RequestError::Invalid(_)) => return result,
                    }
                    delay = RETRY_DELAY;
                }
                () = sleep_until(deadline) => break,
                index = next_index => {
                    pending_indexes.push(index);
                    let connection = &self.connections[index];
                    let attempt = async move {
                        let response = connection.open_response(request).await?;
                        connection.read_body(response, extend_download).await
                    };
                    attempts.push(async move { (index, attempt.await) });
                    delay = LIVENESS_TIMEOUT;
                }
            }
        }
        self.set_preferred_index(None);
        if !attempts.is_empty() {
            let reason = format!("no answer within {} ms", self.timeout.as_millis());
            if is_write { unknown_reason = Some(reason) } else { refusal_reason = reason }
        }
        Err(unknown_reason.map_or(RequestError::Refused(refusal_reason), RequestError::Unknown))
    }

    /// Sends `request` once to each node, ready or not.
    pub async fn broadcast_request(&self, request: &Request) -> Vec<Result<Bytes, RequestError>> {
        let attempts = self.connections.iter().map(async |connection| {
            let result = timeout(self.timeout, connection.send_request(request)).await;
            result.map_err(|_| {
                RequestError::Unknown(format!("no answer from {}", connection.address))
            })?
        });
        futures_util::future::join_all(attempts).await
    }

    /// Like `broadcast_request`, but returns the first answer that `parse_answer` accepts. Later requests
    /// prefer its node.
    pub async fn select_answer<T>(
        &self,
        request: &Request,
        parse_answer: impl Fn(&[u8]) -> Option<T>,
    ) -> Option<T> {
        let attempts = self.connections.iter().enumerate().map(async |(index, connection)| {
            let body = timeout(self.timeout, connection.send_request(request)).await.ok()?.ok()?;
            Some((index, parse_answer(&body)?))
        });
        let mut attempts = FuturesUnordered::from_iter(attempts);
        while let Some(answer) = attempts.next().await {
            if let Some((index, value)) = answer {
                self.set_preferred_index(Some(index));
                return Some(value);
            }
        }
        None
    }

    /// Opens a streamed response, with no retry. The stream ends on an error, or if it is silent
    /// for the client's timeout.
    pub async fn open_stream(
        &self,
        request: &Request,
    ) -> Result<impl Stream<Item = Bytes> + use<>, RequestError> {
        let (mut reason, limit) = (UNREACHABLE_MESSAGE.to_string(), self.timeout);
        let open_response = async {
            let index = match self.get_preferred_index() {
                Some(index) => index,
                None => self.select_node(request, &[], &[], None, &mut reason).await,
            };
            self.connections[index].open_response(request).await
        };
        let response =
            timeout(limit, open_response).await.map_err(|_| RequestError::Refused(reason))??;
        Ok(futures_util::stream::unfold(response, move |mut response| async move {
            Some((timeout(limit, response.chunk()).await.ok()?.ok()??, response))
        }))
    }

    fn set_preferred_index(&self, index: Option<usize>) {
        *self.preferred_index.lock().expect("no panic while locked") = index;
    }

    fn get_preferred_index(&self) -> Option<usize> {
        *self.preferred_index.lock().expect("no panic while locked")
    }

    async fn probe_health(&self, index: usize) -> Result<Option<Health>, RequestError> {
        let body = self.connections[index].send_request(&Request::get("/healthz")).await?;
        Ok(serde_json::from_slice(&body).ok())
    }

    /// Returns once node `index`, which has an open attempt of `request`, misses a probe. A
    /// responsive node answers by itself, so a second attempt would only delay a refusal. A probe
    /// waits behind a response too, so each part of one extends `download_deadline`.
    async fn wait_for_silence(
        &self,
        index: usize,
        request: &Request,
        download_deadline: &Mutex<Instant>,
    ) {
        let body_size = request.body.as_ref().map_or(0, |(_, body)| body.len());
        let upload_duration = Duration::from_secs_f64(body_size as f64 / MIN_UPLOAD_BYTES_PER_S);
        let limit = LIVENESS_TIMEOUT + upload_duration.min(self.timeout / 3);
        while matches!(timeout(limit, self.probe_health(index)).await, Ok(Ok(Some(_))))
            || Instant::now() < *download_deadline.lock().expect("no panic while locked")
        {
            sleep(LIVENESS_TIMEOUT).await;
        }
    }

    /// Waits until a node outside `pending_indexes` can serve `request`. A node reports that it is
    /// ready for some time after it has lost the majority, so from `proof_needed_at` it must also
    /// answer a read.
    async fn select_node(
        &self,
        request: &Request,
        pending_indexes: &[usize],
        refused_indexes: &[usize],
        proof_needed_at: Option<Instant>,
        refusal_reason: &mut String,
    ) -> usize {
        let probe_node = |index: usize, delay| async move {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            let read = Request::get(MAJORITY_PROBE_PATH);
            if proof_needed_at.is_some_and(|time| Instant::now() >= time)
                && self.connections[index].send_request(&read).await.is_err()
            {
                return (index, Ok(None));
            }
            (index, self.probe_health(index).await)
        };
        let mut probes: FuturesUnordered<_> = (0..self.connections.len())
            .filter(|index| !pending_indexes.contains(index))
            .map(|index| probe_node(index, None))
            .collect();
        let mut fallback: Option<(usize, Instant)> = None;
        loop {
            let answer = match fallback {
                Some((index, deadline)) => match timeout_at(deadline, probes.next()).await {
                    Ok(answer) => answer,
                    Err(_) => return index,
                },
                None => probes.next().await,
            };
            let Some((index, health)) = answer else { return std::future::pending().await };
            if let Ok(Some(health)) = health {
                if health.ready || health.read_only && request.kind != RequestKind::Write {
                    return index;
                }
                if matches!(request.kind, RequestKind::StaleRead | RequestKind::MinorityWrite) {
                    let chosen =
                        fallback.get_or_insert((index, Instant::now() + PROBE_GRACE_PERIOD));
                    if !refused_indexes.contains(&index)
                        && (!health.recovering || refused_indexes.contains(&chosen.0))
                    {
                        chosen.0 = index;
                    }
                }
                *refusal_reason = health.message;
            } else if let Err(RequestError::Refused(cause)) = health
                && refusal_reason == UNREACHABLE_MESSAGE
            {
                *refusal_reason += &format!(" ({cause})");
            }
            probes.push(probe_node(index, Some(RETRY_DELAY)));
        }
    }
}
