//! Keeps the bridge registered at the PBX while it takes calls.

use std::sync::Arc;
use std::time::Duration;

use rsipstack::dialog::authenticate::Credential;
use rsipstack::dialog::registration::Registration;
use rsipstack::sip::{HostWithPort, StatusCode};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::PbxConfig;
use super::agent::Shared;
use super::outgoing::describe_status;
use super::session_timer::parse_interval;

const EXPIRY_SECONDS: u32 = 120;
/// A PBX that has lost its registrations, or a NAT its binding, recovers within this time.
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// A PBX may block a source that repeats a wrong password quickly.
const REFUSAL_RETRY_INTERVAL: Duration = Duration::from_secs(30);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct PbxState {
    pub is_registered: bool,
    pub problem: Option<String>,
    /// The bridge's address as the PBX sees it.
    pub source: Option<HostWithPort>,
}

pub(super) async fn maintain_registration(
    shared: Arc<Shared>,
    pbx: PbxConfig,
    disconnection: Arc<Notify>,
) {
    let anonymous = || Credential { username: pbx.username.clone(), ..Credential::default() };
    let credential = shared.credential.clone().unwrap_or_else(anonymous);
    let mut registration = Registration::new(shared.dialogs.endpoint.clone(), Some(credential));
    registration.outbound_proxy = Some(pbx.address);
    let (mut is_draining, mut expiry_seconds) = (shared.is_draining.subscribe(), EXPIRY_SECONDS);
    let mut may_be_registered = false;
    loop {
        let is_active = !*is_draining.borrow_and_update();
        let mut delay = MAX_REFRESH_INTERVAL;
        if std::mem::replace(&mut may_be_registered, is_active) || is_active {
            registration.contact = Some(shared.create_contact(pbx.get_transport()).into());
            let request = registration
                .register(pbx.create_uri(None), Some(if is_active { expiry_seconds } else { 0 }));
            let cause = match timeout(RESPONSE_TIMEOUT, request).await {
                Ok(Ok(response)) if response.status_code == StatusCode::OK => {
                    delay =
                        delay.min(Duration::from_secs(registration.expires().max(2).into()) / 2);
                    None
                }
                Ok(Ok(response)) => {
                    let min_seconds =
                        parse_interval(&response, "Min-Expires").map_or(0, |(seconds, _)| seconds);
                    expiry_seconds = expiry_seconds.max(min_seconds);
                    let is_refusal = [401, 403, 407].contains(&response.status_code.code());
                    delay = if is_refusal { REFUSAL_RETRY_INTERVAL } else { RETRY_INTERVAL };
                    Some(format!("it answered {}", describe_status(&response)))
                }
                Ok(Err(error)) => {
                    delay = RETRY_INTERVAL;
                    Some(error.to_string())
                }
                Err(_) => {
                    delay = RETRY_INTERVAL;
                    Some("it did not respond".into())
                }
            };
            let problem =
                cause.map(|cause| format!("cannot register at the PBX {}: {cause}", pbx.address));
            *shared.lock_pbx_state() = PbxState {
                is_registered: is_active && problem.is_none(),
                problem: problem.filter(|_| is_active),
                source: registration.public_address.clone(),
            };
        }
        if !is_active && shared.is_stopping() {
            return;
        }
        let is_registered = shared.lock_pbx_state().is_registered;
        tokio::select! {
            () = sleep(delay) => {}
            // The PBX may reach the bridge only over the connection that registered.
            () = disconnection.notified(), if is_registered => sleep(RETRY_INTERVAL / 4).await,
            _ = is_draining.changed() => {}
        }
    }
}
