# A fair network path for the benchmark

## Problem

Loopback and plain veth run the receiver's network stack on the sender's CPU, so a server pays for its listeners and not
for its talkers. We need each side to pay for its own packets, as with a network card.

## Options

The figures are CPU per pair of the bare loop, on dispatch, in microseconds.

| Clients' side | `socket` | `af_packet` | `af_xdp` | Result |
| --- | --- | --- | --- | --- |
| RPS to the clients' CPUs | 14.3 | 11.7 | 10.5 | The sender interrupts an idle virtual CPU for each packet, which hides the differences |
| Threads poll veth's rings | 4.2 | 2.1-2.4 | 1.4 | `af_xdp` overflows the ring: 9-12% lost |
| The same, with RPS after the ring | 3.9-4.3 | 2.4-2.8 | 1.6 | Up to 4.7% lost |
| The same, with a queueing discipline for back-pressure and dedicated polling CPUs (adopted) | 4.2 | 3.1 | 2.0 | No loss |

The server's side has no model that is cheap at every rate:

| Server's side | Cost outside the process | Used for |
| --- | --- | --- |
| A polling thread that sleeps when idle | 5.5 µs per pair on teams, 2.7 on dispatch | nothing |
| RPS: one interrupt per packet | 2.9 and 1.1. Near saturation the interrupts land inside the workers: 17 µs per pair in process, against 9.4 with polling | `cost`, `moves` |
| One thread per CPU that polls every 200 µs | 1.0 to 1.8 of 8 CPUs, at any load | `saturation`, `storm` |

Saturation figures therefore understate the relay by up to 23% of its CPUs. Mumble has one voice thread, so it loses a
similar share of that thread's CPU.

## The load generator

It was a limit of `saturation`, and nothing showed that. Each run now prints how busy the clients' CPUs were, and the server's
steal time. The first such run had the clients 99% busy. The changes were not timed separately:

| Defect | Change |
| --- | --- |
| A socket per client is cold at each use, and each frame was decrypted twice | One socket per thread, with an address per client. The polling CPUs then deliver to it without RPS (`2edf441`) |
| Two threads shared each CPU, and sent frames late | One pinned thread per CPU (`2d89ce9`) |
| A thread that fell behind sent NACKs for frames in its own socket | Timers wait for earlier datagrams, as on a headset with its own CPU (`0b40996`) |

With the first change alone, the old relay sustained 406,000 team pairs per second. The generator's 16 CPUs are now 89% busy at
1,051,000. Giving it four of the eight polling CPUs (`9538092`, reverted) lowered the result to 894,000.

`faults` had gaps of seconds on the bypass paths, and we suspected their sockets' teardown. But it ran 2,500 headsets on eight
threads, which also did the kernel's reception. On 12 busy CPUs, `socket` failed exactly like `af_xdp`: 81% and 84% of the
harness's timers were late. With 16 threads on 32 CPUs, `af_xdp` had a gap p99 of 20 ms, and 0.05% late timers.

## Mistakes

- veth applies queue 0's RPS mask to both ring 0 and ring 1. Two client CPUs had double work and dropped packets.
- One Mumble client in 501 never got a ping reply. The server's replay history starts as zeros, so we believe that it
  rejects a nonce whose second byte is 0. The client now sets its own nonce, and the failure has not recurred.
- The first run of each series showed 0.4 to 1.0 duplicates per pair. Headsets request redundancy until they have measured
  their link, so each series now starts with a warm-up. The storm has none.

## Order of runs

In `cost`, servers alternate. Relays start afresh for each run, because processes differ by 1 to 2 µs. Mumble takes a minute
to connect its clients and loads its CPUs while idle, so it is stopped with SIGSTOP between its runs. That does not raise its
cost: 31.0 µs before the first suspension, and 27.2 and 28.5 after, on a busy machine.

`saturation` first bisected. A level far above saturation left the headsets requesting extra copies, and the following levels
failed with it: 575,000 pairs per second passed on the way up, and only 325,000 on the way down. It now climbs by 12%.

## A second machine

The whole benchmark took 22 minutes at `5a12229`, on a 32-vCPU machine where each server took about a quarter more CPU time.
Its idle counters were unusable: a relay's total read 5.7 µs with 8.2 in process, and 19.9 with 6.3. Crews' p99 was 0.95 to
1.05 ms in the terminal and 1.0 to 1.9 ms in the mix, and the storm took 2.2 to 4.0 s. That run also found
[a bug](relay-feedback.md#the-deferred-queue-slept), which may explain part of the last figure.

After the fix, `relay-faults` there had a gap p99 of 580 ms on `af_packet` (an invalid run) and 820 ms on `af_xdp` (a valid one,
with timers up to 105 ms late). Both had it at the same two events, one of them a pause, which closes no socket. We suspect
overloaded threads of the load test, but did not confirm it. An alternating comparison with `231222e` followed, in which the
mix had a p99 of 32 to 154 ms on the old code, and 46 and 223 ms on the new. About half of the servers' CPU time was then
outside the relays, and we did not find out why, so it shows only that neither version meets the target on such a machine.

Once [a pause no longer fed itself](relay-feedback.md#a-pause-of-12-ms-became-an-episode-of-300), `relay-faults` there had a gap p99 of 20 ms
on both paths, in one run each. The storm took 1.80 to 2.16 s, and minutes later 1.58 to 1.68, against 1.69 to 1.83 at `e50e9ec`.
With some steal time, `af_xdp` sustained 707,000 team pairs per second, and Mumble 25,000 dispatch pairs.

A whole run at `7c130c0` was stopped when the host began to withhold about half of the servers' CPU time. Mumble then sustained 18,000
team pairs per second, `socket` 80,000 and `af_xdp` 113,000.

## Limits

With two dispatch talkers, the cost falls by a third when their random phases
overlap and their frames share datagrams.
