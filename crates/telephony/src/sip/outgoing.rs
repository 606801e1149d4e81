//! Dials a number through the PBX.

use std::sync::Arc;

use rsipstack::dialog::dialog::DialogStateReceiver;
use rsipstack::dialog::invitation::InviteOption;
use rsipstack::dialog::invite_dialog::InviteDialog;
use rsipstack::sip::{Auth, Header, Host, HostWithPort, Param, Response, Scheme, Transport, Uri};
use rsipstack::transport::SipAddr;
use tokio::sync::OwnedSemaphorePermit;

use super::agent::Shared;
use super::call::{CallLink, Update};
use super::incoming::RING_TIMEOUT;
use super::session::{Session, create_common_headers};
use super::session_timer::{SessionTimer, parse_interval};
use super::{Call, EndReason, Negotiator, PbxConfig, SipTransport};

const MAX_NUMBER_LENGTH: usize = 32;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DialError {
    #[error("the bridge has no [bridge.sip.pbx] to dial through")]
    NoPbx,
    #[error(
        "a number has 1 to {MAX_NUMBER_LENGTH} digits, \"*\" or \"#\", after an optional \"+\", got {0:?}"
    )]
    InvalidNumber(String),
    #[error("{0} starts with none of bridge.sip.pbx.allowed_prefixes")]
    PrefixNotAllowed(String),
    #[error("the bridge has its max_calls of {0}")]
    TooManyCalls(usize),
    #[error("cannot open the call's sockets: {0}")]
    Sockets(String),
}

pub(super) fn is_number(text: &str) -> bool {
    let digits = text.strip_prefix('+').unwrap_or(text);
    (1..=MAX_NUMBER_LENGTH).contains(&digits.len())
        && digits.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'*' | b'#'))
}

impl PbxConfig {
    pub(super) fn get_transport(&self) -> Transport {
        match self.transport {
            SipTransport::Udp => Transport::Udp,
            SipTransport::Tcp => Transport::Tcp,
            SipTransport::Tls => Transport::Tls,
        }
    }

    pub(super) fn create_uri(&self, user: Option<&str>) -> Uri {
        let host = |domain: &String| HostWithPort {
            host: Host::Domain(domain.as_str().into()),
            port: None,
        };
        let host_with_port = self.domain.as_ref().map_or(self.address.into(), host);
        create_uri(user, host_with_port, self.get_transport())
    }
}

pub(super) fn create_uri(
    user: Option<&str>,
    host_with_port: HostWithPort,
    transport: Transport,
) -> Uri {
    Uri {
        scheme: Some(Scheme::Sip),
        auth: user.map(|user| Auth { user: user.into(), password: None }),
        host_with_port,
        params: (transport != Transport::Udp)
            .then_some(Param::Transport(transport))
            .into_iter()
            .collect(),
        headers: Vec::new(),
    }
}

pub(super) fn dial_number(
    shared: &Arc<Shared>,
    number: &str,
    is_emergency: bool,
) -> Result<Call, DialError> {
    let pbx = shared.config.pbx.as_ref().ok_or(DialError::NoPbx)?;
    if !is_number(number) {
        return Err(DialError::InvalidNumber(number.into()));
    }
    if !pbx.allowed_prefixes.iter().any(|prefix| number.starts_with(prefix)) {
        return Err(DialError::PrefixNotAllowed(number.into()));
    }
    let (call, link, mut negotiator, permit) =
        shared.create_call(pbx.address.ip(), is_emergency)?;
    let invite = InviteOption {
        caller: Uri { params: Vec::new(), ..pbx.create_uri(Some(&pbx.username)) },
        callee: pbx.create_uri(Some(number)),
        destination: Some(SipAddr::new(pbx.get_transport(), pbx.address.into())),
        offer: Some(negotiator.create_offer(pbx.transport == SipTransport::Tls)),
        contact: shared.create_contact(pbx.get_transport()),
        credential: shared.credential.clone(),
        ..InviteOption::default()
    };
    shared.spawn_task(run_call(shared.clone(), invite, link, negotiator, permit));
    Ok(call)
}

async fn run_call(
    shared: Arc<Shared>,
    invite: InviteOption,
    mut link: CallLink,
    negotiator: Negotiator,
    permit: Option<OwnedSemaphorePermit>,
) {
    let mut timer = SessionTimer::start(shared.config.session_interval_s, true);
    let wait_for_hang_up = async { while link.commands.recv().await.is_some() {} };
    // Dropping the INVITE's future cancels it.
    let result = tokio::select! {
        result = send_invite(&shared, invite, &mut timer) => result,
        () = wait_for_hang_up => Err(EndReason::LocalHangUp),
        () = tokio::time::sleep(RING_TIMEOUT) => Err(EndReason::NoAnswer),
    };
    let (dialog, states, response) = match result {
        Ok(answer) => answer,
        Err(reason) => return link.send_update(Update::Ended(reason)),
    };
    timer.handle_response(&response);
    let mut session =
        Session { shared, dialog, states, link, negotiator, timer, answer_sequence: None, permit };
    let reason = match session.apply_answer(&response.body) {
        Ok(()) => session.serve_call().await,
        Err(reason) => reason,
    };
    session.end_call(reason).await;
}

/// Returns the 200 response. It asks once more if the PBX needs a longer session interval.
async fn send_invite(
    shared: &Shared,
    mut invite: InviteOption,
    timer: &mut SessionTimer,
) -> Result<(InviteDialog, DialogStateReceiver, Response), EndReason> {
    let mut min_interval_header = None;
    loop {
        let mut headers = [timer.create_request_headers(), create_common_headers()].concat();
        headers.extend(min_interval_header.clone());
        invite.headers = Some(headers);
        let (state_sender, states) = shared.dialogs.new_dialog_state_channel();
        let (dialog, response) = (shared.dialogs.do_invite(invite.clone(), state_sender).await)
            .map_err(|error| EndReason::Failed(error.to_string()))?;
        let response =
            response.ok_or_else(|| EndReason::Failed("the PBX did not respond".into()))?;
        match (response.status_code.code(), parse_interval(&response, "Min-SE")) {
            (200, _) => return Ok((dialog, states, response)),
            (422, Some((seconds, _))) if min_interval_header.is_none() => {
                timer.interval_seconds = timer.interval_seconds.max(seconds);
                min_interval_header = Some(Header::MinSE(seconds.to_string().into()));
            }
            _ => return Err(EndReason::Refused(describe_status(&response))),
        }
    }
}

/// Returns the code with its standard reason phrase, which the peer cannot choose.
pub(super) fn describe_status(response: &Response) -> String {
    let code = response.status_code.code();
    format!("{code} {}", rsipstack::sip::StatusCode::from(code).text()).trim_end().into()
}
