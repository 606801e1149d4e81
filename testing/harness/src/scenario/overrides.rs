//! Applies `--set KEY=VALUE` assignments to a parsed TOML document.

use toml::{Table, Value};

use super::ScenarioError;

pub(super) fn apply_overrides(
    mut document: Value,
    assignments: &[String],
) -> Result<Value, ScenarioError> {
    for assignment in assignments {
        apply_override(&mut document, assignment).map_err(|reason| {
            ScenarioError::InvalidOverride { assignment: assignment.clone(), reason }
        })?;
    }
    Ok(document)
}

fn apply_override(document: &mut Value, assignment: &str) -> Result<(), String> {
    let (key, text) = assignment.split_once('=').ok_or("expected KEY=VALUE")?;
    let target = key.trim().split('.').try_fold(document, select_child)?;
    *target = text.trim().parse().unwrap_or_else(|_| text.trim().into());
    Ok(())
}

/// An array element is selected by its index, or by its `name` key.
fn select_child<'a>(parent: &'a mut Value, segment: &str) -> Result<&'a mut Value, String> {
    match parent {
        Value::Table(table) => Ok(table.entry(segment).or_insert_with(|| Table::new().into())),
        Value::Array(elements) => elements
            .iter_mut()
            .enumerate()
            .find(|(index, element)| {
                segment.parse() == Ok(*index)
                    || element.get("name").and_then(Value::as_str) == Some(segment)
            })
            .map(|(_, element)| element)
            .ok_or_else(|| format!("no element has the index or name `{segment}`")),
        _ => Err(format!("the parent of `{segment}` is not a table or an array")),
    }
}
