//! Bundles of CA certificates. A cluster has two during a rotation.

use ring::digest::{SHA256, digest};

use crate::keyring::{read_public_key, verify_certificate};
use crate::pki::{PkiError, decode_certificate};

pub type KeyHash = [u8; 32];

/// Yields each PEM block of `bundle`.
pub fn split_pem(bundle: &str) -> impl Iterator<Item = &str> {
    let starts = bundle.match_indices("-----BEGIN ").map(|(index, _)| index);
    let ends = starts.clone().skip(1).chain([bundle.len()]);
    starts.zip(ends).map(|(start, end)| &bundle[start..end])
}

pub fn hash_public_key(public_key: &[u8]) -> KeyHash {
    digest(&SHA256, public_key).as_ref().try_into().expect("SHA-256 yields 32 bytes")
}

pub fn hash_certificate_key(certificate_der: &[u8]) -> Result<KeyHash, PkiError> {
    let (_, certificate) =
        x509_parser::parse_x509_certificate(certificate_der).map_err(PkiError::from_cause)?;
    Ok(hash_public_key(&certificate.public_key().subject_public_key.data))
}

#[derive(Clone, Debug)]
pub struct TrustedAuthority {
    /// The start of the public key's hash.
    pub id: u64,
    pub certificate: String,
    pub(crate) public_key: Vec<u8>,
}

impl TrustedAuthority {
    pub fn from_pem(certificate: &str) -> Result<Self, PkiError> {
        let public_key = read_public_key(certificate)?;
        let hash = hash_public_key(&public_key);
        let id = u64::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        Ok(Self { id, certificate: certificate.into(), public_key })
    }
}

/// At least one CA, the oldest first.
#[derive(Clone, Debug)]
pub struct TrustBundle(Vec<TrustedAuthority>);

impl TrustBundle {
    pub fn from_pem(bundle: &str) -> Result<Self, PkiError> {
        let authorities: Vec<_> =
            split_pem(bundle).map(TrustedAuthority::from_pem).collect::<Result<_, _>>()?;
        if authorities.is_empty() {
            return Err(PkiError::from_cause("ca_certificate holds no PEM certificate"));
        }
        Ok(Self(authorities))
    }

    pub fn get_authorities(&self) -> &[TrustedAuthority] {
        &self.0
    }

    pub fn get_newest(&self) -> &TrustedAuthority {
        self.0.last().expect("a bundle is never empty")
    }

    pub fn to_pem(&self) -> String {
        self.0.iter().map(|authority| &*authority.certificate).collect()
    }

    pub fn collect_ids(&self) -> Vec<u64> {
        self.0.iter().map(|authority| authority.id).collect()
    }

    pub fn find_authority(&self, id: u64) -> Option<&TrustedAuthority> {
        self.0.iter().find(|authority| authority.id == id)
    }

    pub fn includes_bundle(&self, other: &Self) -> bool {
        other.0.iter().all(|authority| self.find_authority(authority.id).is_some())
    }

    /// Returns the CA that signed `certificate`, which may have expired.
    pub fn find_issuer(&self, certificate: &str) -> Result<&TrustedAuthority, PkiError> {
        let certificate = decode_certificate(certificate)?;
        let mut authorities = self.0.iter();
        authorities
            .find(|authority| verify_certificate(&authority.public_key, &certificate).is_some())
            .ok_or(PkiError::Mismatch("the certificate"))
    }

    pub fn build_root_store(&self) -> Result<rustls::RootCertStore, PkiError> {
        let mut roots = rustls::RootCertStore::empty();
        for authority in &self.0 {
            roots.add(decode_certificate(&authority.certificate)?)?;
        }
        Ok(roots)
    }
}
