//! The evacuations that this relay holds: their disk entries, and their exchange with other nodes.
//! See `journal/evacuation.md`.

mod message_store;
mod roll_call;
mod sessions;
mod voice;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use prost::Message;
use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::evacuation::{
    Evacuation, EvacuationId, EvacuationTable, Evacuations, MergeOutcome,
};
use quayvox_protocol::signing::Signer;
use quayvox_protocol::storage::Entries;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::TrunkMessage;
use quayvox_routing::{ChannelId, NodeId, SiteId};

use self::message_store::MessageStore;
use self::roll_call::RollCalls;
pub(super) use self::sessions::SessionEvacuations;
use super::Coordinator;

const TABLE_KEY: &[u8] = b"evacuations";
/// A slow or failing disk delays the report to the control nodes by at most this long.
const WRITE_TIMEOUT: Duration = Duration::from_millis(200);

/// Where a copy of an evacuation comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EvacuationSource {
    /// This relay has made it.
    Local,
    Control(ConnectionId),
    Peer(NodeId),
    Headset,
}

#[derive(Default)]
pub(super) struct EvacuationState {
    table: EvacuationTable,
    /// The starts and ends that the control nodes have not been sent, each with its deadline.
    unreported: BTreeMap<EvacuationId, LocalTime>,
    /// Those of `unreported` that the outstanding write makes durable.
    writing: BTreeSet<EvacuationId>,
    /// The evacuation channels of the forwarding snapshot.
    channels: BTreeSet<ChannelId>,
    roll_calls: RollCalls,
    pub message: MessageStore,
    /// The Unix time minus the local time, in milliseconds.
    clock_offset_ms: i64,
}

impl EvacuationState {
    pub fn load(entries: &Entries) -> Self {
        let stored: Evacuations =
            entries.get(TABLE_KEY).and_then(|value| decode_entry(value)).unwrap_or_default();
        Self {
            table: stored.evacuations.into_iter().collect(),
            roll_calls: RollCalls::load(entries),
            message: MessageStore::load(entries),
            ..Self::default()
        }
    }

    pub fn set_wall_clock(&mut self, now: LocalTime, time_ms: i64) {
        self.clock_offset_ms = time_ms - (now.as_micros() / 1000) as i64;
    }

    /// Call it when a write with all entries starts.
    pub fn record_write_start(&mut self) {
        self.writing = self.unreported.keys().copied().collect();
    }

    pub fn has_active_evacuation(&self) -> bool {
        self.table.iter_active().next().is_some()
    }

    fn convert_to_unix_ms(&self, time: LocalTime) -> i64 {
        self.clock_offset_ms + (time.as_micros() / 1000) as i64
    }

    fn iter_active(&self, site: SiteId) -> impl Iterator<Item = &Evacuation> {
        self.table.iter_at_site(site).filter(|evacuation| evacuation.is_active())
    }

    fn collect_all(&self) -> Option<Evacuations> {
        (!self.table.is_empty()).then(|| self.table.iter_evacuations().cloned().collect())
    }
}

fn decode_entry<M: Message + Default>(value: &[u8]) -> Option<M> {
    M::decode(value)
        .inspect_err(|error| tracing::error!(%error, "ignoring a stored entry of an evacuation"))
        .ok()
}

