//! The names of access points. Only control nodes hold them.

use std::sync::Arc;

use imbl::OrdMap;
use prost::Message;

use super::validation::reject_as_invalid;
use crate::Rejection;

const MAX_PLACE_COUNT: usize = 100_000;

#[derive(Clone, PartialEq, Message)]
pub struct Place {
    #[prost(uint64, tag = 1)]
    pub bssid: u64,
    /// The radios of one access point share it.
    #[prost(string, tag = 2)]
    pub name: String,
    /// The site's name, which never changes, and which another cluster's backup shares.
    #[prost(string, tag = 3)]
    pub site: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct PlaceImport {
    #[prost(message, repeated, tag = 1)]
    pub places: Vec<Place>,
    /// Removes each BSSID that `places` lacks.
    #[prost(bool, tag = 2)]
    pub replaces_all: bool,
}

/// By BSSID.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Places(pub(super) OrdMap<u64, Arc<Place>>);

impl FromIterator<Place> for Places {
    fn from_iter<I: IntoIterator<Item = Place>>(places: I) -> Self {
        Self(places.into_iter().map(|place| (place.bssid, Arc::new(place))).collect())
    }
}

impl Places {
    pub fn find_place(&self, bssid: u64) -> Option<&Place> {
        self.0.get(&bssid).map(Arc::as_ref)
    }

    pub fn iter_places(&self) -> impl Iterator<Item = &Place> {
        self.0.values().map(Arc::as_ref)
    }

    pub fn count_places(&self) -> usize {
        self.0.len()
    }

    /// Returns a summary for the administration log.
    pub(super) fn import_places(&mut self, import: &PlaceImport) -> Result<String, Rejection> {
        let kept = self.iter_places().filter(|_| !import.replaces_all);
        let places = Self::from_iter(kept.chain(&import.places).cloned());
        let count = places.count_places();
        if count > MAX_PLACE_COUNT {
            let message = format!("at most {MAX_PLACE_COUNT} BSSIDs can have names, got {count}");
            return Err(reject_as_invalid(message));
        }
        let removed_count = self.0.keys().filter(|bssid| !places.0.contains_key(*bssid)).count();
        *self = places;
        Ok(format!("import {} places, and remove {removed_count}", import.places.len()))
    }
}
