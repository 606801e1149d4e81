//! The last report of each pooled device and browser. It is kept in a file, so that a lost device can be
//! traced after a restart. The data is expendable, so nothing is synced.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use imbl::OrdMap;
use jiff::Timestamp;
use quayvox_protocol::distribution::SessionReport;
use quayvox_routing::{ChannelId, SiteId, Snapshot, UserId, UserKind};
use serde::{Deserialize, Serialize};

/// Holds the format's version.
const FILE_NAME: &str = "devices.v1.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub time: Timestamp,
    pub site: SiteId,
    pub battery_percent: Option<u32>,
    pub software_version: Option<Arc<str>>,
    /// See `DeviceDetails::selected_channel`.
    #[serde(default)]
    pub selected_channel: Option<ChannelId>,
    /// The access point at `site` in the headset's latest statistics.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bssid: Option<u64>,
}

/// By the user of the certificate. It also holds personal headsets, because a report can precede
/// the routes that tell the two apart.
#[derive(Clone, Default)]
pub struct Sightings(OrdMap<UserId, Sighting>);

impl Sightings {
    pub fn load_file(data_directory: &Path) -> Self {
        let Ok(bytes) = fs::read(data_directory.join(FILE_NAME)) else { return Self::default() };
        let entries = serde_json::from_slice::<Vec<(UserId, Sighting)>>(&bytes);
        let entries = entries.inspect_err(|error| tracing::warn!(%error, "skipped {FILE_NAME}"));
        Self(entries.unwrap_or_default().into())
    }

    pub fn find_sighting(&self, device: UserId) -> Option<&Sighting> {
        self.0.get(&device)
    }

    /// `report` is of a headset that its relay hears.
    pub(super) fn record_report(&mut self, time: Timestamp, report: &SessionReport) {
        let sighting = self.0.entry(UserId(report.user)).or_default();
        sighting.bssid = match &report.statistics {
            Some(statistics) => statistics.access_point.map(|access_point| access_point.bssid),
            None => sighting.bssid.filter(|_| sighting.site == SiteId(report.site)),
        };
        (sighting.time, sighting.site) = (time, SiteId(report.site));
        if let Some(details) = report.device_details {
            sighting.battery_percent = details.battery_percent.filter(|percent| *percent <= 100);
            sighting.selected_channel =
                details.selected_channel.map(ChannelId).or(sighting.selected_channel);
            sighting.software_version = Some(details.software_version.to_string().into());
        }
    }

    /// Keeps the later of each entry of `others` and this node's own.
    pub fn merge_sightings(&mut self, others: Vec<(UserId, Sighting)>) {
        for (device, other) in others {
            if self.0.get(&device).is_none_or(|own| own.time < other.time) {
                self.0.insert(device, other);
            }
        }
    }

    /// Takes constant time on average.
    pub fn remove_unknown_users(&mut self, snapshot: &Snapshot) {
        if self.0.len() > 2 * snapshot.users.len() + 1024 {
            let entries = std::mem::take(&mut self.0).into_iter();
            self.0 = entries.filter(|(id, _)| snapshot.users.contains_key(id)).collect();
        }
    }
}

pub(crate) async fn save_periodically(server: Arc<crate::Server>) {
    let (path, mut saved) = (server.data_directory.join(FILE_NAME), Vec::new());
    loop {
        tokio::time::sleep(SAVE_INTERVAL).await;
        let state = server.control.get_state();
        let save_changes = || {
            let devices = state
                .snapshot
                .iter_users(UserKind::Device)
                .chain(state.snapshot.iter_browser_users());
            let entries = Vec::from_iter(devices.filter_map(|device| {
                Some((device.id, state.soft.sightings.find_sighting(device.id)?.clone()))
            }));
            // A recovering node has no routes yet.
            if entries != saved && !entries.is_empty() {
                saved = entries;
                fs::write(path.with_extension("partial"), serde_json::to_vec(&saved)?)?;
                fs::rename(path.with_extension("partial"), &path)?;
            }
            io::Result::Ok(())
        };
        if let Err(error) = tokio::task::block_in_place(save_changes) {
            tracing::warn!(%error, "cannot save {FILE_NAME}");
        }
    }
}
