//! Reads an XLSX file as its author sees it.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read};

use calamine::{DataRef, Dimensions, Reader, SheetType, SheetVisible, Style, Xlsx, XlsxError};

use crate::ParseRosterError;
use crate::number_format::{format_number, format_text};
use crate::sheet_layout::{
    Archive, SheetLayout, find_struck_strings, has_calculated_results, read_sheet_paths,
};
use crate::table::{
    Cell, CellDefect, MAX_CELL_LENGTH, Table, TableBuilder, check_limit, clip_text,
};

const MAX_UNCOMPRESSED_SIZE: usize = 128 << 20;
const MAX_SHEET_COUNT: usize = 100;

/// Returns the name and the contents of each visible worksheet.
pub fn read_workbook(bytes: &[u8]) -> Result<Vec<(String, Table)>, ParseRosterError> {
    let mut archive = Archive::new(Cursor::new(bytes)).map_err(XlsxError::Zip)?;
    for (path, format) in [("content.xml", "an OpenDocument (ODS)"), ("xl/workbook.bin", "an XLSB")]
    {
        if archive.index_for_name(path).is_some() {
            return Err(ParseRosterError::UnsupportedFormat(format));
        }
    }
    let size = measure_uncompressed_size(&mut archive).map_err(XlsxError::Zip)?;
    check_limit(size, MAX_UNCOMPRESSED_SIZE, "bytes when uncompressed")?;
    let mut workbook = Xlsx::new(Cursor::new(bytes))?;
    let mut sheets = workbook.sheets_metadata().to_vec();
    sheets.retain(|sheet| {
        sheet.typ == SheetType::WorkSheet && sheet.visible == SheetVisible::Visible
    });
    check_limit(sheets.len(), MAX_SHEET_COUNT, "sheets")?;
    let has_results = has_calculated_results(&mut archive)?;
    let struck_strings = find_struck_strings(&mut archive)?;
    let paths = read_sheet_paths(&mut archive)?;
    let (mut builder, mut tables) = (TableBuilder::default(), Vec::new());
    for sheet in sheets {
        let path = paths.get(&sheet.name);
        let path = path.ok_or_else(|| XlsxError::WorksheetNotFound(sheet.name.clone()))?;
        let layout = SheetLayout::read(&mut archive, path, has_results, &struck_strings)?;
        let merged_ranges = workbook.merge_cells_by_sheet_name(&sheet.name)?;
        // A dense range would allocate every cell between two distant ones.
        let mut reader = workbook.worksheet_cells_reader(&sheet.name)?;
        let mut cell_index = 0;
        while let Some((stored, style_index)) = reader.next_cell_with_style_id()? {
            let (row_index, column) = stored.get_position();
            let (text, defect) = match stored.get_value() {
                DataRef::Error(error) => (error.to_string(), Some(CellDefect::FormulaError)),
                _ if layout.uncalculated_cells.contains(&cell_index) => {
                    ("=".into(), Some(CellDefect::Uncalculated))
                }
                DataRef::Int(0) | DataRef::Float(0.0) if layout.hides_zeros => {
                    (String::new(), None)
                }
                value => format_cell(value, reader.styles().get(style_index)),
            };
            let is_struck = layout.struck_cells.contains(&cell_index);
            let defect = is_struck.then_some(CellDefect::Strikethrough).or(defect);
            builder.add_cell(row_index as usize + 1, Cell::new(column as usize, &text, defect))?;
            cell_index += 1;
        }
        fill_merged_ranges(&mut builder, &merged_ranges)?;
        let (rows, hidden_rows) = (builder.take_rows(), layout.hidden_rows);
        let mut table = Table { rows, hidden_rows, ..Table::default() };
        table.remove_hidden_columns(&layout.hidden_columns);
        tables.push((sheet.name, table));
    }
    Ok(tables)
}

fn format_cell(value: &DataRef, style: Option<&Style>) -> (String, Option<CellDefect>) {
    let format = style.and_then(|style| style.number_format.as_ref());
    let format_code = format.map_or("General", |format| &format.format_code);
    let format_code = Some(format_code).filter(|code| code.len() <= MAX_CELL_LENGTH);
    let show_text = |text: &str| match clip_text(text) {
        "" => Ok(String::new()),
        text => format_code.and_then(|code| format_text(text, code)).ok_or_else(|| text.into()),
    };
    let show_number = |number: f64| {
        format_code.and_then(|code| format_number(number, code)).ok_or_else(|| number.to_string())
    };
    let shown = match value {
        DataRef::Empty => Ok(String::new()),
        DataRef::SharedString(text) => show_text(text),
        DataRef::String(text) => show_text(text),
        DataRef::Int(number) => show_number(*number as f64),
        DataRef::Float(number) => show_number(*number),
        other => Err(calamine::Data::from(other.clone()).to_string()),
    };
    let font = style.and_then(|style| style.font.as_ref());
    match shown {
        Ok(text) => {
            (text, font.is_some_and(|font| font.strikethrough).then_some(CellDefect::Strikethrough))
        }
        Err(stored) => (stored, Some(CellDefect::AmbiguousFormat)),
    }
}

/// Gives each cell of a merged range the value that the range shows: that of its first cell.
fn fill_merged_ranges(
    builder: &mut TableBuilder,
    ranges: &[Dimensions],
) -> Result<(), ParseRosterError> {
    if ranges.is_empty() {
        return Ok(());
    }
    let mut cells = BTreeMap::new();
    for row in builder.take_rows() {
        cells.extend(row.cells.into_iter().map(|cell| ((row.number, cell.column), cell)));
    }
    for Dimensions { start, end } in ranges {
        let [start, end] = [start, end].map(|(row, column)| (*row as usize + 1, *column as usize));
        let shown = cells.get(&start).cloned();
        for row_number in start.0..=end.0 {
            builder.count_cells((end.1 + 1).saturating_sub(start.1).max(1))?;
            for column in start.1..=end.1 {
                let is_continuation = column > start.1;
                match shown.clone().map(|cell| Cell { column, is_continuation, ..cell }) {
                    Some(cell) => cells.insert((row_number, column), cell),
                    None => cells.remove(&(row_number, column)),
                };
            }
        }
    }
    cells.into_iter().try_for_each(|((row_number, _), cell)| builder.push_cell(row_number, cell))
}

/// Stops just past the limit. The sizes that an archive declares may be false.
fn measure_uncompressed_size(archive: &mut Archive) -> zip::result::ZipResult<usize> {
    let mut size = 0;
    for index in 0..archive.len() {
        size += io::copy(
            &mut archive.by_index(index)?.take(MAX_UNCOMPRESSED_SIZE as u64 + 1 - size),
            &mut io::sink(),
        )?;
    }
    Ok(size as usize)
}
