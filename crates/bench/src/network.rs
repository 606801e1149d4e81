//! Two private network namespaces, joined by a veth pair. They have no route to any other network,
//! and the kernel removes them when their last user exits.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::process::Command;

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, setns, unshare};

use crate::cpus::Cpus;

/// The name of both ends of the veth pair.
pub const INTERFACE: &str = "veth0";
pub const SERVER_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
/// The server reaches all clients through this address.
pub const GATEWAY_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);
const CLIENT_NETWORK: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 0);
const FIRST_CLIENT_PORT: u16 = 1024;
const POLL_INTERVAL_NS: u32 = 50_000;
/// The rings are polled throughout a run, so that no server pays for waking a polling thread.
const MAX_EMPTY_POLL_COUNT: u32 = 20_000;
/// One CPU cannot deliver to sockets as fast as `AF_XDP` fills one ring.
const CPUS_PER_RING: usize = 2;
const CURRENT_NAMESPACE: &str = "/proc/thread-self/ns/net";

/// Each client has its own address, as on a real network.
pub fn get_client_address(client_index: usize) -> SocketAddr {
    let ip = Ipv4Addr::from_bits(CLIENT_NETWORK.to_bits() + 1 + client_index as u32);
    (ip, FIRST_CLIENT_PORT + client_index as u16).into()
}

pub struct Namespace(File);

impl Namespace {
    fn create() -> anyhow::Result<Self> {
        let thread = std::thread::spawn(|| {
            unshare(CloneFlags::CLONE_NEWNET)
                .context("cannot create a network namespace; run as root")?;
            Ok(Self(File::open(CURRENT_NAMESPACE)?))
        });
        thread.join().expect("the thread does not panic")
    }

    /// Runs `action` in this namespace. Sockets, threads and processes that it creates stay there.
    pub fn run_inside<T>(&self, action: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let original = File::open(CURRENT_NAMESPACE)?;
        setns(&self.0, CloneFlags::CLONE_NEWNET)?;
        let result = action();
        setns(original, CloneFlags::CLONE_NEWNET)?;
        result
    }

    /// Runs the shell commands in `script`, with this namespace's view of `/sys`.
    pub fn run_script(&self, script: &str) -> anyhow::Result<()> {
        let script = format!("mount -t sysfs sysfs /sys\n{script}");
        let mut command = Command::new("unshare");
        let status =
            self.run_inside(|| Ok(command.args(["--mount", "sh", "-ec", &script]).status()?))?;
        ensure!(status.success(), "this script ended with {status}:\n{script}");
        Ok(())
    }
}

pub struct Network {
    pub server: Namespace,
    pub client: Namespace,
}

impl Network {
    pub fn create(queue_count: usize) -> anyhow::Result<Self> {
        let (server, client) = (Namespace::create()?, Namespace::create()?);
        let client_path = format!("/proc/{}/fd/{}", std::process::id(), client.0.as_raw_fd());
        let device =
            format!("name {INTERFACE} numtxqueues {queue_count} numrxqueues {queue_count}");
        server.run_script(&format!(
            "ip link add {device} type veth peer {device} netns {client_path}"
        ))?;
        for (namespace, ip, route) in [
            (&server, SERVER_IP, format!("{CLIENT_NETWORK}/16 via {GATEWAY_IP}")),
            (&client, GATEWAY_IP, format!("local {CLIENT_NETWORK}/16 dev lo")),
        ] {
            namespace.run_script(&format!(
                "ip link set lo up
                ip link set {INTERFACE} up
                ip address add {ip}/24 dev {INTERFACE}
                ip route add {route}"
            ))?;
        }
        Ok(Self { server, client })
    }

    /// Moves reception off the sender's CPU, where plain veth runs it, so that each side pays for
    /// its own packets only. journal/relay-benchmark.md compares the ways to do that.
    pub(crate) fn assign_cpus(
        &self,
        server: &Cpus,
        interrupt_cpu_count: usize,
        pollers: &Cpus,
        clients: &Cpus,
    ) -> anyhow::Result<()> {
        let queues = format!("/sys/class/net/{INTERFACE}/queues");
        let interrupt_mask = server.select(0, interrupt_cpu_count).format_mask();
        for index in 0..server.0.len() {
            let send_mask = server.select(index, 1).format_mask();
            self.server.run_script(&format!(
                "echo {interrupt_mask} >{queues}/rx-{index}/rps_cpus
                echo {send_mask} >{queues}/tx-{index}/xps_cpus"
            ))?;
            let mask = clients.select(index * CPUS_PER_RING, CPUS_PER_RING).format_mask();
            self.client.run_script(&format!("echo {mask} >{queues}/rx-{index}/rps_cpus"))?;
        }
        // The server only fills a ring, as with a network card. The queueing discipline makes a
        // full ring hold it back, where veth would otherwise drop.
        self.server.run_script(&format!(
            "ethtool -K {INTERFACE} tso off tx-udp-segmentation off >/dev/null
            tc qdisc replace dev {INTERFACE} root mq"
        ))?;
        // The polling threads take the interface's name, so a temporary unique one identifies them.
        let name = format!("q{:07x}", rand::random::<u32>() >> 4);
        let masks: Vec<_> =
            (0..server.0.len()).map(|index| pollers.select(index, 1).format_mask()).collect();
        self.client.run_script(&format!(
            "ethtool -K {INTERFACE} gro on
            ip link set {INTERFACE} name {name}
            cd /sys/class/net/{name}
            echo {POLL_INTERVAL_NS} >gro_flush_timeout
            echo {MAX_EMPTY_POLL_COUNT} >napi_defer_hard_irqs
            echo 1 >threaded
            set -- $(pgrep ^napi/{name})
            for mask in {}; do taskset -p $mask ${{1:?}} >/dev/null; shift; done
            ip link set {name} name {INTERFACE}",
            masks.join(" ")
        ))
    }
}
