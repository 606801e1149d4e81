//! Why one user hears another at a version.

use quayvox_routing::{Denial, Route, Snapshot, User, Verdict};

pub struct RouteExplanation {
    /// The names of the channels whose gate passes the talker to the listener.
    pub channels: Vec<String>,
    /// Sentences, the conclusion first.
    pub reasons: Vec<String>,
}

/// Runs the gate on each channel of `talker`.
pub fn explain_route(snapshot: &Snapshot, talker: &User, listener: &User) -> RouteExplanation {
    let (talker_name, listener_name) = (&talker.name, &listener.name);
    let version = snapshot.revision.version;
    let (mut channels, mut reasons) = (Vec::new(), Vec::new());
    let shared_channels: Vec<_> = snapshot
        .iter_user_channels(talker)
        .filter(|channel| channel.listeners.contains(&listener.id))
        .collect();
    for channel in &shared_channels {
        let lineage = snapshot.revision.lineage;
        let route = Route { lineage, talker: talker.id, channel: channel.id, grant: version };
        match snapshot.check_gate(&route, listener.id) {
            Verdict::Pass => channels.push(channel.name.to_string()),
            Verdict::Deny(Denial::NoSpeakRight) => {
                reasons.push(format!("{talker_name} may only listen in {}.", channel.name));
            }
            _ => {}
        }
    }
    if talker.id == listener.id {
        reasons.push("Users hear themselves only in a radio check.".into());
    } else if shared_channels.is_empty() {
        let [talker, listener] = [talker, listener].map(|user| describe_channels(snapshot, user));
        reasons.push(format!("They share no channel: {talker}; {listener}."));
    }
    if talker.muted {
        reasons.push(format!("{talker_name} is muted."));
    }
    for user in [talker, listener].into_iter().filter(|user| user.headsets.is_empty()) {
        reasons.push(format!("{} has no enrolled headset.", user.name));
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
