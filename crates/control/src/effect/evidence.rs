//! The revisions that relays and headsets have confirmed, from the relays' reports.

use std::collections::BTreeSet;
use std::time::Duration;

use imbl::OrdMap;
use quayvox_protocol::access::{
    Duty, LOST_CONTACT_LIFETIME, PRESENCE_TIMEOUT, SESSION_TIMEOUT, get_device_tag,
};
use quayvox_protocol::distribution::{RelayToControl, STATUS_TIMEOUT, SessionReport};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::{DutyRecord, DutyRecords};
use quayvox_routing::{HeadsetId, NodeId, Revision, Role, SiteId, Snapshot, Topology, UserId};

use super::former_headsets::FormerHeadsets;

/// No frame plays later than this after its capture.
const MAX_FRAME_AGE: Duration = Duration::from_millis(300);
/// A running headset returns to a restarted relay within this time.
const REATTACHMENT_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) type HeadsetKey = (UserId, HeadsetId);

/// The revision on a node's disk, with the earlier ones of the last `MAX_FRAME_AGE`.
#[derive(Clone, Default)]
pub(super) struct StoredRevisions(Vec<(Revision, LocalTime)>);

impl StoredRevisions {
    fn record_revision(&mut self, now: LocalTime, revision: Revision) {
        self.0.retain(|(earlier, _)| *earlier <= revision);
        if self.get_newest() != Some(revision) {
            self.0.drain(..self.find_settled_index(now).unwrap_or(0));
            self.0.push((revision, now));
        }
    }

    pub fn get_newest(&self) -> Option<Revision> {
        self.0.last().map(|(revision, _)| *revision)
    }

    /// Returns a revision before which the node sent no frame that can still play.
    pub fn get_settled(&self, now: LocalTime) -> Option<Revision> {
        self.find_settled_index(now).map(|index| self.0[index].0)
    }

    fn find_settled_index(&self, now: LocalTime) -> Option<usize> {
        self.0.iter().rposition(|(_, reported_at)| now - *reported_at >= MAX_FRAME_AGE)
    }
}

#[derive(Clone, Default)]
struct RelayEvidence {
    reported_at: LocalTime,
    is_connected: bool,
    is_current: bool,
    /// Its complete report has not arrived yet.
    has_new_connection: bool,
    stored: StoredRevisions,
    /// The headsets that the relay hears, or heard when it became unreachable.
    headsets: imbl::OrdSet<HeadsetKey>,
    /// Those that its complete report lacked, until they return or `absence_deadline` passes.
    absent_headsets: imbl::OrdSet<HeadsetKey>,
    absence_deadline: LocalTime,
}

impl RelayEvidence {
    fn is_reachable(&self, now: LocalTime) -> bool {
        self.is_connected && now - self.reported_at <= STATUS_TIMEOUT
    }
}

/// When and where a relay last heard a headset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LastContact {
    pub time: LocalTime,
    pub relay: NodeId,
    pub site: SiteId,
}

impl LastContact {
    /// Returns an upper bound, because a relay reports a silence only after `PRESENCE_TIMEOUT`.
    pub fn measure_max_silence(&self, now: LocalTime) -> Duration {
        now - self.time + PRESENCE_TIMEOUT
    }
}

#[derive(Clone, Default)]
pub(super) struct HeadsetEvidence {
    /// The revision of the headset's view.
    pub applied: Option<Revision>,
    pub stored: StoredRevisions,
    /// Those whose `RelayEvidence::headsets` has this headset.
    relays: Vec<NodeId>,
    last_report: LastContact,
    /// Its session ended with a relay's process, and no relay has reported it since.
    is_absent: bool,
    /// It has not ended its last session, so it may still run with its old view.
    pub may_be_running: bool,
    /// It is unlocked, and its microphone and earpiece work.
    can_converse: bool,
    /// A pooled device that no longer acts as its holder.
    is_locked: bool,
    /// Its talk button is on an emergency.
    answers_emergency: bool,
    /// The greatest that it has stated.
    duty: Option<Duty>,
}

/// What is known of a headset's sessions, from the least to the most certain sign of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Contact {
    None,
    /// It had a session on a relay that is now unreachable, and was heard elsewhere long after that.
    Moved,
    /// It was last heard by a relay that is now unreachable or has just restarted, or at about that time.
    CutOff,
    Online,
}

