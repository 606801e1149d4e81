//! `quayvox ctl roster`.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use quayvox_api::Request;
use quayvox_api::types::{RosterAcknowledgement, Schedule};
use quayvox_roster::{MAX_FILE_SIZE, Membership, RosterPreview};
use serde_json::{Value, json};

use super::Context;
use super::output::{format_flags, format_optional, format_table};
use super::schedules::format_schedules;
use crate::standard_streams::print_diagnostic;

const MAX_LISTED_NAME_COUNT: usize = 10;

#[derive(clap::Subcommand)]
pub enum RosterCommand {
    /// Show what a roster would change
    #[command(after_help = "Example:\n  quayvox ctl roster preview night.xlsx")]
    Preview(RosterFile),
    /// Apply a roster atomically, now or at a set time
    #[command(alias = "import")]
    #[command(
        after_help = "To load people and their badges, use `quayvox ctl user sync`.\n\nExample:\n  quayvox ctl roster apply night.xlsx --replace --at '2027-03-28 22:00'"
    )]
    Apply {
        #[command(flatten)]
        roster: RosterFile,
        /// A time with a UTC offset, or a local time [default: now]
        #[arg(long, value_name = "TIME")]
        at: Option<String>,
        /// The IANA zone of a local time [default: this machine's]
        #[arg(long, value_name = "ZONE", requires = "at")]
        time_zone: Option<String>,
        /// Leave out the rows that conflict with a change after --base-version, instead of failing
        #[arg(long, conflicts_with = "at")]
        skip_conflicts: bool,
    },
    /// Write every user's site and channels to a file
    #[command(after_help = "Example:\n  quayvox ctl roster export --output today.xlsx")]
    Export {
        /// CSV if the name ends in .csv, and otherwise XLSX
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct RosterFile {
    /// A CSV or XLSX file with one row per user, and the columns Name, Site, Channel and Listen
    file: PathBuf,
    /// Add the users who do not exist, instead of reporting them
    #[arg(long)]
    create_users: bool,
    /// Add the channels that do not exist, instead of reporting them
    #[arg(long)]
    create_channels: bool,
    /// Make the new channels of the Channel columns safety-critical
    #[arg(long, requires = "create_channels")]
    safety_critical: bool,
    /// Record the new channels of the Channel columns; admins only
    #[arg(long, requires = "create_channels")]
    recorded: bool,
    /// End the previous shift: people who have no row leave the channels that the rows name, except
    /// priority and evacuation channels
    #[arg(long)]
    replace: bool,
    /// The worksheet, if several hold a roster
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
}

impl RosterFile {
    fn build_request(
        &self,
        context: &Context,
        action: &str,
        mut query: Value,
    ) -> anyhow::Result<Request> {
        for (name, is_set) in [
            ("create_users", self.create_users),
            ("create_channels", self.create_channels),
            ("safety_critical", self.safety_critical),
            ("recorded", self.recorded),
            ("replace", self.replace),
        ] {
            query[name] = is_set.then_some(true).into();
        }
        query["sheet"] = self.sheet.clone().into();
        build_upload(context, &format!("/v1/rosters/{action}"), &self.file, &query)
    }
}

/// `query` is an object. Its null values are omitted.
pub fn build_upload(
    context: &Context,
    path: &str,
    file: &Path,
    query: &Value,
) -> anyhow::Result<Request> {
    context.allow_upload(file);
    let mut bytes = Vec::new();
    std::fs::File::open(file)
        .and_then(|file| file.take(MAX_FILE_SIZE as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", file.display()))?;
    let query: Vec<_> =
        query.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null()).collect();
    Ok(Request::post_bytes(path, "application/octet-stream", bytes.into()).with_query(&query))
}

pub async fn run_command(command: RosterCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        RosterCommand::Preview(roster) => {
            let request = roster.build_request(context, "preview", json!({}))?.mark_read_only();
            let preview: RosterPreview = context.get_client().fetch_json(request).await?;
            context.print_value(&preview, format_preview)?;
            Ok(preview.check_issues()?)
        }
        RosterCommand::Apply { roster, at: None, skip_conflicts, .. } => {
            let options = &context.options;
            let query = json!({
                "key": context.key,
                "expected_version": options.expected_version,
                "base_version": options.base_version,
                "skip_conflicts": skip_conflicts,
                "confirmed": options.confirm,
            });
            let request = roster.build_request(context, "apply", query)?;
            let RosterAcknowledgement {
                acknowledgement,
                is_empty,
                lagging_version,
                skipped_users,
                cancelled_moves,
                kept_users,
                hidden_row_count,
            } = context.get_client().fetch_json(request).await?;
            if is_empty {
                print_diagnostic(
                    "warning: the roster changes nothing; `roster preview` lists the columns that it ignores",
                );
            }
            if hidden_row_count > 0 {
                print_diagnostic(format_args!(
                    "warning: {}",
                    describe_hidden_rows(hidden_row_count)
                ));
            }
            if skip_conflicts && options.base_version.is_some() && skipped_users.is_none() {
                print_diagnostic(
                    "warning: an earlier attempt applied the roster, and may have skipped rows; `roster preview` shows what differs",
                );
            }
            for user in skipped_users.unwrap_or_default() {
                print_diagnostic(format_args!(
                    "warning: user {user:?} keeps a newer change instead of the roster's"
                ));
            }
            for line in cancelled_moves {
                print_diagnostic(format_args!("warning: held-back {line}"));
            }
            if !kept_users.is_empty() {
                print_diagnostic(format_args!("warning: {}", describe_kept_users(&kept_users)));
            }
            let awaited_version = lagging_version.unwrap_or(acknowledgement.version);
            context.report_effect(acknowledgement, awaited_version).await
        }
        RosterCommand::Apply { roster, at: Some(at), time_zone, .. } => {
            let at = quayvox_api::parse_time(&at, time_zone.as_deref())?;
            let file_name = roster.file.file_name().map(|name| name.to_string_lossy());
            let query = json!({
                "key": context.key,
                "at": at,
                "file_name": file_name,
                "confirmed": context.options.confirm,
            });
            let request = roster.build_request(context, "schedule", query)?;
            let format_text =
                |schedule: &Schedule| format_schedules(std::slice::from_ref(schedule));
            context.print_response(request, format_text).await
        }
        RosterCommand::Export { output } => {
            let is_csv =
                output.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("csv"));
            let query = [("format", if is_csv { "csv" } else { "xlsx" })];
            let request = Request::get("/v1/rosters/export").with_query(&query);
            context.download_file(request, &output).await
        }
    }
}

