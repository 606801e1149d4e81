//! `quayvox ctl user sync`.

use std::path::PathBuf;

use quayvox_api::types::SyncAcknowledgement;
use quayvox_roster::SyncPreview;
use serde_json::json;

use super::Context;
use super::output::{format_optional, format_table};
use super::rosters::{build_upload, format_omissions};
use crate::standard_streams::{print_diagnostic, print_line};

#[derive(clap::Args)]
pub struct SyncOptions {
    /// A CSV or XLSX file with the columns Employee ID, Name (or First name and Last name),
    /// Terminal, Badge and Status
    file: PathBuf,
    /// Show what would change, and change nothing
    #[arg(long)]
    preview: bool,
    /// The file lists only some people, so someone who has no row is no leaver
    #[arg(long)]
    partial: bool,
    /// The worksheet, if several hold a staff list
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    /// A further Status value of employees; repeat it for more
    #[arg(long = "active-status", value_name = "VALUE")]
    active_statuses: Vec<String>,
    /// A further Status value of leavers; repeat it for more
    #[arg(long = "leaver-status", value_name = "VALUE")]
    leaver_statuses: Vec<String>,
}

pub async fn run_command(options: SyncOptions, context: &Context) -> anyhow::Result<()> {
    let SyncOptions { file, preview, partial, sheet, active_statuses, leaver_statuses } = options;
    // The comparison ignores punctuation, so a comma within a value can go.
    let [active_statuses, leaver_statuses] = [active_statuses, leaver_statuses]
        .map(|values| Vec::from_iter(values.iter().map(|value| value.replace(',', ""))).join(","));
    let query = json!({
        "sheet": sheet,
        "partial": partial,
        "active_statuses": active_statuses,
        "leaver_statuses": leaver_statuses,
        "key": context.key,
        "expected_version": context.options.expected_version,
        "base_version": context.options.base_version,
        "confirmed": context.options.confirm,
    });
    if preview {
        let request =
            build_upload(context, "/v1/users/sync/preview", &file, &query)?.mark_read_only();
        let preview: SyncPreview = context.get_client().fetch_json(request).await?;
        context.print_value(&preview, format_preview)?;
        return Ok(preview.check_issues()?);
    }
    let request = build_upload(context, "/v1/users/sync", &file, &query)?;
    let answer: SyncAcknowledgement = context.get_client().fetch_json(request).await?;
    for user in &answer.held_back_users {
        print_diagnostic(format_args!(
            "warning: leaver {user:?} is held back for a lift or an emergency; see `ctl schedule list`"
        ));
    }
    for warning in &answer.warnings {
        print_diagnostic(format_args!("warning: {warning}"));
    }
    if !context.options.json {
        let SyncAcknowledgement { summary, ignored_columns, hidden_columns, .. } = &answer;
        let summary = summary.as_deref().unwrap_or("an earlier attempt applied the file");
        let omissions = format_omissions(ignored_columns, hidden_columns, answer.hidden_row_count);
        print_line(format!("{summary}{omissions}"));
    }
    let version = answer.acknowledgement.version;
    context.report_answer(&answer, version, version).await
}

fn format_preview(preview: &SyncPreview) -> String {
    let SyncPreview { ignored_columns, hidden_columns, hidden_row_count, changes, .. } = preview;
    let mut text = format!("{} rows: {}", preview.row_count, preview.summarize_changes());
    text += &format_omissions(ignored_columns, hidden_columns, *hidden_row_count);
    for warning in &preview.warnings {
        text += &format!("\n{warning}");
    }
    for reason in &preview.confirmation_reasons {
        text += &format!("\nit needs --confirm: {reason}");
    }
    if changes.is_empty() {
        return text;
    }
    let rows = changes.iter().map(|change| {
        let updates = Vec::from_iter(change.updates.iter().map(ToString::to_string));
        let number = format_optional(change.number.as_ref());
        [format_optional(change.row), change.user.clone(), number, updates.join(", ")]
    });
    let table = format_table(["ROW", "USER", "NUMBER", "CHANGE"], rows);
    format!(
        "{table}\n{text}\nto detect later changes, apply with --base-version {}",
        preview.version
    )
}
