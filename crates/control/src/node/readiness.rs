//! What the node can serve at one instant, and how it says so to peers and relays.

use quayvox_protocol::distribution::ControlStatus;
use quayvox_protocol::signing::SignedSnapshot;
use quayvox_protocol::storage::DiskHealth;

use super::consensus::Consensus;
use super::expulsion::Expulsion;
use super::lag::LagDetector;
use super::membership::Membership;
use super::recovery::Recovery;
use crate::Refusal;
use crate::agreement::Agreement;
use crate::wire::Heartbeat;

#[derive(Clone, Copy)]
pub(super) struct Readiness<'a> {
    pub membership: Membership<'a>,
    pub consensus: &'a Consensus,
    pub recovery: &'a Recovery,
    pub agreement: &'a Agreement,
    pub expulsion: &'a Expulsion,
    pub lag: &'a LagDetector,
}

impl<'a> Readiness<'a> {
    pub fn is_ready(self) -> bool {
        self.consensus.get_leader().is_some() && self.find_refusal().is_none()
    }

    /// Returns why this node can serve no request, whether or not there is a leader.
    pub fn find_refusal(self) -> Option<Refusal> {
        if self.consensus.get_write_error().is_some() {
            Some(Refusal::DiskFailure)
        } else if self.recovery.is_recovering() {
            Some(Refusal::Recovering)
        } else if self.agreement.is_disputed() || self.expulsion.is_reported {
            Some(Refusal::NoMajority)
        } else if self.consensus.get_store().is_unverified() {
            Some(Refusal::AwaitingRelays)
        } else if !self.expulsion.has_witness {
            Some(Refusal::Isolated)
        } else if self.membership.is_slower_than_majority() {
            Some(Refusal::SlowDisk)
        } else if self.membership.is_silent_to_leader() {
            Some(Refusal::SendFailure)
        } else {
            self.lag.is_lagging().then_some(Refusal::Lagging)
        }
    }

    pub fn get_disk_health(self) -> DiskHealth {
        let has_found_damage = self.recovery.has_found_damage;
        if self.consensus.get_write_error().is_some() {
            DiskHealth::Failing
        } else if has_found_damage && self.recovery.is_recovering() {
            DiskHealth::Damaged
        } else if self.consensus.get_slow_since(self.membership.now).is_some() {
            DiskHealth::Slow
        } else if has_found_damage || self.recovery.has_damaged_files {
            DiskHealth::Repaired
        } else {
            DiskHealth::Healthy
        }
    }

    fn get_published_routes(self) -> Option<&'a SignedSnapshot> {
        self.agreement.get_published_routes(&self.consensus.get_store().state)
    }

    /// Returns whether the published routes follow the log. A node that is no voter gets no entries.
    pub fn has_current_routes(self) -> bool {
        let store = self.consensus.get_store();
        self.get_published_routes().is_some()
            && !self.recovery.is_recovering()
            && !self.agreement.is_disputed()
            && !store.is_unverified()
            && store.voters.contains(&self.consensus.get_node())
    }

    pub fn build_relay_status(self) -> ControlStatus {
        let routes = self.get_published_routes();
        ControlStatus {
            revision: routes.map(|routes| routes.revision).unwrap_or_default().into(),
            hash_prefix: routes.map_or(0, |routes| routes.hash.get_prefix()),
            is_current: self.has_current_routes(),
            has_majority: self.is_ready(),
        }
    }

    pub fn build_heartbeat(self, requests_per_s: u32, wall_clock_ms: Option<i64>) -> Heartbeat {
        Heartbeat {
            requests_per_s,
            admission_nonce: self.recovery.get_admission_nonce(),
            is_recovering: self.recovery.is_recovering(),
            leader_term: self.consensus.get_leader().map(|_| self.consensus.get_term()),
            revision: self.consensus.get_store().state.snapshot.revision.into(),
            disk_health: self.get_disk_health().into(),
            is_receiver_silent: false,
            applied_index: self.consensus.get_store().applied.index,
            has_witness: self.expulsion.has_direct_witness,
            relay_contact: None,
            final_commit: None,
            has_rollback_sign: self.consensus.get_store().metadata.has_rollback_sign,
            software_version: Some(quayvox_protocol::access::SoftwareVersion::CURRENT),
            rules_version: crate::RULES_VERSION,
            wall_clock_ms,
            is_archive_failing: false,
        }
    }
}
