//! Writes a snapshot as a roster.

use quayvox_routing::{Snapshot, fold_name};
use rust_xlsxwriter::{Format, Workbook, XlsxError};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::plan::list_memberships;
use crate::sheet::needs_header_escape;
use crate::table::{Cell, Row, needs_formula_escape};

const COLUMN_WIDTH: f64 = 24.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ExportFormat {
    #[default]
    Xlsx,
    /// UTF-8 with a byte order mark, and semicolons.
    Csv,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot write the roster: {0}")]
pub enum ExportError {
    Workbook(#[from] XlsxError),
    Csv(#[from] csv::Error),
}

/// Importing the result into `snapshot` changes nothing.
pub fn export_roster(snapshot: &Snapshot, format: ExportFormat) -> Result<Vec<u8>, ExportError> {
    let rows = build_rows(snapshot);
    Ok(match format {
        ExportFormat::Xlsx => write_workbook(rows)?,
        ExportFormat::Csv => write_csv(rows)?,
    })
}

fn build_rows(snapshot: &Snapshot) -> impl Iterator<Item = Vec<String>> {
    let mut users: Vec<(_, [Vec<String>; 2])> =
        snapshot.iter_employees().map(|user| (user, Default::default())).collect();
    let mut column_counts = [1; 2];
    for (user, channels) in &mut users {
        for membership in list_memberships(snapshot, user) {
            let kind = usize::from(membership.listen_only);
            channels[kind].push(membership.channel);
            column_counts[kind] = column_counts[kind].max(channels[kind].len());
        }
    }
    users.sort_by_cached_key(|(user, _)| fold_name(&user.name));
    let mut header = vec!["Name".to_owned(), "Site".to_owned()];
    let has_numbers = users.iter().any(|(user, _)| user.number.is_some());
    if has_numbers {
        header.insert(1, "Number".to_owned());
    }
    for (label, column_count) in ["Channel", "Listen"].into_iter().zip(column_counts) {
        header.extend((1..=column_count).map(|number| format!("{label} {number}")));
    }
    [header.clone()].into_iter().chain(users.into_iter().map(move |(user, channels)| {
        let site = user.site.and_then(|site| snapshot.topology.sites.get(&site));
        let mut row = vec![
            user.get_plain_name().to_string(),
            site.map(|site| site.name.to_string()).unwrap_or_default(),
        ];
        if has_numbers {
            row.insert(1, user.number.as_deref().unwrap_or_default().into());
        }
        for (mut names, column_count) in channels.into_iter().zip(column_counts) {
            names.resize(column_count, String::new());
            row.extend(names);
        }
        let texts = row.iter().enumerate().filter(|(_, text)| !text.is_empty());
        let cells = texts.map(|(column, text)| Cell::new(column, text, None)).collect();
        if needs_header_escape(
            &Row { number: 0, cells },
            &header.iter().map(String::as_str).collect(),
        ) {
            row[0].insert(0, '\'');
        }
        row
    }))
}

fn write_workbook(rows: impl Iterator<Item = Vec<String>>) -> Result<Vec<u8>, XlsxError> {
    // The text format keeps a name from becoming a number or a formula when its cell is edited.
    let text_format = Format::new().set_num_format("@");
    let header_format = text_format.clone().set_bold();
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().set_name("Roster")?.set_freeze_panes(1, 0)?;
    for (row, row_index) in rows.zip(0..) {
        for (text, column_index) in row.into_iter().zip(0..).filter(|(text, _)| !text.is_empty()) {
            if row_index == 0 {
                sheet
                    .set_column_width(column_index, COLUMN_WIDTH)?
                    .set_column_format(column_index, &text_format)?;
            }
            sheet.write_string_with_format(
                row_index,
                column_index,
                text,
                if row_index == 0 { &header_format } else { &text_format },
            )?;
        }
    }
    workbook.save_to_buffer()
}

fn write_csv(rows: impl Iterator<Item = Vec<String>>) -> csv::Result<Vec<u8>> {
    let mut writer = csv::WriterBuilder::new()
        .delimiter(b';')
        .terminator(csv::Terminator::CRLF)
        .from_writer(Vec::from("\u{feff}"));
    for row in rows {
        writer.write_record(
            row.into_iter()
                .map(|text| if needs_formula_escape(&text) { format!("'{text}") } else { text }),
        )?;
    }
    Ok(writer.into_inner().map_err(csv::IntoInnerError::into_error)?)
}
