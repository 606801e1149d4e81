# Background traffic at 1,000 relays

## Problem

At 40 sites of 25 relays, a relay first had about 175 trunks. Heartbeats, handshakes and deltas must stay small beside speech.

## Options

Simulation of 5,000 headsets on 10 sites of 10 relays for 6 s, with 22 moves a second; one run each. Commit `aa7f47b` has
the variants, selected by `QUAYVOX_RELAY_VARIANT`.

| Heartbeats | Datagrams with no frame |
| --- | --- |
| Every 20 ms on every trunk (`always-fast`) | 1,604,293 |
| Every 20 ms only on request of a relay whose speech depends on the peer | 560,586 |
| Also 100 ms between sites, and inside datagrams with frames (`bceb15f`, measured at `20726a9`) | 115,855 |

The last row replaces an ingress after 300 ms, not the 100 ms first planned. The second ingress carries the frames
meanwhile, and gap p99 in `relay-faults` stayed at 20 ms.

| Deltas | Bytes/s per control node | `effect_ms` p99 |
| --- | --- | --- |
| Each relay subscribes to each control node (`all-subscribe`) | 257,358 | 18 |
| Two relays per site subscribe to each control node | 90,890 | 19 |
| Two relays per site subscribe to two control nodes (`d7dabc6`, measured at `20726a9`) | 66,042 | 30 |

The last is in use. It costs 11 ms, probably because both sources can be followers.

## Growth

The same population and moves, simulated at `ca98fac`; means over the nodes, with the maximum in parentheses.

| | 2 sites of 5 | 10 sites of 10 | 40 sites of 25 |
| --- | --- | --- | --- |
| Packets/s from a control node | 559 (1,014) | 1,477 (2,016) | 4,246 (4,862) |
| kB/s from a control node | 25 (49) | 66 (96) | 208 (246) |
| Connections per relay, headsets included | 1,034 (1,169) | 151 (262) | 189 (324) |
| Packets/s from a relay, speech included | 27,519 (32,403) | 4,188 (10,559) | 1,098 (4,458) |

## What failed on real machines

`thousand-nodes` passed in the simulator at the first attempt (99.994%), and that was wrongly taken as evidence of
scale. The simulator has unlimited CPU and bandwidth. On real processes, each rule of the form "when slow, try harder"
became a feedback loop:

| Symptom | Cause | Change |
| --- | --- | --- |
| A cold start never finished: 800-1,580 handshakes in progress and over 20,000 failed per relay | Overlapping dials, and a new substitute ingress each second | 16 pending dials; a substitute only after a failure (`7b68cea`). The next cold start, on more machines, took about 5 s |
| Batches of 5,000 operations left the control group with no leader | Each lagging relay subscribed to the control nodes | Only distributors do; others wait 10 s (`d7dabc6`). The batches then committed |
| 36,000 heartbeats and 537 failed handshakes per second and site, with no speech | A lost idle heartbeat started the fast rate; any failure started it on the whole mesh; a trunk down for 1 s was redialed | One probe and reply; a probe budget; redial thresholds that grow with the peer count (`7e69b0c`); longer presence batches (`9212e13`) |

The last causes were inferred from counters, and changed together with a fix to the transport's own probes, so their
separate gains are unknown. The real run then completed, but overloaded its machines: it was invalid, with 35% on time.

On real machines, `ten-times` with even sites cost 52 µs per pair before the heartbeat and batching changes and 48 after,
against 22 for `peak` on such machines. Those runs saturated their links, and the target of 1.3 times is missed. With 40
sites, a trunk rarely carries two talkers at once, so there is little to batch. Sending through one egress relay per site
would batch more, at the cost of a fourth hop; it was not tried.
That explanation was incomplete: see the next two sections.

## What a move costs a relay

With 222 moves a second, 90,000 users and almost no speech, a relay used a fifth of a core. The profile was flat: about
0.3 of that was the disk thread, 0.15 the forwarder waking for each snapshot, and the rest the coordinator, which woke for
each copy of each delta and for each acknowledgement, with cold caches. On these virtual machines a wake-up of a mostly
idle thread costs about 50 µs, so the number of updates matters more than their content.

Ten sites of one relay, 1,200 headsets, one 8-vCPU machine, variants in turn:

| Variant | Median relay, % of a core | Per move | On time, % |
| --- | --- | --- | --- |
| Each delta is sent, written and applied by itself | 20.1, 18.9, 17.8 | 0.95 ms | 99.95 to 99.98 |
| Deltas for other sites wait up to 250 ms (`0d0b08a`, with `921f560`) | 17.2, 15.5, 17.3 | 0.83 ms | 98.41 (invalid) to 99.99 |
| Also one update per 50 ms from a control node (`3b07eff`) | 12.8, 9.7, 10.9 | 0.56 ms | 99.78 (invalid) to 99.90 |

