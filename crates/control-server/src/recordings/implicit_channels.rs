//! The channels of emergencies and evacuations. Relays derive them, so no snapshot has them, but each is
//! recorded and has a timeline.

use std::cell::OnceCell;
use std::sync::Arc;

use quayvox_routing::{Channel, ChannelId, Snapshot, UserId};

/// Returns the channel called `name`, or else the one that `evacuation of SITE` or `emergency of USER` denotes.
pub fn find_channel_id(snapshot: &Snapshot, name: &str) -> Option<ChannelId> {
    let strip_prefix = |prefix: &str| {
        let (start, rest) = name.split_at_checked(prefix.len())?;
        start.eq_ignore_ascii_case(prefix).then_some(rest)
    };
    let find_evacuation = || snapshot.topology.find_site(strip_prefix("evacuation of ")?);
    let find_sender = || snapshot.find_user(strip_prefix("emergency of ")?);
    (snapshot.find_channel(name).map(|channel| channel.id))
        .or_else(|| Some(ChannelId::from_evacuated_site(find_evacuation()?.id)))
        .or_else(|| Some(ChannelId::from_alert_sender(find_sender()?.id)))
}

/// Reads a channel from consecutive snapshots.
#[derive(Default)]
pub struct ChannelReader {
    /// Those of the first snapshot, because a search of each would read every user.
    dispatchers: OnceCell<Vec<UserId>>,
}

impl ChannelReader {
    pub fn read_channel(&self, snapshot: &Snapshot, id: ChannelId) -> Option<Arc<Channel>> {
        if let Some(sender) = id.get_alert_sender() {
            let site = snapshot.users.get(&sender)?.site;
            Some(Channel { site, ..snapshot.build_alert_channel(sender, &[sender].into()) }.into())
        } else if let Some(site) = id.get_evacuated_site() {
            snapshot.topology.sites.get(&site)?;
            let dispatchers = self.dispatchers.get_or_init(|| {
                snapshot.users.values().filter(|user| user.dispatcher).map(|user| user.id).collect()
            });
            let users = dispatchers.iter().filter_map(|id| snapshot.users.get(id));
            Some(snapshot.build_evacuation_channel(site, users.map(Arc::as_ref)).into())
        } else {
            snapshot.channels.get(&id).cloned()
        }
    }
}
