# The relay's fast path

## Problem

A pair cost four times the machine's floor on sockets, and most of that was in the kernel's UDP and IP layers.
[`AF_XDP` transmission](relay-send-path.md) existed, but was off by default, because it skips the host's firewall. The load test
could not show its gain: on loopback, the sender's CPU also runs each listener's reception.

## When the bypass is safe

Reading nftables and IPsec policies needs `CAP_NET_ADMIN` at each request, and a relay must not keep that.

| Option | Decision |
| --- | --- |
| Check once, at the start | No: a rule that is added later would be skipped |
| A privileged helper process that polls | No: the privilege would stay on the host, and a second process needs supervision |
| A thread that keeps the capability | No: it shares memory with the threads that parse datagrams |
| Subscribe to netlink notifications, read everything once, then drop the capabilities | Chosen. A subscription outlasts the capability |

The monitor follows only additions, so a fallback lasts until the relay restarts. To return by itself, it would have to mirror the whole
ruleset, and an error in that mirror would skip a firewall. `iptables-legacy` sends no notifications; its list of tables is readable only by
root, so the relay opens it with `CAP_DAC_READ_SEARCH`, and rereads the open file every 100 ms. A cgroup's BPF filter is visible only as `EPERM`
on the datagrams that still take the socket. A `tcx` program that is attached later is not noticed.

Capabilities belong to threads. The first statement of `quayvox relay` starts one thread that keeps them, and drops them in the main thread. That thread
opens the sockets and exits, so no other thread ever has them.

## Reception

A card spreads flows over its queues, and an `AF_XDP` socket belongs to one queue. So each worker has a socket on each queue, and the sockets of one
queue share its memory. That needs no flow steering. The XDP program is about 35 instructions, generated for the relay's address and loaded
with `aya`. C source would have added clang to every build, and a committed object file cannot be reviewed.

Not tested here: this kernel has no 802.1Q and no bonding, so macvlan and a bridge stand in for stacked interfaces. veth gives an `AF_XDP` socket no NAPI id, so
the worker polls its rings but cannot run the driver. We wrongly expected it to: with interrupts deferred by 5 ms, the median delay rose by 2 ms.
