//! The filters with which an identity provider looks a user up: equalities joined by `and`.

use quayvox_routing::fold_name;
use serde_json::Value;

use super::resource::parse_value;
use super::{Attribute, InvalidRequest, UserResource};

const MAX_TERM_COUNT: usize = 8;

/// The default matches every user.
#[derive(Debug, Default, PartialEq)]
pub struct Filter(Vec<(Attribute, Value)>);

impl Filter {
    pub fn parse(text: &str) -> Result<Self, InvalidRequest> {
        Self::parse_terms(text).ok_or_else(|| {
            let detail = format!(
                "filter must have 1 to {MAX_TERM_COUNT} terms such as userName eq \"anna\", joined by and, on attributes that /Schemas lists"
            );
            InvalidRequest::new("invalidFilter", detail)
        })
    }

    fn parse_terms(mut text: &str) -> Option<Self> {
        let mut terms = Vec::new();
        while terms.len() < MAX_TERM_COUNT {
            let (path, rest) = text.trim_start().split_once(' ')?;
            let attribute = Attribute::from_path(path).filter(|item| *item != Attribute::Badge)?;
            let rest = remove_keyword(rest, "eq")?;
            let mut values = serde_json::Deserializer::from_str(rest).into_iter();
            terms.push((attribute, parse_value(attribute, &values.next()?.ok()?).ok()?));
            text = rest[values.byte_offset()..].trim_end();
            if text.is_empty() {
                return Some(Self(terms));
            }
            text = remove_keyword(text, "and")?;
        }
        None
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the text that `attribute` must have, for a lookup in an index.
    pub fn get_required_text(&self, attribute: Attribute) -> Option<&str> {
        self.0.iter().find(|(other, _)| *other == attribute)?.1.as_str()
    }

    pub fn matches_user(&self, user: &UserResource) -> bool {
        self.0.iter().all(|(attribute, expected)| match (attribute, expected) {
            (Attribute::Active, _) => *expected == user.is_active(),
            (Attribute::ExternalId, _) => user.get_text(*attribute) == expected.as_str(),
            _ => user.get_text(*attribute).map(fold_name) == expected.as_str().map(fold_name),
        })
    }
}

fn remove_keyword<'a>(text: &'a str, keyword: &str) -> Option<&'a str> {
    let (word, rest) = text.trim_start().split_once(' ')?;
    word.eq_ignore_ascii_case(keyword).then_some(rest)
}
