//! Sends each relay its site's stored evacuation message.

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_protocol::distribution::{ControlToRelay, RelayReport};
use quayvox_protocol::evacuation::EvacuationMessage;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;

use crate::{Control, RULES_VERSION};

/// The leader's copy has normally arrived by then.
const FOLLOWER_DELAY: Duration = Duration::from_secs(10);
/// Exceeds the transfer of the largest message on a full line.
const RETRY_INTERVAL: Duration = Duration::from_secs(90);

/// For each relay that is behind: the version that it lacks, and when to send it.
#[derive(Default)]
pub(super) struct MessageSender(BTreeMap<NodeId, (u64, LocalTime)>);

impl MessageSender {
    pub fn remove_relay(&mut self, relay: NodeId) {
        self.0.remove(&relay);
    }

    pub fn handle_report(
        &mut self,
        control: &mut Control,
        now: LocalTime,
        relay: NodeId,
        report: &RelayReport,
    ) {
        let state = control.get_state();
        let topology = &state.snapshot.topology;
        let site = topology.nodes.get(&relay).and_then(|node| topology.sites.get(&node.site));
        let newer = site
            .and_then(|site| Some((site.id, state.site_assets.find_record(&site.name)?)))
            .filter(|(_, assets)| assets.message_version > report.evacuation_message_version);
        let Some((site, assets)) = newer.filter(|_| report.rules_version >= RULES_VERSION) else {
            return self.remove_relay(relay);
        };
        let version = assets.message_version;
        let (sent_version, due_at) = self.0.entry(relay).or_default();
        if std::mem::replace(sent_version, version) != version {
            *due_at = if control.is_leader() { now } else { now + FOLLOWER_DELAY };
        }
        if *due_at <= now {
            *due_at = now + RETRY_INTERVAL;
            let frames = assets.message.frames.clone();
            let message = EvacuationMessage { site: site.0, version, frames };
            control.send_bulk_to_relay(relay, ControlToRelay::EvacuationMessage(message));
        }
    }
}
