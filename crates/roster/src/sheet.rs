//! Reads the table of a roster or a staff list: its header, and one record for each row.

use std::collections::{BTreeSet, HashSet};

use quayvox_routing::fold_name;

use crate::columns::{Column, Header, Layout, MAX_HEADER_ROW_COUNT};
use crate::number_format::remove_number_format;
use crate::parse::Entry;
use crate::table::{Cell, CellDefect, Row, Table, check_limit, decode_text, read_csv};
use crate::workbook::read_workbook;
use crate::{MAX_FILE_SIZE, Membership};

/// A spreadsheet rounds a number with more digits.
const MAX_EXACT_DIGIT_COUNT: usize = 15;
const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";
const COMPOUND_FILE_SIGNATURE: &[u8] = b"\xd0\xcf\x11\xe0";
/// The last one wins a tie, as in a file of one column, whose names may hold commas.
const DELIMITERS: [u8; 4] = *b"|,\t;";

#[derive(Debug, thiserror::Error)]
pub enum ParseRosterError {
    #[error("the file must have at most {limit} {unit}; split it")]
    TooLarge { limit: usize, unit: &'static str },
    #[error("the file is not a readable XLSX workbook ({0}); save it again as XLSX or CSV")]
    Workbook(#[from] calamine::XlsxError),
    #[error("the file is not readable as CSV: {0}")]
    Csv(#[from] csv::Error),
    #[error(
        "no header row was found; a roster is a CSV or XLSX file with columns such as Name (Navn) and Channel (Kanal)"
    )]
    NoHeader,
    #[error(
        "no header row was found; a staff list is a CSV or XLSX file with columns such as Employee ID (Medarbejdernr.), Name (Navn), Terminal, Badge and Status"
    )]
    NoStaffHeader,
    #[error(
        "no header row was found; a list of places is a CSV or XLSX file with the columns BSSID, Name and Site"
    )]
    NoPlacesHeader,
    #[error(
        "row {row}: the header has no employee number column; name a visible one Employee ID (Medarbejdernr.). Ignored columns: {ignored:?}"
    )]
    NoNumberColumn { row: usize, ignored: Vec<String> },
    #[error(
        "row {0} has fewer cells than the header and no line break, so the file is truncated; export it again"
    )]
    Truncated(usize),
    #[error("the file is {0} workbook; save it as XLSX or CSV")]
    UnsupportedFormat(&'static str),
    #[error(
        "row {row}: the header has no channel column; name a visible one Channel (Kanal) or Listen (Lytter). Ignored columns: {ignored:?}. To load people and badges, use `ctl user sync`"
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
    #[error("the workbook has matching tables on the sheets {0:?}; set sheet to one of them")]
    AmbiguousSheet(Vec<String>),
}

impl Layout {
    fn report_missing_header(self) -> ParseRosterError {
        match self {
            Self::Roster => ParseRosterError::NoHeader,
            Self::StaffList => ParseRosterError::NoStaffHeader,
            Self::Places => ParseRosterError::NoPlacesHeader,
        }
    }
}

pub struct Sheet {
    header: Header,
    header_row: Row,
    /// Those below the header.
    rows: Vec<Row>,
    hidden_rows: BTreeSet<usize>,
    hidden_columns: Vec<String>,
    pub ignored_columns: Vec<String>,
    /// The number of the last row, if it has no line break and fewer fields than the header.
    pub truncated_row: Option<usize>,
}

/// The parts of a file that its author may not expect to be ignored, or to be read.
#[derive(Clone, Debug, Default)]
pub struct Omissions {
    pub ignored_columns: Vec<String>,
    pub hidden_columns: Vec<String>,
    pub hidden_row_count: usize,
}

#[derive(Default)]
pub struct Record {
    pub entry: Entry,
    pub badge: Option<String>,
    pub status: Option<String>,
    pub bssid: Option<String>,
    /// The name has two columns, and one of them is empty.
    pub has_partial_name: bool,
}

