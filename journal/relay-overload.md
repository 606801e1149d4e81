# Saturation and overload

## Problem

With eight workers, the p99 delay jumped from 2 ms to 20-200 ms while the CPUs were only 55-70% busy, and not in every run.
The benchmark's count of uplink datagrams rose at the same moments. Once a worker is 8 ms late, its listeners send NACKs and
probes, which make it later.

## Options

**Receive more than is sent in each round.** The worker alternated 32 received and 32 sent datagrams. A backlog then waits in
the socket, where nothing can be merged or prioritized. It now receives up to 256. At 1,050,000 dispatch pairs per second,
delivery rose from 94.4% to 99.0%, and the p99 fell from 220 to 25 ms. The benchmark's interrupts were spread over more CPUs
in the same step, so that gain is not this change's alone.

**Pin one worker to each CPU.** We suspected that the scheduler sometimes put two workers on one CPU. Sustained pairs per
second, with no other change:

| Workload, path | Not pinned | Pinned |
| --- | --- | --- |
| Teams, `socket` | 249,000 | 388,000 |
| Teams, `af_xdp` | 305,000 | 610,000 |
| Dispatch, `socket` | 475,000 | 1,575,000 |
| Dispatch, `af_xdp` | 975,000 | 1,975,000 |

Workers are pinned only if the process has exactly as many CPUs as workers. On a shared machine, each relay would otherwise
pin its first worker to the same CPU.

Dispatch goes far past the send path's packet rate because datagrams are built at the moment of sending: a backlog merges
frames, down to 0.33 datagrams per pair at 3,150,000 pairs per second.

## Priority channels lost more than ordinary ones

At twice dispatch saturation, priority channels delivered 92% and ordinary ones 99.9%. The benchmark now reports each drop
counter of the relay and of both sides' sockets. With three workers at 3,150,000 pairs per second, one run each:

| Load generator | Ordinary | Priority | Dropped by clients' sockets |
| --- | --- | --- | --- |
| All clients share threads | 72.3% | 56.0% | 105,746 |
| Priority clients have their own threads (`623a204`) | 47.9% | 100.000% | 5,600 |

So the loss was the generator's. Priority frames are merged least, their listeners get the most datagrams, and a saturated
client thread reads as many from each socket. The search also found three real inversions:

| Defect | Fix |
| --- | --- |
| A talker's own NACKs used up its datagram limit, which then dropped its frames and pings | Datagrams with only NACKs count separately |
| A full ring between workers dropped any message | A quarter of it is reserved for priority frames and health |
| Receive livelock: with reception alone saturating the workers, 0.22 datagrams left per pair, and priority channels delivered 61% after 223 ms in the socket | Up to 256 urgent datagrams leave per round. After 24 full receive batches, datagrams of headsets with no priority channel are dropped unopened until the socket is empty (`892e2d9`) |

After these, eight workers on `af_xdp` at 1,013,000 team pairs per second delivered 100.000% of priority pairs in three runs
(p99 32, 58 and 68 ms), and 91% to 94% of the others.

## What this left

An overload outlasted its cause: lower loads that followed one took 1.3 to 1.7 datagrams per pair, against 1.15.
[relay-feedback.md](relay-feedback.md) has the causes, and the design that replaced dropping input.

The first trigger for dropping input, 24 full batches, also fired in a connection storm, whose queue is never empty but
short. Connected headsets lost up to 2.5% of their frames. It now needs a half-full socket buffer (`63cc8bf`): three storms on a
quiet host lost nothing, and priority p99 at twice team saturation became 100 and 141 ms, on a contended one.

Teams on `socket` sustained 443,000, 554,000 and 499,000 pairs per second before the changes of
[relay-batching.md](relay-batching.md), and 495,000 three times with the first of them, with one run per level. Fewer wake-ups
do not help there: all eight CPUs are busy, about 30% of that outside the relay's process.

## Saturation with holds

At `16ea918`, eight workers sustained 570,000 team pairs a second on sockets, and 707,000 with `af_xdp`; one series each. The second is not a limit of CPU: past 4,200
talkers a crew has two, the relay holds their frames on purpose, and p99 passes 10 ms. At 1,414,000 it still delivered everything. For the same reason dispatch seemed to
saturate at 200,000, so twice that was no overload; its limit now allows for the hold.

Two loops appeared:

- The benchmark's headsets read their thread's backlog as a congested cell, and requested batches for a minute. They now get each datagram's arrival time.
- With 12,500 or more headsets on a relay whose workers fill all its CPUs, the coordinator falls behind their statistics. Each then probes every 200 ms, and the socket
  drops up to 100,000 datagrams a second until the load falls. Speech was still delivered. This is not fixed; leave such a relay one CPU more than it has workers.
