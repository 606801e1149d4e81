//! The voice of the alerts that this headset holds: their routes, and which one is played.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayvox_protocol::access::DeviceDetails;
use quayvox_protocol::datagram::{Delivery, EmergencyFloor, Frame, Stamp};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{AlertChannelUpdate, AlertChannels, ChannelId, ChannelSlice, UserId, View};

use crate::Headset;

/// The routes have this many alert channels, apart from those in use. A dispatcher can hold
/// thousands, and each change of the routes visits all of their channels.
const MAX_IDLE_CHANNEL_COUNT: usize = 16;

/// The alert channels that each relay has reported.
#[derive(Default)]
pub(crate) struct AlertChannelTable {
    reports: BTreeMap<ConnectionId, AlertChannels>,
    /// The last report before a change of lineage. It serves until that lineage's view follows.
    previous_lineage_report: AlertChannels,
    floor: EmergencyFloor,
    /// The latest argument of `answer_emergency`.
    pub requested_sender: Option<UserId>,
}

impl AlertChannelTable {
    /// Keeps the report of a closed connection while it is the newer one, so that no mute is undone.
    pub fn apply_update(
        &mut self,
        connection: ConnectionId,
        update: &AlertChannelUpdate,
        is_open: impl Fn(ConnectionId) -> bool,
    ) {
        let report = self.reports.entry(connection).or_default();
        let previous = report.clone();
        report.apply_update(update);
        let revision = report.revision;
        if previous.revision.lineage != revision.lineage && !previous.slices.is_empty() {
            self.previous_lineage_report = previous;
        }
        self.reports
            .retain(|connection, report| is_open(*connection) || report.revision > revision);
    }

    /// Treats the report of `connection` as that of a closed connection. Its next update has no base.
    pub fn retire_report(&mut self, connection: ConnectionId) {
        let report = self.reports.remove(&connection);
        self.reports.extend(report.map(|report| (ConnectionId(!connection.0), report)));
    }

    /// Returns the newest report of the channel `id`. One that is older than `view` is ignored,
    /// because one of its speakers may be muted at the view's version.
    fn find_slice(&self, view: &View, id: ChannelId) -> Option<&Arc<ChannelSlice>> {
        let is_current = |report: &&AlertChannels| {
            report.revision.lineage == view.revision.lineage && report.revision >= view.revision
        };
        let reports = self.reports.values().chain([&self.previous_lineage_report]);
        let slices = reports
            .filter(is_current)
            .filter_map(|report| Some((report.revision, report.slices.get_slice(id)?)));
        slices.min_by_key(|(revision, _)| std::cmp::Reverse(*revision)).map(|(_, slice)| slice)
    }

    fn extend_view(&self, view: &mut Arc<View>, ids: impl Iterator<Item = ChannelId>) {
        for id in ids {
            if let Some(slice) = self.find_slice(view, id)
                && let Err(index) = view.user.channels.binary_search(&slice.id)
            {
                let view = Arc::make_mut(view);
                Arc::make_mut(&mut view.user).channels.insert(index, slice.id);
                view.channels.insert(index, slice.clone());
            }
        }
    }
}

impl Headset {
    /// Returns the senders for whom `answer_emergency` has a speak right, in id order.
    pub fn list_answerable_senders(&self) -> Vec<UserId> {
        let Some(view) = self.get_routes().filter(|_| self.wearer.is_some()) else {
            return Vec::new();
        };
        let mut senders = Vec::from_iter(self.emergencies.iter_voice_senders().filter(|sender| {
            let slice = self.alert_channels.find_slice(view, ChannelId::from_alert_sender(*sender));
            slice.is_some_and(|slice| slice.speakers.contains_key(&view.user.id))
        }));
        senders.sort_unstable();
        senders.dedup();
        senders
    }

    pub(crate) fn add_alert_channels(&self, routes: &mut Arc<View>) {
        let table = &self.alert_channels;
        let senders_in_use = [
            Some(self.emergencies.get_user()),
            Some(routes.user.id),
            routes.user.device,
            self.get_answered_sender(),
            table.requested_sender,
            table.floor.get_channel().and_then(ChannelId::get_alert_sender),
        ];
        let senders = (senders_in_use.into_iter().flatten())
            .filter(|sender| self.emergencies.carries_voice(*sender))
            .chain(self.emergencies.iter_voice_senders().take(MAX_IDLE_CHANNEL_COUNT));
        table.extend_view(routes, senders.map(ChannelId::from_alert_sender));
    }

    /// A device with no wearer plays them too.
    pub(crate) fn add_evacuation_channels(&self, routes: &mut Arc<View>) {
        let ids = self.evacuations.iter_voice_sites().map(ChannelId::from_evacuated_site);
        self.alert_channels.extend_view(routes, ids);
    }

    /// Returns false if `frame` is of an emergency, and another one has the floor.
    pub(crate) fn admit_emergency_frame(&mut self, now: LocalTime, frame: &Frame<'_>) -> bool {
        let (route, channel) = (frame.stamp.route, frame.stamp.route.channel);
        let (Some(sender), Some(routes)) = (channel.get_alert_sender(), &self.routes) else {
            return true;
        };
        let is_routed = self.emergencies.carries_voice(sender)
            && (self.alert_channels.find_slice(routes, channel))
                .and_then(|slice| slice.get_speak_right(route.talker))
                .is_some_and(|right| !right.muted);
        let is_in_routes = routes.get_channel(channel).is_some();
        let floor = &mut self.alert_channels.floor;
        let previous = floor.get_channel();
        // Repairs alone would sustain a channel that the relays have not chosen.
        let is_admitted = if is_routed && frame.delivery != Delivery::Repair {
            floor.admit_frame(now, &frame.stamp, routes.user.id)
        } else {
            floor.admit_if_free(now, channel)
        };
        if is_admitted && previous != Some(channel) {
            let is_displaced = |stamp: &Stamp| Some(stamp.route.channel) == previous;
            self.listener.discard_audio(is_displaced, &mut self.outputs);
            if !is_in_routes {
                self.update_routes(now);
            }
        }
        is_admitted
    }

    /// Gives the answered emergency precedence, here and at the relays.
    pub(crate) fn report_answered_sender(&mut self) {
        let sender = self.get_answered_sender();
        self.alert_channels.floor.answered_sender = sender;
        let edit = |details: &mut DeviceDetails| details.answered_sender = sender.map(|id| id.0);
        if let Some(message) = self.device_reports.edit_details(edit) {
            self.connections.broadcast_message(message, &mut self.outputs);
        }
    }
}

#[test]
fn an_alert_channel_stays_while_a_new_lineages_report_precedes_its_view() {
    use quayvox_routing::{Lineage, Operation, Snapshot};
    let (user, mut table, mut applied) = (UserId(1), AlertChannelTable::default(), None);
    for lineage in [1, 2] {
        let change = Operation::add_user("anna").into();
        let snapshot = Snapshot::new(Lineage(lineage)).apply_change(&change).unwrap().snapshot;
        let mut view = Arc::new(applied.get_or_insert(snapshot.build_view(user).unwrap()).clone());
        let slice = snapshot.build_alert_channel(user, &[user].into()).slice;
        let mut report = AlertChannels { revision: snapshot.revision, ..Default::default() };
        report.slices.set_slice(slice.id, Some(&slice));
        table.apply_update(ConnectionId(1), &report.diff(&Default::default()), |_| true);
        table.extend_view(&mut view, [slice.id].into_iter());
        assert_eq!(view.user.channels, [ChannelId::from_alert_sender(user)]);
    }
}
