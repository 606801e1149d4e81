//! Signatures on routes, which let a node take them from any peer or disk.

mod revision;
mod rights;
mod simulated;

use bytes::Bytes;
use quayvox_routing::{NodeId, Revision};

pub use revision::{RevisionSignature, SignedSnapshot};
pub use rights::SignedRights;
pub use simulated::SimulatedKeyring;

/// A node's signing key, and the keys that its cluster trusts. Each signature covers the cluster's id.
pub trait Keyring: std::fmt::Debug + Send + Sync {
    fn sign_message(&self, message: &[u8]) -> Signature;
    /// Returns `None` unless a member of this cluster signed `message`.
    fn find_signer(&self, message: &[u8], signature: &Signature) -> Option<Signer>;

    /// Returns the key that the relays' copy should have in place of `current`, which may be the
    /// same. Only a control node has one.
    fn select_copy_key(&self, _current: Option<&CopyKey>) -> Option<CopyKey> {
        None
    }

    /// Returns each key that the relays' copy may ever have had.
    fn collect_copy_keys(&self) -> Vec<CopyKey> {
        Vec::from_iter(self.select_copy_key(None))
    }
}

/// The secret under which control nodes encrypt a [`quayvox_routing::EncryptedCopy`].
#[derive(Clone, Default, PartialEq)]
pub struct CopyKey(pub [u8; 32]);

impl CopyKey {
    pub fn from_slice(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().map(Self)
    }
}

impl std::fmt::Debug for CopyKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("CopyKey")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signer {
    /// A control node, which holds the key of the cluster's certificate authority.
    Authority,
    Relay(NodeId),
    Recorder(NodeId),
}

#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Signature {
    /// Selects the certificate authority, of which a cluster has two during a rotation.
    #[prost(fixed64, tag = "1")]
    pub authority_id: u64,
    /// The signer's certificate; empty if the authority's own key signed.
    #[prost(bytes = "bytes", tag = "2")]
    pub certificate: Bytes,
    #[prost(bytes = "bytes", tag = "3")]
    pub value: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyRevisionError {
    #[error("this cluster's control group did not sign {0}")]
    Signature(Revision),
    #[error("the routes differ from those that the control group signed as {0}")]
    Content(Revision),
}
