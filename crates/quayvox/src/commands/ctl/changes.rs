//! Membership, mute, batch and undo commands.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use quayvox_api::Request;
use quayvox_api::types::UndoRequest;
use quayvox_routing::{Change, Operation, Version};

use super::context::format_effect;
use super::{CommandError, Context};

#[derive(clap::Subcommand)]
pub enum ChangeCommand {
    /// Add a user to a channel, or change the user's right to speak there
    #[command(after_help = "Example:\n  quayvox ctl join Anna 'Gang 1' --wait")]
    Join {
        user: String,
        channel: String,
        /// The user hears the channel, and cannot speak in it
        #[arg(long)]
        listen_only: bool,
    },
    /// Remove a user from a channel
    #[command(after_help = "Example:\n  quayvox ctl leave Anna 'Gang 1'")]
    Leave { user: String, channel: String },
    /// Move users from one channel to another, atomically
    #[command(after_help = "Example:\n  quayvox ctl move Anna Bo --from 'Gang 1' --to 'Gang 2'")]
    Move {
        #[arg(required = true, value_name = "USER")]
        users: Vec<String>,
        /// The channel to leave
        #[arg(long, value_name = "CHANNEL")]
        from: String,
        /// The channel to join
        #[arg(long, value_name = "CHANNEL")]
        to: String,
    },
    /// Stop everyone from hearing these users
    #[command(after_help = "Example:\n  quayvox ctl mute Anna --wait")]
    Mute {
        #[arg(required = true, value_name = "USER")]
        users: Vec<String>,
    },
    /// Let muted users be heard again
    #[command(after_help = "Example:\n  quayvox ctl unmute Anna")]
    Unmute {
        #[arg(required = true, value_name = "USER")]
        users: Vec<String>,
    },
    /// Apply a JSON batch of operations atomically
    #[command(after_help = "Example:\n  \
        echo '{\"operations\": [{\"op\": \"mute\", \"user\": \"Anna\"}]}' | quayvox ctl apply -\n\n\
        To load people and their badges from a spreadsheet, use `ctl user sync`.")]
    Apply {
        /// The batch; - is standard input
        file: PathBuf,
    },
    /// Revert a change, unless what it changed has changed again
    #[command(after_help = "Example:\n  quayvox ctl undo 42")]
    Undo { version: u64 },
    /// Show whether a change is in effect, and which headsets lag
    #[command(after_help = "Example:\n  quayvox ctl effect 42")]
    Effect { version: u64 },
}

pub async fn run_command(command: ChangeCommand, context: &Context) -> anyhow::Result<()> {
    let change: Change = match command {
        ChangeCommand::Join { user, channel, listen_only } => {
            Operation::join_channel(&user, &channel, listen_only).into()
        }
        ChangeCommand::Leave { user, channel } => Operation::leave_channel(&user, &channel).into(),
        ChangeCommand::Move { users, from, to } => {
            users.iter().map(|user| Operation::move_user(user, &from, &to)).collect()
        }
        ChangeCommand::Mute { users } => {
            users.iter().map(|user| Operation::mute_user(user)).collect()
        }
        ChangeCommand::Unmute { users } => {
            users.iter().map(|user| Operation::unmute_user(user)).collect()
        }
        ChangeCommand::Apply { file } => {
            context.allow_upload(&file);
            let Batch { operations, badges } = read_change(&file)?;
            return context.submit_with_badges(Change { operations }, badges).await;
        }
        ChangeCommand::Undo { version } => return undo_change(version, context).await,
        ChangeCommand::Effect { version } => return show_effect(Version(version), context).await,
    };
    context.submit_change(change).await
}

#[derive(Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Batch {
    operations: Vec<Operation>,
    badges: Vec<quayvox_api::types::BadgeAssignment>,
}

pub fn read_change<T: serde::de::DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let text = match path.to_str() {
        Some("-") => std::io::read_to_string(std::io::stdin()),
        _ => std::fs::read_to_string(path),
    };
    let text = text.with_context(|| format!("cannot read {path:?}"))?;
    serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .with_context(|| format!("{path:?} must hold {{\"operations\": [...]}}"))
}

async fn undo_change(version: u64, context: &Context) -> anyhow::Result<()> {
    let body = UndoRequest { key: context.key.clone(), confirmed: context.options.confirm };
    let request = Request::post_json(&format!("/v1/changes/{version}/undo"), &body);
    context.report_change(context.get_client().fetch_json(request).await?).await
}

async fn show_effect(version: Version, context: &Context) -> anyhow::Result<()> {
    let effect = match context.options.wait {
        true => context.wait_for_effect(version).await?,
        false => context.get_client().wait_for_effect(version, Duration::ZERO).await?,
    };
    context.print_value(&effect, format_effect)?;
    if context.options.wait && !effect.in_effect {
        return Err(CommandError::NotInEffect("--wait timed out".into()).into());
    }
    Ok(())
}