We expected more of the second row. But the scenario's moves gather users in the channels that span sites, so many moves
concern many sites. The third row delays a new route by up to 50 ms, which shows here because ten talkers share 222 moves
a second; in `ten-times`, 1,066 of 123 million pairs were missed on new routes. It applies only above 40 changes a second.

## Batching frames between sites

The same moves make trunks between sites far busier than the scenario's starting state, on which our earlier estimate
rested. A fixed delay would cost the four-site port latency for nothing, so the interval after a batch is 0.6 ms per
datagram in it, up to 18 ms (`630eaf2`). Simulated, one run each, together with `a81fa92`; `ten-times` ran for 5 s with even
sites and 35% of teams across sites.

| | Trunk datagrams | Delay between sites, p50 / p99 | On time between sites |
| --- | --- | --- | --- |
| `ten-times`, before | 6,085,574 | 102 / 114 ms | 99.9998% |
| `ten-times`, batched | 3,929,596 | 117 / 129 ms | 99.9997% |
| `peak`, before | 1,874,088 | 102 / 111 ms | 99.9999% |
| `peak`, batched | 1,737,520 | 103 / 112 ms | 99.9999% |

## Paired ingresses

When all relays of a site chose the same two ingresses, each ingress had a trunk to all 25, and a relay that the hash
chose for many sites had 392 peers. Pairs that are each other's ingresses (`a541be9`) took the median from 206 to 110,
and the maximum to 119, control nodes included.

Senders of one site now have different rankings, so one's substitute can be another's first choice, and a talker's two
paths could meet in one relay. A sender that uses a substitute therefore sends to both of its ingresses.

Not built: gateways that alone hold a site's trunks, which would leave about 30 trunks per relay but add a fourth relay
to the path and a hop to presence; and dropping the backup copy within a site, which alone covers a broken link between
two relays with no detection time.

## An exclusive ingress for each sender

With the choice by id, the middle relay of three sent on both of its trunks, so a site had four flows to each other site.
Each relay now has its own ingress wherever the remote site has enough relays (`c22957b`), which leaves three, each sharing
its trunk with the opposite flow. That quarter is counted, not timed: we did not measure this change by itself.

## Wake-ups, not deltas

A profile of real `ten-times` gave, per relay of a small site and in % of a core: forwarder 20.7, coordinator 7.3, and about
2.5 for the disk. A relay of `peak` used 26.4 and 1.4 in the first two. The coordinator's largest named costs were the
snapshot's tree lookups, copies and frees, so we first made those cheaper. That guess was wrong.

Twelve sites of three relays, 3,600 headsets, 90,000 users, ten talkers and 222 moves a second, on one 32-vCPU machine,
variants in turn. The first row is a release build, and the others have the `quick` profile, which may hide a small gain.
In `e0e4136`, `QV_WAKE` selects the interval in milliseconds.

| Variant | Median relay, % of a core | `effect_ms` p99 |
| --- | --- | --- |
| Before | 15.5, 14.2, 15.0 | 75, 75, 76 |
| One copy and one comparison per update; only local listeners are visited; rarer snapshot rewrites (`d67a61c`, `c27c9dc`) | 15.3, 15.9, 14.9 | 75, 78, 74 |
| Also at most one coordinator wake-up per 10 ms (adopted) | 11.1, 10.9, 10.8 | 92, 95, 97 |
| Per 20 ms | 10.4, 10.5, 9.5 | 125, 122, 125 |

Each view, acknowledgement and report had woken a thread whose caches the other processes had emptied, which a profile
shows as a little more time everywhere. The limit (`9121665`) applies only above 40 changes a second, and not while clients
wait to be accepted or an iteration takes 3 ms, so a lone mute and a connection storm never wait for it.

Not built:

- Applying moves before they are on disk, and syncing four times a second. It could save most of the disk thread's 1.8% to
  2.8%, but a relay could then restart behind views that it has issued.
- One update per 100 ms. It would add up to 50 ms to `effect_ms`, whose p99 is near 125 of the 200 allowed.

Neither would reach 1.3 times `peak`. That allows the mean relay about 23% of a core, and forwarders alone use 21% to 24%,
over half of it in the kernel's send path. A relay there serves about half the pairs of one at `peak`, and sends 2,500 to
8,000 datagrams a second to other servers.

## The content hash

A leaf of the hash covers 16 entries, so a move encoded 48 users and channels from cold memory. Leaves now keep their bytes, and the hashes are the same.
In profiles of `ten-times`, the coordinator's user space fell from 22% to 17% of a relay, and the encoders left the leading symbols. The machines differed.
