//! Keeps a device's credentials usable: its certificate, its CAs, and the addresses of its cluster.
//! A headset needs to reach only relays for that. See `journal/renewal-through-relays.md`.

mod control_api;
mod discovery;
mod file;
mod prompter;
mod proof;
mod resolver;
mod worker;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel};
use std::time::Duration;

use bytes::Bytes;
use quayvox_protocol::access::encode_service_message;
use quayvox_protocol::renewal::{CredentialsCheck, CredentialsUpdate};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand};
use quayvox_routing::operation::RotateAuthority;
use quayvox_routing::{HeadsetId, Node, NodeId, SiteId, Topology, UserId};
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use crate::pki::TlsCredentials;
use crate::trust::TrustBundle;
use crate::{Credentials, QuicTransport};
pub use control_api::ControlApi;
use discovery::Discovery;
use file::CredentialsFile;
use prompter::Prompter;
pub use proof::{
    build_check, build_external_check, build_updated_credentials, sign_update, verify_check,
};
use resolver::{Lookup, request_redirects, spawn_resolver};
pub use resolver::{NodeResolver, collect_api_addresses, resolve_host};
use worker::{Input, Worker};

/// After a CA is retired, the connections that it may have authenticated close one at a time over
/// this period, so that each peer's other connections carry speech meanwhile.
const RECONNECTION_PERIOD: Duration = Duration::from_secs(30);

pub type Error = Box<dyn std::error::Error + Send + Sync>;

/// A part of a node, other than its transport, that uses its keys. Called on the renewal thread.
pub trait KeyHolder: Send + Sync {
    /// Called before `tls` is saved. `ca_private_key` holds the keys of its CAs, if one is new.
    fn adopt_credentials(
        &self,
        tls: &TlsCredentials,
        ca_private_key: Option<&str>,
    ) -> Result<(), Error>;

    /// Called after the credentials are saved.
    fn delete_retired_keys(&self) -> Result<(), Error> {
        Ok(())
    }
}

/// The devices whose check a rotation waits for. A relay prompts those that it is connected to.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CheckRequest {
    /// A device checks once for consecutive requests with the same `id`.
    pub id: String,
    pub nodes: BTreeSet<NodeId>,
    pub headsets: BTreeSet<(UserId, HeadsetId)>,
}

impl CheckRequest {
    fn includes_device(&self, device: Identity) -> bool {
        match device {
            Identity::Relay(node) | Identity::Recorder(node) => self.nodes.contains(&node),
            Identity::Headset { user, headset } => self.headsets.contains(&(user, headset)),
            Identity::Control(_) | Identity::Bridge(_) => false,
        }
    }
}

/// Passes between a relay and its peers, as JSON. An unknown kind is ignored.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ServiceMessage {
    GetTopology(SiteId),
    Topology(Arc<Topology>),
    /// Asks for a `Check`, unless the headset has sent one for this step. It omits the certificates.
    Prompt(RotateAuthority),
    RequestChecks(CheckRequest),
    Check(CredentialsCheck),
    Answer(Result<CredentialsUpdate, String>),
}

impl ServiceMessage {
    fn to_bytes(&self) -> Bytes {
        encode_service_message(
            serde_json::to_vec(self).expect("all fields are JSON-compatible").into(),
        )
    }

    fn to_command(&self, connection: ConnectionId) -> TransportCommand {
        TransportCommand::Send { connection, message: self.to_bytes() }
    }
}

/// From the threads to the event loop.
enum Output {
    Credentials(TlsCredentials),
    Topology(Arc<Topology>),
    SendCheck(CredentialsCheck),
    Reply(ConnectionId, ServiceMessage),
    QueryRelays(Vec<SocketAddr>),
    Redirect { node: NodeId, listed: SocketAddr, next: SocketAddr },
}

/// The event loop's end of the renewal and resolver threads, which exit when this value is dropped.
pub struct Renewal {
    identity: Identity,
    site: SiteId,
    topology: Arc<Topology>,
    trusted: TrustBundle,
    inputs: Sender<Input>,
    lookups: SyncSender<(Lookup, Node)>,
    outputs: Receiver<Output>,
    discovery: Option<Discovery>,
    discovered_topology: Option<Arc<Topology>>,
    was_link_up: bool,
    prompter: Prompter,
    /// Stands for the last `CheckRequest` in prompts, until the rotation's next step.
    requested_step: Option<RotateAuthority>,
    /// When to close each connection that predates the retirement of a CA; the earliest is last.
    close_times: Vec<(LocalTime, ConnectionId)>,
}

