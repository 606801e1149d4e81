# When a worker wakes

## Problem

On a virtual machine, a wake-up costs more than the datagram that causes it: `finish_task_switch` led the profile, at 10.6%.
Polling at an interval shares one wake-up among many datagrams, but small crews have a p99 delay target of 1 ms.

## The interval

Teams, two relays, two runs each. This series used a receive model that adds about 0.15 ms to each p99.

| `batch_interval_us` | CPU per pair in process, µs | Delay p50 / p99, ms |
| --- | --- | --- |
| 0: wake on arrival | 16.2, 17.9 | 0.29-0.32 / 0.48-0.56 |
| 300 (the first choice) | 12.6, 12.8 | 0.57 / 1.05-1.07 |
| 600 | 11.0, 11.5 | 0.80-0.82 / 1.61-1.66 |

The p99 grows by twice the interval, because a frame may pass both relays of the site.

## When to poll

| Rule | Dispatch, CPU per pair in process, µs |
| --- | --- |
| After each wake-up that found a datagram | 7.2, 7.4 |
| Only while more than one datagram arrives per interval (the first choice) | 6.6, and 5.7 in a run whose frames shared datagrams |

The first rule makes a lone ping cost two wake-ups: its own, and a poll that finds nothing.

## The coordinator

Each QUIC connection had its own liveness deadline. Rounding the deadlines to 250 ms moved teams from 13.9-14.0 to
12.6-12.8 µs. Processes differ by about 1 µs, so that is an upper bound of the gain.

A later profile still put 11% of the relays' time in the coordinator, for 250 statistics reports a second, each a cold wake-up.
Headsets now send them at multiples of 262 ms on the relay's clock. In three alternating runs on teams, the time in process was
9.9, 9.5 and 8.5 µs per pair, against 10.3, 10.0 and 9.7. On a quiet machine the total was 11.5, 11.3 and 11.7, against 12.1,
11.7 and 11.4, so the gain there is 2% and within the noise. Aligning pings likewise was rejected: a burst of pongs delays speech,
and Wi-Fi jitter would separate the interrupts again.

## One hop instead of two

The 1 ms target allowed only 300 µs, because half of a crew heard the talker through both relays: the standby's own copy
came 2 ms later. On a clean uplink the headset now sends both copies at once (`27b02c7`). The mesh copy is then a backup
that can wait 4 ms, and the interval can double (`e4fae66`).

These series are three alternating runs of one binary with temporary switches, on a 32-vCPU machine. Its host was
contended during the first run. CPU is in µs per pair.

| Teams | Total CPU | Delay p99, ms |
| --- | --- | --- |
| Delayed second copy, 300 µs | 17.8, 14.3, 13.7 | 1.32, 0.91, 0.90 |
| Simultaneous copies, 300 µs | 17.1, 15.3, 13.7 | 1.22, 0.64, 0.59 |
| Simultaneous copies, 600 µs (adopted) | 16.1, 13.1, 11.7 | 1.25, 0.93, 0.89 |

We expected fewer mesh datagrams to save CPU by themselves; they did not. On a lossy link the second copy is still delayed,
so a frame that takes the mesh can wait two intervals. That cost at most 0.002 points of on-time share on `peak`.

## One thread for all workers

Each busy thread wakes once per interval, so giving a relay more workers raised its cost. A worker is now a value that
moves between threads (`781156d`): the first thread runs all of them until it is 75% busy or 4 ms behind. Filling one worker
with sessions before the next was rejected, because a session's load is unknown when it connects.

`relay_cpu_us_per_pair` of `quayvox loadtest`, 10 s:

| | `peak`, 2 workers per relay | `peer-team`, 4 workers (a later series) |
| --- | --- | --- |
| One thread, 600 µs (adopted) | 17.1, 14.5, 15.1 | 12.4, 12.2, 11.8 |
| A thread for each worker | 20.8, 17.8, 17.2 | 14.2, 13.2, 12.9 |
| 300 µs | 20.6, 18.1, 17.1 | |

