//! A roll call as a stream of JSON lines.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures_util::Stream;
use quayvox_api::types::{RollCallEntry, RollCallMessage};
use quayvox_routing::{SiteId, UserId};
use tokio::task::block_in_place;

use super::roll_call::Incident;
use crate::http::Caller;
use crate::state::NodeState;

/// A line is sent even if nothing has changed, so it is also the heartbeat.
const LINE_INTERVAL: Duration = Duration::from_millis(500);

struct Subscription {
    caller: Caller,
    site: SiteId,
    id: Option<String>,
    /// `None` before the first line.
    sent_entries: Option<HashMap<UserId, RollCallEntry>>,
}

impl Subscription {
    fn encode_next_line(&mut self, state: &NodeState) -> Bytes {
        let incident = Incident::find(state, self.site, self.id.as_deref());
        let mut previous = self.sent_entries.take().unwrap_or_default();
        let (mut current, mut entries) = (HashMap::with_capacity(previous.len()), Vec::new());
        for mut entry in incident.iter().flat_map(|incident| incident.collect_entries(state)) {
            entry.last_seen.take_if(|_| entry.online);
            entry.position.iter_mut().for_each(|position| position.age_ms = 0);
            if previous.remove(&entry.user).as_ref() != Some(&entry) {
                entries.push(entry.clone());
            }
            current.insert(entry.user, entry);
        }
        self.sent_entries = Some(current);
        let message = RollCallMessage {
            evacuation: incident.map(|incident| incident.describe(state)),
            site_reachable: state.hears_site(self.site),
            entries,
            removed_users: previous.into_keys().collect(),
        };
        let mut line = serde_json::to_vec(&message).expect("a roll call serializes to JSON");
        line.push(b'\n');
        line.into()
    }
}

/// With no `id`, it follows the site's latest evacuation. It ends when the caller's token is revoked,
/// and when the node shuts down.
pub fn open_stream(
    caller: Caller,
    site: SiteId,
    id: Option<String>,
) -> impl Stream<Item = Result<Bytes, Infallible>> {
    let subscription = Subscription { caller, site, id, sent_entries: None };
    futures_util::stream::unfold(subscription, |mut subscription| async {
        if subscription.sent_entries.is_some() {
            tokio::time::sleep(LINE_INTERVAL).await;
        }
        let state = subscription.caller.get_state();
        subscription.caller.check_token(&state).ok().filter(|()| !state.is_shutting_down)?;
        Some((Ok(block_in_place(|| subscription.encode_next_line(&state))), subscription))
    })
}
