//! `ctl channel`.

use quayvox_api::types::ChannelDetails;
use quayvox_routing::operation::{AddChannel, AllowPages, RemoveChannel, UpdateChannel};
use quayvox_routing::{Change, Operation};

use super::Context;
use super::output::{format_flags, format_optional, format_table};
use super::users::{ListOptions, ShowOptions};

#[derive(clap::Subcommand)]
pub enum ChannelCommand {
    /// Add a channel
    #[command(after_help = "Example:\n  quayvox ctl channel add 'Crane 4' --safety-critical")]
    Add {
        name: String,
        /// The site whose dispatchers administer the channel
        #[arg(long)]
        site: Option<String>,
        /// Speech in the channel lowers listeners' other audio
        #[arg(long)]
        priority: bool,
        /// Warn members when another drops out, and confirm moves out of the channel
        #[arg(long)]
        safety_critical: bool,
        /// A priority channel that is louder than all other speech, and has no time limit
        #[arg(long)]
        evacuation: bool,
        /// Recorders store the channel's speech, and its members are told so; needs an admin
        #[arg(long)]
        recorded: bool,
    },
    /// Change a channel's name, site or flags
    #[command(after_help = "Example:\n  quayvox ctl channel update Dispatch --priority true")]
    Update {
        channel: String,
        /// The new name
        #[arg(long)]
        name: Option<String>,
        /// The administering site; an empty string clears it
        #[arg(long)]
        site: Option<String>,
        /// See `channel add`
        #[arg(long)]
        priority: Option<bool>,
        /// See `channel add`
        #[arg(long)]
        safety_critical: Option<bool>,
        /// See `channel add`
        #[arg(long)]
        evacuation: Option<bool>,
        /// See `channel add`
        #[arg(long)]
        recorded: Option<bool>,
        /// Whether workers' pages may speak here while it is safety-critical; needs an admin
        #[arg(long)]
        allow_pages: Option<bool>,
    },
    /// Remove a channel and its memberships
    #[command(after_help = "Example:\n  quayvox ctl channel remove 'Gang 1'")]
    Remove { channel: String },
    /// List channels
    #[command(after_help = "Example:\n  quayvox ctl channel list --site North")]
    List(ListOptions),
    /// Show a channel's members
    #[command(after_help = "Example:\n  quayvox ctl channel show 'Gang 1'")]
    Show(ShowOptions),
}

pub async fn run_command(command: ChannelCommand, context: &Context) -> anyhow::Result<()> {
    let operation: Operation = match command {
        ChannelCommand::Add { name, site, priority, safety_critical, evacuation, recorded } => {
            AddChannel { name, site, priority, safety_critical, evacuation, recorded, id: None }
                .into()
        }
        ChannelCommand::Update {
            channel,
            name,
            site,
            priority,
            safety_critical,
            evacuation,
            recorded,
            allow_pages,
        } => {
            let allowance =
                allow_pages.map(|allowed| AllowPages { channel: channel.clone(), allowed });
            let update = UpdateChannel {
                channel,
                name,
                site,
                priority,
                safety_critical,
                evacuation,
                recorded,
            };
            let is_empty =
                update == UpdateChannel { channel: update.channel.clone(), ..Default::default() };
            let update = (allowance.is_none() || !is_empty).then(|| update.into());
            let operations = allowance.map(Operation::from).into_iter().chain(update);
            return context.submit_change(Change::from_iter(operations)).await;
        }
        ChannelCommand::Remove { channel } => RemoveChannel { channel }.into(),
        ChannelCommand::List(options) => {
            let format_text = |channels: &Vec<_>| format_channels(channels);
            return context.print_response(options.into_request("/v1/channels"), format_text).await;
        }
        ChannelCommand::Show(options) => {
            let request = options.into_request("/v1/channel");
            return context.print_response(request, format_channel).await;
        }
    };
    context.submit_change(operation).await
}

fn format_channels(channels: &[ChannelDetails]) -> String {
    let rows = channels.iter().map(|channel| {
        [
            channel.name.clone(),
            format_optional(channel.site.as_ref()),
            channel.members.len().to_string(),
            channel.members.iter().filter(|member| member.online).count().to_string(),
            format_flags(&[
                (channel.priority, "priority"),
                (channel.safety_critical, "safety-critical"),
                (channel.evacuation, "evacuation"),
                (channel.recorded, "recorded"),
                (channel.allows_pages, "allows-pages"),
                (!channel.patched_with.is_empty(), "patched"),
            ]),
        ]
    });
    format_table(["CHANNEL", "SITE", "MEMBERS", "ONLINE", "FLAGS"], rows)
}

fn format_channel(channel: &ChannelDetails) -> String {
    let rows = channel.members.iter().map(|member| {
        let flags = [
            (member.online, "online"),
            (member.muted, "muted"),
            (member.listen_only, "listen-only"),
        ];
        [member.name.clone(), format_flags(&flags)]
    });
    let members = format_table(["MEMBER", "STATE"], rows);
    format!("{}\n\n{members}", format_channels(std::slice::from_ref(channel)))
}
