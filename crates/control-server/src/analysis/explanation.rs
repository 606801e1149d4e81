//! Why one user hears another at a version.

use quayvox_routing::{Route, Snapshot, User, UserKind, Verdict};

pub struct RouteExplanation {
    /// The names of the channels whose gate passes the talker to the listener.
    pub channels: Vec<String>,
    /// Sentences, the conclusion first.
    pub reasons: Vec<String>,
}

/// Runs the gate on each channel and the call of `talker`.
pub fn explain_route(snapshot: &Snapshot, talker: &User, listener: &User) -> RouteExplanation {
    let (talker_name, listener_name) = (&talker.name, &listener.name);
    let subjects = [talker, listener];
    let [talker, listener] =
        subjects.map(|user| &*snapshot.users[&snapshot.get_acting_user(user.id)]);
    let version = snapshot.revision.version;
    let (mut channels, mut reasons) = (Vec::new(), Vec::new());
    let ringing_call = talker.call.filter(|id| {
        snapshot.channels[id].call.is_some_and(|call| call.callee == talker.id && !call.is_answered)
    });
    let shared_channels: Vec<_> = talker
        .iter_memberships()
        .filter(|id| Some(*id) != ringing_call)
        .map(|id| &snapshot.channels[&id])
        .filter(|channel| snapshot.iter_audience(channel).any(|id| id == listener.id))
        .collect();
    for channel in &shared_channels {
        let lineage = snapshot.revision.lineage;
        let route = Route { lineage, talker: talker.id, channel: channel.id, grant: version };
        if snapshot.check_gate(&route, listener.id) == Verdict::Pass {
            let (allowed, silenced): (Vec<_>, Vec<_>) = (snapshot.iter_headset_profiles(talker))
                .partition(|profile| snapshot.may_speak_in(*profile, channel.id));
            if !silenced.is_empty() {
                reasons.push(format!(
                    "{talker_name}'s phone may not speak in {}, which is safety-critical or patched to such a channel.",
                    channel.name
                ));
                if allowed.is_empty() {
                    continue;
                }
            }
            channels.push(channel.name.to_string());
            if channel.id.is_alert() {
                reasons.push(format!(
                        "{talker_name} talks in the {} only just after raising it, or after answering it.",
                        channel.name
                    ));
            }
            let mut reached =
                channel.iter_reached_channels(&route).map(|id| &snapshot.channels[&id]);
            let own = reached.find(|other| other.listeners.contains(&listener.id));
            if let Some(own) = own.filter(|own| own.id != channel.id) {
                let (name, own) = (&channel.name, &own.name);
                reasons.push(format!("{name} is patched with {own}, which {listener_name} is in."));
            }
        }
    }
    if talker.id == listener.id {
        reasons.push("Users hear themselves only in a radio check.".into());
    } else if shared_channels.is_empty() {
        let [talker, listener] = [talker, listener].map(|user| describe_channels(snapshot, user));
        reasons.push(format!("They share no channel: {talker}; {listener}."));
    } else if shared_channels.iter().all(|channel| channel.get_speak_right(talker.id).is_none()) {
        let shared = shared_channels.iter().map(|channel| &*channel.name);
        let shared = Vec::from_iter(shared).join(", ");
        let own = snapshot.iter_user_channels(talker);
        let own = own.filter(|channel| channel.speakers.contains_key(&talker.id));
        let own = Vec::from_iter(own.map(|channel| &*channel.name)).join(", ");
        // Everyone listens in an evacuation channel, so that is the cause only if there is no other.
        reasons.push(match own.is_empty() {
            true => format!("{talker_name} may only listen in {shared}."),
            false => format!("{talker_name} talks in {own}, which {listener_name} does not hear."),
        });
        let [talker, listener] = [talker, listener].map(|user| describe_channels(snapshot, user));
        reasons.push(format!("They share no other channel than {shared}: {talker}; {listener}."));
    }
    if ringing_call.is_some() {
        reasons.push(format!(
            "{talker_name} has a ringing call, and talks in it only after answering."
        ));
    } else if talker.call.is_some() && talker.call != listener.call {
        reasons.push(format!("{talker_name} is in a call, which {listener_name} does not hear."));
    }
    if talker.muted {
        reasons.push(format!("{talker_name} is muted."));
    }
    for user in subjects {
        let (name, get_name) = (&user.name, |id| &snapshot.users[&id].name);
        reasons.push(match (user.holder, user.device) {
            (Some(holder), _) => {
                format!("{name} is a pooled device, and has the routes of {}.", get_name(holder))
            }
            (_, Some(device)) => format!("{name} is signed in on {}.", get_name(device)),
            _ if user.kind == UserKind::Device => {
                format!("{name} is a pooled device with no holder.")
            }
            _ if user.headsets.is_empty() && user.badge_serial > 0 => {
                format!("{name} is not signed in on any device.")
            }
            _ if user.headsets.is_empty() => format!("{name} has no enrolled headset."),
            _ => continue,
        });
    }
    let conclusion = match channels.is_empty() {
        true => format!("is not routed to {listener_name}"),
        false => format!("is routed to {listener_name} in {}", channels.join(", ")),
    };
    reasons.insert(0, format!("At version {version}, {talker_name} {conclusion}."));
    RouteExplanation { channels, reasons }
}

fn describe_channels(snapshot: &Snapshot, user: &User) -> String {
    let names: Vec<_> = snapshot.iter_user_channels(user).map(|channel| &*channel.name).collect();
    let names = if names.is_empty() { "no channel".into() } else { names.join(", ") };
    format!("{} is in {names}", user.name)
}
