//! A bridge's telephone and radio lines, and their calls.

use quayvox_api::types::*;
use quayvox_control::ChangeCommand;
use quayvox_routing::*;

use super::directory::require_user;
use super::prelude::*;
use crate::bridges::calls::{check_number, derive_dial};
use crate::bridges::status::describe_lines;

const DEFAULT_MAX_CALLS: u32 = 10;
const BRIDGE_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(1500);
/// A call may start or end between the derivation of a change and its commit.
const MAX_ATTEMPT_COUNT: usize = 8;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_lines, add_line))
        .routes(routes!(update_line))
        .routes(routes!(remove_line))
        .routes(routes!(dial_number))
        .routes(routes!(drop_call))
}

/// List the telephone and radio lines, with their calls and problems; it needs no majority
#[utoipa::path(get, path = "/v1/lines", responses((status = OK, body = Vec<LineDetails>)))]
async fn list_lines(caller: Caller) -> JsonResult<Vec<LineDetails>> {
    let state = caller.read_state_allowing_stale(!caller.get_state().accepts_requests).await?;
    Ok(Json(describe_lines(&state)))
}

/// Add a telephone or radio line
#[utoipa::path(post, path = "/v1/lines", request_body = LineRequest,
    responses((status = OK, body = Acknowledgement)))]
async fn add_line(caller: Admin, Json(request): Json<LineRequest>) -> JsonResult<Acknowledgement> {
    let answer = submit_derived(&caller, &request.key, ("add line", &request), |state| {
        derive_edit(state, &[], &request)
    })
    .await?;
    wait_for_bridges(&caller, &answer.0).await;
    Ok(answer)
}

/// Change a line; its calls continue
#[utoipa::path(post, path = "/v1/lines/update", request_body = LineRequest,
    responses((status = OK, body = Acknowledgement)))]
async fn update_line(
    caller: Admin,
    Json(request): Json<LineRequest>,
) -> JsonResult<Acknowledgement> {
    let answer = submit_derived(&caller, &request.key, ("update line", &request), |state| {
        derive_edit(state, &require_line(&state.snapshot, &request.name)?, &request)
    })
    .await?;
    wait_for_bridges(&caller, &answer.0).await;
    Ok(answer)
}

/// Remove a line, and end its calls
#[utoipa::path(post, path = "/v1/lines/remove", request_body = LineRemovalRequest,
    responses((status = OK, body = Acknowledgement)))]
async fn remove_line(
    caller: Admin,
    Json(request): Json<LineRemovalRequest>,
) -> JsonResult<Acknowledgement> {
    submit_derived(&caller, &request.key, ("remove line", &request), |state| {
        Ok(derive_line_removal(&require_line(&state.snapshot, &request.name)?))
    })
    .await
}

/// Dial a number into a channel or a private call; the list of lines shows the outcome
#[utoipa::path(post, path = "/v1/lines/dial", request_body = DialRequest,
    responses((status = OK, body = Acknowledgement)))]
async fn dial_number(
    caller: Dispatcher,
    Json(request): Json<DialRequest>,
) -> JsonResult<Acknowledgement> {
    submit_derived(&caller, &request.key, ("dial", &request), |state| {
        let target = resolve_target(&state.snapshot, &request.channel, &request.user)?;
        request.user.iter().try_for_each(|user| caller.authorize_user(&state.snapshot, user))?;
        let is_permitted = |user: &User| caller.authorize_user(&state.snapshot, &user.name).is_ok();
        let call = LineCall { number: request.number.clone(), ..LineCall::default() };
        derive_dial(state, call, request.line.as_deref(), target, is_permitted)
            .map_err(HttpError::invalid)
    })
    .await
}

/// End a telephone call; the caller stops talking and hearing with this change
#[utoipa::path(post, path = "/v1/lines/drop", request_body = DropRequest,
    responses((status = OK, body = Acknowledgement)))]
