//! `quayvox ctl`: the command-line client of the HTTPS API.

mod access;
mod alerts;
mod announcements;
mod audit;
mod authority;
mod changes;
mod channels;
mod context;
mod devices;
mod enrolments;
mod evacuations;
mod guests;
mod history;
mod lines;
mod node_enrolment;
mod nodes;
mod output;
mod patches;
mod places;
mod recordings;
mod recovery;
mod rosters;
mod schedules;
mod sites;
mod status;
mod user_sync;
mod users;
mod webhooks;

use std::process::ExitCode;

use context::{Context, GlobalOptions};
use quayvox_api::RequestError;
use quayvox_api::types::ErrorCode;

use crate::standard_streams::print_diagnostic;

const AFTER_HELP: &str = "\
Example:
  quayvox ctl --cluster port/cluster.json move Anna --from 'Gang 1' --to 'Gang 2' --wait

Exit status:
  0  acknowledged
  1  invalid; nothing was changed
  2  usage error
  3  refused, as for lack of a majority; nothing was changed
  4  outcome unknown; repeat the command with the printed --key
  5  acknowledged, but not in effect when --wait timed out
  6  succeeded, but standard output could not be written";

/// Read and change routes, users and nodes through the HTTPS API
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten, next_help_heading = "Global options")]
    options: GlobalOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Manage users and their headsets
    #[command(subcommand, after_help = "Example:\n  quayvox ctl user add 'Søren Ågård'")]
    User(users::UserCommand),
    /// Manage channels
    #[command(subcommand, after_help = "Example:\n  quayvox ctl channel add 'Gang 1'")]
    Channel(channels::ChannelCommand),
    /// Manage pooled headsets, on which workers sign in with a badge
    #[command(subcommand, after_help = "Example:\n  quayvox ctl device add 'Rack A 17'")]
    Device(devices::DeviceCommand),
    /// Give visitors one channel on their own phones, for a limited time
    #[command(subcommand, after_help = "Example:\n  quayvox ctl guest add Bob --channel Gate")]
    Guest(guests::GuestCommand),
    /// Let the members of several channels hear each other
    #[command(subcommand, after_help = "Example:\n  quayvox ctl patch add 'Gang 1' 'Gang 2'")]
    Patch(patches::PatchCommand),
    /// Import and export rosters
    #[command(subcommand, after_help = "Example:\n  quayvox ctl roster preview night.xlsx")]
    Roster(rosters::RosterCommand),
    #[command(flatten)]
    Change(changes::ChangeCommand),
    #[command(flatten)]
    Status(status::StatusCommand),
    /// Show up to 90 days of quality, talk time, peaks and headroom
    #[command(after_help = "Example:\n  quayvox ctl history --days 30 --search 'Berth 3'")]
    History(history::HistoryArguments),
    #[command(flatten)]
    Audit(audit::AuditCommand),
    #[command(flatten)]
    Access(access::AccessCommand),
    /// List and revoke enrolment tokens, and list headsets
    #[command(subcommand, after_help = "Example:\n  quayvox ctl enrolment list")]
    Enrolment(enrolments::EnrolmentCommand),
    /// List certificates, and rotate the certificate authority
    #[command(subcommand, after_help = "Example:\n  quayvox ctl ca certificates")]
    Ca(authority::AuthorityCommand),
    /// Apply changes at a set time
    #[command(subcommand, after_help = "Example:\n  quayvox ctl schedule list")]
    Schedule(schedules::ScheduleCommand),
    /// Export recordings, and list what was said and heard
    #[command(subcommand, after_help = "Example:\n  quayvox ctl recording grant mette")]
    Recording(recordings::RecordingCommand),
    /// Evacuate a site, follow its roll call, and set its message and plan
    #[command(subcommand, after_help = "Example:\n  quayvox ctl evacuation start north --drill")]
    Evacuation(evacuations::EvacuationCommand),
    /// Name access points
    #[command(subcommand, after_help = "Example:\n  quayvox ctl place import access-points.csv")]
    Place(places::PlaceCommand),
    /// Play an audio file to a channel, once
    #[command(after_help = "Example:\n  quayvox ctl announce 'All call' storm-warning.mp3")]
    Announce(announcements::AnnounceArguments),
    /// Post emergencies, evacuations and problems to other systems
    #[command(subcommand, after_help = "Example:\n  quayvox ctl webhook list")]
    Webhook(webhooks::WebhookCommand),
    /// Manage a bridge's telephone and radio lines, and dial or drop calls
    #[command(subcommand, after_help = "Example:\n  quayvox ctl line list")]
    Line(lines::LineCommand),
    /// Manage sites
    #[command(subcommand, after_help = "Example:\n  quayvox ctl site add North")]
    Site(sites::SiteCommand),
    /// Add, drain, replace and remove nodes
    #[command(subcommand, after_help = "Example:\n  quayvox ctl node drain north-1 --wait")]
    Node(nodes::NodeCommand),
    #[command(flatten)]
    Recovery(recovery::RecoveryCommand),
}

