//! Search and export of the audit log.

use axum::http::header::CONTENT_TYPE;
use quayvox_api::parse_time_zone;
use quayvox_api::types::*;
use tokio::task::block_in_place;

use super::prelude::*;
use super::{build_text_filter, to_timestamp};
use crate::analysis::audit_filter::AuditFilter;
use crate::analysis::audit_format::{describe_gap, write_csv};
use crate::analysis::audit_reader::AuditReader;

const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 10_000;
/// A page ends early once it holds this many operations.
const MAX_PAGE_OPERATION_COUNT: usize = 200_000;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(search_changes))
        .routes(routes!(search_administration_log))
        .routes(routes!(export_audit))
}

/// Search the committed routing changes
#[utoipa::path(get, path = "/v1/changes", params(AuditQuery),
    responses((status = OK, body = AuditPage)))]
async fn search_changes(caller: Caller, Query(query): Query<AuditQuery>) -> HttpResult<Response> {
    let limit = get_limit(&query)?;
    let state = caller.read_state_allowing_stale(query.stale).await?;
    Ok(block_in_place(|| {
        let mut matches = iter_matching_changes(&caller, &state, &query);
        let (mut records, mut operation_count) = (Vec::new(), 0);
        while records.len() < limit
            && operation_count < MAX_PAGE_OPERATION_COUNT
            && let Some(record) = matches.next()
        {
            operation_count += record.operations.len();
            records.push(record);
        }
        let gaps = collect_gaps(&state, &query);
        Json(AuditPage { records, has_more: matches.next().is_some(), gaps }).into_response()
    }))
}

/// Search the changes to accounts, tokens and schedules, and restores; newest first
#[utoipa::path(get, path = "/v1/administration-log", params(AuditQuery),
    responses((status = OK, body = Vec<AdministrationRecord>)))]
async fn search_administration_log(
    caller: Admin,
    Query(query): Query<AuditQuery>,
) -> JsonResult<Vec<AdministrationRecord>> {
    let limit = get_limit(&query)?;
    let state = caller.read_state_allowing_stale(query.stale).await?;
    let has_text = build_text_filter(query.search.as_deref());
    // A record with no time precedes the next one that has a time, and follows its `time_ms`.
    let mut next_time = None;
    let records = state.administration_log.iter().rev().filter(|record| {
        let time = to_timestamp(record.time_ms);
        if !record.is_time_unknown {
            next_time = Some(time);
        }
        let is_undated_match = record.is_time_unknown
            && next_time.is_none_or(|next_time| query.since <= Some(next_time))
            && query.until.is_none_or(|until| time <= until);
        (is_in_period(&query, record.time_ms) || is_undated_match)
            && (has_text(&record.actor) || has_text(&record.summary))
    });
    let records = records.map(|record| AdministrationRecord {
        actor: record.actor.clone(),
        time: to_timestamp(record.time_ms),
        time_unknown: record.is_time_unknown,
        summary: record.summary.clone(),
    });
    let gap = describe_dropped_records(&state).filter(|gap| query.since <= Some(gap.time));
    Ok(Json(records.chain(gap).take(limit).collect()))
}

/// Returns a record that stands for those which have left the administration log.
fn describe_dropped_records(state: &NodeState) -> Option<AdministrationRecord> {
    let dropped_count = state.administration_log.get_indexes().start;
    let oldest = state.administration_log.iter().next().filter(|_| dropped_count > 0)?;
    Some(AdministrationRecord {
        actor: "archive".into(),
        time: to_timestamp(oldest.time_ms),
        time_unknown: false,
        summary: format!(
            "gap: {dropped_count} older records are only in data_dir/audit-archive of the control nodes that held them"
        ),
    })
}

fn collect_gaps(state: &NodeState, query: &AuditQuery) -> Vec<AuditGap> {
    let last_earlier = query.since.and_then(|since| find_last_change_before(state, since));
    let gaps = state.iter_audit_gaps().filter(|(_, last)| Some(*last) > last_earlier);
    let gaps = gaps.map(describe_gap).filter(|gap| {
        query.after.is_none_or(|after| gap.last_version > after)
            && query.before.is_none_or(|before| gap.first_version < before)
    });
    gaps.collect()
}

