//! `ctl evacuation`.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use quayvox_api::types::*;
use quayvox_api::{Client, Request};

use super::Context;
use super::output::{format_optional, format_table, format_time};
use crate::standard_streams::print_diagnostic;

#[derive(clap::Subcommand)]
pub enum EvacuationCommand {
    /// Sound the evacuation message on every device at a site; it needs no majority
    #[command(after_help = "Example:\n  quayvox ctl evacuation start north --drill")]
    Start {
        site: String,
        /// Mark it as a drill
        #[arg(long)]
        drill: bool,
    },
    /// Give the all-clear
    #[command(after_help = "Example:\n  quayvox ctl evacuation end north")]
    End { site: String },
    /// Show the roll call of the active evacuation, or else of the last
    #[command(
        after_help = "Example:\n  quayvox ctl evacuation status north --output roll-call.csv"
    )]
    Status {
        site: String,
        /// An earlier evacuation, from `evacuation list`
        #[arg(long)]
        id: Option<String>,
        /// Write it to a CSV file
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Mark people as safe
    #[command(after_help = "Example:\n  quayvox ctl evacuation mark-safe north Anna 'Søren Ågård'")]
    MarkSafe {
        site: String,
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
        /// Withdraw their marks instead
        #[arg(long)]
        undo: bool,
        /// An evacuation that has ended, from `evacuation list`
        #[arg(long)]
        id: Option<String>,
    },
    /// List each site's active and last 16 evacuations
    #[command(after_help = "Example:\n  quayvox ctl evacuation list")]
    List,
    /// Set a site's stored message from a WAV, MP3, M4A, Ogg or FLAC file of at most 60 s
    #[command(after_help = "Example:\n  quayvox ctl evacuation message north leave-now.mp3")]
    Message(Upload),
    /// Set a site's plan from a PNG, JPEG, WebP or SVG file
    #[command(after_help = "Example:\n  quayvox ctl evacuation plan north terminal.png")]
    Plan(Upload),
    /// Position a place on a site's plan
    #[command(after_help = "Example:\n  quayvox ctl evacuation position north 'Berth 3' 0.25 0.8")]
    Position {
        site: String,
        place: String,
        /// Fractions of the width and the height, from the top left corner; omit them to remove the position
        #[arg(num_args = 2, value_names = ["X", "Y"])]
        point: Vec<f64>,
        /// With those of two places, the plan also shows people by their own coordinates
        #[arg(long, num_args = 2, value_names = ["LATITUDE", "LONGITUDE"], allow_negative_numbers = true, requires = "point")]
        coordinates: Vec<f64>,
    },
}

#[derive(clap::Args)]
pub struct Upload {
    site: String,
    /// Omit it to show what is stored
    file: Option<PathBuf>,
    /// Remove what is stored
    #[arg(long, conflicts_with = "file")]
    remove: bool,
}

impl Upload {
    fn build_request(self, context: &Context, path: &str) -> anyhow::Result<Request> {
        let Self { site, file, remove } = self;
        if file.is_none() && !remove {
            return Ok(Request::get("/v1/site-assets")
                .with_query(&SiteQuery { site })
                .allow_stale(true));
        }
        let body = file.map(|file| read_file(context, &file)).transpose()?.unwrap_or_default();
        let query = SiteUploadQuery { site, key: context.key.clone(), remove };
        Ok(Request::post_bytes(path, "application/octet-stream", body.into()).with_query(&query))
    }
}

/// Reads one byte beyond the largest upload, for which the control node has the error.
fn read_file(context: &Context, path: &Path) -> anyhow::Result<Vec<u8>> {
    context.allow_upload(path);
    let (mut bytes, limit) = (Vec::new(), quayvox_audio_file::MAX_FILE_SIZE as u64 + 1);
    std::fs::File::open(path)
        .and_then(|file| file.take(limit).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes)
}

pub async fn run_command(command: EvacuationCommand, context: &Context) -> anyhow::Result<()> {
    let key = context.key.clone();
    match command {
        EvacuationCommand::Start { site, drill } => {
            let start = EvacuationStart { site, drill, key: Some(key) };
            let request = Request::post_json("/v1/evacuations/start", &start);
            context.print_value(
                &fetch_status(context, request.allow_minority()).await?.1,
                format_summary,
            )
        }
        EvacuationCommand::End { site } => {
            let end = EvacuationEnd { site, id: None, key: Some(key) };
            let request = Request::post_json("/v1/evacuations/end", &end);
            let (_, status) = fetch_status(context, request.allow_minority()).await?;
            if status.has_ended == Some(true) {
                return context.print_value(&status, format_summary);
            }
            anyhow::ensure!(
                status.site_reachable,
                "nothing was ended: no reachable control node knows an active evacuation of {:?}",
                status.site
            );
            context.print_value(&status, |status| {
                format!("no evacuation is active at {}", status.site)
            })
        }
        EvacuationCommand::Status { site, id, output } => {
            let query = EvacuationQuery { site, id, time_zone: None };
            let (client, status) = fetch_status(context, build_status_request(&query)).await?;
            let Some(path) = output else { return context.print_value(&status, format_roll_call) };
            let request = Request::get("/v1/evacuations/status.csv").with_query(&query);
            context.save_file(&client.send_request(request.allow_stale(true)).await?, &path)
        }
        EvacuationCommand::MarkSafe { site, names, id, undo } => {
            let marks =
                SafeMarks { site: site.clone(), id: id.clone(), names, users: Vec::new(), undo };
            let request = build_status_request(&EvacuationQuery { site, id, time_zone: None });
            let (client, _) = fetch_status(context, request.clone()).await?;
            let marks = Request::post_json("/v1/evacuations/mark-safe", &marks);
            client.send_request(marks.allow_minority()).await?;
            context.print_value(&client.fetch_json(request).await?, format_summary)
        }
        EvacuationCommand::List => {
            let request = Request::get("/v1/evacuations").allow_stale(true);
            context.print_response(request, |list: &Vec<_>| format_evacuations(list)).await
        }
        EvacuationCommand::Message(upload) => {
            let request = upload.build_request(context, "/v1/site-assets/message")?;
            context.print_response(request, format_message).await
        }
        EvacuationCommand::Plan(upload) => {
            let request = upload.build_request(context, "/v1/site-assets/plan")?;
            context.print_response(request, format_plan).await
        }
        EvacuationCommand::Position { site, place, mut point, coordinates } => {
            point.extend(coordinates);
            anyhow::ensure!(
                point.iter().all(|value| value.is_finite()),
                "expected numbers, got {point:?}"
            );
            let places = [(place, (!point.is_empty()).then_some(point))].into();
            let markers = PlanMarkers { site, key, places };
            let request = Request::post_json("/v1/site-assets/markers", &markers);
            context.print_response(request, format_plan).await
        }
    }
}

