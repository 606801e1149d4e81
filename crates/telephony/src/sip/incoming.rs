//! Answers or refuses the requests of peers.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rsipstack::dialog::dialog::DialogState;
use rsipstack::sip::prelude::{HasHeaders, HeadersExt};
use rsipstack::sip::{Header, Method, Request, StatusCode, Transport, typed};
use rsipstack::transaction::transaction::Transaction;

use super::agent::Shared;
use super::call::{Command, Update};
use super::caller::get_user;
use super::session::{Acceptance, Session, create_common_headers};
use super::session_timer::SessionTimer;
use super::{Call, Caller, EndReason, Rejection};

/// The longest time for which a call rings, in either direction.
pub(super) const RING_TIMEOUT: Duration = Duration::from_secs(180);
/// Above it, requests outside calls are dropped. A transaction is stored for 32 s.
const MAX_TRANSACTION_COUNT: usize = 16_384;

pub struct IncomingCall {
    pub extension: String,
    pub caller: Caller,
    pub call: Call,
}

/// A final response other than 200.
pub(super) struct Refusal {
    pub status: StatusCode,
    pub headers: Vec<Header>,
    cause: String,
}

impl Refusal {
    /// `cause` goes to the peer in a Warning header.
    pub fn new(status: StatusCode, cause: impl ToString) -> Self {
        let is_plain = |character: &char| matches!(character, ' ' | '!' | '#'..='[' | ']'..='~');
        let cause: String = cause.to_string().chars().filter(is_plain).take(200).collect();
        let warning = Header::Warning(format!("399 quayvox \"{cause}\"").into());
        Self { status, headers: vec![warning], cause }
    }

    pub fn with_header(mut self, header: Header) -> Self {
        self.headers.push(header);
        self
    }
}

impl From<Rejection> for StatusCode {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::UnknownExtension => Self::NotFound,
            Rejection::Busy => Self::BusyHere,
            Rejection::NoAnswer => Self::TemporarilyUnavailable,
            Rejection::Unavailable => Self::ServiceUnavailable,
        }
    }
}

pub(super) async fn serve_transaction(shared: Arc<Shared>, mut transaction: Transaction) {
    let counts = shared.dialogs.endpoint.get_stats();
    if counts.running_transactions + counts.finished_transactions > MAX_TRANSACTION_COUNT
        && shared.dialogs.match_dialog(&transaction).is_none()
    {
        return;
    }
    let Err(refusal) = handle_request(&shared, &mut transaction).await else { return };
    if transaction.original.method == Method::Invite && refusal.status != StatusCode::Unauthorized {
        shared.refused_call_count.fetch_add(1, Ordering::Relaxed);
        tracing::debug!(status = %refusal.status, cause = refusal.cause, "refused an INVITE");
    }
    if transaction.reply_with(refusal.status, refusal.headers, None).await.is_ok()
        && transaction.original.method == Method::Invite
    {
        // This repeats the response until its ACK arrives.
        transaction.receive().await;
    }
}

async fn handle_request(
    shared: &Arc<Shared>,
    transaction: &mut Transaction,
) -> Result<(), Refusal> {
    let request = &transaction.original;
    let method = request.method;
    let create_error = |error: rsipstack::Error| Refusal::new(StatusCode::BadRequest, error);
    if ![Method::Invite, Method::Bye, Method::Options, Method::Update, Method::Info]
        .contains(&method)
    {
        let refusal = Refusal::new(StatusCode::MethodNotAllowed, "the method is not supported");
        return Err(create_common_headers().into_iter().fold(refusal, Refusal::with_header));
    }
    check_extensions(request)?;
    if let Some(mut dialog) = shared.dialogs.match_dialog(transaction) {
        if !dialog.state().is_confirmed() && method != Method::Bye {
            return Err(Refusal::new(StatusCode::RequestPending, "the call is not confirmed"));
        }
        return dialog.handle(transaction).await.map_err(create_error);
    }
    let has_tag = request.to_header().and_then(|to| to.tag()).is_ok_and(|tag| tag.is_some());
    if has_tag || ![Method::Invite, Method::Options].contains(&method) {
        return Err(Refusal::new(StatusCode::CallTransactionDoesNotExist, "the call is unknown"));
    }
    // A PBX probes with OPTIONS, and sends new calls elsewhere after a 503.
    if *shared.is_draining.borrow() {
        return Err(Refusal::new(StatusCode::ServiceUnavailable, "the bridge takes no new calls"));
    }
    if method == Method::Options {
        let headers = create_common_headers();
        return transaction.reply_with(StatusCode::OK, headers, None).await.map_err(create_error);
    }
    let (session, acceptance) = offer_call(shared, transaction)?;
    let mut dialog = session.dialog.clone();
    shared.spawn_task(ring_call(session, acceptance));
    dialog.handle(transaction).await.map_err(create_error)
}

