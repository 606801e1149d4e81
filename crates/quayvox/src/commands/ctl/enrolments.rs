//! `ctl enrolment`.

use quayvox_api::Request;
use quayvox_api::types::{CancelRequest, EnrolledHeadset, PendingEnrolment};

use super::Context;
use super::access::format_creator;
use super::output::{format_optional, format_table, format_time};
use super::users::ListOptions;

#[derive(clap::Subcommand)]
pub enum EnrolmentCommand {
    /// List the enrolment tokens that can still be redeemed
    #[command(after_help = "Example:\n  quayvox ctl enrolment list")]
    List,
    /// Revoke an enrolment token
    #[command(after_help = "Example:\n  quayvox ctl enrolment revoke 3f9c2a71d04be856")]
    Revoke { id: String },
    /// List the enrolled headsets, with who issued each
    #[command(after_help = "Example:\n  quayvox ctl enrolment headsets --site North")]
    Headsets(ListOptions),
}

pub async fn run_command(command: EnrolmentCommand, context: &Context) -> anyhow::Result<()> {
    let request = match command {
        EnrolmentCommand::List => Request::get("/v1/enrolment-tokens"),
        EnrolmentCommand::Revoke { id } => Request::post_json(
            "/v1/enrolment-tokens/revoke",
            &CancelRequest { key: context.key.clone(), id },
        ),
        EnrolmentCommand::Headsets(options) => {
            let request = options.into_request("/v1/headsets");
            return context.print_response(request, |list: &Vec<_>| format_headsets(list)).await;
        }
    };
    context.print_response(request, |tokens: &Vec<_>| format_tokens(tokens)).await
}

fn format_tokens(tokens: &[PendingEnrolment]) -> String {
    let rows = tokens.iter().cloned().map(
        |PendingEnrolment { id, user, node, rack, expires_at, origin }| {
            let rack = rack.map(|rack| {
                format!(
                    "{} more devices at {}",
                    rack.remaining_count,
                    rack.site.as_deref().unwrap_or("no site")
                )
            });
            [
                id,
                format_optional(user.or(rack)),
                format_optional(node),
                format_time(expires_at),
                format_creator(&origin),
            ]
        },
    );
    format_table(["ID", "USER", "NODE", "EXPIRES", "CREATOR"], rows)
}

fn format_headsets(headsets: &[EnrolledHeadset]) -> String {
    let rows = headsets.iter().map(|EnrolledHeadset { user, headset, profile, origin }| {
        let created_at = format_optional(origin.created_at.map(format_time));
        [user.clone(), headset.to_string(), created_at, format_creator(origin), profile.to_string()]
    });
    format_table(["USER", "HEADSET", "ENROLLED", "CREATOR", "KIND"], rows)
}
