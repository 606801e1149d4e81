//! Signs and verifies routes with the cluster's ECDSA P-256 keys.

use std::sync::{RwLock, RwLockReadGuard};

use bytes::Bytes;
use quayvox_protocol::signing::{Keyring, Signature, Signer};
use quayvox_protocol::storage::ClusterId;
use quayvox_protocol::transport::Identity;
use ring::rand::SystemRandom;
use ring::signature::{
    ECDSA_P256_SHA256_ASN1, ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair, UnparsedPublicKey,
};

use crate::pki::{
    AuthoritySubject, CertificateAuthority, PkiError, Subject, TlsCredentials, decode_certificate,
    decode_private_key,
};
use crate::renewal::{self, KeyHolder};
use crate::trust::TrustBundle;

/// No certificate and no TLS handshake message, which the same keys sign, starts with it.
const MESSAGE_PREFIX: &[u8] = b"quayvox cluster\0";

#[derive(Debug)]
pub struct ClusterKeyring(RwLock<Keys>);

#[derive(Debug)]
struct Keys {
    cluster: ClusterId,
    trusted: TrustBundle,
    /// The CA that `key_pair` belongs to, or that certified it.
    authority_id: u64,
    key_pair: EcdsaKeyPair,
    /// Empty if `key_pair` is the authority's.
    certificate: Bytes,
}

impl Keys {
    fn from_authority(
        authority: &CertificateAuthority,
        ca_certificate: String,
    ) -> Result<Self, PkiError> {
        let (certificate, private_key) =
            (authority.get_certificate().into(), authority.export_private_key());
        let keys =
            Self::from_credentials(&TlsCredentials { ca_certificate, certificate, private_key })?;
        Ok(Self { certificate: Bytes::new(), ..keys })
    }

    fn from_credentials(tls: &TlsCredentials) -> Result<Self, PkiError> {
        let trusted = TrustBundle::from_pem(&tls.ca_certificate)?;
        Ok(Self {
            cluster: AuthoritySubject::from_pem(&tls.ca_certificate)?.cluster,
            authority_id: trusted.find_issuer(&tls.certificate)?.id,
            trusted,
            key_pair: decode_key_pair(&tls.private_key)?,
            certificate: Bytes::copy_from_slice(&decode_certificate(&tls.certificate)?),
        })
    }

    fn bind_to_cluster(&self, message: &[u8]) -> Vec<u8> {
        [MESSAGE_PREFIX, &self.cluster.0.to_be_bytes(), message].concat()
    }
}

impl ClusterKeyring {
    /// For a control node.
    pub fn from_authority(authority: &CertificateAuthority) -> Result<Self, PkiError> {
        Ok(Self(Keys::from_authority(authority, authority.get_certificate().into())?.into()))
    }

    /// For a relay.
    pub fn from_credentials(tls: &TlsCredentials) -> Result<Self, PkiError> {
        Ok(Self(Keys::from_credentials(tls)?.into()))
    }

    /// Signs as `authority` from now on, and accepts each CA in `trusted`.
    pub fn set_authority(
        &self,
        authority: &CertificateAuthority,
        trusted: &TrustBundle,
    ) -> Result<(), PkiError> {
        Keys::from_authority(authority, trusted.to_pem()).map(|keys| self.set_keys(keys))
    }

    fn set_keys(&self, keys: Keys) {
        *self.0.write().expect("no panic while locked") = keys;
    }

    fn get_keys(&self) -> RwLockReadGuard<'_, Keys> {
        self.0.read().expect("no panic while locked")
    }
}

impl KeyHolder for ClusterKeyring {
    fn adopt_credentials(
        &self,
        tls: &TlsCredentials,
        _: Option<&str>,
    ) -> Result<(), renewal::Error> {
        Ok(Keys::from_credentials(tls).map(|keys| self.set_keys(keys))?)
    }
}

impl Keyring for ClusterKeyring {
    fn sign_message(&self, message: &[u8]) -> Signature {
        let keys = self.get_keys();
        Signature {
            authority_id: keys.authority_id,
            certificate: keys.certificate.clone(),
            value: sign_bytes(&keys.key_pair, &keys.bind_to_cluster(message)).into(),
        }
    }

