//! Reads a CSV or XLSX file as rows of non-empty text cells.

use std::io::{self, Cursor, Read};

use calamine::{Data, Reader, SheetType, SheetVisible, Xlsx};
use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};

use crate::{MAX_ROW_COUNT, ParseRosterError};

const MAX_UNCOMPRESSED_SIZE: usize = 128 << 20;
const MAX_CELL_COUNT: usize = 4_000_000;
const MAX_SHEET_COUNT: usize = 100;
/// Longer than any name. A workbook can repeat one long string in every cell, so the rest is cut.
const MAX_CELL_LENGTH: usize = 200;
/// A spreadsheet evaluates a CSV cell that starts with one of these.
const FORMULA_PREFIXES: [char; 4] = ['=', '+', '-', '@'];

pub struct Row {
    /// As a spreadsheet shows it, from 1.
    pub number: usize,
    /// Column indices and trimmed text.
    pub cells: Vec<(usize, String)>,
}

/// Returns whether `text` takes a leading apostrophe in a CSV file.
pub fn needs_formula_escape(text: &str) -> bool {
    text.trim_start_matches('\'').starts_with(FORMULA_PREFIXES)
}

pub fn check_limit(count: usize, limit: usize, unit: &'static str) -> Result<(), ParseRosterError> {
    if count > limit { Err(ParseRosterError::TooLarge { limit, unit }) } else { Ok(()) }
}

#[derive(Default)]
struct TableBuilder {
    rows: Vec<Row>,
    cell_count: usize,
}

impl TableBuilder {
    fn add_cell(
        &mut self,
        number: usize,
        column: usize,
        text: &str,
    ) -> Result<(), ParseRosterError> {
        // Text that is pasted from a web page has no-break spaces.
        let text = text.chars().take(MAX_CELL_LENGTH).collect::<String>().replace('\u{a0}', " ");
        if !text.trim().is_empty() {
            let cell = (column, text.trim().into());
            match self.rows.last_mut().filter(|row| row.number == number) {
                Some(row) => row.cells.push(cell),
                None => self.rows.push(Row { number, cells: vec![cell] }),
            }
        }
        self.cell_count += 1;
        check_limit(self.rows.len(), MAX_ROW_COUNT, "rows")?;
        check_limit(self.cell_count, MAX_CELL_COUNT, "cells")
    }
}

/// Returns the text with `\n` line ends.
pub fn decode_text(bytes: &[u8]) -> String {
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
    detector.feed(bytes, true);
    let (text, ..) = detector.guess(Some(b"dk"), Utf8Detection::Allow).decode(bytes);
    text.replace("\r\n", "\n").replace('\r', "\n")
}

/// Stops after `max_row_count` non-empty rows.
pub fn read_csv(
    text: &str,
    delimiter: u8,
    max_row_count: usize,
) -> Result<Vec<Row>, ParseRosterError> {
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    let (mut table, mut number) = (TableBuilder::default(), 0);
    let mut record = csv::StringRecord::new();
    while table.rows.len() < max_row_count && reader.read_record(&mut record)? {
        // The reader skips empty lines, and reports the position before them.
        let start = record.position().map_or(0, |position| position.byte() as usize);
        number += 1 + text.bytes().skip(start).take_while(|byte| *byte == b'\n').count();
        for (column, cell) in record.iter().enumerate() {
            let unescaped = cell.strip_prefix('\'').filter(|rest| needs_formula_escape(rest));
            table.add_cell(number, column, unescaped.unwrap_or(cell))?;
        }
    }
    Ok(table.rows)
}

/// Returns the name and the rows of each visible worksheet.
pub fn read_workbook(bytes: &[u8]) -> Result<Vec<(String, Vec<Row>)>, ParseRosterError> {
    let size = measure_uncompressed_size(bytes).map_err(calamine::XlsxError::Zip)?;
    check_limit(size, MAX_UNCOMPRESSED_SIZE, "bytes when uncompressed")?;
    let mut workbook = Xlsx::new(Cursor::new(bytes))?;
    let mut sheets = workbook.sheets_metadata().to_vec();
    sheets.retain(|sheet| {
        sheet.typ == SheetType::WorkSheet && sheet.visible == SheetVisible::Visible
    });
    check_limit(sheets.len(), MAX_SHEET_COUNT, "sheets")?;
    let (mut table, mut tables) = (TableBuilder::default(), Vec::new());
    for sheet in sheets {
        // A dense range would allocate every cell between two distant ones.
        let mut cells = workbook.worksheet_cells_reader(&sheet.name)?;
        while let Some(cell) = cells.next_cell()? {
            let (row, column) = cell.get_position();
            let text = match cell.get_value() {
                calamine::DataRef::SharedString(text) => *text,
                value => &Data::from(value.clone()).to_string(),
            };
            table.add_cell(row as usize + 1, column as usize, text)?;
        }
        tables.push((sheet.name, std::mem::take(&mut table.rows)));
    }
    Ok(tables)
}

/// Stops just past the limit. The sizes that an archive declares may be false.
fn measure_uncompressed_size(bytes: &[u8]) -> zip::result::ZipResult<usize> {
    let mut archive = zip::ZipArchive::new(Cursor::new(bytes))?;
    let mut size = 0;
    for index in 0..archive.len() {
        size += io::copy(
            &mut archive.by_index(index)?.take(MAX_UNCOMPRESSED_SIZE as u64 + 1 - size),
            &mut io::sink(),
        )?;
    }
    Ok(size as usize)
}
