//! `ctl history`.

use std::path::PathBuf;
use std::time::Duration;

use quayvox_api::jiff::{SignedDuration, Timestamp};
use quayvox_api::types::{History, HistoryQuery};
use quayvox_api::{Client, Request, parse_end_time, parse_time};

use super::Context;
use super::output::{format_optional, format_table, format_time};

/// 90 days of a large cluster take a minute to read.
const MIN_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct HistoryArguments {
    /// How far back to go, at most 90
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(i64).range(1..=90))]
    days: i64,
    /// The start, instead of --days; local unless it has a UTC offset
    #[arg(long, value_name = "TIME", conflicts_with = "days")]
    from: Option<String>,
    /// The end; the default is now
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// Show only this site
    #[arg(long)]
    site: Option<String>,
    /// Show only the access points and channels whose name contains this
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// Write every row of this table, for each interval, to --output
    #[arg(long, value_name = "TABLE", requires = "output",
        value_parser = ["sites", "access-points", "channels", "relays"])]
    csv: Option<String>,
    /// The CSV file to write
    #[arg(long, value_name = "FILE", requires = "csv")]
    output: Option<PathBuf>,
    /// The hours in one row of the file: 1, 2, 4, 8, 12 or 24
    #[arg(long, value_name = "HOURS", requires = "csv")]
    interval_h: Option<i64>,
    /// Write the file as the console does, for a spreadsheet: semicolons, decimal commas, and times in this IANA zone
    #[arg(long, value_name = "ZONE", requires = "csv")]
    time_zone: Option<String>,
}

pub async fn run_command(arguments: HistoryArguments, context: &Context) -> anyhow::Result<()> {
    let HistoryArguments { days, from, until, site, search, csv, output, interval_h, time_zone } =
        arguments;
    let until = until.map(|text| parse_end_time(&text, time_zone.as_deref())).transpose()?;
    let from = match from {
        Some(text) => parse_time(&text, time_zone.as_deref())?,
        None => until
            .unwrap_or_else(Timestamp::now)
            .checked_sub(SignedDuration::from_hours(24 * days))?,
    };
    let query = HistoryQuery { from: Some(from), until, site, search, interval_h, time_zone };
    let client = create_client(context).await?;
    if let Some((table, path)) = csv.zip(output) {
        let request = Request::get(&format!("/v1/history/csv/{table}"));
        let body = client.send_request(request.with_query(&query).allow_stale(true)).await?;
        return context.save_file(&body, &path);
    }
    let request = Request::get("/v1/history").with_query(&query).allow_stale(true);
    context.print_value(&client.fetch_json(request).await?, format_history)
}

/// A first read has the usual timeout, so that a cluster that is down is reported promptly.
pub async fn create_client(context: &Context) -> anyhow::Result<Client> {
    context.get_client().send_request(Request::get("/v1/session").allow_stale(true)).await?;
    Ok(context.get_client().with_timeout(context.client_config.timeout.max(MIN_TIMEOUT)))
}

fn format_percent(percent: Option<f64>) -> String {
    format_optional(percent.map(|value| format!("{value:.2}%")))
}

fn format_duration(duration_s: u64) -> String {
    format!("{}:{:02}:{:02}", duration_s / 3600, duration_s / 60 % 60, duration_s % 60)
}

fn format_bad_hours(count: u32, first: Option<Timestamp>) -> String {
    first.map_or("0".into(), |time| format!("{count} since {}", format_time(time)))
}

fn format_history(history: &History) -> String {
    let sites = history.sites.iter().map(|row| {
        let total = &row.total;
        [
            row.name.clone(),
            format_percent(total.on_time_percent),
            format!("{} ({})", total.outage_count, format_duration(total.outage_s)),
            format_bad_hours(total.bad_hour_count, total.first_bad_hour),
            total.peak_user_count.to_string(),
            format_optional(total.peak_time.map(format_time)),
            total.peak_talker_count.to_string(),
        ]
    });
    let access_points = history.access_points.iter().map(|row| {
        let total = &row.total;
        [
            row.name.clone(),
            row.site.clone(),
            format_percent(total.on_time_percent),
            format!("{:.1}%", total.loss_percent),
            total.dropout_count.to_string(),
            format_bad_hours(total.bad_hour_count, total.first_bad_hour),
            total.peak_headset_count.to_string(),
            format!("{}%", total.headroom_percent),
        ]
    });
    let channels = history.channels.iter().map(|row| {
        let busiest = format!("{:.0}%", row.total.busiest_hour_percent);
        [row.name.clone(), row.site.clone(), format_duration(row.total.talk_s), busiest]
    });
    let relays = history.relays.iter().map(|row| {
        [
            row.name.clone(),
            row.site.clone(),
            row.total.peak_listener_count.to_string(),
            format_optional(row.total.headroom_percent.map(|percent| format!("{percent}%"))),
            format_duration(row.total.overloaded_s),
            format_duration(row.total.unreachable_s),
        ]
    });
    let describe_omissions = |listed_count: usize, count: usize| match count - listed_count {
        0 => String::new(),
        omitted_count => format!("\nand {omitted_count} more; see --search and --csv"),
    };
    let mut sections = vec![
        format!("From {} until {}", format_time(history.from), format_time(history.until)),
        format_table(
            ["SITE", "ON TIME", "OUTAGES", "BAD HOURS", "PEAK USERS", "PEAK AT", "PEAK TALKERS"],
            sites,
        ),
        format_table(
            [
                "ACCESS POINT",
                "SITE",
                "ON TIME",
                "LOSS",
                "DROPOUTS",
                "BAD HOURS",
                "PEAK HEADSETS",
                "HEADROOM",
            ],
            access_points,
        ) + &describe_omissions(history.access_points.len(), history.access_point_count),
        format_table(["CHANNEL", "SITE", "TALK TIME", "BUSIEST HOUR"], channels)
            + &describe_omissions(history.channels.len(), history.channel_count),
        format_table(
            ["RELAY", "SITE", "PEAK LISTENERS", "HEADROOM", "OVERLOADED", "UNREACHABLE"],
            relays,
        ),
    ];
    sections.extend(history.gaps.iter().map(|gap| {
        format!("No record from {} until {}.", format_time(gap.from), format_time(gap.until))
    }));
    sections.join("\n\n")
}
