//! Sends OPTIONS to a PBX at which the bridge does not register, so that a dead trunk shows before a
//! call needs it.

use std::sync::Arc;
use std::time::Duration;

use rsipstack::sip::{Method, SipMessage, typed};
use rsipstack::transaction::key::{TransactionKey, TransactionRole};
use rsipstack::transaction::make_tag;
use rsipstack::transaction::transaction::Transaction;
use rsipstack::transport::SipAddr;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::PbxConfig;
use super::agent::Shared;

/// A dead trunk is not used for dialling, so one lost probe must not count.
const MAX_FAILURE_COUNT: u32 = 3;

pub(super) async fn probe_trunk(shared: Arc<Shared>, pbx: PbxConfig) {
    let (interval, mut failure_count) = (Duration::from_secs(pbx.probe_interval_s.into()), 0u32);
    loop {
        let deadline = Instant::now() + interval;
        let result = timeout_at(deadline, send_options(&shared, &pbx)).await;
        let cause = match result {
            Ok(Ok(true)) => None,
            Ok(Err(error)) => Some(error.to_string()),
            _ => Some("it is unavailable, or does not respond to OPTIONS".into()),
        };
        failure_count = if cause.is_some() { failure_count.saturating_add(1) } else { 0 };
        shared.lock_pbx_state().problem = (cause.filter(|_| failure_count >= MAX_FAILURE_COUNT))
            .map(|cause| format!("cannot reach the PBX {}: {cause}", pbx.address));
        sleep_until(deadline).await;
    }
}

/// Returns whether the PBX sent any response, even a refusal.
async fn send_options(shared: &Shared, pbx: &PbxConfig) -> rsipstack::Result<bool> {
    let endpoint = &shared.dialogs.endpoint;
    let destination = SipAddr::new(pbx.get_transport(), pbx.address.into());
    let (connection, _) = endpoint.transport_layer.lookup(&destination, None).await?;
    let via = endpoint.get_via(Some(connection.get_addr().clone()), None)?;
    let from = typed::From::from(pbx.create_uri(Some(&pbx.username))).with_tag(make_tag());
    let uri = pbx.create_uri(None);
    let request =
        endpoint.make_request(Method::Options, uri.clone(), via, from, uri.into(), 1, None);
    let key = TransactionKey::from_request(&request, TransactionRole::Client)?;
    let mut transaction = Transaction::new_client(key, request, endpoint.clone(), Some(connection));
    transaction.destination = Some(destination);
    transaction.send().await?;
    // `rsipstack` reports a timeout as 408, and a failed send as 503.
    Ok(matches!(transaction.receive().await, Some(SipMessage::Response(response))
        if ![408, 503].contains(&response.status_code.code())))
}
