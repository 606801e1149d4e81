//! `ctl status`, `ctl quality` and `ctl watch`.

use quayvox_api::types::{ClusterStatus, NodeHealth, NodeLoad, Quality, QualityQuery};
use quayvox_api::{Request, StreamExt};
use quayvox_routing::Role;

use super::Context;
use super::output::{format_optional, format_table, format_time};
use crate::standard_streams::{is_output_open, print_bytes};

#[derive(clap::Subcommand)]
pub enum StatusCommand {
    /// Show each node's role, health, applied version and load
    #[command(after_help = "Example:\n  quayvox ctl status")]
    Status,
    /// Show the on-time share that listeners report, per site
    #[command(after_help = "Example:\n  quayvox ctl quality --window-s 600")]
    Quality {
        /// How far back to go, at most 7776000 (90 days); over 43200, in whole hours
        #[arg(long, default_value_t = 3600)]
        window_s: i64,
    },
    /// Print the live board as JSON lines: one snapshot, then increments
    #[command(after_help = "Example:\n  quayvox ctl watch | jq -c '.alerts // empty'")]
    Watch,
    /// List and acknowledge emergency alerts
    #[command(subcommand, after_help = "Example:\n  quayvox ctl alert list")]
    Alert(super::alerts::AlertCommand),
}

pub async fn run_command(command: StatusCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        StatusCommand::Status => {
            context.print_value(&context.get_client().get_status().await?, format_status)
        }
        StatusCommand::Quality { window_s } => {
            let query = QualityQuery { window_s: Some(window_s) };
            let request = Request::get("/v1/quality").with_query(&query).allow_stale(true);
            let client = super::history::create_client(context).await?;
            context.print_value(&client.fetch_json(request).await?, format_quality)
        }
        StatusCommand::Watch => watch_board(context).await,
        StatusCommand::Alert(command) => super::alerts::run_command(command, context).await,
    }
}

async fn watch_board(context: &Context) -> anyhow::Result<()> {
    let request = Request::get("/v1/board").allow_stale(true);
    let mut chunks = std::pin::pin!(context.get_client().open_stream(&request).await?);
    while let Some(chunk) = chunks.next().await {
        print_bytes(&chunk);
        if !is_output_open() {
            return Ok(());
        }
    }
    anyhow::bail!("the board's stream ended; run the command again")
}

pub fn format_status(status: &ClusterStatus) -> String {
    let format_load = |role, load: &NodeLoad| match role {
        Role::Control => format!("{} requests/s", load.requests_per_s),
        Role::Recorder => "-".into(),
        Role::Bridge => format!("{} calls and radios", load.headset_count),
        Role::Relay => format!(
            "{} headsets, {} primary, {} datagrams/s",
            load.headset_count, load.listener_count, load.sent_datagrams_per_s
        ),
    };
    // A control node of an earlier release passes on no node's version.
    let reports_versions = status.nodes.iter().any(|node| node.software_version.is_some());
    let rows = status.nodes.iter().map(|node| {
        [
            node.name.clone(),
            format!(
                "{}{}",
                node.role,
                if node.leader {
                    " (leader)"
                } else if node.spare {
                    " (spare)"
                } else {
                    ""
                }
            ),
            node.room.as_ref().map_or(node.site.clone(), |room| format!("{} ({room})", node.site)),
            format!("{:?}", node.health).to_lowercase(),
            match (&node.software_version, node.health) {
                (Some(version), _) => version.clone(),
                (None, NodeHealth::Unreachable) => "-".into(),
                (None, _) if reports_versions || node.name == status.node => "before 0.3.0".into(),
                (None, _) => "unknown".into(),
            },
            format_optional(node.applied_version),
            format_optional(node.load.as_ref().map(|load| format_load(node.role, load))),
        ]
    });
    let table =
        format_table(["NODE", "ROLE", "SITE", "HEALTH", "SOFTWARE", "VERSION", "LOAD"], rows);
    let ClusterStatus {
        node, version, lineage, user_count, online_user_count, channel_count, ..
    } = status;
    let problems = status.problems.iter().map(|problem| {
        format!("{}: {}\n", problem.severity.to_string().to_uppercase(), problem.message)
    });
    let mut text = format!(
        "version {version} of lineage {lineage}, as {node} sees it: {user_count} users, \
         {online_user_count} online, {channel_count} channels\n{}\n{table}",
        String::from_iter(problems)
    );
    if !status.has_majority {
        text += &format!("\n\nChanges are refused: {}", status.message);
    }
    text
}

