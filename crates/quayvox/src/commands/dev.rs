//! `quayvox dev`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clap::builder::RangedU64ValueParser;
use quayvox_cluster::{CLUSTER_FILE_NAME, ClusterSize, LocalCluster};
#[cfg(feature = "testing")]
use quayvox_loadtest::DemoCrews;
use quayvox_node::process::register_shutdown_flag;

use crate::standard_streams::{print_diagnostic, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Run a whole cluster on this machine, one process per node, until SIGINT or SIGTERM
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayvox dev --data-dir port --sites 2")]
pub struct Arguments {
    /// Holds the nodes' files and cluster.json; the same directory resumes the same cluster
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The number of sites of a new cluster, named site-0, site-1 and so on
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = create_count_parser(100))]
    sites: usize,
    /// The number of relays at each site of a new cluster
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = create_count_parser(50))]
    relays_per_site: usize,
    /// The number of control nodes of a new cluster, assigned to sites round-robin
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = create_count_parser(9))]
    control_nodes: usize,
    /// The number of recorders of a new cluster, assigned to sites round-robin
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = RangedU64ValueParser::<usize>::new().range(0..=200))]
    recorders: usize,
    /// Give a new cluster a bridge, or N of them, which takes SIP calls from this machine
    #[arg(long, visible_alias = "bridges", value_name = "N", num_args = 0..=1, default_value_t = 0, default_missing_value = "1", value_parser = RangedU64ValueParser::<usize>::new().range(0..=16))]
    bridge: usize,
    /// Add sample users and channels, and run simulated crews that talk and hold an evacuation drill
    #[cfg(feature = "testing")]
    #[arg(long)]
    demo: bool,
}

fn create_count_parser(maximum: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=maximum)
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let shutdown = register_shutdown_flag()?;
    let size = ClusterSize {
        site_count: arguments.sites,
        relays_per_site: arguments.relays_per_site,
        control_node_count: arguments.control_nodes,
        recorder_count: arguments.recorders,
        bridge_count: arguments.bridge,
    };
    let mut cluster = LocalCluster::start(&arguments.data_dir, size, &std::env::current_exe()?)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(cluster.wait_until_ready(&shutdown))?;
    #[cfg(feature = "testing")]
    let mut crews =
        arguments.demo.then(|| runtime.block_on(DemoCrews::start(&cluster.file))).transpose()?;
    #[cfg(feature = "testing")]
    let link = arguments
        .demo
        .then(|| runtime.block_on(quayvox_loadtest::create_demo_link(&cluster.file)))
        .transpose()?;
    drop(runtime);
    cluster.publish_file()?;
    #[cfg(feature = "testing")]
    if let Some(link) = link {
        print_line(format_args!(
            "The worker's page, as {}:\n{}",
            link.name,
            crate::qr_code::format_page_link(&link)
        ));
    }
    print_instructions(&cluster);
    while !shutdown.load(Ordering::Relaxed) {
        while let Some(message) = cluster.poll_exit() {
            print_diagnostic(format_args!(
                "{message}\nIts command in {CLUSTER_FILE_NAME} starts it again."
            ));
        }
        #[cfg(feature = "testing")]
        crews.iter_mut().for_each(DemoCrews::start_due_burst);
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(ExitCode::SUCCESS)
}

fn print_instructions(cluster: &LocalCluster) {
    let LocalCluster { directory, file, is_resumed, .. } = cluster;
    let verb = if *is_resumed { "Resumed" } else { "Created" };
    print_line(format_args!(
        "{verb} a cluster of {} nodes in {}.",
        file.nodes.len(),
        directory.display()
    ));
    let api_address = file.nodes.iter().find_map(|node| node.api_address);
    if let Some((address, token)) = api_address.zip(file.token.as_deref()) {
        print_line(format_args!(
            "  Console, signed in as admin: {}",
            quayvox_api::format_console_url(address, token)
        ));
    }
    let path = directory.join(CLUSTER_FILE_NAME);
    print_line(format_args!("  Command line: quayvox ctl --cluster {} status", path.display()));
    for address in file.nodes.iter().filter_map(|node| node.sip_address) {
        print_line(format_args!(
            "  Softphone: sip:100@{address}, after `ctl line add Phone --extension 100 --channel CHANNEL`"
        ));
    }
    print_line("Press Ctrl-C to stop it.");
}
