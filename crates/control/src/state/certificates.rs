//! The key and the newest certificate of each node and headset.

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use prost::Message;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{HeadsetId, NodeId, Snapshot, UserId};

use super::records::retain_records;

/// Each retry of a request for credentials issues another key for the same headset.
const MAX_KEY_COUNT: usize = 8;
/// Records of removed devices are dropped once per this many new records.
const PRUNE_INTERVAL: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct DeviceId {
    /// `None` for a node.
    #[prost(uint32, optional, tag = 1)]
    user: Option<u32>,
    #[prost(uint32, tag = 2)]
    id: u32,
}

impl From<Identity> for DeviceId {
    fn from(identity: Identity) -> Self {
        match identity {
            Identity::Control(node)
            | Identity::Relay(node)
            | Identity::Recorder(node)
            | Identity::Bridge(node) => Self { user: None, id: node.0 },
            Identity::Headset { user, headset } => Self { user: Some(user.0), id: headset.0 },
        }
    }
}

impl DeviceId {
    pub(super) fn get_node(self) -> Option<NodeId> {
        self.user.is_none().then_some(NodeId(self.id))
    }

    /// Returns `None` for a revoked headset or a removed node.
    pub fn find_identity(self, snapshot: &Snapshot) -> Option<Identity> {
        let Some(user) = self.user.map(UserId) else {
            return snapshot.topology.nodes.get(&NodeId(self.id)).map(Identity::from);
        };
        let headset = HeadsetId(self.id);
        snapshot.is_enrolled(user, headset).then_some(Identity::Headset { user, headset })
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct CertificateRecord {
    #[prost(message, required, tag = 1)]
    pub device: DeviceId,
    /// The SHA-256 of each public key that identifies the device.
    #[prost(bytes = "bytes", repeated, tag = 2)]
    pub key_hashes: Vec<Bytes>,
    #[prost(int64, tag = 3)]
    pub expires_at_ms: i64,
    /// The id of the CA that issued the certificate.
    #[prost(fixed64, tag = 4)]
    pub issuer_id: u64,
    /// The ids of the CAs that the device trusts, the oldest first.
    #[prost(fixed64, repeated, tag = 5)]
    pub trusted_ids: Vec<u64>,
    /// Its key has signed recordings, so the record outlasts the node. Earlier releases never set it.
    #[prost(bool, tag = 6)]
    pub is_recorder: bool,
    /// The node had no certificate before this time. `None` if that is not known.
    #[prost(int64, optional, tag = 7)]
    pub enrolled_at_ms: Option<i64>,
}

#[derive(Clone, PartialEq, Message)]
pub struct CertificateRecords {
    #[prost(message, repeated, tag = 1)]
    pub records: Vec<CertificateRecord>,
    /// The records add a key of a headset, or replace the keys of a node. Otherwise each needs a key
    /// that is recorded, unless none is.
    #[prost(bool, tag = 2)]
    pub is_enrolment: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Certificates {
    pub records: OrdMap<DeviceId, Arc<CertificateRecord>>,
}

impl Certificates {
    pub fn find_record(&self, identity: Identity) -> Option<&CertificateRecord> {
        self.records.get(&DeviceId::from(identity)).map(Arc::as_ref)
    }

    pub fn collect_removed_recorder_keys(&self, snapshot: &Snapshot) -> Vec<Bytes> {
        // Nodes sort before headsets.
        let nodes = self.records.values().take_while(|record| record.device.user.is_none());
        nodes
            .filter(|record| record.is_recorder && record.device.find_identity(snapshot).is_none())
            .flat_map(|record| record.key_hashes.clone())
            .collect()
    }

    pub(super) fn remove_node_records(&mut self) {
        retain_records(&mut self.records, |record| record.device.user.is_some());
    }

    pub(super) fn merge_records(&mut self, update: &CertificateRecords, snapshot: &Snapshot) {
        let previous_count = self.records.len();
        for mut record in update.records.iter().cloned() {
            // A node is listed before it enrols, so a forged certificate may have made its record.
            let replaces_keys = update.is_enrolment && record.device.user.is_none();
            if let Some(previous) = self.records.get(&record.device).filter(|_| !replaces_keys) {
                let (shared, others): (Vec<_>, Vec<_>) = (previous.key_hashes.iter().cloned())
                    .partition(|hash| record.key_hashes.contains(hash));
                // A retransmitted check can arrive after the one that reported the new CA's certificate.
                let is_stale = previous.trusted_ids == [record.issuer_id, previous.issuer_id];
                if (shared.is_empty() || is_stale) && !update.is_enrolment {
                    continue;
                }
                record.key_hashes.extend(others);
                record.key_hashes.truncate(MAX_KEY_COUNT);
            }
            self.records.insert(record.device, Arc::new(record));
        }
        if self.records.len() / PRUNE_INTERVAL > previous_count / PRUNE_INTERVAL {
            retain_records(&mut self.records, |record| {
                record.is_recorder || record.device.find_identity(snapshot).is_some()
            });
        }
    }
}
