//! What the endpoints that take a roster or a staff list share.

use quayvox_api::types::ErrorCode;
use quayvox_roster::ParseRosterError;
use quayvox_routing::{Revision, Snapshot, Version};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::block_in_place;

use super::changes::reject_as_conflict;
use super::prelude::*;

const MAX_LISTED_ITEM_COUNT: usize = 10;

/// A small workbook can expand to hundreds of megabytes, so one is parsed at a time.
static PARSER: Semaphore = Semaphore::const_new(1);

/// No other file is parsed until the permit is dropped.
pub async fn parse_upload<T>(
    parse_file: impl FnOnce() -> Result<T, ParseRosterError>,
) -> HttpResult<(SemaphorePermit<'static>, T)> {
    let permit = PARSER.acquire().await.expect("the semaphore is never closed");
    let result = block_in_place(parse_file);
    let contents = result.map_err(|error| match error {
        ParseRosterError::TooLarge { .. } => HttpError::new(ErrorCode::TooLarge, error),
        _ => HttpError::invalid(error),
    })?;
    Ok((permit, contents))
}

pub fn join_first_items(mut items: impl Iterator<Item = String>, separator: &str) -> String {
    let mut listed = Vec::from_iter(items.by_ref().take(MAX_LISTED_ITEM_COUNT));
    let omitted_count = items.count();
    listed.extend((omitted_count > 0).then(|| format!("and {omitted_count} more")));
    listed.join(separator)
}

/// Returns the routes that the preview of `version` showed.
pub fn find_base_snapshot(
    caller: &Caller,
    state: &NodeState,
    version: Version,
) -> HttpResult<Snapshot> {
    state.check_base_version(version).map_err(reject_as_conflict)?;
    let revision = Revision { version, ..state.snapshot.revision };
    (caller.server.previews.find_snapshot(state, version))
        .or_else(|| state.snapshot_cache.rebuild_snapshot(state, revision))
        .ok_or_else(|| {
            reject_as_conflict(format!(
                "base_version {version} is not in the audit log; preview again"
            ))
        })
}
