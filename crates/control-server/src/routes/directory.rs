//! Reads of users, channels and the whole snapshot.

use quayvox_api::types::*;
use quayvox_routing::{
    Channel, EntityKind, NameResolver, OperationError, SiteId, Snapshot, User, UserKind,
};
use tokio::task::block_in_place;

use super::build_text_filter;
use super::prelude::*;

pub fn build_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_users))
        .routes(routes!(get_user))
        .routes(routes!(list_channels))
        .routes(routes!(get_channel))
        .routes(routes!(list_patches))
        .routes(routes!(list_sites))
        .routes(routes!(get_snapshot))
}

/// List users
#[utoipa::path(get, path = "/v1/users", params(UserListQuery),
    responses((status = OK, body = Vec<UserDetails>)))]
async fn list_users(caller: Caller, Query(query): Query<UserListQuery>) -> HttpResult<Response> {
    let UserListQuery { search, site, online, stale } = query;
    let state = caller.read_state_allowing_stale(stale).await?;
    let is_match = build_filter(&state.snapshot, &ListQuery { search, site, stale })?;
    let users = state.snapshot.iter_routed_users().filter(|user| {
        (!online || state.soft.is_online(user.id))
            && !state.soft.is_unlisted(user)
            && user.number.iter().chain([&user.name]).any(|text| is_match(text, user.site))
    });
    Ok(block_in_place(|| {
        Json(users.map(|user| describe_user(&state, user)).collect::<Vec<_>>()).into_response()
    }))
}

/// Get a user
#[utoipa::path(get, path = "/v1/user", params(NameQuery),
    responses((status = OK, body = UserDetails)))]
async fn get_user(caller: Caller, Query(query): Query<NameQuery>) -> JsonResult<UserDetails> {
    let state = caller.read_state_allowing_stale(query.stale).await?;
    Ok(Json(describe_user(&state, require_user(&state.snapshot, &query.name)?)))
}

/// List channels
#[utoipa::path(get, path = "/v1/channels", params(ListQuery),
    responses((status = OK, body = Vec<ChannelDetails>)))]
async fn list_channels(caller: Caller, Query(query): Query<ListQuery>) -> HttpResult<Response> {
    let state = caller.read_state_allowing_stale(query.stale).await?;
    let is_match = build_filter(&state.snapshot, &query)?;
    let channels = state.snapshot.iter_channels();
    let channels = channels.filter(|channel| is_match(&channel.name, channel.site));
    let details = channels.map(|channel| describe_channel(&state, channel));
    Ok(block_in_place(|| Json(details.collect::<Vec<_>>()).into_response()))
}

/// Get a channel
#[utoipa::path(get, path = "/v1/channel", params(NameQuery),
    responses((status = OK, body = ChannelDetails)))]
async fn get_channel(caller: Caller, Query(query): Query<NameQuery>) -> JsonResult<ChannelDetails> {
    let state = caller.read_state_allowing_stale(query.stale).await?;
    let name = NameResolver::new(&state.snapshot).resolve_name(EntityKind::Channel, &query.name);
    let channel = state.snapshot.find_channel(&name);
    let channel = channel.ok_or_else(|| HttpError::not_found("channel", &query.name))?;
    Ok(Json(describe_channel(&state, channel)))
}

/// List patches
#[utoipa::path(get, path = "/v1/patches", params(ListQuery),
    responses((status = OK, body = Vec<Patch>)))]
async fn list_patches(caller: Caller, Query(query): Query<ListQuery>) -> JsonResult<Vec<Patch>> {
    let state = caller.read_state_allowing_stale(query.stale).await?;
    let is_match = build_filter(&state.snapshot, &query)?;
    let patches = state.snapshot.iter_patches().filter_map(|channels| {
        channels.iter().find(|channel| is_match(&channel.name, channel.site))?;
        Some(Patch { channels: channels.iter().map(|channel| channel.name.to_string()).collect() })
    });
    Ok(Json(patches.collect()))
}

/// List the sites' names
#[utoipa::path(get, path = "/v1/sites", responses((status = OK, body = Vec<String>)))]
async fn list_sites(caller: Caller) -> JsonResult<Vec<String>> {
    let state = caller.read_state().await?;
    Ok(Json(state.snapshot.topology.sites.values().map(|site| site.name.to_string()).collect()))
}

/// Get all routes, in the snapshot's protobuf encoding
#[utoipa::path(get, path = "/v1/snapshot",
    responses((status = OK, content_type = "application/octet-stream")))]
