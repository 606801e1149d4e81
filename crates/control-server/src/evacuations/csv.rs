//! A roll call as a CSV file, the missing people first.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use quayvox_api::types::{EvacuationStatus, Position};

use crate::analysis::audit_format::escape_formula;

const HEADER: [&str; 15] = [
    "name",
    "number",
    "kind",
    "device",
    "state",
    "state_at",
    "marked_by",
    "last_seen",
    "place",
    "position",
    "position_at",
    "site",
    "evacuation",
    "started_at",
    "ended_at",
];

/// With a `zone`, the file is for a spreadsheet: it has semicolons and local times.
pub fn write_csv(status: &EvacuationStatus, zone: Option<TimeZone>) -> csv::Result<Vec<u8>> {
    let delimiter = if zone.is_some() { b';' } else { b',' };
    // The byte order mark makes spreadsheets read UTF-8.
    let mut writer =
        csv::WriterBuilder::new().delimiter(delimiter).from_writer(Vec::from("\u{feff}"));
    writer.write_record(HEADER)?;
    let format_time = |time: Option<Timestamp>| match (time, &zone) {
        (Some(time), Some(zone)) => time.to_zoned(zone.clone()).strftime("%F %T").to_string(),
        (time, _) => time.map(|time| time.to_string()).unwrap_or_default(),
    };
    let format_text = |text: &Option<String>| escape_formula(text.as_deref().unwrap_or_default());
    if let Some(evacuation) = &status.evacuation {
        let shared_fields = [
            escape_formula(&evacuation.site),
            if evacuation.drill { "drill" } else { "real" }.into(),
            format_time(Some(evacuation.started_at)),
            format_time(evacuation.ended_at),
        ];
        for entry in status.unconfirmed.iter().chain(&status.confirmed) {
            let fields = [
                escape_formula(&entry.name),
                format_text(&entry.number),
                match (entry.vacant, entry.guest) {
                    (true, _) => "vacant device".into(),
                    (_, true) => "guest".into(),
                    _ => "person".into(),
                },
                format_text(&entry.device),
                entry.state.get_label().into(),
                format_time(entry.state_at),
                format_text(&entry.marked_by),
                format_time(entry.last_seen),
                format_text(&entry.place),
                entry.position.as_ref().map(format_position).unwrap_or_default(),
                format_time(entry.position_at),
            ];
            writer.write_record(fields.iter().chain(&shared_fields))?;
        }
    }
    Ok(writer.into_inner().map_err(csv::IntoInnerError::into_error)?)
}

/// Hemispheres replace the signs, with which a spreadsheet would see a formula.
fn format_position(Position { latitude, longitude, .. }: &Position) -> String {
    let north_south = if *latitude < 0.0 { 'S' } else { 'N' };
    let east_west = if *longitude < 0.0 { 'W' } else { 'E' };
    format!("{:.5}{north_south} {:.5}{east_west}", latitude.abs(), longitude.abs())
}
