//! Tells each headset who can be reached on its channels. Only its primary does so, with only the
//! changes, and in the headset's own slot unless the channel is small.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quayvox_protocol::access::{MemberList, Reachability, RelayMessage};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{ChannelId, Revision};

use super::Coordinator;
use super::audience::Audience;
use super::member_log::{Extent, MemberLog};
use super::presence::has_newer_lineage;
use super::sessions::AttachedSession;

/// A channel with fewer members cannot crowd an access point, so its reports do not wait.
const MIN_PACED_MEMBER_COUNT: usize = 16;
/// The slot period for the changes of a list over the headset limit. The relay needs up to 1.6 s
/// of the alarm's 2 s to notice a loss.
const LARGE_LIST_PERIOD: Duration = Duration::from_millis(300);
/// The slot period for changes that can only end an alarm.
const RETURN_PERIOD: Duration = Duration::from_secs(1);

/// What one headset is to know of one channel.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Summary {
    has_listeners: bool,
    is_behind: bool,
    has_newer_lineage: bool,
    is_over_limit: bool,
    replaces_primary: bool,
    /// `ChannelReports::site_serial`.
    site_serial: u64,
    /// On a safety-critical channel, with `MemberLog::get_serial`.
    members: Option<(Extent, u64)>,
}

/// One session that hears a channel.
#[derive(Default)]
pub(super) struct Recipient {
    /// `None` until the channel's first refresh.
    current: Option<Summary>,
    sent: Option<Summary>,
}

/// What the reports of one channel have in common.
#[derive(Default)]
pub(super) struct ChannelReports {
    members: MemberLog,
    partitioned_sites: Vec<u32>,
    unknown_sites: Vec<u32>,
    /// Counts the changes of those two lists.
    site_serial: u64,
    /// Of the latest refresh.
    revision: Revision,
    /// The messages since then, by summary, base serial, and `Attach::accepts_member_list`.
    messages: BTreeMap<(Summary, Option<u64>, bool), Bytes>,
}

fn encode_report(mut report: Reachability, list: Option<MemberList>, is_flat: bool) -> Bytes {
    match list {
        Some(list) if is_flat => {
            list.members.iter().for_each(|member| report.push_flat_member(member));
        }
        list => report.member_list = list,
    }
    RelayMessage::Reachability(report.into()).into_bytes()
}

/// A headset without `accepts_member_list` relies on its standby's reports after a failover.
fn needs_reports(session: &AttachedSession, summary: Option<Summary>) -> bool {
    session.state.is_primary
        || !session.accepts_member_list
        || summary.is_some_and(|summary| summary.replaces_primary)
}

impl Recipient {
    /// Returns whether `ChannelReports::take_message` has one for `session`.
    fn has_message(&self, session: &AttachedSession) -> bool {
        self.current != self.sent
            && session.state.is_reachable
            && (needs_reports(session, self.current) || self.sent.is_some())
    }
}

impl ChannelReports {
    /// Returns the slot period if `recipient` lacks only changes of members, and may wait longer
    /// than for other messages.
    fn find_long_period(&self, recipient: &Recipient) -> Option<Duration> {
        let (sent, current) = (recipient.sent?, recipient.current?);
        let (extent, base_serial) = sent.members?;
        if (Summary { members: current.members, ..sent }) != current || current.members?.0 != extent
        {
            None
        } else if self.members.has_urgent_change(extent, base_serial) {
            current.is_over_limit.then_some(LARGE_LIST_PERIOD)
        } else {
            Some(RETURN_PERIOD)
        }
    }

    fn take_message(
        &mut self,
        channel: ChannelId,
        recipient: &mut Recipient,
        session: &AttachedSession,
    ) -> Option<Bytes> {
        let summary = recipient.current.filter(|_| recipient.has_message(session))?;
        let report = Reachability { channel: channel.0, ..Reachability::default() };
        if !needs_reports(session, Some(summary)) {
            recipient.sent = None;
            return Some(encode_report(Reachability { is_withdrawn: true, ..report }, None, false));
        }
        let extent = summary.members.map(|(extent, _)| extent);
        let base = recipient.sent.replace(summary).and_then(|sent| sent.members);
        let base_serial = base.filter(|base| Some(base.0) == extent).map(|(_, serial)| serial);
        let is_flat = !session.accepts_member_list;
        let message = self.messages.entry((summary, base_serial, is_flat)).or_insert_with(|| {
            let mut report = Reachability {
                has_listeners: summary.has_listeners,
                is_behind: summary.is_behind,
                replaces_primary: summary.replaces_primary,
                is_partitioned: !self.partitioned_sites.is_empty() || summary.has_newer_lineage,
                partitioned_sites: self.partitioned_sites.clone(),
                unknown_sites: self.unknown_sites.clone(),
                revision: (extent.is_some() || summary.has_newer_lineage)
                    .then(|| self.revision.into()),
                ..report
            };
            let mut list = extent.map(|extent| self.members.build_list(extent, base_serial));
            if let Some(changes) = list.as_mut().filter(|_| is_flat) {
                let whole = self.members.build_list(Extent::All, None);
                let changed = std::mem::replace(changes, whole).members.into_iter();
                report.names = (changed.filter(|member| !member.name.is_empty()))
                    .map(|member| (member.user, member.name))
                    .collect();
            }
            encode_report(report, list, is_flat)
        });
        Some(message.clone())
    }
}

