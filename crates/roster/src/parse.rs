//! Turns a file into entries, without reference to a snapshot.

use std::collections::HashSet;

use quayvox_routing::{EntityKind, fold_name, qualify_name};
use serde::{Deserialize, Serialize};

use crate::columns::{Column, Header, MAX_HEADER_ROW_COUNT};
use crate::number_format::remove_number_format;
use crate::table::{Cell, CellDefect, Row, Table, check_limit, decode_text, read_csv};
use crate::workbook::read_workbook;
use crate::{MAX_FILE_SIZE, Membership};

const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";
const COMPOUND_FILE_SIGNATURE: &[u8] = b"\xd0\xcf\x11\xe0";
/// The last one wins a tie, as in a file of one column, whose names may hold commas.
const DELIMITERS: [u8; 4] = *b"|,\t;";

#[derive(Debug, thiserror::Error)]
pub enum ParseRosterError {
    #[error("a roster must have at most {limit} {unit}; split it")]
    TooLarge { limit: usize, unit: &'static str },
    #[error("the file is not a readable XLSX workbook ({0}); save it again as XLSX or CSV")]
    Workbook(#[from] calamine::XlsxError),
    #[error("the file is not readable as CSV: {0}")]
    Csv(#[from] csv::Error),
    #[error(
        "no header row was found; a roster is a CSV or XLSX file with columns such as Name (Navn) and Channel (Kanal)"
    )]
    NoHeader,
    #[error("the file is {0} workbook; save it as XLSX or CSV")]
    UnsupportedFormat(&'static str),
    #[error(
        "row {row}: the header has no channel column; name a visible one Channel (Kanal) or Listen (Lytter). Ignored columns: {ignored:?}"
    )]
    NoChannelColumn { row: usize, ignored: Vec<String> },
    #[error("row {0}: a quotation mark (\") is not closed before the next row; close or remove it")]
    UnclosedQuote(usize),
    #[error("row {row}: cell {column}{row} ({text:?}) {defect}")]
    UnreadableCell { row: usize, column: String, text: String, defect: CellDefect },
    #[error("row {row}: the header has more than one {column} column; rename or remove one")]
    RepeatedColumn { row: usize, column: &'static str },
    #[error(
        "row {row}: {text:?} is in a column with no header; add a header, or quote a name that holds the separator"
    )]
    MissingHeader { row: usize, text: String },
    #[error(
        "row {0} is a second header, with other columns than the first; use one table per sheet"
    )]
    SecondHeader(usize),
    #[error("the workbook has rosters on the sheets {0:?}; set sheet to one of them")]
    AmbiguousSheet(Vec<String>),
}

/// A parsed file. Scheduled rosters are stored in this form, so a new field needs a default.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub(crate) entries: Vec<Entry>,
    /// A file with no column of a kind leaves the memberships of that kind unchanged.
    pub sets_talk_channels: bool,
    pub sets_listen_channels: bool,
    pub(crate) ignored_columns: Vec<String>,
    #[serde(default)]
    pub(crate) hidden_columns: Vec<String>,
    #[serde(default)]
    pub(crate) hidden_row_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub row: usize,
    /// May be empty if there is a `number`.
    pub name: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub number: Option<String>,
    pub site: Option<String>,
    pub memberships: Vec<Membership>,
}

impl Entry {
    pub fn describe_user(&self) -> String {
        match &self.number {
            Some(number) if self.name.is_empty() => number.clone(),
            Some(number) => qualify_name(&self.name, number),
            None => self.name.clone(),
        }
    }
}

