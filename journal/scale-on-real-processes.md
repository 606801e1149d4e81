# What 1,000 real relays showed that the simulator did not

The simulator has no CPU or bandwidth limit, so it passed `thousand-nodes` while each of these loops was in the
product. Every real run below used virtual machines of 8 vCPUs, whose links carry about 60,000 packets a second.

| Commit | Machines | Result | Cause found |
| --- | --- | --- | --- |
| `629f587` | 16 | Never ready. Each relay had 800 to 1,580 connections and about 25,000 failed handshakes. | A slow ingress made relays dial down every remote site's whole ranking. |
| `6385b0a` | 40 | Ready in seconds; no leader after the first batches of 5,000 operations. | Every relay took each delta from a control node, and starved Raft's heartbeats. |
| `6734252` | 40 | Batches commit, but headsets never all connect. With no speech, a site sent 43,000 QUIC datagrams and 36,000 heartbeats a second. | Lost heartbeats put idle trunks on the fast rate; presence went out per change; QUIC probes never stopped once the round trip passed 200 ms. |
| `ca98fac` | 40 | Runs to the end: 30% on time, 62% late timers. | We blamed our proxy, which gave each site one thread. |
| `6794cd0` | 40 | With five proxy threads per site: 35% and 58%, so that guess was mostly wrong. 19 frames played too old. | Seconds of one-way queueing exceeded the cap on a trunk clock's error. This was a wrong answer, and is fixed. |
| `f98bc36` | 40 | 69% on time, 30% late timers, no violation. | Open. |

A tenth of the speech still gave 22% late timers and 90.6% (at `6794cd0`), so background work is the main cost:
25 relays of a site keep about 4,300 trunks alive. Next we would let only a site's ingress relays hold trunks to other
sites, at the price of a fourth relay on the path, or repeat the run on dedicated machines.

`ten-times` with even sites went from 92.1% to 97.5% to 98.9% on time over `6385b0a`, `6734252` (fewer trunk heartbeats,
batched copies) and `6794cd0`. Relay CPU stayed near 50 µs per pair. The machines differed between runs, so this does not
isolate any one change.
