//! Conditional formats that strike text through. A workbook stores no result for them.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use calamine::{DataRef, Dimensions};
use quick_xml::events::Event;

use crate::ParseRosterError;
use crate::cell_range::parse_range;
use crate::sheet_layout::{Archive, get_attribute, is_enabled, visit_events};
use crate::table::{CellDefect, Row, check_limit};

/// Counts each pair of a rule and one of its ranges.
const MAX_RULE_COUNT: usize = 200_000;
const MAX_EVALUATION_COUNT: usize = 20_000_000;
/// In bytes. A literal in a formula has at most 255 characters.
const MAX_LITERAL_SIZE: usize = 1024;

/// The row and column indices of a cell.
type Position = (u32, u32);

/// Compares a cell with a text, as `$C2="Syg"` and `$C2<>""` do.
#[derive(Clone, Copy)]
struct Comparison {
    /// The cell that is compared for the top left cell of the rule's ranges.
    operand: Position,
    /// Whether its row, and its column, are the same for all cells.
    is_absolute: (bool, bool),
    text_hash: u64,
    expects_equal: bool,
}

impl Comparison {
    fn parse(formula: &str) -> Option<Self> {
        let (left, text) = formula.trim().strip_suffix('"')?.split_once('"')?;
        let left = left.trim_end();
        let cell = left.strip_suffix('=').or(left.strip_suffix("<>"))?.trim_end();
        let Dimensions { start, end } = parse_range(cell)?;
        (start == end && !text.contains('"') && text.len() <= MAX_LITERAL_SIZE).then(|| Self {
            operand: start,
            is_absolute: (cell.rfind('$') > Some(0), cell.starts_with('$')),
            text_hash: hash_text(text),
            expects_equal: left.ends_with('='),
        })
    }
}

struct Rule {
    range: Dimensions,
    /// The top left cell of all of the rule's ranges.
    origin: Position,
    /// `None` for a condition that is not evaluated.
    comparison: Option<Comparison>,
}

/// The strikethrough rules of one sheet.
#[derive(Default)]
pub struct StrikethroughRules {
    rules: Vec<Rule>,
    /// For each non-empty cell; `None` if its value is unknown.
    text_hashes: HashMap<Position, Option<u64>>,
}

impl StrikethroughRules {
    /// `struck_formats` holds the indices of the differential formats that strike text through.
    pub fn read(
        archive: &mut Archive,
        path: &str,
        struck_formats: &BTreeSet<usize>,
    ) -> Result<Self, ParseRosterError> {
        let (mut rules, mut comparisons) = (Vec::new(), Vec::new());
        let (mut ranges, mut text, mut formula) = <(String, String, String)>::default();
        let (mut is_struck, mut is_expression) = (false, false);
        visit_events(archive, path, |event| match event {
            Event::Start(element) => {
                text.clear();
                match element.local_name().as_ref() {
                    "conditionalFormatting" => {
                        ranges = get_attribute(element, "sqref").unwrap_or_default();
                    }
                    "cfRule" => {
                        let format = get_attribute(element, "dxfId").and_then(|id| id.parse().ok());
                        is_struck = format.is_some_and(|id| struck_formats.contains(&id));
                        is_expression =
                            get_attribute(element, "type").as_deref() == Some("expression");
                        formula.clear();
                    }
                    // A rule in `extLst` holds its own format, and its ranges follow it.
                    "strike" => is_struck |= is_enabled(element),
                    _ => {}
                }
            }
            Event::Text(part) => text += part,
            Event::GeneralRef(name) => text.extend(["&", name, ";"]),
            Event::End(element) => match element.local_name().as_ref() {
                "formula" | "f" => formula = std::mem::take(&mut text),
                "sqref" => ranges = std::mem::take(&mut text),
                "cfRule" if is_struck && comparisons.len() <= MAX_RULE_COUNT => {
                    let formula = quick_xml::escape::unescape(&formula).unwrap_or_default();
                    comparisons.push(Comparison::parse(&formula).filter(|_| is_expression));
                }
                "conditionalFormatting" => {
                    append_rules(&mut rules, &std::mem::take(&mut ranges), &comparisons);
                    comparisons.clear();
                }
                _ => {}
            },
            _ => {}
        })?;
        check_limit(rules.len(), MAX_RULE_COUNT, "ranges with a conditional strikethrough")?;
        Ok(Self { rules, ..Self::default() })
    }

