//! Stores the retention with the recordings, because a successor's `node.toml` starts without it.

use std::io;
use std::path::Path;

use quayvox_node::files::{parse_file, write_private_file};

const FILE_NAME: &str = "retention_days.json";
const DEFAULT_DAYS: u32 = 30;

pub(super) struct Retention {
    pub days: u32,
    is_configured: bool,
    stored_days: Option<u32>,
}

impl Retention {
    pub fn new(directory: &Path, configured_days: Option<u32>) -> Self {
        let days = configured_days.unwrap_or(DEFAULT_DAYS);
        let mut retention =
            Self { days, is_configured: configured_days.is_some(), stored_days: None };
        if let Err(error) = retention.read_file(directory) {
            tracing::warn!(%error, "set recorder.retention_days");
        }
        retention
    }

    /// Keeps recordings for at least `days`, unless `recorder.retention_days` is set.
    pub fn inherit_days(&mut self, days: u32) {
        if !self.is_configured && days > self.days {
            tracing::info!(days, "recorder.retention_days is not set, so it is inherited");
            self.days = days;
        }
    }

    /// Fails if the retention depends on a file that cannot be read.
    pub fn read_file(&mut self, directory: &Path) -> io::Result<()> {
        let path = directory.join(FILE_NAME);
        let stored = match path.exists() {
            true => parse_file(&path, "retention", |text| serde_json::from_str(text)),
            false => Ok(DEFAULT_DAYS),
        };
        self.stored_days = stored.as_ref().ok().copied();
        if !self.is_configured {
            self.inherit_days(stored.map_err(io::Error::other)?);
        }
        Ok(())
    }

    pub fn write_file(&mut self, directory: &Path) -> io::Result<()> {
        if self.stored_days.map_or(self.is_configured, |days| days != self.days) {
            write_private_file(&directory.join(FILE_NAME), self.days.to_string().as_bytes())
                .map_err(io::Error::other)?;
            self.stored_days = Some(self.days);
        }
        Ok(())
    }
}
