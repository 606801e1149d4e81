//! The dispatchers' live voice: one channel for each evacuated site, beside the alert channels.

use std::collections::BTreeSet;
use std::sync::Arc;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::{AlertSlices, ChannelId, SiteId, Snapshot};

use crate::coordinator::Coordinator;
use crate::coordinator::peers::Scope;
use crate::coordinator::sessions::AttachedSession;
use crate::worker::{Destinations, SpeechClass};

impl Coordinator {
    /// Brings the evacuation channels of `routes` up to date. Returns those that have changed.
    pub(in crate::coordinator) fn rebuild_evacuation_channels(
        &mut self,
        now: LocalTime,
        routes: &mut Snapshot,
    ) -> Vec<ChannelId> {
        let sites = BTreeSet::from_iter(
            self.evacuations.table.iter_active().map(|active| active.get_site()),
        );
        self.alert_routes.has_evacuation = !sites.is_empty();
        let channels =
            BTreeSet::from_iter(sites.iter().copied().map(ChannelId::from_evacuated_site));
        let mut changed = Vec::from_iter(self.evacuations.channels.difference(&channels).copied());
        changed.iter().for_each(|id| drop(routes.channels.remove(id)));
        self.evacuations.channels = channels;
        for site in sites {
            let channel =
                routes.build_evacuation_channel(site, self.alert_routes.iter_dispatchers(routes));
            if routes.channels.get(&channel.id).map(Arc::as_ref) != Some(&channel) {
                changed.push(channel.id);
                routes.channels.insert(channel.id, channel.into());
            }
        }
        for id in &changed {
            self.channels.mark_dirty(*id, true);
            for connection in Vec::from_iter(self.channels.iter_listeners(*id)) {
                self.schedule_evacuation_slot(now, connection);
            }
        }
        changed
    }

    pub(super) fn mark_evacuation_channels_dirty(&mut self) {
        self.evacuations.channels.iter().for_each(|id| self.channels.mark_dirty(*id, true));
    }

    /// Returns the channels of the emergencies and the evacuations that `session` hears.
    pub(in crate::coordinator) fn collect_alert_slices(
        &self,
        session: &AttachedSession,
    ) -> AlertSlices {
        let mut slices = self.alert_routes.get_slices(session.user);
        for id in
            session.evacuations.voice_sites.iter().copied().map(ChannelId::from_evacuated_site)
        {
            let channel = self.snapshot.as_ref().and_then(|routes| routes.channels.get(&id));
            slices.set_slice(id, channel.map(|channel| &channel.slice));
        }
        slices
    }

    /// Presence does not say where a device is, so each relay of each serving site gets the frames.
    pub(in crate::coordinator) fn locate_evacuation_audience(&self, site: SiteId) -> Destinations {
        let serving = self.evacuations.iter_active(site).flat_map(|active| &active.serving_sites);
        let mut sites = BTreeSet::from_iter(serving.copied().map(SiteId).chain([site]));
        let mut destinations = Destinations { class: SpeechClass::Priority, ..Default::default() };
        if self.peers.own_site.is_some_and(|own| sites.remove(&own)) {
            let mesh =
                self.peers.by_node.iter().filter(|(_, peer)| peer.scope == Some(Scope::Mesh));
            destinations.mesh_peers.extend(mesh.map(|(node, _)| *node));
            destinations.mesh_peers.sort_unstable();
            destinations.remote_sites.extend(sites);
        }
        destinations
    }
}
