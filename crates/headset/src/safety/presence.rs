//! Who can be reached on this headset's channels, according to its primary relay.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_audio::Cue;
use quayvox_protocol::access::Reachability;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{ChannelId, UserId, View};

use super::Alarms;
use crate::Event;
use crate::connection::Connections;
use crate::outputs::Outputs;

#[derive(Default)]
pub(crate) struct Presence {
    /// The standby's reports are kept for a failover.
    reports: BTreeMap<(ConnectionId, ChannelId), Reachability>,
    /// The primary's latest report for each channel of the view.
    current: BTreeMap<ChannelId, Reachability>,
    /// Unacknowledged members of safety-critical channels who are unreachable or have a device fault.
    dropped_members: BTreeSet<(ChannelId, UserId)>,
}

impl Presence {
    pub fn record_report(&mut self, connection: ConnectionId, report: Reachability) {
        self.reports.insert((connection, ChannelId(report.channel)), report);
    }

    /// Returns true unless the primary has reported otherwise.
    pub fn has_listeners(&self, channel: ChannelId) -> bool {
        self.current.get(&channel).is_none_or(|report| report.has_listeners)
    }

    pub fn acknowledge_dropped_members(&mut self) {
        self.dropped_members.clear();
    }

    /// Adopts the primary's reports, and raises or clears the alarms that follow from them. A
    /// member who is moved away counts as dropped too: the others can no longer hear that member.
    pub fn update_alarms(
        &mut self,
        now: LocalTime,
        view: &View,
        connections: &Connections,
        alarms: &mut Alarms,
        outputs: &mut Outputs,
    ) {
        self.reports.retain(|(connection, _), _| connections.is_open(*connection));
        self.current.retain(|channel, _| view.get_channel(*channel).is_some());
        let Some(primary) = connections.get_primary() else { return };
        for channel in &view.channels {
            let Some(report) = self.reports.get(&(primary.connection, channel.id)) else {
                continue;
            };
            let previous = self.current.insert(channel.id, report.clone()).unwrap_or_default();
            for user in iter_dropped_members(&previous, report) {
                if channel.safety_critical
                    && user != view.user.id
                    && self.dropped_members.insert((channel.id, user))
                {
                    outputs.emit_event(Event::MemberDropped { channel: channel.id, user });
                    alarms.raise_alarm(now, Cue::MemberDropped, outputs);
                }
            }
        }
        self.dropped_members.retain(|(channel, user)| {
            self.current.get(channel).is_some_and(|report| !report.online_members.contains(&user.0))
        });
        alarms.set_active(now, Cue::MemberDropped, !self.dropped_members.is_empty(), outputs);
        let is_partitioned = self.current.values().any(|report| report.is_partitioned);
        alarms.set_active(now, Cue::MembersUnreachable, is_partitioned, outputs);
    }
}

/// Yields the members who went offline since `previous`, then those with a new device fault.
fn iter_dropped_members<'a>(
    previous: &'a Reachability,
    current: &'a Reachability,
) -> impl Iterator<Item = UserId> {
    let offline = previous.online_members.iter().filter(|id| !current.online_members.contains(id));
    let faulty = current.faulty_members.iter().filter(|id| !previous.faulty_members.contains(id));
    offline.chain(faulty).copied().map(UserId)
}
