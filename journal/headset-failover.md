# When a headset changes its primary relay

## Problem

To a headset, a dead relay and a Wi-Fi outage both look like silence. A timeout short enough for the
first causes constant promotions on a bursty link.

## Decision

Silence is never evidence by itself. A relay has failed after eight probes, 25 ms apart, that went
unanswered *while the other relay was heard*. An outage silences both relays, so it counts for nothing
at any length. Promotion need not be fast, because NACKs alternate between the relays and the standby
takes over by itself. A plain timeout was not built.

Silent sessions stay open while new handshakes run, since a roam usually ends first.

Simulated, at commit faa3542: over three seeds of `dispatch-failover`, each event's gap was 20 ms at
p99 and at most 60 ms. `bursty-wifi` had no failover.

## What failed

`bursty-wifi` first showed 510 failovers, and `peak` 193 with no fault at all, so the detector was not
the cause. Headsets that started while their first-choice relay was still starting took the other as
primary, and returned 10-40 s later, as they do after a relay restart. Applying the rendezvous order at
once until both relays were attached left 137: a relay with no trunks yet reports itself as isolated.
The order now applies at once until the roles have matched it once, which gave 0.

## Limits

- With outages of 200 ms on average, 500 headsets made 13 failovers in 30 s. Each costs only duplicate
  datagrams.
- A relay keeps hearing a headset whose downlink is dead, so it would never report that member as
  dropped. The headset now marks its datagrams while its link alarm is active.

## When every relay of a site restarts

Headsets fell back to another site after 300 ms, but redialled their own relays only after 700 ms. They now
redial after 300 ms if no relay of the site is live. With both relays down for 0.3 s in `sweep`, the gap
fell from 1,620 to 700 ms at p99, and failovers from 562 to 48.

A fixed 300 ms was wrong: with 80 ms of Wi-Fi delay, one lost ping exceeded it, and headsets replaced
healthy sessions forever. The delay is now at least six round trips.

The earlier redial also raised `bursty-wifi` from no failover to 11, 4 and 1 over three seeds: after an outage,
the handshake could finish before the old session's pong. A silent session now has 30 ms more to answer.
That restored 0 in each seed, and the restart's gap became 780 ms at p99.

## Faster replacement of a standby, rejected

Handshakes after a crash are 3 ms apart (`scale-on-real-processes.md`), so a large site is exposed to a second crash for seconds.
We tried 1 ms, with 2,400 headsets, 222 talkers and three relays on 8 shared vCPUs, alternately. The crash overloaded all six runs,
which were invalid.

| Interval | Window | On time in the first; second second after the crash, % |
| --- | --- | --- |
| 3 ms | 3.6 s | 79.4, 52.7, 91.2; 97.9, 90.3, 99.95 |
| 1 ms | 1.2 s | 71.4, 71.5, 71.9; 90.3, 93.4, 94.2 |

The ranges overlap, and the medians are worse. That does not show that 1 ms is safe, and one crash is far more common than two,
so 3 ms stays. A third, idle connection for each headset would close the window, for 50% more connections. It was not built.

## Site discovery

A headset whose primary is more than 10 ms away measures the other sites. It first moved to any site
at less than half that round trip. Random fault seed 4210, the one failure in 100,000, broke this: the
home relay was measured at 400 ms during a bad Wi-Fi period, and a remote one at 29 ms afterwards. Two
headsets adopted the remote site, and applied the 60 ms deadline to two WAN legs. The new site must now
be under 10 ms itself. On Wi-Fi whose best round trip exceeds that, the site must be configured.

That rule had no way back where sites are under 10 ms apart. In a fault run whose load machines were near every site, the
on-time share stayed near 87% after two sites had lost power. The likely cause: a relay that is slow during a reconnection
storm seems remote, so the headset adopts another site, whose relays then never seem remote. Refusing to adopt during a fallback
would strand a carried headset whose home site is down. Instead, a headset that has left its configured site measures it again
after 3 s, then at doubling intervals of up to 5 minutes, and returns if it is near. An engine test covers the return; the
fault run was not repeated.
