//! Why one user does or did not hear another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::Timestamp;
use quayvox_api::types::{ExplainQuery, Explanation};
use quayvox_protocol::access::VOICE_RETENTION;
use quayvox_routing::{EntityKind, NameKey, Operation, SiteId, Snapshot, User, UserId};
use tokio::task::block_in_place;

use super::prelude::*;
use super::recordings::read_state_with_routes;
use crate::analysis::audit_filter::AuditFilter;
use crate::analysis::audit_reader::AuditReader;
use crate::analysis::explained_changes::select_changes;
use crate::analysis::explanation::{RouteExplanation, explain_route};
use crate::analysis::name_history::find_user_history;
use crate::analysis::topic_index::Topic;
use crate::recordings::explanation::PairEvidence;
use crate::recordings::narrator::parse_utc_offset;
use crate::recordings::route_history::{
    find_dated_revision, find_displaced_state, find_record_time_ms, has_undated_end,
    iter_transitions,
};

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_explanation))
}

/// Explain the route from a talker to a listener and, for a past time, what was played
#[utoipa::path(get, path = "/v1/explain", params(ExplainQuery),
    responses((status = OK, body = Explanation)))]
async fn get_explanation(
    caller: Caller,
    Query(query): Query<ExplainQuery>,
) -> JsonResult<Explanation> {
    let present = match query.at.map(Timestamp::as_millisecond) {
        Some(time_ms) => read_state_with_routes(&caller, &(time_ms..time_ms)).await?,
        None => caller.read_state().await?,
    };
    let displaced = block_in_place(|| {
        let displaced = find_displaced_state(&present, query.at?.as_millisecond())?;
        let snapshot = find_snapshot_at(&displaced, query.at?, query.at?).ok()?;
        snapshot.find_user(&query.talker).and(snapshot.find_user(&query.listener))?;
        Some(displaced)
    });
    let state = displaced.unwrap_or(present.clone());
    let utc_offset = parse_utc_offset(query.utc_offset_s)?;
    let snapshot = block_in_place(|| match query.at {
        Some(time) => find_snapshot_at(&state, time, caller.server.control.get_time()),
        None => Ok(state.snapshot.clone()),
    })?;
    let explain_snapshot = |snapshot: &Snapshot| {
        block_in_place(|| build_explanation(&caller.server, &state, snapshot, &query))
    };
    let (mut explanation, users) = explain_snapshot(&snapshot)?;
    if let (Some(time), [Some(talker), Some(listener)]) = (query.at, users) {
        let evidence = PairEvidence::fetch_records(
            &caller.server.recorders,
            present.get_topology(),
            &state,
            &snapshot,
            [talker, listener],
            time.as_millisecond(),
        )
        .await?;
        if evidence.snapshot.revision != snapshot.revision {
            explanation = explain_snapshot(&evidence.snapshot)?.0;
        }
        explanation
            .reasons
            .extend(block_in_place(|| evidence.explain_receipts(&state, utc_offset)));
    }
    Ok(Json(explanation))
}

