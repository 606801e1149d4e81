//! Gives each server its own CPUs, and makes veth behave like a network card: each side pays for
//! its own reception, which plain veth runs on the sender's CPU. See journal/relay-fast-path.md.

use anyhow::ensure;
use quayvox_node::Clock;

use crate::clients::DISCARD_MARKER;
use crate::cpus::Cpus;
use crate::network::{INTERFACE, Namespace, Network, format_router_interface};

/// A server's card interrupts at most this often.
const INTERRUPT_INTERVAL_US: u32 = 500;
/// The clients' side polls throughout, so that no server pays for waking it.
const CLIENT_POLL_INTERVAL_US: u32 = 200;
/// The packets that wait for a server's 256-entry veth ring. It models the ring of a card.
const RECEIVE_RING_SIZE: usize = 4096;

pub struct Testbed {
    pub network: Network,
    /// For each host, one CPU for each worker.
    pub host_cpus: Vec<Cpus>,
    /// The kernel threads that run the hosts' receive interrupts.
    pub interrupt_threads: Vec<u32>,
    /// The CPUs of the load generator's threads.
    pub client_cpus: Cpus,
    pub clock: Clock,
}

impl Testbed {
    pub fn create(
        all_cpus: &Cpus,
        (host_count, worker_count): (usize, usize),
    ) -> anyhow::Result<Self> {
        let server_count = host_count * worker_count;
        let other_count = all_cpus.0.len().saturating_sub(server_count);
        ensure!(
            other_count >= 3,
            "{server_count} workers need {} CPUs in all, got {}",
            server_count + 3,
            all_cpus.0.len()
        );
        let poller_cpus = all_cpus.select(server_count, server_count.min(other_count / 3));
        let first_client_index = server_count + poller_cpus.0.len();
        let mut testbed = Self {
            network: Network::create(host_count, worker_count)?,
            host_cpus: Vec::from_iter(
                (0..host_count).map(|index| all_cpus.select(index * worker_count, worker_count)),
            ),
            interrupt_threads: Vec::new(),
            client_cpus: all_cpus.select(first_client_index, all_cpus.0.len() - first_client_index),
            clock: Clock::new(),
        };
        let Network { router, hosts } = &testbed.network;
        for (index, (host, cpus)) in hosts.iter().zip(&testbed.host_cpus).enumerate() {
            let threads = start_receive_threads(host, INTERFACE, cpus, (INTERRUPT_INTERVAL_US, 2))?;
            testbed.interrupt_threads.extend(threads);
            let interface = format_router_interface(index);
            let cpus = poller_cpus.select(index * worker_count, worker_count);
            start_receive_threads(router, &interface, &cpus, (CLIENT_POLL_INTERVAL_US, 50_000))?;
            router.run_script(&format!(
                "nft add table netdev clients
                nft add chain netdev clients {interface} '{{ type filter hook ingress device {interface} priority 0; }}'
                nft add rule netdev clients {interface} ip daddr 198.19.0.0/16 meta l4proto udp @th,64,16 0x01{DISCARD_MARKER:02x} drop"
            ))?;
        }
        Ok(testbed)
    }

    pub fn list_server_cpus(&self) -> Cpus {
        Cpus(self.host_cpus.iter().flat_map(|cpus| cpus.0.clone()).collect())
    }
}

/// Gives each receive queue of `interface` a kernel thread on one of `cpus`, and returns their ids.
/// A thread polls every `interval_us`, until `empty_poll_count` polls have found nothing.
fn start_receive_threads(
    namespace: &Namespace,
    interface: &str,
    cpus: &Cpus,
    (interval_us, empty_poll_count): (u32, u32),
) -> anyhow::Result<Vec<u32>> {
    // With a queueing discipline, a full ring holds the sender back, where veth would drop.
    let discipline = if cpus.0.len() > 1 { "mq" } else { "pfifo_fast" };
    // The threads take the interface's name, so a temporary unique one identifies them.
    let name = format!("q{:07x}", rand::random::<u32>() >> 4);
    let output = namespace.run_script(&format!(
        "ethtool -K {interface} gro on tso off tx-udp-segmentation off >/dev/null
        ip link set {interface} txqueuelen {RECEIVE_RING_SIZE}
        tc qdisc replace dev {interface} root {discipline}
        ip link set {interface} name {name}
        cd /sys/class/net/{name}
        echo {interval_us}000 >gro_flush_timeout
        echo {empty_poll_count} >napi_defer_hard_irqs
        echo 1 >threaded
        pgrep ^napi/{name}
        ip link set {name} name {interface}"
    ))?;
    let threads = output.lines().map(str::parse).collect::<Result<Vec<u32>, _>>()?;
    for (thread, cpu) in threads.iter().zip(&cpus.0) {
        // The priority exceeds that of a relay's threads, as an interrupt's does.
        namespace.run_script(&format!("taskset -pc {cpu} {thread}; chrt --fifo -p 3 {thread}"))?;
    }
    Ok(threads)
}
