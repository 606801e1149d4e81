//! Enrolment by a command, or by a service at its first start.

use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use quayvox_client_core::enrolment::{self, EnrolmentToken, RequestError};
use quayvox_node::Credentials;

const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// After a rejection, which only an operator can resolve.
const REJECTION_RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Redeems `token` for a certificate of a new private key, and writes both to `path`.
pub fn enrol_headset(
    token: &str,
    label: Option<&str>,
    path: &Path,
    overwrites: bool,
) -> anyhow::Result<Credentials> {
    let token: EnrolmentToken = token.parse()?;
    ensure!(overwrites || !path.exists(), "{} exists; add --force to replace it", path.display());
    enrolment::enrol_headset(&token, label, path)
}

/// Enrols unless `path` exists. It retries each failed request, and passes its error to `report_failure`.
pub fn enrol_at_first_start(
    token: &str,
    label: Option<&str>,
    path: &Path,
    report_failure: impl Fn(&anyhow::Error),
) -> anyhow::Result<()> {
    if path.try_exists()? {
        return Ok(());
    }
    let (token, mut interval) = (token.parse()?, MIN_RETRY_INTERVAL);
    while let Err(error) = enrolment::enrol_headset(&token, label, path) {
        let delay = match error.downcast_ref() {
            None => return Err(error),
            Some(RequestError::Invalid(_)) => REJECTION_RETRY_INTERVAL,
            Some(_) => interval,
        };
        report_failure(&error);
        // The devices of a rack start together.
        std::thread::sleep(delay.mul_f64(rand::random_range(0.5..1.0)));
        interval = (interval * 2).min(MAX_RETRY_INTERVAL);
    }
    Ok(())
}
