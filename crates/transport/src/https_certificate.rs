//! The certificates of HTTPS servers.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::sign::CertifiedKey;

use crate::pki::{PkiError, create_crypto_provider, decode_private_key};

/// `settings` names the two settings that hold the paths.
#[derive(Debug, thiserror::Error)]
pub enum LoadCertificateError {
    #[error("{settings} must be set together")]
    MissingPath { settings: &'static str },
    #[error("cannot read {path:?}: {cause}")]
    Read { path: PathBuf, cause: std::io::Error },
    #[error("{settings} must be a PEM chain and its key, got {paths:?}: {cause}")]
    Invalid { settings: &'static str, paths: [PathBuf; 2], cause: PkiError },
}

type ModificationTimes = [Option<SystemTime>; 2];

/// A certificate in files that the operator may replace at any time.
#[derive(Debug)]
pub struct OperatorCertificate {
    settings: &'static str,
    /// The chain's and the private key's.
    paths: [PathBuf; 2],
    loaded: Mutex<(ModificationTimes, Arc<CertifiedKey>)>,
}

impl OperatorCertificate {
    /// `paths` are those of the chain and of the private key. Returns `None` if neither is set.
    pub fn load(
        settings: &'static str,
        paths: [&Option<PathBuf>; 2],
    ) -> Result<Option<Self>, LoadCertificateError> {
        let paths = match paths {
            [Some(chain), Some(key)] => [chain.clone(), key.clone()],
            [None, None] => return Ok(None),
            _ => return Err(LoadCertificateError::MissingPath { settings }),
        };
        let loaded = Mutex::new((read_modification_times(&paths), read_key(settings, &paths)?));
        Ok(Some(Self { settings, paths, loaded }))
    }

    pub fn reload_if_modified(&self) -> Arc<CertifiedKey> {
        let (loaded_times, key) = &mut *self.loaded.lock().expect("no panic while locked");
        let times = read_modification_times(&self.paths);
        if std::mem::replace(loaded_times, times) != times {
            match read_key(self.settings, &self.paths) {
                Ok(reloaded) => *key = reloaded,
                Err(error) => tracing::warn!("keeping the previous HTTPS certificate: {error}"),
            }
        }
        key.clone()
    }
}

fn read_key(
    settings: &'static str,
    paths: &[PathBuf; 2],
) -> Result<Arc<CertifiedKey>, LoadCertificateError> {
    let [chain, private_key] = paths.each_ref().map(|path| {
        std::fs::read_to_string(path)
            .map_err(|cause| LoadCertificateError::Read { path: path.clone(), cause })
    });
    decode_certified_key(&chain?, &private_key?).map_err(|cause| LoadCertificateError::Invalid {
        settings,
        paths: paths.clone(),
        cause,
    })
}

fn read_modification_times(paths: &[PathBuf; 2]) -> ModificationTimes {
    paths.each_ref().map(|path| path.metadata().and_then(|metadata| metadata.modified()).ok())
}

/// Both arguments are PEM.
pub fn decode_certified_key(chain: &str, private_key: &str) -> Result<Arc<CertifiedKey>, PkiError> {
    let chain = CertificateDer::pem_slice_iter(chain.as_bytes()).collect::<Result<_, _>>();
    let (chain, key) = (chain.map_err(PkiError::from_cause)?, decode_private_key(private_key)?);
    Ok(CertifiedKey::from_der(chain, key, &create_crypto_provider())?.into())
}

/// `host` is a DNS name or an IP address.
pub fn covers_host(key: &CertifiedKey, host: &str) -> bool {
    let certificate = key.end_entity_cert().and_then(TryInto::try_into).ok();
    certificate.zip(ServerName::try_from(host).ok()).is_some_and(|(certificate, name)| {
        rustls::client::verify_server_name(&certificate, &name).is_ok()
    })
}
