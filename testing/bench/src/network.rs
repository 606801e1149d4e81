//! Two private network namespaces, joined by a veth pair. They have no route to any other network,
//! and the kernel removes them when their last user exits.

use std::fs::File;
use std::net::Ipv4Addr;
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
const CURRENT_NAMESPACE: &str = "/proc/thread-self/ns/net";

/// Each client has its own address, as on a real network.
pub fn get_client_ip(client_index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(CLIENT_NETWORK.to_bits() + 1 + client_index as u32)
}

/// The inverse of `get_client_ip`.
pub fn get_client_index(ip: Ipv4Addr) -> usize {
    ip.to_bits().wrapping_sub(get_client_ip(0).to_bits()) as usize
}

pub struct UdpCounters {
    /// Includes the datagrams that no socket took.
    pub received_count: u64,
    /// Received datagrams that were dropped, usually because a socket's buffer was full.
    pub error_count: u64,
    pub sent_count: u64,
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

    /// Creates a namespace in which each packet to its own address, `SERVER_IP`, crosses a veth pair.
    pub fn create_hairpin(queue_count: usize) -> anyhow::Result<Self> {
        const PEER_MAC: &str = "02:00:00:00:00:02";
        let namespace = Self::create()?;
        let queues = format!("numtxqueues {queue_count} numrxqueues {queue_count}");
        namespace.run_script(&format!(
            "sysctl -q net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=0
            sysctl -q net.ipv4.conf.default.rp_filter=0
            ip link add {INTERFACE} {queues} type veth peer name veth1 address {PEER_MAC} {queues}
            for device in lo {INTERFACE} veth1; do ip link set $device up; done
            ip address add {SERVER_IP}/24 dev {INTERFACE}
            ip neighbour add {GATEWAY_IP} lladdr {PEER_MAC} dev {INTERFACE}
            ip route add {SERVER_IP} via {GATEWAY_IP} table 1
            ip rule add priority 1 iif lo to {SERVER_IP} lookup 1
            ip rule add priority 2 lookup local
            ip rule delete priority 0"
        ))?;
        Ok(namespace)
    }

    /// Runs `action` in this namespace. Sockets, threads and processes that it creates stay there.
    pub fn run_inside<T>(&self, action: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let original = File::open(CURRENT_NAMESPACE)?;
        setns(&self.0, CloneFlags::CLONE_NEWNET)?;
        let result = action();
        setns(original, CloneFlags::CLONE_NEWNET)?;
        result
    }

    /// Returns the sums over IPv4 and IPv6.
    pub fn read_udp_counters(&self) -> anyhow::Result<UdpCounters> {
        let read_file = |name| {
            self.run_inside(|| {
                Ok(std::fs::read_to_string(format!("/proc/thread-self/net/{name}"))?)
            })
        };
        let (ipv4_text, ipv6_text) = (read_file("snmp")?, read_file("snmp6")?);
        let ipv4_line = ipv4_text.lines().rev().find_map(|line| line.strip_prefix("Udp: "));
        let ipv4_counts = ipv4_line.unwrap_or_default().split(' ').flat_map(str::parse::<u64>);
        let ipv6_lines = ipv6_text.lines().filter(|line| line.starts_with("Udp6"));
        let ipv6_counts = ipv6_lines.flat_map(str::split_whitespace).flat_map(str::parse::<u64>);
        let counts: Vec<_> = ipv4_counts.zip(ipv6_counts).map(|(ipv4, ipv6)| ipv4 + ipv6).collect();
        let &[delivered_count, unbound_count, error_count, sent_count] =
            counts.first_chunk().context("the kernel reports no UDP counters")?;
        let received_count = delivered_count + unbound_count + error_count;
        Ok(UdpCounters { received_count, error_count, sent_count })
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
}
