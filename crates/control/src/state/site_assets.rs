//! What an admin uploads for a site: its evacuation message and its plan.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use prost::{Message, Oneof};
use quayvox_routing::{Topology, fold_name};

use super::validation::{check_limit, reject_as_invalid, reject_as_missing};
use crate::{Rejection, RejectionKind, Request};

/// Of all sites' messages and images, in bytes. A backup must fit into one request.
const MAX_TOTAL_SIZE: usize = 32 << 20;
const MAX_MARKER_COUNT: usize = 10_000;

#[derive(Clone, PartialEq, Message)]
pub struct StoredMessage {
    /// Opus frames of 20 ms. With none, devices sound the tone.
    #[prost(bytes = "bytes", repeated, tag = 1)]
    pub frames: Vec<Bytes>,
}

#[derive(Clone, PartialEq, Message)]
pub struct PlanImage {
    #[prost(string, tag = 1)]
    pub content_type: String,
    /// Empty if the site has no plan.
    #[prost(bytes = "bytes", tag = 2)]
    pub data: Bytes,
}

/// Fractions of the image's width and height, from its top left corner.
#[derive(Clone, PartialEq, Message)]
pub struct PlanPoint {
    #[prost(double, tag = 1)]
    pub x: f64,
    #[prost(double, tag = 2)]
    pub y: f64,
    /// Empty, or the latitude and the longitude in degrees.
    #[prost(double, repeated, tag = 3)]
    pub coordinates: Vec<f64>,
}

#[derive(Clone, PartialEq, Message)]
pub struct MarkerEdits {
    /// By the name of the place.
    #[prost(btree_map = "string, message", tag = 1)]
    pub positioned: BTreeMap<String, PlanPoint>,
    #[prost(string, repeated, tag = 2)]
    pub removed: Vec<String>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum SiteAssetEdit {
    #[prost(message, tag = 2)]
    Message(StoredMessage),
    /// Keeps the markers.
    #[prost(message, tag = 3)]
    Image(PlanImage),
    #[prost(message, tag = 4)]
    Markers(MarkerEdits),
}

#[derive(Clone, PartialEq, Message)]
pub struct SiteAssetCommand {
    #[prost(string, tag = 1)]
    pub site: String,
    #[prost(oneof = "SiteAssetEdit", tags = "2, 3, 4")]
    pub edit: Option<SiteAssetEdit>,
}

#[derive(Clone, PartialEq, Message)]
pub struct SiteAssetRecord {
    /// The site's name, which another cluster's backup shares.
    #[prost(string, tag = 1)]
    pub site: String,
    #[prost(message, required, tag = 2)]
    pub message: StoredMessage,
    /// At least the Unix time of the upload in milliseconds, and 0 before the first.
    #[prost(uint64, tag = 3)]
    pub message_version: u64,
    #[prost(message, required, tag = 4)]
    pub image: PlanImage,
    /// Like `message_version`.
    #[prost(uint64, tag = 5)]
    pub image_version: u64,
    #[prost(btree_map = "string, message", tag = 6)]
    pub markers: BTreeMap<String, PlanPoint>,
}

impl SiteAssetRecord {
    /// Returns a summary for the administration log.
    fn apply_edit(&mut self, edit: &SiteAssetEdit, time_ms: i64) -> Result<String, Rejection> {
        let get_next_version = |version: u64| (version + 1).max(time_ms.max(0) as u64);
        let get_verb = |is_empty| if is_empty { "remove" } else { "set" };
        let site = &self.site;
        Ok(match edit {
            SiteAssetEdit::Message(message) => {
                self.message = message.clone();
                self.message_version = get_next_version(self.message_version);
                let verb = get_verb(message.frames.is_empty());
                format!("{verb} the evacuation message of site {site:?}")
            }
            SiteAssetEdit::Image(image) => {
                self.image = image.clone();
                self.image_version = get_next_version(self.image_version);
                format!("{} the plan of site {site:?}", get_verb(image.data.is_empty()))
            }
            SiteAssetEdit::Markers(MarkerEdits { positioned, removed }) => {
                removed.iter().for_each(|place| _ = self.markers.remove(place));
                self.markers.extend(positioned.clone());
                check_limit("markers", self.markers.len(), MAX_MARKER_COUNT + 1)?;
                let (positioned_count, removed_count) = (positioned.len(), removed.len());
                format!(
                    "position {positioned_count} places on the plan of site {site:?}, and remove {removed_count}"
                )
            }
        })
    }
}

/// By the site's folded name.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SiteAssets(pub(super) OrdMap<String, Arc<SiteAssetRecord>>);

impl FromIterator<SiteAssetRecord> for SiteAssets {
    fn from_iter<I: IntoIterator<Item = SiteAssetRecord>>(records: I) -> Self {
        Self(records.into_iter().map(|record| (fold_name(&record.site), record)).collect())
    }
}

impl SiteAssets {
    pub fn find_record(&self, site_name: &str) -> Option<&SiteAssetRecord> {
        self.0.get(&fold_name(site_name)).map(Arc::as_ref)
    }

    pub(super) fn iter_records(&self) -> impl Iterator<Item = &SiteAssetRecord> {
        self.0.values().map(Arc::as_ref)
    }

    /// Returns the records of `backup` that would change anything in [`Self::add_missing`].
    pub(super) fn select_missing(&self, backup: &Self) -> Vec<SiteAssetRecord> {
        let records = backup.iter_records().filter(|stored| {
            self.find_record(&stored.site).is_none_or(|own| {
                (own.message_version == 0 && stored.message_version > 0)
                    || (own.image_version == 0 && stored.image_version > 0)
            })
        });
        records.cloned().collect()
    }

    /// Takes each message and plan of `records` whose site has never had one.
    pub(super) fn add_missing(&mut self, records: &[SiteAssetRecord]) {
        for stored in records {
            let entry = self.0.entry(fold_name(&stored.site));
            let record = Arc::make_mut(entry.or_insert_with(|| stored.clone().into()));
            if record.message_version == 0 {
                record.message = stored.message.clone();
                record.message_version = stored.message_version;
            }
            if record.image_version == 0 {
                (record.image, record.image_version) = (stored.image.clone(), stored.image_version);
                record.markers.clone_from(&stored.markers);
            }
        }
    }

    /// Returns a summary for the administration log. After an error, the caller restores the state.
    pub(super) fn apply_command(
        &mut self,
        request: &Request,
        command: &SiteAssetCommand,
        topology: &Topology,
    ) -> Result<String, Rejection> {
        let site = topology.find_site(&command.site);
        let site = site.ok_or_else(|| reject_as_missing("site", &command.site))?;
        if !request.sites.is_empty() && !request.sites.contains(&site.id.0) {
            let message =
                format!("site {:?} is outside the sites of {:?}", site.name, request.actor);
            return Err(RejectionKind::Forbidden.with_message(message));
        }
        let edit = command.edit.as_ref().ok_or_else(|| reject_as_invalid("edit is missing"))?;
        super::records::retain_records(&mut self.0, |record| {
            topology.find_site(&record.site).is_some()
        });
        let record = Arc::make_mut(self.0.entry(fold_name(&site.name)).or_default());
        record.site = site.name.to_string();
        let summary = record.apply_edit(edit, request.time_ms)?;
        let total_size: usize = self.iter_records().map(Message::encoded_len).sum();
        if total_size > MAX_TOTAL_SIZE {
            return Err(reject_as_invalid(format!(
                "all sites' plans and messages have at most {MAX_TOTAL_SIZE} bytes, got {total_size}; use smaller images"
            )));
        }
        Ok(summary)
    }
}
