//! `ctl site`.

use quayvox_api::Request;
use quayvox_routing::operation::{RemoveSite, SetEscalationTimeout, UpdateSite};
use quayvox_routing::{Change, Operation};

use super::Context;

#[derive(clap::Subcommand)]
pub enum SiteCommand {
    /// Add a site
    #[command(after_help = "Example:\n  quayvox ctl site add North")]
    Add { name: String },
    /// Change a site's settings
    #[command(after_help = "Examples:\n  quayvox ctl site update North --active-relays 4\n  \
        quayvox ctl site update North --escalation-timeout 45")]
    Update {
        site: String,
        /// How many relays take headsets; the others are spares. 0 derives it from the site's users
        #[arg(long, value_name = "COUNT", required_unless_present = "escalation_timeout")]
        active_relays: Option<u32>,
        /// The time after which an unacknowledged emergency goes to all dispatchers; 30 at first
        #[arg(long, value_name = "SECONDS")]
        escalation_timeout: Option<u32>,
    },
    /// Remove a site that has no nodes, users or channels
    #[command(after_help = "Example:\n  quayvox ctl site remove North")]
    Remove { site: String },
    /// List sites
    #[command(after_help = "Example:\n  quayvox ctl site list")]
    List,
}

pub async fn run_command(command: SiteCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        SiteCommand::Add { name } => context.submit_change(Operation::add_site(&name)).await,
        SiteCommand::Update { site, active_relays, escalation_timeout } => {
            let update = active_relays
                .map(|active_relays| UpdateSite { site: site.clone(), active_relays }.into());
            let timeout =
                escalation_timeout.map(|timeout_s| SetEscalationTimeout { site, timeout_s }.into());
            let operations = update.into_iter().chain(timeout).collect();
            context.submit_change(Change { operations }).await
        }
        SiteCommand::Remove { site } => {
            context.submit_change(Operation::from(RemoveSite { site })).await
        }
        SiteCommand::List => {
            context
                .print_response(Request::get("/v1/sites"), |names: &Vec<String>| names.join("\n"))
                .await
        }
    }
}