## Changes with no proven gain

| Change | With | Without | Decision |
| --- | --- | --- | --- |
| A ping that is due within 20 ms leaves when a frame arrives. Dispatch, CPU | 8.5, 6.3, 6.6 | 7.1, 6.6, 6.7; frames shared datagrams in the first and last | Kept: it also saves the headset a wake-up |
| Poll during each burst of arrivals, in place of the rule by mean rate above (`5bb8a08`). Dispatch, CPU | 6.3, 5.9, 6.5 | 8.5, 6.3, 6.6, on another machine | Kept: it needs no rate window |
| A 500 µs scheduler slice for workers. `peak`, CPU | 13.3, 13.7, 13.3 | 13.4, 13.2, 13.9 | |
| The same. Voice during a connection storm, p99 in ms | 2.2, 21, 1.8 | 53, 8.5, 9.0 | Kept |
| Huge pages for the heap. Teams, CPU | 12.4, 13.2, 13.9 | 15.6, 13.4, 13.3 | Not adopted |
| After a pause, a backup mesh copy leaves at once, not after 4 ms (`59a84d3`). Dispatch, CPU | 6.3 | 6.1, on another machine | Kept: it needs no timer, and repairs sooner |

The first pair of runs for the ping change read 15.7 and 9.0. That was other work on the measured CPUs.

## A longer interval, with holds

`quayvox loadtest scenarios/peak.toml --set duration_s=8 --threads 20`, alternating with `0f748c5`, in two series on unselected idle 32-vCPU machines.
All runs were valid. The host withheld CPU time during the second series' first round.

| Build | CPU per pair, µs | Second series | On time, % | Wi-Fi datagrams per pair |
| --- | --- | --- | --- | --- |
| `0f748c5` | 12.9, 13.6, 13.1 | 13.9, 12.5, 11.6 | 99.999 | 1.75 |
| `87598ac`; `0fd75f4`, 600 µs | 11.8, 11.6, 12.5 | 12.7, 11.4, 11.8 | 99.997-99.998, once 99.984 | 1.50 |
| 1,300 µs | 10.2, 10.7, 10.8 | 13.1, 10.2, 10.9 | 99.994-99.997 | 1.56 |
| 2,000 µs | 10.2, 10.1, 10.5 | | 99.992-99.994 | 1.58 |

A longer interval lengthens each repair, so listeners send NACKs sooner: 0.175, 0.20 and 0.22 per pair, simulated. Airtime is scarcer than CPU,
and was above its target, so the default stays at 600 µs.

**The limit.** A sent datagram costs about 6 µs on loopback and a received one 1.7. The fewest datagrams that `peak` allows, 0.64 sent and 0.36 received per pair,
cost 4.5 µs. We send about 1.1 and receive 0.56, which is 7.6 µs, where the whole target is 7.8. That floor needs each listener's streams to share
every datagram, but with 5% loss, repair uses nearly all of the 25 ms of on-site transit. The next gain is the NACKs, of which about 0.05 per pair are useful.

A profile of one site, on a busy host, had 69% in the worker's kernel time, 23% in its user space and 8% in the coordinator. No function of ours had over 1.3%. Hold planning and its timers
had 0.9%, and supervision, talker limits and estimators were not among the first 60 symbols; that load has no safety-critical channel.

| Simulated change at `peak` | Gain | Decision |
| --- | --- | --- |
| At least 8 ms between batches to other sites | Datagrams between relays: 0.057 to 0.037 per pair | Adopted |
| With it, a frame with no slack skips mesh and trunk batches | On time between sites with a 100 ms WAN: 99.1% to 99.6%, one seed, two builds minutes apart | Adopted |
| Hold frames from other sites for 26 ms; 46 ms | 2.6%; 3.8% fewer datagrams to headsets | Not adopted: listeners plan for 20 ms |