    pub fn record_value(&mut self, position: Position, value: &DataRef, is_calculated: bool) {
        let text_hash = match value {
            _ if self.rules.is_empty() => return,
            _ if !is_calculated => None,
            DataRef::Empty => return,
            DataRef::SharedString(text) => Some(hash_text(text)),
            DataRef::String(text) => Some(hash_text(text)),
            DataRef::Error(_) => None,
            // A number equals no text.
            _ => Some(0),
        };
        self.text_hashes.insert(position, text_hash);
    }

    /// Sets the defect of each cell that a rule strikes through, or may. `rows` must be sorted.
    pub fn mark_cells(self, rows: &mut [Row]) -> Result<(), ParseRosterError> {
        let mut evaluation_count = 0;
        for rule in &self.rules {
            let [start, end] = [rule.range.start.0, rule.range.end.0 + 1]
                .map(|row_index| rows.partition_point(|row| row.number <= row_index as usize));
            for row in &mut rows[start..end] {
                evaluation_count += row.cells.len();
                check_limit(
                    evaluation_count,
                    MAX_EVALUATION_COUNT,
                    "conditionally formatted cells",
                )?;
                for cell in &mut row.cells {
                    let position = (row.number as u32 - 1, cell.column as u32);
                    if rule.range.contains(position.0, position.1) {
                        cell.defect = match self.evaluate_rule(rule, position) {
                            Some(true) => Some(CellDefect::Strikethrough),
                            Some(false) => cell.defect,
                            None => Some(CellDefect::ConditionalStrikethrough),
                        };
                    }
                }
            }
        }
        Ok(())
    }

    fn evaluate_rule(&self, rule: &Rule, position: Position) -> Option<bool> {
        let Comparison { operand, is_absolute, text_hash, expects_equal } = rule.comparison?;
        let row = operand.0 + if is_absolute.0 { 0 } else { position.0 - rule.origin.0 };
        let column = operand.1 + if is_absolute.1 { 0 } else { position.1 - rule.origin.1 };
        let actual_hash = *self.text_hashes.get(&(row, column)).unwrap_or(&Some(hash_text("")));
        Some((actual_hash? == text_hash) == expects_equal)
    }
}

/// Stops just past the limit.
fn append_rules(rules: &mut Vec<Rule>, ranges: &str, comparisons: &[Option<Comparison>]) {
    let ranges = ranges.split_whitespace().filter_map(parse_range).take(MAX_RULE_COUNT + 1);
    let ranges = Vec::from_iter(ranges);
    let Some(origin) = ranges.first().map(|range| range.start) else { return };
    // Otherwise the origin of a relative reference is ambiguous.
    let is_first_row = ranges.iter().all(|range| range.start.0 >= origin.0);
    let is_first_column = ranges.iter().all(|range| range.start.1 >= origin.1);
    for comparison in comparisons {
        let comparison = comparison.filter(|Comparison { is_absolute, .. }| {
            (is_absolute.0 || is_first_row) && (is_absolute.1 || is_first_column)
        });
        let ranges = ranges.iter().take(MAX_RULE_COUNT + 1 - rules.len());
        rules.extend(ranges.map(|&range| Rule { range, origin, comparison }));
    }
}

/// Ignores letter case, as a spreadsheet's `=` does.
fn hash_text(text: &str) -> u64 {
    let folded_text = (text.len() <= MAX_LITERAL_SIZE).then(|| text.to_lowercase());
    BuildHasherDefault::<DefaultHasher>::default().hash_one(folded_text)
}