/// Export each matching operation as a CSV row; `limit` does not apply
#[utoipa::path(get, path = "/v1/audit.csv", params(AuditQuery),
    responses((status = OK, content_type = "text/csv", body = String)))]
async fn export_audit(caller: Caller, Query(query): Query<AuditQuery>) -> HttpResult<Response> {
    let state = caller.read_state_allowing_stale(query.stale).await?;
    let zone =
        query.time_zone.as_deref().map(parse_time_zone).transpose().map_err(HttpError::invalid)?;
    let query = AuditQuery { max_operation_count: None, ..query };
    let csv = block_in_place(|| {
        write_csv(
            iter_matching_changes(&caller, &state, &query),
            &collect_gaps(&state, &query),
            zone,
        )
    });
    let csv = csv.expect("writing to a Vec cannot fail");
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], csv).into_response())
}

fn get_limit(query: &AuditQuery) -> HttpResult<usize> {
    match query.limit.unwrap_or(DEFAULT_LIMIT) {
        limit @ 1..=MAX_LIMIT => Ok(limit),
        limit => Err(HttpError::invalid(format!("limit must be in 1..={MAX_LIMIT}, got {limit}"))),
    }
}

fn is_in_period(query: &AuditQuery, time_ms: i64) -> bool {
    let time = to_timestamp(time_ms);
    query.since.is_none_or(|since| since <= time) && query.until.is_none_or(|until| time <= until)
}

/// Ignores recovered changes, whose times are unknown.
fn find_last_change_before(
    state: &NodeState,
    time: jiff::Timestamp,
) -> Option<quayvox_routing::Revision> {
    let mut records = state.audit.iter_selected(|segment| to_timestamp(segment.min_time_ms) < time);
    let record =
        records.rfind(|record| !record.is_recovered() && to_timestamp(record.time_ms) < time)?;
    Some(record.get_revision())
}

fn iter_matching_changes<'a>(
    caller: &'a Caller,
    state: &'a NodeState,
    query: &'a AuditQuery,
) -> impl Iterator<Item = AuditRecord> {
    let has_text = build_text_filter(query.search.as_deref());
    let reader = AuditReader::new(state, &caller.server.audit_cache);
    let filter =
        query.search.as_deref().map(|text| AuditFilter::from_search(text, reader.get_histories()));
    let last_earlier = query.since.and_then(|since| find_last_change_before(state, since));
    let may_be_later = move |revision| Some(revision) > last_earlier;
    let records = state.audit.iter_selected(move |segment| {
        query.after.is_none_or(|after| segment.get_last_revision().version > after)
            && query.before.is_none_or(|before| segment.get_base_revision().version < before)
            && (query.since.is_none_or(|since| since <= to_timestamp(segment.max_time_ms))
                || may_be_later(segment.get_last_revision()))
            && query.until.is_none_or(|until| to_timestamp(segment.min_time_ms) <= until)
    });
    let mut records = records.filter(move |record| {
        let is_undated_match = record.is_recovered()
            && may_be_later(record.get_revision())
            && query.until.is_none_or(|until| to_timestamp(record.time_ms) <= until);
        let version = record.get_revision().version;
        query.after.is_none_or(|after| version > after)
            && query.before.is_none_or(|before| version < before)
            && (is_in_period(query, record.get_commit_time_ms()) || is_undated_match)
            && query.key.as_ref().is_none_or(|key| *key == record.key)
    });
    let next_record = move || if query.newest_first { records.next_back() } else { records.next() };
    std::iter::from_fn(next_record).filter_map(move |record| {
        let max_operation_count = query.max_operation_count.unwrap_or(usize::MAX);
        match filter.as_ref().filter(|_| !has_text(&record.actor)) {
            Some(filter) => filter.describe_matches(&reader, &record, max_operation_count),
            None => reader.describe_record(&record, max_operation_count, |_| true),
        }
    })
}
