//! The attributes that Quayvox stores, and their paths.

use serde::{Deserialize, Serialize};

pub const CORE_SCHEMA: &str = "urn:ietf:params:scim:schemas:core:2.0:User";
pub const ENTERPRISE_SCHEMA: &str = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User";
pub const QUAYVOX_SCHEMA: &str = "urn:ietf:params:scim:schemas:extension:quayvox:2.0:User";
pub const NAME: &str = "name";

/// The variants' names are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Attribute {
    UserName,
    ExternalId,
    DisplayName,
    FormattedName,
    GivenName,
    FamilyName,
    Active,
    EmployeeNumber,
    Site,
    Badge,
}

impl Attribute {
    pub const ALL: [Self; 10] = [
        Self::UserName,
        Self::ExternalId,
        Self::DisplayName,
        Self::FormattedName,
        Self::GivenName,
        Self::FamilyName,
        Self::Active,
        Self::EmployeeNumber,
        Self::Site,
        Self::Badge,
    ];

    /// Returns the member of a resource that holds the attribute, if there is one, and its name.
    pub fn get_location(self) -> (Option<&'static str>, &'static str) {
        match self {
            Self::UserName => (None, "userName"),
            Self::ExternalId => (None, "externalId"),
            Self::DisplayName => (None, "displayName"),
            Self::FormattedName => (Some(NAME), "formatted"),
            Self::GivenName => (Some(NAME), "givenName"),
            Self::FamilyName => (Some(NAME), "familyName"),
            Self::Active => (None, "active"),
            Self::EmployeeNumber => (Some(ENTERPRISE_SCHEMA), "employeeNumber"),
            Self::Site => (Some(QUAYVOX_SCHEMA), "site"),
            // `scim2-tester` expects to read back a whole extension, so none is write-only.
            Self::Badge => (None, "badge"),
        }
    }

    /// Returns the attribute that `path` names. An extension's schema may be omitted.
    pub fn from_path(path: &str) -> Option<Self> {
        let path = remove_core_schema(path);
        Self::ALL.into_iter().find(|attribute| {
            let (parent, name) = attribute.get_location();
            (parent != Some(NAME) && path.eq_ignore_ascii_case(name))
                || parent.is_some_and(|parent| path.eq_ignore_ascii_case(&join_path(parent, name)))
        })
    }

    /// Returns whether `path` names the attribute, or the member that holds it.
    pub fn is_within(self, path: &str) -> bool {
        let parent = self.get_location().0;
        parent.is_some_and(|parent| parent.eq_ignore_ascii_case(remove_core_schema(path)))
            || Self::from_path(path) == Some(self)
    }
}

/// Returns an empty path for the schema alone, which names the whole resource.
pub fn remove_core_schema(path: &str) -> &str {
    let path = path.trim();
    match path.split_at_checked(CORE_SCHEMA.len()) {
        Some((schema, rest)) if schema.eq_ignore_ascii_case(CORE_SCHEMA) => {
            rest.trim_start_matches(':')
        }
        _ => path,
    }
}

pub fn join_path(parent: &str, name: &str) -> String {
    match parent {
        "" => name.into(),
        _ if parent.contains(':') => format!("{parent}:{name}"),
        _ => format!("{parent}.{name}"),
    }
}
