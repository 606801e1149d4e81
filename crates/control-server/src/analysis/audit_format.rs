//! Audit records in the API's form, and as CSV.

use data_encoding::HEXLOWER;
use quayvox_api::types::AuditRecord;
use quayvox_control as control;
use quayvox_routing::{Revision, describe_operation, summarize_operations};

use super::to_timestamp;

/// Keeps the operations that `is_match` accepts, and returns `None` if it rejects all.
pub fn describe_record(
    record: &control::AuditRecord,
    is_match: impl FnMut(&quayvox_routing::Operation) -> bool,
) -> Option<AuditRecord> {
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
        time: to_timestamp(record.time_ms),
        summary: match operation_count {
            0 => "end a credential or a schedule; see the administration log".into(),
            _ => summarize_operations(&operations),
        },
        undoable: record.inverse.is_some(),
        operation_count,
        operations,
    })
}

pub fn write_csv(records: impl Iterator<Item = AuditRecord>) -> csv::Result<Vec<u8>> {
    // The byte order mark makes spreadsheets read UTF-8.
    let mut writer = csv::Writer::from_writer(Vec::from("\u{feff}"));
    writer.write_record(["time", "lineage", "version", "actor", "operation"])?;
    for AuditRecord { time, lineage, version, mut actor, operations, .. } in records {
        // An operation's text starts with a verb, but a name could start a formula.
        if actor.trim_start().starts_with(['=', '+', '-', '@']) {
            actor.insert(0, '\'');
        }
        for operation in &operations {
            writer.serialize((time, lineage, version, &actor, describe_operation(operation)))?;
        }
    }
    Ok(writer.into_inner().map_err(csv::IntoInnerError::into_error)?)
}