impl Coordinator {
    /// Recomputes the reports of the tracked channel `id`, and sends or schedules those that differ.
    pub(super) fn refresh_reports(&mut self, now: LocalTime, id: ChannelId, audience: &Audience) {
        let (Some(snapshot), Some(tracked)) = (&self.snapshot, self.channels.tracked.get_mut(&id))
        else {
            return;
        };
        let (mut reports, former_listeners) =
            (std::mem::take(&mut tracked.reports), std::mem::take(&mut tracked.former_listeners));
        let mut listeners = std::mem::take(&mut tracked.listeners);
        let channel = snapshot.channels.get(&id);
        let lift = channel.filter(|channel| channel.safety_critical);
        if let Some(lift) = lift.filter(|_| !(listeners.is_empty() && former_listeners.is_empty()))
        {
            let mut oldest_serials = [u64::MAX; 2];
            for (extent, serial) in listeners.values().filter_map(|entry| entry.sent?.members) {
                oldest_serials[extent as usize] = oldest_serials[extent as usize].min(serial);
            }
            reports.members.update_members(
                lift,
                |user| snapshot.users.get(&user).map(|user| &**user),
                |user, headsets| self.list_headsets(now, (snapshot, lift), user, headsets),
                oldest_serials,
            );
        }
        let sites = [&audience.partitioned_sites, &audience.unknown_sites]
            .map(|sites| Vec::from_iter(sites.iter().copied()));
        if [&reports.partitioned_sites, &reports.unknown_sites] != sites.each_ref() {
            [reports.partitioned_sites, reports.unknown_sites] = sites;
            reports.site_serial += 1;
        }
        reports.revision = snapshot.revision;
        reports.messages.clear();

        let member_count = channel.map_or(0, |channel| channel.listeners.len());
        let is_paced =
            member_count.max(listeners.len() + former_listeners.len()) >= MIN_PACED_MEMBER_COUNT;
        let (mut due, mut final_messages) = (Vec::new(), [None, None]);
        for (connection, _) in former_listeners.iter().filter(|(_, entry)| entry.sent.is_some()) {
            let Some(session) = self.sessions.by_connection.get_mut(connection) else { continue };
            let is_flat = !session.accepts_member_list;
            let message = final_messages[usize::from(is_flat)].get_or_insert_with(|| {
                let revision = lift.map(|_| snapshot.revision.into());
                let report =
                    Reachability { channel: id.0, is_final: true, revision, ..Default::default() };
                encode_report(report, lift.map(|_| reports.members.build_final_list()), is_flat)
            });
            session.final_reports.push(message.clone());
            due.push((*connection, None));
        }

        let is_starting =
            self.presence.start_deadline.is_some() && !reports.unknown_sites.is_empty();
        let alert_senders = id.get_alert_sender().map(|id| [id, snapshot.get_acting_user(id)]);
        let is_over_limit = lift.is_some() && reports.members.is_over_limit();
        let may_have_lost_report =
            is_over_limit && lift.is_some_and(|lift| self.has_failure_during_loss(now, lift));
        for (connection, recipient) in &mut listeners {
            let session = &self.sessions.by_connection[connection];
            let has_newer_lineage = has_newer_lineage(session, snapshot);
            let addressees = alert_senders.filter(|senders| !senders.contains(&session.user));
            let extent = lift.map(|lift| {
                // A relay that is behind does not know who may speak.
                let is_reduced = is_over_limit
                    && session.state.applied <= Some(snapshot.revision)
                    && session.accepts_member_list
                    && lift.get_speak_right(session.user).is_none();
                if is_reduced { Extent::Speakers } else { Extent::All }
            });
            let summary = Summary {
                has_listeners: !has_newer_lineage
                    && audience.reachable_members.iter().any(|(member, availability)| {
                        *member != session.user
                            && availability.can_hear()
                            && addressees.is_none_or(|addressees| addressees.contains(member))
                    }),
                is_behind: lift.is_some() && session.requested_rights > Some(snapshot.revision),
                has_newer_lineage,
                is_over_limit,
                replaces_primary: may_have_lost_report && !session.state.is_primary,
                site_serial: reports.site_serial,
                members: extent.map(|extent| (extent, reports.members.get_serial(extent))),
            };
            recipient.current = (!is_starting).then_some(summary);
            if !is_starting && recipient.has_message(session) {
                due.push((
                    *connection,
                    reports.find_long_period(recipient).map(|period| (session.user, period)),
                ));
            }
        }
        if let Some(tracked) = self.channels.tracked.get_mut(&id) {
            (tracked.reports, tracked.listeners) = (reports, listeners);
        }
        for (connection, slot) in due {
            match slot {
                _ if !is_paced && !self.pacer.has_large_batch(now) => {
                    self.send_channel_reports(connection, Some(id))
                }
                Some((user, period)) => self.pacer.schedule(now, connection, user, period),
                None => self.request_slot(now, connection),
            }
        }
        self.schedule_pacing();
    }

    /// Sends what the session lacks.
    pub(super) fn send_reachability(&mut self, connection: ConnectionId) {
        self.send_channel_reports(connection, None);
    }

    /// Sends the session's final reports, and what it lacks of `channel`, or of all if that is `None`.
    fn send_channel_reports(&mut self, connection: ConnectionId, channel: Option<ChannelId>) {
        let Some(session) = self.sessions.by_connection.get_mut(&connection) else { return };
        for message in std::mem::take(&mut session.final_reports) {
            self.outbox.send_message(connection, message);
        }
        for id in session.iter_channels().take_while(|_| channel.is_none()).chain(channel) {
            if let Some(tracked) = self.channels.tracked.get_mut(&id)
                && let Some(recipient) = tracked.listeners.get_mut(&connection)
                && let Some(message) = tracked.reports.take_message(id, recipient, session)
            {
                self.outbox.send_message(connection, message);
            }
        }
    }
}
