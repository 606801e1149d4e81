//! Plays an audio file to a channel.

use std::time::Duration;

use bytes::Bytes;
use quayvox_api::types::{Announcement, AnnouncementQuery, ApiError, ErrorCode};
use quayvox_audio_file::{TranscodeError, transcode_file};
use quayvox_control::ChangeCommand;
use quayvox_routing::operation::{AddExternalUser, AddHeadset};
use quayvox_routing::*;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::block_in_place;

use super::file_request::build_file_id;
use super::prelude::*;
use crate::announcements::{FRAME_DURATION, Talker, run_announcement};
use crate::http::Body;

/// A headset ends a burst of 60 s, as that of a stuck button.
const MAX_DURATION: Duration = Duration::from_secs(55);
const BITS_PER_SECOND: u32 = 24_000;
/// The talker expires this long after the file's end, in case its control node has crashed.
const EXPIRY_MARGIN: Duration = Duration::from_secs(20);
/// How long a node watches for a change whose outcome is unknown.
const LATE_COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_COUNT: usize = 64;

static PLAYERS: Semaphore = Semaphore::const_new(MAX_CONCURRENT_COUNT);

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(announce_file))
}

/// Play an audio file of up to 55 s to a channel, once
///
/// It answers when the speech starts. A repeated `key` plays nothing.
#[utoipa::path(post, path = "/v1/announcements", params(AnnouncementQuery),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, body = Announcement)))]
async fn announce_file(
    caller: Dispatcher,
    Query(query): Query<AnnouncementQuery>,
    Body(file): Body,
) -> JsonResult<Announcement> {
    let (reply, result) = oneshot::channel();
    // It must outlast the request.
    tokio::spawn(async move {
        let mut reply = Some(reply);
        let mut send_reply = |result| drop(reply.take().map(|reply| reply.send(result)));
        if let Err(error) = play_file(&caller, query, file, &mut send_reply).await {
            send_reply(Err(error));
        }
    });
    result
        .await
        .map_err(|_| HttpError::new(ErrorCode::Unknown, "the node is shutting down"))?
        .map(Json)
}

/// Returns the change that adds the talker.
fn build_change(
    state: &NodeState,
    channel: &Channel,
    (name, headset): (&str, HeadsetId),
    duration: Duration,
) -> Change {
    let user = AddExternalUser {
        name: name.into(),
        site: channel.site.map(|site| state.get_site_name(site)),
        profile: Profile::Announcement.into(),
        expires_at_ms: Some((state.clock.get_time() + duration + EXPIRY_MARGIN).as_millisecond()),
    };
    let headset = AddHeadset { user: name.into(), headset: headset.0 };
    Change::from_iter([
        user.into(),
        headset.into(),
        Operation::join_channel(name, &channel.name, false),
    ])
}

fn require_available(snapshot: &Snapshot, channel: &Channel) -> HttpResult<()> {
    let patched = channel.patches.iter().map(|link| &*snapshot.channels[&link.channel]);
    let channels = Vec::from_iter([channel].into_iter().chain(patched));
    if let Some(lift) = channels.iter().find(|channel| channel.safety_critical) {
        return Err(HttpError::invalid(format!(
            "an announcement cannot play on safety-critical channel {:?}, where it could mask a \
             signal; use a priority channel",
            lift.name
        )));
    }
    let is_playing = |user: &&std::sync::Arc<User>| {
        user.profile == Profile::Announcement
            && channels.iter().any(|channel| channel.listeners.contains(&user.id))
    };
    snapshot.iter_external_users().find(is_playing).map_or(Ok(()), |user| {
        let message =
            format!("{:?} is still playing on {:?}; try again after it", user.name, channel.name);
        Err(HttpError::new(ErrorCode::Conflict, message))
    })
}

/// Calls `send_reply` unless it fails before the talker exists.
async fn play_file(
    caller: &Dispatcher,
    AnnouncementQuery { key, channel, name }: AnnouncementQuery,
    file: Bytes,
    send_reply: &mut impl FnMut(HttpResult<Announcement>),
) -> HttpResult<()> {
    let _permit = PLAYERS.try_acquire().map_err(|_| {
        let message = format!("this node already plays {MAX_CONCURRENT_COUNT} announcements");
        HttpError::new(ErrorCode::Refused, message)
    })?;
    let file_id = build_file_id(&file, None);
    let frames = block_in_place(|| transcode_file(file, MAX_DURATION, BITS_PER_SECOND));
    let frames = frames.map_err(|error| match error {
        TranscodeError::TooLarge(_) => HttpError::new(ErrorCode::TooLarge, error),
        _ => HttpError::invalid(error),
    })?;
    let (state, duration) = (caller.read_state().await?, FRAME_DURATION * frames.len() as u32);
    let reference =
        NameResolver::new(&state.snapshot).resolve_reference(EntityKind::Channel, &channel);
    let channel = state.snapshot.find_channel(&reference);
    let channel = channel.ok_or_else(|| HttpError::not_found("channel", &reference))?.clone();
    let default_name =
        || format!("Announcement to {}", channel.name).chars().take(MAX_NAME_LENGTH).collect();
    let name: String = name.unwrap_or_else(default_name);
    if !state.has_key(&caller.actor, &key) {
        require_available(&state.snapshot, &channel)?;
    }
    // Each attempt draws its own id, so only the one whose change has applied finds its talker.
    let headset = HeadsetId(rand::random());
    let change = build_change(&state, &channel, (&name, headset), duration);
    drop(state);
    let intent = Some(format!("announce {file_id} to {} as {name}", channel.id));
    let result =
        caller.submit_command(&key, ChangeCommand { intent, ..ChangeCommand::new(&change) }).await;
    let find_talker = |state: &NodeState| {
        let mut users = state.snapshot.iter_external_users();
        users
            .find(|user| user.profile == Profile::Announcement && user.headsets == [headset])
            .cloned()
    };
    if result.as_ref().is_err_and(|error| error.0.code == ErrorCode::Unknown) {
        let commit = caller.server.control.wait_until(|state| find_talker(state).is_some());
        let _ = tokio::time::timeout(LATE_COMMIT_TIMEOUT, commit).await;
    }
    let talker = find_talker(&caller.get_state());
    let announcement = Announcement {
        channel: channel.name.to_string(),
        talker: talker.as_ref().map_or(name, |user| user.name.to_string()),
        duration_ms: duration.as_millis() as u64,
        repeated: talker.is_none(),
    };
    let Some(user) = talker else { return result.map(|_| send_reply(Ok(announcement))) };
    let talker = block_in_place(|| Talker::new(&caller.server, &user, channel.id))?;
    let description = format!(
        "file {file_id} of {:.1} s to {:?} as {:?}",
        duration.as_secs_f32(),
        channel.name,
        user.name
    );
    let (start, started) = oneshot::channel();
    let run =
        run_announcement(&caller.server, &caller.actor, (talker, frames), &description, start);
    tokio::join!(run, async {
        let Ok(result) = started.await else { return };
        send_reply(result.map(|()| announcement).map_err(|error| {
            let message = format!("nothing was played: {error:#}; try again with a new key");
            HttpError(ApiError { code: ErrorCode::Conflict, message, committed: true })
        }));
    });
    Ok(())
}
