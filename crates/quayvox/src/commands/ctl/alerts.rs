//! `ctl alert`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use quayvox_api::Request;
use quayvox_api::jiff::Timestamp;
use quayvox_api::types::{Alert, AlertQuery, AlertRequest, EscalationTimeout, Position};

use super::Context;
use super::output::{format_optional, format_table, format_time};

#[derive(clap::Subcommand)]
pub enum AlertCommand {
    /// List active and recently acknowledged alerts
    #[command(after_help = "Example:\n  quayvox ctl alert list")]
    List {
        /// Also list the alerts acknowledged after this time; local unless it has a UTC offset
        #[arg(long, value_name = "TIME", value_parser = super::audit::parse_local_time)]
        since: Option<Timestamp>,
        /// Only the open alerts of this place, as `alert places` names it
        #[arg(long, conflicts_with = "since")]
        place: Option<String>,
    },
    /// Count the open alerts at each place, the oldest first
    #[command(after_help = "Example:\n  quayvox ctl alert places")]
    Places,
    /// List each site's escalation timeout, which `site update --escalation-timeout` changes
    #[command(after_help = "Example:\n  quayvox ctl alert timeouts")]
    Timeouts,
    /// Acknowledge alerts, which tells their senders and stops their repetition
    #[command(after_help = "Examples:\n  quayvox ctl alert acknowledge 12-9f3c41d07be2a655\n  \
        quayvox ctl alert acknowledge --place 'north, access point 02:00:5e:10:00:01'")]
    Acknowledge {
        #[arg(value_name = "ID", required_unless_present = "place")]
        ids: Vec<String>,
        /// Each alert that is open at this place now, as `alert places` names it
        #[arg(long, conflicts_with = "ids")]
        place: Option<String>,
    },
}

#[derive(serde::Serialize)]
struct Place {
    place: String,
    sender_count: usize,
    first_raised_at: Timestamp,
}

pub async fn run_command(command: AlertCommand, context: &Context) -> anyhow::Result<()> {
    let request = match command {
        AlertCommand::List { since, place: None } => build_list_request(since),
        AlertCommand::List { place: Some(place), .. } => {
            let alerts = fetch_place_alerts(context, &place).await?;
            return context.print_value(&alerts, |alerts| format_alerts(alerts));
        }
        AlertCommand::Places => {
            let places = summarize_places(fetch_open_alerts(context).await?);
            return context.print_value(&places, |places| format_places(places));
        }
        AlertCommand::Timeouts => {
            let format_timeouts = |timeouts: &Vec<EscalationTimeout>| {
                let rows =
                    timeouts.iter().map(|row| [row.site.clone(), format!("{} s", row.timeout_s)]);
                format_table(["SITE", "ESCALATES AFTER"], rows)
            };
            let request = Request::get("/v1/alerts/escalation-timeouts");
            return context.print_response(request, format_timeouts).await;
        }
        AlertCommand::Acknowledge { mut ids, place } => {
            let mut request = AlertRequest::default();
            match place {
                Some(place) => {
                    let alerts = fetch_place_alerts(context, &place).await?;
                    request.ids = Some(alerts.into_iter().map(|alert| alert.id).collect());
                }
                None if ids.len() == 1 => request.id = ids.pop(),
                None => request.ids = Some(ids),
            }
            Request::post_json("/v1/alerts/acknowledge", &request).allow_minority()
        }
    };
    context.print_response(request, |alerts: &Vec<_>| format_alerts(alerts)).await
}

fn build_list_request(since: Option<Timestamp>) -> Request {
    Request::get("/v1/alerts").with_query(&AlertQuery { since }).allow_stale(true)
}

async fn fetch_open_alerts(context: &Context) -> anyhow::Result<Vec<Alert>> {
    let mut alerts: Vec<Alert> = context.get_client().fetch_json(build_list_request(None)).await?;
    alerts.retain(|alert| alert.acknowledged_by.is_none());
    // A control node of release 0.2.1 reports only the site.
    for alert in alerts.iter_mut().filter(|alert| alert.place.is_empty()) {
        alert.place.clone_from(&alert.site);
    }
    Ok(alerts)
}

async fn fetch_place_alerts(context: &Context, place: &str) -> anyhow::Result<Vec<Alert>> {
    let mut alerts = fetch_open_alerts(context).await?;
    let folded_place = quayvox_routing::fold_name(place);
    alerts.retain(|alert| quayvox_routing::fold_name(&alert.place) == folded_place);
    ensure!(!alerts.is_empty(), "no alert is open at place {place:?}; see `ctl alert places`");
    Ok(alerts)
}

/// `alerts` are oldest first.
fn summarize_places(alerts: Vec<Alert>) -> Vec<Place> {
    let mut groups = BTreeMap::new();
    for Alert { place, user, raised_at, .. } in alerts {
        groups.entry(place).or_insert((raised_at, BTreeSet::new())).1.insert(user);
    }
    let mut places =
        Vec::from_iter(groups.into_iter().map(|(place, (first_raised_at, senders))| Place {
            place,
            sender_count: senders.len(),
            first_raised_at,
        }));
    places.sort_by_key(|place| place.first_raised_at);
    places
}

fn format_places(places: &[Place]) -> String {
    let rows = places.iter().map(|Place { place, sender_count, first_raised_at }| {
        [place.clone(), sender_count.to_string(), format_time(*first_raised_at)]
    });
    format_table(["PLACE", "SENDERS", "FIRST RAISED"], rows)
}

fn format_alerts(alerts: &[Alert]) -> String {
    let rows = alerts.iter().cloned().map(|alert| {
        let acknowledged_by = format_optional(alert.acknowledged_by);
        let raised =
            format_time(alert.raised_at) + if alert.provisional { " or earlier" } else { "" };
        let place = if alert.place.is_empty() { alert.site } else { alert.place };
        let position = format_optional(alert.position.map(format_position));
        let escalated = if alert.escalated { "yes" } else { "no" }.into();
        [alert.id, raised, alert.user_name, place, position, escalated, acknowledged_by]
    });
    format_table(
        ["ID", "RAISED", "USER", "PLACE", "POSITION", "ESCALATED", "ACKNOWLEDGED BY"],
        rows,
    )
}

pub(super) fn format_position(position: Position) -> String {
    let Position { latitude, longitude, accuracy_m, age_ms } = position;
    let accuracy = accuracy_m.map(|metres| format!(" ±{metres} m")).unwrap_or_default();
    format!("{latitude:.5}, {longitude:.5}{accuracy}, {} s ago", age_ms / 1000)
}