impl Sheet {
    /// `name` selects a worksheet, and is needed only if several have a header of `layout`.
    pub fn read_file(
        bytes: &[u8],
        name: Option<&str>,
        layout: Layout,
    ) -> Result<Self, ParseRosterError> {
        check_limit(bytes.len(), MAX_FILE_SIZE, "bytes")?;
        let table = if bytes.starts_with(ZIP_SIGNATURE) {
            select_sheet(bytes, name, layout)?
        } else if bytes.starts_with(COMPOUND_FILE_SIGNATURE) {
            let format = "an Excel 97-2003 (XLS) or a password-protected";
            return Err(ParseRosterError::UnsupportedFormat(format));
        } else {
            split_text(&decode_text(bytes), layout)?
        };
        let Table { mut rows, hidden_rows, hidden_cells, unclosed_quote_row, unterminated_row } =
            table;
        if let Some(row) = unclosed_quote_row {
            return Err(ParseRosterError::UnclosedQuote(row));
        }
        let header = Header::find(&rows, layout).ok_or(layout.report_missing_header())?;
        if header.follows_table(&rows) {
            return Err(ParseRosterError::SecondHeader(rows[header.row_index].number));
        }
        let header_row = rows.drain(..=header.row_index).next_back().expect("the range has a row");
        for (kind, column) in [
            (Column::Name, "name"),
            (Column::Number, "number"),
            (Column::Site, "site"),
            (Column::Badge, "badge"),
            (Column::Status, "status"),
            (Column::Bssid, "BSSID"),
        ] {
            if header.count_columns(kind) > 1 {
                return Err(ParseRosterError::RepeatedColumn { row: header_row.number, column });
            }
        }
        let ignored_cells = header_row
            .cells
            .iter()
            .filter(|cell| header.columns.get(&cell.column) == Some(&Column::Ignored));
        let hidden_headers = hidden_cells.into_iter().filter(|(row, _)| *row == header_row.number);
        let truncated_row = unterminated_row
            .filter(|(_, field_count)| header.columns.range(field_count..).next().is_some());
        Ok(Self {
            ignored_columns: ignored_cells.map(|cell| cell.text.clone()).collect(),
            hidden_columns: hidden_headers.map(|(_, text)| text).collect(),
            truncated_row: truncated_row.map(|(number, _)| number),
            header,
            header_row,
            rows,
            hidden_rows,
        })
    }

    pub fn has_column(&self, kind: Column) -> bool {
        self.header.count_columns(kind) > 0
    }

    pub fn get_header_row_number(&self) -> usize {
        self.header_row.number
    }

    pub fn parse_records<T>(
        self,
        convert_record: impl Fn(Record) -> T,
    ) -> Result<(Vec<T>, Omissions), ParseRosterError> {
        let Self { header, header_row, rows, ignored_columns, hidden_columns, .. } = self;
        // A printed list repeats its header on each page.
        let data_rows = rows.into_iter().filter(|row| row.cells != header_row.cells);
        let header_texts = header_row.cells.iter().map(|cell| &*cell.text).collect();
        let mut hidden_row_count = 0;
        let records = data_rows.map(|mut row| {
            if row.cells[0].text.starts_with('\'') && needs_header_escape(&row, &header_texts) {
                row.cells[0].text.remove(0);
            } else if is_header_row(&row, &header_texts) {
                return Err(ParseRosterError::SecondHeader(row.number));
            }
            hidden_row_count += usize::from(self.hidden_rows.contains(&row.number));
            parse_record(row, &header).map(&convert_record)
        });
        let records = records.collect::<Result<_, _>>()?;
        Ok((records, Omissions { ignored_columns, hidden_columns, hidden_row_count }))
    }
}

fn select_sheet(
    bytes: &[u8],
    sheet: Option<&str>,
    layout: Layout,
) -> Result<Table, ParseRosterError> {
    let mut tables = read_workbook(bytes)?;
    tables.retain(|(_, table)| Header::find(&table.rows, layout).is_some());
    let names: Vec<_> = tables.iter().map(|(name, _)| name.clone()).collect();
    tables.retain(|(name, _)| sheet.is_none_or(|sheet| fold_name(sheet) == fold_name(name)));
    match <[_; 1]>::try_from(tables) {
        Ok([(_, table)]) => Ok(table),
        Err(_) if names.is_empty() => Err(layout.report_missing_header()),
        Err(_) => Err(ParseRosterError::AmbiguousSheet(names)),
    }
}

