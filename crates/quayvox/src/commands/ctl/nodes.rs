//! `ctl node`.

use std::net::SocketAddr;

use anyhow::{Context as _, ensure};
use quayvox_api::types::{
    AuditQuery, EnrolmentTokenRequest, IssuedEnrolmentToken, NodeStatus, RotationStatus,
};
use quayvox_api::{ClusterFile, ClusterNode, Request};
use quayvox_cluster::{NodeAddress, NodeDescription};
use quayvox_node::files::write_private_file;
use quayvox_routing::operation::{RemoveNode, SetNodeRoom, UpdateNode};
use quayvox_routing::{Change, Operation, Role, fold_name};
use serde_json::json;

use super::node_enrolment::{EnrolOptions, enrol_node};
use super::{CommandError, Context};
use crate::standard_streams::print_diagnostic;

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// Add a node, and print the one-time token with which it enrols
    #[command(after_help = "Example:\n  \
        quayvox ctl node add north-3 --role relay --site North --address 10.1.0.13:7400")]
    Add {
        name: String,
        /// relay, control, recorder or bridge
        #[arg(long, value_parser = parse_role)]
        role: Role,
        /// The node's site
        #[arg(long)]
        site: String,
        /// A relay's room: the relays of one site and room can fail together
        #[arg(long)]
        room: Option<String>,
        /// The UDP address at which peers and headsets reach the node: IP:PORT or NAME:PORT
        #[arg(long)]
        address: NodeAddress,
        /// A control node's HTTPS address [default: --address, over TCP]
        #[arg(long, value_name = "ADDRESS")]
        api_address: Option<SocketAddr>,
    },
    /// On the new node's host: create its key, credentials and configuration from a token
    #[command(alias = "enroll")]
    #[command(
        after_help = "Example:\n  quayvox ctl node enrol QV1-... --directory /var/lib/quayvox/north-3"
    )]
    Enrol(EnrolOptions),
    /// Replace a node by a new one of the same name, and print the new one's token
    #[command(
        after_help = "Example:\n  quayvox ctl node replace control-2 --address 10.3.0.9:7300"
    )]
    Replace {
        name: String,
        /// The new UDP address [default: the old one]
        #[arg(long)]
        address: Option<NodeAddress>,
        /// The new HTTPS address [default: --address if given, else the old one]
        #[arg(long, value_name = "ADDRESS")]
        api_address: Option<SocketAddr>,
    },
    /// Change a node's room or address, and keep its identity and data; restart it at a new address
    #[command(
        after_help = "Example:\n  quayvox ctl node update north-1 --address north-1.port.example:7400\n  \
        quayvox ctl node update north-1 --room 'Gate house'"
    )]
    Update {
        name: String,
        /// The new UDP address: IP:PORT or NAME:PORT
        #[arg(long, required_unless_present = "room")]
        address: Option<NodeAddress>,
        /// A control node's new HTTPS address [default: --address, over TCP]
        #[arg(long, value_name = "ADDRESS", requires = "address")]
        api_address: Option<SocketAddr>,
        /// A relay's room: the relays of one site and room can fail together; '' clears it
        #[arg(long)]
        room: Option<String>,
    },
    /// Move headsets off a relay, or leadership off a control node; --wait waits for that
    #[command(after_help = "Example:\n  quayvox ctl node drain north-1 --wait")]
    Drain { name: String },
    /// Put a drained node back into service
    #[command(after_help = "Example:\n  quayvox ctl node undrain north-1")]
    Undrain { name: String },
    /// Remove a node, which invalidates its certificate
    #[command(after_help = "Example:\n  quayvox ctl node remove north-1")]
    Remove { name: String },
    /// Update the cluster file's nodes and CAs from the cluster
    #[command(after_help = "Example:\n  quayvox ctl node refresh")]
    Refresh,
}

fn parse_role(text: &str) -> serde_json::Result<Role> {
    serde_json::from_value(text.to_lowercase().into())
}