/// Adds the channel of each emergency that carried voice at `time`, or does now, if both `users` are
/// members or one is its sender. Its members are those of the press and of `snapshot`, because a
/// recipient keeps an emergency.
fn add_alert_channels(
    state: &NodeState,
    snapshot: &Snapshot,
    time: Option<Timestamp>,
    users: [UserId; 2],
) -> Snapshot {
    let users = users.map(|user| snapshot.get_acting_user(user));
    let since = time.unwrap_or_else(|| state.clock.get_time()) - VOICE_RETENTION;
    let (mut audiences, mut initial) = (BTreeMap::<_, BTreeSet<_>>::new(), None::<Snapshot>);
    for record in crate::alerts::collect_records(state, Some(since)) {
        let elapsed = record.raised_at_ms..time.map_or(i64::MAX, |time| time.as_millisecond());
        // After the restore of another cluster's backup, the sender's id denotes another user.
        if elapsed.end < elapsed.start || state.iter_displacement_times(&elapsed).next().is_some() {
            continue;
        }
        let sender = UserId(record.alert.id.user);
        let sessions = state.soft.iter_sessions(sender).filter(|_| time.is_none());
        let sites: BTreeSet<SiteId> =
            record.alert.iter_sites().chain(sessions.map(|session| session.site)).collect();
        let revision = find_dated_revision(state, record.raised_at_ms)
            .filter(|revision| *revision < snapshot.revision);
        if revision != initial.as_ref().map(|initial| initial.revision) {
            initial = revision.and_then(|past| state.snapshot_cache.rebuild_snapshot(state, past));
        }
        let timeout = snapshot.topology.get_escalation_timeout(SiteId(record.alert.site));
        let is_escalated = state.build_current_alert(record).is_escalated
            && elapsed.end >= elapsed.start + timeout.as_millis() as i64;
        let is_recipient = |routes: &Snapshot, user: &User| {
            user.dispatcher
                && (is_escalated
                    || sites.iter().any(|site| routes.is_dispatcher_alerted(user, sender, *site)))
                || routes.collect_crew(sender).contains(&user.id)
        };
        audiences.entry(sender).or_default().extend(users.into_iter().filter(|id| {
            [sender, snapshot.get_acting_user(sender)].contains(id)
                || initial.iter().chain([snapshot]).any(|routes| {
                    routes.users.get(id).is_some_and(|user| is_recipient(routes, user))
                })
        }));
    }
    let mut extended = snapshot.clone();
    for (sender, members) in audiences {
        let has_sender = users.contains(&snapshot.get_acting_user(sender));
        if has_sender || users.iter().all(|user| members.contains(user)) {
            let channel = snapshot.build_alert_channel(sender, &members);
            for id in &channel.listeners {
                Arc::make_mut(&mut extended.users[id]).channels.push(channel.id);
            }
            extended.channels.insert(channel.id, channel.into());
        }
    }
    extended
}

/// Also returns the talker and the listener, if `snapshot` has them.
fn build_explanation(
    server: &crate::Server,
    state: &NodeState,
    snapshot: &Snapshot,
    query: &ExplainQuery,
) -> HttpResult<(Explanation, [Option<UserId>; 2])> {
    let version = snapshot.revision.version;
    let reader = AuditReader::new(state, &server.audit_cache);
    let find_history = |name: &str| {
        find_user_history(reader.get_histories(), snapshot, name)
            .ok_or_else(|| super::directory::reject_user_name(snapshot, name))
    };
    let subjects = [find_history(&query.talker)?, find_history(&query.listener)?];
    let users = subjects
        .each_ref()
        .map(|subject| snapshot.find_user(subject.get_name_at(snapshot.revision)?));
    let RouteExplanation { channels, mut reasons } = match users {
        [Some(talker), Some(listener)] => {
            let routes = add_alert_channels(state, snapshot, query.at, [talker.id, listener.id]);
            explain_route(&routes, &routes.users[&talker.id], &routes.users[&listener.id])
        }
        _ => {
            let ExplainQuery { talker, listener, .. } = query;
            let conclusion = format!("At version {version}, {talker} is not routed to {listener}.");
            RouteExplanation { channels: Vec::new(), reasons: vec![conclusion] }
        }
    };
    for ((name, subject), user) in
        [&query.talker, &query.listener].into_iter().zip(&subjects).zip(users)
    {
        reasons.extend(
            match (user, subject.removed_at.filter(|revision| *revision <= snapshot.revision)) {
                (Some(user), _)
                    if subject.aliases.len() == 1 || snapshot.find_user(name) == Some(user) =>
                {
                    None
                }
                (Some(user), _) => {
                    Some(format!("At version {version}, {name} is named {}.", user.name))
                }
                (None, Some(revision)) => {
                    Some(format!("{name} was removed at version {}.", revision.version))
                }
                (None, None) => Some(format!("{name} was added later.")),
            },
        );
    }
    let filter = AuditFilter::from_histories(&subjects);
    // The audit log shows whole seconds, so the list includes the rest of the second of `at`.
    let second_end_ms = query.at.map_or(i64::MIN, |time| (time.as_second() + 1) * 1000);
    let later =
        iter_transitions(state, snapshot.revision).take_while(|next| next.time_ms < second_end_ms);
    let last_revision = later.last().map_or(snapshot.revision, |last| last.revision);
    let own_channels = users.iter().flatten().flat_map(|user| snapshot.iter_user_channels(user));
    let own_channels = Vec::from_iter(own_channels);
    let patch_topics = Vec::from_iter(own_channels.iter().map(|channel| {
        Topic::Patch(NameKey::new(EntityKind::Channel, &channel.name)).compute_hash()
    }));
    let topics = state.topic_index.load_segments(state);
    let may_match = filter.build_segment_filter(&reader, &topics);
    let records = state.audit.iter_selected(|segment| {
        segment.get_base_revision() < last_revision
            && (may_match(segment) || topics.has_any_topic(segment, &patch_topics))
    });
    let records = records.rev().filter(|record| record.get_revision() <= last_revision);
    let is_own_channel = |name: &String| {
        snapshot.find_channel(name).is_some_and(|channel| {
            users.iter().flatten().any(|user| user.channels.contains(&channel.id))
        })
    };
    let changes = records.filter_map(|record| {
        filter.describe_matches(&reader, &record, usize::MAX).or_else(|| {
            let patches =
                reader.describe_record(&record, usize::MAX, |operation| match operation {
                    Operation::AddPatch(patch) => patch.channels.iter().any(is_own_channel),
                    Operation::RemovePatch(patch) => is_own_channel(&patch.channel),
                    _ => false,
                });
            patches.filter(|described| described.operation_count > 0)
        })
    });
    let (changes, has_omitted_changes) =
        select_changes(changes, own_channels.iter().map(|channel| &*channel.name));
    for change in changes.iter().filter(|_| channels.is_empty()) {
        reasons.extend(change.operations.iter().filter_map(|operation| {
            let Operation::RemoveChannel(removal) = operation else { return None };
            let (actor, version) = (&change.actor, change.version);
            Some(format!(
                "Channel {} was removed by {actor} at version {version}.",
                removal.channel
            ))
        }));
    }
    let own_record = state.audit.iter_from(snapshot.revision).next();
    let is_undated = own_record.is_some_and(|record| find_record_time_ms(state, &record).is_none())
        || has_undated_end(state, snapshot.revision);
    match query.at {
        Some(_) if is_undated => {
            reasons.push("A recovery or a restore lost the times of nearby changes, so another version may have held then.".into());
        }
        Some(_) => {}
        None => {
            reasons.extend(users.iter().flatten().filter_map(|user| describe_link(state, user)))
        }
    }
    let explanation = Explanation {
        version,
        routed: !channels.is_empty(),
        channels,
        reasons,
        changes,
        has_omitted_changes,
    };
    Ok((explanation, users.map(|user| user.map(|user| user.id))))
}