/// Not replicated: a control node that restarts has no evidence until relays report again. Cloned
/// in constant time.
#[derive(Clone, Default)]
pub struct Evidence {
    now: LocalTime,
    relays: OrdMap<NodeId, RelayEvidence>,
    headsets: OrdMap<HeadsetKey, std::sync::Arc<HeadsetEvidence>>,
    /// The size of `headsets` after revoked ones were last removed.
    retained_count: usize,
    pub(super) former_headsets: FormerHeadsets,
}

impl Evidence {
    /// Returns a copy that judges timeouts at `now`.
    pub(crate) fn capture(&self, now: LocalTime) -> Self {
        Self { now, ..self.clone() }
    }

    pub fn get_capture_time(&self) -> LocalTime {
        self.now
    }

    pub(crate) fn record_message(
        &mut self,
        now: LocalTime,
        node: NodeId,
        message: &RelayToControl,
    ) {
        let relay = self.relays.entry(node).or_default();
        match message {
            RelayToControl::Status(report) => {
                (relay.reported_at, relay.is_connected) = (now, true);
                relay.is_current = report.is_current;
                if report.has_detected_fork {
                    relay.stored = StoredRevisions::default();
                }
                if !relay.has_new_connection && now >= relay.absence_deadline {
                    for key in std::mem::take(&mut relay.absent_headsets) {
                        self.edit_headset(key).is_absent = false;
                    }
                }
            }
            RelayToControl::Sessions(reports) => {
                relay.reported_at = now;
                if let Some(stored) = reports.stored {
                    relay.stored.record_revision(now, stored.into());
                }
                if reports.is_complete {
                    let listed = std::mem::take(&mut relay.headsets);
                    relay.absent_headsets.extend(listed.iter().copied());
                    (relay.has_new_connection, relay.absence_deadline) =
                        (false, now + REATTACHMENT_TIMEOUT);
                    for key in listed {
                        let headset = self.edit_headset(key);
                        headset.relays.retain(|other| *other != node);
                        headset.is_absent = headset.relays.is_empty();
                    }
                }
                reports.sessions.iter().for_each(|report| self.record_session(now, node, report));
            }
            _ => {}
        }
    }

    /// Returns the newest revision of a view that a headset has presented to a relay.
    pub(crate) fn find_newest_view(&self) -> Option<Revision> {
        self.headsets.values().filter_map(|headset| headset.applied).max()
    }

    fn edit_headset(&mut self, key: HeadsetKey) -> &mut HeadsetEvidence {
        std::sync::Arc::make_mut(self.headsets.entry(key).or_default())
    }

    fn record_session(&mut self, now: LocalTime, relay: NodeId, report: &SessionReport) {
        let key = (UserId(report.user), HeadsetId(report.headset));
        let headset = self.edit_headset(key);
        let (was_heard, is_heard) =
            (headset.relays.contains(&relay), report.is_attached && report.is_reachable);
        headset.relays.retain(|other| *other != relay);
        if let Some(stored) = report.stored.map(Revision::from).max(headset.stored.get_newest()) {
            headset.stored.record_revision(now, stored);
        }
        headset.duty = headset.duty.max(report.device_details.and_then(|details| details.duty));
        if is_heard {
            headset.relays.push(relay);
            (headset.is_absent, headset.may_be_running) = (false, true);
            headset.answers_emergency =
                report.device_details.is_some_and(|details| details.answered_sender.is_some());
            let faults = report.device_faults.unwrap_or_default();
            headset.is_locked = report.device_details.is_some_and(|details| details.is_locked);
            headset.can_converse =
                !(faults.is_microphone_lost || faults.is_earpiece_lost || headset.is_locked);
            // A new session may belong to a headset that has restarted.
            headset.applied =
                report.applied.map(Into::into).max(headset.applied.filter(|_| was_heard));
            headset.last_report = LastContact { time: now, relay, site: SiteId(report.site) };
        } else if was_heard {
            headset.may_be_running = report.is_attached;
            headset.last_report = LastContact { time: now, relay, ..headset.last_report };
        } else if headset.last_report == LastContact::default() {
            // It fell silent before this node started.
            headset.may_be_running |= report.is_attached;
        }
        match (was_heard, is_heard) {
            (false, true) => _ = self.relays[&relay].headsets.insert(key),
            (true, false) => _ = self.relays[&relay].headsets.remove(&key),
            _ => {}
        }
    }

