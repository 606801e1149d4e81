//! Reads a backup, which is the encoded replicated state, and writes one to an empty disk.

use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use quayvox_control::{DeviceId, State, create_genesis_from_backup};
use quayvox_node::disk::is_same_cluster;
use quayvox_node::pki::{AuthoritySubject, CertificateAuthority, Subject, TlsCredentials};
use quayvox_node::trust::split_pem;
use quayvox_node::{Credentials, NodeConfig};
use quayvox_protocol::transport::Identity;
use quayvox_routing::{Node, NodeId, Role, Topology};

/// A restored node gets a new certificate if less than this remains of its own.
const MIN_CERTIFICATE_LIFETIME: Duration = Duration::from_hours(30 * 24);

pub(crate) fn decode_backup(backup: &[u8]) -> anyhow::Result<State> {
    State::decode(backup)
        .context("the file is not a usable backup; `quayvox ctl backup` writes one")
}

/// Returns the Unix time, which exceeds the lineage of any earlier recovery.
pub fn get_min_lineage() -> u32 {
    jiff::Timestamp::now().as_second().try_into().unwrap_or_default()
}

/// Returns whether `backup`, which decodes to `state`, is of the cluster with `ca_certificate` and
/// `topology`. A backup of format 1 or 2 does not name its cluster, so its nodes are compared.
pub(crate) fn is_own_backup(
    (backup, state): (&[u8], &State),
    ca_certificate: &str,
    topology: &Topology,
) -> anyhow::Result<bool> {
    let read_cluster = |pem| AuthoritySubject::from_pem(pem).map(|subject| subject.cluster);
    Ok(match &State::read_backup_ca_certificate(backup)? {
        Some(certificate) => read_cluster(certificate)? == read_cluster(ca_certificate)?,
        None => is_same_cluster(topology, &state.snapshot.topology),
    })
}

fn resolve_new_addresses(
    topology: &Topology,
    new_addresses: &[(String, SocketAddr)],
) -> anyhow::Result<Vec<(NodeId, SocketAddr)>> {
    let (mut moved, mut resolved) = (topology.clone(), Vec::new());
    for &(ref name, address) in new_addresses {
        let node = find_control_node(topology, name)?;
        ensure!(
            !address.ip().is_unspecified() && address.port() != 0,
            "the new address of {name:?} must be one that its peers can reach, got {address}"
        );
        moved.nodes.insert(node.id, Node { address, api_address: Some(address), ..node.clone() });
        resolved.push((node.id, address));
    }
    moved.check_new_addresses(topology)?;
    Ok(resolved)
}

fn read_backup(path: &Path) -> anyhow::Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {path:?}"))
}

/// Certifies a new key for `node`. It trusts each CA in `ca_certificate` whose key it holds, and the
/// oldest of them is the issuer.
fn issue_credentials(
    config: &NodeConfig,
    ca_certificate: &str,
    node: &Node,
) -> anyhow::Result<TlsCredentials> {
    let ca_key = config.control.ca_key.as_ref().context("control.ca_key must name the CA's key")?;
    let authorities = Vec::from_iter(split_pem(ca_certificate))
        .into_iter()
        .map(|certificate| CertificateAuthority::load(certificate, ca_key));
    let trusted =
        authorities.clone().flatten().map(|authority| authority.get_certificate().to_owned());
    let ca_certificate = trusted.collect();
    let authority =
        authorities.reduce(Result::or).context("ca_certificate holds no certificate")??;
    Ok(TlsCredentials {
        ca_certificate,
        ..authority.issue_credentials(&Subject::new(node.into()))?
    })
}

/// Creates the credentials file of the backup's control node `name` from the CA's key, unless it exists.
pub fn restore_credentials(
    config: &NodeConfig,
    backup_path: &Path,
    name: &str,
) -> anyhow::Result<()> {
    let backup = read_backup(backup_path)?;
    let topology = decode_backup(&backup)?.snapshot.topology;
    let node = find_control_node(&topology, name)?;
    if config.credentials.exists() {
        let is_same = Credentials::load(&config.credentials)?.parse_identity()? == node.into();
        ensure!(is_same, "{:?} belongs to another node than {name:?}", config.credentials);
        return Ok(());
    }
    let ca_certificate = State::read_backup_ca_certificate(&backup)?
        .context("a backup of format 1 or 2 needs the node's saved credentials file")?;
    let tls = issue_credentials(config, &ca_certificate, node)?;
    Ok(Credentials::new(&node.name, node.site, topology.clone(), tls).save(&config.credentials)?)
}

fn find_control_node<'a>(topology: &'a Topology, name: &str) -> anyhow::Result<&'a Node> {
    let node = topology.find_node(name).filter(|node| node.role == Role::Control);
    node.with_context(|| format!("the backup lists no control node {name:?}"))
}

/// Writes a backup to a stopped control node's empty or damaged `data_dir`, for a cluster that has
/// lost every control disk. The node then starts as recovering. `new_addresses` are by node name.
pub fn restore_disk(
    config: &NodeConfig,
    backup_path: &Path,
    new_addresses: &[(String, SocketAddr)],
) -> anyhow::Result<()> {
    let backup = read_backup(backup_path)?;
    let mut state = decode_backup(&backup)?;
    let mut credentials = Credentials::load(&config.credentials)?;
    let (node, _) = crate::find_own_node(&credentials)?;
    ensure!(
        is_own_backup((&backup, &state), &credentials.tls.ca_certificate, &credentials.topology)?,
        "the backup is from another cluster than this node's credentials; `quayvox ctl restore` \
         copies its users and channels into a running cluster"
    );
    ensure!(
        state.snapshot.topology.nodes.get(&node.id).is_some_and(|listed| listed.name == node.name),
        "the backup does not list control node {:?}; restore it on a node that existed then",
        node.name
    );
    let new_addresses = resolve_new_addresses(&state.snapshot.topology, new_addresses)?;
    let (mut disk, contents) = crate::open_disk(config, &credentials)?;
    ensure!(
        contents.is_damaged || quayvox_control::read_stored_topology(&contents.entries).is_none(),
        "data_dir {:?} is not empty; use `quayvox ctl restore`",
        config.data_dir
    );
    // The saved certificate may have expired, and no node is left to renew it.
    if credentials.tls.parse_subject()?.expires_at < SystemTime::now() + MIN_CERTIFICATE_LIFETIME {
        let ca_certificate = credentials.tls.ca_certificate.clone();
        let tls = issue_credentials(config, &ca_certificate, &node)?;
        credentials.replace_tls(TlsCredentials { ca_certificate, ..tls });
        credentials.save(&config.credentials)?;
    }
    // A restored node may have a new key, which its first check records.
    for node in state.snapshot.topology.iter_nodes(Role::Control) {
        state.certificates.records.remove(&DeviceId::from(Identity::from(node)));
    }
    Ok(disk.write(&create_genesis_from_backup(state, &new_addresses))?)
}
