//! Audit records in the API's form, and as CSV.

use data_encoding::HEXLOWER;
use jiff::tz::TimeZone;
use quayvox_api::types::{AuditGap, AuditRecord};
use quayvox_control as control;
use quayvox_routing::{Operation, Revision, Version, describe_operation, summarize_operations};

use super::to_timestamp;

/// Starts the key of a schedule's run. The schedule's id and a `/` follow. No caller may use it.
pub const RUN_KEY_PREFIX: &str = "scheduled-run/";
/// As many as `summarize_operations` describes.
const SUMMARY_OPERATION_COUNT: usize = 3;

fn describe_schedule(id: Option<&str>) -> String {
    id.map(|id| format!(" (scheduled change {id})")).unwrap_or_default()
}

/// Keeps the operations that `is_match` accepts, and returns `None` if it rejects all.
pub fn describe_record(
    record: &control::AuditRecord,
    max_operation_count: usize,
    is_match: impl FnMut(&Operation) -> bool,
) -> Option<AuditRecord> {
    describe_annotated_record(record, max_operation_count, is_match, |_| None)
}

/// Like [`describe_record`], and appends the result of `annotate_operation` to an operation's text.
pub(super) fn describe_annotated_record(
    record: &control::AuditRecord,
    max_operation_count: usize,
    is_match: impl FnMut(&Operation) -> bool,
    annotate_operation: impl Fn(&Operation) -> Option<String>,
) -> Option<AuditRecord> {
    let run = record.key.strip_prefix(RUN_KEY_PREFIX).and_then(|key| key.split_once('/'));
    let schedule = run.map(|(id, _)| id);
    let mut operations = record.delta.decode_change().ok()?.operations;
    let operation_count = operations.len();
    operations.retain(is_match);
    let Revision { lineage, version } = record.get_revision();
    (operation_count == 0 || !operations.is_empty()).then(|| AuditRecord {
        version,
        lineage,
        hash: HEXLOWER.encode(&record.hash),
        key: record.key.clone(),
        actor: record.actor.clone(),
        time: to_timestamp(record.get_commit_time_ms()),
        time_unknown: record.is_recovered(),
        summary: match operation_count {
            0 if schedule.is_some() => "apply nothing".into(),
            0 if record.actor == control::COPY_ACTOR => "copy records to the relays".into(),
            0 => "no change of routes; see the administration log".into(),
            _ => {
                let first = operations.iter().take(SUMMARY_OPERATION_COUNT);
                summarize_operations(&operations)
                    + &String::from_iter(first.filter_map(&annotate_operation))
            }
        } + &describe_schedule(schedule),
        schedule: schedule.map(String::from),
        undoable: record.inverse.is_some(),
        operation_count,
        descriptions: operations
            .iter()
            .take(max_operation_count)
            .map(|operation| {
                describe_operation(operation) + &annotate_operation(operation).unwrap_or_default()
            })
            .collect(),
        operations: operations.iter().take(max_operation_count).cloned().collect(),
    })
}

/// Takes an item of [`control::State::iter_audit_gaps`].
pub fn describe_gap((after, last): (Revision, Revision)) -> AuditGap {
    // A restore under version 0.2.0 went back to its backup's version.
    let (first_version, last_version) =
        (Version(after.version.0 + 1).min(last.version), last.version);
    let lineage = last.lineage;
    let summary = format!(
        "gap: versions {first_version} to {last_version} of lineage {lineage} have no audit record \
         here; they were archived, or lost in a rollback, a restore or disk damage"
    );
    AuditGap { first_version, last_version, lineage, summary }
}

/// Returns `text` in a form that a spreadsheet does not evaluate.
pub fn escape_formula(text: &str) -> String {
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@']);
    format!("{}{text}", if is_formula { "'" } else { "" })
}

/// With a `zone`, the file is for a spreadsheet, like a roster: it has semicolons and local times.
/// Without one, it has commas and UTC. Each of `gaps` is a row after the records.
pub fn write_csv(
    records: impl Iterator<Item = AuditRecord>,
    gaps: &[AuditGap],
    zone: Option<TimeZone>,
) -> csv::Result<Vec<u8>> {
    let delimiter = if zone.is_some() { b';' } else { b',' };
    // The byte order mark makes spreadsheets read UTF-8.
    let mut writer =
        csv::WriterBuilder::new().delimiter(delimiter).from_writer(Vec::from("\u{feff}"));
    let header = ["time", "lineage", "version", "actor", "operation"];
    writer.write_record(header.into_iter().chain(zone.as_ref().map(|_| "utc_offset")))?;
    for record in records {
        let AuditRecord {
            time, time_unknown, lineage, version, mut actor, mut descriptions, ..
        } = record;
        let suffix = describe_schedule(record.schedule.as_deref());
        descriptions.iter_mut().for_each(|description| *description += &suffix);
        descriptions.extend((record.operation_count == 0).then_some(record.summary));
        // An operation's text starts with a verb, but a name could start a formula.
        actor = escape_formula(&actor);
        let format_local_time =
            |format| Some(time.to_zoned(zone.clone()?).strftime(format).to_string());
        let offset = format_local_time("UTC%:z");
        let time = match time_unknown {
            true => "unknown".into(),
            false => format_local_time("%F %T").unwrap_or_else(|| time.to_string()),
        };
        let fields = [time, lineage.to_string(), version.to_string(), actor];
        for description in &descriptions {
            writer.write_record(fields.iter().chain([description]).chain(&offset))?;
        }
    }
    for AuditGap { lineage, last_version, summary, .. } in gaps {
        let fields = ["unknown", &lineage.to_string(), &last_version.to_string(), "", summary];
        writer.write_record(fields.into_iter().chain(zone.as_ref().map(|_| "")))?;
    }
    Ok(writer.into_inner().map_err(csv::IntoInnerError::into_error)?)
}
