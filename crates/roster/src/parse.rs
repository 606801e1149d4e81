//! Turns a file into entries, without reference to a snapshot.

use std::collections::HashSet;

use quayvox_routing::fold_name;
use serde::{Deserialize, Serialize};

use crate::columns::{Column, Header, MAX_HEADER_ROW_COUNT};
use crate::table::{Row, check_limit, decode_text, read_csv, read_workbook};
use crate::{MAX_FILE_SIZE, Membership};

const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";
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
    #[error("row {row}: the header has more than one {column} column; rename or remove one")]
    RepeatedColumn { row: usize, column: &'static str },
    #[error(
        "row {row}: {text:?} is in a column with no header; add a header, or quote a name that holds the separator"
    )]
    MissingHeader { row: usize, text: String },
    #[error("the workbook has rosters on the sheets {0:?}; set sheet to one of them")]
    AmbiguousSheet(Vec<String>),
}

/// A parsed file. Scheduled rosters are stored in this form, so a new field needs a default.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub(crate) entries: Vec<Entry>,
    /// A file with no column of a kind leaves the memberships of that kind unchanged.
    pub(crate) sets_talk_channels: bool,
    pub(crate) sets_listen_channels: bool,
    pub(crate) ignored_columns: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub row: usize,
    pub name: String,
    pub site: Option<String>,
    pub memberships: Vec<Membership>,
}

impl Roster {
    /// `sheet` selects a worksheet, and is needed only if several hold a roster.
    pub fn parse(bytes: &[u8], sheet: Option<&str>) -> Result<Self, ParseRosterError> {
        check_limit(bytes.len(), MAX_FILE_SIZE, "bytes")?;
        let rows = if bytes.starts_with(ZIP_SIGNATURE) {
            select_sheet(bytes, sheet)?
        } else {
            split_text(&decode_text(bytes))?
        };
        let header = Header::find(&rows).ok_or(ParseRosterError::NoHeader)?;
        let header_row = &rows[header.row_index];
        for (kind, column) in [(Column::Name, "name"), (Column::Site, "site")] {
            if header.count_columns(kind) > 1 {
                return Err(ParseRosterError::RepeatedColumn { row: header_row.number, column });
            }
        }
        // A printed list repeats its header on each page.
        let data_rows = rows[header.row_index..].iter().filter(|row| row.cells != header_row.cells);
        let ignored_cells =
            header_row.cells.iter().filter(|(index, _)| header.columns[index] == Column::Ignored);
        Ok(Self {
            entries: data_rows.map(|row| parse_entry(row, &header)).collect::<Result<_, _>>()?,
            sets_talk_channels: header.count_columns(Column::Channel { listen_only: false }) > 0,
            sets_listen_channels: header.count_columns(Column::Channel { listen_only: true }) > 0,
            ignored_columns: ignored_cells.map(|(_, text)| text.clone()).collect(),
        })
    }

    pub(crate) fn select_rows(&self, rows: &HashSet<usize>) -> Self {
        let entries = self.entries.iter().filter(|entry| rows.contains(&entry.row));
        Self { entries: entries.cloned().collect(), ignored_columns: Vec::new(), ..*self }
    }
}

fn select_sheet(bytes: &[u8], sheet: Option<&str>) -> Result<Vec<Row>, ParseRosterError> {
    let mut tables = read_workbook(bytes)?;
    tables.retain(|(_, rows)| Header::find(rows).is_some());
    let names: Vec<_> = tables.iter().map(|(name, _)| name.clone()).collect();
    tables.retain(|(name, _)| sheet.is_none_or(|sheet| fold_name(sheet) == fold_name(name)));
    match <[_; 1]>::try_from(tables) {
        Ok([(_, rows)]) => Ok(rows),
        Err(_) if names.is_empty() => Err(ParseRosterError::NoHeader),
        Err(_) => Err(ParseRosterError::AmbiguousSheet(names)),
    }
}

/// Uses the delimiter that reveals the most known columns.
fn split_text(text: &str) -> Result<Vec<Row>, ParseRosterError> {
    let scores = DELIMITERS.into_iter().filter_map(|delimiter| {
        let header = Header::find(&read_csv(text, delimiter, MAX_HEADER_ROW_COUNT).ok()?)?;
        Some((delimiter, header.count_known_columns()))
    });
    let (delimiter, _) =
        scores.max_by_key(|(_, score)| *score).ok_or(ParseRosterError::NoHeader)?;
    read_csv(text, delimiter, usize::MAX)
}

fn parse_entry(row: &Row, header: &Header) -> Result<Entry, ParseRosterError> {
    let mut entry = Entry { row: row.number, ..Entry::default() };
    for (index, text) in row.cells.iter().cloned() {
        match header.columns.get(&index) {
            Some(Column::Name) => entry.name = text,
            Some(Column::Site) => entry.site = Some(text),
            Some(&Column::Channel { listen_only }) => {
                entry.memberships.push(Membership { channel: text, listen_only })
            }
            Some(Column::Ignored) => {}
            None => return Err(ParseRosterError::MissingHeader { row: row.number, text }),
        }
    }
    Ok(entry)
}