fn check_extensions(request: &Request) -> Result<(), Refusal> {
    let headers = request.headers().iter().filter(|header| matches!(header, Header::Require(_)));
    let mut options = headers.flat_map(|header| header.value().split(',')).map(str::trim);
    match options.find(|option| !option.eq_ignore_ascii_case("timer")) {
        Some(option) => {
            Err(Refusal::new(StatusCode::BadExtension, "the extension is not supported")
                .with_header(Header::Unsupported(option.into())))
        }
        None => Ok(()),
    }
}

fn get_source(transaction: &Transaction) -> Option<(IpAddr, Transport)> {
    let connection = transaction.connection.as_ref()?;
    let address = connection.get_remote_addr()?.get_socketaddr().ok()?;
    Some((address.ip().to_canonical(), connection.transport()))
}

/// A registrar addresses the bridge by its username, and keeps the dialled number in To.
fn get_extension(shared: &Shared, request: &Request) -> String {
    let user = get_user(&request.uri);
    let is_registered =
        shared.config.pbx.as_ref().is_some_and(|pbx| pbx.register && pbx.username == user);
    let to = request.to_header().and_then(|header| typed::To::parse(header.value())).ok();
    to.filter(|_| is_registered).map_or(user, |to| get_user(&to.uri))
}

/// Checks an INVITE, and passes its call to the bridge.
fn offer_call(
    shared: &Arc<Shared>,
    transaction: &Transaction,
) -> Result<(Session, Acceptance), Refusal> {
    let request = &transaction.original;
    let (source, transport) = get_source(transaction)
        .ok_or_else(|| Refusal::new(StatusCode::Forbidden, "the source is unknown"))?;
    shared.lock_authenticator().authenticate_request(source, request)?;
    let (call, link, mut negotiator, permit) = (shared.create_call(source, false))
        .map_err(|error| Refusal::new(StatusCode::ServiceUnavailable, error))?;
    let acceptance =
        Acceptance::negotiate(request, &mut negotiator, shared.config.session_interval_s)?;
    let (state_sender, states) = shared.dialogs.new_dialog_state_channel();
    let contact = shared.create_contact(transport);
    let dialog = (shared.dialogs.get_or_create_server_invite(
        transaction,
        state_sender,
        shared.credential.clone(),
        Some(contact),
    ))
    .map_err(|error| Refusal::new(StatusCode::BadRequest, error))?;
    let (extension, caller) = (get_extension(shared, request), Caller::from_request(request));
    // If the bridge has stopped, the dropped call is rejected.
    let _ = shared.incoming_calls.send(IncomingCall { extension, caller, call });
    let session = Session {
        shared: shared.clone(),
        dialog,
        states,
        link,
        negotiator,
        timer: acceptance.timer,
        answer_sequence: acceptance.answer_sequence,
        permit,
    };
    // `rsipstack` adds the transport of the first hop to the target, which is wrong behind a proxy.
    if request.header_value("Record-Route").is_some() {
        session.set_remote_target(request);
    }
    Ok((session, acceptance))
}

async fn ring_call(mut session: Session, acceptance: Acceptance) {
    let _ = session.dialog.ringing(None, None);
    let wait_for_cancel = async {
        while !matches!(session.states.recv().await, Some(DialogState::Terminated(..)) | None) {}
    };
    let rejection = tokio::select! {
        biased;
        () = wait_for_cancel => {
            return session.link.send_update(Update::Ended(EndReason::RemoteHangUp));
        }
        command = session.link.commands.recv() => match command {
            Some(Command::Answer) => None,
            Some(Command::Reject(rejection)) => Some(rejection),
            None => Some(Rejection::Unavailable),
        },
        () = tokio::time::sleep(RING_TIMEOUT) => Some(Rejection::NoAnswer),
    };
    if let Some(rejection) = rejection {
        session.shared.refused_call_count.fetch_add(1, Ordering::Relaxed);
        let _ = session.dialog.reject(Some(rejection.into()), None);
        return session.link.send_update(Update::Ended(EndReason::NoAnswer));
    }
    session.timer = SessionTimer::start(session.timer.interval_seconds, session.timer.is_refresher);
    let reason = match session.dialog.accept(Some(acceptance.headers), acceptance.body) {
        Ok(()) => {
            acceptance.plan.into_iter().for_each(|plan| session.apply_plan(plan));
            session.serve_call().await
        }
        Err(error) => EndReason::Failed(error.to_string()),
    };
    session.end_call(reason).await;
}
