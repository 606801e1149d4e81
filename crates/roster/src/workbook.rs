//! Reads an XLSX file as its author sees it.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read};

use calamine::{DataRef, Dimensions, Reader, SheetType, SheetVisible, Style, Xlsx, XlsxError};

use crate::conditional_format::StrikethroughRules;
use crate::number_format::{format_number, format_text};
use crate::sheet_layout::{
    Archive, SheetLayout, find_struck_elements, has_calculated_results, read_sheet_paths,
};
use crate::table::{
    Cell, CellDefect, MAX_CELL_LENGTH, Row, Table, TableBuilder, check_limit, clip_text,
    is_formula_error, unescape_field,
};
use crate::workbook_limits::check_workbook_limits;
use crate::{MAX_ROW_COUNT, ParseRosterError};

const MAX_UNCOMPRESSED_SIZE: usize = 128 << 20;
const MAX_SHEET_COUNT: usize = 100;
const MAX_MERGED_CELL_COUNT: usize = 1_000_000;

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
    check_workbook_limits(&mut archive)?;
    let mut workbook = Xlsx::new(Cursor::new(bytes))?;
    let mut sheets = workbook.sheets_metadata().to_vec();
    sheets.retain(|sheet| {
        sheet.typ == SheetType::WorkSheet && sheet.visible == SheetVisible::Visible
    });
    check_limit(sheets.len(), MAX_SHEET_COUNT, "sheets")?;
    let has_results = has_calculated_results(&mut archive)?;
    let struck_strings = find_struck_elements(&mut archive, "xl/sharedStrings.xml", "si")?;
    let struck_formats = find_struck_elements(&mut archive, "xl/styles.xml", "dxf")?;
    let paths = read_sheet_paths(&mut archive)?;
    let (mut builder, mut tables) = (TableBuilder::default(), Vec::new());
    for sheet in sheets {
        let path = paths.get(&sheet.name);
        let path = path.ok_or_else(|| XlsxError::WorksheetNotFound(sheet.name.clone()))?;
        let layout = SheetLayout::read(&mut archive, path, has_results, &struck_strings)?;
        let mut rules = StrikethroughRules::read(&mut archive, path, &struck_formats)?;
        // A dense range would allocate every cell between two distant ones.
        let mut reader = workbook.worksheet_cells_reader(&sheet.name)?;
        let mut cell_index = 0;
        while let Some((stored, style_index)) = reader.next_cell_with_style_id()? {
            let (row_index, column) = stored.get_position();
            let is_calculated = !layout.uncalculated_cells.contains(&cell_index);
            rules.record_value((row_index, column), stored.get_value(), is_calculated);
            let (text, defect) = match stored.get_value() {
                DataRef::Error(error) => (error.to_string(), Some(CellDefect::FormulaError)),
                _ if !is_calculated => ("=".into(), Some(CellDefect::Uncalculated)),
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
        let mut rows = sort_cells(builder.take_rows());
        rules.mark_cells(&mut rows)?;
        let rows = fill_merged_ranges(&mut builder, rows, &layout.merged_ranges)?;
        let mut table = Table { rows, hidden_rows: layout.hidden_rows, ..Table::default() };
        table.remove_hidden_columns(&layout.hidden_columns);
        tables.push((sheet.name, table));
    }
    Ok(tables)
}

fn format_cell(value: &DataRef, style: Option<&Style>) -> (String, Option<CellDefect>) {
    let format = style.and_then(|style| style.number_format.as_ref());
    let format_code = format.map_or("General", |format| &format.format_code);
    let format_code = Some(format_code).filter(|code| code.len() <= MAX_CELL_LENGTH);
    // A CSV export that is saved as a workbook keeps its escapes. An XLSX export has the text format.
    let show_text = |text: &str| match clip_text(if format_code == Some("@") {
        text
    } else {
        unescape_field(text)
    }) {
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
    let defect = match value {
        _ if font.is_some_and(|font| font.strikethrough) => Some(CellDefect::Strikethrough),
        DataRef::DateTime(_) | DataRef::DateTimeIso(_) => Some(CellDefect::Date),
        _ if format_code != Some("@") && shown.as_deref().is_ok_and(is_formula_error) => {
            Some(CellDefect::FormulaError)
        }
        _ => shown.is_err().then_some(CellDefect::AmbiguousFormat),
    };
    (shown.unwrap_or_else(|stored| stored), defect)
}

/// A file may list its cells in any order.
fn sort_cells(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_by_key(|row| row.number);
    rows.dedup_by(|next, row| {
        let is_same_row = next.number == row.number;
        if is_same_row {
            row.cells.append(&mut next.cells);
        }
        is_same_row
    });
    rows.iter_mut().for_each(|row| row.cells.sort_by_key(|cell| cell.column));
    rows
}

/// Gives each cell of a merged range the value that the range shows: that of its first cell.
fn fill_merged_ranges(
    builder: &mut TableBuilder,
    rows: Vec<Row>,
    ranges: &[Dimensions],
) -> Result<Vec<Row>, ParseRosterError> {
    let mut rows = BTreeMap::from_iter(rows.into_iter().map(|row| (row.number, row.cells)));
    let mut merged_cell_count = 0;
    for Dimensions { start, end } in ranges {
        let [start, end] = [start, end].map(|(row, column)| (*row as usize + 1, *column as usize));
        let shown = rows.get(&start.0).and_then(|cells| {
            Some(cells[cells.binary_search_by_key(&start.1, |cell| cell.column).ok()?].clone())
        });
        let width = if shown.is_some() { end.1 + 1 - start.1 } else { 1 };
        let cell_count = (end.0 + 1 - start.0) * width;
        merged_cell_count += cell_count;
        check_limit(merged_cell_count, MAX_MERGED_CELL_COUNT, "merged cells")?;
        builder.count_cells(cell_count, shown.as_ref().map_or("", |cell| &cell.text))?;
        for row_number in start.0..=end.0 {
            let cells = rows.entry(row_number).or_default();
            let [first_index, end_index] = [start.1, end.1 + 1]
                .map(|column| cells.partition_point(|cell| cell.column < column));
            let copies = (start.1..=end.1).map_while(|column| {
                Some(Cell { column, is_continuation: column > start.1, ..shown.clone()? })
            });
            cells.splice(first_index..end_index, copies);
        }
    }
    rows.retain(|_, cells| !cells.is_empty());
    check_limit(rows.len(), MAX_ROW_COUNT, "rows")?;
    Ok(rows.into_iter().map(|(number, cells)| Row { number, cells }).collect())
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
