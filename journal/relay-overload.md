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

## Open

Past about 1,650,000 dispatch pairs per second, priority channels lose more pairs than ordinary ones (8% against 0.1% at twice
saturation), although their delay stays lower. Their frames are merged least, so their listeners get the most datagrams, and
we suspect that the load generator's sockets overflow. The relay's drop counters were not read in those runs.
