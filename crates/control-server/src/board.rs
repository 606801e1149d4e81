//! The live board's stream. Each increment is computed and serialized once, for all subscribers.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::Stream;
use quayvox_api::types::{
    Alert, BoardMessage, ChannelRow, LineRole, Position, UserRow, UserRowDetails,
};
use quayvox_routing::{Channel, ChannelId, Snapshot, User, UserId, UserKind};
use tokio::sync::broadcast;
use tokio::task::block_in_place;

use crate::Server;
use crate::http::{Caller, ConnectionCloser};
use crate::soft_state::SoftState;
use crate::state::NodeState;

const FRAME_INTERVAL: Duration = Duration::from_millis(50);
const FRAMES_PER_STATUS: u64 = 20;
/// A subscriber that is further behind is disconnected, and gets a snapshot when it reconnects.
const MAX_QUEUED_FRAME_COUNT: usize = 256;

pub struct Board(broadcast::Sender<Arc<Frame>>);

impl Default for Board {
    fn default() -> Self {
        Self(broadcast::Sender::new(MAX_QUEUED_FRAME_COUNT))
    }
}

impl Board {
    pub fn get_subscriber_count(&self) -> usize {
        self.0.receiver_count()
    }
}

struct Frame {
    state: Arc<NodeState>,
    /// The difference from the previous frame, with `changed_alerts`; empty if there is none.
    increment: Bytes,
    /// If an alert has changed: the increment without alerts, and its line with all of them.
    alert_increment: Option<(BoardMessage, OnceLock<Bytes>)>,
    /// Built if a subscriber starts at this frame.
    snapshot: OnceLock<Bytes>,
}

impl Frame {
    fn new(state: Arc<NodeState>, message: Option<BoardMessage>) -> Self {
        let increment = message.as_ref().map(encode_line).unwrap_or_default();
        let alert_increment = message
            .filter(|message| message.changed_alerts.len() + message.removed_alerts.len() > 0)
            .map(|mut message| {
                (message.changed_alerts, message.removed_alerts) = Default::default();
                (message, OnceLock::new())
            });
        Self { state, increment, alert_increment, snapshot: OnceLock::new() }
    }

    fn get_increment(&self, has_alert_changes: bool) -> Bytes {
        let Some((message, line)) = self.alert_increment.as_ref().filter(|_| !has_alert_changes)
        else {
            return self.increment.clone();
        };
        let alerts = || Some(self.state.list_alerts());
        let encode = || encode_line(&BoardMessage { alerts: alerts(), ..message.clone() });
        block_in_place(|| line.get_or_init(encode).clone())
    }
}

/// What a frame shows.
#[derive(Default)]
struct Contents {
    snapshot: Snapshot,
    soft: SoftState,
    browser_channels: Vec<(UserId, ChannelId)>,
    /// `None` before the first frame.
    alerts: Option<Vec<Alert>>,
    evacuations: Vec<quayvox_api::types::Evacuation>,
}

impl Contents {
    fn from_state(state: &NodeState) -> Self {
        let (soft, alerts) = (state.soft.clone(), Some(state.list_alerts()));
        let browser_channels =
            Vec::from_iter(state.snapshot.iter_browser_users().filter_map(|user| {
                Some((user.id, state.soft.sightings.find_sighting(user.id)?.selected_channel?))
            }));
        let evacuations = state.list_evacuations(true);
        Self { snapshot: state.snapshot.clone(), soft, browser_channels, alerts, evacuations }
    }