    /// Ignores a certificate's expiry: a signature outlives it, and the clock may be unset.
    fn find_signer(&self, message: &[u8], signature: &Signature) -> Option<Signer> {
        let keys = self.get_keys();
        let message = keys.bind_to_cluster(message);
        let authority_key = &keys.trusted.find_authority(signature.authority_id)?.public_key;
        if signature.certificate.is_empty() {
            verify_signature(authority_key, &message, &signature.value)?;
            return Some(Signer::Authority);
        }
        let signer_key = verify_certificate(authority_key, &signature.certificate)?;
        verify_signature(&signer_key, &message, &signature.value)?;
        match Subject::from_der(&signature.certificate).ok()?.identity {
            Identity::Relay(relay) => Some(Signer::Relay(relay)),
            Identity::Recorder(recorder) => Some(Signer::Recorder(recorder)),
            _ => None,
        }
    }
}

/// Signs with a device's first key. A message must start with a prefix of its own.
pub struct DeviceSigner(EcdsaKeyPair);

impl DeviceSigner {
    pub fn from_credentials(credentials: &crate::Credentials) -> Result<Self, PkiError> {
        decode_key_pair(credentials.get_device_key()).map(Self)
    }

    pub fn get_public_key(&self) -> &[u8] {
        ring::signature::KeyPair::public_key(&self.0).as_ref()
    }

    pub fn sign_message(&self, message: &[u8]) -> Vec<u8> {
        sign_bytes(&self.0, message)
    }

    pub fn verify_message(public_key: &[u8], message: &[u8], signature: &[u8]) -> bool {
        verify_signature(public_key, message, signature).is_some()
    }
}

pub(crate) fn read_public_key(certificate_pem: &str) -> Result<Vec<u8>, PkiError> {
    let certificate = decode_certificate(certificate_pem)?;
    let (_, certificate) =
        x509_parser::parse_x509_certificate(&certificate).map_err(PkiError::from_cause)?;
    Ok(certificate.public_key().subject_public_key.data.to_vec())
}

/// Returns the certificate's public key, if `issuer_key` signed it.
pub(crate) fn verify_certificate(issuer_key: &[u8], certificate_der: &[u8]) -> Option<Vec<u8>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate_der).ok()?;
    let signed_part = certificate.tbs_certificate.as_ref();
    verify_signature(issuer_key, signed_part, &certificate.signature_value.data)?;
    Some(certificate.public_key().subject_public_key.data.to_vec())
}

pub(crate) fn decode_key_pair(private_key: &str) -> Result<EcdsaKeyPair, PkiError> {
    let (algorithm, key) = (&ECDSA_P256_SHA256_ASN1_SIGNING, decode_private_key(private_key)?);
    EcdsaKeyPair::from_pkcs8(algorithm, key.secret_der(), &SystemRandom::new())
        .map_err(PkiError::from_cause)
}

pub(crate) fn sign_bytes(key_pair: &EcdsaKeyPair, message: &[u8]) -> Vec<u8> {
    let signature = key_pair.sign(&SystemRandom::new(), message);
    signature.expect("the kernel supplies random bytes").as_ref().into()
}

pub(crate) fn verify_signature(public_key: &[u8], message: &[u8], signature: &[u8]) -> Option<()> {
    UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, public_key).verify(message, signature).ok()
}

#[test]
fn identifies_the_signer_and_refuses_any_other_signature() {
    let node = quayvox_routing::NodeId(7);
    let create_keyrings = || {
        let authority = CertificateAuthority::generate().unwrap();
        let [relay, control] = [Identity::Relay(node), Identity::Control(node)].map(|identity| {
            let credentials = authority.issue_credentials(&Subject::new(identity)).unwrap();
            ClusterKeyring::from_credentials(&credentials).unwrap()
        });
        [ClusterKeyring::from_authority(&authority).unwrap(), relay, control]
    };
    let (own, foreign) = (create_keyrings(), create_keyrings());
    let verifier = &own[1];
    let expected_signers = [Some(Signer::Authority), Some(Signer::Relay(node)), None];
    for (keyring, expected) in own.iter().zip(expected_signers) {
        let signature = keyring.sign_message(b"routes");
        assert_eq!(verifier.find_signer(b"routes", &signature), expected);
        assert_eq!(verifier.find_signer(b"other routes", &signature), None);
    }
    let stripped = Signature { certificate: Bytes::new(), ..verifier.sign_message(b"routes") };
    assert_eq!(verifier.find_signer(b"routes", &stripped), None);
    for keyring in foreign {
        let Keys { cluster, authority_id, .. } = *verifier.get_keys();
        let keys = Keys { cluster, authority_id, ..keyring.0.into_inner().unwrap() };
        let keyring = ClusterKeyring(keys.into());
        assert_eq!(verifier.find_signer(b"routes", &keyring.sign_message(b"routes")), None);
    }
}
