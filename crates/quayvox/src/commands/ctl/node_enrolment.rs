//! `ctl node enrol`: creates a new node's directory, in the layout that `quayvox init` uses.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use quayvox_api::EnrolmentToken;
use quayvox_api::types::EnrolledNode;
use quayvox_cluster::{NodeDescription, NodeDirectory};
use quayvox_node::Credentials;
use quayvox_node::files::write_private_file;
use quayvox_node::pki::{SigningRequest, TlsCredentials};

use crate::standard_streams::print_line;

#[derive(clap::Args)]
pub struct EnrolOptions {
    /// The output of `node add` or `node replace`
    #[arg(value_name = "TOKEN")]
    enrolment_token: String,
    /// The node's directory; it must be empty or absent
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// A memory-backed directory [default: /run/quayvox/NAME]
    #[arg(long, value_name = "DIR")]
    runtime_dir: Option<PathBuf>,
    /// The TCP address of /metrics, /healthz, /readyz and /status
    #[arg(long, value_name = "ADDRESS")]
    monitoring_listen: Option<SocketAddr>,
}

pub async fn enrol_node(options: EnrolOptions, is_json: bool) -> anyhow::Result<()> {
    let EnrolOptions { enrolment_token, directory, runtime_dir, monitoring_listen } = options;
    let token: EnrolmentToken = enrolment_token.parse()?;
    let runtime_dir = runtime_dir.map(std::path::absolute).transpose()?;
    fs::create_dir_all(&directory).with_context(|| format!("cannot create {directory:?}"))?;
    ensure!(
        fs::read_dir(&directory)?.next().is_none(),
        "--directory must be empty, got {directory:?}"
    );
    // Proves that the directory is writable before the token is used up.
    let config_path = directory.join(NodeDirectory::CONFIG);
    write_private_file(&config_path, b"")?;
    fs::remove_file(&config_path)?;

    let SigningRequest { private_key, request } = SigningRequest::generate()?;
    let EnrolledNode { node, certificate, ca_certificate, ca_private_key, topology } =
        quayvox_api::enrol_node(&token, &request).await?;
    let node = topology.nodes.get(&node).context("the node was removed")?.clone();
    let tls = TlsCredentials { ca_certificate, certificate, private_key };
    Credentials::new(&node.name, node.site, topology.into(), tls)
        .save(&directory.join(NodeDirectory::CREDENTIALS))?;
    if let Some(key) = ca_private_key {
        write_private_file(&directory.join(NodeDirectory::CA_KEY), key.as_bytes())?;
    }
    let description = NodeDescription::new(&node.name, node.role, "", node.address);
    NodeDescription { runtime_dir, monitoring_listen, ..description }
        .build_config()
        .save(&config_path)?;
    quayvox_node::ownership::inherit_owner(&directory.canonicalize()?)?;
    if is_json {
        let config = config_path.to_string_lossy();
        let report = serde_json::json!({"name": node.name, "role": node.role, "config": config});
        print_line(report);
        return Ok(());
    }
    print_line(format_args!(
        "Enrolled {}. Start it with:\n  quayvox {} --config {}",
        node.name,
        node.role,
        config_path.display()
    ));
    Ok(())
}
