//! Selects the one sender whose packets a receiver accepts.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use quayvox_protocol::time::LocalTime;

/// A sender keeps the receiver for this long after its latest packet.
const HOLD_DURATION: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SourceFilter {
    /// Any sender, one at a time.
    Any,
    /// Any sender at these addresses, one at a time.
    Addresses(Vec<IpAddr>),
    /// Symmetric RTP (RFC 4961). `signalled` is always accepted. Until it sends, the first sender
    /// at its IP address or at `peer` is, and that sender's port may change only with its SSRC.
    Call { signalled: SocketAddr, peer: IpAddr },
}

#[derive(Clone, Copy)]
pub(super) struct Sender {
    pub address: SocketAddr,
    pub ssrc: u32,
    pub last_packet_time: LocalTime,
}

impl SourceFilter {
    /// Returns whether `candidate` may continue or replace `current`.
    pub(super) fn accepts_sender(&self, current: Option<&Sender>, candidate: &Sender) -> bool {
        let ip_address = candidate.address.ip();
        let is_idle = |current: &Sender| {
            candidate.last_packet_time - current.last_packet_time > HOLD_DURATION
        };
        let is_free = || current.is_none_or(is_idle);
        current.is_some_and(|current| current.address == candidate.address)
            || match self {
                Self::Any => is_free(),
                Self::Addresses(addresses) => addresses.contains(&ip_address) && is_free(),
                Self::Call { signalled, peer } => {
                    // A socket with a wildcard address sends from any loopback address.
                    let is_same_host = ip_address == signalled.ip()
                        || ip_address.is_loopback() && signalled.ip().is_loopback();
                    is_same_host && candidate.address.port() == signalled.port()
                        || [signalled.ip(), *peer].contains(&ip_address)
                            && is_free()
                            && current.is_none_or(|current| current.ssrc == candidate.ssrc)
                }
            }
    }
}
