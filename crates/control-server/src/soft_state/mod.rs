//! What relays report. It is not in the Raft log, so it stays live without a majority.

mod access_points;
mod outages;
mod quality;
pub mod sightings;
mod sound_devices;
#[cfg(test)]
mod tests;
mod thread;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};
use jiff::Timestamp;
use quayvox_api::types::PresenceRow;
use quayvox_protocol::access::DeviceFaults;
use quayvox_protocol::distribution::{
    RelayHealth, RelayReport, RelayToControl, STATUS_TIMEOUT, SessionReport,
};
use quayvox_routing::{
    ChannelId, HeadsetId, NodeId, Revision, SiteId, Snapshot, Topology, UserId, UserKind,
};

pub use access_points::LinkFigures;
pub use quality::{
    FrameCounts, HISTORY_DURATION_S, POOR_LOSS_PERCENT, QualityHistory, TARGET_ON_TIME_PERCENT,
    find_late_periods,
};
pub use thread::SoftStateThread;

/// One headset's connection to one relay that hears it.
#[derive(Clone, PartialEq)]
pub struct ReportedSession {
    pub user: UserId,
    pub headset: HeadsetId,
    pub relay: NodeId,
    pub site: SiteId,
    pub talk_channel: Option<ChannelId>,
    pub link: quality::LinkState,
    pub device_faults: DeviceFaults,
    /// A pooled device that no longer acts as its holder.
    pub is_locked: bool,
}

#[derive(Clone, Default)]
pub struct SoftState {
    /// The last report of each reachable relay, and when it arrived.
    relays: OrdMap<NodeId, (RelayReport, Instant)>,
    /// An unreachable relay keeps its last report.
    pub relay_health: OrdMap<NodeId, Arc<RelayHealth>>,
    /// An unreachable relay's sessions stay, as the last known location of its headsets.
    sessions: OrdMap<(UserId, HeadsetId, NodeId), ReportedSession>,
    /// The keys of `sessions`, by relay.
    relay_headsets: OrdMap<NodeId, OrdSet<(UserId, HeadsetId)>>,
    /// The source and time of the last refused copy of each relay.
    pub duplicate_relays: OrdMap<NodeId, (SocketAddr, Instant)>,
    topology_revision: Revision,
    /// The first and the last of the uninterrupted calls of `record_outages`.
    observed_times: Option<(Instant, Instant)>,
    pub quality: quality::QualityHistory,
    pub access_points: access_points::AccessPointHistory,
    pub collector: crate::history::Collector,
    pub sightings: sightings::Sightings,
    /// Reports name certificates, and readers ask about the users who hold them in these routes.
    pub routes: Snapshot,
}

impl SoftState {
    pub fn handle_message(
        &mut self,
        now: Instant,
        wall_time: Timestamp,
        relay: NodeId,
        message: RelayToControl,
    ) {
        match message {
            RelayToControl::Status(report) => drop(self.relays.insert(relay, (report, now))),
            RelayToControl::Health(mut health) => {
                // Only a restart makes a relay forget an outage before a headset returns.
                if !health.has_had_headsets
                    && let Some(previous) = self.relay_health.get(&relay)
                {
                    health.lost_headset_count =
                        health.lost_headset_count.max(previous.lost_headset_count);
                }
                self.relay_health.insert(relay, health.into());
            }
            RelayToControl::Sessions(reports) => {
                if reports.is_complete {
                    self.remove_sessions(relay);
                }
                for report in reports.sessions {
                    self.update_session(wall_time, relay, &report);
                }
            }
            _ => {}
        }
    }

    fn update_session(&mut self, wall_time: Timestamp, relay: NodeId, report: &SessionReport) {
        let (user, headset, site) =
            (UserId(report.user), HeadsetId(report.headset), SiteId(report.site));
        if let Some(statistics) = &report.statistics {
            self.quality.add_statistics(wall_time, site, statistics);
            self.access_points.add_statistics(wall_time, site, statistics);
            self.collector.add_statistics(wall_time, (user, headset), site, statistics);
        }
        let is_heard = report.is_attached && report.is_reachable;
        let sessions = self.iter_last_sessions(user).filter(|session| session.headset == headset);
        let sessions: Vec<ReportedSession> = sessions.cloned().collect();
        let mut hearing =
            sessions.iter().filter(|session| self.relays.contains_key(&session.relay));
        if is_heard && hearing.clone().next().is_none() {
            self.collector.record_return(wall_time, (user, headset));
        } else if !is_heard
            && hearing.next().is_some_and(|last| last.relay == relay)
            && hearing.next().is_none()
        {
            self.collector.record_departure(wall_time, (user, headset), report.is_attached);
        }
        let previous_link = sessions.first().map(|session| session.link).unwrap_or_default();
        let link = report.statistics.as_ref().map_or(previous_link, Into::into);
        for session in &sessions {
            if session.link != link {
                let updated = ReportedSession { link, ..session.clone() };
                self.sessions.insert((user, headset, session.relay), updated);
            }
        }
        let relay_headsets = self.relay_headsets.entry(relay).or_default();
        if !is_heard {
            relay_headsets.remove(&(user, headset));
            self.sessions.remove(&(user, headset, relay));
            return;
        }
        relay_headsets.insert((user, headset));
        self.sightings.record_report(wall_time, report);
        let device_faults = report.device_faults.unwrap_or_default();
        let session = ReportedSession {
            user,
            headset,
            relay,
            site,
            // A held button sends silence from a lost microphone.
            talk_channel: report
                .talk_channel
                .map(ChannelId)
                .filter(|_| !device_faults.is_microphone_lost),
            link,
            device_faults,
            is_locked: report.device_details.is_some_and(|details| details.is_locked),
        };
        self.sessions.insert((user, headset, relay), session);
    }

