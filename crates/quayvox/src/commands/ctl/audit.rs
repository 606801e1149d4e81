//! `ctl audit` and `ctl explain`.

use std::path::PathBuf;

use quayvox_api::jiff::Timestamp;
use quayvox_api::types::*;
use quayvox_api::{ParseTimeError, Request, parse_end_time, parse_time};
use quayvox_routing::Version;

use super::Context;
use super::output::{format_table, format_time};
use crate::standard_streams::print_diagnostic;

#[derive(clap::Subcommand)]
pub enum AuditCommand {
    /// Search or export the record of who changed what, newest first
    #[command(
        after_help = "Example:\n  quayvox ctl audit --search Anna --since '2027-01-08 06:00'"
    )]
    Audit {
        /// Text in the actor's name, or in a name in the change
        #[arg(long)]
        search: Option<String>,
        /// The earliest time; local unless it has a UTC offset
        #[arg(long, value_name = "TIME", value_parser = check_time_syntax)]
        since: Option<String>,
        /// The latest day, minute or second
        #[arg(long, value_name = "TIME", value_parser = check_time_syntax)]
        until: Option<String>,
        /// Only greater versions
        #[arg(long, value_name = "VERSION")]
        after: Option<u64>,
        /// Only lesser versions
        #[arg(long, value_name = "VERSION")]
        before: Option<u64>,
        /// The most records to print, up to 10000
        #[arg(long, conflicts_with = "output", default_value_t = 100)]
        limit: usize,
        /// Write every matching operation to this CSV file, with commas and UTC
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Write the file as the console does, for a spreadsheet: semicolons, and times in this IANA zone, which also applies to --since and --until
        #[arg(long, value_name = "ZONE", requires = "output")]
        time_zone: Option<String>,
        /// Show changes to accounts, tokens and schedules instead of routing changes
        #[arg(long, conflicts_with_all = ["output", "after", "before"])]
        administration: bool,
    },
    /// Say why a listener does or did not hear a talker
    #[command(after_help = "Example:\n  quayvox ctl explain Anna Bo --at '2027-01-08 06:12:30'")]
    Explain {
        talker: String,
        listener: String,
        /// A past time; local unless it has a UTC offset [default: now]
        #[arg(long, value_name = "TIME", value_parser = parse_local_time)]
        at: Option<Timestamp>,
    },
}

pub(super) fn parse_local_time(text: &str) -> Result<Timestamp, ParseTimeError> {
    parse_time(text, None)
}

fn check_time_syntax(text: &str) -> Result<String, ParseTimeError> {
    parse_time(text, Some("UTC")).map(|_| text.into())
}

pub async fn run_command(command: AuditCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        AuditCommand::Audit {
            search,
            since,
            until,
            after,
            before,
            limit,
            output,
            time_zone,
            administration,
        } => {
            let query = AuditQuery {
                after: after.map(Version),
                before: before.map(Version),
                since: since.map(|text| parse_time(&text, time_zone.as_deref())).transpose()?,
                until: until.map(|text| parse_end_time(&text, time_zone.as_deref())).transpose()?,
                search,
                limit: Some(limit),
                newest_first: true,
                stale: false,
                key: None,
                time_zone,
                max_operation_count: (!context.options.json).then_some(0),
            };
            match output {
                Some(path) => {
                    context
                        .download_file(Request::get("/v1/audit.csv").with_query(&query), &path)
                        .await
                }
                None if administration => {
                    let request = Request::get("/v1/administration-log").with_query(&query);
                    let log: Vec<_> = context.get_client().fetch_json(request).await?;
                    if log.len() == limit {
                        print_diagnostic(format_args!(
                            "--limit {limit} is reached, so older records may exist; raise it, or use --until"
                        ));
                    }
                    context.print_value(&log, |log| format_administration(log))
                }
                None => context
                    .print_value(&context.get_client().search_audit(&query).await?, format_page),
            }
        }
        AuditCommand::Explain { talker, listener, at } => {
            let utc_offset_s = at.map_or(0, super::recordings::get_utc_offset_s);
            let query = ExplainQuery { talker, listener, at, utc_offset_s };
            let request = Request::get("/v1/explain").with_query(&query);
            context.print_response(request, format_explanation).await
        }
    }
}

fn format_record_time(time: Timestamp, is_unknown: bool) -> String {
    if is_unknown { "unknown".into() } else { format_time(time) }
}

fn format_records(records: &[AuditRecord]) -> String {
    let rows = records.iter().map(|record| {
        let time = format_record_time(record.time, record.time_unknown);
        [record.version.to_string(), time, record.actor.clone(), record.summary.clone()]
    });
    format_table(["VERSION", "TIME", "ACTOR", "CHANGE"], rows)
}

fn format_administration(records: &[AdministrationRecord]) -> String {
    let rows = records.iter().map(|record| {
        [
            format_record_time(record.time, record.time_unknown),
            record.actor.clone(),
            record.summary.clone(),
        ]
    });
    format_table(["TIME", "ACTOR", "CHANGE"], rows)
}

fn format_page(page: &AuditPage) -> String {
    let hint = if page.has_more { "\nolder records exist; use --before or --output" } else { "" };
    let gaps = String::from_iter(page.gaps.iter().map(|gap| format!("\n{}", gap.summary)));
    format_records(&page.records) + &gaps + hint
}

fn format_explanation(explanation: &Explanation) -> String {
    let changes = format_records(&explanation.changes);
    let note = match explanation.has_omitted_changes {
        true => "\nOther changes are omitted; `ctl audit --search NAME` lists all.",
        false => "",
    };
    format!("{}\n\nLast changes to either user:\n{changes}{note}", explanation.reasons.join("\n"))
}
