//! The `[bridge.sip]` section of a node's configuration.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use ipnet::IpNet;
use serde::{Deserialize, Deserializer};

use crate::Codec;

/// The message names the key of the configuration that caused it.
#[derive(Debug, thiserror::Error)]
#[error("bridge.sip.{key}: {cause}")]
pub struct StartError {
    key: &'static str,
    cause: String,
}

impl StartError {
    pub(super) fn new(key: &'static str, cause: impl ToString) -> Self {
        Self { key, cause: cause.to_string() }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct SipConfig {
    /// For UDP and TCP. RTP uses the same IP address.
    pub listen: SocketAddr,
    /// The address that peers reach, if it is not that of `listen`.
    pub public_address: Option<IpAddr>,
    pub tls: Option<TlsConfig>,
    /// The most specific entry that matches a request's source applies to it.
    pub peers: Vec<PeerConfig>,
    pub pbx: Option<PbxConfig>,
    pub max_calls: usize,
    /// In the order in which the bridge offers them.
    pub codecs: Vec<Codec>,
    pub srtp: SrtpPolicy,
    /// The first and the last port. Without it, the kernel selects ports.
    pub rtp_ports: Option<[u16; 2]>,
    pub rtp_timeout_s: u32,
    /// The session interval (RFC 4028) of a call whose peer asks for none.
    pub session_interval_s: u32,
}

impl Default for SipConfig {
    fn default() -> Self {
        Self {
            listen: ([127, 0, 0, 1], 5060).into(),
            public_address: None,
            tls: None,
            peers: Vec::new(),
            pbx: None,
            max_calls: 200,
            codecs: Codec::ALL.into(),
            srtp: SrtpPolicy::Optional,
            rtp_ports: None,
            rtp_timeout_s: 30,
            session_interval_s: 1800,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub listen: SocketAddr,
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    #[serde(deserialize_with = "deserialize_network")]
    pub address: IpNet,
    /// With both of these, the peer's calls need digest authentication.
    pub username: Option<String>,
    pub password_file: Option<PathBuf>,
}

/// Where outgoing calls go. It is a peer too.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PbxConfig {
    pub address: SocketAddr,
    #[serde(default)]
    pub transport: SipTransport,
    /// The host of SIP URIs, and the name in the PBX's certificate. The default is `address`.
    pub domain: Option<String>,
    pub ca_file: Option<PathBuf>,
    pub username: String,
    pub password_file: Option<PathBuf>,
    #[serde(default)]
    pub register: bool,
    #[serde(default)]
    pub allowed_prefixes: Vec<String>,
    /// The time between OPTIONS requests, unless the bridge registers. 0 sends none.
    #[serde(default = "get_default_probe_interval")]
    pub probe_interval_s: u32,
}

fn get_default_probe_interval() -> u32 {
    20
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SipTransport {
    #[default]
    Udp,
    Tcp,
    Tls,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SrtpPolicy {
    /// A call uses SRTP if both ends have keys.
    Optional,
    Required,
}

fn deserialize_network<'de, D: Deserializer<'de>>(deserializer: D) -> Result<IpNet, D::Error> {
    let text = String::deserialize(deserializer)?;
    text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from)).map_err(|_| {
        serde::de::Error::custom(format!(
            "address must be an IP address or a network such as 10.0.0.0/24, got {text:?}"
        ))
    })
}

pub(super) fn read_file(key: &'static str, path: &Path) -> Result<Vec<u8>, StartError> {
    std::fs::read(path)
        .map_err(|error| StartError::new(key, format!("cannot read {}: {error}", path.display())))
}

pub(super) fn read_password(key: &'static str, path: &Path) -> Result<String, StartError> {
    let text =
        String::from_utf8(read_file(key, path)?).map_err(|error| StartError::new(key, error))?;
    match text.trim_end_matches(['\r', '\n']) {
        "" => Err(StartError::new(key, format!("{} is empty", path.display()))),
        password => Ok(password.into()),
    }
}

impl SipConfig {
    pub(super) fn validate(&self) -> Result<(), StartError> {
        let require = |is_valid: bool, key, cause: &str| {
            is_valid.then_some(()).ok_or_else(|| StartError::new(key, cause))
        };
        require(
            !self.get_public_address().is_unspecified(),
            "public_address",
            "it is required if listen has a wildcard address",
        )?;
        require((1..=100_000).contains(&self.max_calls), "max_calls", "it must be in 1..=100000")?;
        require(!self.codecs.is_empty(), "codecs", "it must name at least one codec")?;
        require(self.rtp_timeout_s > 0, "rtp_timeout_s", "it must be at least 1")?;
        require(self.session_interval_s >= 4, "session_interval_s", "it must be at least 4")?;
        require(
            self.rtp_ports.is_none_or(|[first, last]| {
                first > 0
                    && usize::from(first).next_multiple_of(2) + 2 * self.max_calls
                        <= usize::from(last) + 1
            }),
            "rtp_ports",
            &format!(
                "it must hold an even and an odd port for each of max_calls = {}",
                self.max_calls
            ),
        )?;
        require(
            self.peers.iter().all(|peer| peer.username.is_some() == peer.password_file.is_some()),
            "peers",
            "username and password_file must be given together",
        )?;
        let Some(pbx) = &self.pbx else { return Ok(()) };
        require(
            pbx.transport != SipTransport::Tls || pbx.ca_file.is_some(),
            "pbx.ca_file",
            "it is required with transport = \"tls\"",
        )?;
        require(
            pbx.transport != SipTransport::Tls || pbx.register || self.tls.is_some(),
            "tls",
            "it is required for a TLS trunk, unless pbx.register is true",
        )?;
        let is_token = |text: &str| {
            !text.is_empty()
                && text.chars().all(|c| c.is_ascii_alphanumeric() || "+-._".contains(c))
        };
        let cause = "it must consist of letters, digits and \"+-._\"";
        require(is_token(&pbx.username), "pbx.username", cause)?;
        require(pbx.domain.as_deref().is_none_or(is_token), "pbx.domain", cause)?;
        require(
            pbx.allowed_prefixes.iter().all(|prefix| super::outgoing::is_number(prefix)),
            "pbx.allowed_prefixes",
            "each must consist of digits, \"*\" and \"#\", after an optional \"+\"",
        )
    }

    pub(super) fn get_public_address(&self) -> IpAddr {
        self.public_address.unwrap_or(self.listen.ip())
    }

    pub(super) fn is_peer(&self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        self.peers.iter().any(|peer| peer.address.contains(&address))
            || self.pbx.as_ref().is_some_and(|pbx| pbx.address.ip() == address)
    }

    /// Makes the paths that are relative to `directory` absolute.
    pub fn resolve_paths(&mut self, directory: &Path) {
        let tls =
            self.tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        let peers = self.peers.iter_mut().flat_map(|peer| &mut peer.password_file);
        let pbx = self.pbx.iter_mut().flat_map(|pbx| [&mut pbx.ca_file, &mut pbx.password_file]);
        for path in tls.chain(peers).chain(pbx.flatten()) {
            *path = directory.join(&*path);
        }
    }
}
