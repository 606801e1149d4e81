# Background traffic at 1,000 relays

## Problem

At 40 sites of 25 relays, a relay has about 175 trunks. Heartbeats, handshakes and deltas must stay small beside speech.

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
