//! A deterministic model of a cluster's keys, for the simulator and for tests.

use std::sync::Arc;

use bytes::Bytes;
use quayvox_routing::NodeId;
use ring::hmac;

use super::{CopyKey, Keyring, Signature, Signer};

/// Detects altered data and other clusters' data. Its key is no secret, so it stops no forger.
#[derive(Debug)]
pub struct SimulatedKeyring {
    key: hmac::Key,
    signer: Signer,
}

impl SimulatedKeyring {
    pub fn new(signer: Signer) -> Arc<Self> {
        Self::with_cluster_id(0, signer)
    }

    pub fn with_cluster_id(cluster_id: u64, signer: Signer) -> Arc<Self> {
        Arc::new(Self { key: hmac::Key::new(hmac::HMAC_SHA256, &cluster_id.to_be_bytes()), signer })
    }

    fn sign_as(&self, signer: Signer, message: &[u8]) -> Signature {
        let certificate = match signer {
            Signer::Authority => Bytes::new(),
            Signer::Recorder(_) => unreachable!("a simulated recorder signs nothing"),
            Signer::Relay(relay) => Bytes::copy_from_slice(&relay.0.to_be_bytes()),
        };
        let tag = hmac::sign(&self.key, &[&certificate, message].concat());
        Signature { authority_id: 0, certificate, value: Bytes::copy_from_slice(tag.as_ref()) }
    }
}

impl Keyring for SimulatedKeyring {
    fn sign_message(&self, message: &[u8]) -> Signature {
        self.sign_as(self.signer, message)
    }

    fn find_signer(&self, message: &[u8], signature: &Signature) -> Option<Signer> {
        let relay = signature.certificate.first_chunk().map(|id| NodeId(u32::from_be_bytes(*id)));
        let signer = relay.map_or(Signer::Authority, Signer::Relay);
        (self.sign_as(signer, message) == *signature).then_some(signer)
    }

    fn select_copy_key(&self, _current: Option<&CopyKey>) -> Option<CopyKey> {
        let key = CopyKey::from_slice(hmac::sign(&self.key, b"relay copy").as_ref());
        key.filter(|_| self.signer == Signer::Authority)
    }
}
