//! The cluster's certificate authority. Keys are ECDSA P-256, and all text is PEM.
//!
//! A certificate's common name encodes its [`Identity`]: `control-NODE`, `relay-NODE` or
//! `headset-USER-HEADSET`, followed by `.quayvox.internal`.

use std::path::Path;
use std::time::{Duration, SystemTime};

use quayvox_protocol::storage::ClusterId;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{HeadsetId, NodeId, UserId};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};

use crate::files::{FileError, parse_file, write_private_file};
use crate::keyring::read_public_key;
use crate::name_constraints::build_name_constraints;
use crate::trust::{TrustBundle, split_pem};

const NAME_SUFFIX: &str = ".quayvox.internal";
/// Followed by the cluster id, in hexadecimal.
const AUTHORITY_NAME_PREFIX: &str = "Quayvox cluster ";
/// The organizational unit of a CA whose cluster never had a data directory without a cluster id.
const FORMAT_3_UNIT: &str = "format 3";
const YEAR: Duration = Duration::from_hours(365 * 24);
pub const NODE_CERTIFICATE_LIFETIME: Duration = YEAR;
pub const HEADSET_CERTIFICATE_LIFETIME: Duration = NODE_CERTIFICATE_LIFETIME;
const AUTHORITY_LIFETIME: Duration = YEAR.saturating_mul(30);

#[derive(Debug, thiserror::Error)]
pub enum PkiError {
    #[error("invalid key, certificate or signing request: {0}")]
    Encoding(String),
    #[error("certificate subject {0:?} names no control node, relay or headset")]
    UnknownSubject(String),
    #[error("{0} is damaged, or is from another cluster than ca_certificate")]
    Mismatch(&'static str),
}

impl PkiError {
    pub(crate) fn from_cause(cause: impl ToString) -> Self {
        Self::Encoding(cause.to_string())
    }
}

impl From<rcgen::Error> for PkiError {
    fn from(error: rcgen::Error) -> Self {
        Self::from_cause(error)
    }
}

/// Returns the common name and TLS server name of `identity`.
pub fn format_identity(identity: Identity) -> String {
    match identity {
        Identity::Control(node) => format!("control-{node}{NAME_SUFFIX}"),
        Identity::Relay(node) => format!("relay-{node}{NAME_SUFFIX}"),
        Identity::Recorder(node) => format!("recorder-{node}{NAME_SUFFIX}"),
        Identity::Bridge(node) => format!("bridge-{node}{NAME_SUFFIX}"),
        Identity::Headset { user, headset } => format!("headset-{user}-{headset}{NAME_SUFFIX}"),
    }
}

/// The inverse of [`format_identity`].
pub fn parse_identity(name: &str) -> Option<Identity> {
    match name.strip_suffix(NAME_SUFFIX)?.split_once('-')? {
        ("control", node) => Some(Identity::Control(NodeId(node.parse().ok()?))),
        ("relay", node) => Some(Identity::Relay(NodeId(node.parse().ok()?))),
        ("recorder", node) => Some(Identity::Recorder(NodeId(node.parse().ok()?))),
        ("bridge", node) => Some(Identity::Bridge(NodeId(node.parse().ok()?))),
        ("headset", ids) => {
            let (user, headset) = ids.split_once('-')?;
            let (user, headset) = (UserId(user.parse().ok()?), HeadsetId(headset.parse().ok()?));
            Some(Identity::Headset { user, headset })
        }
        _ => None,
    }
}

/// What a certificate states.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subject {
    pub identity: Identity,
    pub expires_at: SystemTime,
}

impl Subject {
    /// Creates a subject with the default lifetime for `identity`.
    pub fn new(identity: Identity) -> Self {
        Self::from_issue_time(identity, SystemTime::now())
    }

    pub fn from_issue_time(identity: Identity, issued_at: SystemTime) -> Self {
        let lifetime = match identity {
            Identity::Headset { .. } => HEADSET_CERTIFICATE_LIFETIME,
            _ => NODE_CERTIFICATE_LIFETIME,
        };
        Self { identity, expires_at: issued_at + lifetime }
    }

    /// Returns whether less than half of a certificate's lifetime remains.
    pub fn is_renewal_due(&self, now: SystemTime) -> bool {
        self.expires_at <= now + NODE_CERTIFICATE_LIFETIME / 2
    }

    /// Parses `certificate` without verifying its signature.
    pub fn from_pem(certificate: &str) -> Result<Self, PkiError> {
        Self::from_der(&decode_certificate(certificate)?)
    }

