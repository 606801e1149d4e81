//! `ctl patch`.

use quayvox_api::types::Patch;
use quayvox_routing::Operation;
use quayvox_routing::operation::{AddPatch, RemovePatch};

use super::Context;
use super::output::format_table;
use super::users::ListOptions;

#[derive(clap::Subcommand)]
pub enum PatchCommand {
    /// Patch channels together; a channel that is already patched brings its patch along
    #[command(after_help = "Example:\n  quayvox ctl patch add 'Gang 1' 'Gang 2' --wait")]
    Add {
        #[arg(value_name = "CHANNEL", required = true, num_args = 2..)]
        channels: Vec<String>,
    },
    /// Take a channel out of its patch; two or more remaining channels stay patched
    #[command(after_help = "Example:\n  quayvox ctl patch remove 'Gang 1'")]
    Remove { channel: String },
    /// List patches
    #[command(after_help = "Example:\n  quayvox ctl patch list --site North")]
    List(ListOptions),
}

pub async fn run_command(command: PatchCommand, context: &Context) -> anyhow::Result<()> {
    let operation: Operation = match command {
        PatchCommand::Add { channels } => AddPatch { channels }.into(),
        PatchCommand::Remove { channel } => RemovePatch { channel, companions: Vec::new() }.into(),
        PatchCommand::List(options) => {
            let format_text = |patches: &Vec<Patch>| {
                format_table(["CHANNELS"], patches.iter().map(|patch| [patch.channels.join(", ")]))
            };
            return context.print_response(options.into_request("/v1/patches"), format_text).await;
        }
    };
    context.submit_change(operation).await
}