async fn get_snapshot(caller: Caller) -> HttpResult<Vec<u8>> {
    let state = caller.read_state().await?;
    Ok(block_in_place(|| state.snapshot.clone().omit_copy().encode()))
}

pub fn build_filter(
    snapshot: &Snapshot,
    query: &ListQuery,
) -> HttpResult<impl Fn(&str, Option<SiteId>) -> bool + use<>> {
    let required_site = query.site.as_ref().map(|name| require_site(snapshot, name)).transpose()?;
    let has_text = build_text_filter(query.search.as_deref());
    Ok(move |name: &str, site| (required_site.is_none() || site == required_site) && has_text(name))
}

pub fn require_site(snapshot: &Snapshot, name: &str) -> HttpResult<SiteId> {
    let name = &NameResolver::new(snapshot).resolve_name(EntityKind::Site, name);
    Ok(snapshot.topology.find_site(name).ok_or_else(|| HttpError::not_found("site", name))?.id)
}

pub fn require_user<'a>(snapshot: &'a Snapshot, name: &str) -> HttpResult<&'a User> {
    let name = &NameResolver::new(snapshot).resolve_reference(EntityKind::User, name);
    Ok(snapshot.find_user(name).ok_or_else(|| reject_user_name(snapshot, name))?)
}

/// Returns the error for a `name` that denotes no user, or several.
pub fn reject_user_name(snapshot: &Snapshot, name: &str) -> HttpError {
    match snapshot.require_user(&quayvox_routing::normalize_spacing(name)) {
        Err(error @ OperationError::AmbiguousName { .. }) => HttpError::invalid(error),
        _ => HttpError::not_found("user", name),
    }
}

fn describe_user(state: &NodeState, user: &User) -> UserDetails {
    let channels = || state.snapshot.iter_user_channels(user);
    let listen_only = channels().filter(|channel| !channel.speakers.contains_key(&user.id));
    let talk_channel = state.soft.iter_sessions(user.id).find_map(|session| session.talk_channel);
    UserDetails {
        id: user.id,
        name: user.name.to_string(),
        number: user.number.as_deref().map(Into::into),
        has_badge: state.badges.has_badge(user),
        device: user.device.map(|id| state.snapshot.users[&id].name.to_string()),
        call_with: state.snapshot.find_call_partner(user).map(|other| other.name.to_string()),
        browser: user.kind == UserKind::Browser,
        profile: user.profile,
        site: user.site.map(|site| state.get_site_name(site)),
        dispatcher: user.dispatcher,
        muted: user.muted,
        channels: channels().map(|channel| channel.name.to_string()).collect(),
        listen_only_channels: listen_only.map(|channel| channel.name.to_string()).collect(),
        headsets: user.headsets.clone(),
        online: state.soft.is_online(user.id),
        talking_on: talk_channel
            .and_then(|id| state.snapshot.channels.get(&id))
            .map(|channel| channel.name.to_string()),
        poor_link: state.soft.has_poor_link(user.id),
        first_link_lost: state
            .soft
            .iter_sessions(user.id)
            .any(|session| session.link.is_first_lost),
        second_link_lost: state
            .soft
            .iter_sessions(user.id)
            .any(|session| session.link.is_second_lost),
        power_save: state.soft.iter_sessions(user.id).any(|session| session.link.has_power_save),
        microphone_lost: state
            .soft
            .iter_sessions(user.id)
            .any(|session| session.device_faults.is_microphone_lost),
        earpiece_lost: state
            .soft
            .iter_sessions(user.id)
            .any(|session| session.device_faults.is_earpiece_lost),
        changed_at: user.changed_at,
        version: state.snapshot.revision.version,
    }
}

fn describe_channel(state: &NodeState, channel: &Channel) -> ChannelDetails {
    let members = channel.listeners.iter().map(|id| &state.snapshot.users[id]);
    let members = members.filter(|user| !state.soft.is_unlisted(user)).map(|user| Member {
        name: user.name.to_string(),
        listen_only: !channel.speakers.contains_key(&user.id),
        muted: user.muted,
        online: state.soft.is_online(user.id),
    });
    let patched = channel.patches.iter().map(|link| &state.snapshot.channels[&link.channel]);
    ChannelDetails {
        id: channel.id,
        name: channel.name.to_string(),
        site: channel.site.map(|site| state.get_site_name(site)),
        priority: channel.priority,
        safety_critical: channel.safety_critical,
        evacuation: channel.evacuation,
        recorded: channel.recorded,
        allows_pages: channel.allows_pages,
        patched_with: patched.map(|other| other.name.to_string()).collect(),
        members: members.collect(),
        version: state.snapshot.revision.version,
    }
}
