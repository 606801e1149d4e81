//! What the endpoints that take a roster or a staff list share.

use data_encoding::HEXLOWER;
use quayvox_api::types::ErrorCode;
use quayvox_roster::ParseRosterError;
use quayvox_routing::{Revision, Snapshot, Version};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::block_in_place;

use super::changes::reject_as_conflict;
use super::prelude::*;

const MAX_LISTED_ITEM_COUNT: usize = 10;
/// In characters: a digest, and the name of a sheet.
const MAX_FILE_ID_LENGTH: usize = 100;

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

/// A retry can derive other operations than the first attempt, so its file identifies it.
pub fn build_file_id(file: &[u8], sheet: Option<&str>) -> String {
    let digest = ring::digest::digest(&ring::digest::SHA256, file);
    let id = HEXLOWER.encode(&digest.as_ref()[..8]) + sheet.unwrap_or_default();
    id.escape_debug().take(MAX_FILE_ID_LENGTH).collect()
}

pub fn join_first_items(mut items: impl Iterator<Item = String>, separator: &str) -> String {
    let mut listed = Vec::from_iter(items.by_ref().take(MAX_LISTED_ITEM_COUNT));
    let omitted_count = items.count();
    listed.extend((omitted_count > 0).then(|| format!("and {omitted_count} more")));
    listed.join(separator)
}

/// For a file that changes nothing, and so has no command to carry `expected_version`.
pub fn check_expected_version(expected_version: Option<u64>, current: Version) -> HttpResult<()> {
    match expected_version.filter(|version| *version != current.0) {
        Some(expected) => Err(reject_as_conflict(format!(
            "expected_version is {expected}, but the current version is {current}"
        ))),
        None => Ok(()),
    }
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
