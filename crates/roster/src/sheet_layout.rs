//! What calamine does not report about a worksheet: hidden rows, columns and zeros, formulas that
//! have no stored result, and strikethrough on part of a cell's text.

use std::collections::{BTreeSet, HashMap};
use std::io::{BufReader, Cursor};

use calamine::{Dimensions, XlsxError};
use quick_xml::XmlVersion;
use quick_xml::events::{BytesStart, Event};

use crate::cell_range::parse_range;

const MAX_COLUMN_COUNT: usize = 16_384;

pub type Archive<'a> = zip::ZipArchive<Cursor<&'a [u8]>>;

#[derive(Default)]
pub struct SheetLayout {
    /// Row numbers, from 1.
    pub hidden_rows: BTreeSet<usize>,
    /// Column indices, from 0.
    pub hidden_columns: BTreeSet<usize>,
    /// The indices, in document order, of the cells whose formula was never calculated.
    pub uncalculated_cells: BTreeSet<usize>,
    /// The indices, in document order, of the cells with a struck-through run of text.
    pub struck_cells: BTreeSet<usize>,
    /// The sheet shows the number 0 as an empty cell.
    pub hides_zeros: bool,
    /// calamine refuses those of whole rows.
    pub merged_ranges: Vec<Dimensions>,
}

impl SheetLayout {
    /// For the last parameters, see [`has_calculated_results`] and [`find_struck_elements`].
    pub fn read(
        archive: &mut Archive,
        path: &str,
        has_results: bool,
        struck_strings: &BTreeSet<usize>,
    ) -> Result<Self, XlsxError> {
        let mut layout = Self::default();
        let (mut row_number, mut column_count, mut cell_count) = (0_usize, 0, 0_usize);
        let (mut cell_type, mut is_in_value) = (String::new(), false);
        let (mut is_in_cell, mut has_invalid_range) = (false, false);
        visit_events(archive, path, |event| match event {
            Event::Start(element) => {
                let get_number = |name| get_attribute(element, name)?.parse::<usize>().ok();
                is_in_value = is_in_cell && element.local_name().as_ref() == "v";
                let is_text_cell = matches!(&*cell_type, "str" | "inlineStr");
                match element.local_name().as_ref() {
                    "sheetView" => {
                        layout.hides_zeros = get_attribute(element, "showZeros").is_some()
                            && !has_flag(element, "showZeros");
                    }
                    "col" => {
                        let first = get_number("min").unwrap_or(1).saturating_sub(1);
                        let end = get_number("max").unwrap_or(0).min(MAX_COLUMN_COUNT);
                        if is_hidden(element, "width") {
                            layout.hidden_columns.extend(first.max(column_count)..end);
                            column_count = column_count.max(end);
                        }
                    }
                    "row" => {
                        row_number = get_number("r").unwrap_or(row_number.saturating_add(1));
                        layout.hidden_rows.extend(is_hidden(element, "ht").then_some(row_number));
                    }
                    "mergeCell" => {
                        let range =
                            get_attribute(element, "ref").and_then(|text| parse_range(&text));
                        has_invalid_range |= range.is_none();
                        layout.merged_ranges.extend(range);
                    }
                    "c" => {
                        is_in_cell = true;
                        cell_count += 1;
                        cell_type = get_attribute(element, "t").unwrap_or_default();
                    }
                    "strike" if is_text_cell && is_enabled(element) => {
                        layout.struck_cells.insert(cell_count.wrapping_sub(1));
                    }
                    "f" if is_in_cell => {
                        layout.uncalculated_cells.insert(cell_count.wrapping_sub(1));
                    }
                    // A text formula's result may be empty.
                    "v" | "is" if is_text_cell && has_results => {
                        layout.uncalculated_cells.remove(&cell_count.wrapping_sub(1));
                    }
                    _ => {}
                }
            }
            Event::Text(text) if is_in_value => {
                let cell_index = cell_count.wrapping_sub(1);
                if has_results {
                    layout.uncalculated_cells.remove(&cell_index);
                }
                if cell_type == "s"
                    && text.parse().is_ok_and(|index| struck_strings.contains(&index))
                {
                    layout.struck_cells.insert(cell_index);
                }
            }
            Event::End(element) if element.local_name().as_ref() == "c" => {
                (cell_type, is_in_cell) = Default::default()
            }
            _ => is_in_value = false,
        })?;
        if has_invalid_range {
            return Err(XlsxError::Unexpected("a merged range is invalid"));
        }
        Ok(layout)
    }
}

