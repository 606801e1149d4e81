//! The values of one SCIM user, and the edits of POST, PUT and PATCH.

use std::collections::BTreeMap;

use quayvox_routing::normalize_number;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::attributes::{CORE_SCHEMA, NAME, join_path, remove_core_schema};
use super::{Attribute, InvalidRequest, get_member};
use crate::PersonEntry;

/// In characters.
const MAX_VALUE_LENGTH: usize = 256;

/// Other attributes are ignored, because identity providers send many by default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UserResource {
    values: BTreeMap<Attribute, Value>,
    /// Set by an edit, and never stored. An empty one removes the badge.
    #[serde(skip)]
    badge: Option<String>,
}

/// The `attributes` and `excludedAttributes` of a request.
#[derive(Default)]
pub struct Projection {
    pub included_paths: Vec<String>,
    pub excluded_paths: Vec<String>,
}

impl Projection {
    fn includes(&self, is_named_by: impl Fn(&str) -> bool) -> bool {
        let is_listed = |paths: &[String]| paths.iter().any(|path| is_named_by(path));
        (self.included_paths.is_empty() || is_listed(&self.included_paths))
            && !is_listed(&self.excluded_paths)
    }
}

impl UserResource {
    /// `body` is that of a POST or a PUT.
    pub fn from_body(body: &Value) -> Result<Self, InvalidRequest> {
        let mut resource = Self::default();
        resource.set_value("", body)?;
        // A client cannot read the badge, so a PUT without one keeps it.
        resource.badge.take_if(|badge| badge.is_empty());
        match resource.get_text(Attribute::UserName) {
            Some(_) => Ok(resource),
            None => Err(InvalidRequest::new("invalidValue", "userName is required")),
        }
    }

    /// An error leaves `body` partly applied.
    pub fn apply_patch(&mut self, body: &Value) -> Result<(), InvalidRequest> {
        let reject_syntax = |detail| InvalidRequest::new("invalidSyntax", detail);
        let operations = get_member(body, "Operations").and_then(Value::as_array);
        for operation in operations.ok_or(reject_syntax("Operations must be an array"))? {
            let [kind, path] = ["op", "path"].map(|name| {
                get_member(operation, name).and_then(Value::as_str).unwrap_or_default()
            });
            match (&*kind.to_ascii_lowercase(), get_member(operation, "value")) {
                ("add" | "replace", Some(value)) => self.set_value(path, value)?,
                ("remove", _) if path.is_empty() => {
                    return Err(InvalidRequest::new("noTarget", "remove needs a path"));
                }
                ("remove", _) => self.set_value(path, &Value::Null)?,
                _ => {
                    return Err(reject_syntax("op must be remove, or add or replace with a value"));
                }
            }
        }
        match self.get_text(Attribute::UserName) {
            Some(_) => Ok(()),
            None => Err(InvalidRequest::new("mutability", "userName cannot be removed")),
        }
    }

    /// A null `value` removes what `path` names. An object keeps the members that it lacks.
    fn set_value(&mut self, path: &str, value: &Value) -> Result<(), InvalidRequest> {
        let path = remove_core_schema(path);
        if let Some(attribute) = Attribute::from_path(path) {
            return self.set_attribute(attribute, value);
        }
        let members =
            Vec::from_iter(Attribute::ALL.into_iter().filter(|item| item.is_within(path)));
        match value {
            _ if members.is_empty() && !path.is_empty() => Ok(()),
            Value::Object(object) => object
                .iter()
                .try_for_each(|(name, value)| self.set_value(&join_path(path, name), value)),
            Value::Null if !path.is_empty() => {
                members.into_iter().try_for_each(|member| self.set_attribute(member, value))
            }
            _ => Err(InvalidRequest::new(
                "invalidValue",
                format!("the value of {path:?} must be an object"),
            )),
        }
    }

