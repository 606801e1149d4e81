//! The sockets of SIP, which admit only peers, and confine a malformed message to itself.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use quayvox_node::pki::create_crypto_provider;
use quayvox_protocol::confinement::confine_panic;
use rsipstack::sip::{SipMessage, Transport};
use rsipstack::transaction::endpoint::TransportEventInspector;
use rsipstack::transport::tcp::TcpConnection;
use rsipstack::transport::tls::TlsConnection;
use rsipstack::transport::{SipAddr, SipConnection, TransportEvent};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::agent::Shared;
use super::config::read_file;
use super::{SipConfig, StartError, TlsConfig};

const MAX_CONNECTION_COUNT: usize = 1024;
const MAX_HANDSHAKE_COUNT: usize = 128;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Decides which sources the bridge listens to, and counts the others.
pub(super) struct PeerFilter {
    pub config: SipConfig,
    pub dropped_count: AtomicU64,
}

impl PeerFilter {
    fn admit_source(&self, source: SocketAddr) -> bool {
        let is_peer = self.config.is_peer(source.ip());
        if !is_peer && (self.dropped_count.fetch_add(1, Ordering::Relaxed) + 1).is_power_of_two() {
            tracing::warn!(%source, "ignoring SIP from an address that is not in bridge.sip.peers");
        }
        is_peer
    }
}

/// `rsipstack` parses in its receive loop, which a panic would end for all calls.
pub(super) struct ScreenedSocket {
    pub socket: UdpSocket,
    pub filter: Arc<PeerFilter>,
}

/// Rewrites headers that are not UTF-8, at which `rsipstack` stops parsing. Returns the new length.
fn convert_latin1_headers(buffer: &mut [u8], length: usize) -> usize {
    let message = &buffer[..length];
    let header_length = message.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap_or(0);
    let mut converted = Vec::new();
    for chunk in message[..header_length].utf8_chunks() {
        converted.extend(chunk.valid().as_bytes());
        converted
            .extend(String::from_iter(chunk.invalid().iter().copied().map(char::from)).bytes());
    }
    converted.extend(&message[header_length..]);
    let Some(target) = buffer.get_mut(..converted.len()) else { return length };
    target.copy_from_slice(&converted);
    converted.len()
}

#[async_trait]
impl rsipstack::platform::net::UdpSocket for ScreenedSocket {
    async fn recv_from(&self, buffer: &mut [u8]) -> rsipstack::Result<(usize, SocketAddr)> {
        loop {
            let (length, source) = self.socket.recv_from(buffer).await?;
            if !self.filter.admit_source(source) {
                continue;
            }
            let length = convert_latin1_headers(buffer, length);
            let parse_message = || {
                let message = SipMessage::try_from(&buffer[..length]).ok()?;
                SipConnection::update_msg_received(message, source, Transport::Udp).ok()
            };
            if confine_panic(parse_message).is_some() {
                return Ok((length, source));
            }
        }
    }

    async fn send_to(&self, buffer: &[u8], destination: SocketAddr) -> rsipstack::Result<usize> {
        Ok(self.socket.send_to(buffer, destination).await?)
    }

    fn local_addr(&self) -> rsipstack::Result<SocketAddr> {
        Ok(self.socket.local_addr()?)
    }
}

/// Takes each message out of the one loop of `rsipstack`, so that it gets a task of its own. A panic
/// or a blocked connection then stops only that task.
pub(super) struct MessageDiverter {
    pub messages: mpsc::Sender<(SipMessage, SipConnection, SipAddr)>,
    pub pbx_address: Option<SocketAddr>,
    pub pbx_disconnection: Arc<Notify>,
}

