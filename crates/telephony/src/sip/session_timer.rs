//! Session timers (RFC 4028), which end a call whose peer is gone even while no RTP is expected.

use std::time::Duration;

use rsipstack::sip::prelude::HeadersExt;
use rsipstack::sip::{Header, Request, Response, StatusCode};
use tokio::time::Instant;

use super::incoming::Refusal;

const MIN_INTERVAL_SECONDS: u32 = 90;
const MAX_EXPIRY_LEAD: Duration = Duration::from_secs(32);

#[derive(Clone, Copy)]
pub(super) struct SessionTimer {
    pub interval_seconds: u32,
    /// The bridge refreshes at `deadline`. Otherwise the session expires then.
    pub is_refresher: bool,
    pub deadline: Instant,
}

/// Returns the seconds in the header `name`, and its `refresher` parameter.
pub(super) fn parse_interval(
    message: &impl HeadersExt,
    name: &str,
) -> Option<(u32, Option<String>)> {
    let value = message.header_value(name)?.to_ascii_lowercase().replace([' ', '\t'], "");
    let mut parts = value.split(';');
    let seconds = parts.next()?.parse().ok()?;
    Some((seconds, parts.find_map(|part| part.strip_prefix("refresher=")).map(String::from)))
}

impl SessionTimer {
    pub fn start(interval_seconds: u32, is_refresher: bool) -> Self {
        let interval = Duration::from_secs(interval_seconds.into());
        let delay =
            if is_refresher { interval / 2 } else { interval - MAX_EXPIRY_LEAD.min(interval / 3) };
        Self { interval_seconds, is_refresher, deadline: Instant::now() + delay }
    }

    /// Returns the timer that `request` asks for, and the headers of its 200 response.
    pub fn handle_request(
        request: &Request,
        default_seconds: u32,
    ) -> Result<(Self, Vec<Header>), Refusal> {
        let min_seconds = MIN_INTERVAL_SECONDS.min(default_seconds);
        let supports_timer = ["Supported", "Require"]
            .iter()
            .any(|name| request.header_contains_token(name, "timer"));
        let peer_min_seconds = parse_interval(request, "Min-SE").map_or(0, |(seconds, _)| seconds);
        let (seconds, refresher) = parse_interval(request, "Session-Expires")
            .unwrap_or((default_seconds.max(peer_min_seconds), Some("uas".into())));
        if seconds < min_seconds && supports_timer {
            return Err(Refusal::new(
                StatusCode::SessionIntervalTooSmall,
                "Session-Expires is too small",
            )
            .with_header(Header::MinSE(min_seconds.to_string().into())));
        }
        let timer = Self::start(
            seconds.max(min_seconds),
            !supports_timer || refresher.as_deref() == Some("uas"),
        );
        let mut headers = timer.create_headers(if timer.is_refresher { "uas" } else { "uac" });
        headers.extend(supports_timer.then(|| Header::Require("timer".into())));
        Ok((timer, headers))
    }

    /// Returns the headers of an INVITE from the bridge.
    pub fn create_request_headers(&self) -> Vec<Header> {
        self.create_headers("uac")
    }

    /// If the peer has no timers, the bridge refreshes on its own.
    pub fn handle_response(&mut self, response: &Response) {
        let (seconds, refresher) =
            parse_interval(response, "Session-Expires").unwrap_or((self.interval_seconds, None));
        let min_seconds = MIN_INTERVAL_SECONDS.min(self.interval_seconds);
        *self = Self::start(seconds.max(min_seconds), refresher.as_deref() != Some("uas"));
    }

    fn create_headers(&self, refresher: &str) -> Vec<Header> {
        vec![
            Header::Supported("timer".into()),
            Header::SessionExpires(
                format!("{};refresher={refresher}", self.interval_seconds).into(),
            ),
        ]
    }
}
