//! `quayvox init`.

use std::path::PathBuf;
use std::process::ExitCode;

use quayvox_cluster::{CLUSTER_FILE_NAME, ClusterDescription, NodeDirectory, create_cluster};

use crate::standard_streams::print_line;

const EXAMPLE: &str = r#"Example:
  quayvox init port.toml --output port

where port.toml lists the sites, and has one [[nodes]] table per node:
  sites = ["north"]

  [[nodes]]
  name = "control-1"
  role = "control"
  site = "north"
  address = "192.0.2.11:7400"

  [[nodes]]
  name = "relay-1"
  role = "relay"
  site = "north"
  address = "192.0.2.21:7401"

A role is control, relay, recorder or bridge. Optional keys of a node: api_address, listen, api_listen, monitoring_listen, runtime_dir, workers."#;

/// Create a cluster's identity, once, and a directory for each of its nodes
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Arguments {
    /// The TOML file that lists the sites and nodes
    description: PathBuf,
    /// The directory to create
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let description = ClusterDescription::read_file(&arguments.description)?;
    let file = create_cluster(&description, &arguments.output)?;
    print_line("Created the cluster. Move each node's directory to its host, and start it there:");
    for node in &file.nodes {
        let directory = NodeDirectory::new(&arguments.output, &node.name, node.role);
        let command = directory.build_command("quayvox".as_ref())?.join(" ");
        print_line(format_args!("  {:<15} {command}", node.address.ip()));
    }
    print_line(format_args!(
        "Keep {CLUSTER_FILE_NAME} secret: it holds the admin token. Once all nodes run:"
    ));
    print_line(format_args!(
        "  quayvox ctl --cluster {} status",
        arguments.output.join(CLUSTER_FILE_NAME).display()
    ));
    Ok(ExitCode::SUCCESS)
}
