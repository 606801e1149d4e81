//! `ctl guest`, and the links of workers' pages.

use quayvox_api::Request;
use quayvox_api::jiff::{Span, SpanRelativeTo, Unit};
use quayvox_api::types::*;

use super::output::{format_optional, format_table, format_time};
use super::users::ListOptions;
use super::{CommandError, Context};
use crate::qr_code::format_page_link;

#[derive(clap::Subcommand)]
pub enum GuestCommand {
    /// Give a visitor one channel, and print the link and QR code for one phone
    #[command(
        after_help = "Example:\n  quayvox ctl guest add 'Lorry 17' --channel Gate --expires 2h"
    )]
    Add {
        /// Everyone sees it with " (guest)" appended
        name: String,
        /// It may be neither safety-critical nor patched to such a channel
        #[arg(long)]
        channel: String,
        /// How long the access lasts, such as 45m, 2h or 3d; at most 30 days
        #[arg(long, value_name = "DURATION", default_value = "2h", value_parser = parse_lifetime_s)]
        expires: u64,
        /// The site whose dispatchers administer the guest [default: the channel's]
        #[arg(long)]
        site: Option<String>,
        /// The guest hears the channel, and cannot talk
        #[arg(long)]
        listen_only: bool,
    },
    /// End a guest's access and link at once
    #[command(after_help = "Example:\n  quayvox ctl guest remove 'Lorry 17' --wait")]
    Remove { name: String },
    /// List guests, the next to expire first
    #[command(after_help = "Example:\n  quayvox ctl guest list --site North")]
    List(ListOptions),
}

fn parse_lifetime_s(text: &str) -> Result<u64, &'static str> {
    let span = text.trim().to_lowercase().parse::<Span>().ok();
    let total_s =
        span.and_then(|span| span.total((Unit::Second, SpanRelativeTo::days_are_24_hours())).ok());
    let total_s = total_s.filter(|total_s| (1.0..=30.0 * 86_400.0).contains(total_s));
    total_s
        .map(|total_s| total_s as u64)
        .ok_or("expected 1s to 30d, with a unit, such as 45m or 2h")
}

pub async fn run_command(command: GuestCommand, context: &Context) -> anyhow::Result<()> {
    let key = context.key.clone();
    match command {
        GuestCommand::Add { name, channel, expires: lifetime_s, site, listen_only } => {
            let body = GuestRequest { key, name, channel, lifetime_s, site, listen_only };
            let request = Request::post_json("/v1/guests", &body);
            let guest: AddedGuest = context.get_client().fetch_json(request).await?;
            context.print_value(&guest, |guest| format_link(&guest.link))?;
            if context.options.wait {
                context.require_effect(guest.version).await.map_err(CommandError::NotInEffect)?;
            }
            Ok(())
        }
        GuestCommand::Remove { name } => {
            let request = Request::post_json("/v1/guests/remove", &GuestRemoval { key, name });
            context.report_change(context.get_client().fetch_json(request).await?).await
        }
        GuestCommand::List(options) => {
            let format_text = |guests: &Vec<_>| format_guests(guests);
            context.print_response(options.into_request("/v1/guests"), format_text).await
        }
    }
}

pub async fn print_page_link(
    user: String,
    lifetime_s: Option<u64>,
    context: &Context,
) -> anyhow::Result<()> {
    let body = PageLinkRequest { key: context.key.clone(), user, lifetime_s };
    context
        .print_response(Request::post_json("/v1/enrolment-tokens/page", &body), format_link)
        .await
}

fn format_link(link: &PageLink) -> String {
    let expiry = format_time(link.expires_at);
    format!("For {}, on one device, until {expiry}:\n{}", link.name, format_page_link(link))
}

fn format_guests(guests: &[GuestDetails]) -> String {
    let rows = guests.iter().map(|guest| {
        let state = match (guest.enrolled, guest.online) {
            (false, _) => "link unused",
            (true, true) => "online",
            (true, false) => "offline",
        };
        [
            guest.name.clone(),
            format_optional(guest.channel.as_ref()),
            format_optional(guest.site.as_ref()),
            state.into(),
            format_time(guest.expires_at),
        ]
    });
    format_table(["NAME", "CHANNEL", "SITE", "STATE", "EXPIRES"], rows)
}

#[test]
fn a_lifetime_needs_a_unit_and_is_at_most_30_days() {
    for (text, expected_s) in [("2h", 7200), ("1h 30m", 5400), ("2 Hours", 7200), ("3d", 259_200)] {
        assert_eq!(parse_lifetime_s(text), Ok(expected_s));
    }
    for text in ["2", "0s", "-1h", "31d", "1mo", ""] {
        assert!(parse_lifetime_s(text).is_err(), "{text}");
    }
}
