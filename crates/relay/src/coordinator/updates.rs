//! Verifies updates in their order of arrival, large ones in a job, and prepares the large changes
//! that are staged ahead of their update. See `journal/large-changes.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use quayvox_protocol::distribution::{Update, VerifiedUpdate, VerifyUpdateError};
use quayvox_protocol::signing::SignedSnapshot;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::TRUNK_VERSION;
use quayvox_routing::{NodeId, PreparedChange};
use quayvox_staging::{Payload, PayloadId, StagingEvent};

use super::Coordinator;
use super::jobs::{JobOutput, Jobs};
use super::replica::Reception;
use super::tunnels::is_tunnel;

/// In bytes. A smaller update takes about a millisecond.
const MIN_JOB_SIZE: usize = 4 << 10;
/// By then, the forwarders have let go of the replaced routes.
const FREEING_DELAY: Duration = Duration::from_millis(750);

#[derive(Clone, Copy)]
pub(super) enum UpdateSource {
    Control(ConnectionId),
    Peer(NodeId),
}

pub(super) struct CheckedUpdate {
    source: UpdateSource,
    update: Update,
    result: Result<VerifiedUpdate, VerifyUpdateError>,
}

#[derive(Default)]
pub(super) struct Updates {
    /// They wait for the job that verifies an earlier one.
    queue: VecDeque<(UpdateSource, Update)>,
    is_checking: bool,
    staged_changes: BTreeMap<PayloadId, Bytes>,
    prepared: Vec<PreparedChange>,
    /// The base of each recent large update, with its time, so that a job frees it last.
    replaced_routes: VecDeque<(LocalTime, SignedSnapshot)>,
}

impl Updates {
    pub fn free_replaced_routes(&mut self, now: LocalTime, jobs: &mut Jobs) {
        while let Some(routes) =
            self.replaced_routes.pop_front_if(|(time, _)| now - *time >= FREEING_DELAY)
        {
            jobs.drop_in_background(routes);
        }
    }

    /// Adds `prepared`, and drops each preparation whose change is no longer staged.
    pub fn restore_preparations(
        &mut self,
        prepared: impl IntoIterator<Item = PreparedChange>,
        jobs: &mut Jobs,
    ) {
        self.prepared.extend(prepared);
        let is_retired = |prepared: &mut PreparedChange| {
            let mut changes = self.staged_changes.values();
            changes.all(|change| change.as_ptr() != prepared.get_encoded_change().as_ptr())
        };
        self.prepared
            .extract_if(.., is_retired)
            .for_each(|retired| jobs.drop_in_background(retired));
    }
}

impl Coordinator {
    pub(super) fn queue_update(&mut self, now: LocalTime, source: UpdateSource, update: Update) {
        self.updates.queue.push_back((source, update));
        self.check_queued_updates(now);
    }

    fn check_queued_updates(&mut self, now: LocalTime) {
        while let Some((source, update)) =
            self.updates.queue.pop_front_if(|_| !self.updates.is_checking)
        {
            if self.replica.is_stale(&update, self.is_source_current(now, source)) {
                self.handle_reception(now, source, &update, Ok(Reception::Stale));
                continue;
            }
            let is_large = update.encoded_len() >= MIN_JOB_SIZE;
            let (base, keyring) =
                (self.replica.get_verified_head().cloned(), self.config.keyring.clone());
            let replaced = base.as_ref().filter(|_| is_large).cloned();
            let check_update = move |prepared: &mut Vec<PreparedChange>| {
                let result = update.apply_prepared(base.as_deref(), &*keyring, prepared);
                CheckedUpdate { source, update, result }
            };
            if is_large {
                self.updates.is_checking = true;
                self.updates.replaced_routes.extend(replaced.map(|routes| (now, routes)));
                let mut prepared = std::mem::take(&mut self.updates.prepared);
                self.jobs.start_urgent_job(move || {
                    JobOutput::Checked(check_update(&mut prepared).into(), prepared)
                });
            } else {
                self.accept_update(now, check_update(&mut Vec::new()));
            }
        }
    }

    pub(super) fn finish_check(&mut self, now: LocalTime, checked: CheckedUpdate) {
        self.updates.is_checking = false;
        self.accept_update(now, checked);
        self.check_queued_updates(now);
    }

    fn accept_update(
        &mut self,
        now: LocalTime,
        CheckedUpdate { source, update, result }: CheckedUpdate,
    ) {
        let reception = self.replica.accept_update(now, &update, result);
        self.handle_reception(now, source, &update, reception);
    }

    pub(super) fn handle_staging_events(&mut self) {
        while let Some(event) = self.staging.poll_event() {
            match event {
                StagingEvent::Received(id, compressed) => self.jobs.start_job(move || {
                    JobOutput::Unpacked(id, Payload::decompress(id, compressed))
                }),
                StagingEvent::Retired(id) => {
                    self.updates.staged_changes.remove(&id);
                    self.updates.restore_preparations(None, &mut self.jobs);
                }
            }
        }
    }

    pub(super) fn stage_change(&mut self, now: LocalTime, payload: Payload) {
        let (id, change) = (payload.get_id(), payload.get_bytes().clone());
        if !self.staging.insert_payload(now, payload) {
            return;
        }
        let peers =
            self.catch_up.iter_subscribers().filter_map(|node| self.peers.by_node.get(&node));
        let links =
            peers.filter(|peer| peer.state.is_up).filter_map(|peer| peer.connection.as_ref());
        // A tunnel's second hop is paced only for whole bulk messages.
        for connection in links.map(|link| link.handshake.connection).filter(|id| !is_tunnel(*id)) {
            self.staging.offer_payload(now, id, connection, TRUNK_VERSION);
        }
        self.updates.staged_changes.insert(id, change.clone());
        let base = self.replica.get_head().cloned();
        self.jobs.start_job(move || {
            let prepared =
                base.and_then(|base| PreparedChange::new(&base, change, base.revision.version));
            JobOutput::Prepared(id, prepared.map(Box::new))
        });
    }
}