fn format_quality(quality: &Quality) -> String {
    let format_percent =
        |percent: Option<f64>| format_optional(percent.map(|value| format!("{value:.2}%")));
    let rows = quality.sites.iter().map(|site| {
        let samples = || site.samples.iter();
        let frame_count: u64 = samples().map(|sample| sample.frame_count).sum();
        let weighted: f64 =
            samples().map(|sample| sample.on_time_percent * sample.frame_count as f64).sum();
        let worst =
            samples().min_by(|left, right| left.on_time_percent.total_cmp(&right.on_time_percent));
        [
            site.site.clone(),
            frame_count.to_string(),
            format_percent((frame_count > 0).then(|| weighted / frame_count as f64)),
            format_percent(worst.map(|sample| sample.on_time_percent)),
            format_optional(worst.map(|sample| format_time(sample.time))),
        ]
    });
    let worst_heading = format!("WORST {} S", quality.interval_s);
    let mut sections =
        vec![format_table(["SITE", "FRAMES", "ON TIME", &worst_heading, "WORST AT"], rows)];
    let periods = quality.sites.iter().flat_map(|site| {
        site.late_periods.iter().map(|period| {
            let percent = format_percent(Some(period.on_time_percent));
            [site.site.clone(), format_time(period.from), format_time(period.until), percent]
        })
    });
    if periods.clone().next().is_some() {
        sections.push(format_table(["SITE", "UNDER 99% FROM", "UNTIL", "ON TIME"], periods));
    }
    let outages = quality.sites.iter().flat_map(|site| {
        let periods = site.outages.iter();
        periods
            .map(|period| [site.site.clone(), format_time(period.from), format_time(period.until)])
    });
    if outages.clone().next().is_some() {
        let table = format_table(["SITE", "NO RELAY FROM", "UNTIL"], outages);
        sections.push(table + "\nON TIME omits the speech that was lost in these outages.");
    }
    let access_points = quality.access_points.iter().map(|point| {
        [
            point
                .place
                .as_ref()
                .map_or(point.bssid.clone(), |name| format!("{name} ({})", point.bssid)),
            point.site.clone(),
            format!("{:.0}", point.headset_count),
            format_percent(point.on_time_percent),
            format!("{:.0}%", point.contended_percent),
            format!("{:.0}%", point.congested_percent),
            format!("{:.1}%", point.loss_percent),
            format_optional(point.signal_dbm.map(|dbm| format!("{dbm} dBm"))),
            format!("{:.0}%", point.power_save_percent),
        ]
    });
    if access_points.len() > 0 {
        let headings = [
            "ACCESS POINT",
            "SITE",
            "HEADSETS",
            "ON TIME",
            "CONTENDED",
            "CONGESTED",
            "LOSS",
            "SIGNAL",
            "POWER SAVE",
        ];
        sections.push(format_table(headings, access_points));
    }
    sections.extend(format_sound_devices(&quality.sound_devices));
    sections.extend(quality.gaps.iter().map(|gap| {
        let [from, until] = [gap.from, gap.until].map(format_time);
        format!("No record from {from} until {until}: this control node was not running.")
    }));
    sections.join("\n\n")
}

fn format_sound_devices(devices: &quayvox_api::types::SoundDeviceQuality) -> Option<String> {
    let rows = devices.slowest.iter().map(|headset| {
        [
            headset.name.clone(),
            headset.headset.to_string(),
            headset.site.clone(),
            format!("{} ms", headset.device_delay_ms),
            if headset.too_slow { "never" } else { "with spare airtime" }.into(),
        ]
    });
    (rows.len() > 0).then(|| {
        let table = format_table(["USER", "HEADSET", "SITE", "DEVICE DELAY", "MEETS 60 MS"], rows);
        let (slow_count, count) = (devices.too_slow_count, devices.headset_count);
        format!("{table}\nThe sound devices of {slow_count} of {count} headsets cannot meet 60 ms.")
    })
}
