//! Employee numbers, and the names of people who share one. See `journal/employee-numbers.md`.

use std::sync::Arc;

use crate::{EntityKind, MAX_NAME_LENGTH, OperationError, Snapshot, User, fold_name};

/// In characters.
pub const MAX_NUMBER_LENGTH: usize = 32;
/// The most names in an [`OperationError::AmbiguousName`].
const MAX_LISTED_NAME_COUNT: usize = 20;

/// Returns the key under which two numbers are equal. It ignores case and leading zeros, which a
/// spreadsheet drops.
pub fn fold_number(number: &str) -> String {
    fold_name(number).trim_start_matches('0').into()
}

/// Returns the stored form of a new number.
pub fn normalize_number(number: &str) -> Result<Arc<str>, OperationError> {
    let number: String = number.trim().chars().take(MAX_NUMBER_LENGTH + 1).collect();
    let is_allowed = |character: char| character.is_alphanumeric() || "-_/".contains(character);
    if !(1..=MAX_NUMBER_LENGTH).contains(&number.chars().count())
        || !number.chars().all(is_allowed)
        || !number.contains(char::is_numeric)
    {
        return Err(OperationError::InvalidNumber(number));
    }
    Ok(number.into())
}

/// Returns the reference that finds a person whether or not `plain_name` is shared.
pub fn qualify_name(plain_name: &str, number: &str) -> String {
    format!("{plain_name} ({number})")
}

/// Like [`fold_name`], and also folds the number of a qualified name.
pub fn fold_reference(name: &str) -> String {
    split_qualified_name(name).map_or_else(
        || fold_name(name),
        |(plain_name, number)| qualify_name(&fold_name(plain_name), &fold_number(number)),
    )
}

/// Reverses [`qualify_name`].
fn split_qualified_name(name: &str) -> Option<(&str, &str)> {
    name.trim().strip_suffix(')')?.rsplit_once(" (")
}

impl User {
    /// Returns the name without the number that a shared name ends with.
    pub fn get_plain_name(&self) -> &str {
        let parts = split_qualified_name(&self.name).filter(|_| self.shares_name);
        parts.map_or(&self.name, |(plain_name, _)| plain_name)
    }

    /// Returns a reference that stays valid when another person takes or gives up the same name.
    pub fn build_reference(&self) -> String {
        let number = self.number.as_ref();
        number.map_or(self.name.to_string(), |number| qualify_name(self.get_plain_name(), number))
    }
}

impl Snapshot {
    /// `name` is [`User::name`], or the result of [`qualify_name`].
    pub fn find_user(&self, name: &str) -> Option<&Arc<User>> {
        if let Some(id) = self.user_ids.get(&fold_name(name)) {
            return self.users.get(&id);
        }
        let (plain_name, number) = split_qualified_name(name)?;
        let user = self.find_user_by_number(number)?;
        let own_name = user.get_plain_name();
        (own_name == plain_name || fold_name(own_name) == fold_name(plain_name)).then_some(user)
    }

    pub fn find_user_by_number(&self, number: &str) -> Option<&Arc<User>> {
        let id = self.number_ids.get(&fold_number(number));
        self.users.get(&id.filter(|_| !number.trim().is_empty())?)
    }

    /// Returns each user whose [`User::get_plain_name`] is `plain_name`.
    pub fn collect_namesakes(&self, plain_name: &str) -> Vec<&Arc<User>> {
        let key = fold_name(plain_name);
        let ids = self.user_ids.collect_qualified(&key).into_iter();
        ids.map(|id| &self.users[&id])
            .filter(|user| fold_name(user.get_plain_name()) == key)
            .collect()
    }

    /// Like [`Self::find_user`]. The error for a shared name lists the people who have it.
    pub fn require_user(&self, name: &str) -> Result<&Arc<User>, OperationError> {
        self.find_user(name).ok_or_else(|| {
            let namesakes = self.collect_namesakes(name);
            let name = name.chars().take(MAX_NAME_LENGTH).collect();
            if namesakes.is_empty() {
                return OperationError::UnknownName { kind: EntityKind::User, name };
            }
            let listed = namesakes.iter().take(MAX_LISTED_NAME_COUNT);
            let candidates = Vec::from_iter(listed.map(|user| format!("{:?}", user.name)));
            OperationError::AmbiguousName {
                name,
                count: namesakes.len(),
                candidates: candidates.join(", "),
            }
        })
    }
}
