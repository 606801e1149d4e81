//! One table of the history as CSV, with every selected row in each interval.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use jiff::tz::TimeZone;
use quayvox_api::types::HistoryTable;
use serde_json::{Map, Value};

use super::HistoryStore;
use super::hour::{AccessPointCounts, ChannelCounts, RelayCounts, SiteCounts};
use super::report::{RowKey, Selection, Subject, Summary, to_time};
use crate::analysis::audit_format::escape_formula;

/// An HTTP/2 client takes many small frames for an attack.
const MIN_CHUNK_SIZE: usize = 64 << 10;
const MAX_CHUNK_DELAY: Duration = Duration::from_secs(1);

struct Export {
    store: Arc<HistoryStore>,
    selection: Selection,
    zone: Option<TimeZone>,
}

/// Yields the file in non-empty chunks. With a `zone`, the file is for a
/// spreadsheet: it has semicolons, decimal commas and local times.
pub fn iter_csv_chunks(
    store: Arc<HistoryStore>,
    selection: Selection,
    table: HistoryTable,
    zone: Option<TimeZone>,
) -> impl Iterator<Item = csv::Result<Vec<u8>>> {
    let encode_chunk = match table {
        HistoryTable::Sites => Export::encode_chunk::<SiteCounts>,
        HistoryTable::AccessPoints => Export::encode_chunk::<AccessPointCounts>,
        HistoryTable::Channels => Export::encode_chunk::<ChannelCounts>,
        HistoryTable::Relays => Export::encode_chunk::<RelayCounts>,
    };
    let mut intervals = std::iter::once(None).chain(selection.iter_intervals().map(Some));
    let export = Export { store, selection, zone };
    std::iter::from_fn(move || {
        let (mut chunk, start) = (Vec::new(), Instant::now());
        for interval in intervals.by_ref() {
            match encode_chunk(&export, interval) {
                Ok(rows) => chunk.extend(rows),
                Err(error) => return Some(Err(error)),
            }
            if chunk.len() >= MIN_CHUNK_SIZE
                || !chunk.is_empty() && start.elapsed() >= MAX_CHUNK_DELAY
            {
                break;
            }
        }
        (!chunk.is_empty()).then_some(Ok(chunk))
    })
}

fn list_fields(figures: impl serde::Serialize) -> Map<String, Value> {
    match serde_json::to_value(figures) {
        Ok(Value::Object(fields)) => fields,
        _ => unreachable!("figures are a struct of numbers and times"),
    }
}

impl Export {
    /// Returns the header for no `interval`.
    fn encode_chunk<C: Subject>(&self, interval: Option<Range<i64>>) -> csv::Result<Vec<u8>> {
        let delimiter = if self.zone.is_some() { b';' } else { b',' };
        // The byte order mark makes spreadsheets read UTF-8.
        let prefix = Vec::from(if interval.is_none() { "\u{feff}" } else { "" });
        let mut writer = csv::WriterBuilder::new().delimiter(delimiter).from_writer(prefix);
        if let Some(interval) = interval {
            let mut rows = BTreeMap::<RowKey, Summary<C>>::new();
            for mut hour in self.store.iter_hours(interval.clone()) {
                self.selection.add_rows(&mut rows, &mut hour);
            }
            let time = self.format_time(to_time(interval.start));
            for ((site, name), summary) in &rows {
                let subjects = [time.clone(), escape_formula(site), escape_formula(name)];
                let figures = list_fields(C::describe_summary(summary));
                let figures = figures.values().map(|value| self.format_value(value));
                writer.write_record(subjects.into_iter().chain(figures))?;
            }
        } else {
            let figures = list_fields(C::Figures::default());
            writer.write_record(
                ["time", "site", "name"].into_iter().chain(figures.keys().map(|name| &**name)),
            )?;
        }
        Ok(writer.into_inner().map_err(csv::IntoInnerError::into_error)?)
    }

    fn format_time(&self, time: Timestamp) -> String {
        match &self.zone {
            Some(zone) => time.to_zoned(zone.clone()).strftime("%F %T").to_string(),
            None => time.to_string(),
        }
    }

    fn format_value(&self, value: &Value) -> String {
        match value {
            Value::Null => String::new(),
            Value::String(text) => text.parse().map_or(text.clone(), |time| self.format_time(time)),
            number if self.zone.is_some() => number.to_string().replace('.', ","),
            number => number.to_string(),
        }
    }
}
