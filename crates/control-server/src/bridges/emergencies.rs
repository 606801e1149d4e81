//! Rings each line's `emergency_number` while an escalated emergency is open.

use std::sync::Arc;
use std::time::Duration;

use quayvox_control::{AlertRecord, ChangeCommand, Request};
use quayvox_routing::{Change, LineCall, SiteId, SlotUser, sanitize_caller_text};

use super::calls::derive_dial;
use crate::Server;
use crate::state::NodeState;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Until the acknowledgement, an emergency rings again at this interval.
const REDIAL_INTERVAL_MS: i64 = 60_000;
const ACTOR: &str = "escalation";

/// Runs on each node, and acts on the leader.
pub async fn ring_numbers(server: Arc<Server>) {
    let mut last_error = String::new();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let state = server.control.get_state();
        if !state.status.is_leader() || !state.accepts_requests {
            continue;
        }
        for slots in state.snapshot.collect_lines() {
            let result = match build_request(&state, &slots) {
                None => continue,
                Some(Ok(request)) => {
                    server.control.submit_request(request).await.map_err(|error| error.0.message)
                }
                Some(Err(error)) => Err(error),
            };
            if let Some(error) = result.err().filter(|error| *error != last_error) {
                tracing::warn!(
                    line = slots[0].slot.line.name,
                    error,
                    "cannot ring for an emergency"
                );
                last_error = error;
            }
        }
    }
}

/// Returns `None` if no call is due on the line of `slots`. It has one such call at a time.
fn build_request(state: &NodeState, slots: &[SlotUser]) -> Option<Result<Request, String>> {
    let SlotUser { user, slot } = slots[0];
    let number = slot.line.emergency_number.as_ref()?;
    if slots.iter().flat_map(|entry| &entry.slot.call).any(|call| call.is_emergency) {
        return None;
    }
    let is_due = |record: &&AlertRecord| {
        record.alert.acknowledged_by.is_none()
            && user.site.is_none_or(|site| site == SiteId(record.alert.site))
            && state.build_current_alert(record).is_escalated
    };
    let record =
        state.alerts.iter_open_records().filter(is_due).max_by_key(|record| record.raised_at_ms)?;
    let timeout = state.snapshot.topology.get_escalation_timeout(SiteId(record.alert.site));
    let elapsed_ms =
        state.clock.get_time().as_millisecond() - record.raised_at_ms - timeout.as_millis() as i64;
    let period =
        format!("{} {:?} {}", user.id, record.alert.id, elapsed_ms.max(0) / REDIAL_INTERVAL_MS);
    // A key's result is final, so an attempt that has met a conflict is followed by another key.
    let mut results = (0..)
        .map(|attempt| format!("ring {period} {attempt}"))
        .map(|key| (state.get_key_result(ACTOR, &key), key));
    let (None, key) = results.find(|(result, _)| !matches!(result, Some(Err(_))))? else {
        return None;
    };
    let call = LineCall {
        number: number.clone(),
        name: sanitize_caller_text(&format!("Emergency {}", record.alert.user_name)),
        is_emergency: true,
        ..LineCall::default()
    };
    Some(derive_dial(state, call, Some(&slot.line.name), None, |_| true).map(|operations| {
        let base_version = Some(state.snapshot.revision.version.0);
        let command = ChangeCommand { base_version, ..ChangeCommand::new(&Change { operations }) };
        Request { actor: ACTOR.into(), ..Request::new(key, command) }
    }))
}
