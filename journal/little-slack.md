# Long lines and short outages

**Problem.** [The repair controller](repair-controller.md) and [the line's capacity estimator](line-capacity.md) did worse than the first
release in two cases with little slack. All figures are simulated, on scaled-down copies of `sweep`.

## A WAN of 100 ms (p99 133)

We suspected the relays' holds, but they already end at half of the transit. There were two other causes.

- The relay took jitter for a queue, mostly before its jitter estimate had converged. It then sent one copy, in batches of 18 ms, for 8 s or more.
- The listener skipped every frame that arrived together with another. Those are mostly timely, so it overestimated the late share, and
  gave up the deadline.

| Change, cumulative; 150 headsets, 15 s | On time between sites, % |
| --- | --- |
| First release (5 seeds) | 71 to 86 |
| Before (1 seed) | 38 |
| Every timely frame counts, and a late run amid jitter is no step (1 seed) | 64 |
| A clear line allows three median second differences (1 seed) | 80 |
| **Its first 100 samples also allow the greatest one** (5 seeds) | 90 to 93 |
| Instead of that, reordered datagrams do not count as loss (4 seeds; rejected) | 59 to 81 |

Extending the delay at 25 or 33 late frames of 100, instead of 20, put no more frames on time, and played fewer. It stays at 20: with a WAN
of 110 ms, most speech plays late (14% on time, against 7% in the first release), which is better than losing a fifth or more of it.

## Wi-Fi outages of 40 ms, with roams

Only answers and timely datagrams refilled the budget, and a talker gets few of either. Now a NACK with no queueing delay funds its answers,
on a link that has airtime for copies. On such a link a listener also sends its final NACK as late as a round trip allows.

| 120 headsets, 130 s, 2 seeds | On site, % | Between sites, % | Roam p95, ms | Datagrams per pair |
| --- | --- | --- | --- | --- |
| First release | 93.62, 93.67 | 98.6 | 87, 91 | 3.67 |
| Before | 93.17, 93.19 | 97.2 | 101, 103 | 2.99 |
| NACKs fund their answers | 93.25, 93.41 | 97.8 | 92, 95 | 3.01 |
| And a final NACK 1.25 median round trips before the deadline | 93.33, 93.63 | 97.9 | 94, 97 | 3.08 |
| **The same at the p90 round trip** (new seeds) | 93.21, 93.42 | 97.9 | 93, 94 | 3.08 |
| At 1.25, and the relay postpones its NACKs during an outage (rejected) | 93.36, 93.39 | 97.7 | 96, 98 | 3.09 |

The on-site share varies by about 0.15 points between seeds, so the final NACK's own gain is uncertain. The whole `bursty-wifi` gave
93.51% on site and a roam p95 of 91 ms (1 seed), against 93.21% and 125 ms before.

Two further changes would close the rest of the distance on site. We rejected both for their cost in a cell on the reference link.

| Change, cumulative | On site, % (mean; 93.31 without) | Cost |
| --- | --- | --- |
| A relay sends three NACKs for each frame of an outage, instead of one | 93.51 (5 seeds) | 64 crew headsets: 93.0% on time, against 94.0% (6 seeds) |
| Twice the budget on a link with copies | 93.65 (3 seeds) | 96 crew headsets: 0% on each of 3 seeds, against 0 to 58% |

## A relay's restart in a very large site

During a surge of moves, with 3,800 headsets of which about 3,400 share a site, the longest gap is 80 ms with unlimited CPU. The first release
has 60 ms, so the simulator does not reproduce its 400 ms. CPU shortage does: with 300 headsets, the longest gap is 60 ms at 12% of a core
per relay, and 1,680 ms at 8%, which corresponds to about one core at full size.
