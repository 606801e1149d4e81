//! Which cluster a data directory must belong to.

use std::sync::Arc;

use quayvox_protocol::storage::{ClusterId, Entries};
use quayvox_protocol::transport::Identity;
use quayvox_routing::Topology;

use crate::Credentials;
use crate::pki::{AuthoritySubject, PkiError};

/// Each key of a control node starts with it, and no key of a relay does.
const CONTROL_KEY_PREFIX: &[u8] = b"control/";

/// Decodes the topology in a state machine's entries.
pub type ReadTopology = fn(&Entries) -> Option<Arc<Topology>>;

pub struct DiskOwner {
    pub(super) cluster: ClusterId,
    pub(super) is_control_node: bool,
    /// `None` if the cluster was created with format 3 or later, so that each of its directories
    /// names it.
    pub(super) known_topology: Option<Arc<Topology>>,
    pub(super) read_topology: ReadTopology,
}

impl DiskOwner {
    pub fn new(credentials: &Credentials, read_topology: ReadTopology) -> Result<Self, PkiError> {
        let AuthoritySubject { cluster, predates_format_3 } =
            AuthoritySubject::from_pem(&credentials.tls.ca_certificate)?;
        let known_topology = predates_format_3.then(|| credentials.topology.clone());
        let is_control_node = matches!(credentials.parse_identity()?, Identity::Control(_));
        Ok(Self { cluster, is_control_node, known_topology, read_topology })
    }

    pub(super) fn is_other_role(&self, entries: &Entries) -> bool {
        let is_own_key =
            |key: &Vec<u8>| key.starts_with(CONTROL_KEY_PREFIX) == self.is_control_node;
        !entries.is_empty() && !entries.keys().any(is_own_key)
    }

    /// Formats 1 and 2 store no cluster id, so their nodes are compared with the credentials'.
    pub(super) fn owns_unnamed_entries(&self, entries: &Entries) -> bool {
        self.known_topology.as_ref().is_some_and(|known| {
            (self.read_topology)(entries).is_none_or(|stored| is_same_cluster(known, &stored))
        })
    }
}

/// A node id keeps its name and role for good. Its address can change, but not every node's at once.
pub fn is_same_cluster(known: &Topology, stored: &Topology) -> bool {
    let mut pairs =
        known.nodes.values().filter_map(|node| Some((node, stored.nodes.get(&node.id)?)));
    pairs.clone().all(|(known, stored)| (&known.name, known.role) == (&stored.name, stored.role))
        && pairs.any(|(known, stored)| known.address == stored.address)
}