    fn build_message(&self, previous: &Self) -> BoardMessage {
        let snapshot = &self.snapshot;
        let affected = snapshot.diff(&previous.snapshot);
        let sites = snapshot.topology.sites.values().map(|site| (site.id, site.name.clone()));
        let mut message = BoardMessage {
            version: snapshot.revision.version,
            sites: affected.topology.then(|| sites.collect()),
            browser_channels: (self.browser_channels != previous.browser_channels)
                .then(|| self.browser_channels.clone()),
            evacuations: (self.evacuations != previous.evacuations)
                .then(|| self.evacuations.clone()),
            ..BoardMessage::default()
        };
        match self.alerts.as_ref().zip(previous.alerts.as_ref()) {
            None => message.alerts = self.alerts.clone(),
            Some((alerts, old_alerts)) if alerts == old_alerts => {}
            Some((alerts, old_alerts)) => {
                let mut old: HashMap<_, _> =
                    old_alerts.iter().map(|alert| (&alert.id, alert)).collect();
                let changed = alerts.iter().filter(|alert| {
                    old.remove(&alert.id).is_none_or(|old| !is_same_apart_from_age(old, alert))
                });
                message.changed_alerts = changed.cloned().collect();
                message.removed_alerts = old.into_keys().cloned().collect();
            }
        }
        for id in affected.channels.into_iter().filter(|id| !id.is_call()) {
            let row = snapshot.channels.get(&id).map(build_channel_row);
            match row {
                _ if row == previous.snapshot.channels.get(&id).map(build_channel_row) => {}
                Some(row) => message.channels.push(row),
                None => message.removed_channels.push(id),
            }
        }
        // A holder's row has its device's label.
        let spares = snapshot.iter_line_slots().map(|entry| entry.user.id);
        let spares = spares.filter(|id| self.soft.is_online(*id) != previous.soft.is_online(*id));
        let edited = affected.users.iter().map(|id| snapshot.get_acting_user(*id));
        for id in BTreeSet::from_iter(edited.chain(spares)) {
            let user = snapshot.users.get(&id);
            let kind = user.or(previous.snapshot.users.get(&id)).map(|user| user.kind);
            match user {
                _ if kind == Some(UserKind::Device) => {}
                Some(user) if self.soft.is_unlisted(user) => message.removed_users.push(id),
                Some(user) => message.users.push(build_user_row(snapshot, user)),
                None => message.removed_users.push(id),
            }
        }
        let mut users = self.soft.collect_changed_users(&previous.soft);
        users.extend(affected.users.iter().filter(|id| previous.snapshot.users.contains_key(*id)));
        for id in users {
            match self.soft.find_presence(id) {
                row if row == previous.soft.find_presence(id) => {}
                Some(row) => message.presence.push(row),
                None => message.offline_users.push(id),
            }
        }
        message
    }
}

fn is_same_apart_from_age(old: &Alert, new: &Alert) -> bool {
    let Some((old_fix, new_fix)) = old.position.zip(new.position) else { return old == new };
    let position = Some(Position { age_ms: new_fix.age_ms, ..old_fix });
    Alert { position, ..old.clone() } == *new
}

fn build_channel_row(channel: &Arc<Channel>) -> ChannelRow {
    let flags = u8::from(channel.priority)
        | u8::from(channel.safety_critical) << 1
        | u8::from(channel.recorded) << 2
        | u8::from(channel.evacuation) << 3
        | u8::from(channel.allows_pages) << 4;
    let patched = channel.patches.iter().map(|link| link.channel).collect();
    ChannelRow(channel.id, channel.name.clone(), channel.site, flags, patched)
}

fn build_user_row(snapshot: &Snapshot, user: &User) -> UserRow {
    let flags = u8::from(user.muted)
        | u8::from(user.dispatcher) << 1
        | u8::from(snapshot.iter_headsets(user).next().is_some()) << 2
        | u8::from(user.kind == UserKind::Browser) << 3
        | u8::from(
            snapshot
                .iter_headset_profiles(user)
                .any(|profile| profile == quayvox_routing::Profile::Page),
        ) << 4;
    let channels = snapshot.iter_user_channels(user);
    let listen_only = channels.filter(|channel| !channel.speakers.contains_key(&user.id));
    let listen_only = listen_only.map(|channel| channel.id).collect();
    let details = UserRowDetails {
        number: user.number.clone(),
        device: user.device.map(|id| snapshot.users[&id].name.clone()),
        call_with: snapshot.find_call_partner(user).map(|partner| partner.id),
        line: user.line.as_ref().map(|slot| match (&slot.line.radio, &slot.call) {
            (Some(_), _) => LineRole::Radio,
            (_, Some(_)) => LineRole::Caller,
            _ => LineRole::Telephone,
        }),
    };
    let details = (details != UserRowDetails::default()).then_some(details);
    let (name, channels) = (user.name.clone(), user.channels.clone());
    UserRow(user.id, name, user.site, flags, channels, listen_only, details)
}

