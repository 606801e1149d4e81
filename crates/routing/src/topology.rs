//! Sites and server nodes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::operation::RotateAuthority;
use crate::{NodeId, Revision, SiteId, fold_name};

pub const DEFAULT_ESCALATION_TIMEOUT_S: u32 = 30;
pub const MAX_ESCALATION_TIMEOUT_S: u32 = 600;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    prost::Enumeration,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[repr(i32)]
pub enum Role {
    Relay = 0,
    Control = 1,
    Recorder = 2,
    Bridge = 3,
}

impl std::fmt::Display for Role {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(match self {
            Self::Relay => "relay",
            Self::Control => "control",
            Self::Recorder => "recorder",
            Self::Bridge => "bridge",
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub id: SiteId,
    pub name: Arc<str>,
    /// How many relays take headsets while none has failed. `None` means all of them.
    #[serde(default)]
    pub active_relay_count: Option<u32>,
    /// An operator has set `active_relay_count`.
    #[serde(default)]
    pub has_fixed_relay_count: bool,
    /// The number of active relays that the site's load has needed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub measured_relay_count: Option<u32>,
    /// In a headset's slice: some relays of the site are omitted.
    #[serde(default)]
    pub is_partial: bool,
    /// `None` means [`DEFAULT_ESCALATION_TIMEOUT_S`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub escalation_timeout_s: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub name: Arc<str>,
    pub role: Role,
    pub site: SiteId,
    /// The advertised UDP address, for QUIC and voice.
    pub address: SocketAddr,
    /// A control node's HTTPS address.
    pub api_address: Option<SocketAddr>,
    /// Headsets and trunks leave a draining relay.
    pub draining: bool,
    /// A DNS name, which is resolved when `address` fails.
    #[serde(default)]
    pub host: Option<Arc<str>>,
    /// The relays of one site and room can fail together. Those without a room count as one room.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub room: Option<Arc<str>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// The last change to a site or node.
    pub revision: Revision,
    pub sites: BTreeMap<SiteId, Site>,
    pub nodes: BTreeMap<NodeId, Node>,
    /// The newest step of a rotation of the CA. A headset's slice omits its certificates.
    #[serde(default)]
    pub rotation: Option<RotateAuthority>,
}

impl Node {
    /// Returns a value that is equal for the nodes of one room, however its name is spelled.
    pub fn get_room_key(&self) -> (SiteId, Option<String>) {
        (self.site, self.room.as_deref().map(fold_name))
    }

    /// Returns whether a connection from `source` comes from a copy of this node, given a working
    /// one from `established`. Address translation may change a port, but not an IP address.
    pub fn is_duplicate_source(&self, established: SocketAddr, source: SocketAddr) -> bool {
        source != self.address && (established == self.address || established.ip() != source.ip())
    }
}

impl Topology {
    pub fn find_site(&self, name: &str) -> Option<&Site> {
        let key = fold_name(name);
        self.sites.values().find(|site| fold_name(&site.name) == key)
    }

    /// Returns for how long an emergency that was raised at `site` is open before it escalates.
    pub fn get_escalation_timeout(&self, site: SiteId) -> Duration {
        let timeout_s = self.sites.get(&site).and_then(|site| site.escalation_timeout_s);
        Duration::from_secs(timeout_s.unwrap_or(DEFAULT_ESCALATION_TIMEOUT_S).into())
    }

    pub fn find_node(&self, name: &str) -> Option<&Node> {
        let key = fold_name(name);
        self.nodes.values().find(|node| fold_name(&node.name) == key)
    }

    pub fn iter_nodes(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.values().filter(move |node| node.role == role)
    }

    pub fn iter_site_relays(&self, site: SiteId) -> impl Iterator<Item = &Node> {
        self.iter_nodes(Role::Relay).filter(move |node| node.site == site)
    }
}

/// Part of the protocol: all nodes must compute the same score. Uses SplitMix64's finalizer.
pub fn compute_rendezvous_score(key: u64, node: NodeId) -> u64 {
    let mix_bits = |value: u64| {
        let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    };
    mix_bits(mix_bits(key) ^ u64::from(node.0))
}
