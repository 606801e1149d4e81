//! A bridge's requests to the control nodes. They run on another thread, and none needs a majority.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use quayvox_api::types::{BridgeReport, BridgeUpdate, SlotCertificateRequest, SlotCertificates};
use quayvox_api::{Client, ClientConfig, Request, RequestError};
use quayvox_node::Waker;
use quayvox_node::pki::{SigningRequest, TlsCredentials};
use quayvox_node::renewal::{Error, KeyHolder};
use quayvox_routing::{NodeId, Role, Topology, UserId};
use serde::de::DeserializeOwned;

use crate::store::SlotCredentials;

const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_CERTIFICATE_COUNT: usize = 64;

pub enum Answer {
    Update {
        node: NodeId,
        sequence: u64,
        sent_digest: u64,
        update: BridgeUpdate,
    },
    /// Empty after a failure.
    Credentials(BTreeMap<UserId, SlotCredentials>),
    /// A control node does not accept this bridge.
    Rejection(String),
}

/// The bridge's own credentials, as renewal last left them.
pub struct OwnCredentials(pub Mutex<TlsCredentials>);

impl KeyHolder for OwnCredentials {
    fn adopt_credentials(&self, tls: &TlsCredentials, _: Option<&str>) -> Result<(), Error> {
        *self.0.lock().expect("no panic while locked") = tls.clone();
        Ok(())
    }
}

pub struct ControlLink {
    runtime: tokio::runtime::Runtime,
    own_credentials: Arc<OwnCredentials>,
    /// What `clients` were built from.
    configuration: Option<(TlsCredentials, BTreeMap<NodeId, SocketAddr>)>,
    clients: BTreeMap<NodeId, Client>,
    sender: mpsc::Sender<Answer>,
    pub answers: mpsc::Receiver<Answer>,
    waker: Waker,
}

async fn send_request<T: DeserializeOwned>(
    client: &Client,
    request: &Request,
) -> Result<T, RequestError> {
    let body =
        client.broadcast_request(request).await.pop().expect("the client has one address")?;
    serde_json::from_slice(&body).map_err(|error| RequestError::Unknown(error.to_string()))
}

impl ControlLink {
    pub fn new(own_credentials: Arc<OwnCredentials>, waker: Waker) -> std::io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("control-link").enable_all().build()?;
        let ((sender, answers), clients) = (mpsc::channel(), BTreeMap::new());
        Ok(Self { runtime, own_credentials, configuration: None, clients, sender, answers, waker })
    }

    fn get_own_credentials(&self) -> TlsCredentials {
        self.own_credentials.0.lock().expect("no panic while locked").clone()
    }

    /// See [`SlotCredentials::epoch`].
    pub fn build_epoch(&self, topology: &Topology) -> String {
        let certificate = self.get_own_credentials().parse_subject().map(|own| own.expires_at).ok();
        let rotation = topology.rotation.as_ref().map(|step| (&step.authority, step.phase));
        format!("{} {certificate:?} {rotation:?}", topology.revision.lineage)
    }

    /// A connection keeps the authority that verified it, which a rotation may have retired since.
    pub fn close_connections(&mut self) {
        self.configuration = None;
    }

    fn update_clients(&mut self, topology: &Topology) {
        let nodes = topology.iter_nodes(Role::Control);
        let addresses = nodes.map(|node| (node.id, node.api_address.unwrap_or(node.address)));
        let configuration = (self.get_own_credentials(), BTreeMap::from_iter(addresses));
        if self.configuration.as_ref() == Some(&configuration) {
            return;
        }
        let (tls, addresses) = self.configuration.insert(configuration);
        let clients = addresses.iter().filter_map(|(node, address)| {
            let config = quayvox_node::build_client_config(&[*address], tls);
            let client = Client::new(ClientConfig { timeout: REQUEST_TIMEOUT, ..config });
            Some((*node, client.inspect_err(|error| tracing::error!(%error)).ok()?))
        });
        self.clients = clients.collect();
    }

    fn spawn_request(&self, answer: impl Future<Output = Option<Answer>> + Send + 'static) {
        let (sender, waker) = (self.sender.clone(), self.waker.clone());
        self.runtime.spawn(async move {
            if answer.await.is_some_and(|answer| sender.send(answer).is_ok()) {
                waker.wake();
            }
        });
    }

    pub fn send_report(&mut self, topology: &Topology, report: &BridgeReport) {
        self.update_clients(topology);
        let request = Arc::new(Request::post_json("/v1/bridge/report", report));
        let (sequence, sent_digest) = (report.lease.sequence, report.directory_digest);
        for (&node, client) in &self.clients {
            let (client, request) = (client.clone(), request.clone());
            self.spawn_request(async move {
                match send_request(&client, &request).await {
                    Ok(update) => Some(Answer::Update { node, sequence, sent_digest, update }),
                    Err(RequestError::Invalid(error)) => Some(Answer::Rejection(error.message)),
                    Err(_) => None,
                }
            });
        }
    }

    /// Asks control node `node` to certify some of `users`. One `Answer::Credentials` follows.
    pub fn request_credentials(&self, node: NodeId, mut users: Vec<UserId>, epoch: String) {
        users.truncate(MAX_CERTIFICATE_COUNT);
        let client = self.clients.get(&node).cloned();
        let fetch_credentials = async move {
            let SigningRequest { private_key, request } = SigningRequest::generate().ok()?;
            let body = SlotCertificateRequest { certificate_request: request, users };
            let request = Request::post_json("/v1/bridge/certificates", &body);
            let SlotCertificates { ca_certificate, certificates } =
                send_request(&client?, &request)
                    .await
                    .inspect_err(
                        |error| tracing::warn!(%error, "cannot get the lines' certificates"),
                    )
                    .ok()?;
            let credentials = certificates.into_iter().map(|(user, certificate)| {
                let (ca_certificate, private_key) = (ca_certificate.clone(), private_key.clone());
                let tls = TlsCredentials { ca_certificate, certificate, private_key };
                (user, SlotCredentials { epoch: epoch.clone(), tls })
            });
            Some(credentials.collect())
        };
        self.spawn_request(async {
            Some(Answer::Credentials(fetch_credentials.await.unwrap_or_default()))
        });
    }
}