    /// Parses `certificate` without verifying its signature.
    pub fn from_der(certificate: &[u8]) -> Result<Self, PkiError> {
        let (_, certificate) =
            x509_parser::parse_x509_certificate(certificate).map_err(PkiError::from_cause)?;
        let common_name = certificate.subject().iter_common_name().next();
        let name = common_name.and_then(|name| name.as_str().ok()).unwrap_or_default();
        let identity = parse_identity(name).ok_or_else(|| PkiError::UnknownSubject(name.into()))?;
        let expires_at = certificate.validity().not_after.to_datetime().into();
        Ok(Self { identity, expires_at })
    }
}

/// What a CA's certificate states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AuthoritySubject {
    pub cluster: ClusterId,
    pub predates_format_3: bool,
}

impl AuthoritySubject {
    pub fn from_pem(certificate: &str) -> Result<Self, PkiError> {
        let certificate = decode_certificate(certificate)?;
        let (_, certificate) =
            x509_parser::parse_x509_certificate(&certificate).map_err(PkiError::from_cause)?;
        let subject = certificate.subject();
        let cluster = subject.iter_common_name().find_map(|name| {
            u64::from_str_radix(name.as_str().ok()?.strip_prefix(AUTHORITY_NAME_PREFIX)?, 16).ok()
        });
        let cluster = cluster.ok_or(PkiError::from_cause("ca_certificate names no cluster"))?;
        let predates_format_3 =
            subject.iter_organizational_unit().all(|unit| unit.as_str() != Ok(FORMAT_3_UNIT));
        Ok(Self { cluster: ClusterId(cluster), predates_format_3 })
    }
}

pub fn decode_private_key(pem: &str) -> Result<PrivateKeyDer<'static>, PkiError> {
    // The parser's own error may quote the key.
    PrivateKeyDer::from_pem_slice(pem.as_bytes())
        .map_err(|_| PkiError::from_cause("private_key is not a PEM private key"))
}

/// Returns the cryptography of all TLS connections.
pub fn create_crypto_provider() -> rustls::crypto::CryptoProvider {
    use rustls::crypto::ring::kx_group::{SECP256R1, X25519};
    #[allow(deprecated, reason = "ring has no post-quantum key exchange; see docs/security.md")]
    let mut provider = rustls::crypto::ring::default_provider();
    // The default prefers P-384; see journal/connection-storm.md.
    provider.kx_groups = vec![X25519, SECP256R1];
    provider
}

pub fn decode_certificate(pem: &str) -> Result<CertificateDer<'static>, PkiError> {
    CertificateDer::from_pem_slice(pem.as_bytes()).map_err(PkiError::from_cause)
}

/// What one end of a mutually authenticated connection needs.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TlsCredentials {
    /// The trusted CAs: two during a rotation, and otherwise one.
    pub ca_certificate: String,
    pub certificate: String,
    pub private_key: String,
}

impl TlsCredentials {
    pub fn parse_subject(&self) -> Result<Subject, PkiError> {
        Subject::from_pem(&self.certificate)
    }

    /// Fails unless a trusted CA signed each certificate. They may have expired.
    pub fn verify_signatures(&self) -> Result<(), PkiError> {
        let trusted = TrustBundle::from_pem(&self.ca_certificate)?;
        for authority in trusted.get_authorities() {
            let issuer = trusted.find_issuer(&authority.certificate);
            issuer.map_err(|_| PkiError::from_cause("ca_certificate is damaged"))?;
        }
        trusted.find_issuer(&self.certificate).map(drop)
    }
}

impl std::fmt::Debug for TlsCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("TlsCredentials(redacted)")
    }
}

/// A new private key, which stays on the device, and the PKCS #10 request to certify it.
pub struct SigningRequest {
    pub private_key: String,
    pub request: String,
}

impl SigningRequest {
    pub fn generate() -> Result<Self, PkiError> {
        let key = generate_key()?;
        let request = CertificateParams::default().serialize_request(&key)?.pem()?;
        Ok(Self { private_key: key.serialize_pem(), request })
    }
}

pub struct CertificateAuthority {
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    /// Creates a CA that can vouch only for the cluster's internal names, and for loopback.
    pub fn generate() -> Result<Self, PkiError> {
        Self::generate_for_hosts(&[])
    }

    /// Creates a CA that can also vouch for the DNS names and IP addresses in `hosts`.
    pub fn generate_for_hosts(hosts: &[String]) -> Result<Self, PkiError> {
        let subject =
            AuthoritySubject { cluster: ClusterId(rand::random()), predates_format_3: false };
        Self::generate_with_subject(subject, hosts)
    }

    /// Creates a CA with this one's name, and so its cluster id, and a new key.
    pub fn generate_successor(&self, hosts: &[String]) -> Result<Self, PkiError> {
        Self::generate_with_subject(AuthoritySubject::from_pem(&self.certificate)?, hosts)
    }

