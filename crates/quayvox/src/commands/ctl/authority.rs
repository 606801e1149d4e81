//! `ctl ca`.

use std::time::{Duration, Instant};

use quayvox_api::types::{DeviceCertificate, RotationRequest, RotationStatus};
use quayvox_api::{Client, ClientConfig, ClusterFile, Request};
use quayvox_node::files::write_private_file;
use quayvox_routing::RotationPhase;

use super::output::{format_optional, format_table, format_time};
use super::{CommandError, Context};

pub const ROTATION_PATH: &str = "/v1/ca/rotation";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The wait for a phase ends once no device has completed it for a time in this range.
const MIN_PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);
/// Exceeds a device's longest retry delay.
const MAX_PROGRESS_TIMEOUT: Duration = Duration::from_secs(75);

#[derive(clap::Subcommand)]
pub enum AuthorityCommand {
    /// List the certificates of all nodes and headsets, the earliest expiry first
    #[command(after_help = "Example:\n  quayvox ctl ca certificates")]
    Certificates,
    /// Show the phase of a rotation, and the devices that it waits for
    #[command(after_help = "Example:\n  quayvox ctl ca status")]
    Status,
    /// Replace the CA, or continue doing so, and update the cluster file
    ///
    /// Exits with status 5 while devices lack the new CA. With --confirm it ends the old CA's trust
    /// without the remaining headsets, which must then enrol again. It also restarts a rotation whose
    /// CA has not reached every node.
    #[command(after_help = "Example:\n  quayvox ctl ca rotate")]
    Rotate,
}

pub async fn run_command(command: AuthorityCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        AuthorityCommand::Certificates => {
            let request = Request::get("/v1/certificates");
            context.print_response(request, |devices: &Vec<_>| format_devices(devices)).await
        }
        AuthorityCommand::Status => {
            context.print_response(Request::get(ROTATION_PATH), format_status).await
        }
        AuthorityCommand::Rotate => {
            let config = context.client_config.clone();
            let mut client = RotationClient { context, config, has_begun_phase: false };
            match rotate_authority(&mut client).await {
                Err(error) if client.has_begun_phase && !error.is::<CommandError>() => {
                    Err(CommandError::NotInEffect(format!(
                        "the rotation has begun, and was interrupted: {error:#}; check `ctl ca status`, \
                         and repeat this command with an API token, because the new CA ends each session"
                    ))
                    .into())
                }
                result => result,
            }
        }
    }
}

async fn rotate_authority(client: &mut RotationClient<'_>) -> anyhow::Result<()> {
    let context = client.context;
    let mut status = client.wait_for_devices().await?;
    // The only control node that held the new key may be lost.
    if context.options.confirm
        && status.phase == Some(RotationPhase::AddingTrust)
        && !status.pending_devices.is_empty()
    {
        client.begin_phase(RotationPhase::AddingTrust).await?;
        status = client.wait_for_devices().await?;
    }
    let mut is_finished = false;
    let may_skip = |device: &DeviceCertificate| context.options.confirm && device.headset.is_some();
    while !is_finished && status.pending_devices.iter().all(may_skip) {
        let phase =
            status.phase.and_then(RotationPhase::get_next).unwrap_or(RotationPhase::AddingTrust);
        is_finished = !client.begin_phase(phase).await?.is_rotating();
        status = client.wait_for_devices().await?;
    }
    context.print_value(&status, format_status)?;
    let remedy = match status.pending_devices.iter().find(|device| device.headset.is_none()) {
        Some(node) => format!("start, upgrade or remove node {:?}", node.name),
        None if is_finished => return Ok(()),
        None => "switch on or revoke the listed headsets, or pass --confirm to exclude them".into(),
    };
    let next_step =
        if is_finished { "it still trusts the previous CA" } else { "then repeat this command" };
    Err(CommandError::NotInEffect(format!("the rotation is incomplete: {remedy}; {next_step}"))
        .into())
}

/// Follows the API's change of CA, and keeps the cluster file usable at each step.
struct RotationClient<'a> {
    context: &'a Context,
    config: ClientConfig,
    has_begun_phase: bool,
}

impl RotationClient<'_> {
    async fn begin_phase(&mut self, phase: RotationPhase) -> anyhow::Result<RotationStatus> {
        let key = format!("{}/{}", self.context.key, phase as i32);
        let body = RotationRequest { key, phase, confirmed: self.context.options.confirm };
        // Fails before the phase begins if the file cannot take the new CA.
        self.write_ca_certificate(self.config.ca_certificate.clone())?;
        let status = self.fetch_status(Request::post_json(ROTATION_PATH, &body)).await?;
        self.has_begun_phase = true;
        Ok(status)
    }

    async fn fetch_status(&mut self, request: Request) -> anyhow::Result<RotationStatus> {
        let status: RotationStatus = Client::new(self.config.clone())?.fetch_json(request).await?;
        if status.ca_certificate != self.config.ca_certificate {
            self.write_ca_certificate(status.ca_certificate.clone())?;
        }
        Ok(status)
    }

    fn write_ca_certificate(&mut self, ca_certificate: String) -> anyhow::Result<()> {
        let path = &self.context.cluster_path;
        let file = ClusterFile { ca_certificate, ..ClusterFile::read_file(path)? };
        write_private_file(path, &serde_json::to_vec_pretty(&file)?)?;
        self.config.ca_certificate = file.ca_certificate;
        Ok(())
    }

    async fn wait_for_devices(&mut self) -> anyhow::Result<RotationStatus> {
        let started_at = Instant::now();
        let (mut min_count, mut progress_at) = (usize::MAX, started_at);
        loop {
            let status = self.fetch_status(Request::get(ROTATION_PATH)).await?;
            if status.pending_devices.len() < min_count {
                (min_count, progress_at) = (status.pending_devices.len(), Instant::now());
            }
            // A device's retry delay grows with the time for which its checks have failed.
            let timeout =
                (progress_at - started_at).clamp(MIN_PROGRESS_TIMEOUT, MAX_PROGRESS_TIMEOUT);
            if min_count == 0 || progress_at.elapsed() >= timeout {
                return Ok(status);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn format_status(status: &RotationStatus) -> String {
    let state = match status.phase {
        None | Some(RotationPhase::Finished) => "is the cluster's CA",
        Some(RotationPhase::AddingTrust) => "is being distributed to the nodes",
        Some(RotationPhase::RenewingHeadsets) => "is certifying the headsets",
        Some(RotationPhase::RenewingNodes) => "is certifying the nodes",
    };
    let summary = format!("{} {state}", status.authority);
    match &status.pending_devices[..] {
        [] => summary,
        devices => format!("{summary}. A rotation waits for:\n{}", format_devices(devices)),
    }
}

fn format_devices(devices: &[DeviceCertificate]) -> String {
    let rows =
        devices.iter().cloned().map(|DeviceCertificate { name, headset, expires_at, issuer }| {
            [
                name,
                format_optional(headset),
                format_optional(expires_at.map(format_time)),
                format_optional(issuer),
            ]
        });
    format_table(["NODE OR USER", "HEADSET", "EXPIRES", "CA"], rows)
}