impl Renewal {
    /// `credentials` must be the contents of the file at `path`. A node needs `control_api`; a
    /// headset uses it only while no relay answers.
    pub fn spawn(
        path: PathBuf,
        credentials: Credentials,
        key_holder: Option<Arc<dyn KeyHolder>>,
        control_api: Option<&'static dyn ControlApi>,
    ) -> std::io::Result<Self> {
        let identity = credentials.parse_identity().map_err(std::io::Error::other)?;
        let ((inputs, input_receiver), (output_sender, outputs)) = (channel(), channel());
        let renewal = Self {
            identity,
            site: credentials.site,
            topology: credentials.topology.clone(),
            trusted: TrustBundle::from_pem(&credentials.tls.ca_certificate)
                .map_err(std::io::Error::other)?,
            inputs,
            lookups: spawn_resolver(output_sender.clone())?,
            outputs,
            discovery: None,
            discovered_topology: None,
            was_link_up: false,
            prompter: create_prompter(identity, &credentials.topology),
            requested_step: None,
            close_times: Vec::new(),
        };
        let file = CredentialsFile::new(path, credentials, key_holder);
        let worker = Worker::new(file, identity, control_api, output_sender);
        let thread = std::thread::Builder::new().name("renewal".into());
        thread.spawn(move || worker.run_until_disconnected(&input_receiver))?;
        Ok(renewal)
    }

    /// Passes a newer `topology` and the inputs of `transport` to the threads, and their outputs to
    /// `transport`. Never blocks.
    pub fn synchronize(
        &mut self,
        now: LocalTime,
        topology: &Arc<Topology>,
        transport: &mut QuicTransport,
    ) {
        if topology.revision > self.topology.revision {
            if topology.rotation != self.topology.rotation {
                self.prompter = create_prompter(self.identity, topology);
                self.requested_step = None;
            }
            self.topology = topology.clone();
            let _ = self.inputs.send(Input::Topology(topology.clone()));
        }
        while let Some((connection, payload)) = transport.poll_service_message() {
            if let Ok(message) = serde_json::from_slice(&payload)
                && let Some(reply) = self.handle_message(connection, message, transport)
            {
                transport.handle_command(now, reply.to_command(connection));
            }
        }
        request_redirects(&self.lookups, &self.topology, transport);
        while let Ok(output) = self.outputs.try_recv() {
            self.handle_output(now, output, transport);
        }
        if let Some(rotation) = self.requested_step.as_ref().or(self.topology.rotation.as_ref())
            && let Some(connection) =
                self.prompter.poll_connection(now, || transport.collect_headset_connections())
        {
            let (authority, phase) = (rotation.authority.clone(), rotation.phase);
            let step = RotateAuthority { authority, phase, ..RotateAuthority::default() };
            transport.handle_command(now, ServiceMessage::Prompt(step).to_command(connection));
        }
        if let Some((_, connection)) = self.close_times.pop_if(|(time, _)| *time <= now) {
            transport.abort_connection(now, connection, "the CA was rotated");
        }
    }

    /// For a control node. Sends each connected relay its entry of `requests`.
    pub fn request_checks(
        now: LocalTime,
        transport: &mut QuicTransport,
        requests: &BTreeMap<NodeId, CheckRequest>,
    ) {
        for (connection, peer) in Vec::from_iter(transport.iter_peers()) {
            if let Identity::Relay(relay) = peer
                && let Some(request) = requests.get(&relay).cloned()
            {
                transport.handle_command(
                    now,
                    ServiceMessage::RequestChecks(request).to_command(connection),
                );
            }
        }
    }

    /// For a node that has bound the `address` at which peers reach it. If that came from its DNS
    /// name, the control group stores it.
    pub fn report_address(&self, address: SocketAddr) {
        let _ = self.inputs.send(Input::Address(address));
    }

    /// For a headset. While `is_link_up` is false, it asks each known relay address and name, and the
    /// control nodes, for their topology. Returns one that is newer than the headset's.
    pub fn discover_topology(
        &mut self,
        now: LocalTime,
        is_link_up: bool,
        transport: &mut QuicTransport,
    ) -> Option<Arc<Topology>> {
        let discovery = self.discovery.get_or_insert_with(|| Discovery::new(now));
        if !std::mem::replace(&mut self.was_link_up, is_link_up) && is_link_up {
            let _ = self.inputs.send(Input::LinkRestored);
        }
        if is_link_up {
            discovery.postpone_rounds(now);
        } else if let Some(relays) = discovery.poll_round(now, &self.topology, self.site) {
            let _ = self.inputs.send(Input::FetchTopology);
            for relay in relays {
                self.query_relay(now, relay.address, transport);
                if relay.host.is_some() {
                    let _ = self.lookups.try_send((Lookup::Discover, relay.clone()));
                }
            }
        }
        self.discovered_topology.take()
    }

    /// Asks the control nodes for their topology. Returns an earlier call's answer, if it is newer.
    pub fn poll_topology(&mut self) -> Option<Arc<Topology>> {
        let _ = self.inputs.send(Input::FetchTopology);
        self.discovered_topology.take()
    }

