//! Names: Unicode, and unique without regard to case.

use std::sync::Arc;

use caseless::Caseless;
use unicode_normalization::UnicodeNormalization;

use crate::OperationError;

/// In characters.
pub const MAX_NAME_LENGTH: usize = 128;

/// It marks a guest wherever a name appears, even on a headset that knows no profiles.
pub const GUEST_SUFFIX: &str = " (guest)";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EntityKind {
    Site,
    Node,
    User,
    Channel,
}

impl std::fmt::Display for EntityKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Site => "site",
            Self::Node => "node",
            Self::User => "user",
            Self::Channel => "channel",
        })
    }
}

/// Returns the key under which two names are equal: Unicode's canonical caseless form.
pub fn fold_name(name: &str) -> String {
    let name = name.trim();
    if name.is_ascii() {
        return name.to_ascii_lowercase();
    }
    name.nfd().default_case_fold().nfd().collect()
}

/// Fails if `name`, the new name of a person or device, would pass for a guest's.
pub fn check_guest_suffix(name: &str) -> Result<(), OperationError> {
    match name.trim_end().ends_with(')') && fold_name(name).ends_with(GUEST_SUFFIX.trim()) {
        true => Err(OperationError::GuestSuffix(name.into())),
        false => Ok(()),
    }
}

/// Returns the stored form of a new name: trimmed and in NFC.
pub fn normalize_name(kind: EntityKind, name: &str) -> Result<Arc<str>, OperationError> {
    let name = name.trim();
    let normalized: String = match name.is_ascii() {
        true => name[..name.len().min(MAX_NAME_LENGTH + 1)].into(),
        false => name.nfc().take(MAX_NAME_LENGTH + 1).collect(),
    };
    let has_valid_length = (1..=MAX_NAME_LENGTH).contains(&normalized.chars().count());
    if !has_valid_length || normalized.contains(char::is_control) {
        return Err(OperationError::InvalidName { kind, name: normalized });
    }
    Ok(normalized.into())
}
