//! The keys that make an edit to a segment file detectable.

use std::collections::BTreeSet;
use std::sync::Arc;

use quayvox_node::pki::{AuthoritySubject, PkiError};
use quayvox_node::trust::hash_public_key;
use quayvox_node::{ClusterKeyring, Credentials, DeviceSigner};
use quayvox_protocol::signing::{Keyring, Signer};
use quayvox_protocol::storage::ClusterId;

use super::block::CertifiedKey;

const BLOCK_PREFIX: &[u8] = b"quayvox recording\0";
const KEY_PREFIX: &[u8] = b"recording key\0";

/// Blocks are signed with the recorder's first key, which outlasts renewals and rotations of the CA.
pub struct SegmentKeys {
    pub(super) cluster: ClusterId,
    signer: DeviceSigner,
    pub(crate) keyring: Arc<ClusterKeyring>,
    /// Trusts the CAs of the process's start, until the store has noticed a rotation.
    pub(super) initial_keyring: Option<ClusterKeyring>,
    /// The public keys of replaced recorders, verified while their CA was trusted.
    pub(super) predecessor_keys: BTreeSet<Vec<u8>>,
    /// The hashes of removed recorders' keys, which control nodes have stated.
    pub(super) removed_key_hashes: BTreeSet<Vec<u8>>,
}

impl SegmentKeys {
    pub fn from_credentials(credentials: &Credentials) -> Result<Self, PkiError> {
        Ok(Self {
            cluster: AuthoritySubject::from_pem(&credentials.tls.ca_certificate)?.cluster,
            signer: DeviceSigner::from_credentials(credentials)?,
            keyring: ClusterKeyring::from_credentials(&credentials.tls)?.into(),
            initial_keyring: Some(ClusterKeyring::from_credentials(&credentials.tls)?),
            predecessor_keys: BTreeSet::new(),
            removed_key_hashes: BTreeSet::new(),
        })
    }

    fn build_message(&self, name: &str, digest: &[u8]) -> Vec<u8> {
        [BLOCK_PREFIX, &self.cluster.0.to_be_bytes(), digest, name.as_bytes()].concat()
    }

    pub(super) fn sign_block(&self, name: &str, digest: &[u8]) -> Vec<u8> {
        self.signer.sign_message(&self.build_message(name, digest))
    }

    /// The default of `public_key` is this recorder's.
    pub(super) fn verify_block(
        &self,
        name: &str,
        digest: &[u8],
        signature: &[u8],
        public_key: Option<&[u8]>,
    ) -> bool {
        let public_key = public_key.unwrap_or(self.signer.get_public_key());
        DeviceSigner::verify_message(public_key, &self.build_message(name, digest), signature)
    }

    pub(super) fn certify_key(&self) -> CertifiedKey {
        let public_key = self.signer.get_public_key();
        let signature = self.keyring.sign_message(&[KEY_PREFIX, public_key].concat());
        CertifiedKey { public_key: public_key.into(), signature }
    }

    pub(super) fn is_trusted_key(&self, key: &CertifiedKey) -> bool {
        key.public_key == self.signer.get_public_key() || self.is_other_recorder(key)
    }

    pub(super) fn is_other_recorder(&self, key: &CertifiedKey) -> bool {
        let message = [KEY_PREFIX, &key.public_key].concat();
        let is_certified = |keyring: &ClusterKeyring| {
            matches!(keyring.find_signer(&message, &key.signature), Some(Signer::Recorder(_)))
        };
        key.public_key != self.signer.get_public_key()
            && (self.predecessor_keys.contains(&key.public_key)
                || self.removed_key_hashes.contains(&hash_public_key(&key.public_key)[..])
                || is_certified(&self.keyring)
                || self.initial_keyring.as_ref().is_some_and(is_certified))
    }
}
