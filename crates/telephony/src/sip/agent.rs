//! The SIP thread, and the state that its tasks share.

use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;

use quayvox_protocol::confinement::confine_panic;
use rsipstack::dialog::authenticate::Credential;
use rsipstack::dialog::dialog_layer::DialogLayer;
use rsipstack::sip::{Transport, Uri};
use rsipstack::transport::TransportLayer;
use rsipstack::transport::udp::UdpConnection;
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use super::authenticator::Authenticator;
use super::call::CallLink;
use super::caller::protect_display_names;
use super::config::{read_file, read_password};
use super::media_ports::MediaPorts;
use super::registration::PbxState;
use super::transport::{
    MessageDiverter, PeerFilter, ScreenedSocket, accept_connections, bind_sockets, bind_tls,
};
use super::{
    Call, DialError, IncomingCall, Negotiator, SipConfig, StartError, incoming, outgoing,
    registration,
};

/// How long a stopping agent waits for its BYE and REGISTER requests to be answered.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
/// A call may have no signalling between its session refreshes.
const CONNECTION_IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SipStatus {
    pub call_count: usize,
    pub is_registered: bool,
    /// Why the PBX is unusable: a failed registration, or unanswered probes.
    pub pbx_problem: Option<String>,
    pub refused_call_count: u64,
    /// Datagrams and connections from addresses that are not peers.
    pub unknown_source_count: u64,
}

pub(super) struct Shared {
    pub config: SipConfig,
    pub filter: Arc<PeerFilter>,
    pub dialogs: DialogLayer,
    /// For the PBX.
    pub credential: Option<Credential>,
    pub incoming_calls: std::sync::mpsc::Sender<IncomingCall>,
    pub is_draining: watch::Sender<bool>,
    pub refused_call_count: AtomicU64,
    address: SocketAddr,
    tls_address: Option<SocketAddr>,
    authenticator: Mutex<Authenticator>,
    call_permits: Arc<Semaphore>,
    pbx_state: Mutex<PbxState>,
    runtime: Handle,
    /// Each task of `spawn_task` holds a receiver.
    running_tasks: watch::Sender<()>,
    is_stopping: AtomicBool,
}

impl Shared {
    /// Runs `task` on the SIP thread. A stopping agent waits for it.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let guard = self.running_tasks.subscribe();
        self.runtime.spawn(async move {
            task.await;
            drop(guard);
        });
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    pub fn lock_authenticator(&self) -> MutexGuard<'_, Authenticator> {
        self.authenticator.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lock_pbx_state(&self) -> MutexGuard<'_, PbxState> {
        self.pbx_state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn create_contact(&self, transport: Transport) -> Uri {
        let publish = |listener: SocketAddr| {
            SocketAddr::new(self.config.get_public_address(), listener.port()).into()
        };
        // Without a TLS listener, the PBX reaches the bridge only over the registered connection.
        let tls_address = (transport == Transport::Tls).then(|| {
            self.tls_address.map(publish).or_else(|| self.lock_pbx_state().source.clone())
        });
        let address = tls_address.flatten().unwrap_or_else(|| publish(self.address));
        let user = self.config.pbx.as_ref().map_or("bridge", |pbx| &pbx.username);
        outgoing::create_uri(Some(user), address, transport)
    }

    pub fn create_call(
        &self,
        peer: IpAddr,
        is_emergency: bool,
    ) -> Result<(Call, CallLink, Negotiator, Option<OwnedSemaphorePermit>), DialError> {
        let config = &self.config;
        let permit = self.call_permits.clone().try_acquire_owned().ok();
        if permit.is_none() && !is_emergency {
            return Err(DialError::TooManyCalls(config.max_calls));
        }
        let ports =
            MediaPorts::bind(config).map_err(|error| DialError::Sockets(error.to_string()))?;
        let address = SocketAddr::new(config.get_public_address(), ports.rtp_port);
        let negotiator =
            Negotiator::new(address, &config.codecs, config.srtp, rand::random(), rand::random());
        let (call, link) = Call::new(ports, peer, Duration::from_secs(config.rtp_timeout_s.into()));
        Ok((call, link, negotiator, permit))
    }
}

