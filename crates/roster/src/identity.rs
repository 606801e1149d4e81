//! Finds the person that a row denotes. See `journal/employee-numbers.md`.

use quayvox_routing::*;

use crate::parse::Entry;

pub enum Identity<'a> {
    Existing(&'a User),
    /// No user has the row's number or, if it has none, its name. Holds the name to store.
    Unknown(String),
    /// Holds the row's issue.
    Invalid(String),
}

/// Returns the existing person that a row with `name` and `number` denotes.
pub fn find_listed_user<'a>(
    name: &str,
    number: &str,
    snapshot: &'a Snapshot,
    resolver: &NameResolver,
) -> Option<&'a User> {
    let entry = Entry { name: name.into(), number: Some(number.into()), ..Entry::default() };
    match Identity::from_entry(&entry, snapshot, resolver) {
        Identity::Existing(user) => Some(user),
        Identity::Unknown(_) | Identity::Invalid(_) => None,
    }
}

/// Returns whether one of the two names has each word or initial of the other, in any order or
/// Danish spelling.
pub fn resembles_name(listed_name: &str, user: &User) -> bool {
    let names =
        [listed_name, user.get_plain_name(), &user.build_reference()].map(transliterate_name);
    let [listed, plain, qualified] = names.each_ref().map(|name| {
        let words = name.split(|character: char| !character.is_alphanumeric());
        Vec::from_iter(words.filter(|word| !word.is_empty()))
    });
    let is_match = |word: &str, other: &str| {
        word == other
            || (word.len() == 1 && word.contains(char::is_alphabetic) && other.starts_with(word))
    };
    [(&listed, &qualified), (&plain, &listed)].iter().any(|(words, others)| {
        words.iter().all(|word| others.iter().any(|other| is_match(word, other)))
    })
}

/// Ignores case, punctuation and a count, as in `I alt: 42`.
fn is_total_label(name: &str) -> bool {
    const LABELS: [&str; 9] = [
        "total",
        "totals",
        "totalt",
        "grandtotal",
        "subtotal",
        "sum",
        "ialt",
        "hovedtotal",
        "antal",
    ];
    LABELS
        .contains(&&*name.to_lowercase().replace(|character: char| !character.is_alphabetic(), ""))
}

impl<'a> Identity<'a> {
    pub fn from_entry(entry: &Entry, snapshot: &'a Snapshot, resolver: &NameResolver) -> Self {
        let name = resolver.resolve_reference(EntityKind::User, &entry.name);
        let by_name = snapshot.require_user(&name);
        let by_number = match entry.number.as_deref().map(normalize_number).transpose() {
            Ok(number) => number.and_then(|number| snapshot.find_user_by_number(&number)),
            Err(error) => return Self::Invalid(error.to_string()),
        };
        let is_unknown_name = matches!(by_name, Err(OperationError::UnknownName { .. }));
        if is_unknown_name && is_total_label(&name) {
            return Self::Invalid(format!(
                "{name:?} is the label of a total, and no user; delete the row"
            ));
        }
        match (&entry.number, by_number, by_name) {
            (Some(number), Some(user), by_name) => {
                let is_own_name = by_name.is_ok_and(|named| named.id == user.id)
                    || fold_name(&name) == fold_name(user.get_plain_name());
                if is_own_name || is_unknown_name {
                    return Self::Existing(user);
                }
                let owner = &user.name;
                Self::Invalid(format!("number {number:?} belongs to {owner:?}, not to {name:?}"))
            }
            (_, _, Ok(user)) if user.kind != UserKind::Person => {
                Self::Invalid(format!("{name:?} is a {}; a roster lists only people", user.kind))
            }
            (_, _, Ok(user)) if !user.is_employee() => {
                Self::Invalid(format!("{name:?} is a {}; a roster lists only staff", user.profile))
            }
            (number, _, Ok(user)) if number.is_none() || user.number.is_none() => {
                Self::Existing(user)
            }
            (None, _, Err(error)) if !is_unknown_name => Self::Invalid(error.to_string()),
            (None, ..) if name.is_empty() => Self::Invalid("the name is empty".into()),
            (Some(number), ..) if name.is_empty() => {
                Self::Invalid(format!("no user has number {number:?}, and the row has no name"))
            }
            _ if is_unknown_name && !name.contains(char::is_alphanumeric) => {
                Self::Invalid(format!(
                    "the name {name:?} has no letter or digit; delete the row if it is a separator"
                ))
            }
            _ => Self::Unknown(name.into()),
        }
    }

    /// Returns a key that is equal for two rows of the same person.
    pub fn build_key(&self, entry: &Entry) -> Option<String> {
        match (self, &entry.number) {
            (Self::Existing(user), _) => Some(fold_name(&user.name)),
            (Self::Unknown(name), Some(number)) => {
                Some(fold_reference(&qualify_name(name, number)))
            }
            (Self::Unknown(name), None) => Some(fold_name(name)),
            (Self::Invalid(_), _) => None,
        }
    }
}
