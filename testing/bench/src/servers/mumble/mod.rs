//! Debian's `mumble-server` 1.3, and as much of a client as the benchmark needs.

mod control;
mod ocb2;
mod voice;

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::Range;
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
use crate::clients::{Client, Clients};
use crate::population::Population;
use crate::report::Totals;
use crate::testbed::Testbed;

const SERVER_IP: Ipv4Addr = crate::network::get_host_ip(0);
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
    _directory: tempfile::TempDir,
}

impl MumbleServer {
    pub fn start(testbed: &Testbed, population: &Population) -> anyhow::Result<Self> {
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
        let process = testbed.host_cpus[0].run_confined(|| {
            testbed.network.hosts[0].run_inside(|| {
                (Command::new(PROGRAM).args(&command[1..]).args(["-supw", &password]).output())
                    .with_context(|| format!("cannot run {PROGRAM}; install mumble-server"))?;
                NodeProcess::spawn(&command, &directory.path().join("murmur.log"))
            })
        })?;
        let (runtime, connector) = (Runtime::new()?, Connector::new(&tls.ca_certificate)?);
        runtime.block_on(connector.create_channels(&password, population.count_channels()))?;
        Ok(Self { process, runtime, connector, _directory: directory })
    }
}

impl Server for MumbleServer {
    /// A Mumble user is in one channel, so a dispatcher whispers to a list of sessions.
    fn connect_clients(
        &self,
        clients: &Clients,
        indices: Range<usize>,
        rate: u32,
    ) -> anyhow::Result<()> {
        let (permits, population) =
            (Arc::new(Semaphore::new(CONNECT_CONCURRENCY)), &clients.load.population);
        let spawn_task = |index| {
            let (connector, permits) = (self.connector.clone(), permits.clone());
            let channel = population.get_home_channel(index);
            self.runtime.spawn(async move {
                let _permit = permits.acquire().await;
                connector.join_channel(index, channel).await
            })
        };
        let tasks = Vec::from_iter(indices.clone().map(spawn_task));
        let users = tasks.into_iter().map(|task| self.runtime.block_on(task)?);
        let mut users =
            BTreeMap::from_iter(indices.clone().zip(users.collect::<anyhow::Result<Vec<_>>>()?));
        let sessions =
            BTreeMap::from_iter(users.iter().map(|(index, user)| (*index, user.session)));
        clients.connect_clients(indices, rate, |index| {
            let (mut user, channel) =
                (users.remove(&index).expect("it has joined"), population.get_home_channel(index));
            if population.is_dispatch(channel) {
                let listeners = population.iter_members(channel).filter(|member| *member != index);
                user.whisper_to(listeners.map(|member| sessions[&member]).collect())?;
            }
            Ok(Client::Real(Box::new(user.voice)))
        })
    }

    fn list_threads(&self) -> anyhow::Result<Vec<(&'static str, u32)>> {
        crate::cpus::list_threads(self.process.get_pid())
    }

    fn read_counters(&self) -> anyhow::Result<Totals> {
        let text = std::fs::read_to_string(format!("/proc/{}/net/snmp", self.process.get_pid()))?;
        let mut totals = Totals::default();
        for (name, counter) in [("sent", "OutDatagrams"), ("received", "InDatagrams")] {
            totals.add(name, crate::network::parse_counter(&text, "Udp", counter)? as f64);
        }
        Ok(totals)
    }
}
