# Measurements between 0.2.0 and 0.3.0

The [results](../docs/results.md) once mixed figures from a dozen commits and machines, so no two could be compared. They now come from one commit.
These are the earlier runs, with their misses. *Real processes* and *Simulator* are of `83c7fda`, before loss repair and the WAN changed, and the others are of
development builds of 0.3.0, unless they name a commit. The machines were virtual, on shared hosts. **Bold figures miss their target.**

## Failover

`quayvox loadtest` on files of `scenarios/limits`, at `e49aec55`, seeds 7701 to 7703, on a machine of 32 vCPUs. Each run had 16 of them, and `large-site` all.
Relays were sized for the failures that the scenario names. No run of 0.3.0 had a violation, a link alarm or a false alarm. Runs marked † were invalid, with late timers.

| Scenario | Longest silence, ms (target) | Other figure, % (target) | 0.2.1, in turn: longest silence, ms |
| --- | --- | --- | --- |
| `large-site` | 80, 100, 60 (200) | On time: 99.994, **99.81**, 99.992 (99.9) | |
| `two-of-three` | 140, 140, 120 (200) | On time: 99.92, 99.90, 99.89 (99.85) | **680, 620, 700** |
| `active-relays-lost` | 200, 140, 180 (300) | On time: 99.71, 99.91, 99.80 (99.7) | **900, 800, 1,000**† |
| `both-relays` | 280, 260, 220 (400) | Played: 99.67, 99.75, 99.64 (99.5) | |
| `shift-crash` | 200, **220, 300** (200) | On time: 99.92, **99.87, 99.84** (99.9) | |
| `power-return` | 760, 720, 640† (1,000) | Worst second from 10 s: 99.97, 99.89, 99.80† (99.5) | |
| `restart-all` | 180, 180, 160 (400) | Worst second from 10 s: 99.91, 100.00, 99.90 (99.9) | |
| `both-relays-cells`, simulated, seeds 7801 to 7805 | 220-260 (600) | Played: 99.77-99.85 (99.3) | |
| `site-loss-critical`, the same | 220-300 (500) | Played: 99.78-99.85 (99.5) | |

A site that uses another site's relays crosses the WAN twice, so its speech is played, but misses the 60 ms. The [journal](dormant-sessions.md) has each phase of a failover.

## Cost of the fixes in 0.2.1

`quayvox loadtest` on one idle machine of 32 vCPUs, three runs of each build in turn. Each was valid, with no violation or false alarm.

| Scenario | Measure | `5f9ab99` | `cd39f5d` |
| --- | --- | --- | --- |
| `peak` | On time, % | 99.997, 99.997, 99.997 | 99.997, 99.997, 99.997 |
| | Longest gap, ms | 20, 40, 120 | 20, 100, 60 |
| | Relay CPU per pair, µs | 10.6, 11.3, 10.9 | 11.2, 11.3, 12.3 |
| | Wi-Fi datagrams per pair | 1.34 | 1.35 |
| `relay-faults` | On time, % | 99.996, 99.997, 99.996 | 99.996, 99.996, 99.996 |
| | Gap p99, ms (target 60) | 40, 20, 60 | **160**, 40, **80** |
| | Longest gap, ms (target 200) | 40, 20, 60 | **380**, 40, 120 |

## Real processes

`quayvox loadtest`, seeds 801 to 803. The first seven rows ran on four machines of 8 vCPUs, and the others on one. Every run was valid,
with no violation and no false alarm.

| Scenario | On time, % (target) | Other figures (target) |
| --- | --- | --- |
| `peak` | 99.998 (99.99) | **1.43-1.46** datagrams per pair (1.4) |
| `peak`, with 20,000 stray datagrams a second to each relay | 99.998 (99.9) | |
| `peak-cells` | 99.973-99.985 (99.9) | Gap at the crash, p99: 40-60 ms (60) |
| `shift-change` | 99.994-99.996 (99.8) | p99: acknowledged in 108-129 ms, applied 31-32 ms later (150 each) |
| `relay-faults` | 99.990-99.997 (99.8) | Gap p99 20-40 ms (60); longest 40, 60 and **720** ms (200) |
| `dual-link` | 99.83-99.88 on site (99.8) | 1.06-1.07 cellular datagrams per pair (1.3) |
| `wan-detour` | 99.72-99.82 played (99) | Longest silence 540 ms (1,000) |
| `wan-limited`, two seeds | 99.998 between sites (99) | |
| `slow-relay` | 99.96-99.98 at the worst site (99) | Longest gap 20 ms (500) |
| `drain-crash` | | Longest silence 700, **720 and 740** ms (700) |
| `cell-flood` | **97.7**, 99.8 and 99.9 in the worst second after it (99) | |
| `cell-hidden`, two seeds | **98.5-98.6** (99) | |

