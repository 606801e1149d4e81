//! Signs and verifies routes with the cluster's ECDSA P-256 keys.

use bytes::Bytes;
use quayvox_protocol::signing::{Keyring, Signature, Signer};
use quayvox_protocol::storage::ClusterId;
use quayvox_protocol::transport::Identity;
use ring::digest::{SHA256, digest};
use ring::rand::SystemRandom;
use ring::signature::{
    ECDSA_P256_SHA256_ASN1, ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair, UnparsedPublicKey,
};

use crate::pki::{
    AuthoritySubject, CertificateAuthority, PkiError, Subject, TlsCredentials, decode_certificate,
    decode_private_key,
};

/// No certificate and no TLS handshake message, which the same keys sign, starts with it.
const MESSAGE_PREFIX: &[u8] = b"quayvox cluster\0";

#[derive(Debug)]
pub struct ClusterKeyring {
    cluster: ClusterId,
    authority_id: u64,
    authority_key: Vec<u8>,
    key_pair: EcdsaKeyPair,
    /// Empty if `key_pair` is the authority's.
    certificate: Bytes,
}

impl ClusterKeyring {
    /// For a control node.
    pub fn from_authority(authority: &CertificateAuthority) -> Result<Self, PkiError> {
        Self::new(authority.get_certificate(), &authority.export_private_key(), Bytes::new())
    }

    /// For a relay.
    pub fn from_credentials(tls: &TlsCredentials) -> Result<Self, PkiError> {
        let certificate = Bytes::copy_from_slice(&decode_certificate(&tls.certificate)?);
        Self::new(&tls.ca_certificate, &tls.private_key, certificate)
    }

    fn new(ca_certificate: &str, private_key: &str, certificate: Bytes) -> Result<Self, PkiError> {
        let authority_key = read_public_key(ca_certificate)?;
        let key_hash = digest(&SHA256, &authority_key);
        let key_pair = EcdsaKeyPair::from_pkcs8(
            &ECDSA_P256_SHA256_ASN1_SIGNING,
            decode_private_key(private_key)?.secret_der(),
            &SystemRandom::new(),
        );
        Ok(Self {
            cluster: AuthoritySubject::from_pem(ca_certificate)?.cluster,
            authority_id: u64::from_be_bytes(
                *key_hash.as_ref().first_chunk().expect("SHA-256 yields 32 bytes"),
            ),
            authority_key,
            key_pair: key_pair.map_err(PkiError::from_cause)?,
            certificate,
        })
    }

    fn bind_to_cluster(&self, message: &[u8]) -> Vec<u8> {
        [MESSAGE_PREFIX, &self.cluster.0.to_be_bytes(), message].concat()
    }
}

impl Keyring for ClusterKeyring {
    fn sign_message(&self, message: &[u8]) -> Signature {
        let value = self.key_pair.sign(&SystemRandom::new(), &self.bind_to_cluster(message));
        Signature {
            authority_id: self.authority_id,
            certificate: self.certificate.clone(),
            value: Bytes::copy_from_slice(
                value.expect("the kernel supplies random bytes").as_ref(),
            ),
        }
    }

    /// Ignores a certificate's expiry: a signature outlives it, and the clock may be unset.
    fn find_signer(&self, message: &[u8], signature: &Signature) -> Option<Signer> {
        let message = self.bind_to_cluster(message);
        if signature.authority_id != self.authority_id {
            return None;
        } else if signature.certificate.is_empty() {
            verify_signature(&self.authority_key, &message, &signature.value)?;
            return Some(Signer::Authority);
        }
        let signer_key = verify_certificate(&self.authority_key, &signature.certificate)?;
        verify_signature(&signer_key, &message, &signature.value)?;
        match Subject::from_der(&signature.certificate).ok()?.identity {
            Identity::Relay(relay) => Some(Signer::Relay(relay)),
            _ => None,
        }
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

fn verify_signature(public_key: &[u8], message: &[u8], signature: &[u8]) -> Option<()> {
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
        let keyring = ClusterKeyring {
            cluster: verifier.cluster,
            authority_id: verifier.authority_id,
            ..keyring
        };
        assert_eq!(verifier.find_signer(b"routes", &keyring.sign_message(b"routes")), None);
    }
}