fn build_status_request(query: &EvacuationQuery) -> Request {
    Request::get("/v1/evacuations/status").with_query(query).allow_stale(true)
}

/// Returns the answer of a control node that hears the site if there is one, and a client that prefers
/// that node. During a partition, it may be the node without a majority.
async fn fetch_status(
    context: &Context,
    request: Request,
) -> anyhow::Result<(Client, EvacuationStatus)> {
    let client = context.get_client();
    let status: EvacuationStatus = client.fetch_json(request.clone()).await?;
    if status.site_reachable {
        return Ok((client, status));
    }
    let parse_status = |body: &[u8]| {
        serde_json::from_slice(body).ok().filter(|status: &EvacuationStatus| status.site_reachable)
    };
    if let Some(status) = client.select_answer(&request, parse_status).await {
        return Ok((client, status));
    }
    print_diagnostic(format_args!(
        "warning: no reachable control node hears a relay of {:?}, so its devices may be in another \
         state; repeat the command at that site, or use a dispatcher's headset there",
        status.site
    ));
    Ok((client, status))
}

fn format_summary(status: &EvacuationStatus) -> String {
    let Some(evacuation) = &status.evacuation else {
        return format!("{} has had no evacuation", status.site);
    };
    let kind = if evacuation.drill { "evacuation drill" } else { "evacuation" };
    let state = match evacuation.ended_by.as_ref().zip(evacuation.ended_at) {
        Some((name, time)) => format!("ended by {name} at {}", format_time(time)),
        None => format!(
            "active, started by {} at {}",
            evacuation.started_by,
            format_time(evacuation.started_at)
        ),
    };
    let (confirmed_count, unconfirmed_count) = (status.confirmed.len(), status.unconfirmed.len());
    format!(
        "{kind} of {}: {state}; {confirmed_count} confirmed, {unconfirmed_count} unconfirmed",
        status.site
    )
}

fn format_roll_call(status: &EvacuationStatus) -> String {
    let rows = status.unconfirmed.iter().chain(&status.confirmed).map(|entry| {
        let suffix = match (entry.vacant, entry.guest) {
            (true, _) => " (vacant device)",
            (_, true) => " (guest)",
            _ => "",
        };
        let last_seen = match entry.online {
            true => "online".into(),
            false => format_optional(entry.last_seen.map(format_time)),
        };
        let state = entry.state.get_label().into();
        [
            format!("{}{suffix}", entry.name),
            state,
            last_seen,
            format_optional(entry.place.as_ref()),
            format_optional(entry.position.map(super::alerts::format_position)),
        ]
    });
    let table = format_table(["NAME", "STATE", "LAST SEEN", "PLACE", "POSITION"], rows);
    let table = status.evacuation.as_ref().map(|_| format!("\n{table}"));
    format_summary(status) + &table.unwrap_or_default()
}

fn format_evacuations(evacuations: &[Evacuation]) -> String {
    let rows = evacuations.iter().cloned().map(|evacuation| {
        [
            evacuation.id,
            evacuation.site,
            if evacuation.drill { "drill" } else { "real" }.into(),
            format_time(evacuation.started_at),
            evacuation.started_by,
            evacuation.ended_at.map_or("active".into(), format_time),
        ]
    });
    format_table(["ID", "SITE", "KIND", "STARTED", "BY", "ENDED"], rows)
}

fn format_message(assets: &SiteAssets) -> String {
    let SiteAssets { site, updated_relay_count, relay_count, .. } = assets;
    if assets.ahead_relay_count > 0 {
        return format!("{site} plays a message that the control group has lost; upload one again");
    }
    let message = match assets.message_duration_ms {
        Some(duration_ms) => format!("a message of {:.1} s", duration_ms as f64 / 1000.0),
        None => "no message, so devices sound a tone".into(),
    };
    format!("{site} has {message}; {updated_relay_count} of {relay_count} relays have that so far")
}

fn format_plan(assets: &SiteAssets) -> String {
    let plan = if assets.image_version.is_some() { "a plan" } else { "no plan" };
    let (count, total_count) = (assets.places.values().flatten().count(), assets.places.len());
    format!("{} has {plan}; {count} of {total_count} places have a position", assets.site)
}
