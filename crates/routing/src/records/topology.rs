//! Protobuf form of the topology.

use std::net::SocketAddr;

use prost::Message;

use crate::*;

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct TopologyRecord {
    #[prost(uint32, tag = 1)]
    lineage: u32,
    #[prost(uint64, tag = 2)]
    version: u64,
    #[prost(message, repeated, tag = 3)]
    sites: Vec<SiteRecord>,
    #[prost(message, repeated, tag = 4)]
    nodes: Vec<NodeRecord>,
    #[prost(message, optional, tag = 10)]
    rotation: Option<operation::RotateAuthority>,
}

#[derive(Clone, PartialEq, prost::Message)]
struct SiteRecord {
    #[prost(uint32, tag = 1)]
    id: u32,
    #[prost(string, tag = 2)]
    name: String,
    #[prost(uint32, optional, tag = 3)]
    active_relay_count: Option<u32>,
    #[prost(bool, tag = 4)]
    has_fixed_relay_count: bool,
    #[prost(bool, tag = 5)]
    is_partial: bool,
    #[prost(uint32, optional, tag = 240)]
    escalation_timeout_s: Option<u32>,
    #[prost(uint32, optional, tag = 360)]
    measured_relay_count: Option<u32>,
}

#[derive(Clone, PartialEq, prost::Message)]
struct NodeRecord {
    #[prost(uint32, tag = 1)]
    id: u32,
    #[prost(string, tag = 2)]
    name: String,
    #[prost(enumeration = "Role", tag = 3)]
    role: i32,
    #[prost(uint32, tag = 4)]
    site: u32,
    #[prost(string, tag = 5)]
    address: String,
    #[prost(string, optional, tag = 6)]
    api_address: Option<String>,
    #[prost(bool, tag = 7)]
    draining: bool,
    #[prost(string, optional, tag = 10)]
    host: Option<String>,
    #[prost(string, optional, tag = 11)]
    room: Option<String>,
}

impl Topology {
    pub fn encode(&self) -> Vec<u8> {
        TopologyRecord::from(self).encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        TopologyRecord::decode(bytes)?.try_into()
    }
}

impl From<&Topology> for TopologyRecord {
    fn from(topology: &Topology) -> Self {
        let sites = topology.sites.values().map(|site| SiteRecord {
            id: site.id.0,
            name: site.name.to_string(),
            active_relay_count: site.active_relay_count,
            has_fixed_relay_count: site.has_fixed_relay_count,
            measured_relay_count: site.measured_relay_count,
            is_partial: site.is_partial,
            escalation_timeout_s: site.escalation_timeout_s,
        });
        let nodes = topology.nodes.values().map(|node| NodeRecord {
            id: node.id.0,
            name: node.name.to_string(),
            role: node.role.into(),
            site: node.site.0,
            address: node.address.to_string(),
            api_address: node.api_address.map(|address| address.to_string()),
            draining: node.draining,
            host: node.host.as_deref().map(Into::into),
            room: node.room.as_deref().map(Into::into),
        });
        let Revision { lineage, version } = topology.revision;
        Self {
            lineage: lineage.0,
            version: version.0,
            sites: sites.collect(),
            nodes: nodes.collect(),
            rotation: topology.rotation.clone(),
        }
    }
}

impl TryFrom<TopologyRecord> for Topology {
    type Error = DecodeError;

    fn try_from(record: TopologyRecord) -> Result<Self, DecodeError> {
        let revision = Revision::new(record.lineage, record.version);
        let mut topology = Self { revision, rotation: record.rotation, ..Self::default() };
        for record in record.sites {
            let site = Site {
                id: SiteId(record.id),
                name: record.name.into(),
                active_relay_count: record.active_relay_count,
                has_fixed_relay_count: record.has_fixed_relay_count,
                measured_relay_count: record.measured_relay_count,
                is_partial: record.is_partial,
                escalation_timeout_s: record.escalation_timeout_s,
            };
            topology.sites.insert(site.id, site);
        }
        for record in record.nodes {
            let node = Node {
                id: NodeId(record.id),
                role: record.role(),
                name: record.name.into(),
                site: SiteId(record.site),
                address: decode_address(&record.address)?,
                api_address: record.api_address.as_deref().map(decode_address).transpose()?,
                draining: record.draining,
                host: record.host.map(Into::into),
                room: record.room.map(Into::into),
            };
            topology.nodes.insert(node.id, node);
        }
        Ok(topology)
    }
}

fn decode_address(text: &str) -> Result<SocketAddr, DecodeError> {
    text.parse().map_err(|_| DecodeError::Invalid(format!("{text:?} is not a socket address")))
}
