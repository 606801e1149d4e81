//! The CAs whose keys this node holds, and which of them certifies whom.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::Context;
use arc_swap::ArcSwap;
use quayvox_api::types::ErrorCode;
use quayvox_node::ClusterKeyring;
use quayvox_node::files::write_private_file;
use quayvox_node::pki::{CertificateAuthority, TlsCredentials, create_crypto_provider};
use quayvox_node::renewal::{self, KeyHolder};
use quayvox_node::trust::{TrustBundle, TrustedAuthority, split_pem};
use quayvox_protocol::signing::{CopyKey, Keyring, Signature, Signer};
use quayvox_protocol::transport::Identity;
use quayvox_routing::{RotationPhase, Topology};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;

use crate::ClusterSecret;
use crate::http::{HttpError, HttpResult, Peer};

/// A retry is recognized across this many rotations.
const MAX_RETIRED_SECRET_COUNT: usize = 8;

/// What follows from this node's own credentials.
pub struct LocalAuthority {
    /// The CA of this node's certificate. It signs revisions and HTTPS certificates.
    pub issuer: CertificateAuthority,
    /// This node's certificate, in PEM.
    pub certificate: String,
    pub secret: ClusterSecret,
    pub client_verifier: Arc<dyn ClientCertVerifier>,
    trusted: TrustBundle,
    /// Since when no other CA has been trusted.
    trusted_since: Instant,
}

impl LocalAuthority {
    fn load(tls: &TlsCredentials, key_path: &Path) -> anyhow::Result<Self> {
        let trusted = TrustBundle::from_pem(&tls.ca_certificate)?;
        let issuer = CertificateAuthority::load(
            &trusted.find_issuer(&tls.certificate)?.certificate,
            key_path,
        )?;
        let (roots, provider) =
            (trusted.build_root_store()?.into(), create_crypto_provider().into());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider);
        Ok(Self {
            secret: ClusterSecret::new(&issuer.export_private_key()),
            issuer,
            certificate: tls.certificate.clone(),
            client_verifier: verifier.build()?,
            trusted,
            trusted_since: Instant::now(),
        })
    }
}

/// What the cluster trusts, according to the replicated state.
pub struct TrustPolicy {
    pub trusted: TrustBundle,
    /// Of the newest rotation.
    pub phase: Option<RotationPhase>,
}

impl TrustPolicy {
    pub fn is_rotating(&self) -> bool {
        self.trusted.get_authorities().len() > 1
    }

    pub fn select_issuer(&self, identity: Identity) -> &TrustedAuthority {
        let first_phase = match identity {
            Identity::Headset { .. } => RotationPhase::RenewingHeadsets,
            _ => RotationPhase::RenewingNodes,
        };
        if self.phase >= Some(first_phase) {
            self.trusted.get_newest()
        } else {
            &self.trusted.get_authorities()[0]
        }
    }
}

#[derive(Default)]
struct KeyFile {
    /// PEM, after one line for the secret of each retired CA, the newest first.
    keys: String,
    /// The CAs whose keys are deleted once the credentials file no longer lists them.
    retired: Vec<TrustedAuthority>,
}

impl KeyFile {
    /// Returns the lines that precede the keys, with the secrets of `retired_keys` added.
    fn format_retired_secrets(&self, retired_keys: impl Iterator<Item = String>) -> String {
        let stored = self.keys.lines().filter(|line| ClusterSecret::parse_retired(line).is_some());
        let lines = retired_keys
            .map(|key| ClusterSecret::format_retired(&key))
            .chain(stored.map(Into::into));
        lines.take(MAX_RETIRED_SECRET_COUNT).map(|line| line + "\n").collect()
    }

    fn iter_keys(&self, authorities: &[TrustedAuthority]) -> impl Iterator<Item = String> {
        let signers = authorities.iter().flat_map(|authority| {
            CertificateAuthority::from_pem(&authority.certificate, &self.keys)
        });
        signers.map(|signer| signer.export_private_key())
    }
}

pub struct Authorities {
    key_path: PathBuf,
    key_file: Mutex<KeyFile>,
    local: ArcSwap<LocalAuthority>,
    keyring: ClusterKeyring,
}

impl Authorities {
    pub fn load(tls: &TlsCredentials, key_path: &Path) -> anyhow::Result<Self> {
        let local = LocalAuthority::load(tls, key_path)?;
        let keys = std::fs::read_to_string(key_path)
            .with_context(|| format!("cannot read {key_path:?}"))?;
        let keyring = ClusterKeyring::from_authority(&local.issuer)?;
        keyring.set_authority(&local.issuer, &local.trusted)?;
        Ok(Self {
            key_path: key_path.into(),
            key_file: KeyFile { keys, ..KeyFile::default() }.into(),
            local: ArcSwap::from_pointee(local),
            keyring,
        })
    }

    pub fn get_local(&self) -> Arc<LocalAuthority> {
        self.local.load_full()
    }

    /// Returns `None` if a CA was retired after the connection's handshake.
    pub fn authenticate_peer(&self, peer: Peer) -> Option<Identity> {
        peer.identity.filter(|_| peer.accepted_at >= self.local.load().trusted_since)
    }

    /// Returns false while HTTPS still accepts a CA that `policy` has retired.
    pub fn has_retired_other_authorities(&self, policy: &TrustPolicy) -> bool {
        policy.trusted.includes_bundle(&self.local.load().trusted)
    }

