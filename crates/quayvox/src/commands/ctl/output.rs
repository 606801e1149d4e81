//! Text output.

use quayvox_api::jiff::Timestamp;
use quayvox_api::jiff::tz::TimeZone;

pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows = rows.into_iter().map(|row| row.map(|cell| cell.replace(char::is_control, " ")));
    let rows: Vec<_> = std::iter::once(header.map(String::from)).chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or_default()
    });
    let format_row = |row: &[String; N]| {
        let cells = row[..N - 1].iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        (cells.collect::<String>() + &row[N - 1]).trim_end().to_string()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

/// Lists the names of the flags that are set.
pub fn format_flags(flags: &[(bool, &str)]) -> String {
    let names: Vec<_> = flags.iter().filter(|(is_set, _)| *is_set).map(|(_, name)| *name).collect();
    format_optional((!names.is_empty()).then(|| names.join(",")))
}

/// Formats `time` in the system's time zone, in a form that `--at` accepts.
pub fn format_time(time: Timestamp) -> String {
    time.to_zoned(TimeZone::system()).strftime("%FT%T%:z").to_string()
}

#[test]
fn table_replaces_control_characters() {
    assert_eq!(format_table(["TEXT"], [["a\u{1b}[2J\nb".into()]]), "TEXT\na [2J b");
}
