//! Timelines, playback and export.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use jiff::tz::Offset;
use quayvox_api::types::{ErrorCode, RecordingRightRequest, Timeline, TimelineQuery};
use quayvox_control::{AccessRole, Command, RecordingRight};
use quayvox_evidence::Interval;
use quayvox_protocol::confinement::confine_panic;
use quayvox_routing::{Role, Topology};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::block_in_place;

use super::person_timeline::read_person_timeline;
use super::prelude::*;
use super::to_timestamp;
use crate::recordings::archive::{write_archive, write_mix};
use crate::recordings::channel_selector::{ChannelSelector, select_dated_id};
use crate::recordings::narrator::{collect_incomplete_sites, parse_utc_offset};
use crate::recordings::route_history::{RouteHistory, drop_foreign_records, find_displaced_state};
use crate::recordings::timeline::{Incident, build_query, join_timelines};
use crate::route_archive::add_archived_routes;

const MAX_DURATION_HOURS: i64 = 2;
/// Speech is at the recorders this long after its capture.
const ARRIVAL_DELAY_MS: i64 = 900;
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
const WAV_CONTENT_TYPE: &str = "audio/wav";
const CHUNK_SIZE: usize = 256 << 10;
/// Bounds the memory and the CPU time that recordings take from a control node.
static REQUEST_SLOTS: Semaphore = Semaphore::const_new(4);
/// A download keeps its slot for as long as its client reads, so timelines have their own.
static EXPORT_SLOTS: Semaphore = Semaphore::const_new(MAX_EXPORT_COUNT);
const MAX_EXPORT_COUNT: usize = 4;
const EXPORT_SLOT_TIMEOUT: Duration = Duration::from_secs(5);

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_timeline))
        .routes(routes!(export_audio))
        .routes(routes!(export_incident))
        .routes(routes!(set_recording_right))
}

/// List a channel's or a person's bursts, receipts, holes, route changes and alarms
#[utoipa::path(get, path = "/v1/timeline", params(TimelineQuery),
    responses((status = OK, body = Timeline)))]
async fn get_timeline(caller: Caller, Query(query): Query<TimelineQuery>) -> HttpResult<Response> {
    let _slot = REQUEST_SLOTS.acquire().await;
    if let Some(name) = &query.user {
        return Ok(Json(read_person_timeline(&caller, name, &query).await?).into_response());
    }
    let incidents = fetch_incidents(&caller, &query, false).await?;
    Ok(block_in_place(|| Json(join_timelines(&incidents, query.holes_only).0).into_response()))
}

/// Export a channel's mix as 48 kHz mono s16le, with a labelled region for each hole
///
/// It needs the right to play recordings, and is added to the administration log.
#[utoipa::path(get, path = "/v1/recording.wav", params(TimelineQuery),
    responses((status = OK, content_type = "audio/wav", body = String)))]
async fn export_audio(caller: Caller, Query(query): Query<TimelineQuery>) -> HttpResult<Response> {
    export_file(&caller, &query, WAV_CONTENT_TYPE, write_mix).await
}

/// Export a channel's timeline, its mix and each burst
///
/// It needs the right to play recordings, and is added to the administration log.
#[utoipa::path(get, path = "/v1/recording.zip", params(TimelineQuery),
    responses((status = OK, content_type = "application/zip", body = String)))]
async fn export_incident(
    caller: Caller,
    Query(query): Query<TimelineQuery>,
) -> HttpResult<Response> {
    export_file(&caller, &query, "application/zip", write_archive).await
}

/// Grant or revoke the right to play and export recordings; an admin always has it
#[utoipa::path(post, path = "/v1/recording-rights", request_body = RecordingRightRequest,
    responses((status = OK, body = RecordingRightRequest)))]