Beside Mumble, on teams (`cbc5276`; our time limit cut the series short): 11.8 and 11.1 µs on sockets, 9.2 with `af_xdp`, 21.9 for Mumble's process and 4.5 to 4.7 for the bare loop.
That is no gain. A crew's listener has one stream, so holds merge nothing: 1.12 datagrams leave per pair.

## Where the time goes, and the roofline

`perf` of all relays at `peak` (`cf8bc68`), scaled to 12 µs per pair:

| Work | Share | Per pair |
| --- | --- | --- |
| `sendmmsg`, up to the device | 31% | 1.05 datagrams: 0.72 first copies, 0.16 repairs, 0.05 pongs, 0.04 to relays, and NACKs and start copies |
| Loopback delivery, which is charged to the sender | 27% | The same |
| Sleeping and waking | 11% | 0.07 wake-ups |
| `recvmmsg` | 5% | 0.5 datagrams |
| User space; no function has over 1.5% | 26% | The coordinator has 5% of all rows, and 0.008 wake-ups |

The split by kind is from simulated counters. With 5% loss, repair takes all on-site slack, so two local streams cannot share datagrams. The floor is then
about 0.87 sent datagrams: 5.7 µs, or 6.3 with reception. That is half of `0f748c5` with no wake-up and no instruction of ours, so 0.6 is out of reach here.
On teams, 1.12 datagrams and reception are already 1.25 times the bare loop.

## Ticks

An empty wake-up costs 28 to 41 µs on these machines, with any scheduling policy or slice. We attribute much of it to reprogramming the timer interrupt, which exits to the
hypervisor. With two alternating timers, the one being armed is never the earliest: 17 to 34 µs, or 16 to 30 in phase with the kernel's tick (medians 33, 25 and 21).
That phase made `/proc/stat` show 4 µs per pair for relays that used 10, so the intervals avoid it.

Half of `peak` (two sites) on four unselected machines of 8 vCPUs, eight runs each in random order, development profile:

| Variant | CPU, µs: mean (range) | Wi-Fi datagrams | On time, median % |
| --- | --- | --- | --- |
| Sleep 600 µs after each round (before) | 14.3 (11.4-16.4) | 1.598 | 99.995 |
| Ticks of 1 ms | 13.7 (12.2-16.2) | 1.621 | 99.994 |
| The same, mesh batches of 1.5 ms instead of 4 | 14.1 (12.4-15.8) | 1.614 | 99.994 |
| Sleep 1,950 µs | 13.2 (11.8-15.3) | 1.672 | 99.987 |
| Ticks of 2 ms; one run was invalid | 13.0 (11.5-14.3) | 1.667 | 99.989 |
| The same, a mesh batch at each tick | 13.5 (11.8-14.8) | 1.647 | 99.988 |
| The same, a second read after each round | 13.0 (11.9-15.5) | 1.649 | 99.990 |
| The same, a separate socket for sending | 13.4 (12.4-14.5) | 1.675 | 99.988 |
| Ticks of 4 ms | 13.3 (11.5-15.3) | 1.827 | 99.974 |

Longer ticks cause repairs that spend what they save. So lossy links keep their delay, with ticks of 770 µs, and only links with slack get 2 ms.
A second read follows only a round of over 400 µs. Huge pages for 12 of a relay's 18 MB of heap gained nothing (12.4-16.0 against 12.3-15.0).

The gain is small. `peak` on 32 vCPUs cost 11.0, 11.4 and 12.0 µs at `16ea918`, alternating with 12.7, 13.0 and 12.7 for `0f748c5`: 0.90, as before.
Teams cost 8.5 and 8.9 µs in process, against 9.2 to 9.8 before on other machines, and their p99 delay rose from 1.6 to 4 ms.
Half of `peak-clean` cost 10.5 against 10.7, with 0.3 ms more delay and 99.997% on time against 99.998%; its links start as lossy, so long ticks were rare.

Not adopted: long ticks on any lightly loaded relay. By estimate they save a fifth of `thousand-nodes`, but every small site would pay with airtime and late frames.
Connected sockets and io_uring were not tried again: a study had 4.3 µs per datagram for both, against 4.0.
