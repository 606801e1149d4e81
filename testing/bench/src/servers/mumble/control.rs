//! Mumble's TLS control protocol: a 16-bit type, a 32-bit length and a protobuf message.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use prost::Message;
use quayvox_node::pki::{create_crypto_provider, decode_certificate};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsConnector, rustls};

use super::voice::{VoiceClient, WHISPER_TARGET};
use super::{PORT, SERVER_IP};
use crate::network::{ROUTER_IP, get_client_ip};

const VERSION: u16 = 0;
const AUTHENTICATE: u16 = 2;
const PING: u16 = 3;
const REJECT: u16 = 4;
const SERVER_SYNC: u16 = 5;
const CHANNEL_STATE: u16 = 7;
const USER_STATE: u16 = 9;
const PERMISSION_DENIED: u16 = 12;
const CRYPT_SETUP: u16 = 15;
const VOICE_TARGET: u16 = 19;
/// That of Mumble's own client.
const PING_INTERVAL: Duration = Duration::from_secs(5);
const START_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Message)]
struct Version {
    #[prost(uint32, tag = 1)]
    version: u32,
}

#[derive(Message)]
struct Authenticate {
    #[prost(string, tag = 1)]
    username: String,
    #[prost(string, tag = 2)]
    password: String,
    #[prost(bool, tag = 5)]
    opus: bool,
}

#[derive(Message)]
struct ChannelState {
    #[prost(uint32, optional, tag = 2)]
    parent: Option<u32>,
    #[prost(string, tag = 3)]
    name: String,
}

/// Also decodes the session of a `ServerSync`.
#[derive(PartialEq, Message)]
struct UserState {
    #[prost(uint32, tag = 1)]
    session: u32,
    #[prost(uint32, tag = 5)]
    channel_id: u32,
}

#[derive(Message)]
struct CryptSetup {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    client_nonce: Vec<u8>,
    #[prost(bytes, tag = 3)]
    server_nonce: Vec<u8>,
}

#[derive(Message)]
struct VoiceTarget {
    #[prost(uint32, tag = 1)]
    id: u32,
    #[prost(message, optional, tag = 2)]
    target: Option<Sessions>,
}

#[derive(Message)]
struct Sessions {
    #[prost(uint32, repeated, packed = "false", tag = 1)]
    sessions: Vec<u32>,
}

pub struct User {
    pub session: u32,
    pub voice: VoiceClient,
    targets: mpsc::UnboundedSender<VoiceTarget>,
}

impl User {
    /// Sends this user's speech to `sessions`, and not to its channel.
    pub fn whisper_to(&mut self, sessions: Vec<u32>) -> anyhow::Result<()> {
        self.voice.target = WHISPER_TARGET;
        let target = VoiceTarget { id: WHISPER_TARGET.into(), target: Some(Sessions { sessions }) };
        self.targets.send(target).context("the connection has closed")
    }
}

type Stream = tokio_rustls::client::TlsStream<TcpStream>;

#[derive(Clone)]
pub struct Connector(TlsConnector);

impl Connector {
    pub fn new(ca_certificate: &str) -> anyhow::Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(decode_certificate(ca_certificate)?)?;
        let config = rustls::ClientConfig::builder_with_provider(create_crypto_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self(Arc::new(config).into()))
    }

    /// Waits for the server to listen, and creates the channels with ids `1..=channel_count`.
    pub async fn create_channels(
        &self,
        password: &str,
        channel_count: usize,
    ) -> anyhow::Result<()> {
        let wait_for_listener = async {
            while TcpStream::connect((SERVER_IP, PORT)).await.is_err() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(START_TIMEOUT, wait_for_listener).await.context("Mumble did not start")?;
        let mut stream = self.authenticate_user(ROUTER_IP.into(), "SuperUser", password).await?;
        read_message::<()>(&mut stream, SERVER_SYNC).await?;
        for index in 0..channel_count {
            let channel = ChannelState { parent: Some(0), name: format!("channel{index}") };
            write_message(&mut stream, CHANNEL_STATE, &channel).await?;
            read_message::<()>(&mut stream, CHANNEL_STATE).await?;
        }
        Ok(())
    }

    /// Returns once the server confirms the join. Background tasks keep the connection open.
    pub async fn join_channel(
        &self,
        client_index: usize,
        channel_index: usize,
    ) -> anyhow::Result<User> {
        let (ip, username) = (get_client_ip(client_index).into(), format!("user{client_index}"));
        let mut stream = self.authenticate_user(ip, &username, "").await?;
        let mut setup: CryptSetup = read_message(&mut stream, CRYPT_SETUP).await?;
        let UserState { session, .. } = read_message(&mut stream, SERVER_SYNC).await?;
        // The server's zeroed replay history rejects each nonce whose second byte is 0.
        setup.client_nonce.fill(1);
        write_message(&mut stream, CRYPT_SETUP, &setup).await?;
        let request = UserState { session, channel_id: channel_index as u32 + 1 };
        write_message(&mut stream, USER_STATE, &request).await?;
        while read_message::<UserState>(&mut stream, USER_STATE).await? != request {}

        let (mut reader, mut writer) = tokio::io::split(stream);
        tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
        let (targets, mut target_receiver) = mpsc::unbounded_channel::<VoiceTarget>();
        tokio::spawn(async move {
            while write_message(&mut writer, PING, &()).await.is_ok() {
                match timeout(PING_INTERVAL, target_receiver.recv()).await {
                    Ok(Some(target)) => {
                        drop(write_message(&mut writer, VOICE_TARGET, &target).await)
                    }
                    Ok(None) => sleep(PING_INTERVAL).await,
                    Err(_) => {}
                }
            }
        });
        let [key, send_nonce, receive_nonce] =
            [&setup.key, &setup.client_nonce, &setup.server_nonce]
                .map(|bytes| bytes[..].try_into());
        Ok(User { session, voice: VoiceClient::new(key?, send_nonce?, receive_nonce?), targets })
    }

    async fn authenticate_user(
        &self,
        source: IpAddr,
        username: &str,
        password: &str,
    ) -> anyhow::Result<Stream> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((source, 0).into())?;
        socket.set_nodelay(true)?;
        let connection = socket.connect((SERVER_IP, PORT).into()).await?;
        let mut stream = self.0.connect(SERVER_IP.into(), connection).await?;
        write_message(&mut stream, VERSION, &Version { version: 0x01_03_04 }).await?;
        let request =
            Authenticate { username: username.into(), password: password.into(), opus: true };
        write_message(&mut stream, AUTHENTICATE, &request).await?;
        Ok(stream)
    }
}

async fn write_message(
    stream: &mut (impl AsyncWrite + Unpin),
    kind: u16,
    message: &impl Message,
) -> std::io::Result<()> {
    let body = message.encode_to_vec();
    stream
        .write_all(&[&kind.to_be_bytes()[..], &(body.len() as u32).to_be_bytes(), &body].concat())
        .await?;
    stream.flush().await
}

/// Discards messages until one has the type `expected_kind`.
async fn read_message<M: Message + Default>(
    stream: &mut Stream,
    expected_kind: u16,
) -> anyhow::Result<M> {
    loop {
        let kind = stream.read_u16().await?;
        let mut body = vec![0; stream.read_u32().await? as usize];
        stream.read_exact(&mut body).await?;
        if kind == expected_kind {
            return Ok(M::decode(&body[..])?);
        }
        ensure!(
            !matches!(kind, REJECT | PERMISSION_DENIED),
            "Mumble refused a request: {}",
            body.escape_ascii()
        );
    }
}
