//! How a query denotes its channel. A name can denote another channel in a part of an interval, or
//! after a later rename, so a timeline has an id that keeps denoting what it has shown.

use quayvox_api::types::TimelineQuery;
use quayvox_routing::{ChannelId, Revision};

use crate::http::{HttpError, HttpResult};

/// A channel's id in the lineage of a revision, and from that revision on.
pub type DatedId = (Revision, ChannelId);

pub enum ChannelSelector<'a> {
    Name(&'a str),
    /// At least one, oldest first. A name can pass to another channel within an interval.
    Ids(Vec<DatedId>),
}

impl<'a> ChannelSelector<'a> {
    pub fn from_query(query: &'a TimelineQuery) -> HttpResult<Self> {
        let Some(text) = &query.channel_id else { return Ok(Self::Name(&query.channel)) };
        let ids = text.split('-').map(parse_dated_id).collect::<Option<_>>();
        ids.map(Self::Ids).ok_or_else(|| {
            HttpError::invalid(format!("channel_id must be that of a timeline, got {text:?}"))
        })
    }
}

fn parse_dated_id(text: &str) -> Option<DatedId> {
    let ((lineage, version), id) =
        text.rsplit_once('.').and_then(|(revision, id)| Some((revision.split_once('.')?, id)))?;
    Some((Revision::new(lineage.parse().ok()?, version.parse().ok()?), ChannelId(id.parse().ok()?)))
}

/// Returns the entry of `ids`, which is not empty, that applies at `revision`.
pub fn select_dated_id(ids: &[DatedId], revision: Revision) -> DatedId {
    *ids.iter().rfind(|(start, _)| *start <= revision).unwrap_or(&ids[0])
}