fn find_snapshot_at(state: &NodeState, time: Timestamp, now: Timestamp) -> HttpResult<Snapshot> {
    if time > now + std::time::Duration::from_mins(1) {
        return Err(HttpError::invalid(format!("at must not be in the future, got {time}")));
    }
    let time_ms = time.as_millisecond();
    let dated = find_dated_revision(state, time_ms);
    let recovered = iter_transitions(state, dated.unwrap_or_default())
        .take_while(|next| next.time_ms <= time_ms);
    (recovered.last().map(|last| last.revision).or(dated))
        .map(|revision| state.audit.find_committed_revision(revision, time_ms))
        .and_then(|revision| state.snapshot_cache.rebuild_snapshot(state, revision))
        .ok_or_else(|| {
            HttpError::invalid(format!("the audit log has no change at or before {time}"))
        })
}

fn describe_link(state: &NodeState, user: &User) -> Option<String> {
    if !state.soft.is_online(user.id) {
        let mut sessions = user.device.iter().flat_map(|device| state.soft.iter_sessions(*device));
        if sessions.any(|session| session.is_locked) {
            return Some(format!("{}'s pooled device is locked.", user.name));
        }
        return (!user.headsets.is_empty() || user.device.is_some())
            .then(|| format!("No relay hears {}'s headset.", user.name));
    }
    for faults in state.soft.iter_sessions(user.id).map(|session| session.device_faults) {
        let devices =
            [(faults.is_microphone_lost, "microphone"), (faults.is_earpiece_lost, "earpiece")];
        let lost: Vec<_> =
            devices.iter().filter_map(|(is_lost, name)| is_lost.then_some(*name)).collect();
        if !lost.is_empty() {
            return Some(format!("{}'s headset has lost its {}.", user.name, lost.join(" and ")));
        }
    }
    state.soft.has_poor_link(user.id).then(|| format!("{} has a poor link.", user.name))
}
