//! Moves reception off the sender's CPU, where plain veth runs it, so that each side pays for its
//! own packets only. journal/relay-benchmark.md compares the ways to do that.

use crate::cpus::Cpus;
use crate::network::{INTERFACE, Namespace, Network};

/// Rings are polled throughout a run, so that no sender pays for waking a polling thread.
const MAX_EMPTY_POLL_COUNT: u32 = 20_000;

/// The two regimes of a network card with adaptive interrupt moderation, on the server's side.
#[derive(Clone, Copy, PartialEq)]
pub enum Reception {
    /// Each packet interrupts the first CPU.
    Interrupts,
    /// Each CPU polls one ring.
    Polling,
}

impl Reception {
    /// `network` must have one queue for each of the `server` CPUs.
    pub fn configure_network(
        self,
        network: &Network,
        server: &Cpus,
        pollers: &Cpus,
    ) -> anyhow::Result<()> {
        let ring_count = server.0.len();
        for index in 0..ring_count {
            write_queue_mask(
                &network.server,
                &format!("tx-{index}/xps_cpus"),
                &server.select(index, 1),
            )?;
            if self == Self::Interrupts {
                let receive_setting = format!("rx-{index}/rps_cpus");
                write_queue_mask(&network.server, &receive_setting, &server.select(0, 1))?;
            }
        }
        let interval_us = if self == Self::Polling { 200 } else { 50 };
        let pollers = pollers.select(0, ring_count);
        start_polling([&network.server, &network.client], &pollers, interval_us, "--other -p 0")?;
        if self == Self::Polling {
            // These threads preempt the server, as interrupts would.
            start_polling([&network.client, &network.server], server, interval_us, "--fifo -p 1")?;
        }
        Ok(())
    }
}

fn write_queue_mask(namespace: &Namespace, setting: &str, cpus: &Cpus) -> anyhow::Result<()> {
    let mask = cpus.format_mask();
    namespace.run_script(&format!("echo {mask} >/sys/class/net/{INTERFACE}/queues/{setting}"))
}

/// Makes `sender` only fill rings, each of which a kernel thread of `receiver` polls on one of
/// `cpus`. `policy` holds the threads' arguments of `chrt`.
fn start_polling(
    [sender, receiver]: [&Namespace; 2],
    cpus: &Cpus,
    interval_us: u32,
    policy: &str,
) -> anyhow::Result<()> {
    // The queueing discipline makes a full ring hold the sender back, where veth would drop.
    sender.run_script(&format!(
        "ethtool -K {INTERFACE} tso off tx-udp-segmentation off >/dev/null
        tc qdisc replace dev {INTERFACE} root mq"
    ))?;
    // The threads take the interface's name, so a temporary unique one identifies them.
    let name = format!("q{:07x}", rand::random::<u32>() >> 4);
    let masks: String = cpus.0.iter().map(|&cpu| Cpus(vec![cpu]).format_mask() + " ").collect();
    receiver.run_script(&format!(
        "ethtool -K {INTERFACE} gro on
        ip link set {INTERFACE} name {name}
        cd /sys/class/net/{name}
        echo {interval_us}000 >gro_flush_timeout
        echo {MAX_EMPTY_POLL_COUNT} >napi_defer_hard_irqs
        echo 1 >threaded
        set -- $(pgrep ^napi/{name})
        for mask in {masks}; do taskset -p $mask ${{1:?}} >/dev/null; chrt {policy} $1; shift; done
        ip link set {name} name {INTERFACE}"
    ))
}
