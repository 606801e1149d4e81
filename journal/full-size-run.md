# The main job at full size

## Questions

One machine of 32 cores cannot carry `ten-times` (25,000 headsets, 120 relays) or `thousand-nodes` (1,000 relays), and the simulator has no CPU limit. These were written before each run:

1. After the redesigns of signalling and failover, are both on time on real processes, at each site whose machines are not starved by their host?
2. What does a pair cost the relays there, beside 0.2.1 on the same machines, and where does that time go?
3. With the workers that have the least steal time first, so that they get the largest sites: are those sites on time, and what have the member table and the shared socket gained?
4. Does `site-12000` keep its all-call on time once the load test has more than one machine? Do spares become active under `growing-load`?
5. With the new allocator, sliced refreshes and the faster fallback: does `ten-times` meet its targets at the sites whose machines are not starved, and what do a move and a relay's crash cost there?

## Where the time goes

Virtual machines of 8 vCPUs, one run for each column. **Every run is invalid**, with more than 1% of the load test's timers late, because the hosts withheld CPU time. None had a violation.
The first pool had 52 unselected workers. The second had the 52 of 80 with the least steal time in 30 s of a synthetic load. Triples are half / 90% / last.

| | `ten-times`, `debda28b`, second pool | 0.2.1, the same machines | `thousand-nodes`, `095dedaf`, first pool |
| --- | --- | --- | --- |
| On time; played. The limit is about 100% | 99.50%; 99.89% | 97.98%; 99.25% | 92.6%; 99.2% |
| Pairs that are late or lost, by site, % | 0.11 / 1.8 / 3.8 | The worst has 57 | 0.44 / 4.2 / 56 |
| Servers ready; users added; all sessions, s | 1.4; 13; 52 | 1.5; 26; 6, with no dormant ones | 29; 33; 29 |
| A frame on site: median; p99, ms | 58; 59 | 58; 192 | 58; 231 |
| A change: acknowledged, median and p99; then in effect, ms | 233, 515; 90, 155 | 241, 2,345; 55, 2,058 | 266, 722; 34, 128 |
| Gap at a relay's crash: p99; longest, ms | 1,120; 3,940 | 400; 2,360 | 60; 860 |
| Longest silence, ms; link alarms | 1,920; 0 | 6,420; 25 | 440; 0 |
| Relay CPU per pair, µs. The floor is 2.1, or 5.1 on sockets | 30.1 | 30.5 | 183 |
| Of that: forwarder (kernel share); coordinator; disk thread | 21.4 (56%); 6.2; 2.0 | 21.4 (62%); 7.0; 1.7 | 101 (63%); 65; 12 |
| The load test's own CPU, cores | 80 | 80 | 28 |
| Machines, %: computing | 16 / 20 / 27 | 15 / 19 / 29 | 6 / 8 / 11 |
| In the kernel, mostly sending | 23 / 28 / 37 | 23 / 29 / 37 | 13 / 16 / 21 |
| Waiting for the disk | 0.2 / 0.4 / 0.5 | 0.2 / 0.3 / 0.4 | 0.2 / 0.4 / 0.7 |
| Waiting for the host (steal) | 7 / 20 / 31 | 9 / 26 / 58 | 22 / 46 / 61 |
| Idle | 52 / 62 / 67 | 52 / 63 / 66 | 60 / 81 / 85 |
| Late timers, % | 4.1 | 6.4 | 12.0 |

The floor is the datagrams that a pair needs, times the measured cost of each, plus AES-GCM ([method](relay-benchmark.md)). It is from a faster processor, and omits the listeners' reception, which the load test charges to relays.

**The last sites were on slower machines.** A site's loss follows its machines' steal time (r = 0.75, 0.54 and 0.83 in three runs of `ten-times`). Only two sites had under 2% steal: 99.95% and 100% on time. The eight
under 5% had at least 99.74%. The largest site needs six machines, one of which had no steal time in the test before the run and 31% in it; that site had 99.03%, and the relay's crash. 
That site by itself (3,400 headsets, all 222 moves a second, no speech between sites) on one quiet machine of 32 vCPUs gave three valid runs: 99.95% to 99.96% on time, and a gap p99 of 40 ms at the crash (`18bd683a`, seeds 201 to 203).

The other runs of `ten-times`:

| Build | Workers | Steal, % | On time, % | µs per pair; coordinator's | Link alarms |
| --- | --- | --- | --- | --- | --- |
| `095dedaf` | First pool, 52 | 20 / 35 / 50 | 86.9 | 38.3; 10.9 | 441 |
| 0.2.1 | The same | 20 / 43 / 58 | 83.7 | 36.2; 11.3 | 214 |
| `debda28b`, seed 31 | Second pool, 46 | 7 / 15 / 52 | 96.8; the 12 sites under 7% steal had 99.90 or more | 29.5; 5.9 | 0 |

## The final design

`867bc813` and then 0.2.1, one run each with seed 2711, on the 48 of 64 workers that had the least steal time in 20 s of a synthetic load. **Both are invalid, and 0.2.1 was more often on time.** Neither had a violation.