At `peak`, a relay uses 22% to 33% of a core and 48 MB, and sends 2.8 to 4.2 Mbit/s to other servers. A control node uses 8% and 52 MB.

On one machine of 32 vCPUs, at `699dc4e`, `peak` was 99.998% on time during an upgrade from 0.1.0. During a CA rotation it was **96.8%**,
with 46 false alarms, in a run that was invalid because the load test's own timers were late.

## Mouth to ear

The tests `measures_the_tone_delay_through_*`, one run of 60 tones each: two real headsets with default settings, on the reference Wi-Fi link. The sound card is a
null sink, so a real one adds its converters' delay.

| Sound server | Median, ms | p95, ms (target 60) |
| --- | --- | --- |
| PulseAudio | 57.9 | 58.1 |
| PipeWire | 57.2 | 57.5 |

## Telephone calls

`make acceptance-bridge` with 0.3.0, ranges of three runs. A bridge on one core of an AMD EPYC carries 100 calls from SIPp with recorded speech in G.711, and three that measure the delay.
The added delay is that from mouth to ear, less the median between two headsets. It includes the telephone's 20 ms packets, but not its jitter buffer.

| Load | Core, % | Calls per core (target 100) | Added to the telephone: median, p95, ms (target 50) | From the telephone |
| --- | --- | --- | --- | --- |
| Only the three calls | 3-4 | | 4-9, 6-11 | 21-29, 31-40 |
| 20 channels of 5 callers, one talks in each | 50-55 | 187-204 | 8-10, 9-10 | 26-28, 32-35 |
| 50 channels of 2, one talks in each | 53-65 | 158-193 | 4-14, 6-16 | 22-33, 23-35 |
| The same in G.722 | 94-98 | 106-109 | 11-48, 45-**89** | 28-41, 44-**103** |
| 50 channels of 2, everyone talks | 78-87 | 118-132 | 4-19, 7-**57** | 22-29, 28-31 |

With half of the callers talking in G.711, the codecs and voice detection alone would allow 390 calls. The G.722 runs were on a contended host, and the core was saturated:
only **86-97%** of the speech arrived on time each way (target 95). Give 100 wideband calls two cores. Calls in Opus were not measured, and cost more.

## Simulator

One access point, seeds 801 to 820; the target is 19 of 20.

| Scenario | Headsets | On time, % | Seeds that meet the target |
| --- | --- | --- | --- |
| `cell-crews`; `cell-crews-lossy` | 96; 48 | 99.81-99.96; 99.79-99.97 | 20; 20 |
| `cell-dispatch`; `cell-dispatch-lossy` | 44; 20 | 99.93-100; 97.2-99.5 | 20; **17** |
| `cell-hidden`; `cell-lifts` | 48; 72 | 99.08-99.70; 99.98-100 | 20; 20 |
| `cell-power-save` | | 100 | 20 |
| `cell-flood` | | At least 99.18 in each second after it | 20 |
| `cell-overload` | | 99.6-99.9 played; safety-critical 99.75-99.97 | 20 |
| A relay's crash and restart | 72 | Gap p99 20-60 ms | 20 |

These count a frame that lost its first milliseconds as on time, which later builds do not do on site.

Events on full access points (`tools/acceptance.py limits/NAME --executor simulate`), seeds 201 to 220:

| Scenario | Result (target) | Seeds that meet the target |
| --- | --- | --- |
| `outage-cell` | Speech returns in 201-506 ms at p99 (400) | **18** |
| `controller-outage-cells` | At most 427 ms (600) | 20 |
| `muster` | 98.4-100% played (98.5); with 200 headsets, at least 98.5% in 10 seeds (97) | 19 |
| `saturated-emergency` | 96.5-99.7% played (93); a siren within 424 ms (300). The two slow seeds take 264 and 406 ms with no access point | **18** |
| `hidden-crash-small` | 90.1-95.5% played (91); silence at most 1,400 ms (1,000) | 19 |

