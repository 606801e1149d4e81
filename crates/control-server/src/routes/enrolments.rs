//! Lists of the enrolment tokens and headsets that were issued, and revocation of single tokens.

use data_encoding::HEXLOWER;
use quayvox_api::types::*;
use quayvox_control::{Command, EnrolmentToken};
use quayvox_routing::{NodeId, SiteId, UserId};
use tokio::task::block_in_place;

use super::access::describe_origin;
use super::directory::build_filter;
use super::prelude::*;
use super::to_timestamp;

/// The bytes of a token's hash that form its id.
const ID_LENGTH: usize = 8;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_enrolment_tokens))
        .routes(routes!(revoke_enrolment_token))
        .routes(routes!(list_headsets))
}

/// List the enrolment tokens that can still be redeemed, oldest first
#[utoipa::path(get, path = "/v1/enrolment-tokens",
    responses((status = OK, body = Vec<PendingEnrolment>)))]
async fn list_enrolment_tokens(caller: Dispatcher) -> JsonResult<Vec<PendingEnrolment>> {
    Ok(describe_pending_tokens(&caller, &*caller.read_state().await?))
}

/// Revoke an enrolment token; returns the remaining ones
#[utoipa::path(post, path = "/v1/enrolment-tokens/revoke", request_body = CancelRequest,
    responses((status = OK, body = Vec<PendingEnrolment>)))]
async fn revoke_enrolment_token(
    caller: Dispatcher,
    Json(CancelRequest { key, id }): Json<CancelRequest>,
) -> JsonResult<Vec<PendingEnrolment>> {
    let prefix = HEXLOWER.decode(id.as_bytes()).ok().filter(|prefix| prefix.len() == ID_LENGTH);
    let prefix = prefix.ok_or_else(|| HttpError::not_found("enrolment token", &id))?;
    caller.submit_command(&key, Command::RevokeEnrolmentToken(prefix.into())).await?;
    Ok(describe_pending_tokens(&caller, &caller.get_state()))
}

/// List the enrolled headsets, with who issued each
#[utoipa::path(get, path = "/v1/headsets", params(ListQuery),
    responses((status = OK, body = Vec<EnrolledHeadset>)))]
async fn list_headsets(caller: Caller, Query(query): Query<ListQuery>) -> HttpResult<Response> {
    let state = &*caller.read_state_allowing_stale(query.stale).await?;
    let is_match = build_filter(&state.snapshot, &query)?;
    let users = state.snapshot.users.values().filter(|user| is_match(&user.name, user.site));
    let headsets = users.flat_map(|user| {
        user.headsets.iter().map(|&headset| {
            let record = state.enrolments.headsets.get(&(user.id, headset));
            let origin = describe_origin(state, record.map(|record| &record.origin));
            let profile = user.get_headset_profile(headset);
            EnrolledHeadset { user: user.name.to_string(), headset, profile, origin }
        })
    });
    Ok(block_in_place(|| Json(Vec::from_iter(headsets)).into_response()))
}

fn describe_pending_tokens(caller: &Caller, state: &NodeState) -> Json<Vec<PendingEnrolment>> {
    let (snapshot, time_ms) = (&state.snapshot, caller.server.control.get_time().as_millisecond());
    let describe_token = |token: &EnrolmentToken| PendingEnrolment {
        id: HEXLOWER.encode(&token.hash[..ID_LENGTH]),
        user: token.user.map(|id| snapshot.users[&UserId(id)].name.to_string()),
        node: token.node.map(|id| state.get_node_name(NodeId(id))),
        rack: token.rack.map(|rack| PendingRack {
            site: rack.site.map(|id| state.get_site_name(SiteId(id))),
            remaining_count: rack.remaining_count,
        }),
        expires_at: to_timestamp(token.expires_at_ms),
        origin: describe_origin(state, token.origin.as_ref()),
    };
    let pending = state.enrolments.tokens.keys().filter_map(|hash| {
        state.enrolments.check_redemption(hash, time_ms, &state.principals, snapshot).ok()
    });
    let mut tokens = block_in_place(|| Vec::from_iter(pending.map(|token| describe_token(&token))));
    tokens.sort_by_key(|token| token.origin.created_at);
    Json(tokens)
}