    pub(crate) fn record_connection(&mut self, relay: NodeId) {
        self.relays.entry(relay).or_default().has_new_connection = true;
    }

    pub(crate) fn mark_unreachable(&mut self, relay: NodeId) {
        self.relays.entry(relay).or_default().is_connected = false;
    }

    /// Its mean cost is independent of the number of headsets.
    /// A revoked headset stays while a relay may still serve it.
    pub(crate) fn remove_revoked(&mut self, snapshot: &Snapshot) {
        self.remove_sessions_of_removed_relays(&snapshot.topology);
        let mut former_headsets = self.former_headsets.clone();
        former_headsets.record_snapshot(snapshot, || self.get_oldest_revision(snapshot));
        self.former_headsets = former_headsets;
        if self.headsets.len() > 2 * self.retained_count.max(snapshot.users.len()) {
            let headsets = std::mem::take(&mut self.headsets).into_iter();
            self.headsets = headsets
                .filter(|((user, id), headset)| {
                    !headset.relays.is_empty() || snapshot.is_enrolled(*user, *id)
                })
                .collect();
            self.retained_count = self.headsets.len();
        }
    }

    fn remove_sessions_of_removed_relays(&mut self, topology: &Topology) {
        // A relay that still reports may only be newer than `topology`.
        let now = self.relays.values().map(|relay| relay.reported_at).max().unwrap_or_default();
        let removed = self
            .relays
            .iter()
            .filter(|(id, relay)| !relay.is_reachable(now) && !topology.nodes.contains_key(id));
        for relay in Vec::from_iter(removed.map(|(id, _)| *id)) {
            let RelayEvidence { headsets, absent_headsets, .. } =
                self.relays.remove(&relay).unwrap_or_default();
            for key in headsets {
                self.edit_headset(key).relays.retain(|other| *other != relay);
            }
            for key in absent_headsets {
                self.edit_headset(key).is_absent = false;
            }
        }
    }

    /// Returns the revision that every relay of `snapshot` has stored; `None` if one's is unknown.
    pub(super) fn get_oldest_revision(&self, snapshot: &Snapshot) -> Option<Revision> {
        let relays = snapshot.topology.iter_nodes(Role::Relay);
        let revisions = relays.map(|relay| self.get_relay_revisions(relay.id)?.get_newest());
        revisions.min().unwrap_or(Some(snapshot.revision))
    }

    /// Returns the newest revision that a reachable relay has stored, if one of them is current.
    pub fn find_newest_revision(&self) -> Option<Revision> {
        let relays = self.relays.iter().filter(|(id, _)| self.is_reachable(**id));
        let relays = Vec::from_iter(relays.map(|(_, relay)| relay));
        let newest = relays.iter().filter_map(|relay| relay.stored.get_newest()).max();
        newest.filter(|_| relays.iter().any(|relay| relay.is_current))
    }

    pub fn is_reachable(&self, relay: NodeId) -> bool {
        self.relays.get(&relay).is_some_and(|relay| relay.is_reachable(self.now))
    }

    /// Returns the sites that have relays, none of them reachable.
    pub fn collect_unreachable_sites(&self, topology: &Topology) -> BTreeSet<SiteId> {
        let mut sites = BTreeSet::from_iter(topology.iter_nodes(Role::Relay).map(|node| node.site));
        for relay in topology.iter_nodes(Role::Relay).filter(|relay| self.is_reachable(relay.id)) {
            sites.remove(&relay.site);
        }
        sites
    }

    pub(super) fn get_relay_revisions(&self, relay: NodeId) -> Option<&StoredRevisions> {
        self.relays.get(&relay).map(|relay| &relay.stored)
    }

    pub(super) fn get_headset(&self, key: HeadsetKey) -> Option<&HeadsetEvidence> {
        self.headsets.get(&key).map(AsRef::as_ref)
    }

