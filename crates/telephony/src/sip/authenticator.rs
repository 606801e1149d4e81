//! Digest authentication of incoming calls (RFC 3261, section 22).

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use ipnet::IpNet;
use rsipstack::dialog::authenticate::verify_digest;
use rsipstack::sip::prelude::HeadersExt;
use rsipstack::sip::{Header, Request, StatusCode, typed};

use super::config::read_password;
use super::incoming::Refusal;
use super::{SipConfig, StartError};

const REALM: &str = "quayvox";
const NONCE_LIFETIME: Duration = Duration::from_secs(60);
const MAX_NONCE_COUNT: usize = 4096;

pub(super) struct Authenticator {
    /// Each peer's network, and its username and password if it has them.
    peers: Vec<(IpNet, Option<(String, String)>)>,
    /// Oldest first. Each is valid once, so a recorded INVITE cannot be replayed.
    nonces: VecDeque<(String, Instant)>,
}

impl Authenticator {
    pub fn new(config: &SipConfig) -> Result<Self, StartError> {
        let mut peers = Vec::new();
        for peer in &config.peers {
            let path = peer.password_file.as_ref();
            let password =
                path.map(|path| read_password("peers.password_file", path)).transpose()?;
            peers.push((peer.address, peer.username.clone().zip(password)));
        }
        // The most specific entry applies, and of two equal ones that with a password.
        peers.sort_by_key(|(network, account)| Reverse((network.prefix_len(), account.is_some())));
        Ok(Self { peers, nonces: VecDeque::new() })
    }

    pub fn authenticate_request(
        &mut self,
        source: IpAddr,
        request: &Request,
    ) -> Result<(), Refusal> {
        let peer = self.peers.iter().find(|(network, _)| network.contains(&source));
        let Some((_, Some((username, password)))) = peer else { return Ok(()) };
        let authorization = request.authorization_header().and_then(|header| {
            let fields = typed::Authorization::parse(header.value()).ok()?;
            (fields.realm == REALM).then_some((fields, header.value()))
        });
        let mut stale_parameter = "";
        if let Some((fields, text)) = authorization {
            let index = self.nonces.iter().position(|(nonce, _)| *nonce == fields.nonce);
            let nonce = index.and_then(|index| self.nonces.remove(index));
            // Only an answer to a challenge shows whether a password is right.
            if nonce.is_some_and(|(_, issued_at)| issued_at.elapsed() < NONCE_LIFETIME) {
                let is_valid = fields.username == *username
                    && verify_digest(&fields, password, &request.method, text);
                let refusal = || Refusal::new(StatusCode::Forbidden, "wrong username or password");
                return is_valid.then_some(()).ok_or_else(refusal);
            }
            stale_parameter = ", stale=true";
        }
        let nonce = format!("{:032x}", rand::random::<u128>());
        let challenge = format!(
            r#"Digest realm="{REALM}", nonce="{nonce}", qop="auth", algorithm=MD5{stale_parameter}"#
        );
        if self.nonces.len() == MAX_NONCE_COUNT {
            self.nonces.pop_front();
        }
        self.nonces.push_back((nonce, Instant::now()));
        Err(Refusal::new(StatusCode::Unauthorized, "credentials are required")
            .with_header(Header::WwwAuthenticate(challenge.into())))
    }
}