impl Coordinator {
    /// Merges `copies`, and passes each change on. Returns those that their holder must end.
    pub(super) fn merge_evacuations(
        &mut self,
        now: LocalTime,
        source: EvacuationSource,
        copies: impl IntoIterator<Item = Evacuation>,
    ) -> Vec<Evacuation> {
        let (mut changed, mut answers) = (Vec::new(), Vec::new());
        let (mut has_advanced, mut needs_write) = (false, false);
        for copy in copies {
            // A headset may present a copy by a removed relay.
            let is_trusted = |signer| match signer {
                Signer::Relay(relay) => (self.snapshot.as_ref())
                    .is_some_and(|snapshot| snapshot.topology.nodes.contains_key(&relay)),
                _ => true,
            };
            // A node could sign any order itself, and its copy may precede a rotation of the CA.
            let verify = |copy: &Evacuation| {
                source != EvacuationSource::Headset
                    || copy.verify_orders(&*self.config.keyring, is_trusted)
            };
            let (id, table) = (copy.id, &mut self.evacuations.table);
            let outcome = table.merge_evacuation(copy.clone(), verify);
            let held = table.get_evacuation(id).cloned();
            match outcome {
                MergeOutcome::Advanced => {
                    let is_active = copy.is_active();
                    tracing::warn!(%id, is_active, copy.is_drill, "an evacuation has changed");
                    self.evacuations.unreported.entry(id).or_insert(now + WRITE_TIMEOUT);
                    self.evacuations.writing.remove(&id);
                    changed.extend(held.or(Some(copy)));
                    has_advanced = true;
                }
                MergeOutcome::Extended => changed.extend(held),
                MergeOutcome::Logged => needs_write = true,
                MergeOutcome::Ended => answers.extend(held),
                MergeOutcome::Obsolete if source == EvacuationSource::Headset => {
                    answers.push(Evacuation { end: Some(Default::default()), ..copy })
                }
                MergeOutcome::Unverified => {
                    tracing::warn!(%id, "refusing an evacuation whose signature is not valid")
                }
                MergeOutcome::Obsolete | MergeOutcome::Unchanged => {}
            }
        }
        if needs_write || !changed.is_empty() {
            let value = self.evacuations.collect_all().unwrap_or_default().encode_to_vec();
            self.replica.store.set_entry(TABLE_KEY.to_vec(), value);
        }
        if !changed.is_empty() {
            // Evacuations are rare, so every relay floods, and any path suffices.
            self.send_to_peers(TrunkMessage::Evacuations(changed.into_iter().collect()), |_| true);
            self.publish_alert_channels(now);
            self.mark_evacuation_channels_dirty();
        }
        if has_advanced {
            self.schedule_evacuation_deliveries(now);
        }
        answers
    }

    pub(super) fn merge_node_evacuations(
        &mut self,
        now: LocalTime,
        source: EvacuationSource,
        copies: Evacuations,
    ) {
        if matches!(source, EvacuationSource::Control(_)) {
            self.evacuations.roll_calls.reopen_archived(&copies.evacuations);
        }
        let answers =
            Evacuations::from_iter(self.merge_evacuations(now, source, copies.evacuations));
        match source {
            _ if answers.evacuations.is_empty() => {}
            EvacuationSource::Peer(node) => {
                self.send_to_peer(node, TrunkMessage::Evacuations(answers))
            }
            EvacuationSource::Control(connection) => self
                .outbox
                .send_message(connection, RelayToControl::Evacuations(answers).into_bytes()),
            EvacuationSource::Local | EvacuationSource::Headset => {}
        }
    }

    pub(super) fn send_evacuations_to_peer(&mut self, node: NodeId) {
        if let Some(evacuations) = self.evacuations.collect_all() {
            self.send_to_peer(node, TrunkMessage::Evacuations(evacuations));
        }
    }

    pub(super) fn send_evacuations_to_control(&mut self, connection: ConnectionId) {
        let Some(evacuations) = self.evacuations.collect_all() else { return };
        self.outbox.send_message(connection, RelayToControl::Evacuations(evacuations).into_bytes());
        for roll_call in self.evacuations.roll_calls.iter_complete() {
            let message = RelayToControl::RollCall(roll_call);
            self.outbox.send_bulk_message(connection, message.into_bytes());
        }
    }

    /// Sends the control nodes the starts and ends that are written, or whose write is overdue.
    pub(super) fn report_evacuations(&mut self, now: LocalTime, has_written: bool) {
        let EvacuationState { table, unreported, writing, .. } = &mut self.evacuations;
        let due = unreported
            .extract_if(.., |id, deadline| *deadline <= now || has_written && writing.contains(id));
        let due =
            Evacuations::from_iter(due.filter_map(|(id, _)| table.get_evacuation(id).cloned()));
        if !due.evacuations.is_empty() {
            self.send_to_controls(RelayToControl::Evacuations(due));
        }
    }

    pub(super) fn maintain_evacuations(&mut self, now: LocalTime) {
        self.report_evacuations(now, false);
        self.maintain_roll_calls(now);
        // The relays of this site may have changed.
        self.mark_evacuation_channels_dirty();
    }
}
