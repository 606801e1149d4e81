//! Options and operations that all `ctl` commands share.

use std::cell::{Cell, OnceCell};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use quayvox_api::types::{Acknowledgement, BadgeAssignment, ChangeRequest, Effect};
use quayvox_api::{Client, ClientConfig, ClusterFile, Request};
use quayvox_node::files::write_private_file;
use quayvox_routing::{Change, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::CommandError;
use crate::standard_streams::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct GlobalOptions {
    /// The cluster.json that `quayvox dev` or `quayvox init` wrote
    #[arg(long, global = true, env = "QUAYVOX_CLUSTER", value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// An API token to use instead of the cluster file's
    #[arg(long, global = true, env = "QUAYVOX_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// Print JSON
    #[arg(long, global = true)]
    pub json: bool,
    /// Return once the change is in effect: no headset can use the old routes
    #[arg(long, global = true)]
    pub wait: bool,
    /// Allow ending someone's speech or hearing in a safety-critical channel that is in use
    #[arg(long, global = true)]
    pub confirm: bool,
    /// The idempotency key: commands with the same key apply at most once [default: random]
    #[arg(long, global = true)]
    pub key: Option<String>,
    /// Fail unless this is the current version
    #[arg(long, global = true, value_name = "VERSION")]
    pub expected_version: Option<u64>,
    /// Fail if a named user, or an edited channel or account, has changed after this version
    #[arg(long, global = true, value_name = "VERSION")]
    pub base_version: Option<u64>,
    /// The time limit, retries and --wait included; the default grows with an uploaded file
    #[arg(long, global = true, value_parser = clap::value_parser!(u64).range(100..=3_600_000))]
    #[arg(env = "QUAYVOX_TIMEOUT_MS", default_value_t = ClientConfig::DEFAULT_TIMEOUT.as_millis() as u64)]
    pub timeout_ms: u64,
}

pub struct Context {
    pub options: GlobalOptions,
    pub cluster_path: PathBuf,
    pub client_config: ClientConfig,
    pub key: String,
    client: Client,
    deadline: OnceCell<Instant>,
    upload_time: Cell<Duration>,
}

impl Context {
    pub fn new(options: GlobalOptions, key: String) -> anyhow::Result<Self> {
        let cluster_path = options.cluster.clone().ok_or(CommandError::Usage(
            "no cluster file; pass --cluster DIR/cluster.json, or set QUAYVOX_CLUSTER",
        ))?;
        let mut config = ClusterFile::read_file(&cluster_path)?.to_client_config();
        config.token = options.token.clone().or(config.token);
        config.timeout = Duration::from_millis(options.timeout_ms);
        let deadline = OnceCell::new();
        Ok(Self {
            options,
            cluster_path,
            client: Client::new(config.clone())?,
            client_config: config,
            key,
            deadline,
            upload_time: Cell::default(),
        })
    }

    /// Returns a client whose timeout is what remains of the command's.
    pub fn get_client(&self) -> Client {
        self.client.with_timeout(self.get_deadline() - Instant::now())
    }

    /// The time limit starts at the first request, after any prompt or input.
    fn get_deadline(&self) -> Instant {
        *self.deadline.get_or_init(|| Instant::now() + self.client_config.timeout)
            + self.upload_time.get()
    }

    /// Extends the default time limit for a request that carries the file at `path`.
    pub fn allow_upload(&self, path: &Path) {
        const BYTES_PER_SECOND: u32 = 256 << 10;
        if self.client_config.timeout == ClientConfig::DEFAULT_TIMEOUT {
            let size = std::fs::metadata(path).map_or(0, |metadata| metadata.len());
            self.upload_time.set(Duration::from_secs(size) / BYTES_PER_SECOND);
        }
    }

    /// Polls `condition` until the command's time limit, and returns whether it held.
    pub async fn wait_until(&self, condition: impl AsyncFn() -> bool) -> bool {
        let poll = async {
            while !condition().await {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::time::timeout_at(self.get_deadline().into(), poll).await.is_ok()
    }

    pub async fn download_file(&self, request: Request, path: &Path) -> anyhow::Result<()> {
        self.save_file(&self.get_client().send_request(request).await?, path)
    }

    pub fn save_file(&self, body: &[u8], path: &Path) -> anyhow::Result<()> {
        write_private_file(path, body)?;
        let report = serde_json::json!({ "output": path.to_string_lossy(), "size": body.len() });
        self.print_value(&report, |_| format!("wrote {} bytes to {path:?}", body.len()))
    }

    /// Prints `value` as JSON with `--json`, and otherwise as `format_text` returns it.
    pub fn print_value<T: Serialize>(
        &self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        match self.options.json {
            true => print_line(serde_json::to_string(value)?),
            false => print_line(format_text(value)),
        }
        Ok(())
    }

    pub async fn print_response<T: Serialize + DeserializeOwned>(
        &self,
        request: Request,
        format_text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        self.print_value(&self.get_client().fetch_json(request).await?, format_text)
    }

    pub fn build_change_request(&self, change: impl Into<Change>) -> ChangeRequest {
        ChangeRequest {
            key: self.key.clone(),
            operations: change.into().operations,
            badges: Vec::new(),
            expected_version: self.options.expected_version.map(Version),
            base_version: self.options.base_version.map(Version),
            confirmed: self.options.confirm,
        }
    }

    /// Submits `change`, and prints its version.
    pub async fn submit_change(&self, change: impl Into<Change>) -> anyhow::Result<()> {
        self.submit_with_badges(change, Vec::new()).await
    }

    pub async fn submit_with_badges(
        &self,
        change: impl Into<Change>,
        badges: Vec<BadgeAssignment>,
    ) -> anyhow::Result<()> {
        let request = ChangeRequest { badges, ..self.build_change_request(change) };
        self.report_change(self.get_client().submit_change(&request).await?).await
    }

    /// Prints the version of an acknowledged change, after its effect with `--wait`.
    pub async fn report_change(&self, acknowledgement: Acknowledgement) -> anyhow::Result<()> {
        let version = acknowledgement.version;
        self.report_effect(acknowledgement, version).await
    }

    /// Like `report_change`, but `--wait` follows `awaited_version`.
    pub async fn report_effect(
        &self,
        acknowledgement: Acknowledgement,
        awaited_version: Version,
    ) -> anyhow::Result<()> {
        self.report_answer(&acknowledgement, acknowledgement.version, awaited_version).await
    }

    /// Like `report_effect`, for an `answer` that has the fields of an acknowledgement, and others.
    pub async fn report_answer(
        &self,
        answer: &impl Serialize,
        version: Version,
        awaited_version: Version,
    ) -> anyhow::Result<()> {
        let mut report = serde_json::to_value(answer)?;
        let mut text = format!("acknowledged: version {version}");
        let mut result = Ok(());
        if self.options.wait {
            result = self.require_effect(awaited_version).await;
            report["in_effect"] = result.is_ok().into();
            if result.is_ok() {
                text = format!("in effect: version {version}");
            }
        }
        self.print_value(&report, |_| text)?;
        Ok(result.map_err(CommandError::NotInEffect)?)
    }

    pub async fn require_effect(&self, version: Version) -> Result<(), String> {
        // A failure to read the effect must not be reported as a refusal of the change.
        match self.wait_for_effect(version).await {
            Ok(effect) if effect.in_effect => Ok(()),
            Ok(effect) => Err(format_effect(&effect)),
            Err(_) => Err(format!("no control node reported the effect of version {version}")),
        }
    }

    pub async fn wait_for_effect(&self, version: Version) -> anyhow::Result<Effect> {
        const LAST_REQUEST_ALLOWANCE: Duration = Duration::from_millis(150);
        let timeout = (self.get_deadline() - Instant::now()).saturating_sub(LAST_REQUEST_ALLOWANCE);
        let effect = self.client.wait_for_effect(version, timeout);
        Ok(tokio::time::timeout_at(self.get_deadline().into(), effect).await??)
    }
}

pub fn format_effect(effect: &Effect) -> String {
    let state = if effect.in_effect { "in effect" } else { "acknowledged, but not in effect yet" };
    let mut text = format!("version {} is {state}", effect.version);
    let headsets = effect
        .lagging_headsets
        .iter()
        .map(|headset| match &headset.last_seen {
            Some(seen) => format!("{} (last seen {:.0} at {})", headset.user, seen.time, seen.site),
            None => format!("{} (headset {}, not seen)", headset.user, headset.headset),
        })
        .collect();
    let lists = [
        (format!("lagging headsets ({})", effect.lagging_headset_count), &headsets),
        ("lagging relays".into(), &effect.lagging_relays),
        ("unreachable sites".into(), &effect.unreachable_sites),
    ];
    for (label, names) in lists.into_iter().filter(|(_, names)| !names.is_empty()) {
        text += &format!("; {label}: {}", names.join(", "));
    }
    text
}