/// Drop its calls first: dropping it then waits until they have hung up, and unregisters.
pub struct SipAgent {
    shared: Arc<Shared>,
    incoming_calls: Option<std::sync::mpsc::Receiver<IncomingCall>>,
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl SipAgent {
    pub fn start(config: SipConfig) -> Result<Self, StartError> {
        config.validate()?;
        let create_error =
            |error| StartError::new("listen", format!("cannot start the SIP thread: {error}"));
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .map_err(create_error)?;
        let (call_sender, incoming_calls) = std::sync::mpsc::channel();
        let shared = runtime.block_on(start_tasks(config, call_sender))?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let running_tasks = shared.running_tasks.clone();
        let serve_until_stopped = async move {
            let _ = stop_receiver.await;
            let _ = tokio::time::timeout(STOP_TIMEOUT, running_tasks.closed()).await;
        };
        // Tokio ends a task that panics. Inside `confine_panic`, the process survives that.
        let run_thread = move || {
            confine_panic(|| runtime.block_on(serve_until_stopped));
            runtime.shutdown_background();
        };
        let thread = std::thread::Builder::new()
            .name("sip".into())
            .spawn(run_thread)
            .map_err(create_error)?;
        Ok(Self {
            shared,
            incoming_calls: Some(incoming_calls),
            thread: Some((stop_sender, thread)),
        })
    }

    /// Returns the address of UDP and TCP.
    pub fn get_address(&self) -> SocketAddr {
        self.shared.address
    }

    pub fn get_tls_address(&self) -> Option<SocketAddr> {
        self.shared.tls_address
    }

    /// Waits for a call from a peer. It rings until it is answered, rejected or dropped.
    pub fn receive_call(&self, timeout: Duration) -> Option<IncomingCall> {
        self.incoming_calls.as_ref()?.recv_timeout(timeout).ok()
    }

    pub fn dial_number(&self, number: &str) -> Result<Call, DialError> {
        outgoing::dial_number(&self.shared, number, false)
    }

    /// Like `dial_number`, but it may exceed `max_calls`.
    pub fn dial_emergency_number(&self, number: &str) -> Result<Call, DialError> {
        outgoing::dial_number(&self.shared, number, true)
    }

    /// While it drains, the agent refuses new calls and is not registered. Calls continue.
    pub fn set_draining(&self, is_draining: bool) {
        self.shared
            .is_draining
            .send_if_modified(|value| std::mem::replace(value, is_draining) != is_draining);
    }

    pub fn get_status(&self) -> SipStatus {
        let shared = &self.shared;
        let registration = shared.lock_pbx_state();
        SipStatus {
            call_count: shared.config.max_calls - shared.call_permits.available_permits(),
            is_registered: registration.is_registered,
            pbx_problem: registration.problem.clone(),
            refused_call_count: shared.refused_call_count.load(Ordering::Relaxed),
            unknown_source_count: shared.filter.dropped_count.load(Ordering::Relaxed),
        }
    }
}

impl Drop for SipAgent {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        self.shared.is_draining.send_replace(true);
        self.incoming_calls = None;
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

fn create_transport_layer(config: &SipConfig) -> Result<TransportLayer, StartError> {
    let layer = TransportLayer::new(Default::default());
    layer.set_stream_idle_timeout(CONNECTION_IDLE_TIMEOUT);
    if let Some(pbx) = &config.pbx
        && let Some(path) = &pbx.ca_file
    {
        layer.set_tls_config(rsipstack::transport::TlsConfig {
            ca_certs: Some(read_file("pbx.ca_file", path)?),
            sni_hostname: pbx.domain.clone(),
            ..Default::default()
        });
    }
    Ok(layer)
}

fn read_credential(config: &SipConfig) -> Result<Option<Credential>, StartError> {
    let Some((pbx, path)) =
        config.pbx.as_ref().and_then(|pbx| Some((pbx, pbx.password_file.as_ref()?)))
    else {
        return Ok(None);
    };
    let password = read_password("pbx.password_file", path)?;
    Ok(Some(Credential { username: pbx.username.clone(), password, ..Credential::default() }))
}

async fn start_tasks(
    config: SipConfig,
    incoming_calls: std::sync::mpsc::Sender<IncomingCall>,
) -> Result<Arc<Shared>, StartError> {
    let create_error = |error: &dyn std::error::Error| StartError::new("listen", error);
    let (socket, listener) = bind_sockets(config.listen).await?;
    let address = socket.local_addr().map_err(|error| create_error(&error))?;
    let tls = match &config.tls {
        Some(tls) => Some(bind_tls(tls).await?),
        None => None,
    };
    let filter = Arc::new(PeerFilter { config: config.clone(), dropped_count: AtomicU64::new(0) });
    let socket = Arc::new(ScreenedSocket { socket, filter: filter.clone() });
    let public_address = SocketAddr::new(config.get_public_address(), address.port());
    let connection = UdpConnection::from_socket(socket, Some(public_address), None).await;
    let layer = create_transport_layer(&config)?;
    layer.add_transport(connection.map_err(|error| create_error(&error))?.into());
    let (message_sender, mut messages) = mpsc::channel(64);
    let pbx_disconnection = Arc::<Notify>::default();
    let diverter = MessageDiverter {
        messages: message_sender,
        pbx_address: config.pbx.as_ref().map(|pbx| pbx.address),
        pbx_disconnection: pbx_disconnection.clone(),
    };
    let endpoint = rsipstack::EndpointBuilder::new()
        .with_user_agent("quayvox")
        .with_transport_layer(layer)
        .with_transport_inspector(Box::new(diverter))
        .build();
    let mut transactions =
        endpoint.incoming_transactions().map_err(|error| create_error(&error))?;
    let shared = Arc::new(Shared {
        filter,
        dialogs: DialogLayer::new(endpoint.inner.clone()),
        credential: read_credential(&config)?,
        incoming_calls,
        is_draining: watch::Sender::new(false),
        refused_call_count: AtomicU64::new(0),
        address,
        tls_address: tls.as_ref().and_then(|(listener, _)| listener.local_addr().ok()),
        authenticator: Mutex::new(Authenticator::new(&config)?),
        call_permits: Arc::new(Semaphore::new(config.max_calls)),
        pbx_state: Mutex::default(),
        runtime: Handle::current(),
        running_tasks: watch::Sender::new(()),
        is_stopping: AtomicBool::new(false),
        config,
    });

    tokio::spawn(async move { endpoint.serve().await });
    tokio::spawn(accept_connections(shared.clone(), listener, None));
    if let Some((listener, acceptor)) = tls {
        tokio::spawn(accept_connections(shared.clone(), listener, Some(acceptor)));
    }
    match shared.config.pbx.clone() {
        Some(pbx) if pbx.register => {
            shared.spawn_task(registration::maintain_registration(
                shared.clone(),
                pbx,
                pbx_disconnection,
            ));
        }
        Some(pbx) if pbx.probe_interval_s > 0 => {
            tokio::spawn(super::trunk_probe::probe_trunk(shared.clone(), pbx));
        }
        _ => {}
    }
    let endpoint = shared.dialogs.endpoint.clone();
    tokio::spawn(async move {
        while let Some((mut message, connection, source)) = messages.recv().await {
            let endpoint = endpoint.clone();
            tokio::spawn(async move {
                protect_display_names(&mut message);
                if let Err(error) = endpoint.on_received_message(message, connection, &source).await
                {
                    tracing::debug!(%source, %error, "dropped a SIP message");
                }
            });
        }
    });
    let task_shared = shared.clone();
    tokio::spawn(async move {
        while let Some(transaction) = transactions.recv().await {
            tokio::spawn(incoming::serve_transaction(task_shared.clone(), transaction));
        }
    });
    Ok(shared)
}