/// Yields the offline members of safety-critical channels.
fn iter_offline_members(state: &NodeState) -> impl Iterator<Item = UserId> {
    let channels = state.snapshot.channels.values().filter(|channel| channel.safety_critical);
    let members =
        BTreeSet::from_iter(channels.flat_map(|channel| channel.listeners.iter().copied()));
    members.into_iter().filter(|id| !state.soft.is_online(*id))
}

fn collect_lost_users(state: &NodeState) -> Vec<UserId> {
    let (snapshot, evidence) = (&state.snapshot, &state.evidence);
    let is_lost = |id: &UserId| {
        // A device that is online has been locked, and a browser has no power-off.
        let user = &snapshot.users[id];
        let mut headsets =
            snapshot.iter_headsets(user).filter(|(owner, _)| !state.soft.is_online(*owner));
        user.kind == UserKind::Person
            && headsets.any(|(owner, headset)| evidence.may_be_running(owner, headset))
    };
    iter_offline_members(state).filter(is_lost).collect()
}

fn collect_offline_durations(state: &NodeState) -> Vec<(UserId, u64)> {
    let (snapshot, evidence) = (&state.snapshot, &state.evidence);
    let durations = iter_offline_members(state).filter_map(|id| {
        let headsets = snapshot.iter_headsets(&snapshot.users[&id]);
        let times = headsets
            .filter_map(|(owner, headset)| Some(evidence.find_last_contact(owner, headset)?.time));
        Some((id, (evidence.get_capture_time() - times.max()?).as_millis() as u64))
    });
    durations.collect()
}

fn encode_line(message: &BoardMessage) -> Bytes {
    let mut line = serde_json::to_vec(message).expect("a board message serializes to JSON");
    line.push(b'\n');
    line.into()
}

/// Does no work while nobody subscribes.
pub async fn publish_frames(server: Arc<Server>) {
    let mut previous: Option<Contents> = None;
    for frame_index in 0.. {
        tokio::time::sleep(FRAME_INTERVAL).await;
        if server.board.get_subscriber_count() == 0 {
            previous = None;
            continue;
        }
        let state = server.control.get_state();
        let mut build_increment = || {
            let old = previous.replace(Contents::from_state(&state))?;
            let mut message = previous.as_ref()?.build_message(&old);
            message.status = (frame_index % FRAMES_PER_STATUS == 0).then(|| state.build_status());
            message.lost_users = message.status.is_some().then(|| collect_lost_users(&state));
            let unchanged =
                BoardMessage { version: old.snapshot.revision.version, ..Default::default() };
            (message != unchanged).then_some(message)
        };
        let frame = block_in_place(|| Frame::new(state.clone(), build_increment()));
        // The last subscriber may have just left.
        let _ = server.board.0.send(Arc::new(frame));
    }
}

/// Returns a snapshot and then increments. The stream ends when the caller's token is revoked,
/// when the node shuts down, and at a new lineage, which may reassign ids.
pub fn open_stream(
    caller: Caller,
    has_alert_changes: bool,
    connection: ConnectionCloser,
) -> impl Stream<Item = Result<Bytes, Infallible>> {
    let frames = caller.server.board.0.subscribe();
    connection.close_if_stalled(futures_util::stream::unfold(
        (caller, frames, None),
        move |(caller, mut frames, sent_lineage)| async move {
            loop {
                let frame = frames.recv().await.ok()?;
                let state = &frame.state;
                caller.check_token(state).ok().filter(|()| !state.is_shutting_down)?;
                let lineage = state.snapshot.revision.lineage;
                let encode_snapshot = || {
                    let message = Contents::from_state(state).build_message(&Contents::default());
                    encode_line(&BoardMessage {
                        status: Some(state.build_status()),
                        lost_users: Some(collect_lost_users(state)),
                        offline_durations: collect_offline_durations(state),
                        ..message
                    })
                };
                let line = match sent_lineage {
                    None => block_in_place(|| frame.snapshot.get_or_init(encode_snapshot).clone()),
                    Some(sent_lineage) => {
                        (sent_lineage == lineage).then(|| frame.get_increment(has_alert_changes))?
                    }
                };
                if !line.is_empty() {
                    return Some((Ok(line), (caller, frames, Some(lineage))));
                }
            }
        },
    ))
}