#[async_trait]
impl TransportEventInspector for MessageDiverter {
    async fn handle(&self, event: TransportEvent) -> Option<TransportEvent> {
        match event {
            TransportEvent::Incoming(message, connection, source) => {
                let _ = self.messages.send((message, connection, source)).await;
            }
            TransportEvent::Closed(connection) => {
                let address =
                    connection.get_remote_addr().and_then(|remote| remote.get_socketaddr().ok());
                if address == self.pbx_address {
                    self.pbx_disconnection.notify_one();
                }
            }
            TransportEvent::New(_) => {}
        }
        None
    }
}

/// Binds UDP and TCP on one port. For port 0, it retries until one is free for both.
pub(super) async fn bind_sockets(
    address: SocketAddr,
) -> Result<(UdpSocket, TcpListener), StartError> {
    let mut attempt_count = 0;
    loop {
        let bind_both = async {
            let socket = UdpSocket::bind(address).await?;
            let listener = TcpListener::bind(socket.local_addr()?).await?;
            std::io::Result::Ok((socket, listener))
        };
        attempt_count += 1;
        match bind_both.await {
            Err(_) if address.port() == 0 && attempt_count < 16 => {}
            result => {
                return result.map_err(|error| {
                    StartError::new("listen", format!("cannot bind {address}: {error}"))
                });
            }
        }
    }
}

pub(super) async fn bind_tls(config: &TlsConfig) -> Result<(TcpListener, TlsAcceptor), StartError> {
    let certificates = CertificateDer::pem_slice_iter(&read_file(
        "tls.certificate_file",
        &config.certificate_file,
    )?)
    .collect::<Result<Vec<_>, _>>()
    .map_err(|error| StartError::new("tls.certificate_file", error))?;
    let key = PrivateKeyDer::from_pem_slice(&read_file("tls.key_file", &config.key_file)?)
        .map_err(|error| StartError::new("tls.key_file", error))?;
    let server = ServerConfig::builder_with_provider(create_crypto_provider().into())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(certificates, key))
        .map_err(|error| StartError::new("tls", error))?;
    let listener = TcpListener::bind(config.listen).await.map_err(|error| {
        StartError::new("tls.listen", format!("cannot bind {}: {error}", config.listen))
    })?;
    Ok((listener, Arc::new(server).into()))
}

pub(super) async fn accept_connections(
    shared: Arc<Shared>,
    listener: TcpListener,
    acceptor: Option<TlsAcceptor>,
) {
    let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
    loop {
        let Ok((stream, source)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        if shared.filter.admit_source(source)
            && shared.dialogs.endpoint.transport_layer.connections_count() < MAX_CONNECTION_COUNT
            && let Ok(permit) = handshakes.clone().try_acquire_owned()
        {
            let (shared, acceptor) = (shared.clone(), acceptor.clone());
            tokio::spawn(async move {
                let _permit = permit;
                match tokio::time::timeout(
                    HANDSHAKE_TIMEOUT,
                    open_connection(&shared, stream, acceptor),
                )
                .await
                {
                    Ok(Ok(connection)) => {
                        shared.dialogs.endpoint.transport_layer.add_connection(connection)
                    }
                    Ok(Err(error)) => {
                        tracing::debug!(%source, %error, "cannot accept a SIP connection")
                    }
                    Err(_) => tracing::debug!(%source, "a TLS handshake timed out"),
                }
            });
        }
    }
}

async fn open_connection(
    shared: &Shared,
    stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
) -> rsipstack::Result<SipConnection> {
    stream.set_nodelay(true)?;
    let local =
        SocketAddr::new(shared.config.get_public_address(), stream.local_addr()?.port()).into();
    let token = Some(rsipstack::platform::CancellationToken::new());
    let Some(acceptor) = acceptor else {
        return Ok(
            TcpConnection::from_stream(stream, SipAddr::new(Transport::Tcp, local), token)?.into()
        );
    };
    let remote = SipAddr::new(Transport::Tls, stream.peer_addr()?.into());
    let (local, stream) = (SipAddr::new(Transport::Tls, local), acceptor.accept(stream).await?);
    Ok(SipConnection::Tls(TlsConnection::from_server_stream(stream, local, remote, token).await?))
}
