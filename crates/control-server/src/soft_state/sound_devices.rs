//! Which headsets' sound devices leave little of the on-site deadline.

use std::cmp::Reverse;

use quayvox_api::types::{SlowHeadset, SoundDeviceQuality};
use quayvox_routing::Snapshot;

use super::SoftState;

/// With more, a batch or a redundant copy is late, so a full access point cannot meet the deadline.
const MAX_USUAL_DELAY_MS: u32 = 10;
/// With more, under 99% is on time on the reference link. See `journal/slow-devices.md`.
const MAX_TIMELY_DELAY_MS: u32 = 27;
const MAX_LISTED_COUNT: usize = 100;

impl SoftState {
    pub fn rank_sound_devices(&self, snapshot: &Snapshot) -> SoundDeviceQuality {
        let sessions =
            self.sessions.values().filter(|session| self.relays.contains_key(&session.relay));
        let mut headsets = Vec::from_iter(
            sessions.filter_map(|session| Some((session.link.device_delay_ms?, session))),
        );
        // A headset has a session at each of its relays.
        headsets.dedup_by_key(|(_, session)| (session.user, session.headset));
        headsets.sort_by_key(|(delay_ms, _)| Reverse(*delay_ms));
        let count_over = |limit_ms| headsets.partition_point(|(delay_ms, _)| *delay_ms > limit_ms);
        let slowest = headsets[..count_over(MAX_USUAL_DELAY_MS)].iter().filter_map(
            |&(device_delay_ms, session)| {
                Some(SlowHeadset {
                    name: snapshot.users.get(&session.user)?.name.to_string(),
                    headset: session.headset.0,
                    site: snapshot.topology.sites.get(&session.site)?.name.to_string(),
                    device_delay_ms,
                    too_slow: device_delay_ms > MAX_TIMELY_DELAY_MS,
                })
            },
        );
        SoundDeviceQuality {
            headset_count: headsets.len(),
            too_slow_count: count_over(MAX_TIMELY_DELAY_MS),
            slowest: slowest.take(MAX_LISTED_COUNT).collect(),
        }
    }
}
