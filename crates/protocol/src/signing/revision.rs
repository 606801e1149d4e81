//! The control group's signature on one revision.

use bytes::Bytes;
use prost::Message;
use quayvox_routing::{HashedSnapshot, Revision};

use super::{Keyring, Signature, Signer, VerifyRevisionError};
use crate::access::WireRevision;

/// Separates these signatures from any other by the same key, and versions the content hash.
const DOMAIN: &[u8] = b"quayvox revision 1\0";

#[derive(Clone, PartialEq, Eq, Message)]
struct RevisionStatement {
    #[prost(message, required, tag = "1")]
    revision: WireRevision,
    #[prost(bytes = "bytes", tag = "2")]
    chain_hash: Bytes,
    #[prost(bytes = "bytes", tag = "3")]
    content_hash: Bytes,
}

impl RevisionStatement {
    fn new(snapshot: &HashedSnapshot) -> Self {
        Self {
            revision: snapshot.revision.into(),
            chain_hash: Bytes::copy_from_slice(&snapshot.hash.0),
            content_hash: Bytes::copy_from_slice(&snapshot.compute_content_hash().0),
        }
    }

    fn encode_message(&self) -> Vec<u8> {
        [DOMAIN, &self.encode_to_vec()].concat()
    }
}

#[derive(Clone, PartialEq, Eq, Message)]
pub struct RevisionSignature {
    #[prost(message, required, tag = "1")]
    statement: RevisionStatement,
    #[prost(message, required, tag = "2")]
    signature: Signature,
}

impl RevisionSignature {
    /// Returns the revision that the signature claims, unverified.
    pub fn get_revision(&self) -> Revision {
        self.statement.revision.into()
    }

    /// Checks the signer, which is cheap, before `build_snapshot` decodes or applies anything.
    pub fn verify_snapshot<E: From<VerifyRevisionError>>(
        &self,
        keyring: &dyn Keyring,
        build_snapshot: impl FnOnce() -> Result<HashedSnapshot, E>,
    ) -> Result<SignedSnapshot, E> {
        let message = self.statement.encode_message();
        if keyring.find_signer(&message, &self.signature) != Some(Signer::Authority) {
            return Err(VerifyRevisionError::Signature(self.get_revision()).into());
        }
        let snapshot = build_snapshot()?;
        if RevisionStatement::new(&snapshot) != self.statement {
            return Err(VerifyRevisionError::Content(self.get_revision()).into());
        }
        Ok(SignedSnapshot { snapshot, signature: self.clone() })
    }
}

/// A snapshot that this node has signed or verified.
#[derive(Clone, Debug)]
pub struct SignedSnapshot {
    snapshot: HashedSnapshot,
    signature: RevisionSignature,
}

impl SignedSnapshot {
    pub fn sign(snapshot: HashedSnapshot, keyring: &dyn Keyring) -> Self {
        let statement = RevisionStatement::new(&snapshot);
        let signature = keyring.sign_message(&statement.encode_message());
        Self { snapshot, signature: RevisionSignature { statement, signature } }
    }

    pub fn get_signature(&self) -> &RevisionSignature {
        &self.signature
    }
}

impl std::ops::Deref for SignedSnapshot {
    type Target = HashedSnapshot;

    fn deref(&self) -> &HashedSnapshot {
        &self.snapshot
    }
}
