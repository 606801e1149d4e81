//! Webhooks: their settings, and the events that they carry.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Alert, Problem};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WebhookRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// HTTPS, or HTTP for loopback. A user and a password in it are sent as Basic authentication.
    pub url: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WebhookTestRequest {
    /// The webhook's id or URL.
    pub name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Webhook {
    pub id: String,
    /// Without its credentials, its query, and each long segment of its path.
    pub url: String,
    #[schema(value_type = String, format = DateTime)]
    pub added_at: Timestamp,
    /// The events that the receiver has not accepted yet.
    pub pending_count: usize,
    /// Why the latest attempt failed, while events are pending.
    pub error: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IssuedWebhook {
    #[serde(flatten)]
    pub webhook: Webhook,
    /// `whsec_` and the key of the signatures in Base64. It is never shown again.
    pub secret: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WebhookTest {
    /// The control node that posted the event.
    pub node: String,
    /// Null if the receiver accepted it.
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WebhookEventKind {
    EmergencyRaised,
    EmergencyEscalated,
    EmergencyAcknowledged,
    EvacuationStarted,
    EvacuationEnded,
    ProblemStarted,
    ProblemEnded,
    Test,
}

impl std::fmt::Display for WebhookEventKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The body of a webhook's request.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WebhookEvent {
    /// The same in each attempt, from any control node.
    pub id: String,
    pub kind: WebhookEventKind,
    /// When it happened.
    #[schema(value_type = String, format = DateTime)]
    pub timestamp: Timestamp,
    /// For people.
    pub text: String,
    #[serde(flatten)]
    pub details: Option<WebhookDetails>,
}

/// The subject's state when the event was first seen.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WebhookDetails {
    Emergency(Box<Alert>),
    Evacuation { id: String, site: String, drill: bool, by: String },
    Problem(Problem),
}