async fn set_recording_right(
    caller: Admin,
    Json(request): Json<RecordingRightRequest>,
) -> JsonResult<RecordingRightRequest> {
    let state = caller.read_state().await?;
    let actor = super::access::resolve_account_name(&state, &request.name);
    if !request.granted
        && matches!(state.principals.find_rights(&actor), Some((AccessRole::Admin, _)))
    {
        return Err(HttpError::invalid(format!(
            "{actor:?} is an admin, who always has this right"
        )));
    }
    // The log entry repeats this check for an account, except during an upgrade.
    if let Some(version) = request.base_version
        && !state.has_key(&caller.actor, &request.key)
        && super::access::find_principal(&state, &actor)
            .is_some_and(|found| found.version != version)
    {
        let message = format!("{actor:?} was changed after you read it; review it first");
        return Err(super::changes::reject_as_conflict(message));
    }
    let right =
        RecordingRight { actor, is_granted: request.granted, base_version: request.base_version };
    caller.submit_command(&request.key, Command::SetRecordingRight(right)).await?;
    Ok(Json(request))
}

pub(super) fn parse_interval(query: &TimelineQuery, now_ms: i64) -> HttpResult<Interval> {
    let TimelineQuery { from, until, .. } = query;
    let interval = from.as_millisecond()..until.as_millisecond().min(now_ms);
    let requirement = if interval.start >= now_ms {
        "from must be in the past".into()
    } else if interval.is_empty() {
        "until must be after from".into()
    } else if interval.end - interval.start > MAX_DURATION_HOURS * 3_600_000 {
        format!("until must be at most {MAX_DURATION_HOURS} hours after from")
    } else {
        return Ok(interval);
    };
    Err(HttpError::invalid(format!("{requirement}, got from {from} and until {until}")))
}

/// Returns the present state, with an audit log that reaches back to `interval` if the node has one.
pub(super) async fn read_state_with_routes(
    caller: &Caller,
    interval: &Interval,
) -> HttpResult<Arc<NodeState>> {
    let state = caller.read_state().await?;
    block_in_place(|| add_archived_routes(&caller.server.data_directory, state, interval))
        .map_err(|error| HttpError::new(ErrorCode::Refused, format!("{error:#}")))
}

/// A part of a query's interval, with the state whose audit log has it.
pub(super) type HistoryPart = (Arc<NodeState>, RouteHistory, Interval);

/// Splits `interval` at each restore that replaced an audit log which has the selected channel.
fn split_history(
    present: &Arc<NodeState>,
    selector: &ChannelSelector,
    interval: &Interval,
) -> Vec<HistoryPart> {
    let read_history = |state: Arc<NodeState>, part: Interval| {
        let history = RouteHistory::from_selector(&state, selector, &part);
        (state, history, part)
    };
    let (mut parts, mut start_ms) = (Vec::new(), interval.start);
    for end_ms in present.iter_displacement_times(interval).chain([interval.end]) {
        let displaced = find_displaced_state(present, end_ms)
            .map(|state| read_history(state, start_ms..end_ms))
            .filter(|(_, history, _)| history.iter_channels().next().is_some());
        if let Some(part) = displaced {
            parts.push(part);
            start_ms = end_ms;
        }
    }
    if start_ms < interval.end {
        parts.push(read_history(present.clone(), start_ms..interval.end));
    }
    parts
}