/// Returns false if a program stored placeholders, and left the formulas to whoever opens the file.
pub fn has_calculated_results(archive: &mut Archive) -> Result<bool, XlsxError> {
    let mut has_results = true;
    visit_events(archive, "xl/workbook.xml", |event| {
        if let Event::Start(element) = event {
            has_results &= !has_flag(element, "fullCalcOnLoad");
        }
    })?;
    Ok(has_results)
}

/// Returns the indices of the elements called `element_name` that hold a strikethrough.
pub fn find_struck_elements(
    archive: &mut Archive,
    path: &str,
    element_name: &str,
) -> Result<BTreeSet<usize>, XlsxError> {
    let (mut indices, mut element_count) = (BTreeSet::new(), 0_usize);
    if archive.index_for_name(path).is_some() {
        visit_events(archive, path, |event| {
            if let Event::Start(element) = event {
                match element.local_name().as_ref() {
                    name if name == element_name => element_count += 1,
                    "strike" if is_enabled(element) => indices.extend(element_count.checked_sub(1)),
                    _ => {}
                }
            }
        })?;
    }
    Ok(indices)
}

/// Returns each sheet's path in `archive`, by the sheet's name.
pub fn read_sheet_paths(archive: &mut Archive) -> Result<HashMap<String, String>, XlsxError> {
    let mut read_pairs = |path, element_name: &str, key, value| {
        let mut pairs = HashMap::new();
        visit_events(archive, path, |event| {
            if let Event::Start(element) = event
                && element.local_name().as_ref() == element_name
            {
                pairs.extend(get_attribute(element, key).zip(get_attribute(element, value)));
            }
        })
        .map(|()| pairs)
    };
    let targets = read_pairs("xl/_rels/workbook.xml.rels", "Relationship", "Id", "Target")?;
    let paths = read_pairs("xl/workbook.xml", "sheet", "name", "id")?.into_iter().filter_map(
        |(name, id)| {
            let target = targets.get(&id)?;
            Some((
                name,
                target.strip_prefix('/').map_or_else(|| format!("xl/{target}"), String::from),
            ))
        },
    );
    Ok(paths.collect())
}

/// An empty element gives a start and an end event.
pub fn visit_events(
    archive: &mut Archive,
    path: &str,
    mut visit: impl FnMut(&Event),
) -> Result<(), XlsxError> {
    let mut reader = quick_xml::Reader::from_reader(BufReader::new(archive.by_name(path)?));
    reader.config_mut().expand_empty_elements = true;
    let mut buffer = Vec::new();
    loop {
        match reader.read_event_into(&mut buffer)? {
            Event::Eof => return Ok(()),
            event => visit(&event),
        }
        buffer.clear();
    }
}

pub fn get_attribute(element: &BytesStart, name: &str) -> Option<String> {
    let mut attributes = element.attributes();
    let mut attributes = attributes.with_checks(false).flatten();
    let attribute = attributes.find(|attribute| attribute.key.local_name().as_ref() == name)?;
    Some(attribute.normalized_value(XmlVersion::default()).ok()?.into_owned())
}

/// A column narrower than one character, or a row lower than one point, shows nothing.
fn is_hidden(element: &BytesStart, size_attribute: &str) -> bool {
    has_flag(element, "hidden")
        || get_attribute(element, size_attribute)
            .is_some_and(|size| size.parse().is_ok_and(|size: f64| size < 1.0))
}

/// Reads a font property, which is on unless its `val` is false.
pub fn is_enabled(element: &BytesStart) -> bool {
    get_attribute(element, "val").is_none() || has_flag(element, "val")
}

fn has_flag(element: &BytesStart, name: &str) -> bool {
    matches!(get_attribute(element, name).as_deref(), Some("1" | "true"))
}