/// `node enrol` needs no cluster file, so it does not use `context`.
pub async fn run_command(
    command: NodeCommand,
    context: anyhow::Result<Context>,
    is_json: bool,
) -> anyhow::Result<()> {
    match command {
        NodeCommand::Enrol(options) => enrol_node(options, is_json).await,
        NodeCommand::Add { name, role, site, room, address, api_address } => {
            let node = NodeDescription {
                room,
                api_address,
                ..NodeDescription::new(&name, role, &site, address)
            };
            add_node(&node, None, &context?).await
        }
        NodeCommand::Replace { name, address, api_address } => {
            let context = &context?;
            let (old, node) = describe_successor(&name, address, api_address, context).await?;
            warn_about_recordings(&old);
            add_node(&node, Some(RemoveNode { node: name }.into()), context).await
        }
        NodeCommand::Update { name, address: None, room, .. } => {
            let room = room.unwrap_or_default();
            context?.submit_change(Operation::from(SetNodeRoom { node: name, room })).await
        }
        NodeCommand::Update { name, address, api_address, room } => {
            let context = &context?;
            let (old, node) = describe_successor(&name, address, api_address, context).await?;
            update_node(&old, NodeDescription { room, ..node }, context).await
        }
        NodeCommand::Drain { name } => drain_node(&name, &context?).await,
        NodeCommand::Undrain { name } => context?.submit_change(build_drain(&name, false)).await,
        NodeCommand::Remove { name } => remove_node(name, &context?).await,
        NodeCommand::Refresh => refresh_cluster_file(&context?).await,
    }
}

async fn get_node_status(name: &str, context: &Context) -> anyhow::Result<NodeStatus> {
    let mut nodes = context.get_client().get_status().await?.nodes.into_iter();
    nodes
        .find(|node| fold_name(&node.name) == fold_name(name))
        .with_context(|| format!("node {name:?} does not exist; `ctl status` lists the nodes"))
}

/// Returns the node `name`, and its description with the given addresses. Without `address`, its DNS
/// name is resolved again.
async fn describe_successor(
    name: &str,
    address: Option<NodeAddress>,
    api_address: Option<SocketAddr>,
    context: &Context,
) -> anyhow::Result<(NodeStatus, NodeDescription)> {
    let old = get_node_status(name, context).await?;
    let old_address: SocketAddr = old.address.parse()?;
    let address = match (address, &old.host) {
        (Some(address), _) => address,
        (None, Some(host)) => format!("{host}:{}", old_address.port()).parse()?,
        (None, None) => old_address.into(),
    };
    let old_api_address = old.api_address.as_ref().filter(|_| address.socket == old_address);
    let api_address = api_address.or(old_api_address.map(|text| text.parse()).transpose()?);
    let node = NodeDescription::new(&old.name, old.role, &old.site, address);
    let room = old.room.clone();
    Ok((old, NodeDescription { api_address, room, ..node }))
}

async fn update_node(
    old: &NodeStatus,
    mut node: NodeDescription,
    context: &Context,
) -> anyhow::Result<()> {
    // An empty name clears the old one. A retry must repeat that operation, if the first run had it.
    let query = AuditQuery { key: Some(context.key.clone()), ..AuditQuery::default() };
    let records = context.get_client().search_audit(&query).await?.records;
    let other_count = 1 + usize::from(node.room.is_some());
    let had_host =
        records.first().map_or(old.host.is_some(), |record| record.operation_count > other_count);
    node.address.host = node.address.host.or(had_host.then(String::new));
    let operations = node.to_operations()?.into_iter().map(|operation| match operation {
        Operation::AddNode(added) => Operation::from(UpdateNode {
            node: added.name,
            address: Some(added.address),
            api_address: added.api_address,
            draining: None,
        }),
        naming => naming,
    });
    context.submit_change(Change::from_iter(operations)).await
}