Whole scenarios, seeds 801 to 803:

| Scenario | Result (target) |
| --- | --- |
| `peak-clean` | 99.998% on time; 0.84 datagrams per pair (1.1); median delay 50.9-**51.2** ms (51) |
| The same with a second link | 0.033 cellular datagrams per pair (0.05) |
| `dual-link` with a 15 ms link | 98.4% (98) |
| `bursty-wifi` | 93.31-93.60% (93.3); audio back after a roam, p95, 94-**128** ms (100) |
| `wan-limited` at 0.6 Mbit/s | Safety-critical and priority at least 99.93% (99); all pairs between sites **45-49.6%** (50) |
| `wan-fallback` | Safety-critical **96.1**-97.6% played (97); others 61% (60) |
| `wan-transfers` | 99.95-99.97% (99.9); slowest change 9.5 s |
| `spare-takeover` | Longest gap 620-780 ms (1,000) |
| `relay-rollback`, two seeds | 100% from 13 s (99) |
| Safety-critical crews, 3,000 headset-hours | No false alarm |

## Faults

At `cf5d7d9e`, **1 of 6,000** random-fault seeds fails (`simulate --random 6000 --seed 5500000`): 5503646 leaves a full access point late in the final phase,
as 770108 and 3102952 do.
[The journal](independent-check.md) has the findings on real processes.

## Stalling relays

