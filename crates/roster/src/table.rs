//! Rows of non-empty text cells, and their CSV reader.

use std::collections::BTreeSet;

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use quayvox_routing::normalize_spacing;

use crate::{MAX_ROW_COUNT, ParseRosterError};

/// In bytes after the first that is not ASCII. Detection is far slower than parsing.
const ENCODING_SAMPLE_SIZE: usize = 256 << 10;
const MAX_CELL_COUNT: usize = 4_000_000;
/// In bytes, of all cells together. Shared strings and merged ranges repeat a text at no cost in a file.
const MAX_TEXT_SIZE: usize = 64 << 20;
/// Longer than any name. A workbook can repeat one long string in every cell, so the rest is cut.
pub const MAX_CELL_LENGTH: usize = 200;
/// A spreadsheet evaluates a CSV cell that starts with one of these.
const FORMULA_PREFIXES: [char; 4] = ['=', '+', '-', '@'];

/// Why a cell's text cannot be used as a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CellDefect {
    #[error("is a formula error; correct the formula")]
    FormulaError,
    #[error(
        "is a formula with no stored result; open the file in a spreadsheet program, and save it"
    )]
    Uncalculated,
    #[error("has a date or number format that is not read; enter the name as text")]
    AmbiguousFormat,
    #[error("is a date or a time; format the cell as text, and enter it again")]
    Date,
    #[error("is struck through; clear the cell, or remove the strikethrough")]
    Strikethrough,
    #[error(
        "has a conditional format that may strike it through; remove that rule, or give it a formula such as $C2=\"Syg\""
    )]
    ConditionalStrikethrough,
    #[error("is merged across columns of different kinds; unmerge it, or remove the row")]
    MergedAcrossKinds,
    #[error(
        "is a number that a spreadsheet has rounded; format the column as text, and export it again"
    )]
    Exponent,
}

#[derive(Clone, PartialEq)]
pub struct Cell {
    pub column: usize,
    /// Trimmed.
    pub text: String,
    pub defect: Option<CellDefect>,
    /// The cell is merged with the one in the previous column.
    pub is_continuation: bool,
}

impl Cell {
    pub fn new(column: usize, text: &str, defect: Option<CellDefect>) -> Self {
        Self { column, text: clip_text(text).into(), defect, is_continuation: false }
    }
}

pub struct Row {
    /// As a spreadsheet shows it, from 1.
    pub number: usize,
    pub cells: Vec<Cell>,
}

#[derive(Default)]
pub struct Table {
    pub rows: Vec<Row>,
    /// Row numbers.
    pub hidden_rows: BTreeSet<usize>,
    /// The row number and text of each cell in a hidden column. They are not in `rows`.
    pub hidden_cells: Vec<(usize, String)>,
    /// The first row with a quotation mark that encloses further rows.
    pub unclosed_quote_row: Option<usize>,
    /// The number and the field count of a last row that has no line break.
    pub unterminated_row: Option<(usize, usize)>,
}

impl Table {
    pub fn remove_hidden_columns(&mut self, columns: &BTreeSet<usize>) {
        for Row { number, cells } in &mut self.rows {
            let hidden = cells.extract_if(.., |cell| columns.contains(&cell.column));
            self.hidden_cells.extend(hidden.map(|cell| (*number, cell.text)));
        }
        self.rows.retain(|row| !row.cells.is_empty());
    }
}

/// Trims `text`, and keeps at most `MAX_CELL_LENGTH` characters.
pub fn clip_text(text: &str) -> &str {
    let text = text.trim();
    text.char_indices().nth(MAX_CELL_LENGTH).map_or(text, |(index, _)| &text[..index])
}

/// Recognizes error values as a CSV file holds them, in any language: `#N/A`, `#VÆRDI!`, `Err:502`,
/// and the `###` of a narrow column.
pub fn is_formula_error(text: &str) -> bool {
    if let Some(code) = text.strip_prefix("Err:").or(text.strip_prefix("Fejl:")) {
        return code.parse::<u16>().is_ok();
    }
    text.strip_prefix('#').is_some_and(|name| {
        let is_error_name = name.starts_with(char::is_uppercase)
            && !name.contains(char::is_lowercase)
            && name.contains(['/', '!', '?']);
        is_error_name || name == "NV" || name.starts_with("##")
    })
}

/// Returns whether `text` takes a leading apostrophe in a CSV file, because a spreadsheet would
/// evaluate it, or rewrite it as it does `07` and `1-2`, or because it resembles an error value.
pub fn needs_formula_escape(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    let is_numeric = text.starts_with(char::is_numeric)
        && text.chars().all(|character| character.is_numeric() || ".,-/:eE%".contains(character));
    let is_plain_integer = || text.parse::<u32>().is_ok_and(|number| number.to_string() == text);
    text.starts_with(FORMULA_PREFIXES)
        || is_formula_error(text)
        || (is_numeric && !is_plain_integer())
}

