//! `ctl backup`, `ctl restore` and `ctl recover`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use quayvox_api::types::{Acknowledgement, ClusterStatus, RecoveryStatus, RestoreQuery};
use quayvox_api::{Client, ClientConfig, Request, RequestError};
use quayvox_node::Credentials;

use super::status::format_status;
use super::{CommandError, Context};
use crate::standard_streams::print_diagnostic;

const RECOVERY_REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// The nodes may first wait this long for missing ones to answer or to stop serving, so the command's
/// timeout starts afterwards.
const RECOVERY_SAFETY_DELAY: Duration = Duration::from_secs(8);
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum RecoveryCommand {
    /// Save a consistent copy of users, channels, accounts, schedules and the audit log
    #[command(after_help = "Example:\n  quayvox ctl backup --output port.backup")]
    Backup {
        /// The file to write; it holds password hashes
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Replace all users and channels with a backup's, in one change
    #[command(after_help = "Example:\n  quayvox ctl restore port.backup --confirm")]
    Restore {
        file: PathBuf,
        /// Let the headsets and badges of users who were removed after the backup work again
        #[arg(long)]
        revive_removed_users: bool,
    },
    /// Show what blocks the control nodes' recovery; with --confirm, stop waiting for it
    #[command(after_help = "Example:\n  quayvox ctl recover --confirm\n\n\
        If every control disk is empty, first run `quayvox control --restore-disk BACKUP` on each node.")]
    Recover {
        /// A control node's credentials file; needed for a node whose disk holds no admin token
        #[arg(long, value_name = "FILE")]
        node_credentials: Option<PathBuf>,
        /// Only print an admin token that is valid for one hour, for when no other works
        #[arg(long, requires = "node_credentials")]
        issue_token: bool,
    },
}

pub async fn run_command(command: RecoveryCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        RecoveryCommand::Backup { output } => {
            context.download_file(Request::get("/v1/backup"), &output).await
        }
        RecoveryCommand::Restore { file, revive_removed_users } => {
            restore_backup(&file, revive_removed_users, context).await
        }
        RecoveryCommand::Recover { node_credentials, issue_token } => {
            let client = create_recovery_client(node_credentials.as_deref(), context)?;
            if !issue_token {
                return recover_cluster(&client, context).await;
            }
            let token: String =
                client.fetch_json(Request::post_json("/v1/recovery/token", &())).await?;
            context.print_value(&token, String::clone)
        }
    }
}

async fn restore_backup(
    path: &Path,
    revive_removed_users: bool,
    context: &Context,
) -> anyhow::Result<()> {
    context.allow_upload(path);
    let backup = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    ensure!(
        context.options.confirm,
        "a restore reverts every change to users and channels since the backup; \
         take a new backup, then pass --confirm"
    );
    let request = Request::post_bytes("/v1/restore", "application/octet-stream", backup.into());
    let request = request.with_query(&RestoreQuery {
        key: context.key.clone(),
        revive_removed_users,
        confirmed: true,
    });
    if context.options.wait {
        return context.report_change(context.get_client().fetch_json(request).await?).await;
    }
    context
        .print_response(request, |restored: &Acknowledgement| {
            format!("acknowledged: version {} of lineage {}", restored.version, restored.lineage)
        })
        .await
}

fn create_recovery_client(credentials: Option<&Path>, context: &Context) -> anyhow::Result<Client> {
    let tls = credentials.map(Credentials::load).transpose()?.map(|credentials| credentials.tls);
    Ok(Client::new(ClientConfig {
        identity: tls.map(|tls| (tls.certificate, tls.private_key)),
        timeout: RECOVERY_REQUEST_TIMEOUT,
        ..context.client_config.clone()
    })?)
}

async fn recover_cluster(client: &Client, context: &Context) -> anyhow::Result<()> {
    let statuses = collect_statuses(client, Request::get("/v1/recovery")).await?;
    context.print_value(&statuses, |statuses| {
        let texts: Vec<_> =
            statuses.iter().map(|recovery| format_status(&recovery.status)).collect();
        texts.join("\n\n")
    })?;
    if is_any_ready(&statuses) {
        print_diagnostic("The cluster accepts changes, so there is nothing to force.");
        return Ok(());
    }
    ensure!(
        context.options.confirm,
        "forcing recovery loses the acknowledged changes that only unreachable nodes or damaged \
         disks hold, and removes the unreachable control nodes if the rest are no majority; start \
         those nodes, or make sure that they stay down and pass --confirm"
    );
    let force_recovery = async || {
        let statuses = collect_statuses(client, Request::post_json("/v1/recovery", &())).await;
        statuses.is_ok_and(|statuses| is_any_ready(&statuses))
    };
    let first_attempts = tokio::time::timeout(RECOVERY_SAFETY_DELAY, async {
        while !force_recovery().await {
            tokio::time::sleep(CONFIRMATION_INTERVAL).await;
        }
    });
    if first_attempts.await.is_err() && !context.wait_until(force_recovery).await {
        let statuses = collect_statuses(client, Request::get("/v1/recovery")).await?;
        let leader = statuses
            .iter()
            .find(|recovery| recovery.status.leader.as_ref() == Some(&recovery.status.node));
        let ClusterStatus { node, message, .. } = &leader.unwrap_or(&statuses[0]).status;
        let message =
            format!("changes are still refused; repeat the command. {node} reports: {message}");
        return Err(CommandError::NotInEffect(message).into());
    }
    print_diagnostic("The cluster accepts changes again.");
    Ok(())
}

fn is_any_ready(statuses: &[RecoveryStatus]) -> bool {
    statuses.iter().any(|status| !status.blocked)
}

/// Returns the answers of the reachable nodes, of which there is at least one.
async fn collect_statuses(
    client: &Client,
    request: Request,
) -> anyhow::Result<Vec<RecoveryStatus>> {
    let (mut statuses, mut rejection) = (Vec::new(), None);
    for result in client.broadcast_request(&request).await {
        match result {
            Ok(body) => statuses.push(serde_json::from_slice(&body)?),
            Err(error @ RequestError::Invalid(_)) => rejection = Some(error),
            Err(_) => {}
        }
    }
    // A node that the recovery excluded has discarded its tokens.
    if let Some(error) = rejection.filter(|_| !is_any_ready(&statuses)) {
        return Err(error.into());
    }
    ensure!(!statuses.is_empty(), RequestError::Refused("no control node is reachable".into()));
    Ok(statuses)
}