impl Roster {
    /// `sheet` selects a worksheet, and is needed only if several hold a roster.
    pub fn parse(bytes: &[u8], sheet: Option<&str>) -> Result<Self, ParseRosterError> {
        check_limit(bytes.len(), MAX_FILE_SIZE, "bytes")?;
        let table = if bytes.starts_with(ZIP_SIGNATURE) {
            select_sheet(bytes, sheet)?
        } else if bytes.starts_with(COMPOUND_FILE_SIGNATURE) {
            let format = "an Excel 97-2003 (XLS) or a password-protected";
            return Err(ParseRosterError::UnsupportedFormat(format));
        } else {
            split_text(&decode_text(bytes))?
        };
        let Table { rows, hidden_rows, hidden_cells, unclosed_quote_row } = table;
        if let Some(row) = unclosed_quote_row {
            return Err(ParseRosterError::UnclosedQuote(row));
        }
        let header = Header::find(&rows).ok_or(ParseRosterError::NoHeader)?;
        if header.follows_table(&rows) {
            return Err(ParseRosterError::SecondHeader(rows[header.row_index].number));
        }
        let mut rows = rows.into_iter().skip(header.row_index);
        let header_row = rows.next().ok_or(ParseRosterError::NoHeader)?;
        for (kind, column) in
            [(Column::Name, "name"), (Column::Number, "number"), (Column::Site, "site")]
        {
            if header.count_columns(kind) > 1 {
                return Err(ParseRosterError::RepeatedColumn { row: header_row.number, column });
            }
        }
        let ignored_cells = header_row
            .cells
            .iter()
            .filter(|cell| header.columns.get(&cell.column) == Some(&Column::Ignored));
        let ignored_columns: Vec<_> = ignored_cells.map(|cell| cell.text.clone()).collect();
        let [sets_talk_channels, sets_listen_channels] = [false, true]
            .map(|listen_only| header.count_columns(Column::Channel { listen_only }) > 0);
        let sets_only_sites = header.count_columns(Column::Site) > 0 && ignored_columns.is_empty();
        if !(sets_talk_channels || sets_listen_channels || sets_only_sites) {
            let (row, ignored) = (header_row.number, ignored_columns);
            return Err(ParseRosterError::NoChannelColumn { row, ignored });
        }
        // A printed list repeats its header on each page.
        let data_rows = rows.filter(|row| row.cells != header_row.cells);
        let header_texts = header_row.cells.iter().map(|cell| &*cell.text).collect();
        let entries = data_rows.map(|mut row| {
            if row.cells[0].text.starts_with('\'') && needs_header_escape(&row, &header_texts) {
                row.cells[0].text.remove(0);
            } else if is_header_row(&row, &header_texts) {
                return Err(ParseRosterError::SecondHeader(row.number));
            }
            parse_entry(row, &header)
        });
        let entries: Vec<_> = entries.collect::<Result<_, _>>()?;
        let hidden_headers = hidden_cells.into_iter().filter(|(row, _)| *row == header_row.number);
        Ok(Self {
            hidden_row_count: entries
                .iter()
                .filter(|entry| hidden_rows.contains(&entry.row))
                .count(),
            hidden_columns: hidden_headers.map(|(_, text)| text).collect(),
            entries,
            sets_talk_channels,
            sets_listen_channels,
            ignored_columns,
        })
    }

    pub fn get_hidden_row_count(&self) -> usize {
        self.hidden_row_count
    }

    pub(crate) fn select_rows(&self, rows: &HashSet<usize>) -> Self {
        let entries = self.entries.iter().filter(|entry| rows.contains(&entry.row));
        let (ignored_columns, hidden_columns) = Default::default();
        Self { entries: entries.cloned().collect(), ignored_columns, hidden_columns, ..*self }
    }

    /// Returns each user's name with the row's number, and each channel's name.
    pub fn iter_names(&self) -> impl Iterator<Item = (EntityKind, &str, Option<&str>)> {
        self.entries.iter().flat_map(|Entry { name, number, memberships, .. }| {
            let channels = memberships.iter().map(|membership| &*membership.channel);
            std::iter::once((EntityKind::User, &**name, number.as_deref()))
                .chain(channels.map(|name| (EntityKind::Channel, name, None)))
        })
    }

    /// Calls `update_name` on each item of [`Self::iter_names`]. Removes the rows for which it
    /// fails, and returns one line for each.
    pub fn update_names(
        &mut self,
        mut update_name: impl FnMut(EntityKind, &mut String, &mut Option<String>) -> Result<(), String>,
    ) -> Vec<String> {
        let mut removed_rows = Vec::new();
        self.entries.retain_mut(|Entry { row, name, number, memberships, .. }| {
            let mut channels = memberships.iter_mut().map(|membership| &mut membership.channel);
            let result = update_name(EntityKind::User, name, number).and_then(|()| {
                channels.try_for_each(|name| update_name(EntityKind::Channel, name, &mut None))
            });
            let name = number.as_ref().filter(|_| name.is_empty()).unwrap_or(name);
            result
                .map_err(|cause| removed_rows.push(format!("row {row} ({name}): {cause}")))
                .is_ok()
        });
        removed_rows
    }

    /// Returns one line for each row.
    pub fn describe_rows(&self) -> Vec<String> {
        let describe_entry = |entry @ Entry { site, memberships, .. }: &Entry| {
            let name = entry.describe_user();
            let site = site.as_ref().map(|site| format!(" ({site})")).unwrap_or_default();
            let channels = memberships.iter().map(Membership::to_string);
            let channels = channels.reduce(|text, channel| text + ", " + &channel);
            format!("{name}{site}: {}", channels.as_deref().unwrap_or("no channel listed"))
        };
        self.entries.iter().map(describe_entry).collect()
    }
}

