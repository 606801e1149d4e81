//! Two private network namespaces, joined by a veth pair. They have no route to any other network,
//! and the kernel removes them when their last user exits.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::process::Command;

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, setns, unshare};

/// The name of both ends of the veth pair.
pub const INTERFACE: &str = "veth0";
pub const SERVER_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
/// The server reaches all clients through this address.
pub const GATEWAY_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);
const CLIENT_NETWORK: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 0);
const FIRST_CLIENT_PORT: u16 = 1024;
/// Corresponds to interrupt moderation at 10,000 interrupts per second.
const POLL_INTERVAL_NS: u32 = 100_000;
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

    /// Spreads the protocol processing of receive queue `queue_index` over the CPUs in `mask`.
    pub fn steer_queue(&self, queue_index: usize, mask: &str) -> anyhow::Result<()> {
        self.run_script(&format!(
            "echo {mask} >/sys/class/net/{INTERFACE}/queues/rx-{queue_index}/rps_cpus"
        ))
    }

    /// Makes the interface receive like a network card: the sender only fills a ring, and kernel
    /// threads on the CPUs in `mask` poll it every `POLL_INTERVAL_NS` until `empty_poll_count`
    /// polls find nothing. Plain veth would charge reception to the sender. The queueing discipline
    /// makes a full ring hold the sender back, where it would otherwise drop.
    pub fn offload_reception(&self, mask: &str, empty_poll_count: u32) -> anyhow::Result<()> {
        // The threads take the interface's name, so a temporary unique name identifies them.
        let name = format!("q{:07x}", rand::random::<u32>() >> 4);
        self.run_script(&format!(
            "ethtool -K {INTERFACE} gro on tso off tx-udp-segmentation off >/dev/null
            tc qdisc replace dev {INTERFACE} root mq
            ip link set {INTERFACE} name {name}
            cd /sys/class/net/{name}
            echo {POLL_INTERVAL_NS} >gro_flush_timeout
            echo {empty_poll_count} >napi_defer_hard_irqs
            echo 1 >threaded
            threads=$(pgrep ^napi/{name})
            for thread in $threads; do taskset -p {mask} $thread >/dev/null; chrt -f -p 1 $thread; done
            ip link set {name} name {INTERFACE}"
        ))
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
}