    fn set_attribute(&mut self, attribute: Attribute, value: &Value) -> Result<(), InvalidRequest> {
        match (attribute, parse_value(attribute, value)?) {
            (Attribute::Badge, value) => {
                self.badge = Some(value.as_str().unwrap_or_default().into())
            }
            (_, Value::Null) => drop(self.values.remove(&attribute)),
            (_, value) => drop(self.values.insert(attribute, value)),
        }
        Ok(())
    }

    pub(super) fn get_value(&self, attribute: Attribute) -> Option<&Value> {
        self.values.get(&attribute)
    }

    pub fn get_text(&self, attribute: Attribute) -> Option<&str> {
        self.get_value(attribute)?.as_str()
    }

    pub fn is_active(&self) -> bool {
        self.get_value(Attribute::Active) != Some(&Value::Bool(false))
    }

    pub fn deactivate(&mut self) {
        self.values.insert(Attribute::Active, false.into());
    }

    /// Returns `employeeNumber`, if it can be a user's number.
    pub fn get_number(&self) -> Option<&str> {
        self.get_text(Attribute::EmployeeNumber).filter(|number| normalize_number(number).is_ok())
    }

    /// A site that `previous` had, and this lacks, is removed.
    pub fn build_entry(&self, previous: &Self) -> PersonEntry {
        let parts = [Attribute::GivenName, Attribute::FamilyName].map(|part| self.get_text(part));
        let joined_parts = Vec::from_iter(parts.into_iter().flatten()).join(" ");
        let name = (self.get_text(Attribute::DisplayName))
            .or(Some(&*joined_parts).filter(|name| !name.is_empty()))
            .or(self.get_text(Attribute::FormattedName))
            .or(self.get_text(Attribute::UserName));
        let site =
            self.get_text(Attribute::Site).or(previous.get_text(Attribute::Site).and(Some("")));
        PersonEntry {
            row: None,
            has_partial_name: false,
            name: name.unwrap_or_default().into(),
            number: self.get_number().map(String::from),
            site: site.map(String::from),
            badge: self.badge.clone(),
        }
    }

    pub fn build_document(&self, id: &str, meta: Value, projection: &Projection) -> Value {
        let (mut document, mut schemas) = (json!({ "id": id }), vec![CORE_SCHEMA]);
        for (attribute, value) in &self.values {
            if !projection.includes(|path| attribute.is_within(path)) {
                continue;
            }
            let (parent, name) = attribute.get_location();
            schemas.extend(parent.filter(|parent| *parent != NAME && !schemas.contains(parent)));
            match parent {
                Some(parent) => document[parent][name] = value.clone(),
                None => document[name] = value.clone(),
            }
        }
        if projection.includes(|path| remove_core_schema(path).eq_ignore_ascii_case("meta")) {
            document["meta"] = meta;
        }
        document["schemas"] = schemas.into();
        document
    }
}

/// Returns null for an empty text. The error omits the value, which may be a badge.
pub(super) fn parse_value(attribute: Attribute, value: &Value) -> Result<Value, InvalidRequest> {
    let text = match value {
        Value::Null => return Ok(Value::Null),
        Value::String(text) => Some(text.trim().to_owned()),
        Value::Number(_) | Value::Bool(_) => Some(value.to_string()),
        Value::Array(_) | Value::Object(_) => None,
    };
    let parsed = match attribute {
        // Some providers send "False".
        Attribute::Active => {
            text.and_then(|text| text.to_lowercase().parse().ok()).map(Value::Bool)
        }
        _ => text
            .filter(|text| !value.is_boolean() && text.chars().count() <= MAX_VALUE_LENGTH)
            .map(|text| if text.is_empty() { Value::Null } else { text.into() }),
    };
    parsed.ok_or_else(|| {
        let expected = match attribute {
            Attribute::Active => "true or false".into(),
            _ => format!("a string of at most {MAX_VALUE_LENGTH} characters"),
        };
        InvalidRequest::new(
            "invalidValue",
            format!("{} must be {expected}", attribute.get_location().1),
        )
    })
}
