# A standby covers the primary's stalls

## Problem

On shared hosts, a relay does not run for 5% to 15% of the time, about 15 ms at a time. A frame has 26 ms on site, and a standby took over after 30. In `ten-times`,
a site's loss followed its machines' steal time. The scenario action `stall_relays` reproduces it, and showed three separate faults:

1. Nobody sent a frame in time, although a healthy standby had it.
2. Headsets failed over, to a relay that stalled as much. Each relay reported itself as slow once it had lost 1% of its time, so all headsets followed whichever
   crossed that mark last. A listener also sends no NACK to a slow standby, which removed the one repair that could have worked.
3. A pong that had waited for a stall counted as the link's round trip. Headsets then doubled their copies, or took the cell for congested.

## Designs

Simulated: an eighth of `limits/stalling-relays` (300 headsets, two sites) for 40 s, means of three seeds. Each cell has the on-site share on time in percent, and datagrams per pair.
*Lossy* is its link, on which a talker sends to both relays. *Clean* has no loss, and so one uplink copy. *Cells* has 40 headsets on each access point.

| Design | Lossy, 5% stalled | Lossy, 15% | Clean, 5% | Clean, 15% | Cells, 5% | Failovers |
| --- | --- | --- | --- | --- | --- | --- |
| No stalls | 99.998; 1.70 | | 99.997; 1.15 | | 100; 1.07 | 0 |
| Before | 99.39; 2.05 (two seeds) | 98.66; 2.88 | 98.88; 1.33 (two seeds) | 95.95; 1.76 | 97.82; 1.07 | 115-312 |
| A. Both relays send everything (`dual_downlink`) | 99.958; 2.51 | 99.75; 2.86 | | | | 182-320 |
| B. Only fix fault 2, and keep the takeover at 30 ms | | | 99.50; 1.30 | | | 0 |
| C. The standby sends after a short silence, and NACKs each uplink frame | 99.990; 1.79 | 99.80; 2.35 | 99.77; 1.31 | 98.10; 1.54 | 99.66; 1.13 | 0 |
| **D. C, but it redirects talkers, and marks pongs after a stall** | 99.987; 1.73 | 99.75; 1.91 | 99.970; 1.20 | 99.52; 1.31 | 99.977; 1.11 | 0 |

The rows before D ran on a simulator whose resumed relay sent after each datagram of its backlog, and ran its timers among them. A worker reads its socket first, and so does the simulator now.

A does nothing for a single uplink copy, and doubles the airtime. In C, a talker's NACK budget lasts for about four frames, and each NACK counts as a loss on its link, so long stalls were lost whole.
A redirect costs one datagram to the talker, and none from it beyond the frames that the primary swallowed. The redirect ends by itself, because a second notice for each stall would cost as much again.
The talker may stay with the standby meanwhile, since the primary redirects it back if that stalls too.

At 15%, both relays are stalled for 2.25% of the time, which no design with two relays covers.

## Each part's gain

D with one part removed:

| Without | Clean, 5% | Lossy, 15% |
| --- | --- | --- |
| Nothing | 99.970; 1.20 | 99.754; 1.91 |
| Sending before 30 ms of silence | 99.789; 1.19 | 99.640; 2.08 |
| Redirects | 99.828; 1.25 | 99.760; 1.92 |
| Repeating the frames from before the detection | 99.867; 1.18 | 99.717; 1.95 |
| The bound of 2 ms after a stall, so always 10 ms | 99.919; 1.20 | 99.704; 1.98 |
| Marked pongs | 99.976; 1.20 | 99.792; 2.18 |
| A failure after 120 ms, so after 30 | 99.967; 1.20, and 0-4 failovers | 99.763; 1.96, and 22-54 failovers |

- **The silence bound adapts,** because 2 ms costs 500 datagrams a second for each mesh peer, and as many wake-ups on a quiet relay. A relay that has not stalled keeps its 10 ms, so its first stall is found after 14 ms at most.
- **The standby logs each frame that it leaves to the primary,** with the time at which the primary's hold ends; it runs the same planner. A timer for each pair would cost more, and a scan of the cache would need every rule of the fan-out again.
- **Unmarked pongs gain 0.04 points at 15%,** by accident: they make headsets double every copy.

## A stall looked like an overload

On real processes, D first had 99.58% to 99.67%, where the simulator had 99.98%. A simulated relay has no queue unless it has a CPU budget. A real one often stalls with sessions in its queue, which
had then waited over 20 ms: the sign of an overload. Its listeners were told so, and requested each frame only once for the next 5 s, in which it happened again.
With `cluster.cpu_percent = 25`, the simulator showed the same: 99.78%, and 99.95% between sites. A forwarder now subtracts its own stalls from each queue's delay, and has up to 30 ms to read their input: 99.975%, and 100%.

## Real processes

`limits/stalling-relays` at full size on 32 vCPUs, three runs each, all valid:

