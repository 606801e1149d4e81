//! Guests: visitors with a link for one channel, until a set time.

use quayvox_api::types::*;
use quayvox_control::{AddGuest, ChangeCommand, Command, get_guest_user_name};
use quayvox_routing::operation::RemoveUser;
use quayvox_routing::{Change, EntityKind, NameResolver, Profile, SiteId, User, normalize_name};

use super::changes::submit_change;
use super::credentials::MAX_TOKEN_LIFETIME_S;
use super::directory::build_filter;
use super::pages::PageToken;
use super::prelude::*;
use super::{compute_expiry, to_timestamp};
use crate::secrets::RequestSecret;

pub fn build_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(list_guests, add_guest)).routes(routes!(remove_guest))
}

/// List the guests, the next to expire first
#[utoipa::path(get, path = "/v1/guests", params(ListQuery),
    responses((status = OK, body = Vec<GuestDetails>)))]
async fn list_guests(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> JsonResult<Vec<GuestDetails>> {
    let state = caller.read_state_allowing_stale(query.stale).await?;
    let is_match = build_filter(&state.snapshot, &query)?;
    let time_ms = caller.server.control.get_time().as_millisecond();
    let guests = state.snapshot.iter_external_users().filter(|user| {
        user.profile == Profile::Guest
            && !user.has_access_ended(time_ms, || true)
            && is_match(&user.name, user.site)
    });
    let mut guests = Vec::from_iter(guests.map(|guest| describe_guest(&state, guest)));
    guests.sort_by_key(|guest| guest.expires_at);
    Ok(Json(guests))
}

/// Add a guest to one channel, and get the link for the guest's phone
#[utoipa::path(post, path = "/v1/guests", request_body = GuestRequest,
    responses((status = OK, body = AddedGuest)))]
async fn add_guest(
    caller: Dispatcher,
    Json(request): Json<GuestRequest>,
) -> JsonResult<AddedGuest> {
    let GuestRequest { key, name, channel, lifetime_s, site, listen_only } = request;
    let name = normalize_name(EntityKind::User, name.trim()).map_err(HttpError::invalid)?;
    let expires_at_ms = compute_expiry(&caller.server, lifetime_s, MAX_TOKEN_LIFETIME_S)?;
    let state = caller.read_state().await?;
    let resolver = NameResolver::new(&state.snapshot);
    let channel = resolver.resolve_name(EntityKind::Channel, &channel).into_owned();
    let own_site = match caller.permissions.sites[..] {
        [site] => Some(SiteId(site)),
        _ => None,
    };
    let default_site =
        state.snapshot.find_channel(&channel).and_then(|found| found.site).or(own_site);
    let site = site.filter(|site| !site.is_empty());
    let site = site.map(|site| resolver.resolve_name(EntityKind::Site, &site).into_owned());
    let guest = AddGuest {
        name: resolver.resolve_name(EntityKind::User, &get_guest_user_name(&name)).into_owned(),
        channel,
        site: site.or(default_site.map(|site| state.get_site_name(site))),
        listen_only,
        expires_at_ms,
        ..Default::default()
    };
    let build_command = |secret: RequestSecret| {
        let token = PageToken::derive(&secret);
        let guest = AddGuest { token_hash: token.compute_hash(), ..guest.clone() };
        Ok((Command::AddGuest(guest.into()), token))
    };
    let (revision, token) = caller.submit_derived_command(&key, build_command).await?;
    let state = caller.get_state();
    // A retry gets the stored result, which the caller's present sites may not cover.
    caller.authorize_user(&state.snapshot, &guest.name)?;
    Ok(Json(AddedGuest { link: token.build_link(&state, &key)?, version: revision.version }))
}

/// End a guest's access and link at once
#[utoipa::path(post, path = "/v1/guests/remove", request_body = GuestRemoval,
    responses((status = OK, body = Acknowledgement)))]
async fn remove_guest(
    caller: Dispatcher,
    Json(GuestRemoval { key, name }): Json<GuestRemoval>,
) -> JsonResult<Acknowledgement> {
    let state = caller.read_state().await?;
    let user = get_guest_user_name(&name);
    let resolved = NameResolver::new(&state.snapshot).resolve_name(EntityKind::User, &user);
    let guest = state.snapshot.find_user(&resolved);
    if guest.is_none_or(|guest| guest.profile != Profile::Guest)
        && !state.has_key(&caller.actor, &key)
    {
        return Err(HttpError::not_found("guest", &name));
    }
    let template = ChangeCommand { intent: Some(format!("remove {user}")), ..Default::default() };
    let request =
        ChangeRequest { key, ..ChangeRequest::new(Change::from_iter([RemoveUser { user }])) };
    submit_change(&caller, request, template).await.map(Json)
}

fn describe_guest(state: &NodeState, guest: &User) -> GuestDetails {
    let channel = state.snapshot.iter_user_channels(guest).next();
    GuestDetails {
        name: guest.name.to_string(),
        channel: channel.map(|channel| channel.name.to_string()),
        site: guest.site.map(|site| state.get_site_name(site)),
        expires_at: to_timestamp(guest.expires_at_ms.unwrap_or_default()),
        enrolled: !guest.headsets.is_empty(),
        online: state.soft.is_online(guest.id),
    }
}
