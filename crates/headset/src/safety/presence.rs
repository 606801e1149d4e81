//! Who can be reached on this headset's channels, according to its primary relay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quayvox_protocol::access::{MemberHeadset, Reachability};
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{ChannelId, ChannelSlice, Revision, UserId, View};

use super::MemberRecord;
use crate::connection::Connections;

/// Beyond this count, the names of users who are in none of the channels are discarded.
const MAX_UNUSED_NAME_COUNT: usize = 1024;

/// A user who is unreachable or has a device fault, or, with a device tag, one of the user's headsets.
pub(crate) type DroppedMember = (ChannelId, UserId, Option<u8>);

#[derive(Default)]
pub(crate) struct Presence {
    /// The standby's reports are kept for a failover.
    reports: BTreeMap<(ConnectionId, ChannelId), Reachability>,
    /// The primary's latest report for each channel of the view.
    current: BTreeMap<ChannelId, Reachability>,
    /// The primary is cut off on an older lineage, in which the channels may differ from the view's.
    has_older_lineage: bool,
    /// The primary is behind the view, and lacks a talker who has since joined a safety-critical channel.
    has_unknown_member: bool,
    /// The emergency channels that each relay has reported without listeners.
    unheard_alert_reports: BTreeSet<(ConnectionId, ChannelId)>,
    /// Those of the primary.
    unheard_alerts: BTreeSet<ChannelId>,
    /// Unacknowledged members who are unreachable or have a device fault, in the safety-critical
    /// channels that are too large for supervision.
    pub dropped_members: BTreeSet<DroppedMember>,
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
            let is_member = |user: &UserId| {
                self.reports.values().any(|report| report.members.binary_search(&user.0).is_ok())
            };
            self.names.retain(|user, _| is_member(user));
        }
        let id = ChannelId(report.channel);
        if id.is_alert() {
            self.unheard_alert_reports.remove(&(connection, id));
            self.unheard_alert_reports.extend((!report.has_listeners).then_some((connection, id)));
            return;
        } else if id.is_call() {
            self.reports.retain(|(source, channel), _| *source != connection || !channel.is_call());
        }
        let names = std::mem::take(&mut report.names).into_iter();
        self.names.extend(names.map(|(user, name)| (UserId(user), name.into())));
        self.reports.insert((connection, ChannelId(report.channel)), report);
    }

    /// Returns true unless the primary has reported otherwise.
    pub fn has_listeners(&self, channel: ChannelId) -> bool {
        self.current.get(&channel).is_none_or(|report| report.has_listeners)
            && !self.unheard_alerts.contains(&channel)
    }

    pub fn is_partitioned(&self) -> bool {
        self.has_older_lineage
            || self.has_unknown_member
            || self.current.values().any(|report| report.is_partitioned)
    }

    pub fn iter_reports(&self) -> impl Iterator<Item = &Reachability> {
        self.current.values()
    }

    /// Includes the standby's reports, and those of channels that this headset has left.
    pub fn iter_received_reports(&self) -> impl Iterator<Item = &Reachability> {
        self.reports.values()
    }

    /// Adopts the primary's reports. Returns the members who have just dropped out of safety-critical
    /// channels that do not satisfy `is_supervised`.
    pub fn adopt_reports(
        &mut self,
        view: &View,
        connections: &Connections,
        is_supervised: impl Fn(ChannelId) -> bool,
    ) -> Vec<DroppedMember> {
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
        let mut dropped = Vec::new();
        for channel in channels {
            let report = primary.and_then(|primary| self.reports.get(&(primary, channel.id)));
            let Some(report) = report.filter(|report| !report.is_final) else { continue };
            let previous = self.current.remove(&channel.id).unwrap_or_default();
            // A relay that has started during a partition never knew who is behind it.
            let adopted = self.current.entry(channel.id).or_insert(report.clone());
            let sites = report.unknown_sites.iter();
            adopted
                .partitioned_sites
                .extend(sites.filter(|site| previous.partitioned_sites.contains(site)));
            adopted.is_partitioned |= !adopted.partitioned_sites.is_empty();
            if channel.safety_critical && !is_supervised(channel.id) {
                let members = iter_dropped_members(&previous, report);
                let others = members.filter(|(user, _)| *user != view.user.id);
                dropped.extend(others.map(|(user, device_tag)| (channel.id, user, device_tag)));
            }
        }
        self.has_unknown_member = view.channels.iter().any(|channel| {
            self.current.get(&channel.id).is_some_and(|report| lacks_joiner(report, channel))
        });
        dropped.retain(|member| self.dropped_members.insert(*member));
        self.dropped_members.retain(|(channel, UserId(user), device_tag)| {
            self.current.get(channel).is_some_and(|report| match device_tag.map(u32::from) {
                Some(device_tag) if report.multi_headset_members.contains(user) => {
                    report.offline_headsets.contains(&MemberHeadset { user: *user, device_tag })
                }
                _ => !report.online_members.contains(user),
            })
        });
        dropped
    }
}

/// Returns whether a talker of `channel` may have missed the revision in which it joined.
fn lacks_joiner(report: &Reachability, channel: &ChannelSlice) -> bool {
    report.revision.filter(|_| report.is_behind).is_some_and(|revision| {
        channel.speakers.iter().any(|(user, speaker)| {
            speaker.speak_since > Revision::from(revision).version
                && report.members.binary_search(&user.0).is_err()
        })
    })
}

/// Yields the members who went offline since `previous`, then those with a new device fault. For a
/// user with several headsets, it yields each such headset instead, if the relays name them.
fn iter_dropped_members<'a>(
    previous: &'a Reachability,
    current: &'a Reachability,
) -> impl Iterator<Item = (UserId, Option<u8>)> {
    let offline = previous.online_members.iter().filter(|id| !current.online_members.contains(id));
    let faulty = current.faulty_members.iter().filter(|id| !previous.faulty_members.contains(id));
    let worsened = previous.faulty_members.iter().filter(|id| {
        let has_lost_earpiece = previous.hearing_faulty_members.contains(id)
            && current.faulty_members.contains(id)
            && !current.hearing_faulty_members.contains(id);
        (has_lost_earpiece || !current.is_present(**id))
            && !previous.multi_headset_members.contains(id)
    });
    let has_no_named_headset =
        |id: &&u32| previous.online_headsets.iter().all(|headset| headset.user != **id);
    let users = offline
        .chain(faulty)
        .chain(worsened)
        .filter(has_no_named_headset)
        .map(|id| (UserId(*id), None));
    let worsened_headsets = (previous.hearing_faulty_headsets.iter())
        .filter(|headset| !current.hearing_faulty_headsets.contains(headset));
    let headsets = (previous.online_headsets.iter().chain(worsened_headsets))
        .filter(|headset| current.offline_headsets.contains(headset))
        .map(|headset| (UserId(headset.user), Some(headset.device_tag as u8)));
    users.chain(headsets)
}
