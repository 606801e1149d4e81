//! Private network namespaces: a router, which also holds the clients, and a veth pair to each host.
//! They reach no other network, and the kernel removes them when their last user exits.

use std::fs::File;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::os::fd::AsRawFd;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, setns, unshare};

/// The name of each host's interface.
pub const INTERFACE: &str = "veth0";
pub const ROUTER_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);
pub const ROUTER_IPV6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 2);
pub const HOST_MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];
pub const ROUTER_MAC: [u8; 6] = [2, 0, 0, 0, 0, 2];
const CLIENT_NETWORK: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 0);
const CURRENT_NAMESPACE: &str = "/proc/thread-self/ns/net";

pub const fn get_host_ip(host_index: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, host_index as u8, 1)
}

pub fn get_host_ipv6(host_index: usize) -> Ipv6Addr {
    Ipv6Addr::new(0x2001, 0xdb8, host_index as u16, 0, 0, 0, 0, 1)
}

/// Returns the name of the router's interface to a host.
pub fn format_router_interface(host_index: usize) -> String {
    format!("host{host_index}")
}

/// Each client has its own address, as on a real network.
pub fn get_client_ip(client_index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(CLIENT_NETWORK.to_bits() + 1 + client_index as u32)
}

/// The inverse of `get_client_ip`.
pub fn get_client_index(ip: Ipv4Addr) -> usize {
    ip.to_bits().wrapping_sub(get_client_ip(0).to_bits()) as usize
}

/// `text` is the content of `/proc/net/snmp`.
pub fn parse_counter(text: &str, protocol: &str, name: &str) -> anyhow::Result<u64> {
    let prefix = format!("{protocol}: ");
    let mut rows = text.lines().filter_map(|line| line.strip_prefix(&prefix));
    let [names, values] = [(); 2].map(|()| rows.next().unwrap_or_default().split(' '));
    let (_, value) = (names.zip(values).find(|(other, _)| *other == name))
        .with_context(|| format!("the kernel has no counter {name} of {protocol}"))?;
    Ok(value.parse()?)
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

    /// Returns a counter of `/proc/net/snmp`, such as `OutDatagrams` of `Udp`.
    pub fn read_counter(&self, protocol: &str, name: &str) -> anyhow::Result<u64> {
        let text =
            self.run_inside(|| Ok(std::fs::read_to_string("/proc/thread-self/net/snmp")?))?;
        parse_counter(&text, protocol, name)
    }

    /// Runs the shell commands in `script`, with this namespace's view of `/sys`. Returns their output.
    pub fn run_script(&self, script: &str) -> anyhow::Result<String> {
        let script = format!("mount -t sysfs sysfs /sys\n{script}");
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-ec", &script]).stderr(Stdio::inherit());
        let output = self.run_inside(|| Ok(command.output()?))?;
        ensure!(output.status.success(), "this script ended with {}:\n{script}", output.status);
        Ok(String::from_utf8(output.stdout)?)
    }
}

pub struct Network {
    pub router: Namespace,
    pub hosts: Vec<Namespace>,
}

impl Network {
    /// Each interface has `queue_count` queues, and an address of each IP version.
    pub fn create(host_count: usize, queue_count: usize) -> anyhow::Result<Self> {
        let router = Namespace::create()?;
        router.run_script(&format!(
            "ip link set lo up
            sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0
            ip route add local {CLIENT_NETWORK}/16 dev lo"
        ))?;
        let router_path = format!("/proc/{}/fd/{}", std::process::id(), router.0.as_raw_fd());
        let queues = format!("numtxqueues {queue_count} numrxqueues {queue_count}");
        let [host_mac, router_mac] =
            [HOST_MAC, ROUTER_MAC].map(|mac| mac.map(|byte| format!("{byte:02x}")).join(":"));
        let create_host = |index| {
            let (host, peer) = (Namespace::create()?, format_router_interface(index));
            let (ip, ipv6) = (get_host_ip(index), get_host_ipv6(index));
            let (gateway, gateway_ipv6) =
                (Ipv4Addr::from_bits(ip.to_bits() + 1), Ipv6Addr::from_bits(ipv6.to_bits() + 1));
            host.run_script(&format!(
                "sysctl -q net.ipv6.conf.default.accept_dad=0
                ip link add {INTERFACE} address {host_mac} {queues} type veth \
                    peer {peer} address {router_mac} {queues} netns {router_path}"
            ))?;
            router.run_script(&format!(
                "ip link set {peer} up
                ip address add {gateway}/24 dev {peer}
                ip address add {gateway_ipv6}/64 dev {peer} nodad"
            ))?;
            host.run_script(&format!(
                "ip link set lo up
                ip link set {INTERFACE} up
                ip address add {ip}/24 dev {INTERFACE}
                ip address add {ipv6}/64 dev {INTERFACE} nodad
                ip route add default via {gateway}
                ip route add default via {gateway_ipv6}"
            ))?;
            Ok(host)
        };
        let hosts = (0..host_count).map(create_host).collect::<anyhow::Result<_>>()?;
        Ok(Self { router, hosts })
    }
}