Each relay [stalls](../docs/development/relay.md#stalls) independently, for 15 ms at a time on average. On time on site, in percent; missed targets are bold.

| Case | 5% stalled | 15% stalled |
| --- | --- | --- |
| `limits/stalling-relays` on real processes and 32 vCPUs, three runs (target: 99.8), with 1.40 datagrams per pair and no failover | **99.73**, 99.85, 99.99 | |
| The same, simulated, five seeds | 99.95 to 99.99 | |
| An eighth of it, simulated, means of three seeds: 5% loss; no loss; 40 headsets on each access point | 99.96; 99.93; 99.93 | 99.82; 99.60; 99.60 |
| `cell-crews`, which has 99.2 with no stalls | **97.6** | **85.2** |

## Relay cost

From [`make bench`](../docs/development/benchmarks.md#relay), on a virtual machine of 32 AMD EPYC vCPUs whose host had other tenants. Builds alternate, and each cell lists all three runs of 3 s. Missed targets are bold.

| Two relays with one core each | 0.2.1, on sockets | Default | With `relay.xdp_receive` | Bare loop |
| --- | --- | --- | --- | --- |
| µs per pair at 5,500 headsets (target: 4.2, or twice the bare loop) | Saturated; 7.04, 7.32, 7.55 at 4,000 | 4.54, 4.59, 5.01 | 4.09, 3.90, **4.75** | 2.24, 2.15, 2.37 |
| In time at 5,500, % | 36, 39, 52 | 100, 99.86, 99.79 | 100, 100, 99.92 | |
| In time at 7,500, % (target: 99.8) | | | **87.4, 99.2, 66.9** | |
| Headsets per core | 2,000 | About 2,750 | **2,750** (target: 3,750) | |
| A new session, ms (target: 0.6) | 1.12, 0.93, 0.98 | **1.00, 0.91, 0.99** | | |

That table predates dormant sessions and the cover for stalls. With both, on a busier host, `relay.xdp_receive` at 5,500 headsets cost **5.36, 4.99 and 5.55** µs per pair, with **99.39%**, 100% and **99.40%** in time.

| 1,000 headsets on a clean link | 0.2.1, on sockets | Default | Mumble's voice thread |
| --- | --- | --- | --- |
| µs per pair in threads | 5.65, 6.11, 4.37 | 3.51, 2.48, 3.45 | 9.29, 7.04, 9.77 |
| Share of that thread in the same run (target: 0.5) | | 0.38, 0.35, 0.35 | |

With the real engine in every headset, two relays carry about 3,000 with 99.7% in time, because engines send more when a relay slows. At 1.5 times that:

| 4,500 real headsets | 0.2.1, on a busier host | Default |
| --- | --- | --- |
| Priority and safety-critical speech in time, % (target: 99.9) | 99.11, 99.04, 99.33 | 99.99, 99.97, **98.45** |
| Ordinary speech in time, % | 48, 46, 40 | 99.1, 88.7, 77.2 |
| All speech played, % (target: 95) | 48, 61, 52 | 99.8, 98.7, 97.3 |

`limits/many-relays`, on real processes, has no failover, and is **99.83%**, 99.999% and **99.97%** on time (target: 99.99); the host withheld CPU time in the two misses.
`limits/site-12000` fills a machine of 32 vCPUs during its all-call: the runs are invalid, and the worst group is **69-87%** on time (99.9).

## Evacuation

`scenarios/limits/evacuation.toml`: 2,500 headsets on access points of 30, a relay's crash 50 ms after the start, and 6 s of a dispatcher's speech to all. `quayvox loadtest` ran three times
at `a8508dcb` with seed 1, on one machine of 32 vCPUs. No run had a violation.

| Run | Until a device sounds it: p99 (1,000), max (3,000), ms | Dispatcher's voice on time, % (99) | Other speech on time, % (99) | False alarms (0) |
| --- | --- | --- | --- | --- |
| `loadtest` | 629-664, 699-704 | 100.00 | 99.998-99.999 | 0 |
| `simulate`, seeds 11 to 16 | 566-655, 614-700 | 99.98-100 | 99.988-99.996 | 0 |
| With access points of 40, seeds 11 and 12 | 642-649, 696-699 | 99.6 | 99.8 | 0 |
| With 2% Wi-Fi loss, seed 11 | 555, 710 | **97.3** | **98.9** | 0 |
| With 5% Wi-Fi loss, seeds 11 and 12 | 636-655, 709 | **83-84** | **95.5**; 51-59 in the worst second | **5-7** |

Live speech to every device overloads a lossy access point. Without that speech, 99.93% is on time at 5% loss, with no false alarm.

## The worker's page

`tools/voice_benchmark.py --only page tcp --duration-s 15`, three runs on 32 vCPUs: Chromium at a phone's size and a Linux headset, each on a link with 5% loss.

| Case | Result (target) |
| --- | --- |
| From opening the link to being heard | 2.3 s (30); 3.7-5.2 with UDP blocked |
| First load, with headers | 1.39 MB (1.5) |
| p95 delay from the page; to it | 117-124 ms; 141-143 (150). No frame was concealed |
| The same with UDP blocked | 113-124 ms; 142-251, with up to 4% concealed |

## Later builds

These are from builds between `19aa704` and `e3e8f91`, some of them development builds.

| Case | Result (target) |
| --- | --- |
| `peak`, real, before the last change to NACKs | 99.995% and, with a host stall, **99.71%** (99.99); 1.32-1.34 datagrams per pair (1.4) |
| Half of `peak`, after it, one run | **99.989%** (99.99) |
| `cell-` scenarios, simulated | 20 of 20 seeds each; `cell-dispatch-lossy` 19 (19) |
| [Sweep of cells](../docs/plots/sweep-cells.svg) | **7 of 88** points over 2 points below repair off. Capacity fell in six cell types, to [these sizes](../docs/install.md#2-prepare-the-network) |
| `relay-faults`; `drain-crash`, real | **99.7%**, longest gap **480-1,680 ms**, partly on contended hosts; **4 of 24** runs over 700 ms |
| A small `wan-limited` at 0.5 Mbit/s, simulated | Important speech under 99% on time in **12 of 32** seeds, at worst 38% |
| Relay CPU against 0.1.0 | `peak` **0.90** (0.6); `thousand-nodes` **0.42** (0.25) |
| Browser voice | p95 128-149 ms (150); a relay crash costs 40-60 ms, and once in 12 **140** (100) |
| Emergency voice, from the button | 164 ms; 240-260 ms to a browser (500) |
| Echo reduction, simulated room | 45 dB; **38** with a distorting loudspeaker (40) |
| `peak`, all recorded | 99.994-99.998% on time; relay CPU +6.9% (10); recorder 24 MB |
| Export of five minutes | 1.2-1.6 s (2); **1.6-1.8 s** from ten times the store (no longer) |