| Build | On time on site, % | Datagrams per pair | Failovers | Relay CPU, µs per pair |
| --- | --- | --- | --- | --- |
| Before | 98.45, 98.49, 98.40 | 1.52-1.55 | 1,913-2,113 | 13.4-14.1 |
| D | 99.67, 99.60, 99.58 | 1.35 | 0 | 12.2-12.8 |
| A stall is no overload, and the primary drops duplicates; a busier host | **99.73**, 99.85, 99.99 | 1.40-1.41 | 0 | 12.8-13.7 |
| No stalls: before | 99.997, 99.996, 99.995 | 1.35 | 0 | 12.6, 11.9, 11.6 |
| No stalls: D | 99.996, 99.990, 99.995 | 1.34-1.35 | 0 | 12.3, 12.0, 12.3 |

The third row also has other changes of that day, and misses the 99.8% in one run. Nine tenths of its missed frames played in part or late. We did not find why its runs differ so much;
the host withheld 16 to 34 s of CPU time in each. Five new simulated seeds have 99.95% to 99.99%.

100 headsets of 0.2.1 on clean links, which skip redirects, were 99.85% on time through 5% stalls of new relays, against 99.90% for new headsets; one run each, with no failover.

## Full access points

Simulated, 5% stalled, on time in percent; two or three seeds. The cells are at about 80% of their roofline, and `cell-overload` is above it.

| | No stalls | Before | D, except for listeners who batch | D | **D, and the primary drops duplicates** |
| --- | --- | --- | --- | --- | --- |
| `cell-crews` | 99.2 | 85.0 | 95.1 | 97.0 | 97.6 |
| The same at 15% | | 50.9 | 73.0 | 84.2 | 85.2 |
| `cell-crews-lossy` | 99.95 | 92.9 | 99.1 | 99.5 | 99.6 |
| `cell-dispatch` | 99.97 | 63.8 | 92.2 | 94.9 | 97.4 |
| `cell-lifts` | 98.0 | 69.1 | 94.3 | 93.5 | 96.9 |
| `cell-hidden` | 99.5 | 92.6 | 98.1 | 98.5 | 98.5 |
| `cell-overload` | 95.1 | 65.3 | 83.4 | 85.2 | 87.2 |

The last column has other seeds, and later changes to playout. On one build and the same seeds, dropping duplicates took `cell-crews` from 97.0 to 97.7, and `cell-dispatch` from 91.1 to 98.0.
So **a full cell still loses 0.3 to 8 points** to stalls, where others lose under 0.2. Most of those frames play late. The likely cause is that the repeated frames reach the access point as one burst, after which the cell batches.

We expected that a congested cell could not afford the duplicates, and first left its listeners out. That was wrong: the primary sends nothing meanwhile, and its backlog shares one datagram for each listener. Airtime is within 3 points of that with no stalls.

## A crash

Gap p99 when the busiest relay is killed, in ms, over 6 to 14 seeds:

| Link | Before | After |
| --- | --- | --- |
| Clean | 20 | 0; 20 on one seed |
| Cells | 40-60 | 0 |
| Fast, with 5% loss | 40-60 | 20 |
| Lossy | 0-20 | 0-20 |

## Busy relays

With 5% stalls, the small lossy scenario has 99.80%, 99.43% and 98.76% on time at `cluster.cpu_percent` 12, 9 and 7, where it has 100% with none (four seeds). A resumed relay needs time for its backlog, and its standby sheds the cover.
Covering only below 80% or 65% utilization changed nothing. Ignoring every sign of overload for one, two or four times the stall's length gave 99.85%, 99.77% and 99.74% at 12, and 98.70%, 98.54% and 98.27% at 7, so neither was adopted.

## What failed

- **Moving everything from 30 to 120 ms.** A relay also tells other sites that it has lost its mesh, and a site that used only the crashed ingress then lost 160 ms. That notice is back at 30 ms.
- **Redirecting only talkers whose ping had announced one copy.** A talker drops its second copy before its next ping says so, and a crash then cost 120 ms. An overdue frame now suffices.
- **One missed heartbeat as a stall, on any trunk.** With 5% loss at a relay's port, cells of 60 fell from 99.7% to 98.4% on time. Such a trunk now has the 2 ms bound, and five intervals must pass: 99.7%.
- **Late timers as the sign of a relay's own stall.** An overloaded relay has them too, and then sent more heartbeats and hid its queue from the round trip. One of eight seeds near capacity stayed overloaded; with gaps in the worker's activity as the sign, none of twelve.
- **Two copies of each covered frame on a lossy link:** 0.003 points at 5% and 0.03 at 15%, for 3% and 7% more datagrams. Also doubling the primary's frames while the standby stalls, and so answers no NACK, gained 0.002 more.
- **Shorter holds at the primary,** of 5 ms; **a margin of 2 or 9 ms** instead of 4: no difference beyond the seeds' own.