| | `867bc813` | 0.2.1 |
| --- | --- | --- |
| On time; played; worst site, % | 96.6; 99.46; 75.9 | 98.9; 99.43; 88.8 |
| Pairs that are late or lost, by site, % | 0.45 / 13 / 24 | The worst has 11 |
| Servers ready; users added; all sessions, s | 1.7; 25; 50 | 1.4; 18; 9, with no dormant ones |
| A change: acknowledged, median and p99; then in effect, ms | 227, 382; 93, 226 | 231, 1,764; 53, 224 |
| Gap at a relay's crash: p99; longest, ms | 180; 1,900 | 80; 1,240 |
| Failovers; link alarms | 11,631; 11 | 18,168; 1 |
| Relay CPU per pair; coordinator and disk, µs | 30.6; 9.7 | 29.2; 8.3 |
| Machines, %: computing; in the kernel | 17 / 22 / 26; 25 / 28 / 36 | 16 / 20 / 27; 24 / 27 / 31 |
| Steal time; idle | 7 / 19 / 47; 49 / 59 / 64 | 9 / 21 / 34; 52 / 61 / 69 |
| Late timers, % | 6.3 | 6.9 |

No site had under 2% steal time, although 25 workers had in the test before. The eight sites with the least, 2% to 7%, were 99.89% to 99.95% on time, and the largest had 13% and was 99.45%. A site's loss follows its steal time (r = 0.86).
Three things may explain the difference between the builds, and one run cannot separate them: the worst host (47% against 34%); 0.2.1 counts a frame that lost its first milliseconds as on time (0.5 points here); and this
build answers overload by batching, which plays speech late. The earlier pair of runs had the opposite order. The coordinator has not become cheaper: it was 0.94 of 0.2.1's, and is 1.17 here.

## What was tried

**Keeping the vCPUs from halting** with an idle-priority loop on half of the machines halved their reported steal time, and left their late timers as they were (a median of 20% in both halves). The hosts are oversubscribed; the wake-up is not the cost.

**Choosing machines** helps once, but steal time moves within minutes. Of the 20 best in one test, seven had over 5% in the next run.

**The member table.** In the first pool, a quarter of the coordinator's samples were in `refresh_channel` and its lookups. Each flap of a peer or a member refreshed the all-call, and looked up 5,000 users and their presence in cold memory,
so a slow host made a relay slower. Each tracked channel now keeps those fields in one array, which presence updates in place. The function has left the profile. Beside 0.2.1 on the same machines the coordinator went
from 0.96 to 0.89, which includes the new features' cost; the second pool flapped less, so the two ratios do not isolate it.

**One socket for a shard's headsets** ([load generator](load-generator.md)): beside 0.2.1's load test, kernel time in the headset threads went from 1.02 to 0.92, and their total from 1.04 to 1.00. We expected a quarter.
At 500 headsets on a machine, most of that kernel time is the threads' own sleeps and the tunnel.

## What stands in the way

- **Relay CPU at 0.6 of 0.2.1.** The forwarder is 71% of it, and over half of that is the kernel delivering to headsets on loopback, where AF_XDP does not apply. A relay here sends a few datagrams at each wake-up.
- **The coordinator and disk at a third.** They are at 0.94. The profile is flat: `malloc` and `free` 11%, copying and dropping tree nodes 9%, tree lookups 7%, interrupts and sleeps 12%, the sweep of duties 5%, the signature 4%.
  Each relay applies, hashes and verifies all 222 moves a second, because it must pass on and restore only verified routes.
- **24 machines.** The load test and the relays need 120 cores of 192, unevenly and with no tolerance for a pause of 5 ms. It was not tried: 46 machines were 5% late.

## One site of 12,000

On one quiet machine of 32 vCPUs (`83e1aa5c`, seeds 101 to 103), `site-12000` is on time except during its all-call, which adds 500,000 pairs a second: then 42% to 93%, and 69% to 86% for the worst group over the run.
All three runs were invalid, with 3% of timers late. We guessed that the relays lacked threads for the burst. Seed 103, one run each:

| Workers per relay | Cores for headsets | Worst group, % | Late timers, % | Datagrams per pair |
| --- | --- | --- | --- | --- |
| 2 | 23, the default | 70 | 2.8 | 1.71 |
| 2 | 20 | 80 | 6.7 | 1.82 |
| 3 | 20 | 74 | 12 | 2.09 |
| 4 | 18; 16 | 20; 7 | 36; 46 | 2.27; 2.16 |
| 4 | 23, with servers on all 32; 26, all shared | 59; 51 | 22; 22 | 2.27; 2.22 |

The guess was wrong: the machine is full, and more workers only send more. Two of the runs with four workers reported violations (55 and 5), whose kind we did not print.
A run with six workers did not repeat them, and nor did twelve starved runs of 4,000 and 5,600 headsets on 4 and 8 vCPUs (0.3% to 58% on time in those that we read). The tone detector is known to report audio falsely when most speech is lost, which may explain them. With the shared socket, the default had 87% in one run. Twelve machines were no better (76%), because the tunnel then carries two thirds of the all-call, and was 18% late.
