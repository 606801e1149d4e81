//! The routes by which this headset talks and listens: the applied view, with the channels of the
//! alerts that it holds.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{AlertChannelUpdate, AlertChannels, UserId, View};

/// The alert channels that each relay has reported.
#[derive(Default)]
pub(crate) struct AlertChannelTable(BTreeMap<ConnectionId, AlertChannels>);

impl AlertChannelTable {
    /// Keeps the report of a closed connection while it is the newer one, so that no mute is undone.
    pub fn apply_update(
        &mut self,
        connection: ConnectionId,
        update: &AlertChannelUpdate,
        is_open: impl Fn(ConnectionId) -> bool,
    ) {
        let report = self.0.entry(connection).or_default();
        report.apply_update(update);
        let revision = report.revision;
        self.0.retain(|connection, report| is_open(*connection) || report.revision > revision);
    }

    /// Adds the channel of each sender who satisfies `holds_alert`. A report that is older than `view`
    /// is ignored, because one of its speakers may be muted at the view's version.
    pub fn extend_view(&self, view: &mut Arc<View>, holds_alert: impl Fn(UserId) -> bool) {
        let is_current = |report: &&AlertChannels| {
            report.revision.lineage == view.revision.lineage && report.revision >= view.revision
        };
        let mut reports = Vec::from_iter(self.0.values().filter(is_current));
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
