//! The page's HTTPS certificate: the operator's, or else one from the cluster's CA.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quayvox_api::Request;
use quayvox_node::NodeConfig;
use quayvox_transport::files::{parse_file, write_private_file};
use quayvox_transport::https_certificate::{OperatorCertificate, decode_certified_key};
use quayvox_transport::pki::{TlsCredentials, create_crypto_provider};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;

use super::control::ControlProxy;

/// In `data_dir`, so that a relay that restarts with no control node in reach still serves.
const FILE_NAME: &str = "page-certificate.json";
/// A certificate lasts for a year. This interval follows a new CA or host.
const RENEWAL_INTERVAL: Duration = Duration::from_hours(1);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct PageCertificate {
    operator_certificate: Option<OperatorCertificate>,
    issued: Mutex<Option<Arc<CertifiedKey>>>,
    path: PathBuf,
}

impl PageCertificate {
    pub fn load(config: &NodeConfig) -> anyhow::Result<Self> {
        let paths = [&config.relay.page_certificate, &config.relay.page_key];
        let operator_certificate =
            OperatorCertificate::load("relay.page_certificate and relay.page_key", paths)?;
        let path = config.data_dir.join(FILE_NAME);
        // A missing or damaged file is issued again.
        let issued = parse_file(&path, "certificate", |text| decode_key(text.as_bytes())).ok();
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
        let mut retry_delay = MIN_RETRY_DELAY;
        while self.operator_certificate.is_none() {
            if let Err(error) = self.renew_certificate(control).await {
                tracing::debug!(%error, "cannot renew the page's certificate");
                tokio::time::sleep(retry_delay).await;
                retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            } else {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
            }
        }
    }

    async fn renew_certificate(&self, control: &ControlProxy) -> anyhow::Result<()> {
        let request = Request::post_json("/v1/certificates/page", &()).allow_stale(true);
        let body = control.get_cluster().await?.client.send_request(request).await?;
        *self.issued.lock().expect("no panic while locked") = Some(decode_key(&body)?);
        let path = self.path.clone();
        Ok(tokio::task::spawn_blocking(move || write_private_file(&path, &body)).await??)
    }
}

fn decode_key(json: &[u8]) -> anyhow::Result<Arc<CertifiedKey>> {
    let tls: TlsCredentials = serde_json::from_slice(json)?;
    Ok(decode_certified_key(&tls.certificate, &tls.private_key)?)
}

impl ResolvesServerCert for PageCertificate {
    fn resolve(&self, _hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        match &self.operator_certificate {
            Some(certificate) => Some(certificate.reload_if_modified()),
            None => self.issued.lock().expect("no panic while locked").clone(),
        }
    }
}
