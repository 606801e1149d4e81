//! Debian's `mumble-server` 1.3, and as much of a client as the benchmark needs.

mod control;
mod ocb2;
mod voice;

use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::Arc;

use anyhow::Context;
use control::Connector;
use quayvox_cluster::process::NodeProcess;
use quayvox_node::pki::CertificateAuthority;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

use super::Server;
use crate::client_pool::Participant;
use crate::network::SERVER_IP;
use crate::session::Testbed;
use crate::workload::Workload;

const PORT: u16 = 64738;
const PROGRAM: &str = "murmurd";
/// Below the server's listen backlog of 50, above which connecting takes longer.
const CONNECT_CONCURRENCY: usize = 32;
/// Lifts the limits on users, channels and rates, and disables each external interface.
const SETTINGS: &str = "users=30000\nchannelcountlimit=0\nopusthreshold=0\ntimeout=3600\n\
    messagelimit=100000\nmessageburst=100000\nautobanAttempts=0\nlogfile=\nlogdays=-1\n\
    bonjour=false\nice=\ndbus=\n";

pub struct MumbleServer {
    process: NodeProcess,
    runtime: Runtime,
    connector: Connector,
    workload: Arc<Workload>,
    _directory: tempfile::TempDir,
}

impl MumbleServer {
    pub fn start(testbed: &Testbed, workload: &Arc<Workload>) -> anyhow::Result<Self> {
        let directory = tempfile::tempdir()?;
        // Started as root, the server switches to its own user.
        std::fs::set_permissions(&directory, PermissionsExt::from_mode(0o777))?;
        let get_path = |name| directory.path().join(name).display().to_string();
        let [settings, database, certificate, key] =
            ["murmur.ini", "murmur.sqlite", "certificate.pem", "key.pem"].map(get_path);
        let tls = CertificateAuthority::generate_for_hosts(&[SERVER_IP.to_string()])?
            .issue_https_credentials(vec![SERVER_IP.to_string()], std::time::SystemTime::now())?;
        std::fs::write(&certificate, &tls.certificate)?;
        std::fs::write(&key, &tls.private_key)?;
        let files = format!("database={database}\nsslCert={certificate}\nsslKey={key}\n");
        std::fs::write(&settings, format!("host={SERVER_IP}\nport={PORT}\n{files}{SETTINGS}"))?;

        let command = [PROGRAM, "-fg", "-ini", &settings].map(String::from);
        let password = format!("{:x}", rand::random::<u128>());
        let process = testbed.run_as_server(&testbed.server_cpus, || {
            (Command::new(PROGRAM).args(&command[1..]).args(["-supw", &password]).output())
                .with_context(|| format!("cannot run {PROGRAM}; install mumble-server"))?;
            NodeProcess::spawn(&command, &directory.path().join("murmur.log"))
        })?;
        let (runtime, connector) = (Runtime::new()?, Connector::new(&tls.ca_certificate)?);
        runtime.block_on(connector.create_channels(&password, workload.channels.len()))?;
        Ok(Self { process, runtime, connector, workload: workload.clone(), _directory: directory })
    }
}

impl Server for MumbleServer {
    fn create_participants(
        &self,
        client_count: usize,
    ) -> anyhow::Result<Vec<Box<dyn Participant>>> {
        let permits = Arc::new(Semaphore::new(CONNECT_CONCURRENCY));
        let spawn_task = |client_index| {
            let (connector, permits) = (self.connector.clone(), permits.clone());
            let channel_index = self.workload.find_channel_index(client_index);
            self.runtime.spawn(async move {
                let _permit = permits.acquire().await;
                connector.join_channel(client_index, channel_index).await
            })
        };
        let tasks: Vec<_> = (0..client_count).map(spawn_task).collect();
        tasks.into_iter().map(|task| Ok(Box::new(self.runtime.block_on(task)??) as _)).collect()
    }

    fn list_process_ids(&self) -> Vec<u32> {
        vec![self.process.get_pid()]
    }
}