    /// Ignores a rotation from an old backup, which would bring a retired CA back.
    pub fn get_policy(&self, topology: &Topology) -> TrustPolicy {
        let local = self.local.load();
        let from_rotation = topology.rotation.as_ref().and_then(|rotation| {
            let bundle = [&*rotation.previous_certificate, &rotation.certificate].concat();
            let trusted = TrustBundle::from_pem(&bundle).ok()?;
            local.trusted.find_authority(trusted.get_authorities()[0].id)?;
            Some(TrustPolicy { trusted, phase: Some(rotation.phase()) })
        });
        from_rotation.unwrap_or_else(|| TrustPolicy { trusted: local.trusted.clone(), phase: None })
    }

    pub fn load_signer(&self, authority: &TrustedAuthority) -> HttpResult<CertificateAuthority> {
        let keys = self.key_file.lock().expect("no panic while locked").keys.clone();
        CertificateAuthority::from_pem(&authority.certificate, &keys).map_err(|_| {
            let message = format!("this control node lacks the key of CA {:016x}", authority.id);
            HttpError::new(ErrorCode::Conflict, message)
        })
    }

    pub fn export_private_keys(&self, bundle: &TrustBundle) -> HttpResult<String> {
        let authorities = bundle.get_authorities().iter();
        let keys =
            authorities.map(|authority| Ok(self.load_signer(authority)?.export_private_key()));
        let keys = keys.collect::<HttpResult<String>>()?;
        let file = self.key_file.lock().expect("no panic while locked");
        Ok(file.format_retired_secrets(std::iter::empty()) + &keys)
    }

    /// Returns each secret with which a control node may have served a request.
    pub fn collect_secrets(&self) -> Vec<ClusterSecret> {
        let (file, local) =
            (self.key_file.lock().expect("no panic while locked"), self.get_local());
        let keys =
            file.iter_keys(local.trusted.get_authorities()).chain(file.iter_keys(&file.retired));
        let retired = file.keys.lines().filter_map(ClusterSecret::parse_retired);
        keys.map(|key| ClusterSecret::new(&key)).chain(retired).collect()
    }

    /// Adds those of `private_keys` that the key file lacks, durably.
    pub fn add_keys(&self, private_keys: &str) -> anyhow::Result<()> {
        let mut file = self.key_file.lock().expect("no panic while locked");
        let added = split_pem(private_keys).filter(|key| !file.keys.contains(key));
        let keys = format!("{}\n{}", file.keys.trim_end(), String::from_iter(added));
        write_private_file(&self.key_path, keys.as_bytes())?;
        file.keys = keys;
        Ok(())
    }
}

impl std::fmt::Debug for Authorities {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "Authorities({:?})", self.key_path)
    }
}

fn derive_copy_key(secret: &ClusterSecret) -> CopyKey {
    CopyKey(secret.derive_bytes("relay copy", &[]))
}

impl Keyring for Authorities {
    fn sign_message(&self, message: &[u8]) -> Signature {
        self.keyring.sign_message(message)
    }

    fn find_signer(&self, message: &[u8], signature: &Signature) -> Option<Signer> {
        self.keyring.find_signer(message, signature)
    }

    /// The key changes once a rotation has ended, and not with each leader during it.
    fn select_copy_key(&self, current: Option<&CopyKey>) -> Option<CopyKey> {
        let local = self.local.load();
        let kept = current.filter(|_| local.trusted.get_authorities().len() > 1);
        Some(kept.cloned().unwrap_or_else(|| derive_copy_key(&local.secret)))
    }

    fn collect_copy_keys(&self) -> Vec<CopyKey> {
        self.collect_secrets().iter().map(derive_copy_key).collect()
    }
}

impl KeyHolder for Authorities {
    fn adopt_credentials(
        &self,
        tls: &TlsCredentials,
        ca_private_key: Option<&str>,
    ) -> Result<(), renewal::Error> {
        ca_private_key.map(|keys| self.add_keys(keys)).transpose()?;
        let (previous, mut local) = (self.get_local(), LocalAuthority::load(tls, &self.key_path)?);
        self.keyring.set_authority(&local.issuer, &local.trusted)?;
        let mut retired = previous.trusted.get_authorities().to_vec();
        retired.retain(|authority| local.trusted.find_authority(authority.id).is_none());
        if retired.is_empty() {
            local.trusted_since = previous.trusted_since;
        }
        self.key_file.lock().expect("no panic while locked").retired.extend(retired);
        self.local.store(local.into());
        Ok(())
    }

    fn delete_retired_keys(&self) -> Result<(), renewal::Error> {
        let mut file = self.key_file.lock().expect("no panic while locked");
        if !file.retired.is_empty() {
            let is_needed = |key: &&str| {
                let mut retired = file.retired.iter();
                retired.all(|authority| {
                    CertificateAuthority::from_pem(&authority.certificate, key).is_err()
                })
            };
            let mut keys = file.format_retired_secrets(file.iter_keys(&file.retired));
            keys.extend(split_pem(&file.keys).filter(is_needed));
            write_private_file(&self.key_path, keys.as_bytes())?;
            *file = KeyFile { keys, ..KeyFile::default() };
        }
        Ok(())
    }
}
