//! The timeline of one person.

use quayvox_api::types::{ErrorCode, Timeline, TimelineQuery};
use quayvox_routing::Role;
use tokio::task::block_in_place;

use super::directory::reject_user_name;
use super::prelude::*;
use super::recordings::{
    authorize_history, fetch_incident, parse_interval, read_state_with_routes, wait_for_arrival,
};
use super::to_timestamp;
use crate::recordings::channel_selector::ChannelSelector;
use crate::recordings::narrator::parse_utc_offset;
use crate::recordings::person_timeline::PersonHistory;
use crate::recordings::route_history::{RouteHistory, find_displaced_state};

/// Each takes a query of the recorders.
const MAX_CHANNEL_COUNT: usize = 64;

pub async fn read_person_timeline(
    caller: &Caller,
    name: &str,
    query: &TimelineQuery,
) -> HttpResult<Timeline> {
    if !query.channel.is_empty() || query.channel_id.is_some() {
        return Err(HttpError::invalid("user excludes channel and channel_id"));
    }
    let interval = parse_interval(query, caller.server.control.get_time().as_millisecond())?;
    let utc_offset = parse_utc_offset(query.utc_offset_s)?;
    let present = read_state_with_routes(caller, &interval).await?;
    if let Some(time_ms) = present.iter_displacement_times(&interval).next() {
        return Err(HttpError::invalid(format!(
            "another cluster's backup was restored at {}; end or start the interval there",
            to_timestamp(time_ms)
        )));
    }
    let displaced = block_in_place(|| find_displaced_state(&present, interval.end - 1));
    let state = displaced.unwrap_or(present.clone());
    let person = block_in_place(|| PersonHistory::from_audit_log(&state, name, &interval))?;
    let person = person.ok_or_else(|| match present.snapshot.find_user(name) {
        Some(_) => HttpError::new(
            ErrorCode::NotFound,
            format!("the audit log has no user {name:?} in that interval"),
        ),
        None => reject_user_name(&present.snapshot, name),
    })?;
    for user in &person.records {
        let result = caller.get_site_limit().check_site("user", &user.name, user.site);
        result.map_err(|_| {
            let message =
                format!("user {:?} is outside the sites of {:?}", user.name, caller.actor);
            HttpError::new(ErrorCode::Forbidden, message)
        })?;
    }
    let channel_count = person.memberships.len();
    if channel_count > MAX_CHANNEL_COUNT {
        return Err(HttpError::invalid(format!(
            "a timeline has at most {MAX_CHANNEL_COUNT} channels, got {channel_count}; shorten the interval"
        )));
    }
    let (topology, mut incidents, mut warnings) =
        (&present.snapshot.topology, Vec::new(), Vec::new());
    if topology.iter_nodes(Role::Recorder).next().is_none() {
        warnings.push(
            "The cluster has no recorder, so speech, alarms and link outages are unknown.".into(),
        );
    } else {
        wait_for_arrival(caller, &interval).await;
        for (channel, membership) in &person.memberships {
            let selector = ChannelSelector::Ids(vec![membership.id]);
            let history =
                block_in_place(|| RouteHistory::from_selector(&state, &selector, &interval));
            let part = (state.clone(), history, interval.clone());
            if authorize_history(caller, &selector, &part).is_err() {
                warnings
                    .push(format!("{} is outside your sites, and is omitted.", membership.name));
                continue;
            }
            incidents
                .push((*channel, fetch_incident(caller, topology, part, utc_offset, false).await?));
        }
    }
    Ok(block_in_place(|| person.build_timeline(&state, &incidents, utc_offset, warnings)))
}
