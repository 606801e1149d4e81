//! Bounds what opening a workbook allocates. A failed allocation aborts the process.

use calamine::XlsxError;
use quick_xml::events::Event;

use crate::ParseRosterError;
use crate::sheet_layout::{Archive, visit_events};
use crate::table::check_limit;

const MAX_SHARED_STRING_COUNT: usize = 2_000_000;
const MAX_ELEMENT_COUNT: usize = 1_000_000;
const MAX_COPIED_SIZE: usize = 64 << 20;

#[derive(Default)]
struct PartStatistics {
    element_count: usize,
    /// The elements with the requested name.
    item_count: usize,
    /// The longest tag or text, in bytes. It excludes the root tag, which lists namespaces.
    max_event_size: usize,
}

pub fn check_workbook_limits(archive: &mut Archive) -> Result<(), ParseRosterError> {
    let strings = measure_parts(archive, "sharedstrings.xml", "si")?;
    check_limit(strings.item_count, MAX_SHARED_STRING_COUNT, "different texts")?;
    let styles = measure_parts(archive, "styles.xml", "xf")?;
    let workbook = measure_parts(archive, "workbook.xml", "sheet")?;
    let relationships = measure_parts(archive, "workbook.xml.rels", "Relationship")?;
    let element_count = styles.element_count + workbook.element_count + relationships.element_count;
    check_limit(element_count, MAX_ELEMENT_COUNT, "style and workbook elements")?;
    // calamine copies a font and a number format into each style, and a path into each sheet.
    let style_size = styles.item_count.saturating_mul(styles.max_event_size);
    check_limit(style_size, MAX_COPIED_SIZE, "bytes of cell styles")?;
    let path_size = workbook.item_count.saturating_mul(relationships.max_event_size);
    check_limit(path_size, MAX_COPIED_SIZE, "bytes of sheet paths")
}

/// calamine accepts a part in any directory and letter case, so each with `path_suffix` counts.
fn measure_parts(
    archive: &mut Archive,
    path_suffix: &str,
    item_name: &str,
) -> Result<PartStatistics, XlsxError> {
    let mut statistics = PartStatistics::default();
    for index in 0..archive.len() {
        let path = archive.by_index(index)?.name()?.into_owned();
        if !path.to_ascii_lowercase().ends_with(path_suffix) {
            continue;
        }
        let mut is_root = true;
        visit_events(archive, &path, |event| {
            if let Event::Start(element) = event {
                statistics.element_count += 1;
                statistics.item_count += usize::from(element.local_name().as_ref() == item_name);
                if std::mem::take(&mut is_root) {
                    return;
                }
            }
            // A relative target is joined to the directory of `path`.
            statistics.max_event_size = statistics.max_event_size.max(path.len() + event.len());
        })?;
    }
    Ok(statistics)
}
