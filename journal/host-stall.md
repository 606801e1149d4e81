# Why a stall of 180 ms gave gaps of 600 ms

## Problem

Stopping every process of a load test for 180 ms gave a gap p99 of 600 ms; see `baseline.md`.

The real-process figures below use `sweep` scaled by 3.4 (1,700 headsets, four relays) on 8 vCPUs of a shared machine, for 14 s
with three stalls by SIGSTOP. The stalls make every such run invalid by its late timers, so they compare builds only.

## Finding the cause

| Experiment | Gap p99, ms |
| --- | --- |
| Simulated `dispatch-failover`, both relays paused for 180 ms | 180 |
| Real processes: 500, 1,000 and 1,700 headsets | 320, 260, 920 |
| 1,700 headsets with `downlink_nacks = false` | 300 |

So the amplification needs both a CPU limit and NACKs. We had also suspected the link clock and false failovers; no run had a failover.
Temporary counters gave the headsets' datagrams per 50 ms:

| | Frames, both directions | Listeners' NACKs, and repairs | Relays' NACKs, and repairs | Pings and pongs |
| --- | --- | --- | --- | --- |
| Before a stall | 4,557 | 1,518 | 38 | 583 |
| The first 50 ms after it | 2,871 | 17,047 | 0 | 7,955 |
| 200 to 250 ms after it | 4,971 | 12,024 | 6,505 | 1,275 |

A delayed frame got the same NACKs as a lost one. They more than tripled the load, which kept frames delayed, until each
listener's bucket of 64 NACKs was empty.

## Changes

| | Defect | Change | Its own effect |
| --- | --- | --- | --- |
| A | Listeners NACKed every queued frame | After three overdue frames in a row, the first NACK waits for the least of their ages | 20 frames delayed by 58 ms: 68 to 26 NACKs |
| B | So did relays | One NACK per frame, once a frame has arrived a period after its last NACK | The same test: 58 to 28 |
| C | The backlog's ages became the path's p90, which put NACKs past their last useful time for 128 frames | Outliers in a run of 3 to 50 late frames are not samples | Missed on site 1 to 3 s after a stall: about 0.4% to 0.0% |
| D | Two stalls that each straddled two windows extended the playout delay, after the path had recovered | Only a late frame starts the extension | It had caused gaps of 860 and 1,340 ms in the lighter runs |
| E | A stall gave one long round trip per relay, so three stalls enabled mirror copies | One sample per stall | Datagrams for 100 later frames: 418 to under 350 |
| F | The load test replayed a stalled thread's last 100 ms of timers: the second row above | They run once, at the present time, as on a stalled device | See below |

| Build | Gap p99, ms | Longest gap, ms |
| --- | --- | --- |
| Before, alternating with the last row | 740, 720, 700 | 1,960, 1,480, 1,700 |
| Only F | 740 | 1,960 |
| All but F | 400, 400 | 420, 420 |
| All but B | 1,180, 340, 380, 260, 380 | 1,520, 380, 440, 460, 440 |
| All but C | 360, 300 | 420, 340 |
| **All** | 300, 320, 320 | 340, 340, 360 |

The cause was therefore the product's; F gains about 70 ms. F sends fewer late datagrams, so it also lowers
`late_timer_percent` after a stall, from 8-9% to 4-5% here.

| Stalled, one run each | Before: p99, longest, ms | After |
| --- | --- | --- |
| Only the relays | 360, 1,420 | 360, 380 |
| Only the headsets | 860, 2,080 | 380, 400 |

One headset's stalled link overloads nothing: an engine test limits its gap to the stall plus one frame.

## What failed

- **No NACKs after three frames that missed the deadline**, in place of A. Gap p99 was 520 to 2,700 ms in five runs with various
  other changes. A queue of 10 to 20 ms, or any queue between sites, triggers NACKs and misses no deadline.
- **One relay NACK per frame after any two missing frames**, in place of B. It also slows repair after an outage.
- **Twice the excess delay as A's margin.** It gave the same p99, 340 ms.
- **C without the outlier test** also discards ordinary samples of a path near its deadline. A WAN of 100 ms had 81.6% on time,
  against 82.7% with the test and 84.2% before (eight seeds, which range over 8 to 17 points).

## Cost elsewhere

Simulated on-time shares, %. The first two rows are single seeds; in the others, seeds differ more than the builds.

| | Before | After |
| --- | --- | --- |
| `peak`; `relay-faults`; `dispatch-failover` | 99.9997; 99.9988; 99.9947 | 99.9996; 99.9992; 99.9939 |
| `bursty-wifi`: all; on site | 95.00; 93.81 | 95.03; 93.74 |
| `sweep` on site, outages of 40; 200 ms (mean of 8 seeds) | 93.72; 90.30 | 93.77; 90.93 |
| Wi-Fi delay of 10 ms, on site (16 seeds) | 85.28 | 85.21 |
| WAN delay of 100 ms, between sites (16 seeds) | 84.2 (79.9-88.0) | 83.3 (76.3-87.7) |

## Open

The figures above precede the fix of the relay's receive livelock (`222211f`). With it, gap p99 is 300, 340 and 260 ms after a stall
of every process, and 320, 300 and 320 ms after one of only the relays. The likely cause of the latter's excess is the NACKs and probes
that headsets send meanwhile, which wait in the relays' sockets ahead of live frames. Discarding them by their age was not tried.
