//! The credentials file: enrolment, certificate renewal, and the relays to try at the next start.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context as _, ensure};
use crossbeam_channel::{RecvTimeoutError, Sender};
use quayvox_api::{ClientConfig, EnrolmentToken, renew_certificate_blocking};
use quayvox_node::Credentials;
use quayvox_node::files::write_private_file;
use quayvox_node::pki::{HEADSET_CERTIFICATE_LIFETIME, SigningRequest, TlsCredentials};
use quayvox_routing::{Role, SiteId, Topology};

use crate::context::{Context, Input};
use crate::notice::Notice;

const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_mins(10);

/// Redeems `token` for a certificate of a new private key, and writes both to `path`.
pub fn enrol_headset(token: &str, path: &Path, overwrites: bool) -> anyhow::Result<Credentials> {
    let token: EnrolmentToken = token.parse()?;
    ensure!(overwrites || !path.exists(), "{} exists; add --force to replace it", path.display());
    // The token works once, so an unwritable directory must fail first.
    let probe_path = path.with_added_extension("enrolling");
    write_private_file(&probe_path, &[])?;
    std::fs::remove_file(probe_path)?;

    let SigningRequest { private_key, request } = SigningRequest::generate()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut issued = runtime.block_on(quayvox_api::enrol_headset(&token, &request))?;
    let headset = issued.headsets.pop().context("the control node returned no certificate")?;
    let relay_site = issued.topology.iter_nodes(Role::Relay).next().map(|relay| relay.site);
    let site = headset.site.or(relay_site).context("the cluster has no relay; add one")?;
    let tls = TlsCredentials {
        ca_certificate: issued.ca_certificate,
        certificate: headset.certificate,
        private_key,
    };
    let credentials = Credentials::new(&headset.user_name, site, Arc::new(issued.topology), tls);
    credentials.save(path)?;
    Ok(credentials)
}

pub enum StoreUpdate {
    Topology(Arc<Topology>),
    Site(SiteId),
}

/// Starts the only thread that writes `path`.
pub fn spawn_store(
    path: &Path,
    credentials: Credentials,
    context: &Context,
) -> Sender<StoreUpdate> {
    let (sender, updates) = crossbeam_channel::unbounded();
    let mut store = Store {
        path: path.into(),
        credentials,
        context: context.clone(),
        next_check: Instant::now(),
    };
    thread::spawn(move || {
        loop {
            let result = match updates.recv_deadline(store.next_check) {
                Ok(update) => store.apply_update(update),
                Err(RecvTimeoutError::Timeout) => {
                    store.renew_if_due().context("cannot renew the certificate yet")
                }
                Err(RecvTimeoutError::Disconnected) => return,
            };
            if let Err(error) = result {
                store.context.publish_notice(Notice::from_error(error));
            }
        }
    });
    sender
}

struct Store {
    path: PathBuf,
    credentials: Credentials,
    context: Context,
    next_check: Instant,
}

impl Store {
    fn apply_update(&mut self, update: StoreUpdate) -> anyhow::Result<()> {
        let credentials = &mut self.credentials;
        match update {
            StoreUpdate::Topology(topology) if topology != credentials.topology => {
                credentials.topology = topology
            }
            StoreUpdate::Site(site) if site != credentials.site => credentials.site = site,
            _ => return Ok(()),
        }
        Ok(credentials.save(&self.path)?)
    }

    fn renew_if_due(&mut self) -> anyhow::Result<()> {
        self.next_check = Instant::now() + RENEWAL_CHECK_INTERVAL;
        let mut credentials = self.credentials.clone();
        let tls = &mut credentials.tls;
        if SystemTime::now() + HEADSET_CERTIFICATE_LIFETIME / 2 < tls.parse_subject()?.expires_at {
            return Ok(());
        }
        let addresses =
            credentials.topology.nodes.values().filter_map(|node| node.api_address).collect();
        let mut config = ClientConfig::new(addresses, tls.ca_certificate.clone(), None);
        config.identity = Some((tls.certificate.clone(), tls.private_key.clone()));
        let SigningRequest { private_key, request } = SigningRequest::generate()?;
        tls.certificate = renew_certificate_blocking(config, &request)?;
        tls.private_key = private_key;
        credentials.save(&self.path)?;
        self.context.send_input(Input::Credentials(credentials.tls.clone()));
        self.context.publish_notice(Notice::CertificateRenewed);
        self.credentials = credentials;
        Ok(())
    }
}
