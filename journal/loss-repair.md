# Loss repair

These rules assumed unlimited airtime. [One controller](repair-controller.md) has since replaced them.

## Problem

On site, Opus and the devices leave 28.5 ms for two Wi-Fi legs and the buffer. With 5% loss on each
leg, plain forwarding played 88.4% of on-site pairs on time. The goal is 99.9% for at most 1.8
datagrams per pair at the port's peak.

## Each mechanism by itself

`quayvox simulate scenarios/sweep.toml --set duration_s=60 --set repair.NAME=false`, seed 12, commit
faa3542; one run per row. This scenario has fewer listeners per talker than `peak`, so it costs about
0.12 more datagrams per pair. Bytes are per pair too.

| Mechanisms | On site % | Between sites % | First frame % | Datagrams | Bytes |
| --- | --- | --- | --- | --- | --- |
| None | 88.405 | 90.042 | 89.971 | 1.27 | 149 |
| Only two uplink copies | 93.760 | 94.776 | 93.868 | 1.47 | 176 |
| Only uplink NACKs | 93.987 | 94.960 | 89.577 | 1.35 | 158 |
| Only downlink NACKs | 94.027 | 94.969 | 87.508 | 1.79 | 185 |
| Only two downlink copies | 93.645 | 94.616 | 96.179 | 2.21 | 269 |
| Only redundancy | 95.004 | 99.162 | 96.687 | 1.26 | 251 |
| **Default** | 99.998 | 100.000 | 100.000 | 1.78 | 321 |
| Without two uplink copies | 99.977 | 99.872 | 99.848 | 1.80 | 301 |
| Without uplink NACKs | 99.879 | 100.000 | 100.000 | 1.78 | 320 |
| Without downlink NACKs | 97.535 | 99.725 | 100.000 | 1.51 | 298 |
| Without redundancy | 99.993 | 99.985 | 100.000 | 1.78 | 203 |
| Without start copies | 99.984 | 100.000 | 98.362 | 1.76 | 318 |
| Two downlink copies in place of NACKs | 99.912 | 99.999 | 100.000 | 2.50 | 511 |
| Two downlink copies and NACKs | 100.000 | 100.000 | 100.000 | 2.53 | 514 |

The same with the loss in outages of 40 ms:

| Mechanisms | On site % | Between sites % | Datagrams | Bytes |
| --- | --- | --- | --- | --- |
| None | 88.571 | 90.932 | 1.33 | 154 |
| **Default** | 93.777 | 98.461 | 2.18 | 355 |
| Without redundancy | 93.511 | 96.587 | 2.18 | 230 |
| Without uplink NACKs | 93.398 | 96.410 | 2.08 | 334 |
| Two downlink copies in place of NACKs | 93.470 | 95.721 | 2.59 | 518 |

Relay CPU, from the same scenario on real processes: three alternating runs of 8 s on 4 vCPUs of a shared host.
Runs marked * were invalid, because the load generator was late.

| Mechanisms | µs per pair | Datagrams |
| --- | --- | --- |
| None | 27.3, 22.4, 20.4 | 1.24-1.25 |
| **Default** | 28.7, 22.7, 23.7 | 1.87-1.89 |
| Without two uplink copies | 32.7*, 29.9, 25.8 | 1.96-2.09 |
| Without uplink NACKs | 33.5*, 31.1, 27.9 | 1.89-1.99 |
| Without downlink NACKs | 27.7, 25.6, 28.4 | 1.49-1.51 |
| Without redundancy | 28.2, 22.3, 25.3 | 1.87-1.91 |
| Without start copies | 30.8, 24.0, 29.0 | 1.84-1.87 |
| Two downlink copies in place of NACKs | 26.3, 30.3, 33.3 | 2.38-2.43 |

All repair together cost 1 to 16% in adjacent runs. The noise between runs exceeds any single mechanism's
cost, so datagrams remain the better measure of each.

## Decisions

- **Timer NACKs, not two downlink copies.** They miss 27 pairs where two copies miss 992, with 29% fewer
  datagrams. A NACK repeats until the frame arrives; two copies fail together 0.36% of the time.
- **Two uplink copies add no datagrams.** Alone they cost 0.2. In combination they cost
  nothing, because one frame lost on the uplink makes every listener send NACKs.
- **Redundancy stays, on lossy links only.** It is the weakest trade: 58% more bytes for 0.005 points
  on the reference link. It adds no datagram, and in outages it gains 0.3 points on site and 1.9
  between sites. Turn it off where bytes, not datagrams, limit the Wi-Fi.
- **Deeper redundancy after an uplink outage.** Relays NACK only the newest frame, so frames from
  early in an outage were lost although the 150 ms deadline left time. The talker now adds up to four
  frames of a NACKed run to each datagram. `bursty-wifi` between sites went from 96.3% to 97.9-98.6%.
- **The headset sets all policy.** It has the round-trip samples, so each ping tells the relay the NACK
  times and copies to use. The relay only clamps them.
- **NACK rounds fit the budget.** The first is due at the median arrival plus twice the distance to the
  90th percentile, and rounds are one 90th-percentile round trip apart. Both shrink until four rounds
  fit. With 10 ms of device delay this keeps 99.985% on site, for 0.18 more datagrams.

