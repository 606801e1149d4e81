//! SCIM 2.0 (RFC 7643 and 7644) for users: the attributes, their edits, filters and the discovery
//! documents. See `journal/user-sync.md`.

mod attributes;
mod discovery;
mod filter;
mod resource;

pub use attributes::Attribute;
pub use discovery::{MAX_PAGE_SIZE, build_config, build_resource_types, build_schemas};
pub use filter::Filter;
pub use resource::{Projection, UserResource};

/// A request that is answered with status 400.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub struct InvalidRequest {
    /// From RFC 7644, table 9.
    pub scim_type: &'static str,
    pub detail: String,
}

impl InvalidRequest {
    pub fn new(scim_type: &'static str, detail: impl ToString) -> Self {
        Self { scim_type, detail: detail.to_string() }
    }
}

/// Returns the member `name` of `object`. SCIM ignores the case of attribute names.
pub fn get_member<'a>(object: &'a serde_json::Value, name: &str) -> Option<&'a serde_json::Value> {
    let mut members = object.as_object()?.iter();
    members.find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| value)
}
