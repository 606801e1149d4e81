//! One attempt to post an event, signed as in Standard Webhooks 1.0.

use std::time::Duration;

use anyhow::{Context, ensure};
use data_encoding::BASE64;
use jiff::Timestamp;
use quayvox_control::Webhook;
use reqwest::{StatusCode, Url};
use ring::hmac;

use super::events::Event;
use crate::outbound_http::{build_client, require_encryption};

const MAX_URL_LENGTH: usize = 2048;
/// A longer segment of a path may be a token.
const MAX_SHOWN_SEGMENT_LENGTH: usize = 19;
const REDACTED: &str = "***";

/// Its text has no part of the URL.
#[derive(Debug, thiserror::Error)]
pub enum PostError {
    #[error("the receiver answered {0}")]
    Status(StatusCode),
    #[error("the receiver did not answer within {} s", .0.as_secs())]
    Timeout(Duration),
    #[error("{0}")]
    Transport(String),
}

impl PostError {
    /// Returns whether the receiver may have refused only this event.
    pub(super) fn is_rejection(&self) -> bool {
        matches!(self, Self::Status(StatusCode::BAD_REQUEST | StatusCode::UNPROCESSABLE_ENTITY))
    }
}

pub fn parse_url(text: &str) -> anyhow::Result<Url> {
    ensure!(text.len() <= MAX_URL_LENGTH, "url must have at most {MAX_URL_LENGTH} bytes");
    let url = Url::parse(text.trim()).context("url must start with https://")?;
    require_encryption(&url)?;
    Ok(url)
}

/// Returns the URL without the parts that may be secret.
pub fn redact_url(webhook: &Webhook) -> String {
    let Ok(url) = Url::parse(&webhook.url) else { return webhook.origin.clone() };
    let segments = url.path().split('/');
    let segments =
        segments.map(|text| if text.len() > MAX_SHOWN_SEGMENT_LENGTH { REDACTED } else { text });
    let query = url.query().map(|_| format!("?{REDACTED}")).unwrap_or_default();
    format!("{}{}{query}", webhook.origin, Vec::from_iter(segments).join("/"))
}

fn compute_signature(secret: &[u8], id: &str, time_s: i64, body: &str) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
    let tag = hmac::sign(&key, format!("{id}.{time_s}.{body}").as_bytes());
    format!("v1,{}", BASE64.encode(tag.as_ref()))
}

/// Reads the system's CA certificates, so it blocks.
pub(super) fn connect(webhook: &Webhook) -> Result<reqwest::Client, PostError> {
    let client = parse_url(&webhook.url).and_then(|url| build_client(&url, None));
    client.map_err(|error| PostError::Transport(format!("{error:#}")))
}

pub(super) async fn post_event(
    client: &reqwest::Client,
    webhook: &Webhook,
    event: &Event,
    time: Timestamp,
    timeout: Duration,
) -> Result<(), PostError> {
    let time_s = time.as_second();
    let request = (client.post(&webhook.url).timeout(timeout))
        .header("content-type", "application/json")
        .header("user-agent", concat!("quayvox/", env!("CARGO_PKG_VERSION")))
        .header("webhook-id", &event.id)
        .header("webhook-timestamp", time_s)
        .header(
            "webhook-signature",
            compute_signature(&webhook.secret, &event.id, time_s, &event.body),
        )
        .body(event.body.clone());
    match request.send().await {
        Ok(response) if response.status().is_success() => Ok(()),
        Ok(response) => Err(PostError::Status(response.status())),
        Err(error) if error.is_timeout() => Err(PostError::Timeout(timeout)),
        Err(error) => {
            let error = anyhow::Error::new(error.without_url());
            Err(PostError::Transport(format!("the request failed: {}", error.root_cause())))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_signature_matches_the_example_of_standard_webhooks() {
        let secret = BASE64.decode(b"MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw").unwrap();
        let (id, body) = ("msg_p5jXN8AQM9LWM0D4loKWxJek", r#"{"test": 2432232314}"#);
        assert_eq!(
            compute_signature(&secret, id, 1614265330, body),
            "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="
        );
    }

    #[test]
    fn plain_http_is_accepted_only_for_loopback() {
        for text in
            ["https://port.example/a", "http://127.0.0.1:1/", "http://[::1]", "HTTP://localhost"]
        {
            assert!(parse_url(text).is_ok(), "{text}");
        }
        for text in [
            "http://user:secret@port.example/secret",
            "http://localhost.example",
            "ftp://localhost",
            "port.example",
            "",
        ] {
            let error = format!("{:#}", parse_url(text).unwrap_err());
            assert!(error.contains("https") && !error.contains("secret"), "{error}");
        }
    }

    #[test]
    fn a_listed_url_has_no_credential() {
        let url = "https://user:secret@port.example/hooks/0123456789abcdefghijklmn?token=secret";
        let (url, origin) = (url.into(), "https://port.example".into());
        let webhook = Webhook { url, origin, ..Webhook::default() };
        assert_eq!(redact_url(&webhook), "https://port.example/hooks/***?***");
    }
}
