//! The receivers of webhooks. Only an admin sees or changes them.

use data_encoding::{BASE64, HEXLOWER};
use quayvox_api::types::*;
use quayvox_control::{self as control, Command};

use super::prelude::*;
use super::recovery::ControlNode;
use crate::secrets::RequestSecret;
use crate::webhooks::{OutboxCursor, parse_url, post_test_event};

const SECRET_PREFIX: &str = "whsec_";

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_webhooks, add_webhook))
        .routes(routes!(remove_webhook))
        .routes(routes!(test_webhook))
        .routes(routes!(read_outbox))
}

fn describe_webhooks(caller: &Caller, state: &NodeState) -> Json<Vec<Webhook>> {
    let webhooks = state.webhooks.iter_webhooks();
    let mut webhooks =
        Vec::from_iter(webhooks.map(|webhook| caller.server.webhooks.describe_webhook(webhook)));
    webhooks.sort_by_key(|webhook| webhook.added_at);
    Json(webhooks)
}

/// Gives a URL the form in which it is stored.
fn normalize_reference(name: &str) -> String {
    parse_url(name).map_or_else(|_| name.trim().into(), Into::into)
}

/// List webhooks, with the state of their deliveries
#[utoipa::path(get, path = "/v1/webhooks", responses((status = OK, body = Vec<Webhook>)))]
async fn list_webhooks(caller: Admin) -> JsonResult<Vec<Webhook>> {
    Ok(describe_webhooks(&caller, &*caller.read_state().await?))
}

/// Add a webhook, which gets each later `WebhookEvent`
#[utoipa::path(post, path = "/v1/webhooks", request_body = WebhookRequest,
    responses((status = OK, body = IssuedWebhook)))]
async fn add_webhook(
    caller: Admin,
    Json(request): Json<WebhookRequest>,
) -> JsonResult<IssuedWebhook> {
    let url = parse_url(&request.url).map_err(|error| HttpError::invalid(format!("{error:#}")))?;
    let build_command = |secret: RequestSecret| {
        let webhook = control::Webhook {
            id: HEXLOWER.encode(&secret.derive_bytes::<4>(&format!("webhook id {url}"))),
            url: url.to_string(),
            origin: url.origin().ascii_serialization(),
            secret: secret.derive_bytes::<32>(&format!("webhook secret {url}")).to_vec().into(),
            added_at_ms: 0,
        };
        Ok((Command::AddWebhook(webhook.clone()), webhook.id))
    };
    let (_, id) = caller.submit_derived_command(&request.key, build_command).await?;
    let state = caller.get_state();
    let stored =
        state.webhooks.find_webhook(&id).ok_or_else(|| HttpError::reused_key(&request.key))?;
    let secret = format!("{SECRET_PREFIX}{}", BASE64.encode(&stored.secret));
    Ok(Json(IssuedWebhook { webhook: caller.server.webhooks.describe_webhook(stored), secret }))
}

/// Remove the webhook with this id or URL, and its undelivered events; returns the remaining ones
#[utoipa::path(post, path = "/v1/webhooks/remove", request_body = RemovalRequest,
    responses((status = OK, body = Vec<Webhook>)))]
async fn remove_webhook(
    caller: Admin,
    Json(request): Json<RemovalRequest>,
) -> JsonResult<Vec<Webhook>> {
    let command = Command::RemoveWebhook(normalize_reference(&request.name));
    caller.submit_command(&request.key, command).await?;
    Ok(describe_webhooks(&caller, &caller.get_state()))
}

/// Post an event of the kind `test` from the answering node, once
#[utoipa::path(post, path = "/v1/webhooks/test", request_body = WebhookTestRequest,
    responses((status = OK, body = WebhookTest)))]
async fn test_webhook(
    caller: Admin,
    Json(request): Json<WebhookTestRequest>,
) -> JsonResult<WebhookTest> {
    let state = caller.read_state().await?;
    let webhook = state.webhooks.find_webhook(&normalize_reference(&request.name));
    let webhook = webhook
        .ok_or_else(|| HttpError::new(ErrorCode::NotFound, "no webhook has this id or URL"))?;
    let error = post_test_event(webhook, caller.server.control.get_time()).await.err();
    let node = state.get_node_name(state.status.node);
    Ok(Json(WebhookTest { node, error: error.map(|error| error.to_string()) }))
}

/// Read this node's events and receipts; needs a control node's TLS client certificate
#[utoipa::path(get, path = "/v1/webhooks/outbox", params(OutboxCursor),
    responses((status = OK, body = Object)))]
async fn read_outbox(
    _: ControlNode,
    server: Anonymous,
    Query(cursor): Query<OutboxCursor>,
) -> Response {
    Json(server.webhooks.read_page(&server.control.get_state().status, cursor)).into_response()
}