pub fn check_limit(count: usize, limit: usize, unit: &'static str) -> Result<(), ParseRosterError> {
    if count > limit { Err(ParseRosterError::TooLarge { limit, unit }) } else { Ok(()) }
}

#[derive(Default)]
pub struct TableBuilder {
    rows: Vec<Row>,
    cell_count: usize,
    text_size: usize,
}

impl TableBuilder {
    /// Charges `count` cells with `text` to the limits.
    pub fn count_cells(&mut self, count: usize, text: &str) -> Result<(), ParseRosterError> {
        self.cell_count += count;
        self.text_size += count * text.len();
        check_limit(self.cell_count, MAX_CELL_COUNT, "cells")?;
        check_limit(self.text_size, MAX_TEXT_SIZE, "bytes of text")
    }

    /// Ignores an empty cell.
    pub fn add_cell(&mut self, number: usize, cell: Cell) -> Result<(), ParseRosterError> {
        if !normalize_spacing(&cell.text).is_empty() {
            self.count_cells(1, &cell.text)?;
            match self.rows.last_mut().filter(|row| row.number == number) {
                Some(row) => row.cells.push(cell),
                None => self.rows.push(Row { number, cells: vec![cell] }),
            }
        }
        check_limit(self.rows.len(), MAX_ROW_COUNT, "rows")
    }

    pub fn take_rows(&mut self) -> Vec<Row> {
        std::mem::take(&mut self.rows)
    }
}

/// Ends each line with `\n`, the last one too, so that an unclosed quotation mark encloses one.
pub fn decode_text(bytes: &[u8]) -> String {
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
    let ascii_length = bytes.iter().take_while(|byte| byte.is_ascii()).count();
    let sample_length = bytes.len().min(ascii_length + ENCODING_SAMPLE_SIZE);
    detector.feed(&bytes[..sample_length], sample_length == bytes.len());
    let (text, ..) = detector.guess(Some(b"dk"), Utf8Detection::Allow).decode(bytes);
    text.replace("\r\n", "\n").replace('\r', "\n") + "\n"
}

/// Stops after `max_row_count` non-empty rows.
pub fn read_csv(
    text: &str,
    delimiter: u8,
    max_row_count: usize,
) -> Result<Table, ParseRosterError> {
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    let (mut table, mut number, mut unclosed_quote_row) = (TableBuilder::default(), 0, None);
    let (mut record, mut field_count) = (csv::StringRecord::new(), 0);
    while table.rows.len() < max_row_count && reader.read_record(&mut record)? {
        // The reader skips empty lines, and reports the position before them.
        let start = record.position().map_or(0, |position| position.byte() as usize);
        number += 1 + text.bytes().skip(start).take_while(|byte| *byte == b'\n').count();
        let source = text.get(start..reader.position().byte() as usize).unwrap_or_default();
        if encloses_rows(&record, source, delimiter) {
            unclosed_quote_row.get_or_insert(number);
        }
        field_count = record.len();
        for (column, cell) in record.iter().enumerate() {
            let defect = is_formula_error(cell.trim()).then_some(CellDefect::FormulaError);
            table.add_cell(number, Cell::new(column, unescape_field(cell), defect))?;
        }
    }
    // `decode_text` has appended one line break.
    let unterminated_row = (!text.ends_with("\n\n")).then_some((number, field_count));
    Ok(Table { rows: table.rows, unclosed_quote_row, unterminated_row, ..Table::default() })
}

/// Removes the escapes that keep a spreadsheet from rewriting text: `'07` and `="07"`.
pub fn unescape_field(field: &str) -> &str {
    let literal = field.strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"'));
    let unprefixed = field.strip_prefix('\'').filter(|rest| needs_formula_escape(rest));
    literal.filter(|text| !text.contains('"')).or(unprefixed).unwrap_or(field)
}

/// Returns whether a field of several lines is not properly quoted in `source`, the text of
/// `record`, or holds a line that reaches the field's own column, as a row would.
fn encloses_rows(record: &csv::StringRecord, mut source: &str, delimiter: u8) -> bool {
    record.iter().enumerate().filter(|(_, field)| field.contains('\n')).any(|(column, field)| {
        let quoted = format!("\"{}\"", field.replace('"', "\"\""));
        let Some((_, remainder)) = source.split_once(&quoted) else { return true };
        source = remainder;
        let is_row = |line: &str| line.matches(char::from(delimiter)).count() >= column.max(1);
        field.lines().skip(1).any(is_row)
    })
}
