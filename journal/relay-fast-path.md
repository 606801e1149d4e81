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

An independent test found four differences from the socket, all now fixed: a routing rule for a destination port, a blocking default IPsec policy, a replaced next-hop
object, and an MTU below the datagram's size. The last one lost speech. `kernel_parity.rs` has the tests.

Capabilities belong to threads. The first statement of `quayvox relay` starts one thread that keeps them, and drops them in the main thread. That thread
opens the sockets and exits, so no other thread ever has them.

## Reception

A card spreads flows over its queues, and an `AF_XDP` socket belongs to one queue. So each worker has a socket on each queue, and the sockets of one
queue share its memory. That needs no flow steering. The XDP program is about 35 instructions, generated for the relay's address and loaded
with `aya`. C source would have added clang to every build, and a committed object file cannot be reviewed.

Not tested here: this kernel has no 802.1Q and no bonding, so macvlan and a bridge stand in for stacked interfaces. veth gives an `AF_XDP` socket no NAPI id, so
the worker polls its rings but cannot run the driver. We wrongly expected it to, and deferred the interrupts, which only delayed frames.

## Roofline, and each change's gain

A pair needs 1.10 sent and 0.48 received datagrams. The benchmark's bare loop does only that, with AES-GCM, wake-ups and receive interrupts. The
figures are µs per pair at 5,500 headsets, on a virtual machine whose host had other tenants. Series A had much more steal time than B.

| Path | Series A | Series B | Own gain, by the medians of B |
| --- | --- | --- | --- |
| 0.2.1 on sockets, at 4,000 because it saturates | 8.11, 8.10, 7.34 | 7.04, 7.32, 7.55 | |
| `AF_XDP` transmission | 4.70, 5.12, 4.82 | 4.54, 4.59, 5.01 | 37%, of which some is the higher load's larger batches |
| Also reception | 5.07, 5.80, 4.70 | 4.09, 3.90, 4.75 | 11% |
| Bare loop | 2.07, 2.41, 2.29 | 2.24, 2.15, 2.37 | The relay is at 1.8 to 2.0 times this |

Reception gained nothing in A. Between A and B its buffers got huge pages, because it cycles through 8 MB; the host differed too, so that gain is not
isolated. Writing headers without `PacketBuilder` was not timed by itself either.

**3,750 headsets per core is missed.** At 7,500 both cores are 87% to 93% busy, so any stall starts the shedding below. The profile is flat: the largest symbol
is the kernel's `skb_set_owner_w`, which contends with the CPU that frees sent buffers, and no function of ours has over 7% of the busy time. A quarter
of the cost is receive interrupts, in which veth copies each frame twice. A card with zero-copy mode and busy polling would remove most of that, and is the next thing to measure.

A session still costs 0.9 to 1.0 ms on one thread. The leading symbols are the comparison of channels' reachability, and P-256.

### After dormant sessions and the cover for stalls

`capacity --servers relay-xdp-receive`, alternating, on a host that withheld 1 to 43 s of CPU time in each run. The builds differ in more than the [cover](hedging.md).

| Headsets | µs per pair, before | After | In time before, % | After |
| --- | --- | --- | --- | --- |
| 5,500 | 5.12, 4.83, 5.14 | 5.36, 4.99, 5.55 | 99.86, 99.90, 99.90 | 99.39, 100, 99.40 |
| 6,500 | 4.53, 4.52, 4.94 | 4.89, 4.23, 5.04 | 96.6, 95.9, 82.7 | 71.6, 99.5, 75.1 |
| 7,500 | 3.85, 4.18, 4.31 | 4.37, 4.00, 4.17 | 81.0, 56.9, 32.3 | 73.6, 96.7, 58.4 |

At 5,500 each later run costs 3% to 8% more, and two miss 99.8%. The ranges overlap, and the cause was not isolated. Neither build reaches 3,250 headsets per core there.

Profiles of a development build on a shared machine show why a session and a move do not get much cheaper by any one change:

| Cost | Its largest parts |
| --- | --- |
| A session, active or dormant: about 1 ms and 24 kB | P-256 and X25519 a third; wake-ups an eighth; presence under a tenth |
| A move, at 222 a second on 8 sites: 0.20 ms of each coordinator, 0.06 of its disk thread and 0.04 of its job thread | Applying it 14%, hashing 12%, views 10%, the signature 6%, QUIC about 25%. Across these, `malloc` and `free` take about a fifth |

Public-key work alone is over half of the 0.6 ms that a session may cost. [Another allocator](allocator.md) did not change it.

## Overload

Past saturation all ordinary speech was late, because deferred input stood at its limit of 100 ms. A trace of the queues with real engines showed a second
problem: once frames wait about 8 ms, NACKs triple the input for 200 ms, and listeners that get no datagram never learn of the overload.

The simulator's `relay_overload.toml`, means of four seeds of 8 s. It has enough CPU at 9%, so 6% is 1.5 times its capacity. Each row includes those above it.
All rows ran with the fewer receive batches that failed below, which lowers their priority figures.

| Design | Ordinary on time; played, at 7.5% | The same at 6% | Priority on time at 6% |
| --- | --- | --- | --- |
| Queue delay as the only sign, with redundancy kept under overload | 82.5; 92.8 | 34.1; 89.8 | 98.33 |
| Regulate utilization to 90%: shed copies, then repair, then batch | 92.5; 96.0 | 45.6; 92.2 | 99.80 |
| A batch repeats the previous two frames, marked as copies | 92.8; 96.1 | 45.9; 94.1 | 99.78 |
| Overload after 5 ms in a queue, not 8 | 94.5; 96.7 | 47.0; 94.1 | 99.84 |
| No stage that sheds only repair; a target of 94%, and a faster return | 96.9; 98.5 | 45.2; 96.1 | 99.49 |

A listener without repair loses 5%, so it is better to batch fewer listeners fully. A frame marked as redundant does not lengthen a listener's delay, and so came too late to play.
With a target of 95%, 16 seeds of 4 s at 6% have priority speech 99.94% to 100% on time, and 96% to 97% of the rest played, against 99.85% to 100% and 90% to 91% without regulation.

What failed:

- **A short limit for deferred input, alone.** It makes no difference in the simulator, and dropping input saves little, because each frame arrives in four datagrams. It is kept for saturated workers.
- **Reading input first, so that output queues merge frames.** The NACKs then starved the output for 150 ms.
- **Fewer extra receive batches.** It looked better on one slowed-down real run, but priority speech fell to 90-96% on 6 of 16 simulated seeds.
- **A target of 85% from the first stage on.** It shed repair on relays that would have coped. Batching now needs a window with 98%.
- **A target of 95% alone.** On real processes at 4,500 headsets, priority speech was 98.9%, 99.1% and 97.0% in time (series A), because each stall starts a wave of NACKs, and input has no
  priority. With 78% for 30 s after input has queued, it was 99.99%, 99.97% and 98.45% (series B). The last run shows that such waves still occur.
  Removing them needs a separate queue for priority headsets' input, for example by the XDP program.

The cost: with open-loop headsets, 0.2.1 was once 99.9% in time on fully busy cores. This design starts to batch there.

## Why eight relays collapsed

The cause was the load test. A busy relay sends to each other relay of its site at each tick, so eight relays have 56 links of up to 1,300 datagrams a second, and one proxy thread carried
all of them. Its delay of up to 880 ms made each relay seem dead to its peers. With a thread for each 24 links, `many-relays` for 8 s went from 45-46% on time and 27,000-29,000
failovers to 99.36%, 99.995% and 99.994%, with none. The relays changed too between those builds. A mesh that really is that congested would still start as many failovers.
