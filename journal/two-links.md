# Two links

## Problem

With Wi-Fi loss in outages of 40 ms, 93.2% of on-site pairs were on time, and no repair on the same link can do much better. A second link can,
but cellular capacity is scarce, and an outage is over before a round trip could report it.

## When to copy

Simulated at 300 headsets for 60 s, seeds 1 to 3. Each cell has the on-site share, and cellular datagrams per pair.

| | `dual-link` (7 ms) | With a 15 ms link | `peak-clean` with the 7 ms link |
| --- | --- | --- | --- |
| One link (seed 1) | 93.16% | | |
| Repair on request | 98.48-98.51%, 0.29 | 95.74-95.99%, 0.40-0.43 | 99.997-99.999%, 0.03 |
| Copies always | 99.93-99.94%, 1.17 | 98.38-98.53%, 1.17 | 100%, 1.16 |
| **Copies on evidence**, and repair on request | 99.92-99.93%, 1.16-1.17 | 98.22-98.49%, 1.16 | 99.998-99.999%, 0.03 |

Evidence gives nearly all of the gain of constant copies, at a thirty-fifth of their cost on clean Wi-Fi. Requests alone lose the first frame of each
outage, and two on the slower link. They remain for the cut that no evidence precedes. All three are values of `repair.backup_copies`.

Evidence ages in datagrams, not in seconds. An idle headset has three samples a second, so a hold in seconds would expire between bursts, and it has
no frames to copy, so holding longer costs nothing. The weights (60, 20, at most 250) come from a random-walk estimate for 5% loss, and were not swept.

## Structure

- **An active and a backup link, which swap.** Roles, dialling, congestion and supervision see one link. The alternative, four equal paths
  under the role selection, was not built: each rule that compares relays would have had to tell a link's fault from a relay's.
- **Counters, keys and a clock for each link.** With shared counters, the slower link's datagrams look like reordering and its loss like Wi-Fi's. Frame ages
  always use the active link's clock, so a slow backup cannot move the playout delay.
- **The link is a bit in the header.** The shell passes any socket's datagrams to the same call, and the released traits are unchanged.
- **Challenges only with two links.** Released headsets cannot answer one, and on a single link it would add a round trip to each roam.

## What was wrong at first

| Symptom | First guess | Cause | Gain |
| --- | --- | --- | --- |
| 0.17 datagrams per pair on clean Wi-Fi | Each spurious NACK starts 120 ms of copies | Partly right. Only a repeated NACK then started them | 0.13 |
| 0.13 | Listeners' NACKs are too early | Partly right. They now wait until the frame is about to be late | 0.11 |
| 0.11 | | Counting each kind of datagram, which should have come first, showed three pings a second: each regular Wi-Fi ping scheduled a comparison, and its pong did not cancel it | 0.04; 0.03 with pings every 4 s |
| 100 ms of silence when Wi-Fi is cut for all | | A listener's NACK reached the relay before the talker's repair, and started no copies | 60-80 ms |
| Still 80-100 ms for some talkers | | The repeated-NACK rule of the first row. Listeners' NACKs were by then rare (174 per million pairs), and a talker can see that Wi-Fi did not deliver the same NACK | Silences over 60 ms: 18 in 25 runs, then 3 in 30 runs of about 50 routes each |
| Wi-Fi slowed to 70 ms: 91.9% on time, against 98.6% when cut | | The talker batched for congestion, and the copies waited for the batch. The switch also took eight pongs; now five | 98.0%, both together |
| 60% Wi-Fi loss: 95.3% on some seeds | Cellular is taken for congested | A send offset, drawn against collisions on Wi-Fi, outlived the switch | 98.6-98.8% on those seeds |

The three remaining silences are 80 ms, each for one listener, with both ends cut at once and a second link that loses 0.5%. With both ends
on the 7 ms link alone, about 97.7% is on time: two such legs exceed the deadline that often.

## Copies that did not stop

One second of outages cost 0.58 cellular datagrams per pair over 16 s, against a limit of 0.5. The first guess was that shared datagrams age the evidence
more slowly. A trace of each increase of the deficit showed two other causes. A relay holds each second frame from another site, so its copy arrived after 40 ms
of Wi-Fi silence and counted as an outage: some listeners' copies never stopped. And a pong confirms a loss up to 1.3 s late, which restarted the whole count.

The simulator's `tests/two_links.toml`, seeds 1 to 8:

| Change | Cellular datagrams per pair, with 1 s of outages | On time on site, with constant 5% outages |
| --- | --- | --- |
| None | 0.52-0.58 | 99.83-99.97%, mean 99.93% |
| A frame from another site needs 80 ms of silence | 0.48-0.53 | 99.83-99.97%, mean 99.92% |
| Timely datagrams since a loss count towards the 250 | 0.48-0.54 | 99.82-99.97%, mean 99.91% |
| **Both** | 0.45-0.48 | 99.82-99.97%, mean 99.91% |

In `dual-link` at full size, for 12 s with no events, the on-site share went from 99.890% to 99.901% on seed 1, and from 99.920% to 99.894% on seed 2.
A cost of about 0.02 points is possible; these runs cannot separate it from the variation between seeds.

## Real clients

In network namespaces, with NAT and an MTU of 576 on the second link, a cut or removal of the first link silences a tone for 20 to 45 ms; one concealed frame
measures 25 ms. The uplink at first had 65 to 85 ms. The first guess was the loaded machine, since stalls lengthen the relay's NACK delay, but a limit of 15 ms on that
delay left 65 ms. A talker who also listens has just heard from Wi-Fi when the NACK arrives, so it still waited for a second one. Any NACK now starts 60 ms of
copies, which gave 25 to 30 ms. The table above predates this, after which clean Wi-Fi costs 0.034 datagrams per pair.

QUIC needs 1,200 bytes, so headsets' and relays' QUIC sockets let IPv4 routers fragment. A link that silently drops such datagrams carries voice but no handshake.

## Not tried

There was no radio. The nl80211 requests ran only against a mock that answers in the layout of `linux/nl80211.h`, and on a kernel without Wi-Fi.
`wl-nl80211` was chosen over `neli-wifi` because it belongs to the netlink family of crates that the relay uses.