    fn remove_sessions(&mut self, relay: NodeId) {
        for (user, headset) in self.relay_headsets.remove(&relay).unwrap_or_default() {
            self.sessions.remove(&(user, headset, relay));
        }
    }

    /// Returns the address of a copy of `relay` that still dials.
    pub fn find_duplicate(&self, relay: NodeId) -> Option<SocketAddr> {
        const DUPLICATE_TIMEOUT: Duration = Duration::from_secs(30);
        let (address, refused_at) = self.duplicate_relays.get(&relay)?;
        (refused_at.elapsed() < DUPLICATE_TIMEOUT).then_some(*address)
    }

    pub fn mark_unreachable(&mut self, relay: NodeId) {
        self.relays.remove(&relay);
    }

    pub fn remove_expired(&mut self, now: Instant, topology: &Topology) {
        for (relay, (_, reported_at)) in &self.relays.clone() {
            if now - *reported_at > STATUS_TIMEOUT {
                self.mark_unreachable(*relay);
            }
        }
        if std::mem::replace(&mut self.topology_revision, topology.revision) != topology.revision {
            for relay in self.relay_headsets.clone().keys() {
                if !self.relays.contains_key(relay) && !topology.nodes.contains_key(relay) {
                    self.remove_sessions(*relay);
                }
            }
        }
    }

    /// Returns `None` for an unreachable relay.
    pub fn get_relay_report(&self, relay: NodeId) -> Option<&RelayReport> {
        Some(&self.relays.get(&relay)?.0)
    }

    /// Returns `None` for an unreachable relay.
    pub fn get_relay_health(&self, relay: NodeId) -> Option<&RelayHealth> {
        self.get_relay_report(relay).and(self.relay_health.get(&relay).map(Arc::as_ref))
    }

    fn iter_last_sessions(&self, user: UserId) -> impl Iterator<Item = &ReportedSession> {
        let first = (user, HeadsetId(0), NodeId(0));
        let last = (user, HeadsetId(u32::MAX), NodeId(u32::MAX));
        self.sessions.range(first..=last).map(|(_, session)| session)
    }

    /// Includes the sessions of the device that `user` holds, unless that is locked.
    pub fn iter_sessions(&self, user: UserId) -> impl Iterator<Item = &ReportedSession> {
        let device = self.routes.users.get(&user).and_then(|user| user.device);
        let sessions = [user].into_iter().chain(device).flat_map(|id| self.iter_last_sessions(id));
        let sessions = sessions.filter(move |session| session.user == user || !session.is_locked);
        sessions.filter(|session| self.relays.contains_key(&session.relay))
    }

    pub fn is_online(&self, user: UserId) -> bool {
        self.iter_sessions(user).next().is_some()
    }

    pub fn has_poor_link(&self, user: UserId) -> bool {
        self.iter_sessions(user).any(|session| session.link.is_poor)
    }

    /// Returns `None` for a device, and for a user who is offline.
    pub fn find_presence(&self, user: UserId) -> Option<PresenceRow> {
        let is_device =
            self.routes.users.get(&user).is_some_and(|user| user.kind == UserKind::Device);
        let rows = self.iter_sessions(user).filter(|_| !is_device).map(|session| {
            let flags = u8::from(session.link.is_poor)
                | u8::from(session.device_faults.is_microphone_lost) << 1
                | u8::from(session.device_faults.is_earpiece_lost) << 2
                | u8::from(session.link.is_first_lost) << 4
                | u8::from(session.link.is_second_lost) << 5
                | u8::from(session.link.has_power_save) << 6;
            let channel = session.talk_channel.filter(|channel| channel.is_named());
            PresenceRow(user, session.site, flags, channel)
        });
        rows.reduce(|first, next| PresenceRow(user, first.1, first.2 | next.2, first.3.or(next.3)))
    }

    /// Returns one row per online user, in id order.
    pub fn collect_presence(&self) -> Vec<PresenceRow> {
        let users = self.collect_changed_users(&Self::default());
        users.into_iter().filter_map(|user| self.find_presence(user)).collect()
    }

    /// Returns each user whose sessions differ from those of `older`, at a cost in proportion to the
    /// difference. It omits the users whom only a sign-in or a sign-out has changed.
    pub fn collect_changed_users(&self, older: &Self) -> BTreeSet<UserId> {
        let changed = older.sessions.diff(&self.sessions).map(|item| match item {
            DiffItem::Add(key, _)
            | DiffItem::Remove(key, _)
            | DiffItem::Update { new: (key, _), .. } => key.0,
        });
        let relays = older.relay_headsets.iter().filter(|(relay, _)| {
            self.relays.contains_key(*relay) != older.relays.contains_key(*relay)
        });
        let of_relays = relays.flat_map(|(_, headsets)| headsets).map(|(user, _)| *user);
        changed.chain(of_relays).map(|user| self.routes.get_acting_user(user)).collect()
    }
}