/// Uses the delimiter that reveals the most known columns.
fn split_text(text: &str, layout: Layout) -> Result<Table, ParseRosterError> {
    let mut scores = Vec::new();
    for delimiter in DELIMITERS {
        let header = Header::find(&read_csv(text, delimiter, MAX_HEADER_ROW_COUNT)?.rows, layout);
        scores.extend(header.map(|header| (delimiter, header.count_known_columns())));
    }
    let (delimiter, _) =
        scores.into_iter().max_by_key(|(_, score)| *score).ok_or(layout.report_missing_header())?;
    read_csv(text, delimiter, usize::MAX)
}

/// Returns whether two cells of `row`, one of them the name's or number's, are among `header_texts`,
/// or whether it is a header with a channel column and no digit.
/// [`Column::from_header`] alone would also match the user `User 1` in the channel `Channel 2`.
fn is_header_row(row: &Row, header_texts: &HashSet<&str>) -> bool {
    if !row.cells.iter().any(|cell| cell.text.contains(char::is_numeric))
        && row.cells.iter().any(|cell| {
            matches!(Column::from_header(&cell.text, Layout::Roster), Column::Channel { .. })
        })
        && Header::is_complete(row)
    {
        return true;
    }
    let mut cells = row.cells.iter().filter(|cell| header_texts.contains(&*cell.text));
    cells.clone().count() > 1
        && cells.any(|cell| {
            matches!(
                Column::from_header(&cell.text, Layout::Roster),
                Column::Name | Column::FamilyName | Column::Number
            )
        })
}

/// Returns whether the first cell of a user's `row` takes a leading apostrophe, because the row would
/// be taken for a header, as that of the user `Name` in the channel `Channel` would.
pub fn needs_header_escape(row: &Row, header_texts: &HashSet<&str>) -> bool {
    let mut cells = row.cells.clone();
    cells[0].text = cells[0].text.trim_start_matches('\'').into();
    is_header_row(&Row { number: row.number, cells }, header_texts)
}

fn parse_record(
    Row { number: row, cells }: Row,
    header: &Header,
) -> Result<Record, ParseRosterError> {
    let is_channel =
        |cell: &&Cell| matches!(header.columns.get(&cell.column), Some(Column::Channel { .. }));
    let memberships = Vec::with_capacity(cells.iter().filter(is_channel).count());
    let mut entry = Entry { row, memberships, ..Entry::default() };
    let (mut badge, mut status, mut bssid) = (None, None, None);
    // The kind of the column that has already used the value of the current merged range.
    let mut used_as = None;
    let mut has_partial_name = false;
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
        // These columns use a cell's stored value, however it is shown.
        let is_integer = text.bytes().all(|byte| byte.is_ascii_digit());
        let uses_stored_value = match kind {
            Column::Number => is_integer,
            Column::Badge => is_integer && text.len() <= MAX_EXACT_DIGIT_COUNT,
            _ => kind == Column::Status,
        };
        defect.take_if(|defect| uses_stored_value && *defect == CellDefect::AmbiguousFormat);
        if kind == Column::Badge && has_exponent(&text) {
            defect = Some(CellDefect::Exponent);
        }
        if let Some(defect) = defect {
            let column = rust_xlsxwriter::utility::column_number_to_name(column.min(16_383) as u16);
            return Err(ParseRosterError::UnreadableCell { row, column, text, defect });
        }
        has_partial_name ^= matches!(kind, Column::GivenName | Column::FamilyName);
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
            Column::Badge => badge = Some(remove_number_format(&text)),
            Column::Status => status = Some(text),
            Column::Bssid => bssid = Some(text),
            Column::Ignored => {}
        }
    }
    Ok(Record { entry, badge, status, bssid, has_partial_name })
}

/// Recognizes a long number as a spreadsheet saves it, such as `1,23457E+11`. `12E45` is hexadecimal.
fn has_exponent(text: &str) -> bool {
    text.contains(['E', 'e'])
        && text.contains(['+', '.', ','])
        && text.replace(',', ".").parse::<f64>().is_ok()
}
