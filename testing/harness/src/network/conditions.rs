//! The link profiles, partitions and isolations that are in force at one time.

use serde::{Deserialize, Serialize};

use super::LinkProfile;
use crate::scenario::{AccessPointConfig, LinkKind, LinkOverride, PeerClass, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EndpointKind {
    Headset {
        user_index: usize,
    },
    /// A client of the HTTPS API.
    ApiClient,
    Control,
    Relay {
        node_index: usize,
    },
}

/// The sender or receiver of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    pub site: usize,
    pub kind: EndpointKind,
}

impl Endpoint {
    /// Returns 0 or 1: the side of a split site. Control nodes and API clients reach both.
    fn get_half(self) -> Option<usize> {
        match self.kind {
            EndpointKind::Headset { user_index: index }
            | EndpointKind::Relay { node_index: index } => Some(index % 2),
            EndpointKind::Control | EndpointKind::ApiClient => None,
        }
    }

    fn get_class(self) -> Option<PeerClass> {
        match self.kind {
            EndpointKind::Headset { .. } => Some(PeerClass::Headsets),
            EndpointKind::Control => Some(PeerClass::Control),
            EndpointKind::Relay { .. } => Some(PeerClass::Relays),
            EndpointKind::ApiClient => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum NetworkFault {
    Override { link: LinkKind, site: Option<usize>, keys: LinkOverride },
    Partition { site: usize, one_way: bool },
    PairPartition { sites: [usize; 2] },
    Split { site: usize },
    Flood { site: usize, count: usize },
    Isolation { node_index: usize, from: PeerClass },
    PortLoss { node_index: usize, percent: f64 },
}

impl NetworkFault {
    fn blocks_packet(&self, source: Endpoint, destination: Endpoint) -> bool {
        match *self {
            Self::Override { .. } | Self::Flood { .. } | Self::PortLoss { .. } => false,
            Self::Partition { site, one_way } => {
                source.site != destination.site
                    && (source.site == site || (!one_way && destination.site == site))
            }
            Self::PairPartition { sites } => {
                sites == [source.site, destination.site] || sites == [destination.site, source.site]
            }
            Self::Split { site } => {
                let halves = source.get_half().zip(destination.get_half());
                [source.site, destination.site] == [site; 2]
                    && halves.is_some_and(|(first, second)| first != second)
            }
            Self::Isolation { node_index, from } => {
                [(source, destination), (destination, source)].iter().any(|(relay, peer)| {
                    relay.kind == EndpointKind::Relay { node_index }
                        && peer.get_class() == Some(from)
                })
            }
        }
    }
}

/// An immutable value; the scheduler issues a new one at each change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NetworkConditions {
    pub access_points: Option<AccessPointConfig>,
    wifi: Vec<LinkProfile>,
    cellular: Vec<LinkProfile>,
    /// Indexed by source site, then destination site.
    wan: Vec<Vec<LinkProfile>>,
    faults: Vec<NetworkFault>,
}

impl NetworkConditions {
    /// Returns the conditions before any event.
    pub fn new(scenario: &Scenario) -> Self {
        Self::with_faults(scenario, Vec::new())
    }

    /// Of two overrides of one key, the later one in `faults` applies.
    pub(crate) fn with_faults(scenario: &Scenario, faults: Vec<NetworkFault>) -> Self {
        let build_profile = |kind, ends: [usize; 2]| {
            LinkProfile::new(faults.iter().fold(
                scenario.network.get_link(kind),
                |config, fault| match fault {
                    NetworkFault::Override { link, site, keys }
                        if *link == kind && site.is_none_or(|site| ends.contains(&site)) =>
                    {
                        keys.apply_to(config)
                    }
                    _ => config,
                },
            ))
        };
        let (network, site_count) = (scenario.network, scenario.cluster.sites);
        let build_wan_row = |source| {
            (0..site_count)
                .map(|destination| build_profile(LinkKind::Wan, [source, destination]))
                .collect()
        };
        let [wifi, cellular] = [LinkKind::Wifi, LinkKind::Cellular]
            .map(|kind| (0..site_count).map(|site| build_profile(kind, [site, site])).collect());
        let wan = (0..site_count).map(build_wan_row).collect();
        Self { access_points: network.access_points, wifi, cellular, wan, faults }
    }

    #[inline]
    pub fn get_wifi_profile(&self, site: usize) -> &LinkProfile {
        &self.wifi[site]
    }

    pub(super) fn get_cellular_profile(&self, site: usize) -> &LinkProfile {
        &self.cellular[site]
    }

    /// `rank` is 0 for the site's fullest access point.
    pub(super) fn is_flooded(&self, flooded_site: usize, rank: usize) -> bool {
        self.faults.iter().any(|fault| {
            matches!(*fault, NetworkFault::Flood { site, count } if site == flooded_site && rank < count)
        })
    }

    /// Returns `None` within a site, where links are not impaired.
    #[inline]
    pub fn get_wan_profile(
        &self,
        source_site: usize,
        destination_site: usize,
    ) -> Option<&LinkProfile> {
        (source_site != destination_site).then(|| &self.wan[source_site][destination_site])
    }

    /// Returns the loss percentage at the port of either endpoint, if it has any.
    pub(super) fn find_port_loss(&self, endpoints: [Endpoint; 2]) -> Option<f64> {
        self.faults.iter().find_map(|fault| {
            let NetworkFault::PortLoss { node_index, percent } = *fault else { return None };
            let kind = EndpointKind::Relay { node_index };
            endpoints.iter().any(|endpoint| endpoint.kind == kind).then_some(percent)
        })
    }

    /// Returns whether a partition or an isolation drops the packet.
    #[inline]
    pub fn is_blocked(&self, source: Endpoint, destination: Endpoint) -> bool {
        self.faults.iter().any(|fault| fault.blocks_packet(source, destination))
    }
}
