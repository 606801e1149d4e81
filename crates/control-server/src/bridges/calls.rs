//! Keeps the calls in the routes equal to those that the bridges report, and chooses the slot and the
//! bridge of an outgoing call.

use std::sync::Arc;
use std::time::Duration;

use quayvox_api::types::BridgeReport;
use quayvox_control::{ChangeCommand, Request};
use quayvox_routing::operation::SetLine;
use quayvox_routing::*;

use crate::Server;
use crate::state::NodeState;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The calls of a bridge that is silent for this long end, unless a relay still hears them.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs on each node, and acts on the leader.
pub async fn record_calls(server: Arc<Server>) {
    let bridges = server.control.get_state().bridges.clone();
    loop {
        let _ = tokio::time::timeout(CHECK_INTERVAL, bridges.report_arrival.notified()).await;
        let state = server.control.get_state();
        if !state.status.is_leader() || !state.accepts_requests {
            continue;
        }
        let changes = state.snapshot.iter_line_slots().filter_map(|entry| {
            let (actor, operations) = derive_correction(&state, entry)?;
            let key = quayvox_api::generate_key();
            let command = ChangeCommand {
                base_version: Some(state.snapshot.revision.version.0),
                ..ChangeCommand::new(&Change { operations })
            };
            Some(server.control.submit_request(Request { actor, ..Request::new(key, command) }))
        });
        let results = futures_util::future::join_all(Vec::from_iter(changes)).await;
        if let Some(error) = results.into_iter().find_map(Result::err) {
            tracing::warn!(error = error.0.message, "cannot record a bridge's call");
            tokio::time::sleep(CHECK_INTERVAL / 4).await;
        }
    }
}

/// Returns the actor and the operations that the slot needs, if any.
fn derive_correction(state: &NodeState, entry: SlotUser) -> Option<(String, Vec<Operation>)> {
    let (snapshot, SlotUser { user, slot }) = (&state.snapshot, entry);
    let build_actor = |bridge| format!("bridge:{}", state.get_node_name(bridge));
    // A restore brings back the headsets of the backup's bridges.
    if user.headsets != snapshot.collect_bridge_headsets() {
        let (user, line) = (user.name.to_string(), Some(slot.line.clone().into()));
        return Some(("bridge".into(), vec![SetLine { user, line, index: slot.index }.into()]));
    }
    let Some(recorded) = &slot.call else {
        let (bridge, call) = snapshot.topology.iter_nodes(Role::Bridge).find_map(|bridge| {
            Some((bridge.id, state.bridges.get_report(bridge.id)?.calls.get(&user.id)?.clone()))
        })?;
        // A bridge states who calls, but not where a call leads.
        let call = LineCall {
            bridge: bridge.0,
            number: sanitize_caller_text(&call.number),
            name: sanitize_caller_text(&call.name),
            target: slot.line.target,
            is_emergency: false,
            ..call
        };
        let is_expected = slot.line.radio.is_none() && !call.is_outgoing;
        return is_expected
            .then(|| (build_actor(bridge), snapshot.derive_call_change(entry, Some(call))));
    };
    let bridge = NodeId(recorded.bridge);
    let has_ended = match state.bridges.get_report(bridge) {
        _ if !snapshot.topology.nodes.contains_key(&bridge) => true,
        Some(report) => {
            // An older report may precede the call.
            let changed_at = Revision { version: user.changed_at, ..snapshot.revision };
            report.revision >= changed_at
                && report.calls.get(&user.id).is_none_or(|call| call.id != recorded.id)
        }
        None => {
            state.bridges.measure_silence(bridge) > SILENCE_TIMEOUT
                && !state.soft.is_online(user.id)
        }
    };
    let is_stranded = !recorded.is_dropped
        && user.channels.is_empty()
        && snapshot.find_target_name(recorded.target).is_none();
    let call = (!has_ended).then(|| LineCall { is_dropped: true, ..recorded.clone() });
    (has_ended || is_stranded)
        .then(|| (build_actor(bridge), snapshot.derive_call_change(entry, call)))
}

