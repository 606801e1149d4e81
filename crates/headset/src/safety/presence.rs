//! Who can be reached on this headset's channels, according to its primary relay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quayvox_protocol::access::Reachability;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{ChannelId, ChannelSlice, Revision, UserId, View};

use super::MemberRecord;
use crate::connection::Connections;

/// Beyond this count, the names of users who are in none of the channels are discarded.
const MAX_UNUSED_NAME_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct Presence {
    /// Each relay's latest reports, with whole member lists.
    reports: BTreeMap<(ConnectionId, ChannelId), Arc<Reachability>>,
    /// The primary's latest report for each channel of the view, and the sites that are cut off.
    current: BTreeMap<ChannelId, (Arc<Reachability>, Vec<u32>)>,
    /// The sender of each channel's latest report, if that has `Reachability::replaces_primary`.
    substitutes: BTreeMap<ChannelId, ConnectionId>,
    /// The primary is cut off on an older lineage, in which the channels may differ from the view's.
    has_older_lineage: bool,
    /// The primary is behind the view, and lacks a talker who has since joined a safety-critical channel.
    has_unknown_member: bool,
    /// The emergency channels that each relay has reported without listeners.
    unheard_alert_reports: BTreeSet<(ConnectionId, ChannelId)>,
    /// Those of the primary.
    unheard_alerts: BTreeSet<ChannelId>,
    /// A view names only speakers.
    pub names: BTreeMap<UserId, Arc<str>>,
}

impl Presence {
    pub fn new(restored_members: &[MemberRecord]) -> Self {
        let named = restored_members.iter().filter(|member| !member.name.is_empty());
        let names = named.map(|member| (UserId(member.user), member.name.as_str().into()));
        Self { names: names.collect(), ..Self::default() }
    }

    pub fn record_report(&mut self, connection: ConnectionId, mut report: Reachability) {
        if self.names.len() > MAX_UNUSED_NAME_COUNT {
            let is_member =
                |user: &UserId| self.reports.values().any(|report| is_listed(report, *user));
            self.names.retain(|user, _| is_member(user));
        }
        let id = ChannelId(report.channel);
        if id.is_alert() {
            self.unheard_alert_reports.remove(&(connection, id));
            let is_unheard = !(report.has_listeners || report.is_withdrawn);
            self.unheard_alert_reports.extend(is_unheard.then_some((connection, id)));
            return;
        } else if id.is_call() {
            self.reports.retain(|(source, channel), _| *source != connection || !channel.is_call());
        }
        self.substitutes.remove(&id);
        self.substitutes.extend(report.replaces_primary.then_some((id, connection)));
        let previous = self.reports.remove(&(connection, id));
        let has_flat_lists = report.member_list.is_none() && !report.members.is_empty();
        let flat_list = has_flat_lists.then(|| report.convert_flat_lists());
        if let Some(mut update) = report.member_list.take().or(flat_list) {
            for member in update.members.iter_mut().filter(|member| !member.name.is_empty()) {
                self.names.insert(UserId(member.user), std::mem::take(&mut member.name).into());
            }
            let base = previous.and_then(|previous| previous.member_list.clone());
            report.member_list = Some(base.unwrap_or_default().apply_update(update));
        }
        if !report.is_withdrawn {
            self.reports.insert((connection, id), Arc::new(report));
        }
    }

    /// Returns true unless the primary has reported otherwise.
    pub fn has_listeners(&self, channel: ChannelId) -> bool {
        self.current.get(&channel).is_none_or(|(report, _)| report.has_listeners)
            && !self.unheard_alerts.contains(&channel)
    }

    pub fn is_partitioned(&self) -> bool {
        self.has_older_lineage
            || self.has_unknown_member
            || self
                .current
                .values()
                .any(|(report, sites)| report.is_partitioned || !sites.is_empty())
    }

    pub fn iter_reports(&self) -> impl Iterator<Item = &Arc<Reachability>> {
        self.current.values().map(|(report, _)| report)
    }

    /// Includes the standby's reports, and those of channels that this headset has left.
    pub fn iter_received_reports(&self) -> impl Iterator<Item = &Arc<Reachability>> {
        self.reports.values()
    }

    pub fn remove_reports(&mut self, connection: ConnectionId) {
        self.reports.retain(|(other, _), _| *other != connection);
        self.unheard_alert_reports.retain(|(other, _)| *other != connection);
    }

    /// Adopts the primary's reports.
    pub fn adopt_reports(&mut self, view: &View, connections: &Connections) {
        self.reports.retain(|(connection, _), _| connections.is_open(*connection));
        let channels = view.channels.iter().chain(&view.call);
        self.current.retain(|id, _| channels.clone().any(|channel| channel.id == *id));
        let primary = connections.get_primary().map(|primary| primary.connection);
        self.unheard_alert_reports.retain(|(connection, _)| connections.is_open(*connection));
        self.unheard_alerts = (self.unheard_alert_reports.iter())
            .filter_map(|(connection, id)| (Some(*connection) == primary).then_some(*id))
            .collect();
        self.has_older_lineage = self.reports.iter().any(|((connection, channel), report)| {
            Some(*connection) == primary
                && report.is_partitioned
                && !channel.is_call()
                && view.get_channel(*channel).is_none()
                && report.revision.is_some_and(|revision| {
                    Revision::from(revision).lineage < view.revision.lineage
                })
        });
        for channel in channels {
            let mut sources = self.substitutes.get(&channel.id).copied().into_iter().chain(primary);
            let report = sources.find_map(|source| self.reports.get(&(source, channel.id)));
            let Some(report) = report.filter(|report| !report.is_final) else { continue };
            let (_, previous_sites) = self.current.remove(&channel.id).unwrap_or_default();
            // A relay that has started during a partition never knew who is behind it.
            let unknown = report.unknown_sites.iter().filter(|site| previous_sites.contains(site));
            let sites = report.partitioned_sites.iter().chain(unknown).copied().collect();
            self.current.insert(channel.id, (report.clone(), sites));
        }
        self.has_unknown_member = view.channels.iter().any(|channel| {
            self.current
                .get(&channel.id)
                .is_some_and(|(report, _)| lacks_joiner(report, view, channel))
        });
    }
}

fn is_listed(report: &Reachability, user: UserId) -> bool {
    report.member_list.as_ref().is_some_and(|list| list.find_member(user.0).is_some())
}

/// Returns whether a talker of `channel` may have missed the revision in which it joined.
fn lacks_joiner(report: &Reachability, view: &View, channel: &ChannelSlice) -> bool {
    report.revision.filter(|_| report.is_behind).is_some_and(|revision| {
        let mut joiners = view.iter_later_speakers(channel, Revision::from(revision).version);
        joiners.any(|user| !is_listed(report, user))
    })
}
