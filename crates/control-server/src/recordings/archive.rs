//! The export of an incident: a ZIP file of standard formats.

use std::io::{self, Write};

use jiff::tz::Offset;
use quayvox_api::types::Timeline;
use quayvox_evidence::{Interval, intersect_intervals, write_wav};
use zip::write::SimpleFileOptions;

use super::timeline::{Incident, collect_markers, join_timelines};
use crate::analysis::audit_format::escape_formula;
use crate::analysis::to_timestamp;

fn get_interval(timeline: &Timeline) -> Interval {
    timeline.from.as_millisecond()..timeline.until.as_millisecond()
}

/// Writes the channel's mix, with a marker for each hole.
pub fn write_mix(output: &mut impl Write, incidents: &[Incident]) -> io::Result<()> {
    let (timeline, parts) = join_timelines(incidents, true);
    let bursts = Vec::from_iter(parts.into_iter().flatten());
    let markers = collect_markers(&timeline, &bursts);
    write_wav(output, &Vec::from_iter(&bursts), &get_interval(&timeline), &markers)
}

/// Writes `timeline.json`, `timeline.csv` and, if there is audio, `mix.wav` and each burst alone in `bursts/`.
pub fn write_archive(output: &mut impl Write, incidents: &[Incident]) -> io::Result<()> {
    let (timeline, parts) = join_timelines(incidents, false);
    let owned = incidents.iter().zip(parts);
    let (owners, bursts): (Vec<_>, Vec<_>) =
        owned.flat_map(|(incident, bursts)| std::iter::repeat(incident).zip(bursts)).unzip();
    let markers = collect_markers(&timeline, &bursts);
    let options = SimpleFileOptions::default().compression_level(Some(1));
    let mut archive = zip::ZipWriter::new_stream(output);
    archive.start_file("timeline.json", options)?;
    archive.write_all(&serde_json::to_vec_pretty(&timeline)?)?;
    archive.start_file("timeline.csv", options)?;
    write_csv(&mut archive, &timeline, incidents[0].utc_offset)?;
    if bursts.iter().any(|burst| burst.has_audio) {
        archive.start_file("mix.wav", options)?;
        write_wav(&mut archive, &Vec::from_iter(&bursts), &get_interval(&timeline), &markers)?;
    }
    let audible = owners.into_iter().zip(&bursts).filter(|(_, burst)| burst.has_audio);
    for (number, (incident, burst)) in (1..).zip(audible) {
        let Some(interval) = intersect_intervals(&burst.get_interval(), &incident.interval) else {
            continue;
        };
        let time = incident.utc_offset.to_datetime(to_timestamp(interval.start));
        let talker = incident.get_user_name(burst.source.talker, interval.start);
        let talker = talker.replace(|character: char| !character.is_alphanumeric(), "_");
        let name = format!("bursts/{number:04}-{}-{talker}.wav", time.strftime("%H%M%S"));
        archive.start_file(name, options)?;
        write_wav(&mut archive, &[burst], &interval, &markers)?;
    }
    archive.finish()?;
    Ok(())
}

/// Has one row for each event, and for each listener of a burst. Like a roster, it has semicolons.
fn write_csv(mut output: impl Write, timeline: &Timeline, utc_offset: Offset) -> io::Result<()> {
    output.write_all("\u{feff}".as_bytes())?;
    let mut writer = csv::WriterBuilder::new().delimiter(b';').from_writer(output);
    writer.write_record(["time", "until", "kind", "user", "text"])?;
    for warning in &timeline.warnings {
        writer.write_record(["", "", "warning", "", &escape_formula(warning)])?;
    }
    let format_time =
        |time: jiff::Timestamp| format!("{:.3}", time.display_with_offset(utc_offset));
    for event in &timeline.events {
        let (time, until) =
            (format_time(event.time), event.until.map(format_time).unwrap_or_default());
        let mut write_row = |kind: &str, user: &str, text: &str| {
            writer.write_record([&time, &until, kind, &escape_formula(user), &escape_formula(text)])
        };
        write_row(&event.kind.to_string(), event.user.as_deref().unwrap_or_default(), &event.text)?;
        for listener in event.burst.iter().flat_map(|burst| &burst.listeners) {
            write_row("receipt", &listener.user, &listener.text)?;
        }
    }
    writer.flush()
}
