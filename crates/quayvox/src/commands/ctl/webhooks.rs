//! `ctl webhook`.

use anyhow::ensure;
use quayvox_api::Request;
use quayvox_api::types::{
    IssuedWebhook, RemovalRequest, Webhook, WebhookRequest, WebhookTest, WebhookTestRequest,
};

use super::Context;
use super::output::{format_optional, format_table};

#[derive(clap::Subcommand)]
pub enum WebhookCommand {
    /// Post emergencies, evacuations and problems to a URL; prints the signatures' secret, once
    #[command(after_help = "Example:\n  quayvox ctl webhook add https://security.example/quayvox")]
    Add {
        /// HTTPS, or HTTP for loopback
        url: String,
    },
    /// List webhooks, with their undelivered events
    #[command(after_help = "Example:\n  quayvox ctl webhook list")]
    List,
    /// Post one event of the kind `test`; fails unless the receiver accepts it
    #[command(after_help = "Example:\n  quayvox ctl webhook test 5e1f09c2")]
    Test {
        #[arg(value_name = "ID_OR_URL")]
        name: String,
    },
    /// Remove a webhook, and its undelivered events
    #[command(after_help = "Example:\n  quayvox ctl webhook remove 5e1f09c2")]
    Remove {
        #[arg(value_name = "ID_OR_URL")]
        name: String,
    },
}

pub async fn run_command(command: WebhookCommand, context: &Context) -> anyhow::Result<()> {
    let key = context.key.clone();
    let request = match command {
        WebhookCommand::Add { url } => {
            let request = Request::post_json("/v1/webhooks", &WebhookRequest { key, url });
            let format_result = |IssuedWebhook { webhook, secret }: &IssuedWebhook| {
                format!("added webhook {}; its secret is not shown again:\n{secret}", webhook.id)
            };
            return context.print_response(request, format_result).await;
        }
        WebhookCommand::Test { name } => {
            let request = Request::post_json("/v1/webhooks/test", &WebhookTestRequest { name });
            let test: WebhookTest = context.get_client().fetch_json(request).await?;
            let WebhookTest { node, error } = &test;
            ensure!(
                error.is_none(),
                "the test from {node} failed: {}",
                error.as_deref().unwrap_or_default()
            );
            return context
                .print_value(&test, |_| format!("the receiver accepted a test from {node}"));
        }
        WebhookCommand::List => Request::get("/v1/webhooks"),
        WebhookCommand::Remove { name } => {
            Request::post_json("/v1/webhooks/remove", &RemovalRequest { key, name })
        }
    };
    context.print_response(request, |webhooks: &Vec<_>| format_webhooks(webhooks)).await
}

fn format_webhooks(webhooks: &[Webhook]) -> String {
    let rows = webhooks.iter().cloned().map(|Webhook { id, url, pending_count, error, .. }| {
        [id, url, pending_count.to_string(), format_optional(error)]
    });
    format_table(["ID", "URL", "UNDELIVERED", "ERROR"], rows)
}
