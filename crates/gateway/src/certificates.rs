//! The gateway's certificates. Browsers accept no private CA for WebTransport, only the hash of a
//! certificate that is valid for at most 14 days.
//!
//! A certificate is a function of the relay's key and the date. Nothing is stored, and a browser's
//! hashes outlive a restart of the relay, even while no control node can tell it new ones.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rcgen::{CertificateParams, Issuer, KeyPair, PublicKeyData, SigningKey};
use ring::digest::{SHA256, digest};
use ring::signature::{Ed25519KeyPair, KeyPair as _};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// A certificate is served for one period. It is also valid in the two adjacent ones, for browsers
/// whose clocks are wrong.
const PERIOD: Duration = Duration::from_hours(4 * 24);

/// SHA-256.
pub type CertificateHash = Bytes;

/// Browsers verify no signature of a certificate that they know by hash. Unlike ECDSA, Ed25519
/// gives the same one each time.
struct DeterministicSigner(Ed25519KeyPair);

impl PublicKeyData for DeterministicSigner {
    fn der_bytes(&self) -> &[u8] {
        self.0.public_key().as_ref()
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

impl SigningKey for DeterministicSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok(self.0.sign(message).as_ref().into())
    }
}

pub struct CertificateSchedule {
    key: KeyPair,
}

impl CertificateSchedule {
    /// `private_key` is a P-256 key in PEM.
    pub fn new(private_key: &str) -> anyhow::Result<Self> {
        Ok(Self { key: KeyPair::from_pem(private_key)? })
    }

    pub(crate) fn get_private_key(&self) -> PrivateKeyDer<'static> {
        PrivateKeyDer::Pkcs8(self.key.serialize_der().into())
    }

    /// Returns the certificate to serve at `time`.
    pub fn derive_certificate(&self, time: SystemTime) -> CertificateDer<'static> {
        let unix_time = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let period_index = (unix_time.as_secs() / PERIOD.as_secs()) as u32;
        let period_start = SystemTime::UNIX_EPOCH + PERIOD * period_index;
        let mut parameters = CertificateParams::default();
        parameters.serial_number = Some((u64::from(period_index) + 1).into());
        parameters.not_before = (period_start - PERIOD).into();
        parameters.not_after = (period_start + 2 * PERIOD).into();
        parameters.extended_key_usages = vec![rcgen::ExtendedKeyUsagePurpose::ServerAuth];
        let signer = Ed25519KeyPair::from_seed_unchecked(&[0; 32]).expect("the seed has 32 bytes");
        let issuer = Issuer::new(CertificateParams::default(), DeterministicSigner(signer));
        parameters.signed_by(&self.key, &issuer).expect("the parameters are valid").into()
    }

    /// Returns the hashes of the certificate at `time`, and of its successor.
    pub fn compute_hashes(&self, time: SystemTime) -> Vec<CertificateHash> {
        let compute_hash =
            |time| Bytes::copy_from_slice(digest(&SHA256, &self.derive_certificate(time)).as_ref());
        [time, time + PERIOD].map(compute_hash).into()
    }
}
