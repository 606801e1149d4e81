//! A relay's signed statement of one user's rights, which that user's headset carries.

use bytes::Bytes;
use prost::Message;
use quayvox_routing::{NodeId, UserRights};

use super::{Keyring, Signature, Signer};

const DOMAIN: &[u8] = b"quayvox rights 1\0";

#[derive(Clone, PartialEq, Eq, Message)]
pub struct SignedRights {
    /// An encoded `UserRights`, so that a headset preserves fields that it does not know.
    #[prost(bytes = "bytes", tag = "1")]
    rights: Bytes,
    #[prost(message, required, tag = "2")]
    signature: Signature,
}

impl SignedRights {
    pub fn sign(rights: &UserRights, keyring: &dyn Keyring) -> Self {
        let rights = Bytes::from(rights.encode_to_vec());
        Self { signature: keyring.sign_message(&[DOMAIN, &rights].concat()), rights }
    }

    /// Returns the stated rights, without checking the signature.
    pub fn decode_rights(&self) -> Option<UserRights> {
        UserRights::decode(self.rights.clone()).ok()
    }

    /// Returns `None` unless a relay of this cluster signed the statement.
    pub fn find_signing_relay(&self, keyring: &dyn Keyring) -> Option<NodeId> {
        match keyring.find_signer(&[DOMAIN, &self.rights].concat(), &self.signature)? {
            Signer::Relay(relay) => Some(relay),
            Signer::Authority | Signer::Recorder(_) => None,
        }
    }
}
