//! The routes by which this headset talks and listens: the applied view, with the channels of the
//! alerts that it holds and the names of large channels' talkers, and without what its user has left locally.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{AlertChannelUpdate, AlertChannels, ChannelId, User, UserId, Version, View};

use crate::{Event, Headset};

/// The alert channels that each relay has reported.
#[derive(Default)]
pub(crate) struct AlertChannelTable {
    reports: BTreeMap<ConnectionId, AlertChannels>,
    /// The last report before a change of lineage. It serves until that lineage's view follows.
    previous_lineage_report: AlertChannels,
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

    /// Adds the channel of each sender who satisfies `holds_alert`. A report that is older than `view`
    /// is ignored, because one of its speakers may be muted at the view's version.
    pub fn extend_view(&self, view: &mut Arc<View>, holds_alert: impl Fn(UserId) -> bool) {
        let is_current = |report: &&AlertChannels| {
            report.revision.lineage == view.revision.lineage && report.revision >= view.revision
        };
        let reports = self.reports.values().chain([&self.previous_lineage_report]);
        let mut reports = Vec::from_iter(reports.filter(is_current));
        reports.sort_by_key(|report| std::cmp::Reverse(report.revision));
        for slice in reports.iter().flat_map(|report| report.slices.values()) {
            if slice.id.get_alert_sender().is_some_and(&holds_alert)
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
    pub(crate) fn record_talker_name(&mut self, talker: UserId, name: &str) {
        if self.views.talker_names.record_name(talker, name)
            && let Some(routes) = self.routes.as_mut().filter(|routes| !routes.summaries.is_empty())
        {
            self.views.talker_names.extend_view(routes);
            self.outputs.emit_event(Event::RoutesChanged(routes.clone()));
        }
    }
}

/// Leaves the routes of a locked device.
pub(crate) fn remove_all_routes(view: &mut Arc<View>) {
    let user =
        User { channels: Vec::new(), call: None, dispatcher: false, ..User::clone(&view.user) };
    // No grant reaches this version, which also ends the radio check.
    let user = User { unmuted_since: Version(u64::MAX), ..user }.into();
    *view = View { revision: view.revision, user, ..View::default() }.into();
}

pub(crate) fn remove_call(view: &mut Arc<View>, left_call: Option<ChannelId>) {
    if left_call.is_some() && view.user.call == left_call {
        let view = Arc::make_mut(view);
        (view.call, Arc::make_mut(&mut view.user).call) = (None, None);
    }
}

#[test]
fn an_alert_channel_stays_while_a_new_lineages_report_precedes_its_view() {
    use quayvox_routing::{Lineage, Operation, Snapshot};
    let (user, mut table, mut applied) = (UserId(1), AlertChannelTable::default(), None);
    for lineage in [1, 2] {
        let change = Operation::add_user("anna").into();
        let mut snapshot = Snapshot::new(Lineage(lineage)).apply_change(&change).unwrap().snapshot;
        let mut view = Arc::new(applied.get_or_insert(snapshot.build_view(user).unwrap()).clone());
        snapshot.add_alert_channel(user, &[user].into());
        let update =
            snapshot.collect_alert_channels(&snapshot.users[&user]).diff(&Default::default());
        table.apply_update(ConnectionId(1), &update, |_| true);
        table.extend_view(&mut view, |_| true);
        assert_eq!(view.user.channels, [ChannelId::from_alert_sender(user)]);
    }
}