## Slow links

The first version had no answer to a round trip that leaves no time for a NACK.

| Wi-Fi delay, median / p99 | NACKs only | With `slow_link_copies` |
| --- | --- | --- |
| 4 / 12 ms | 98.665%, 1.90 datagrams | 99.511%, 2.39 |
| 6 / 14 ms | 93.448%, 1.58 | 99.244%, 2.52 |

The standby then mirrored the downlink when the link was lossy and the median round trip was between 2/7
of the budget and all of it. A guard against queueing (a median above four times the best round trip)
turned out to disable it on every link with heavy jitter. It remains only for a lone relay, whose
overload the copies prolonged. Otherwise the upper limit, now 5/4 of the
budget, ends copies that cause queueing. The link model has no airtime contention, so that is untested
under real congestion. Copies now also start when the 90th-percentile round trip exceeds half of the
budget, and the talker doubles its copies too.

The figures from here on are single simulated runs of `sweep`, of 12 to 90 s.

| On site %, datagrams | Wi-Fi 2 / 200 ms | Wi-Fi 10 / 30 ms |
| --- | --- | --- |
| Before | 97.715, 2.34 | 44.9, 2.58 |
| **Now** | 99.854, 3.02 | 84.1, 2.87 |
| Without the jitter condition | 99.123, 2.78 | 84.1, 2.87 |
| Without doubled uplink copies | 99.489, 2.93 | 51.4, 2.61 |

## NACK timing

- Sending the third and fourth rounds to both relays gives 99.865% at 20% loss. The fourth alone gives
  99.669%, and neither 99.515%. The third costs 0.024 datagrams per pair on the reference link.
- Listeners send a NACK for 16% of the pairs where 6% are lost or late, so a later first NACK looked like
  a saving. It is none: the rounds then overlap. Datagrams rose from 1.820 to 1.833, and on-site fell from
  99.999% to 99.985%.

## Backing off

When frames are delayed and not lost, every timer fires, and every NACK is answered. On a slow link or
an overloaded relay, that multiplied the load. Datagrams per pair over a 24 s run (1.8 normally) with 8 s
of 20% loss and 30 ms of delay (p99 200 ms):

| | Datagrams | Between sites % |
| --- | --- | --- |
| Before | 2.669 | 94.4 |
| **With all of the below** | 2.076 | 93.9 |
| Without step detection in the delay estimates | 2.531 | 97.0 |
| Without the NACK limiter | 2.300 | 95.0 |
| Without probing a slow relay once per round trip | 2.125 | 94.2 |

So the bound on airtime costs frames between sites, where late NACKs still helped.

The first limiter (32 NACKs, refilled by a quarter per frame and by four per timely repair) saturated
under 40 ms outages: 93.27% on site against 93.79% before. Doubling it, and refilling by three quarters
for a frame that arrives on schedule, gave 93.61%, and 2.127 datagrams in the table above. A smaller
clock margin regained the rest.

## Loss between sites

Both paths to a site share one WAN, so an outage there loses both copies. An ingress relay now requests the
frames before a sequence gap, if a round trip still fits the deadline. It needs no timer, and costs nothing
without loss. Redundant copies on trunks would add bytes to a congested WAN, and were not built.

| 5% WAN loss | Independent | 10 ms outages | 50 ms outages |
| --- | --- | --- | --- |
| Before, % between sites | 99.73 | 96.87 | 94.91 |
| With trunk NACKs | 99.97 | 99.72 | 98.83 |

Two lone relays have one trunk, and sent one copy on it. Forwarding both uplink copies would not do, because a talker on a clean
link sends only one. The relay now repeats each frame itself. With a WAN of 50 ms and 1% loss (`sweep`, simulated, three seeds), the
share between sites rose from 98.81-98.92% to 99.997-100%, for twice the trunk frames and 1.9 times the datagrams.

| The second copy leaves | Datagrams for 250 frames to each of 29 sites; the test's limit is 2,416 |
| --- | --- |
| At once, in a datagram of its own | 3,364 |
| With the next batch | 2,465 |
| **With the next batch, which it does not end early** | Under the limit |

A relay likewise requests the frames that a talker sent during a roam, if the channel has listeners at other
sites. With 60% of the channels between sites and 80 ms roams, recovery at p95 fell from 106 and 107 ms to
84 and 92 (two seeds). The on-time share did not change.

## Fewer datagrams on clean links

One uplink copy saves 9% (1.553 to 1.410), but a relay crash then left gaps of 840 ms at p99 instead of
none. Fewer pings would leave the link alarm less time to probe. Both stay. A talker's pings now share
its frames' datagrams, and a lone relay gets one copy on a clean link.

## Open: a burst that collides from its first frame

In random seed 400416, two hidden talkers' frames left 0.36 ms apart, and none of the later one's 39 frames played. Only NACKs change a send
offset, and a relay sends none for a burst that it has not seen. A random offset for each burst's third frame was tried. It passed the seed, but
still lost 237 pairs in place of 316, changed `cell-hidden` by less than its seeds differ, and cost a buffered microphone one frame. It was not kept.
