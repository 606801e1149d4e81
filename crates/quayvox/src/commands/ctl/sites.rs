//! `ctl site`.

use quayvox_api::Request;
use quayvox_routing::Operation;
use quayvox_routing::operation::{RemoveSite, UpdateSite};

use super::Context;

#[derive(clap::Subcommand)]
pub enum SiteCommand {
    /// Add a site
    #[command(after_help = "Example:\n  quayvox ctl site add North")]
    Add { name: String },
    /// Set how many of a site's relays take headsets; the others are spares
    #[command(after_help = "Example:\n  quayvox ctl site update North --active-relays 4")]
    Update {
        site: String,
        /// 0 derives the number from the site's users
        #[arg(long, value_name = "COUNT")]
        active_relays: u32,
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
        SiteCommand::Update { site, active_relays } => {
            context.submit_change(Operation::from(UpdateSite { site, active_relays })).await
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
