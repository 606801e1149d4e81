//! Turns headsets' reports into counts, until the next sample takes them.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

use jiff::Timestamp;
use quayvox_protocol::access::ListenerStatistics;
use quayvox_routing::{HeadsetId, SiteId, UserId};

use super::hour::*;
use crate::soft_state::{FrameCounts, LinkFigures};

const BSSID_MASK: u64 = (1 << 48) - 1;
/// A headset that stays away for longer has more likely lost its battery than its access point.
pub(super) const MAX_DROPOUT_S: i64 = 600;

/// A headset's last known access point.
pub(super) struct Association {
    pub site: SiteId,
    pub bssid: u64,
    pub reported_at_s: i64,
    pub silent_since_s: Option<i64>,
}

#[derive(Default)]
pub(super) struct Observations {
    /// These two hold what has arrived since the last sample.
    pub sites: BTreeMap<SiteId, FrameCounts>,
    pub access_points: BTreeMap<(SiteId, u64), AccessPointCounts>,
    pub associations: HashMap<(UserId, HeadsetId), Association>,
}

/// Clones share their observations.
#[derive(Clone, Default)]
pub struct Collector(Arc<Mutex<Observations>>);

impl Collector {
    pub(super) fn lock_observations(&self) -> MutexGuard<'_, Observations> {
        self.0.lock().expect("no panic while locked")
    }

    pub fn add_statistics(
        &self,
        time: Timestamp,
        headset: (UserId, HeadsetId),
        site: SiteId,
        statistics: &ListenerStatistics,
    ) {
        self.record_return(time, headset);
        let (mut observations, link) = (self.lock_observations(), LinkFigures::from(statistics));
        *observations.sites.entry(site).or_default() += link.frames;
        let Some(access_point) = statistics.access_point else {
            observations.associations.remove(&headset);
            return;
        };
        let (bssid, reported_at_s) = (access_point.bssid & BSSID_MASK, time.as_second());
        let association = Association { site, bssid, reported_at_s, silent_since_s: None };
        observations.associations.insert(headset, association);
        let [contended_permille, congested_permille, loss_permille, power_save_permille] =
            link.percents.map(|percent| (10.0 * percent).round() as u64);
        observations.access_points.entry((site, bssid)).or_default().merge_counts(
            &AccessPointCounts {
                frame_count: link.frames.expected,
                late_frame_count: link.attributed_late_count,
                report_count: 1,
                contended_permille,
                congested_permille,
                loss_permille,
                power_save_permille,
                ..AccessPointCounts::default()
            },
        );
    }

    /// Records that the last relay has stopped hearing `headset`. `is_silent` is false after a shutdown.
    pub fn record_departure(&self, time: Timestamp, headset: (UserId, HeadsetId), is_silent: bool) {
        let Observations { associations, access_points, .. } = &mut *self.lock_observations();
        if !is_silent {
            associations.remove(&headset);
        } else if let Some(Association { site, bssid, silent_since_s: since @ None, .. }) =
            associations.get_mut(&headset)
        {
            *since = Some(
                time.as_second() - quayvox_protocol::access::PRESENCE_TIMEOUT.as_secs() as i64,
            );
            access_points.entry((*site, *bssid)).or_default().dropout_count += 1;
        }
    }

    pub fn record_return(&self, time: Timestamp, headset: (UserId, HeadsetId)) {
        let Observations { associations, access_points, .. } = &mut *self.lock_observations();
        if let Some(association) = associations.get_mut(&headset)
            && let Some(since_s) = association.silent_since_s.take()
        {
            association.reported_at_s = time.as_second();
            let counts = access_points.entry((association.site, association.bssid)).or_default();
            counts.dropout_s += (time.as_second() - since_s).clamp(0, MAX_DROPOUT_S) as u64;
        }
    }
}
