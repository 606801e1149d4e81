//! Learns from relays that the group was rebuilt without this node. The new group says so too, but it
//! may be unreachable while the expelled voters reach each other. If they reach no relay either, they
//! must suspect a rebuild.

use std::time::Duration;

use quayvox_protocol::distribution::{RelayToControl, STATUS_TIMEOUT};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{Identity, TransportCommand};
use quayvox_routing::{Lineage, Revision, Role, Topology};

use super::membership::Membership;
use crate::relays::Relays;
use crate::wire::RelayContact;

const DIAL_INTERVAL: Duration = Duration::from_millis(500);
const RELAYS_PER_INTERVAL: usize = 2;

#[derive(Default)]
pub(super) struct Expulsion {
    /// It is not stored, and any relay that accepts the node clears it, so one faulty relay cannot
    /// stop a group.
    pub is_reported: bool,
    /// A relay, every voter or an operator shows that no rebuild has expelled the node. A voter
    /// that has a direct witness counts as one. The evidence expires before a rebuild can start.
    pub has_witness: bool,
    pub has_direct_witness: bool,
    /// An operator is the witness, until there is another.
    pub is_confirmed: bool,
    /// The revision of the last relay that refused this node as removed, and when it did.
    removal: Option<(Revision, LocalTime)>,
    next_dial_at: LocalTime,
    dial_count: usize,
}

impl Expulsion {
    pub fn check_witnesses(
        &mut self,
        membership: Membership,
        topology: &Topology,
        relays: &Relays,
    ) {
        let Membership { now, consensus, peers } = membership;
        let has_witness =
            |voter| peers.get_heartbeat(now, voter).is_some_and(|peer| peer.has_witness);
        // An empty disk lists no voter.
        let reaches_all =
            membership.iter_voters().map(|voter| membership.is_reachable(voter)).min();
        let has_evidence = reaches_all == Some(true)
            || relays.has_two_way_link(now, consensus.get_node())
            || topology.iter_nodes(Role::Relay).next().is_none();
        self.is_confirmed &= !has_evidence;
        self.has_direct_witness = has_evidence || self.is_confirmed;
        self.has_witness = self.has_direct_witness || membership.iter_voters().any(has_witness);
    }

    pub fn build_relay_contact(&self, now: LocalTime, relays: &Relays) -> RelayContact {
        let revisions = relays.iter_reports(now).filter_map(|(_, report)| report.revision);
        let removal = self.removal.filter(|(_, reported_at)| now - *reported_at < STATUS_TIMEOUT);
        RelayContact {
            revision: revisions.map(Revision::from).max().unwrap_or_default().into(),
            relay_count: relays.iter_reports(now).count() as u32,
            removed_at: removal.map(|(revision, _)| revision.into()),
        }
    }

    /// Relays dial only the nodes in their topology, so a node that hears none dials them.
    pub fn dial_relays(&mut self, now: LocalTime, topology: &Topology, relays: &mut Relays) {
        if now < self.next_dial_at || relays.iter_reports(now).next().is_some() {
            return;
        }
        self.next_dial_at = now + DIAL_INTERVAL;
        let listed = Vec::from_iter(topology.iter_nodes(Role::Relay));
        for _ in 0..RELAYS_PER_INTERVAL.min(listed.len()) {
            let relay = listed[self.dial_count % listed.len()];
            self.dial_count += 1;
            let (peer, address) = (Identity::Relay(relay.id), relay.address);
            relays.commands.push_back(TransportCommand::Connect { peer, address });
        }
    }

    /// `lineage` is this node's.
    pub fn observe_message(
        &mut self,
        now: LocalTime,
        message: &RelayToControl,
        lineage: Lineage,
        relays: &Relays,
    ) {
        match *message {
            RelayToControl::Removed(revision) => {
                let revision = Revision::from(revision);
                self.removal = Some((revision, now));
                if revision.lineage > lineage
                    && relays.iter_reports(now).next().is_none()
                    && !std::mem::replace(&mut self.is_reported, true)
                {
                    tracing::error!(
                        "a relay reports that {revision} rebuilt the control group without this node"
                    );
                }
            }
            RelayToControl::Status(_) => self.is_reported = false,
            _ => {}
        }
    }
}
