//! A node with no majority still authenticates callers, but its log lacks the revocations that the
//! other nodes commit. Relays hold those, so the node applies their routes to a copy of its state.

use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::distribution::Update;
use quayvox_protocol::signing::Keyring;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{HashedSnapshot, NodeId, Revision, Snapshot};

use super::job_output::{FetchedState, JobOutput};
use super::jobs::Jobs;
use crate::State;
use crate::relays::Relays;
use crate::store::Store;

/// Without a valid answer in this time, the next relay is asked.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct RevocationFetcher {
    fetched: Option<FetchedState>,
    /// The log index of the state that `fetched` was copied from.
    applied_index: u64,
    next_fetch_at: LocalTime,
    /// Fetches since the last valid answer.
    failure_count: usize,
}

impl RevocationFetcher {
    /// Returns the copy, while it is ahead of `own`.
    pub fn get_state(&self, own: &State) -> Option<&State> {
        let state = self.fetched.as_ref().map(|fetched| &fetched.state);
        state.filter(|state| state.snapshot.revision > own.snapshot.revision)
    }

    /// Returns the copy, unless the log has applied entries that it lacks.
    fn get_base(&self, store: &Store) -> Option<&FetchedState> {
        self.fetched.as_ref().filter(|_| self.applied_index == store.applied.index)
    }

    pub fn drop_superseded_state(&mut self, own: &State) {
        if self.get_state(own).is_none() {
            self.fetched = None;
        }
    }

    /// Asks a relay that is ahead, those of the site of `local` first.
    pub fn fetch_routes(
        &mut self,
        now: LocalTime,
        local: NodeId,
        store: &Store,
        relays: &mut Relays,
    ) {
        if now < self.next_fetch_at {
            return;
        }
        let routes = &self.get_base(store).map_or(&store.state, |base| &base.state).snapshot;
        let reports = relays.iter_reports(now);
        let ahead = reports
            .filter(|(_, report)| report.revision.map(Revision::from) > Some(routes.revision));
        let mut ahead = Vec::from_iter(ahead.map(|(relay, _)| relay));
        let find_site = |node: &NodeId| routes.topology.nodes.get(node).map(|node| node.site);
        ahead.sort_by_key(|relay| find_site(relay) != find_site(&local));
        if let Some(index) = self.failure_count.checked_rem(ahead.len()) {
            relays.start_fetch(now, ahead[index], routes.revision);
            self.next_fetch_at = now + FETCH_TIMEOUT;
            self.failure_count += 1;
        }
    }

    /// Starts a job that verifies `update`. `hashed` is the snapshot of `store`.
    pub fn check_update(
        &self,
        update: Update,
        hashed: &HashedSnapshot,
        keyring: &Arc<dyn Keyring>,
        store: &Store,
        jobs: &mut Jobs,
    ) {
        let (state, hashed) =
            self.get_base(store).map_or((&store.state, hashed), |base| (&base.state, &base.hashed));
        let (mut state, hashed) = (state.clone(), hashed.clone());
        let (keyring, applied_index) = (keyring.clone(), store.applied.index);
        jobs.start_job(move || {
            let fetched = update.apply_verified(Some(&hashed), &*keyring).ok().map(|verified| {
                let key = state.find_copy_key(&verified.head, &*keyring);
                state.preview_credentials(Snapshot::clone(&verified.head), key);
                Box::new(FetchedState { state, hashed: HashedSnapshot::clone(&verified.head) })
            });
            JobOutput::Fetched(applied_index, fetched)
        });
    }

    pub fn install_state(&mut self, applied_index: u64, fetched: FetchedState) {
        let get_rank = |index, fetched: &FetchedState| (fetched.hashed.revision, index);
        let known = self.fetched.as_ref().map(|known| get_rank(self.applied_index, known));
        if Some(get_rank(applied_index, &fetched)) > known {
            *self = Self { fetched: Some(fetched), applied_index, ..Self::default() };
        }
    }
}