    /// Includes revoked headsets, and the sessions of unreachable relays.
    pub(super) fn iter_attached_headsets(&self, user: UserId) -> impl Iterator<Item = HeadsetId> {
        let headsets = self.headsets.range((user, HeadsetId(0))..=(user, HeadsetId(u32::MAX)));
        headsets.filter(|(_, headset)| !headset.relays.is_empty()).map(|((_, id), _)| *id)
    }

    /// Returns the headsets of `user` that a relay hears, or that a cut-off relay may still serve.
    pub fn iter_possible_headsets(&self, user: UserId) -> impl Iterator<Item = HeadsetId> {
        self.iter_attached_headsets(user).filter(move |id| {
            self.classify_contact(&self.headsets[&(user, *id)]) >= Contact::CutOff
        })
    }

    /// Returns whether a headset with a certificate of `user` is online, and fit for a call.
    pub(crate) fn can_converse(&self, user: UserId) -> bool {
        let mut headsets = self.iter_attached_headsets(user).map(|id| &self.headsets[&(user, id)]);
        headsets.any(|headset| {
            headset.can_converse && self.classify_contact(headset) == Contact::Online
        })
    }

    pub(crate) fn is_answering_emergency(&self, user: UserId) -> bool {
        self.iter_attached_headsets(user).any(|id| self.headsets[&(user, id)].answers_emergency)
    }

    pub(super) fn classify_contact(&self, headset: &HeadsetEvidence) -> Contact {
        let contacts = headset.relays.iter().map(|relay| {
            if self.is_reachable(*relay) {
                Contact::Online
            } else if headset.last_report.time < self.relays[relay].reported_at + SESSION_TIMEOUT {
                Contact::CutOff
            } else {
                Contact::Moved
            }
        });
        contacts.max().unwrap_or(if headset.is_absent { Contact::CutOff } else { Contact::None })
    }

    pub(crate) fn is_locked(&self, key: HeadsetKey) -> bool {
        self.get_headset(key).is_some_and(|headset| headset.is_locked)
    }

    /// Yields the headsets that were last heard at `site`, and have not been powered off since.
    pub(crate) fn iter_running_headsets(&self, site: SiteId) -> impl Iterator<Item = HeadsetKey> {
        let running = self.headsets.iter().filter(|(_, headset)| headset.may_be_running);
        let reported = running.filter(|(_, headset)| headset.last_report != LastContact::default());
        reported.filter(move |(_, headset)| headset.last_report.site == site).map(|(key, _)| *key)
    }

    /// Returns `None` if no relay has reported the headset since this node started.
    pub fn find_last_contact(&self, user: UserId, headset: HeadsetId) -> Option<LastContact> {
        let headset = self.get_headset((user, headset))?;
        let sessions = headset.relays.iter().map(|&relay| LastContact {
            time: self.relays[&relay].reported_at,
            relay,
            ..headset.last_report
        });
        let reported =
            Some(headset.last_report).filter(|contact| *contact != LastContact::default());
        sessions.chain(reported).max_by_key(|contact| contact.time)
    }

    /// Returns the duties of the headsets that were recently running at the site of `relay`.
    pub(crate) fn collect_duties(
        &self,
        now: LocalTime,
        snapshot: &Snapshot,
        relay: NodeId,
    ) -> DutyRecords {
        let site = snapshot.topology.nodes.get(&relay).map(|node| node.site);
        let keys = site.into_iter().flat_map(|site| self.iter_running_headsets(site));
        let records = keys.filter_map(|key @ (subject, headset)| {
            let silence = now - self.find_last_contact(subject, headset)?.time;
            let user = snapshot.users.get(&snapshot.get_acting_user(subject))?;
            (silence < LOST_CONTACT_LIFETIME).then_some(DutyRecord {
                user: user.id.0,
                device_tag: get_device_tag(user, key).into(),
                duty: self.get_headset(key)?.duty?,
                silence_s: silence.as_secs() as u32,
                is_restored: true,
                ..DutyRecord::default()
            })
        });
        DutyRecords { records: records.collect() }
    }

    /// Returns whether a relay has heard the headset, and it has not powered off in order since.
    pub fn may_be_running(&self, user: UserId, headset: HeadsetId) -> bool {
        self.get_headset((user, headset)).is_some_and(|headset| headset.may_be_running)
    }
}
