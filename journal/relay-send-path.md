# The relay's send path

## Problem

A profile of the teams workload put 71% of a worker's time in the kernel, most of it in the UDP and IP send path.

## Options

CPU per pair on dispatch, in microseconds: the total, and in parentheses the part inside the process.

| Path | Bare loop | Two relays | Decision |
| --- | --- | --- | --- |
| UDP socket, `sendmmsg` | 4.2 (4.0) | 6.7 (5.6) | Default: needs no privileges |
| `AF_PACKET`, `sendmmsg` | 3.1 (2.7) | 5.3 (4.0) | Optional: keeps the queueing discipline and packet capture |
| `AF_XDP`, copy mode | 2.0 (1.4) | 4.5 (3.2) | Optional: the fastest |

`__ip_select_ident` took 3.3% of the profile. `IP_PMTUDISC_PROBE` forbids fragmentation, so the kernel needs no identifier.
By itself, on teams, it moved the in-process cost from 13.5-13.9 to 12.6-12.8 µs. That is more than the profile predicts,
and processes differ by about 1 µs, so the true gain is probably smaller.
A link with an MTU of 576 then lost each longer datagram, and played 51 to 73% of 16 talkers' frames. A worker now allows fragments from a datagram of over
548 bytes until a batch has none, which keeps the gain for ordinary voice.

Both bypass paths only send. Receiving on UDP sockets needs no XDP program, keeps the inbound firewall, and lets a classic
BPF filter steer each datagram to its worker. Next hops come from the kernel over netlink, on a thread of their own. A worker
never waits for one: that datagram takes the UDP socket, which also makes the kernel resolve the neighbour.

`dispatch-failover` over veth, with two workers per relay, one run each:

| Path | On time | Gap at the faults, p99 / maximum | Datagrams that bypassed UDP |
| --- | --- | --- | --- |
| `socket` | 99.964% | 20 / 60 ms | none |
| `af_packet` | 99.969% | 20 / 220 ms | 2.7 million |
| `af_xdp` | 99.973% | 20 / 240 ms | 2.7 million |

No run had a violation. We suspected the bypass paths of the long gaps, wrongly: in three more runs of the pause and the first
kill, the longest gap was 60 ms on `socket` and 80 ms on both others. The simulator, which has no send path, then produced
180 ms. The gap was at the relay's *restart*, which the event includes. A burst began 0.2 s after it, and two listeners played
its first frames under 1 ms past the deadline, because the new link's clock had not converged. `4d59913` fixes that.

With 600 headsets on a busy machine, `maintenance` and `control-faults` had no violation on either bypass path, and were 99.76% to
99.96% on time; one of the four runs was invalid. Gap p99 reached 200 ms in `maintenance`; `socket` was not run beside them.

## Distance from the roofline

On dispatch the relays cost 2.2 to 2.5 µs more than the bare loop on every path, so the excess is not in sending. We attribute
most of it to 1,500 pings a second, each of which wakes an idle virtual CPU: with 21 times the load, `af_xdp` costs 2.1 µs in
process. On teams the relays also receive 0.75 headset datagrams per pair where Mumble receives 0.32, because each frame
goes to both. That is the price of an inaudible failover and a 1 s link alarm, and we keep it.

That attribution was only partly right: grouping the pings gained at most 0.3 µs ([relay-batching.md](relay-batching.md)). A later
profile of dispatch put 76% of a worker in `sendmmsg` and 21% in user space, where cache misses lead. The bare loop has no
per-listener state, and one thread whose caches stay warmer than those of two relays.

### Where the excess goes

Samples of `perf` on the servers' CPUs, kernel included, for dispatch on `socket`. It is one run each on a busy machine, scaled so
that the bare loop is 100.

| Work | Bare loop | Two relays |
| --- | --- | --- |
| `sendmmsg`: two cold starts for each frame, and 2% more datagrams | 69 | 83 |
| Freeing sent buffers | 8 | 12 |
| Entering interrupts, mostly on an idle virtual CPU: one for each ping | 17 | 44 |
| Forwarder: session state, encoding, encryption | 1 | 26 |
| Timers, scheduling and other system calls | 4 | 20 |
| Reception, in the kernel and `recvmmsg` | 0 | 12 |
| Coordinator in user space; each headset sends statistics every 10 s | 0 | 8 |

The target of 1.2 leaves 20 in all, which the send path's own excess nearly uses. Write-space wake-ups, IP identifiers and
control messages do not appear among the leading symbols. Route lookups are about 8% of `sendmmsg`, but the bare loop would share
any saving there.

| Option | Result |
| --- | --- |
| No mesh copy of a frame that the talker sent to both relays | Teams: 11.5, 11.7 and 11.2 µs against 12.2, 13.3 and 12.1, where Mumble took 23.1. Not adopted: if one relay stops hearing a talker, its listeners would depend on NACKs |
| Align talkers' frames, so that they share datagrams | Not built. It would halve dispatch's datagrams here, but Wi-Fi jitter exceeds a fan-out's duration |
| A pong waits for the next frame | Not built: at most 1.5% of dispatch's datagrams, and it needs a hold time in each pong |

Not tried: `AF_XDP` reception, zero-copy mode (veth has none), and segmentation offload on trunks.

On teams, reception is the largest remaining item: each of the 47,000 uplink datagrams a second interrupts a virtual CPU. On
dispatch with `af_xdp`, no user-space function exceeds 3% of the samples; building headers and checksums takes 4.5% in all.
