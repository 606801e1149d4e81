# Loss repair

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

CPU was not measured per mechanism. A relay's cost is mostly per datagram, so that column is the proxy.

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

The standby now mirrors the downlink when the link is lossy and the median round trip is between 2/7
of the budget and all of it. It does not when the median exceeds four times the best round trip, since
that indicates queueing. The link model has no airtime contention, so that guard is untested under
real congestion.
