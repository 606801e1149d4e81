//! Node selection and retries.
//!
//! A write is reported as refused only if every attempt is known never to apply. After an attempt
//! with an unknown outcome, only the committed result of the request's key ends the uncertainty.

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
        let is_write = request.kind == RequestKind::Write;
        let mut attempts = FuturesUnordered::new();
        let mut pending_indexes = Vec::new();
        let mut unknown_reason = None;
        let mut refusal_reason = UNREACHABLE_MESSAGE.to_string();
        let mut delay = Duration::ZERO;
        loop {
            let can_refuse = attempts.is_empty() && unknown_reason.is_none();
            let deadline = if can_refuse { refusal_deadline } else { start + self.timeout };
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
                            // A node waits 1.4 s for an election; do not wait for a second node too.
                            refusal_deadline = start + self.timeout * 3 / 10;
                        }
                        Ok(_) | Err(RequestError::Invalid(_)) => return result,
                    }
                    delay = RETRY_DELAY;
                }
                () = sleep_until(deadline) => break,
                index = self.select_node(request, delay, &pending_indexes, &mut refusal_reason) => {
                    pending_indexes.push(index);
                    let connection = &self.connections[index];
                    attempts.push(async move { (index, connection.send_request(request).await) });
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

    /// Opens a streamed response, with no retry. The stream ends on an error, or if it is silent
    /// for the client's timeout.
    pub async fn open_stream(
        &self,
        request: &Request,
    ) -> Result<impl Stream<Item = Bytes> + use<>, RequestError> {
        let (mut reason, limit) = (UNREACHABLE_MESSAGE.to_string(), self.timeout);
        let open_response = async {
            let index = self.select_node(request, Duration::ZERO, &[], &mut reason).await;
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

    /// Waits for `delay`, then until a node outside `pending_indexes` can serve `request`.
    async fn select_node(
        &self,
        request: &Request,
        delay: Duration,
        pending_indexes: &[usize],
        refusal_reason: &mut String,
    ) -> usize {
        if delay.is_zero() {
            if let Some(index) = *self.preferred_index.lock().expect("no panic while locked") {
                return index;
            }
        } else {
            sleep(delay).await;
        }
        let probe = &Request::get("/healthz");
        let probe_node = |index: usize, delay| async move {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            let body = self.connections[index].send_request(probe).await;
            (index, body.map(|body| serde_json::from_slice::<Health>(&body).ok()))
        };
        // A responsive node answers by itself. A second attempt would only delay a refusal.
        if let Some(&index) = pending_indexes.last() {
            while let Ok((_, Ok(Some(_)))) =
                timeout(LIVENESS_TIMEOUT, probe_node(index, None)).await
            {
                sleep(LIVENESS_TIMEOUT).await;
            }
        }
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
                if request.kind == RequestKind::StaleRead {
                    let chosen =
                        fallback.get_or_insert((index, Instant::now() + PROBE_GRACE_PERIOD));
                    if !health.recovering {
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
