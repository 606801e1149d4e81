# Overloads that sustained themselves

## Problem

The relay had two stable states at one load. In the mix, crews had a p99 of either 1 ms, or 27 to 70 ms with 0.16 to 0.38
duplicates per pair. In `saturation`, a p99 of 1.7 ms at 71% of the CPUs became 227 ms at 12% more load, with 1.10 uplink
datagrams per pair in place of 0.43. In both, headsets answered a delay with traffic that prolonged it.

Figures are single runs on a 32-vCPU virtual machine of a shared host, unless stated otherwise.

## Mirror copies

A headset requests a second copy of each frame when its round trips vary, and the round trip includes the relay's queue. The
copies waited in the same queues as first copies, so a relay at over half load stayed saturated. We did not bisect: on a
quiet, faster machine the old code did not enter this state (0.96 ms), and on a busy one it did in four runs of four.

| Option | Decision |
| --- | --- |
| Suppress copies for seconds after an overload | No: one stall would hurt the slow links that need them |
| Report the relay's own delay in each pong | Not built: the time in the socket needs a timestamp on each datagram |
| Send copies only in idle time, and queue none while one has waited 5 ms (`39f771a`) | Adopted: a copy cannot cause the delay that requests it |

That commit also stops a NACK from adding a datagram while its frame is still queued. Its gain on the mix was not isolated,
because we could not trigger the state at will. At 200 moves per second, with `d6abdcc` and `6af0409`, duplicates fell from
0.057 to 0.004 per pair and the p99 from 7.5 to 3.7 ms.

## NACKs

**The first NACK was too early** (`94aa1e8`). On a steady link it left 2 ms after the median arrival. With no recent loss it
now waits up to 8 ms. The playout target is unchanged, so the first loss after several clean seconds stalls speech for up to
6 ms longer. Simulated `peak-clean` has a median delay of 47.0 ms, as before.

**Dropping a NACK is not free** (`cb602e9`). An overloaded relay discarded NACKs, after receiving and decrypting up to four
for each late pair. Its datagrams now carry an `Overloaded` record, and the headset sends it no NACKs. The pause is 40 ms, and
grows to 200 ms with the overload's duration: a brief overload at a failover must not stop repair for long, and in a deep
one a listener's datagrams are 100 ms apart.

| Teams, 8 CPUs, runs of 1 s | Before | With the record |
| --- | --- | --- |
| Sustained pairs per second, `socket` | 497,000 | 623,000 |
| The same, `af_xdp` | 475,000 | 1,051,000 |
| The same, with huge pages | 596,000 | 938,000 |
| Uplink datagrams per pair, 12% and 25% above saturation | 0.93 to 1.30 | 0.39 to 0.53 |
| Ordinary pairs delivered there | 84% to 99% | 99.1% to 100% |

The gain is not the record's alone. The load generator had the same loop, which was [fixed](relay-benchmark.md#the-load-generator)
in the same step, and the first host was more contended. One later series, with too few polling CPUs, still reached 0.83.

## Priority channels waited in the socket

Shedding input began at a half-full socket buffer, which is about 100 ms. An earlier trigger had lost frames in a connection
storm. Deferring needs no such choice (`d6abdcc`): under overload, ordinary headsets' datagrams move unopened to a queue in the
forwarder, and are dropped only after 100 ms. Late frames are worth keeping, because listeners extend their playout delay.

By itself it gained little, because of the NACK loop: priority p99 was 67 and 93 ms at 509,000 and 639,000 pairs per second,
against 30 and 37 ms for the old code on a quieter host. With the record it is 1.7 to 9.3 ms at up to 25% above saturation.

## The deferred queue slept

We had tested deferral only on teams. Dispatch on `af_xdp` then sustained 200,000 pairs per second with mostly idle CPUs. A
worker that had little to send slept for its poll interval after each 64 deferred datagrams, so the NACKs from a 20 ms stall
held up frames for 100 ms. Staying awake (`9855952`) gave 1,250,000 on the same machine, with one run per level. The figures
above precede this fix. Only the benchmark covers it.

## Open

Single runs still have an episode of 100 ms at loads that other runs sustain with a p99 of 2 ms. Its trigger is unknown.

At twice the sustained load, priority p99 is still 56 and 130 ms on teams, with a median under 2 ms. The load generator is then
93% to 98% busy, and in earlier runs a relay's socket overflowed. We suspect the worker that shares its CPU with the coordinator: in a profile with
three workers, one got half the time of the others. Lowering the coordinator's priority would delay mutes, so we did not.
