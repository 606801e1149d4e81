//! `ctl recording`.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use quayvox_api::jiff::Timestamp;
use quayvox_api::jiff::tz::TimeZone;
use quayvox_api::types::{RecordingRightRequest, Timeline, TimelineEvent, TimelineQuery};
use quayvox_api::{Client, Request, StreamExt};
use quayvox_node::files::get_parent_directory;

use super::audit::parse_local_time;
use super::output::{format_optional, format_table, format_time};
use super::{CommandError, Context};

/// Exceeds the time for which a control node waits for a recorder.
const MIN_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(clap::Args)]
pub struct Period {
    /// The start; local unless it has a UTC offset
    #[arg(long, value_name = "TIME", value_parser = parse_local_time)]
    from: Timestamp,
    /// The end, at most 2 hours later; a future time means now
    #[arg(long, value_name = "TIME", value_parser = parse_local_time)]
    until: Timestamp,
}

#[derive(clap::Subcommand)]
pub enum RecordingCommand {
    /// Export a channel's audio, and list its holes; the access is audited
    #[command(after_help = "Example:\n  quayvox ctl recording export 'Crane 4' \
        --from '2027-01-08 14:00' --until '2027-01-08 14:05' --output crane.wav")]
    Export {
        channel: String,
        #[command(flatten)]
        period: Period,
        /// A .wav file gets the mix; a .zip file also the timeline and each burst
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// List a channel's or a person's bursts, receipts, holes, route changes and alarms
    #[command(after_help = "Example:\n  quayvox ctl recording timeline 'Crane 4' \
        --from '2027-01-08 14:00' --until '2027-01-08 14:05'")]
    Timeline {
        #[arg(required_unless_present = "user")]
        channel: Option<String>,
        /// A person's name or employee number, instead of a channel
        #[arg(long, value_name = "NAME", conflicts_with = "channel")]
        user: Option<String>,
        #[command(flatten)]
        period: Period,
    },
    /// Let an account, or token:NAME, play and export the recordings of its sites
    #[command(after_help = "Example:\n  quayvox ctl recording grant mette")]
    Grant { name: String },
    /// Revoke the right to play and export recordings
    #[command(after_help = "Example:\n  quayvox ctl recording revoke mette")]
    Revoke { name: String },
}

/// Returns the offset of the system's time zone at `time`.
pub(super) fn get_utc_offset_s(time: Timestamp) -> i32 {
    TimeZone::system().to_offset(time).seconds()
}

impl From<Period> for TimelineQuery {
    fn from(Period { from, until }: Period) -> Self {
        Self { from, until, utc_offset_s: get_utc_offset_s(from), ..Self::default() }
    }
}

pub async fn run_command(command: RecordingCommand, context: &Context) -> anyhow::Result<()> {
    let (name, granted) = match command {
        RecordingCommand::Export { channel, period, output } => {
            return export_recording(TimelineQuery { channel, ..period.into() }, &output, context)
                .await;
        }
        RecordingCommand::Timeline { channel, user, period } => {
            let query =
                TimelineQuery { channel: channel.unwrap_or_default(), user, ..period.into() };
            let timeline = fetch_timeline(&create_client(context).await?, &query).await?;
            return context.print_value(&timeline, format_timeline);
        }
        RecordingCommand::Grant { name } => (name, true),
        RecordingCommand::Revoke { name } => (name, false),
    };
    let body =
        RecordingRightRequest { key: context.key.clone(), name, granted, base_version: None };
    let format_text = |right: &RecordingRightRequest| {
        format!("{} may {}play recordings", right.name, if right.granted { "" } else { "not " })
    };
    context.print_response(Request::post_json("/v1/recording-rights", &body), format_text).await
}

/// A first read has the usual timeout, so that the lack of a majority is refused promptly.
async fn create_client(context: &Context) -> anyhow::Result<Client> {
    context.get_client().send_request(Request::get("/v1/sites")).await?;
    Ok(context.get_client().with_timeout(context.client_config.timeout.max(MIN_TIMEOUT)))
}

async fn fetch_timeline(client: &Client, query: &TimelineQuery) -> anyhow::Result<Timeline> {
    Ok(client.fetch_json(Request::get("/v1/timeline").with_query(query)).await?)
}

async fn export_recording(
    query: TimelineQuery,
    path: &Path,
    context: &Context,
) -> anyhow::Result<()> {
    let extension = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
    if !["wav", "zip"].contains(&&*extension) {
        return Err(CommandError::Usage("--output must end with .wav or .zip").into());
    }
    let describe_error = || format!("cannot write {}", path.display());
    let mut file =
        tempfile::NamedTempFile::new_in(get_parent_directory(path)).with_context(describe_error)?;
    let (client, query) =
        (create_client(context).await?, TimelineQuery { holes_only: true, ..query });
    let before = fetch_timeline(&client, &query).await?;
    let query = TimelineQuery { until: before.until, ..query };
    let request = Request::get(&format!("/v1/recording.{extension}"));
    let request = request.with_query(&query);
    let mut chunks = std::pin::pin!(client.open_stream(&request).await?);
    while let Some(chunk) = chunks.next().await {
        file.write_all(&chunk).with_context(describe_error)?;
    }
    let size = file.as_file().metadata()?.len();
    ensure!(
        is_file_complete(file.as_file(), size),
        "the download ended after {size} bytes; run the command again"
    );
    file.as_file().sync_all().with_context(describe_error)?;
    file.persist(path).with_context(describe_error)?;
    // A recorder can fail, or return, between two requests.
    let after = fetch_timeline(&client, &query).await.ok();
    let Timeline { until, events: holes, warnings, damaged, .. } =
        after.filter(|after| after.warnings.len() > before.warnings.len()).unwrap_or(before);
    let report = serde_json::json!({
        "output": path.to_string_lossy(),
        "size": size,
        "holes": holes,
        "warnings": warnings,
        "damaged": damaged,
    });
    context.print_value(&report, |_| {
        let format_hole = |hole: &TimelineEvent| {
            let duration_s = hole.until.unwrap_or(until).duration_since(hole.time).as_secs_f64();
            format!("\nhole at {} for {duration_s:.2} s: {}", format_time(hole.time), hole.text)
        };
        let holes = String::from_iter(holes.iter().map(format_hole));
        format!("wrote {size} bytes to {path:?}{holes}{}", format_warnings(&warnings))
    })
}

/// A WAV file starts with its size, and a ZIP file ends with a record of 22 bytes.
fn is_file_complete(file: &File, size: u64) -> bool {
    let has_bytes = |offset, expected: [u8; 4]| {
        let mut bytes = [0; 4];
        file.read_exact_at(&mut bytes, offset).is_ok() && bytes == expected
    };
    match has_bytes(0, *b"RIFF") {
        true => has_bytes(4, (size.saturating_sub(8) as u32).to_le_bytes()),
        false => has_bytes(size.saturating_sub(22), *b"PK\x05\x06"),
    }
}

fn format_warnings(warnings: &[String]) -> String {
    warnings.iter().map(|warning| format!("\nwarning: {warning}")).collect()
}

fn format_timeline(timeline: &Timeline) -> String {
    let mut rows = Vec::new();
    for TimelineEvent { time, kind, user, text, burst, channel, .. } in
        timeline.events.iter().cloned()
    {
        let text = channel.map_or(text.clone(), |channel| format!("{channel}: {text}"));
        rows.push([format_time(time), kind.to_string(), format_optional(user), text]);
        let listeners = burst.into_iter().flat_map(|burst| burst.listeners);
        rows.extend(
            listeners
                .map(|listener| [String::new(), "receipt".into(), listener.user, listener.text]),
        );
    }
    format_table(["TIME", "KIND", "USER", "EVENT"], rows) + &format_warnings(&timeline.warnings)
}
