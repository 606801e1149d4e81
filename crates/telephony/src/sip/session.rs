//! The signalling of an answered call: renegotiation, session refreshes, DTMF and its end.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use rsipstack::dialog::dialog::{Dialog, DialogState, DialogStateReceiver, TerminatedReason};
use rsipstack::dialog::invite_dialog::InviteDialog;
use rsipstack::sip::prelude::HeadersExt;
use rsipstack::sip::{Header, Method, Request, Response, StatusCode, typed};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until};

use super::agent::Shared;
use super::call::{CallLink, Command, Update};
use super::incoming::Refusal;
use super::session_timer::{SessionTimer, parse_interval};
use super::{EndReason, MediaPlan, Negotiator};

/// The wait before a refresh that collided with the peer's is repeated (RFC 3261, section 14.1).
const RETRY_MILLIS: std::ops::Range<u64> = 2100..4000;

type Refresh = Pin<Box<dyn Future<Output = rsipstack::Result<Option<Response>>> + Send>>;

/// The 200 response to an INVITE or UPDATE, and what it puts in force.
pub(super) struct Acceptance {
    pub headers: Vec<Header>,
    pub body: Option<Vec<u8>>,
    pub timer: SessionTimer,
    pub plan: Option<MediaPlan>,
    /// If `body` is an offer, the CSeq of the ACK that will have the answer.
    pub answer_sequence: Option<u32>,
}

pub(super) fn create_common_headers() -> Vec<Header> {
    vec![Header::Allow("INVITE, ACK, CANCEL, BYE, OPTIONS, UPDATE, INFO".into())]
}

impl Acceptance {
    pub fn negotiate(
        request: &Request,
        negotiator: &mut Negotiator,
        interval_seconds: u32,
    ) -> Result<Self, Refusal> {
        let (timer, mut headers) = SessionTimer::handle_request(request, interval_seconds)?;
        let (mut plan, mut body, mut answer_sequence) = (None, None, None);
        if !request.body.is_empty() {
            let (offered_plan, answer) = (negotiator.handle_offer(&request.body))
                .map_err(|error| Refusal::new(StatusCode::NotAcceptableHere, error))?;
            (plan, body) = (Some(offered_plan), Some(answer));
        } else if request.method == Method::Invite {
            body = Some(negotiator.create_offer(false));
            answer_sequence = get_sequence(request);
        }
        headers.extend(create_common_headers());
        headers.extend(body.is_some().then(|| Header::ContentType("application/sdp".into())));
        Ok(Self { headers, body, timer, plan, answer_sequence })
    }
}

fn get_sequence(request: &Request) -> Option<u32> {
    request.cseq_header().and_then(|header| header.seq()).ok()
}

/// Returns the digit of an `application/dtmf-relay` or `application/dtmf` body.
fn parse_digit(body: &[u8]) -> Option<char> {
    let text = str::from_utf8(body).ok()?.to_ascii_uppercase().replace(' ', "");
    match text.lines().find_map(|line| line.strip_prefix("SIGNAL=")).unwrap_or(text.trim()) {
        "10" => Some('*'),
        "11" => Some('#'),
        signal => signal.parse().ok().filter(|digit| "0123456789*#ABCD".contains(*digit)),
    }
}

/// Removes its dialog from the agent when it is dropped.
pub(super) struct Session {
    pub shared: Arc<Shared>,
    pub dialog: InviteDialog,
    pub states: DialogStateReceiver,
    pub link: CallLink,
    pub negotiator: Negotiator,
    pub timer: SessionTimer,
    pub answer_sequence: Option<u32>,
    /// Counts the call against `max_calls`.
    pub permit: Option<OwnedSemaphorePermit>,
}

impl Drop for Session {
    fn drop(&mut self) {
        self.shared.dialogs.remove_dialog(&self.dialog.id());
    }
}

impl Session {
    pub fn apply_plan(&self, plan: MediaPlan) {
        self.link.send_update(Update::Media(Box::new(plan)));
    }

    /// Addresses later requests to the Contact of `request`, exactly as it is written.
    pub fn set_remote_target(&self, request: &Request) {
        if let Ok(header) = request.contact_header()
            && let Ok(contact) = typed::Contact::parse(header.value())
        {
            Dialog::Invite(self.dialog.clone())
                .set_remote_target(contact.uri, Some(header.clone()));
        }
    }

    pub fn apply_answer(&self, answer: &[u8]) -> Result<(), EndReason> {
        let plan = self.negotiator.handle_answer(answer);
        plan.map(|plan| self.apply_plan(plan)).map_err(|error| EndReason::Failed(error.to_string()))
    }

    /// Sends BYE, unless the dialog has ended already.
    pub async fn end_call(mut self, reason: EndReason) {
        self.link.send_update(Update::Ended(reason));
        self.permit = None;
        if let Err(error) = self.dialog.bye().await {
            tracing::debug!(%error, "cannot send BYE");
        }
    }

