//! The page's HTTPS certificate: the operator's, or else one from the cluster's CA.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use quayvox_api::Request;
use quayvox_node::NodeConfig;
use quayvox_protocol::transport::Identity;
use quayvox_transport::files::{parse_file, write_private_file};
use quayvox_transport::https_certificate::{
    OperatorCertificate, covers_host, decode_certified_key,
};
use quayvox_transport::pki::{TlsCredentials, create_crypto_provider};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;

use super::control::ControlProxy;

/// In `data_dir`, so that a relay that restarts with no control node in reach still serves.
const FILE_NAME: &str = "page-certificate.json";
/// A certificate lasts for a year. This interval follows a new CA.
const RENEWAL_INTERVAL: Duration = Duration::from_hours(1);
/// How soon a new name or address of the relay gets its certificate.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct PageCertificate {
    operator_certificate: Option<OperatorCertificate>,
    /// That of the relay's address, and then that of its name.
    issued: Mutex<Vec<Arc<CertifiedKey>>>,
    path: PathBuf,
}

impl PageCertificate {
    pub fn load(config: &NodeConfig) -> anyhow::Result<Self> {
        let paths = [&config.relay.page_certificate, &config.relay.page_key];
        let operator_certificate =
            OperatorCertificate::load("relay.page_certificate and relay.page_key", paths)?;
        let path = config.data_dir.join(FILE_NAME);
        // A missing or damaged file is issued again.
        let issued = parse_file(&path, "certificate", |text| decode_keys(text.as_bytes()))
            .unwrap_or_default();
        Ok(Self { operator_certificate, issued: Mutex::new(issued), path })
    }

    pub fn build_acceptor(self: Arc<Self>) -> anyhow::Result<TlsAcceptor> {
        let config = rustls::ServerConfig::builder_with_provider(create_crypto_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(self);
        Ok(Arc::new(config).into())
    }

    pub async fn renew_periodically(&self, control: &ControlProxy) {
        let (mut retry_delay, mut renewal_at, mut checked_time) =
            (MIN_RETRY_DELAY, Instant::now(), None);
        while self.operator_certificate.is_none() {
            let modification_time = control.read_modification_time();
            let is_due = Instant::now() >= renewal_at;
            if is_due || modification_time != checked_time {
                if let Err(error) = self.renew_certificates(control, is_due).await {
                    tracing::debug!(%error, "cannot renew the page's certificate");
                    tokio::time::sleep(retry_delay).await;
                    retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                    continue;
                }
                (retry_delay, checked_time) = (MIN_RETRY_DELAY, modification_time);
                if is_due {
                    renewal_at = Instant::now() + RENEWAL_INTERVAL;
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Unless `is_due`, it keeps certificates that cover the relay's listed hosts.
    async fn renew_certificates(&self, control: &ControlProxy, is_due: bool) -> anyhow::Result<()> {
        let cluster = control.get_cluster().await?;
        let identity = cluster.credentials.parse_identity()?;
        let nodes = cluster.credentials.topology.nodes.values();
        let own_nodes = nodes.filter(|node| Identity::from(*node) == identity);
        let hosts = Vec::from_iter(own_nodes.flat_map(|node| {
            std::iter::once(node.address.ip().to_string())
                .chain(node.host.as_deref().map(Into::into))
        }));
        let covers_hosts = || hosts.iter().all(|host| self.find_issued(host).is_some());
        if !is_due && covers_hosts() {
            return Ok(());
        }
        let request = Request::post_json("/v1/certificates/page", &()).allow_stale(true);
        let body = cluster.client.send_request(request).await?;
        *self.issued.lock().expect("no panic while locked") = decode_keys(&body)?;
        let path = self.path.clone();
        tokio::task::spawn_blocking(move || write_private_file(&path, &body)).await??;
        anyhow::ensure!(covers_hosts(), "the control node does not list the hosts {hosts:?} yet");
        Ok(())
    }

    fn find_issued(&self, host: &str) -> Option<Arc<CertifiedKey>> {
        let issued = self.issued.lock().expect("no panic while locked");
        issued.iter().find(|key| covers_host(key, host)).cloned()
    }
}

fn decode_keys(json: &[u8]) -> anyhow::Result<Vec<Arc<CertifiedKey>>> {
    let certificates: Vec<TlsCredentials> = serde_json::from_slice(json)?;
    let keys =
        certificates.iter().map(|tls| decode_certified_key(&tls.certificate, &tls.private_key));
    Ok(keys.collect::<Result<_, _>>()?)
}

impl ResolvesServerCert for PageCertificate {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        if let Some(certificate) = &self.operator_certificate {
            return Some(certificate.reload_if_modified());
        }
        let named = hello.server_name().and_then(|name| self.find_issued(name));
        named.or_else(|| self.issued.lock().expect("no panic while locked").first().cloned())
    }
}
