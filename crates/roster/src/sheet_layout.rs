//! What calamine does not report about a worksheet: hidden rows and columns, and formulas that
//! have no stored result.

use std::collections::{BTreeSet, HashMap};
use std::io::{BufReader, Cursor};

use calamine::XlsxError;
use quick_xml::XmlVersion;
use quick_xml::events::{BytesStart, Event};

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
}

impl SheetLayout {
    /// For `has_results`, see [`has_calculated_results`].
    pub fn read(archive: &mut Archive, path: &str, has_results: bool) -> Result<Self, XlsxError> {
        let mut layout = Self::default();
        let (mut row_number, mut column_count, mut cell_count) = (0_usize, 0, 0_usize);
        let (mut is_text_cell, mut is_in_value) = (false, false);
        visit_events(archive, path, |event| match event {
            Event::Start(element) | Event::Empty(element) => {
                let get_number = |name| get_attribute(element, name)?.parse::<usize>().ok();
                is_in_value = has_results && element.local_name().as_ref() == "v";
                match element.local_name().as_ref() {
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
                    "c" => {
                        cell_count += 1;
                        let kind = get_attribute(element, "t");
                        is_text_cell = matches!(kind.as_deref(), Some("str" | "inlineStr"));
                    }
                    "f" => drop(layout.uncalculated_cells.insert(cell_count.wrapping_sub(1))),
                    // A text formula's result may be empty.
                    "v" | "is" if is_text_cell && has_results => {
                        layout.uncalculated_cells.remove(&cell_count.wrapping_sub(1));
                    }
                    _ => {}
                }
            }
            Event::Text(_) if is_in_value => {
                layout.uncalculated_cells.remove(&cell_count.wrapping_sub(1));
            }
            _ => is_in_value = false,
        })?;
        Ok(layout)
    }
}

/// Returns false if a program stored placeholders, and left the formulas to whoever opens the file.
pub fn has_calculated_results(archive: &mut Archive) -> Result<bool, XlsxError> {
    let mut has_results = true;
    visit_events(archive, "xl/workbook.xml", |event| {
        if let Event::Start(element) | Event::Empty(element) = event {
            has_results &= !has_flag(element, "fullCalcOnLoad");
        }
    })?;
    Ok(has_results)
}

/// Returns each sheet's path in `archive`, by the sheet's name.
pub fn read_sheet_paths(archive: &mut Archive) -> Result<HashMap<String, String>, XlsxError> {
    let mut read_pairs = |path, key, value| {
        let mut pairs = HashMap::new();
        visit_events(archive, path, |event| {
            if let Event::Start(element) | Event::Empty(element) = event {
                pairs.extend(get_attribute(element, key).zip(get_attribute(element, value)));
            }
        })
        .map(|()| pairs)
    };
    let targets = read_pairs("xl/_rels/workbook.xml.rels", "Id", "Target")?;
    let paths =
        read_pairs("xl/workbook.xml", "name", "id")?.into_iter().filter_map(|(name, id)| {
            let target = targets.get(&id)?;
            Some((
                name,
                target.strip_prefix('/').map_or_else(|| format!("xl/{target}"), String::from),
            ))
        });
    Ok(paths.collect())
}

fn visit_events(
    archive: &mut Archive,
    path: &str,
    mut visit: impl FnMut(&Event),
) -> Result<(), XlsxError> {
    let mut reader = quick_xml::Reader::from_reader(BufReader::new(archive.by_name(path)?));
    let mut buffer = Vec::new();
    loop {
        match reader.read_event_into(&mut buffer)? {
            Event::Eof => return Ok(()),
            event => visit(&event),
        }
        buffer.clear();
    }
}

fn get_attribute(element: &BytesStart, name: &str) -> Option<String> {
    let mut attributes = element.attributes();
    let mut attributes = attributes.with_checks(false).flatten();
    let attribute = attributes.find(|attribute| attribute.key.local_name().as_ref() == name)?;
    Some(attribute.normalized_value(XmlVersion::default()).ok()?.into_owned())
}

fn is_hidden(element: &BytesStart, size_attribute: &str) -> bool {
    has_flag(element, "hidden")
        || get_attribute(element, size_attribute).is_some_and(|size| size.parse() == Ok(0.0))
}

fn has_flag(element: &BytesStart, name: &str) -> bool {
    matches!(get_attribute(element, name).as_deref(), Some("1" | "true"))
}