    pub async fn serve_call(&mut self) -> EndReason {
        let mut refresh: Option<Refresh> = None;
        loop {
            let result = tokio::select! {
                command = self.link.commands.recv() => match command {
                    Some(Command::Answer) => Ok(()),
                    _ => Err(EndReason::LocalHangUp),
                },
                Some(state) = self.states.recv() => self.handle_state(state, refresh.is_some()).await,
                () = sleep_until(self.timer.deadline), if refresh.is_none() => {
                    self.start_refresh().map(|future| refresh = Some(future))
                }
                Some(response) = async { Some(refresh.as_mut()?.await) } => {
                    refresh = None;
                    self.handle_refresh_response(response.ok().flatten())
                }
            };
            if let Err(reason) = result {
                return reason;
            }
        }
    }

    async fn handle_state(
        &mut self,
        state: DialogState,
        is_refreshing: bool,
    ) -> Result<(), EndReason> {
        // A handle fails only if its transaction has timed out.
        let _ = match state {
            DialogState::Terminated(
                _,
                TerminatedReason::UacBye | TerminatedReason::UasBye | TerminatedReason::UacCancel,
            ) => {
                return Err(EndReason::RemoteHangUp);
            }
            DialogState::Terminated(_, reason) => {
                return Err(EndReason::Failed(format!("its dialog ended with {reason:?}")));
            }
            DialogState::Confirmed(..) => {
                let sequence = self.answer_sequence;
                let ack = self.dialog.last_remote_ack();
                if let Some(ack) =
                    ack.filter(|ack| sequence.is_some() && get_sequence(ack) == sequence)
                {
                    self.answer_sequence = None;
                    self.apply_answer(&ack.body)?;
                }
                Ok(())
            }
            DialogState::Updated(_, request, handle) => {
                let result = if is_refreshing || self.answer_sequence.is_some() {
                    Err(Refusal::new(StatusCode::RequestPending, "an offer is pending"))
                } else {
                    let interval_seconds = self.shared.config.session_interval_s;
                    Acceptance::negotiate(&request, &mut self.negotiator, interval_seconds)
                };
                match result {
                    Ok(Acceptance { headers, body, timer, plan, answer_sequence }) => {
                        self.set_remote_target(&request);
                        (self.timer, self.answer_sequence) = (timer, answer_sequence);
                        plan.into_iter().for_each(|plan| self.apply_plan(plan));
                        handle.respond(StatusCode::OK, Some(headers), body).await
                    }
                    Err(refusal) => {
                        handle.respond(refusal.status, Some(refusal.headers), None).await
                    }
                }
            }
            DialogState::Info(_, request, handle) => {
                let content_type = request.header_value("Content-Type").unwrap_or_default();
                if content_type.to_ascii_lowercase().starts_with("application/dtmf")
                    && let Some(digit) = parse_digit(&request.body)
                {
                    self.link.send_update(Update::Digit(digit));
                }
                handle.reply(StatusCode::OK).await
            }
            DialogState::Options(_, _, handle) => handle.reply(StatusCode::OK).await,
            _ => Ok(()),
        };
        Ok(())
    }

    fn start_refresh(&mut self) -> Result<Refresh, EndReason> {
        if !self.timer.is_refresher {
            return Err(EndReason::SessionExpired);
        }
        let mut headers = self.timer.create_request_headers();
        headers.push(Header::ContentType("application/sdp".into()));
        let (dialog, offer) = (self.dialog.clone(), self.negotiator.create_offer(false));
        let timeout = self.shared.dialogs.endpoint.option.t1x64;
        Ok(Box::pin(async move {
            let response = dialog.reinvite(Some(headers), Some(offer));
            tokio::time::timeout(timeout, response).await.unwrap_or(Ok(None))
        }))
    }

    fn handle_refresh_response(&mut self, response: Option<Response>) -> Result<(), EndReason> {
        let response = response.ok_or(EndReason::SessionExpired)?;
        match response.status_code.code() {
            200..300 => {
                self.timer.handle_response(&response);
                return self.apply_answer(&response.body);
            }
            408 | 481 => return Err(EndReason::SessionExpired),
            422 | 491 => {
                let min_seconds =
                    parse_interval(&response, "Min-SE").map_or(0, |(seconds, _)| seconds);
                self.timer.interval_seconds = self.timer.interval_seconds.max(min_seconds);
                self.timer.deadline =
                    Instant::now() + Duration::from_millis(rand::random_range(RETRY_MILLIS));
            }
            // The peer knows the call, although it refuses the refresh.
            _ => self.timer = SessionTimer::start(self.timer.interval_seconds, true),
        }
        Ok(())
    }
}