async fn add_node(
    node: &NodeDescription,
    removal: Option<Operation>,
    context: &Context,
) -> anyhow::Result<()> {
    let change: Change = removal.into_iter().chain(node.to_operations()?).collect();
    let version =
        context.get_client().submit_change(&context.build_change_request(change)).await?.version;
    let key = format!("{}/token", context.key);
    let body =
        EnrolmentTokenRequest { key, user: None, node: Some(node.name.clone()), lifetime_s: None };
    let issued =
        context.get_client().fetch_json(Request::post_json("/v1/enrolment-tokens", &body)).await;
    if let Err(quayvox_api::RequestError::Invalid(error)) = &issued
        && error.committed
    {
        anyhow::bail!("version {version} added the node; {}", error.message);
    }
    // Reported as unknown, because the same command with the same key completes the work.
    let IssuedEnrolmentToken { token, expires_at } = issued.map_err(|_| {
        quayvox_api::RequestError::Unknown(format!(
            "version {version} added the node, but it has no token yet"
        ))
    })?;
    context.print_value(
        &json!({ "version": version, "token": token, "expires_at": expires_at }),
        |_| {
            format!(
                "acknowledged: version {version}\nOn the node's host, run:\n  \
             quayvox ctl node enrol '{token}' --directory /var/lib/quayvox/{}",
                node.name
            )
        },
    )?;
    if context.options.wait {
        context.require_effect(version).await.map_err(CommandError::NotInEffect)?;
    }
    Ok(())
}

fn warn_about_recordings(node: &NodeStatus) {
    if node.role == Role::Recorder {
        print_diagnostic(format_args!(
            "warning: recordings that only {:?} holds are lost, unless you move its data_dir to its successor",
            node.name
        ));
    }
}

fn build_drain(name: &str, draining: bool) -> Operation {
    UpdateNode { node: name.into(), draining: Some(draining), ..UpdateNode::default() }.into()
}

fn get_listener_count(node: &NodeStatus) -> u32 {
    node.load.as_ref().map_or(0, |load| load.listener_count)
}

async fn drain_node(name: &str, context: &Context) -> anyhow::Result<()> {
    let request = context.build_change_request(build_drain(name, true));
    let acknowledgement = context.get_client().submit_change(&request).await?;
    let is_drained = async || {
        get_node_status(name, context)
            .await
            .is_ok_and(|node| !node.leader && get_listener_count(&node) == 0)
    };
    if context.options.wait && !context.wait_until(is_drained).await {
        return Err(CommandError::NotInEffect(format!(
            "version {} is acknowledged, but {name:?} is not drained yet; see `ctl status`",
            acknowledgement.version
        ))
        .into());
    }
    context.report_change(acknowledgement).await
}

async fn remove_node(name: String, context: &Context) -> anyhow::Result<()> {
    // An unknown name is left to the server, which recognizes a repeated key.
    let node = get_node_status(&name, context).await.inspect(warn_about_recordings).ok();
    let listener_count = node.as_ref().map_or(0, get_listener_count);
    ensure!(
        listener_count == 0
            || context.options.confirm
            || node.is_none_or(|node| node.role != Role::Bridge),
        "bridge {name:?} has {listener_count} calls and radios; drain it first, or pass --confirm"
    );
    ensure!(
        listener_count == 0 || context.options.confirm,
        "relay {name:?} is the primary of {listener_count} headsets; drain it first, or pass --confirm"
    );
    context.submit_change(Operation::from(RemoveNode { node: name })).await
}

async fn refresh_cluster_file(context: &Context) -> anyhow::Result<()> {
    let topology = context.get_client().get_snapshot().await?.topology;
    let mut file = ClusterFile::read_file(&context.cluster_path)?;
    let nodes = topology.nodes.values().map(|node| {
        let new = ClusterNode::new(node, &topology);
        let is_same = |old: &&ClusterNode| {
            (&old.name, old.address, old.api_address) == (&new.name, new.address, new.api_address)
        };
        file.nodes.iter().find(is_same).cloned().unwrap_or(new)
    });
    file.nodes = nodes.collect();
    let request = Request::get(super::authority::ROTATION_PATH);
    file.ca_certificate =
        context.get_client().fetch_json::<RotationStatus>(request).await?.ca_certificate;
    write_private_file(&context.cluster_path, &serde_json::to_vec_pretty(&file)?)?;
    context.print_value(&file.nodes, |nodes| {
        format!("{:?} lists {} nodes", context.cluster_path, nodes.len())
    })
}
