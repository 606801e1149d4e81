//! Creates a cluster's identity, and a directory for each node.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use quayvox_api::{ClusterFile, ClusterNode};
use quayvox_node::disk::DiskOwner;
use quayvox_node::pki::{CertificateAuthority, Subject};
use quayvox_node::{Credentials, Disk};
use quayvox_routing::{Lineage, Role, Snapshot};

use crate::layout::write_cluster_file;
use crate::{CLUSTER_FILE_NAME, ClusterDescription, NodeDirectory};

/// Creates `directory`, whole or not at all, with `cluster.json` and one directory per node.
pub fn create_cluster(
    description: &ClusterDescription,
    directory: &Path,
) -> anyhow::Result<ClusterFile> {
    let snapshot = Snapshot::new(Lineage(1))
        .apply_change(&description.to_change()?)
        .context("invalid sites or nodes")?
        .snapshot;
    snapshot.topology.check_new_addresses(&Default::default())?;
    let directory = std::path::absolute(directory)?;
    ensure!(
        !fs::read_dir(&directory).is_ok_and(|mut entries| entries.next().is_some()),
        "{} is not empty; a cluster is created only once, so name a new directory",
        directory.display()
    );
    let write_directory = || {
        let parent = directory.parent().unwrap_or(&directory);
        fs::create_dir_all(parent)?;
        let staging = tempfile::tempdir_in(parent)?;
        let file = write_cluster(description, &snapshot, staging.path())?;
        fs::rename(staging.path(), &directory)?;
        fs::File::open(parent)?.sync_all()?;
        anyhow::Ok(file)
    };
    write_directory().with_context(|| format!("cannot create {}", directory.display()))
}

fn write_cluster(
    description: &ClusterDescription,
    snapshot: &Snapshot,
    directory: &Path,
) -> anyhow::Result<ClusterFile> {
    let addresses = snapshot.topology.nodes.values().filter_map(|node| node.api_address);
    let hosts = BTreeSet::from_iter(addresses.map(|address| address.ip().to_string()));
    let authority = CertificateAuthority::generate_for_hosts(&Vec::from_iter(hosts))?;
    let token = quayvox_api::generate_key();
    let genesis = quayvox_control::create_genesis(snapshot, &token);
    let mut nodes = Vec::new();
    for (described, node) in description.nodes.iter().zip(snapshot.topology.nodes.values()) {
        let path = NodeDirectory::new(directory, &node.name, node.role).path;
        fs::create_dir(&path)?;
        let tls = authority.issue_credentials(&Subject::new(node.into()))?;
        let credentials = Credentials::new(&node.name, node.site, snapshot.topology.clone(), tls);
        credentials.save(&path.join(NodeDirectory::CREDENTIALS))?;
        described.build_config().save(&path.join(NodeDirectory::CONFIG))?;
        if node.role == Role::Control {
            authority.save_private_key(&path.join(NodeDirectory::CA_KEY))?;
            let runtime_directory = tempfile::tempdir_in(&path)?;
            let owner = DiskOwner::new(&credentials, quayvox_control::read_stored_topology)?;
            let (mut disk, _) =
                Disk::open(&path.join(NodeDirectory::DATA), runtime_directory.path(), &owner)?;
            disk.write(&genesis)?;
        }
        nodes.push(ClusterNode::new(node, &snapshot.topology));
    }
    let file = ClusterFile {
        format_version: ClusterFile::FORMAT_VERSION,
        ca_certificate: authority.get_certificate().into(),
        token: Some(token),
        nodes,
    };
    write_cluster_file(&file, &directory.join(CLUSTER_FILE_NAME))?;
    Ok(file)
}