fn select_sheet(bytes: &[u8], sheet: Option<&str>) -> Result<Table, ParseRosterError> {
    let mut tables = read_workbook(bytes)?;
    tables.retain(|(_, table)| Header::find(&table.rows).is_some());
    let names: Vec<_> = tables.iter().map(|(name, _)| name.clone()).collect();
    tables.retain(|(name, _)| sheet.is_none_or(|sheet| fold_name(sheet) == fold_name(name)));
    match <[_; 1]>::try_from(tables) {
        Ok([(_, table)]) => Ok(table),
        Err(_) if names.is_empty() => Err(ParseRosterError::NoHeader),
        Err(_) => Err(ParseRosterError::AmbiguousSheet(names)),
    }
}

/// Uses the delimiter that reveals the most known columns.
fn split_text(text: &str) -> Result<Table, ParseRosterError> {
    let mut scores = Vec::new();
    for delimiter in DELIMITERS {
        let header = Header::find(&read_csv(text, delimiter, MAX_HEADER_ROW_COUNT)?.rows);
        scores.extend(header.map(|header| (delimiter, header.count_known_columns())));
    }
    let (delimiter, _) =
        scores.into_iter().max_by_key(|(_, score)| *score).ok_or(ParseRosterError::NoHeader)?;
    read_csv(text, delimiter, usize::MAX)
}

/// Returns whether two cells of `row`, one of them the name's or number's, are among `header_texts`,
/// or whether it is a header with a channel column and no digit.
/// [`Column::from_header`] alone would also match the user `User 1` in the channel `Channel 2`.
fn is_header_row(row: &Row, header_texts: &HashSet<&str>) -> bool {
    if !row.cells.iter().any(|cell| cell.text.contains(char::is_numeric))
        && row
            .cells
            .iter()
            .any(|cell| matches!(Column::from_header(&cell.text), Column::Channel { .. }))
        && Header::is_complete(row)
    {
        return true;
    }
    let mut cells = row.cells.iter().filter(|cell| header_texts.contains(&*cell.text));
    cells.clone().count() > 1
        && cells.any(|cell| {
            matches!(
                Column::from_header(&cell.text),
                Column::Name | Column::FamilyName | Column::Number
            )
        })
}

/// Returns whether the first cell of a user's `row` takes a leading apostrophe, because the row would
/// be taken for a header, as that of the user `Name` in the channel `Channel` would.
pub(crate) fn needs_header_escape(row: &Row, header_texts: &HashSet<&str>) -> bool {
    let mut cells = row.cells.clone();
    cells[0].text = cells[0].text.trim_start_matches('\'').into();
    is_header_row(&Row { number: row.number, cells }, header_texts)
}

fn parse_entry(
    Row { number: row, cells }: Row,
    header: &Header,
) -> Result<Entry, ParseRosterError> {
    let is_channel =
        |cell: &&Cell| matches!(header.columns.get(&cell.column), Some(Column::Channel { .. }));
    let memberships = Vec::with_capacity(cells.iter().filter(is_channel).count());
    let mut entry = Entry { row, memberships, ..Entry::default() };
    // The kind of the column that has already used the value of the current merged range.
    let mut used_as = None;
    let mut previous_text = String::new();
    for Cell { column, text, mut defect, is_continuation } in cells {
        used_as = used_as.filter(|_| is_continuation && text == previous_text);
        previous_text.clone_from(&text);
        let kind = match header.columns.get(&column) {
            None if !is_continuation => return Err(ParseRosterError::MissingHeader { row, text }),
            None | Some(Column::Ignored) => continue,
            Some(kind) => *kind,
        };
        match used_as.replace(kind) {
            Some(previous_kind) if previous_kind == kind => continue,
            Some(_) => defect = Some(CellDefect::MergedAcrossKinds),
            None => {}
        }
        // A number's stored value identifies the employee, however it is shown.
        if kind == Column::Number && text.bytes().all(|byte| byte.is_ascii_digit()) {
            defect.take_if(|defect| *defect == CellDefect::AmbiguousFormat);
        }
        if let Some(defect) = defect {
            let column = rust_xlsxwriter::utility::column_number_to_name(column.min(16_383) as u16);
            return Err(ParseRosterError::UnreadableCell { row, column, text, defect });
        }
        match kind {
            Column::Name => entry.name = text,
            Column::GivenName => entry.name = format!("{text} {}", entry.name).trim().into(),
            Column::FamilyName => entry.name = format!("{} {text}", entry.name).trim().into(),
            // A placeholder, such as "-" or "n/a".
            Column::Number if !text.contains(char::is_numeric) => {}
            Column::Number => entry.number = Some(remove_number_format(&text)),
            Column::Site => entry.site = Some(text),
            Column::Channel { listen_only } => {
                entry.memberships.push(Membership { channel: text, listen_only })
            }
            Column::Ignored => {}
        }
    }
    Ok(entry)
}
