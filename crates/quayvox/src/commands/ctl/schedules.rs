//! `ctl schedule`.

use std::path::PathBuf;

use anyhow::Context as _;
use quayvox_api::types::{CancelRequest, ChangeRequest, Schedule, ScheduleRequest};
use quayvox_api::{Request, parse_time};
use quayvox_routing::Change;

use super::Context;
use super::changes::read_change;
use super::output::{format_optional, format_table, format_time};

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
    /// Apply the moves that a scheduled change held back
    #[command(after_help = "Example:\n  quayvox ctl schedule confirm 3fa81c07d2 --wait")]
    Confirm { id: String },
    /// Cancel a pending scheduled change, or dismiss a finished one
    #[command(after_help = "Example:\n  quayvox ctl schedule cancel 3fa81c07d2")]
    Cancel { id: String },
}

pub async fn run_command(command: ScheduleCommand, context: &Context) -> anyhow::Result<()> {
    let key = context.key.clone();
    let request = match command {
        ScheduleCommand::Add { file, at, time_zone, description } => {
            let at = parse_time(&at, time_zone.as_deref())?.to_string();
            let operations = read_change(&file)?.operations;
            let body = ScheduleRequest { key, at, time_zone, description, operations };
            let format_text = |schedule: &_| format_schedules(std::slice::from_ref(schedule));
            return context
                .print_response(Request::post_json("/v1/schedules", &body), format_text)
                .await;
        }
        ScheduleCommand::Confirm { id } => return confirm_held_back(&id, context).await,
        ScheduleCommand::List => Request::get("/v1/schedules"),
        ScheduleCommand::Cancel { id } => {
            Request::post_json("/v1/schedules/cancel", &CancelRequest { key, id })
        }
    };
    context.print_response(request, |schedules: &Vec<_>| format_schedules(schedules)).await
}

async fn confirm_held_back(id: &str, context: &Context) -> anyhow::Result<()> {
    let schedules: Vec<Schedule> =
        context.get_client().fetch_json(Request::get("/v1/schedules")).await?;
    let schedule =
        schedules.into_iter().find(|schedule| schedule.id == id && !schedule.held_back.is_empty());
    let schedule =
        schedule.with_context(|| format!("no scheduled change {id:?} has held-back moves"))?;
    let request = context.build_change_request(Change { operations: schedule.held_back });
    let base_version = request.base_version.or(schedule.version);
    let request = ChangeRequest { base_version, confirmed: true, ..request };
    context.report_change(context.get_client().submit_change(&request).await?).await
}

pub fn format_schedules(schedules: &[Schedule]) -> String {
    let rows = schedules.iter().map(|schedule| {
        let error = schedule.error.iter().map(|error| format!("\n  error: {error}"));
        let held_back =
            schedule.held_back_descriptions.iter().map(|text| format!("\n  held back: {text}"));
        [
            schedule.id.clone(),
            format_time(schedule.at),
            format!("{:?}", schedule.state).to_lowercase(),
            format_optional(schedule.version),
            schedule.actor.clone(),
            schedule.description.clone() + &error.chain(held_back).collect::<String>(),
        ]
    });
    format_table(["ID", "AT", "STATE", "VERSION", "ACTOR", "DESCRIPTION"], rows)
}