    fn query_relay(&self, now: LocalTime, address: SocketAddr, transport: &mut QuicTransport) {
        transport.query_relay(now, address, ServiceMessage::GetTopology(self.site).to_bytes());
    }

    /// Returns the reply, if it needs no control node.
    fn handle_message(
        &mut self,
        connection: ConnectionId,
        message: ServiceMessage,
        transport: &QuicTransport,
    ) -> Option<ServiceMessage> {
        match (message, self.identity) {
            (ServiceMessage::GetTopology(site), Identity::Relay(_)) => {
                return Some(ServiceMessage::Topology(
                    self.topology.build_headset_slice(&[site, self.site]).into(),
                ));
            }
            (ServiceMessage::Check(check), Identity::Relay(_)) => {
                let _ = self.inputs.send(Input::Forward(connection, check));
            }
            (ServiceMessage::Topology(topology), Identity::Headset { .. }) => {
                self.record_topology(topology)
            }
            (ServiceMessage::RequestChecks(request), Identity::Relay(_)) => {
                let mut peers = transport.iter_peers();
                peers
                    .find(|(id, peer)| *id == connection && matches!(peer, Identity::Control(_)))?;
                self.prompt_devices(&request, transport);
            }
            (ServiceMessage::Prompt(step), Identity::Headset { .. } | Identity::Recorder(_)) => {
                let _ = self.inputs.send(Input::Prompt(step));
            }
            (ServiceMessage::Answer(answer), Identity::Headset { .. }) => {
                let _ = self.inputs.send(Input::Answer(answer));
            }
            _ => {}
        }
        None
    }

    fn prompt_devices(&mut self, request: &CheckRequest, transport: &QuicTransport) {
        let step = RotateAuthority { authority: request.id.clone(), ..RotateAuthority::default() };
        if request.includes_device(self.identity) {
            let _ = self.inputs.send(Input::Prompt(step.clone()));
        }
        let peers = transport.iter_peers().filter(|(_, peer)| request.includes_device(*peer));
        if self.prompter.queue_if_idle(peers.map(|(connection, _)| connection)) {
            self.requested_step = Some(step);
        }
    }

    fn record_topology(&mut self, topology: Arc<Topology>) {
        if topology.revision > self.discovered_topology.as_ref().unwrap_or(&self.topology).revision
        {
            self.discovered_topology = Some(topology);
        }
    }

    fn handle_output(&mut self, now: LocalTime, output: Output, transport: &mut QuicTransport) {
        match output {
            Output::Credentials(tls) => {
                if let Err(error) = self.install_credentials(now, &tls, transport) {
                    tracing::error!(%error, "cannot use the renewed certificate");
                }
            }
            Output::Topology(topology) => self.record_topology(topology),
            Output::SendCheck(check) => {
                if let Some(&connection) =
                    transport.collect_connections(true).choose(&mut rand::rng())
                {
                    transport
                        .handle_command(now, ServiceMessage::Check(check).to_command(connection));
                }
            }
            Output::Reply(connection, reply) => {
                transport.handle_command(now, reply.to_command(connection))
            }
            Output::QueryRelays(addresses) => {
                addresses.into_iter().for_each(|address| self.query_relay(now, address, transport))
            }
            Output::Redirect { node, listed, next } => {
                transport.replace_address(node, listed, next)
            }
        }
    }

    fn install_credentials(
        &mut self,
        now: LocalTime,
        tls: &TlsCredentials,
        transport: &mut QuicTransport,
    ) -> Result<(), Error> {
        transport.set_credentials(tls)?;
        let previous =
            std::mem::replace(&mut self.trusted, TrustBundle::from_pem(&tls.ca_certificate)?);
        if !self.trusted.includes_bundle(&previous)
            && !matches!(self.identity, Identity::Headset { .. })
        {
            let mut connections = transport.collect_connections(false);
            connections.shuffle(&mut rand::rng());
            let interval = RECONNECTION_PERIOD / (connections.len() as u32 + 1);
            let start = now + interval.mul_f32(rand::random());
            let times =
                (0..connections.len() as u32).rev().map(|index| start + interval * (index + 1));
            self.close_times = times.zip(connections).collect();
        }
        Ok(())
    }
}

/// For a headset that has no `Renewal`. Returns whether a relay has asked it to check its credentials.
pub fn take_prompts(transport: &mut QuicTransport) -> bool {
    std::iter::from_fn(|| transport.poll_service_message()).count() > 0
}

fn create_prompter(identity: Identity, topology: &Topology) -> Prompter {
    let rotation = topology.rotation.as_ref().filter(|_| matches!(identity, Identity::Relay(_)));
    rotation.map(|rotation| Prompter::new(rotation.phase())).unwrap_or_default()
}
