//! The restore of a backup into a running cluster.

use quayvox_api::types::*;
use quayvox_control::{ChangeCommand, RestoreOptions, RestorePlan, State};
use quayvox_routing::Revision;
use ring::digest::{SHA256, digest};
use tokio::task::block_in_place;

use super::changes::require_no_risk;
use super::prelude::*;
use crate::analysis::safety::SafetyRisks;
use crate::backup::{decode_backup, is_own_backup};
use crate::http::Body;

const MAX_BACKUP_SIZE: usize = 512 * 1024 * 1024;
/// Each is derived from newer routes, after a concurrent change has invalidated the previous one.
const MAX_ATTEMPT_COUNT: usize = 5;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(restore_backup))
}

/// Replace users and channels with a backup's, in one change
#[utoipa::path(post, path = "/v1/restore", params(RestoreQuery),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = Acknowledgement)))]
async fn restore_backup(
    caller: Admin,
    Query(RestoreQuery { key, revive_removed_users, confirmed }): Query<RestoreQuery>,
    request: axum::extract::Request,
) -> JsonResult<Acknowledgement> {
    let Body(bytes) = Body::read_with_limit(request, MAX_BACKUP_SIZE).await?;
    let topology = caller.get_state().snapshot.topology.clone();
    let ca_certificate = caller.server.authorities.get_policy(&topology).trusted.to_pem();
    let read_backup = || {
        let backup = decode_backup(&bytes)?;
        let is_foreign = !is_own_backup((&bytes, &backup), &ca_certificate, &topology)?;
        let intent = format!("restore {:?} {revive_removed_users}", digest(&SHA256, &bytes));
        anyhow::Ok((backup, is_foreign, Some(intent)))
    };
    let (backup, is_foreign, intent) =
        block_in_place(read_backup).map_err(|error| HttpError::invalid(format!("{error:#}")))?;
    let options = RestoreOptions { is_foreign, revives_removed_users: revive_removed_users };
    let mut attempt_count = 0;
    loop {
        // A rejection is final for its key. A client's retry finds each attempt's stored result.
        let attempt_key =
            if attempt_count == 0 { key.clone() } else { format!("{key}/{attempt_count}") };
        let state = caller.read_state().await?;
        let command = match state.has_key(&caller.actor, &attempt_key) {
            true => ChangeCommand::default(),
            false => block_in_place(|| derive_command(&state, &backup, options, confirmed))?,
        };
        let request = quayvox_control::Request {
            actor: caller.actor.clone(),
            ..quayvox_control::Request::new(
                &attempt_key,
                ChangeCommand { intent: intent.clone(), ..command },
            )
        };
        let has_key_conflict = state.has_key_conflict(&request);
        let result = caller.submit_request(request).await;
        attempt_count += 1;
        let is_rejected =
            matches!(caller.get_state().get_key_result(&caller.actor, &attempt_key), Some(Err(_)));
        if !is_rejected || has_key_conflict || attempt_count == MAX_ATTEMPT_COUNT {
            let Revision { lineage, version } = result?;
            return Ok(Json(Acknowledgement { version, lineage, key }));
        }
    }
}

fn derive_command(
    state: &NodeState,
    backup: &State,
    options: RestoreOptions,
    is_confirmed: bool,
) -> HttpResult<ChangeCommand> {
    let RestorePlan { mut command, routes, ids } =
        state.plan_restore(backup, options).map_err(HttpError::invalid)?;
    if !is_confirmed {
        let risks = SafetyRisks::from_snapshot(state, &routes);
        require_no_risk(&risks)?;
        risks.guard_command(&mut command);
    }
    for schedule in command.restore.iter_mut().flat_map(|records| &mut records.schedules) {
        crate::analysis::name_ids::translate_schedule_ids(schedule, &ids, &state.snapshot);
    }
    Ok(command)
}