fn format_preview(preview: &RosterPreview) -> String {
    let changes = Vec::from_iter(preview.changes.iter().filter(|change| change.has_operations()));
    let mut text = format!("{} of {} users change", changes.len(), preview.row_count);
    if !preview.departures.is_empty() {
        text += &format!("\n{} users with no row leave its channels", preview.departures.len());
    }
    if !preview.kept_users.is_empty() {
        text += &format!("\n{}", describe_kept_users(&preview.kept_users));
    }
    if !preview.new_channels.is_empty() {
        let names = &preview.new_channels;
        text += &format!("\n{} new channels: {}", names.len(), format_first_names(names));
    }
    text += &format_omissions(
        &preview.ignored_columns,
        &preview.hidden_columns,
        preview.hidden_row_count,
    );
    for mismatch in preview.changes.iter().filter_map(|change| change.describe_name_mismatch()) {
        text += &format!("\n{mismatch}; it needs --confirm, and renames nobody");
    }
    for change in &preview.changes {
        let Some(similar) = &change.similar_user else { continue };
        text +=
            &format!("\nrow {} creates {:?}, which resembles {similar:?}", change.row, change.user);
    }
    for line in &preview.cancelled_moves {
        text += &format!("\nif applied now, it cancels held-back {line}");
    }
    if changes.is_empty() && preview.departures.is_empty() {
        return text;
    }
    let rows = changes.iter().map(|change| {
        [
            change.row.to_string(),
            change.user.clone(),
            format_memberships(&change.before),
            format_memberships(&change.after),
            format_optional(change.site.as_ref()),
            format_flags(&[(change.is_new, "new"), (change.needs_confirmation, "needs --confirm")]),
        ]
    });
    let departures = preview.departures.iter().map(|departure| {
        [
            "-".into(),
            departure.user.clone(),
            format_memberships(&departure.before),
            format_memberships(&departure.after),
            "-".into(),
            format_flags(&[(true, "no row"), (departure.needs_confirmation, "needs --confirm")]),
        ]
    });
    format_table(["ROW", "USER", "BEFORE", "AFTER", "NEW SITE", "NOTES"], rows.chain(departures))
        + &format!(
            "\n{text}\nto detect later changes, apply with --base-version {}",
            preview.version
        )
}

/// Returns one line, after a line break, for each part of a file that its author may overlook.
pub fn format_omissions(
    ignored_columns: &[String],
    hidden_columns: &[String],
    hidden_row_count: usize,
) -> String {
    let mut text = String::new();
    for (label, names) in
        [("ignored columns", ignored_columns), ("hidden columns, ignored", hidden_columns)]
    {
        if !names.is_empty() {
            text += &format!("\n{label}: {names:?}");
        }
    }
    if hidden_row_count > 0 {
        text += &format!("\n{}", describe_hidden_rows(hidden_row_count));
    }
    text
}

fn describe_hidden_rows(row_count: usize) -> String {
    format!("the file includes {row_count} hidden or filtered rows")
}

fn describe_kept_users(names: &[String]) -> String {
    let (count, names) = (names.len(), format_first_names(names));
    format!("{count} users with no row stay, because they are outside your sites: {names}")
}

fn format_first_names(names: &[String]) -> String {
    let (listed, omitted) = names.split_at(names.len().min(MAX_LISTED_NAME_COUNT));
    match omitted.len() {
        0 => format!("{listed:?}"),
        count => format!("{listed:?}, and {count} more that --json lists"),
    }
}

fn format_memberships(memberships: &[Membership]) -> String {
    let names = memberships.iter().map(Membership::to_string);
    format_optional(names.reduce(|text, name| text + ", " + &name))
}