/// Returns `text` as it is dialled. Fails if each bridge has reported that it does not allow it.
pub fn check_number(state: &NodeState, field: &str, text: &str) -> Result<String, String> {
    let number = normalize_dialled_number(field, text)?;
    let bridges = state.snapshot.topology.iter_nodes(Role::Bridge);
    let reports = Vec::from_iter(bridges.map(|bridge| state.bridges.get_report(bridge.id)));
    let may_allow = |report: &Option<Arc<BridgeReport>>| {
        report.as_ref().is_none_or(|report| report.allows_number(&number))
    };
    if reports.is_empty() || reports.iter().any(may_allow) {
        return Ok(number);
    }
    Err(format!(
        "{field} {number} starts with none of any bridge's bridge.sip.pbx.allowed_prefixes"
    ))
}

/// Returns the bridge that should dial `number` for a line of `site`.
pub fn select_bridge(
    state: &NodeState,
    number: &str,
    site: Option<SiteId>,
) -> Result<(NodeId, Arc<BridgeReport>), String> {
    let number = check_number(state, "number", number)?;
    let bridges = state.snapshot.topology.iter_nodes(Role::Bridge);
    bridges
        .filter_map(|bridge| Some((bridge, state.bridges.get_report(bridge.id)?)))
        .filter(|(_, report)| {
            !report.is_draining
                && report.telephone_problem.is_none()
                && report.allows_number(&number)
        })
        .min_by_key(|(bridge, report)| (Some(bridge.site) != site, report.calls.len()))
        .map(|(bridge, report)| (bridge.id, report))
        .ok_or(format!("no bridge can dial {number} now"))
}

/// Returns the operations that make a bridge dial the number of `call`. `line` and `target` default to each other's.
pub fn derive_dial(
    state: &NodeState,
    call: LineCall,
    line: Option<&str>,
    target: Option<LineTarget>,
    is_permitted: impl Fn(&User) -> bool,
) -> Result<Vec<Operation>, String> {
    let number = normalize_dialled_number("number", &call.number)?;
    let snapshot = &state.snapshot;
    let bridges = snapshot.topology.iter_nodes(Role::Bridge);
    let reports = Vec::from_iter(bridges.filter_map(|bridge| state.bridges.get_report(bridge.id)));
    let mut slots = match line {
        Some(name) => snapshot.find_line(name).ok_or(format!("line {name:?} does not exist"))?,
        None if target.is_none() => return Err("set line, channel or user".into()),
        None => snapshot.iter_line_slots().filter(|entry| is_permitted(entry.user)).collect(),
    };
    slots.retain(|entry| entry.slot.line.radio.is_none());
    if slots.is_empty() {
        return Err("dialling needs a telephone line; add one with `quayvox ctl line add`".into());
    }
    let free_slots = slots.into_iter().filter(|SlotUser { user, slot }| {
        slot.call.is_none()
            && slot.is_for_emergencies() == call.is_emergency
            && reports.iter().all(|report| !report.calls.contains_key(&user.id))
    });
    // Bridges give incoming calls the first slots.
    let entry = free_slots
        .max_by_key(|entry| (Some(entry.slot.line.target) == target, entry.slot.index))
        .ok_or("the line is at its limit of calls; drop one, or raise max_calls")?;
    let (bridge, report) = select_bridge(state, &number, entry.user.site)?;
    let target = target.unwrap_or(entry.slot.line.target);
    snapshot.find_target_name(target).ok_or("the line's channel or user has been removed")?;
    let call = LineCall {
        id: rand::random(),
        bridge: bridge.0,
        bridge_run: report.lease.run,
        number,
        is_outgoing: true,
        target,
        ..call
    };
    Ok(snapshot.derive_call_change(entry, Some(call)))
}