    fn generate_with_subject(
        subject: AuthoritySubject,
        hosts: &[String],
    ) -> Result<Self, PkiError> {
        let (key, parameters) = (generate_key()?, create_authority_parameters(subject, hosts)?);
        let certificate = parameters.self_signed(&key)?.pem();
        Ok(Self { certificate, issuer: Issuer::new(parameters, key) })
    }

    /// Returns a second certificate for this CA's name and key, with the name constraints of
    /// [`Self::generate_for_hosts`]. It verifies the same HTTPS certificates.
    pub fn issue_constrained_root(&self, hosts: &[String]) -> Result<String, PkiError> {
        let subject = AuthoritySubject::from_pem(&self.certificate)?;
        Ok(create_authority_parameters(subject, hosts)?.self_signed(self.issuer.key())?.pem())
    }

    /// `private_keys` may also hold the keys of other CAs.
    pub fn from_pem(certificate: &str, private_keys: &str) -> Result<Self, PkiError> {
        let public_key = read_public_key(certificate)?;
        let mut keys = split_pem(private_keys).flat_map(KeyPair::from_pem);
        let key = keys.find(|key| key.public_key_raw() == public_key);
        let key = key.ok_or(PkiError::Mismatch("the CA's key"))?;
        let issuer = Issuer::from_ca_cert_pem(certificate, key)?;
        Ok(Self { certificate: certificate.into(), issuer })
    }

    /// Reads the private key of `certificate` from `key_path`.
    pub fn load(certificate: &str, key_path: &Path) -> Result<Self, FileError> {
        parse_file(key_path, "CA key file", |key| Self::from_pem(certificate, key))
    }

    pub fn save_private_key(&self, key_path: &Path) -> Result<(), FileError> {
        write_private_file(key_path, self.export_private_key().as_bytes())
    }

    pub fn export_private_key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    pub fn get_certificate(&self) -> &str {
        &self.certificate
    }

    /// Generates a private key and certifies it as `subject`.
    pub fn issue_credentials(&self, subject: &Subject) -> Result<TlsCredentials, PkiError> {
        self.certify_new_key(&create_subject_parameters(subject)?)
    }

    /// Issues HTTPS server credentials for the DNS names and IP addresses in `hosts`. They have no
    /// [`Identity`], so no QUIC peer accepts them.
    pub fn issue_https_credentials(
        &self,
        hosts: Vec<String>,
        now: SystemTime,
    ) -> Result<TlsCredentials, PkiError> {
        let expires_at = now + NODE_CERTIFICATE_LIFETIME;
        let mut parameters = create_parameters("Quayvox API", hosts, expires_at)?;
        parameters.use_authority_key_identifier_extension = true;
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        self.certify_new_key(&parameters)
    }

    /// Certifies the key in the PKCS #10 `request` as `subject`. Names in `request` are ignored.
    pub fn sign_request(&self, request: &str, subject: &Subject) -> Result<String, PkiError> {
        let key = CertificateSigningRequestParams::from_pem(request)?.public_key;
        Ok(create_subject_parameters(subject)?.signed_by(&key, &self.issuer)?.pem())
    }

    fn certify_new_key(&self, parameters: &CertificateParams) -> Result<TlsCredentials, PkiError> {
        let key = generate_key()?;
        Ok(TlsCredentials {
            ca_certificate: self.certificate.clone(),
            certificate: parameters.signed_by(&key, &self.issuer)?.pem(),
            private_key: key.serialize_pem(),
        })
    }
}

/// rcgen's default is P-384; see journal/connection-storm.md.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn create_authority_parameters(
    subject: AuthoritySubject,
    hosts: &[String],
) -> Result<CertificateParams, PkiError> {
    let name = format!("{AUTHORITY_NAME_PREFIX}{:016x}", subject.cluster.0);
    let mut parameters =
        create_parameters(&name, Vec::new(), SystemTime::now() + AUTHORITY_LIFETIME)?;
    if !subject.predates_format_3 {
        parameters.distinguished_name.push(DnType::OrganizationalUnitName, FORMAT_3_UNIT);
    }
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters.name_constraints = Some(build_name_constraints(hosts));
    Ok(parameters)
}

fn create_subject_parameters(subject: &Subject) -> Result<CertificateParams, PkiError> {
    let name = format_identity(subject.identity);
    let mut parameters = create_parameters(&name, vec![name.clone()], subject.expires_at)?;
    parameters.use_authority_key_identifier_extension = true;
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if !matches!(subject.identity, Identity::Headset { .. }) {
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    Ok(parameters)
}

fn create_parameters(
    common_name: &str,
    hosts: Vec<String>,
    expires_at: SystemTime,
) -> Result<CertificateParams, PkiError> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.serial_number = Some(rand::random::<u64>().into());
    // A device with no battery-backed clock boots in 1970, and must still connect.
    parameters.not_before = SystemTime::UNIX_EPOCH.into();
    parameters.not_after = expires_at.into();
    Ok(parameters)
}