/// An error with its own exit status.
#[derive(Debug)]
enum CommandError {
    Usage(&'static str),
    NotInEffect(String),
}

impl std::fmt::Display for CommandError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Usage(message) => message,
            Self::NotInEffect(message) => message,
        })
    }
}

impl std::error::Error for CommandError {}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let key = arguments.options.key.clone().unwrap_or_else(quayvox_api::generate_key);
    let is_json = arguments.options.json;
    let context = check_preconditions(&arguments.command, &arguments.options)
        .and_then(|()| Context::new(arguments.options, key.clone()));
    let result = runtime.block_on(dispatch_command(arguments.command, context, is_json));
    Ok(result.map_or_else(|error| report_error(&error, &key), |()| ExitCode::SUCCESS))
}

/// Refuses a version precondition that `command` would change the cluster without checking.
fn check_preconditions(command: &Command, options: &GlobalOptions) -> anyhow::Result<()> {
    let (takes_expected_version, takes_base_version) = match command {
        Command::Change(changes::ChangeCommand::Undo { .. })
        | Command::User(
            users::UserCommand::Credentials { .. } | users::UserCommand::Enrol { .. },
        )
        | Command::Device(
            devices::DeviceCommand::Credentials { .. } | devices::DeviceCommand::Enrol { .. },
        )
        | Command::Roster(rosters::RosterCommand::Apply { at: Some(_), .. })
        | Command::Schedule(schedules::ScheduleCommand::Add { .. })
        | Command::Recovery(_)
        | Command::Enrolment(_)
        | Command::Line(_)
        | Command::Guest(_)
        | Command::Ca(_)
        | Command::Evacuation(_)
        | Command::Place(_)
        | Command::Recording(_) => (false, false),
        Command::Access(_) | Command::Schedule(_) => (false, true),
        _ => (true, true),
    };
    if options.expected_version.is_some() && !takes_expected_version {
        return Err(
            CommandError::Usage("this command cannot check --expected-version; omit it").into()
        );
    }
    if options.base_version.is_some() && !takes_base_version {
        return Err(CommandError::Usage("this command cannot check --base-version; omit it").into());
    }
    Ok(())
}

async fn dispatch_command(
    command: Command,
    context: anyhow::Result<Context>,
    is_json: bool,
) -> anyhow::Result<()> {
    match command {
        Command::User(command) => users::run_command(command, &context?).await,
        Command::Channel(command) => channels::run_command(command, &context?).await,
        Command::Device(command) => devices::run_command(command, &context?).await,
        Command::Guest(command) => guests::run_command(command, &context?).await,
        Command::Patch(command) => patches::run_command(command, &context?).await,
        Command::Change(command) => changes::run_command(command, &context?).await,
        Command::Status(command) => status::run_command(command, &context?).await,
        Command::History(arguments) => history::run_command(arguments, &context?).await,
        Command::Audit(command) => audit::run_command(command, &context?).await,
        Command::Enrolment(command) => enrolments::run_command(command, &context?).await,
        Command::Ca(command) => authority::run_command(command, &context?).await,
        Command::Schedule(command) => schedules::run_command(command, &context?).await,
        Command::Roster(command) => rosters::run_command(command, &context?).await,
        Command::Recording(command) => recordings::run_command(command, &context?).await,
        Command::Announce(arguments) => announcements::run_command(arguments, &context?).await,
        Command::Webhook(command) => webhooks::run_command(command, &context?).await,
        Command::Evacuation(command) => evacuations::run_command(command, &context?).await,
        Command::Place(command) => places::run_command(command, &context?).await,
        Command::Line(command) => lines::run_command(command, &context?).await,
        Command::Site(command) => sites::run_command(command, &context?).await,
        Command::Node(command) => nodes::run_command(command, context, is_json).await,
        Command::Recovery(command) => recovery::run_command(command, &context?).await,
        Command::Access(command) => access::run_command(command, &context?).await,
    }
}

fn report_error(error: &anyhow::Error, key: &str) -> ExitCode {
    let (exit_status, remedy) = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(RequestError::Refused(_)), _) => (3, String::new()),
        (Some(RequestError::Unknown(_)), _) => {
            (4, format!("; repeat the command with --key {key}, which applies it at most once"))
        }
        (Some(RequestError::Invalid(error)), _)
            if error.code == ErrorCode::ConfirmationRequired =>
        {
            (1, "; pass --confirm to proceed".into())
        }
        (_, Some(CommandError::Usage(_))) => (2, String::new()),
        (_, Some(CommandError::NotInEffect(_))) => (5, String::new()),
        _ => (1, String::new()),
    };
    print_diagnostic(format_args!("error: {error:#}{remedy}"));
    exit_status.into()
}
