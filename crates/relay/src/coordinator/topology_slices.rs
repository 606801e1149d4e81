//! The parts of the topology that this relay's headsets get.

use std::collections::BTreeMap;

use bytes::Bytes;
use quayvox_protocol::access::RelayMessage;
use quayvox_routing::{Revision, SiteId, Topology};

pub(super) struct TopologySlice {
    topology: Topology,
    pub message: Bytes,
    /// The newest revision that changed more than the slice's revision.
    pub changed_at: Revision,
}

/// By the site where the headsets are.
#[derive(Default)]
pub(super) struct TopologySlices(BTreeMap<SiteId, TopologySlice>);

impl TopologySlices {
    pub fn get_slice(
        &mut self,
        whole: &Topology,
        headset_site: SiteId,
        relay_site: SiteId,
    ) -> &TopologySlice {
        // A headset may name any site.
        let site = if whole.sites.contains_key(&headset_site) { headset_site } else { relay_site };
        let previous = self.0.get(&site);
        if previous.is_none_or(|slice| slice.topology.revision != whole.revision) {
            let topology = whole.build_headset_slice(&[site, relay_site]);
            let unchanged = previous.filter(|slice| {
                (&slice.topology.sites, &slice.topology.nodes) == (&topology.sites, &topology.nodes)
                    && slice.topology.rotation == topology.rotation
            });
            let changed_at = unchanged.map_or(whole.revision, |slice| slice.changed_at);
            let message = RelayMessage::Topology(topology.encode().into()).into_bytes();
            self.0.insert(site, TopologySlice { topology, message, changed_at });
        }
        &self.0[&site]
    }
}
