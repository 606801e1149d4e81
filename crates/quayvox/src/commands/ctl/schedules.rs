//! `ctl schedule`.

use std::path::PathBuf;

use quayvox_api::types::*;
use quayvox_api::{Request, parse_time};
use quayvox_routing::Version;

use super::Context;
use super::changes::read_change;
use super::output::{format_optional, format_table, format_time};

/// A run that starts later than this after its due time is listed with both times.
const LATE_RUN_THRESHOLD_MS: i64 = 2000;

#[derive(clap::Subcommand)]
pub enum ScheduleCommand {
    /// Schedule a JSON batch of operations, as `apply` takes it
    #[command(
        after_help = "Example:\n  quayvox ctl schedule add night.json --at '2027-03-28 22:00'"
    )]
    Add {
        /// The batch; - is standard input
        file: PathBuf,
        /// When to apply it; local unless it has a UTC offset
        #[arg(long, value_name = "TIME")]
        at: String,
        /// The IANA zone of a local time, such as Europe/Copenhagen [default: this machine's]
        #[arg(long, value_name = "ZONE")]
        time_zone: Option<String>,
        /// Shown in the list [default: a summary of the operations]
        #[arg(long)]
        description: Option<String>,
    },
    /// List scheduled changes, with the moves that were held back
    #[command(after_help = "Example:\n  quayvox ctl schedule list")]
    List,
    /// Show a scheduled change's rows or operations
    #[command(after_help = "Example:\n  quayvox ctl schedule show 3fa81c07d2")]
    Show { id: String },
    /// Let a suspended change run in your name
    #[command(after_help = "Example:\n  quayvox ctl schedule keep 3fa81c07d2")]
    Keep { id: String },
    /// Remove a finished scheduled change from the list
    #[command(after_help = "Example:\n  quayvox ctl schedule dismiss 3fa81c07d2")]
    Dismiss { id: String },
    /// Apply the moves that a scheduled change held back
    #[command(after_help = "Example:\n  quayvox ctl schedule confirm 3fa81c07d2 --wait")]
    Confirm { id: String },
    /// Cancel a scheduled change, unless it has applied
    #[command(after_help = "Example:\n  quayvox ctl schedule cancel 3fa81c07d2")]
    Cancel { id: String },
}

pub async fn run_command(command: ScheduleCommand, context: &Context) -> anyhow::Result<()> {
    let key = context.key.clone();
    let request = match command {
        ScheduleCommand::Add { file, at, time_zone, description } => {
            let at = parse_time(&at, time_zone.as_deref())?.to_string();
            context.allow_upload(&file);
            let operations = read_change::<quayvox_routing::Change>(&file)?.operations;
            let body = ScheduleRequest { key, at, time_zone, description, operations };
            let format_text = |schedule: &_| format_schedules(std::slice::from_ref(schedule));
            return context
                .print_response(Request::post_json("/v1/schedules", &body), format_text)
                .await;
        }
        ScheduleCommand::Confirm { id } => {
            let base_version = context.options.base_version.map(Version);
            let body = ConfirmScheduleRequest { key, id, base_version };
            let request = Request::post_json("/v1/schedules/confirm", &body);
            return context.report_change(context.get_client().fetch_json(request).await?).await;
        }
        ScheduleCommand::Show { id } => {
            let request = Request::get("/v1/schedule").with_query(&ScheduleQuery { id });
            let format_text = |ScheduleDetails { schedule, contents }: &ScheduleDetails| {
                format_schedules(std::slice::from_ref(schedule)) + "\n\n" + &contents.join("\n")
            };
            return context.print_response(request, format_text).await;
        }
        ScheduleCommand::Keep { id } => {
            Request::post_json("/v1/schedules/keep", &CancelRequest { key, id })
        }
        ScheduleCommand::Dismiss { id } => {
            Request::post_json("/v1/schedules/dismiss", &CancelRequest { key, id })
        }
        ScheduleCommand::List => Request::get("/v1/schedules"),
        ScheduleCommand::Cancel { id } => {
            Request::post_json("/v1/schedules/cancel", &CancelRequest { key, id })
        }
    };
    context.print_response(request, |schedules: &Vec<_>| format_schedules(schedules)).await
}

pub fn format_schedules(schedules: &[Schedule]) -> String {
    let rows = schedules.iter().map(|schedule| {
        [
            schedule.id.clone(),
            format_time(schedule.at),
            format!("{:?}", schedule.state).to_lowercase(),
            format_optional(schedule.version),
            schedule.actor.clone(),
            schedule.description.clone(),
        ]
    });
    let table = format_table(["ID", "AT", "STATE", "VERSION", "ACTOR", "DESCRIPTION"], rows);
    let details = std::iter::once(String::new()).chain(schedules.iter().map(format_details));
    Vec::from_iter(table.lines().zip(details).map(|(row, details)| format!("{row}{details}")))
        .join("\n")
}

/// Returns the lines that follow the row of `schedule`, each after a line break.
fn format_details(schedule: &Schedule) -> String {
    let late_run = (schedule.ran_at.iter())
        .filter(|time| time.as_millisecond() - schedule.at.as_millisecond() > LATE_RUN_THRESHOLD_MS)
        .map(|time| format!("ran late, at {}", format_time(*time)));
    let error = schedule.error.iter().map(|error| format!("error: {error}"));
    let held_back = schedule.held_back_descriptions.iter().map(|text| format!("held back: {text}"));
    let skipped = schedule.skipped.iter().map(|text| format!("skipped: {text}"));
    let lines = late_run.chain(error).chain(held_back).chain(skipped);
    lines.map(|line| String::from("\n  ") + &line.replace(char::is_control, " ")).collect()
}

#[test]
fn a_description_cannot_control_the_terminal() {
    let schedule = serde_json::json!({
        "id": "1", "at": "2027-01-01T06:00:00Z", "ran_at": "2027-01-01T06:30:00Z", "actor": "desk",
        "description": "Bæk\u{1b}[2J\r\nnight", "state": "applied",
        "held_back": [], "held_back_descriptions": [],
    });
    let text = format_schedules(&[serde_json::from_value(schedule).unwrap()]);
    assert!(text.contains("Bæk [2J  night\n  ran late"), "{text:?}");
}