pub(super) fn authorize_history(
    caller: &Caller,
    selector: &ChannelSelector,
    (state, history, _): &HistoryPart,
) -> HttpResult<()> {
    let restores = state.iter_restores().map(|(revision, _)| revision);
    let foreign = restores.filter(|revision| state.is_foreign_restore(*revision)).last();
    let past = history.iter_epochs().map(|epoch| (&epoch.snapshot, epoch.channel.as_ref()));
    let present = match selector {
        ChannelSelector::Name(name) => state.snapshot.find_channel(name),
        ChannelSelector::Ids(ids) => {
            let (revision, id) = select_dated_id(ids, state.snapshot.revision);
            state.snapshot.channels.get(&id).filter(|_| Some(revision) >= foreign)
        }
    };
    for (snapshot, channel) in past.chain([(&state.snapshot, present)]) {
        let Some(channel) = channel else { continue };
        // The audit log of another cluster's backup has that cluster's site ids.
        let site = channel.site.and_then(|id| match Some(snapshot.revision) < foreign {
            true => {
                Some(state.get_topology().find_site(&snapshot.topology.sites.get(&id)?.name)?.id)
            }
            false => Some(id),
        });
        if caller.get_site_limit().check_site("channel", &channel.name, site).is_err() {
            let message =
                format!("channel {:?} is outside the sites of {:?}", channel.name, caller.actor);
            return Err(HttpError::new(ErrorCode::Forbidden, message));
        }
    }
    Ok(())
}

/// Returns at least one incident: one for each audit log in the interval.
async fn fetch_incidents(
    caller: &Caller,
    query: &TimelineQuery,
    includes_audio: bool,
) -> HttpResult<Vec<Incident>> {
    if query.user.is_some() {
        return Err(HttpError::invalid("user selects only a timeline; export one of its channels"));
    }
    let now_ms = caller.server.control.get_time().as_millisecond();
    let (interval, utc_offset) =
        (parse_interval(query, now_ms)?, parse_utc_offset(query.utc_offset_s)?);
    let present = read_state_with_routes(caller, &interval).await?;
    let selector = ChannelSelector::from_query(query)?;
    let parts = block_in_place(|| split_history(&present, &selector, &interval));
    if parts.iter().all(|(_, history, _)| history.iter_channels().next().is_none()) {
        return Err(HttpError::new(
            ErrorCode::NotFound,
            format!(
                "the audit log has no channel {:?} in that interval",
                query.channel_id.as_ref().unwrap_or(&query.channel)
            ),
        ));
    }
    parts.iter().try_for_each(|part| authorize_history(caller, &selector, part))?;
    let topology = &present.snapshot.topology;
    if topology.iter_nodes(Role::Recorder).next().is_none() {
        let message = "the cluster has no recorder; add one with `ctl node add --role recorder`";
        return Err(HttpError::invalid(message));
    }
    wait_for_arrival(caller, &interval).await;
    let mut incidents = Vec::new();
    for part in parts {
        incidents.push(fetch_incident(caller, topology, part, utc_offset, includes_audio).await?);
    }
    Ok(incidents)
}

/// Waits until the recorders have the speech of `interval`.
pub(super) async fn wait_for_arrival(caller: &Caller, interval: &Interval) {
    let now_ms = caller.server.control.get_time().as_millisecond();
    let delay_ms = (interval.end + ARRIVAL_DELAY_MS - now_ms).clamp(0, ARRIVAL_DELAY_MS);
    tokio::time::sleep(Duration::from_millis(delay_ms as u64)).await;
}

pub(super) async fn fetch_incident(
    caller: &Caller,
    topology: &Topology,
    (state, mut history, interval): HistoryPart,
    utc_offset: Offset,
    includes_audio: bool,
) -> HttpResult<Incident> {
    let fetch_answers = async |history: &mut RouteHistory| {
        let mut selection = build_query(history, &interval);
        selection.includes_payloads = includes_audio;
        let mut answers =
            caller.server.recorders.collect_answers(topology, selection, QUERY_TIMEOUT).await?;
        drop_foreign_records(&state, &interval, &mut answers);
        block_in_place(|| history.update_relay_epochs(&state, &answers.evidence.coverage));
        HttpResult::Ok(answers)
    };
    let logged_selection = build_query(&history, &interval);
    let mut answers = fetch_answers(&mut history).await?;
    // The earlier routes of a relay can have other members and patches.
    if build_query(&history, &interval) != logged_selection {
        answers = fetch_answers(&mut history).await?;
    }
    if answers.answer_count == 0 {
        let message = format!("no recorder answers. {}", answers.warnings.join(" "));
        return Err(HttpError::new(ErrorCode::Refused, message));
    }
    // A timeline needs far less time, so it would not list the holes of such an export.
    let past_topology = &history.find_epoch(interval.start).snapshot.topology;
    if includes_audio
        && answers.has_interrupted_query
        && !collect_incomplete_sites(&state, past_topology, &answers.evidence, &interval).is_empty()
    {
        let message = format!(
            "the audio was not read whole; try again, or shorten the interval. {}",
            answers.warnings.join(" ")
        );
        return Err(HttpError::new(ErrorCode::Refused, message));
    }
    Ok(Incident { state, history, answers, interval, utc_offset })
}