async fn drop_call(
    caller: Dispatcher,
    Json(request): Json<DropRequest>,
) -> JsonResult<Acknowledgement> {
    submit_derived(&caller, &request.key, ("drop", &request), |state| {
        let key = fold_name(&request.caller);
        let calls = Vec::from_iter(
            (state.snapshot.iter_line_slots())
                .filter_map(|entry| Some((entry, entry.slot.call.as_ref()?))),
        );
        // A caller may state another call's name as its own.
        let exact = calls.iter().find(|(entry, _)| fold_name(&entry.user.name) == key);
        let others = calls.iter().filter(|(entry, call)| {
            [&call.number, &call.name, &entry.slot.line.name]
                .iter()
                .any(|text| fold_name(text) == key)
        });
        match exact.map_or(others.collect(), |call| vec![call])[..] {
            [(entry, _)]
                if request.base_version.is_some_and(|base| base < entry.user.changed_at) =>
            {
                let message =
                    format!("the call of {:?} has just changed; select it again", entry.user.name);
                Err(HttpError::new(ErrorCode::Conflict, message))
            }
            [(entry, call)] => {
                let call = LineCall { is_dropped: true, ..LineCall::clone(call) };
                Ok(state.snapshot.derive_call_change(*entry, Some(call)))
            }
            [] => Err(HttpError::not_found("caller", &request.caller)),
            ref matches => Err(HttpError::invalid(format!(
                "{:?} matches {} calls; use one of {:?}",
                request.caller,
                matches.len(),
                Vec::from_iter(matches.iter().map(|(entry, _)| &entry.user.name))
            ))),
        }
    })
    .await
}

/// Submits the operations that `derive_operations` returns for the current state. A retry derives
/// others, or none, so `intent` identifies it.
async fn submit_derived(
    caller: &Caller,
    key: &str,
    intent: impl serde::Serialize,
    derive_operations: impl Fn(&NodeState) -> HttpResult<Vec<Operation>>,
) -> JsonResult<Acknowledgement> {
    let intent = serde_json::to_string(&intent).ok();
    let build_key = |index| if index == 0 { key.into() } else { format!("{key} {index}") };
    let mut attempt_index = 0;
    loop {
        let attempt_key = build_key(attempt_index);
        let state = caller.read_state().await?;
        let is_retry = state.has_key(&caller.actor, &attempt_key);
        let operations = if is_retry { Vec::new() } else { derive_operations(&state)? };
        let command = ChangeCommand {
            intent: intent.clone(),
            base_version: Some(state.snapshot.revision.version.0),
            ..ChangeCommand::new(&Change { operations })
        };
        attempt_index += 1;
        match caller.submit_command(&attempt_key, command).await {
            Ok(Revision { lineage, version }) => {
                return Ok(Json(Acknowledgement { version, lineage, key: key.into() }));
            }
            Err(error) => {
                let current = caller.get_state();
                // A call renames its slot, so a change that it overtakes can also fail on that name.
                let is_overtaken = error.0.code == ErrorCode::Conflict
                    || !is_retry && current.snapshot.revision != state.snapshot.revision
                    || current.has_key(&caller.actor, &build_key(attempt_index));
                let result = current.get_key_result(&caller.actor, &attempt_key);
                let is_rejected = matches!(result, Some(Err(_)));
                if !(is_overtaken && is_rejected && attempt_index < MAX_ATTEMPT_COUNT) {
                    return Err(error);
                }
            }
        }
    }
}

/// Returns once each reachable bridge takes calls by the acknowledged change, or after a timeout.
async fn wait_for_bridges(
    caller: &Caller,
    &Acknowledgement { version, lineage, .. }: &Acknowledgement,
) {
    let readiness = caller.server.control.wait_until(|state| {
        let bridges = state.snapshot.topology.iter_nodes(Role::Bridge);
        bridges.filter_map(|bridge| state.bridges.get_report(bridge.id)).all(|report| {
            report.revision >= Revision { lineage, version } && report.has_all_certificates
        })
    });
    let _ = tokio::time::timeout(BRIDGE_TIMEOUT, readiness).await;
}

fn require_line<'a>(snapshot: &'a Snapshot, name: &str) -> HttpResult<Vec<SlotUser<'a>>> {
    snapshot.find_line(name).ok_or_else(|| HttpError::not_found("line", name))
}

