//! Structured logs on standard error. Records that it does not accept in time are lost.

use std::io::IsTerminal;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tracing_subscriber::EnvFilter;

use crate::side_output::SideOutput;

/// The environment variable that overrides `level` with a `tracing` filter.
const FILTER_VARIABLE: &str = "QUAYVOX_LOG";

static STANDARD_ERROR: LazyLock<SideOutput> = LazyLock::new(|| {
    SideOutput::spawn("log", std::io::stderr()).expect("a starting process can create a thread")
});

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LogConfig {
    pub level: LogLevel,
    pub format: LogFormat,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Installs the process's logger. Later calls have no effect.
pub fn init_logging(config: LogConfig) {
    let filter = EnvFilter::try_from_env(FILTER_VARIABLE)
        .unwrap_or_else(|_| EnvFilter::new(format!("error,quayvox={:?}", config.level)));
    let output = &*STANDARD_ERROR;
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || output);
    let _already_installed = match config.format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
}

/// Logs at level debug if `work` takes long enough to delay a change noticeably.
pub(crate) fn log_if_slow<T>(kind: &str, work: impl FnOnce() -> T) -> T {
    const MIN_DURATION: Duration = Duration::from_millis(20);
    let started_at = Instant::now();
    let result = work();
    if started_at.elapsed() >= MIN_DURATION {
        tracing::debug!(duration_ms = started_at.elapsed().as_millis(), "slow {kind}");
    }
    result
}

pub(crate) fn get_lost_record_count() -> u64 {
    LazyLock::get(&STANDARD_ERROR).map_or(0, SideOutput::get_lost_count)
}

/// Gives queued records a bounded time to be written. Call it before the process ends.
pub fn flush_log() {
    LazyLock::get(&STANDARD_ERROR).into_iter().for_each(SideOutput::flush_records);
}

/// Writes `message` to standard error after the queued records, and then calls `flush_log`.
pub fn write_final_message(message: String) {
    STANDARD_ERROR.queue_record(message.into());
    flush_log();
}