/// Sends no audio unless the administration log has committed the access.
async fn export_file(
    caller: &Caller,
    query: &TimelineQuery,
    content_type: &'static str,
    write_file: fn(&mut BufWriter<BodyWriter>, &[Incident]) -> io::Result<()>,
) -> HttpResult<Response> {
    if !caller.permissions.can_play_recordings && caller.require_role(AccessRole::Admin).is_err() {
        let message =
            format!("{:?} needs the right to play recordings; ask an admin", caller.actor);
        return Err(HttpError::new(ErrorCode::Forbidden, message));
    }
    if !quayvox_evidence::HAS_DECODER {
        return Err(HttpError::invalid("this control node was built without the feature `sound`"));
    }
    let slot = tokio::time::timeout(EXPORT_SLOT_TIMEOUT, EXPORT_SLOTS.acquire()).await.map_err(|_| {
let message = format!("this control node is already sending {MAX_EXPORT_COUNT} recordings; try again later");
HttpError::new(ErrorCode::Refused, message)
})?;
    let incidents = fetch_incidents(caller, query, true).await?;
    let histories = incidents.iter().map(|incident| &incident.history);
    let may_have_audio = histories.clone().any(|history| {
        history.is_incomplete || history.iter_channels().any(|channel| channel.recorded)
    }) || block_in_place(|| {
        let mut bursts = incidents.iter().flat_map(Incident::collect_bursts);
        bursts.any(|burst| burst.has_audio)
    });
    let name =
        histories.flat_map(RouteHistory::iter_channels).last().map_or("", |channel| &channel.name);
    if content_type == WAV_CONTENT_TYPE && !may_have_audio {
        return Err(HttpError::invalid(format!(
            "channel {name:?} was not recorded in that interval"
        )));
    }
    let verb = if query.playback { "play" } else { "export" };
    let [from, until] = [incidents[0].interval.start, incidents[incidents.len() - 1].interval.end]
        .map(to_timestamp);
    let summary = format!("{verb} the recording of channel {name:?} from {from} until {until}");
    caller
        .submit_command(&quayvox_api::generate_key(), Command::LogAdministration(summary))
        .await?;

    let (sender, mut receiver) = mpsc::channel(4);
    let write_body = move || {
        quayvox_node::process::lower_thread_priority();
        let mut output = BufWriter::with_capacity(CHUNK_SIZE, BodyWriter(sender.clone()));
        let result =
            confine_panic(|| write_file(&mut output, &incidents).and_then(|()| output.flush()));
        if let Err(error) = result.unwrap_or(Err(io::ErrorKind::InvalidData.into())) {
            // This resets the response, unless the client has disconnected.
            let _ = sender.blocking_send(Err(error));
        }
        drop(slot);
    };
    (std::thread::Builder::new().name("export".into()).spawn(write_body))
        .map_err(|error| HttpError::new(ErrorCode::Refused, error))?;
    let body = Body::from_stream(futures_util::stream::poll_fn(move |context| {
        receiver.poll_recv(context)
    }));
    Ok(([(CONTENT_TYPE, content_type)], body).into_response())
}

struct BodyWriter(mpsc::Sender<io::Result<Vec<u8>>>);

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(bytes.into())).or(Err(io::ErrorKind::BrokenPipe))?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