fn resolve_target(
    snapshot: &Snapshot,
    channel: &Option<String>,
    user: &Option<String>,
) -> HttpResult<Option<LineTarget>> {
    match (channel, user) {
        (None, None) => Ok(None),
        (Some(_), Some(_)) => Err(HttpError::invalid("set either channel or user, got both")),
        (Some(name), None) => {
            let channel =
                snapshot.find_channel(name).ok_or_else(|| HttpError::not_found("channel", name))?;
            Ok(Some(LineTarget { channel: Some(channel.id.0), user: None }))
        }
        (None, Some(name)) => match require_user(snapshot, name)? {
            user if user.kind == UserKind::Device || user.line.is_some() => {
                Err(HttpError::invalid(format!("user must be a person, got {name:?}")))
            }
            user => Ok(Some(LineTarget { channel: None, user: Some(user.id.0) })),
        },
    }
}

fn derive_edit(
    state: &NodeState,
    previous: &[SlotUser],
    request: &LineRequest,
) -> HttpResult<Vec<Operation>> {
    let snapshot = &state.snapshot;
    let old_number = previous.first().and_then(|entry| entry.slot.line.emergency_number.as_ref());
    let mut line = previous.first().map(|entry| entry.slot.line.clone()).unwrap_or_default();
    if let Some(name) = request.new_name.as_ref().or(previous.is_empty().then_some(&request.name)) {
        line.name = normalize_name(EntityKind::User, name).map_err(HttpError::invalid)?.to_string();
    }
    line.target = resolve_target(snapshot, &request.channel, &request.user)?.unwrap_or(line.target);
    line.has_talk_key = request.talk_key.unwrap_or(line.has_talk_key);
    line.ignores_evacuations = request.evacuations.map_or(line.ignores_evacuations, |plays| !plays);
    let mut radio = line.radio.take().unwrap_or_default();
    for (field, text) in [
        (&mut line.extension, &request.extension),
        (&mut line.emergency_number, &request.emergency_number),
        (&mut radio.rtp_listen, &request.rtp_listen),
        (&mut radio.rtp_send, &request.rtp_send),
        (&mut radio.codec, &request.codec.as_deref().map(str::to_lowercase)),
        (&mut radio.sound_device, &request.sound_device),
        (&mut radio.serial_port, &request.serial_port),
        (&mut radio.network, &request.network),
    ] {
        if let Some(text) = text.as_deref().map(str::trim) {
            *field = (!text.is_empty()).then(|| text.into());
        }
    }
    radio.detects_voice = request.detects_voice.unwrap_or(radio.detects_voice);
    radio.lead_ms = request.lead_ms.or(radio.lead_ms);
    radio.transmit_timeout_s = request.transmit_timeout_s.or(radio.transmit_timeout_s);
    radio.rtp_timeout_s = request.rtp_timeout_s.or(radio.rtp_timeout_s).filter(|value| *value > 0);
    if let Some(name) = &request.bridge {
        let bridge = snapshot.topology.find_node(name).filter(|node| node.role == Role::Bridge);
        if bridge.is_none() && !name.is_empty() {
            return Err(HttpError::not_found("bridge", name));
        }
        radio.bridge = bridge.map(|node| node.id.0);
    }
    line.radio = (radio != Radio::default()).then_some(radio);
    let call_slots = previous.iter().filter(|entry| !entry.slot.is_for_emergencies());
    let default_count = match call_slots.map(|entry| entry.slot.index).max() {
        Some(index) => index + 1,
        None if line.radio.is_some() => 1,
        None => DEFAULT_MAX_CALLS,
    };
    let slot_count = request.max_calls.unwrap_or(default_count);
    let operations =
        snapshot.derive_line_edit(previous, &line, slot_count).map_err(HttpError::invalid)?;
    if let Some(number) = line.emergency_number.as_ref().filter(|new| Some(*new) != old_number) {
        check_number(state, "emergency_number", number).map_err(HttpError::invalid)?;
    }
    Ok(operations)
}
