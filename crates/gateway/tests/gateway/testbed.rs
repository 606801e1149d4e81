//! A gateway and WebTransport clients, connected in memory. A fuzz target uses it too.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use quayvox_gateway::{CertificateHash, CertificateSchedule, Gateway, Output, TunnelId};
use quayvox_transport::pki::{SigningRequest, create_crypto_provider};
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{ClientConfig, Connection, DatagramEvent, Dir, Endpoint};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, SignatureScheme};
use web_transport_proto::ConnectRequest;

/// Checks only the hash, like `serverCertificateHashes`.
#[derive(Debug)]
struct HashVerifier(Vec<CertificateHash>);

impl ServerCertVerifier for HashVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let hash = ring::digest::digest(&ring::digest::SHA256, certificate);
        let is_known = self.0.iter().any(|known| known == hash.as_ref());
        is_known.then(ServerCertVerified::assertion).ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        unreachable!("QUIC uses TLS 1.3")
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = create_crypto_provider().signature_verification_algorithms;
        rustls::crypto::verify_tls13_signature(message, certificate, signature, &algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}

pub struct Client {
    pub address: SocketAddr,
    pub quic: Connection,
    endpoint: Endpoint,
}

pub struct Testbed {
    pub now: Instant,
    pub certificates: CertificateSchedule,
    pub gateway: Gateway,
    /// What the gateway has passed to the relay.
    pub relayed: Vec<(TunnelId, Vec<u8>)>,
}

pub fn encode_request(path: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    let url: url::Url = format!("https://localhost{path}").parse().unwrap();
    ConnectRequest::new(url).encode(&mut bytes).unwrap();
    bytes
}

impl Testbed {
    pub fn new() -> Self {
        let key = SigningRequest::generate().unwrap().private_key;
        let certificates = CertificateSchedule::new(&key).unwrap();
        let mut gateway = Gateway::new(&certificates);
        gateway.select_certificate(&certificates, SystemTime::now()).unwrap();
        Self { now: Instant::now(), certificates, gateway, relayed: Vec::new() }
    }

    /// Returns a client that has today's hashes, and has sent nothing.
    pub fn create_client(&self, host: u8, port: u16) -> Client {
        let verifier = HashVerifier(self.certificates.compute_hashes(SystemTime::now()));
        let mut tls = rustls::ClientConfig::builder_with_provider(create_crypto_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_no_client_auth();
        tls.alpn_protocols = vec![b"h3".into()];
        let config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
        let mut endpoint = Endpoint::new(Arc::default(), None, false, None);
        let server_address = ([127, 0, 0, 1], 1).into();
        let (_, quic) = endpoint.connect(self.now, config, server_address, "localhost").unwrap();
        Client { address: ([127, 0, 1, host], port).into(), quic, endpoint }
    }

    /// Advances the time by 10 ms, and passes datagrams until both ends are idle.
    pub fn exchange_datagrams(&mut self, client: &mut Client) {
        self.now += Duration::from_millis(10);
        let (now, mut buffer) = (self.now, Vec::new());
        self.gateway.handle_timeout(now);
        client.quic.handle_timeout(now);
        loop {
            while let Some(output) = self.gateway.poll_output() {
                match output {
                    Output::ToBrowser(address, bytes) if address == client.address => {
                        let (source, bytes) = (client.quic.remote_address(), bytes[..].into());
                        if let Some(DatagramEvent::ConnectionEvent(_, event)) =
                            client.endpoint.handle(now, source, None, None, bytes, &mut buffer)
                        {
                            client.quic.handle_event(event);
                        }
                    }
                    Output::ToRelay(id, datagram) => self.relayed.push((id, datagram)),
                    _ => {}
                }
            }
            buffer.clear();
            if client.quic.poll_transmit(now, 1, &mut buffer).is_none() {
                return;
            }
            self.gateway.handle_browser_datagram(now, client.address, &buffer);
        }
    }

    /// Completes the handshake, and sends `request` on the first stream.
    pub fn send_request(&mut self, client: &mut Client, request: &[u8]) {
        self.exchange_datagrams(client);
        let stream = client.quic.streams().open(Dir::Bi).expect("the handshake succeeds");
        // Two parts, so that the gateway must wait for the second.
        for part in <[_; 2]>::from(request.split_at(request.len() / 2)) {
            let _ = client.quic.send_stream(stream).write(part);
            self.exchange_datagrams(client);
        }
    }

    /// `datagram` includes the HTTP/3 and the tunnel's header.
    pub fn send_datagram(&mut self, client: &mut Client, datagram: &[u8]) {
        let _ = client.quic.datagrams().send(datagram.to_vec().into(), false);
        self.exchange_datagrams(client);
    }
}
