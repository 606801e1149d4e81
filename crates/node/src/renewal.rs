//! Keeps a credentials file usable: renews its certificate, and refreshes its topology.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, SystemTime};

use quayvox_api::{ClientConfig, renew_certificate_blocking};
use quayvox_routing::Topology;

use crate::pki::{NODE_CERTIFICATE_LIFETIME, SigningRequest, TlsCredentials};
use crate::{Credentials, QuicTransport};

const CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// Merges a series of topology changes into one write.
const MIN_WRITE_INTERVAL: Duration = Duration::from_secs(1);

type Error = Box<dyn std::error::Error>;

/// The event loop's end of the renewal thread, which exits when this value is dropped.
pub struct Renewal {
    topology: Arc<Topology>,
    topologies: Sender<Arc<Topology>>,
    renewed_credentials: Receiver<TlsCredentials>,
}

impl Renewal {
    /// `credentials` must be the contents of the file at `path`.
    pub fn spawn(path: PathBuf, credentials: Credentials) -> io::Result<Self> {
        let topology = credentials.topology.clone();
        let (topologies, topology_receiver) = channel();
        let (credentials_sender, renewed_credentials) = channel();
        let mut file = CredentialsFile { path, credentials, is_saved: true };
        std::thread::Builder::new().name("renewal".into()).spawn(move || {
            loop {
                std::thread::sleep(MIN_WRITE_INTERVAL);
                topology_receiver.try_iter().for_each(|topology| file.set_topology(topology));
                if let Some(tls) = file.update(request_certificate) {
                    let _ = credentials_sender.send(tls);
                }
                match topology_receiver.recv_timeout(CHECK_INTERVAL) {
                    Ok(topology) => file.set_topology(topology),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        })?;
        Ok(Self { topology, topologies, renewed_credentials })
    }

    /// Passes a newer `topology` to the thread, and a renewed certificate to `transport`.
    pub fn synchronize(&mut self, topology: &Arc<Topology>, transport: &mut QuicTransport) {
        if topology.revision > self.topology.revision {
            self.topology = topology.clone();
            let _ = self.topologies.send(topology.clone());
        }
        if let Ok(tls) = self.renewed_credentials.try_recv()
            && let Err(error) = transport.set_credentials(&tls)
        {
            tracing::error!(%error, "cannot use the renewed certificate");
        }
    }
}

fn request_certificate(credentials: &Credentials, request: &str) -> Result<String, Error> {
    let TlsCredentials { ca_certificate, certificate, private_key } = credentials.tls.clone();
    let addresses = credentials.topology.nodes.values().filter_map(|node| node.api_address);
    let mut config = ClientConfig::new(addresses.collect(), ca_certificate, None);
    config.identity = Some((certificate, private_key));
    Ok(renew_certificate_blocking(config, request)?)
}

struct CredentialsFile {
    path: PathBuf,
    credentials: Credentials,
    is_saved: bool,
}

impl CredentialsFile {
    fn set_topology(&mut self, topology: Arc<Topology>) {
        self.credentials.topology = topology;
        self.is_saved = false;
    }

    /// Returns new TLS credentials if it renewed them. The next call retries each failed step.
    fn update(
        &mut self,
        request_certificate: impl FnOnce(&Credentials, &str) -> Result<String, Error>,
    ) -> Option<TlsCredentials> {
        let is_renewed = self.renew_if_due(request_certificate).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot renew the certificate");
            false
        });
        if !self.is_saved {
            let result = self.credentials.save(&self.path);
            self.is_saved = result.inspect_err(|error| tracing::warn!("{error}")).is_ok();
        }
        is_renewed.then(|| self.credentials.tls.clone())
    }

    /// Replaces the key and the certificate once half of the certificate's lifetime has passed.
    fn renew_if_due(
        &mut self,
        request_certificate: impl FnOnce(&Credentials, &str) -> Result<String, Error>,
    ) -> Result<bool, Error> {
        let subject = self.credentials.tls.parse_subject()?;
        if SystemTime::now() + NODE_CERTIFICATE_LIFETIME / 2 < subject.expires_at {
            return Ok(false);
        }
        let SigningRequest { private_key, request } = SigningRequest::generate()?;
        let certificate = request_certificate(&self.credentials, &request)?;
        let tls = TlsCredentials { certificate, private_key, ..self.credentials.tls.clone() };
        tls.verify_signatures()?;
        let renewed = tls.parse_subject()?;
        if renewed.identity != subject.identity || renewed.expires_at <= subject.expires_at {
            return Err(format!("expected a successor of {subject:?}, got {renewed:?}").into());
        }
        tracing::info!("renewed the certificate");
        (self.credentials.tls, self.is_saved) = (tls, false);
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use quayvox_protocol::transport::Identity;
    use quayvox_routing::{NodeId, SiteId};

    use super::*;
    use crate::pki::{CertificateAuthority, Subject};

    #[test]
    fn renews_after_half_of_lifetime_and_retries_each_failed_step() {
        let authority = &CertificateAuthority::generate().unwrap();
        let sign_as = |node| {
            let subject = Subject::new(Identity::Relay(NodeId(node)));
            move |_: &Credentials, request: &str| Ok(authority.sign_request(request, &subject)?)
        };
        let expires_at = SystemTime::now() + NODE_CERTIFICATE_LIFETIME / 3;
        let subject = Subject { identity: Identity::Relay(NodeId(1)), expires_at };
        let original = authority.issue_credentials(&subject).unwrap();
        let credentials = Credentials::new("relay", SiteId(0), Arc::default(), original.clone());
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("missing/credentials.json");
        let mut file = CredentialsFile { path: path.clone(), credentials, is_saved: true };

        assert_eq!(file.update(|_, _| Err("no control node is reachable".into())), None);
        assert_eq!(file.update(sign_as(2)), None);
        let sign_with_other_key = |_: &Credentials, request: &str| {
            let subject = Subject::new(subject.identity);
            Ok(CertificateAuthority::generate()?.sign_request(request, &subject)?)
        };
        assert_eq!(file.update(sign_with_other_key), None);
        let renewed = file.update(sign_as(1)).unwrap();
        assert_ne!(renewed.private_key, original.private_key);

        std::fs::create_dir(path.parent().unwrap()).unwrap();
        assert_eq!(file.update(|_, _| panic!("a new certificate needs no renewal")), None);
        assert_eq!(Credentials::load(&path).unwrap().tls, renewed);
    }
}
