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
| `f98bc36` | 40 | 69% on time, 30% late timers, no violation. | Several; see below. |
| `0d0b08a` | 45 | Valid: 99.93% on time, 0.4% late timers. | |

A tenth of the speech still gave 22% late timers and 90.6% (at `6794cd0`), so we blamed idle trunks. Profiles of 50 and
100 relays on 12 cores of one machine showed more:

- At 50 relays, forwarders took 2.5 cores, coordinators 1.9, disk threads 0.8, and our own proxy and headset threads 2.1.
  Nearly all of it was wake-ups.
- At 100, the run collapsed to 9% on time, with 6.2 cores in coordinators. Peers seemed to fail and return, and each such
  change refreshed every channel within 20 ms. Refreshes are now spaced by their cost.

The valid run has that change, [paired ingresses and batched deltas](relay-scale.md), and the generator's
[separate cores and placement](load-generator.md). We did not repeat it with each alone. At two sites of 25, where pairing
changes little, the relay changes together took the median relay from 4.6-5.8% of a core to 3.8-5.2% (six runs each, in
turn), so the generator's share of the gain is probably large.

## Ten times the port

`ten-times` with even sites went from 92.1% to 97.5% to 98.9% on time over `6385b0a`, `6734252` (fewer trunk heartbeats,
batched copies) and `6794cd0`. Relay CPU stayed near 50 µs per pair. The machines differed between runs, so this does not
isolate any one change.

| Commit | Sites | Result | Relay CPU per pair |
| --- | --- | --- | --- |
| `0d0b08a` | as specified | Invalid: 91.7% on time, 4.3% late timers | 47 µs |
| `12e906d` | as specified | Invalid: 96.4%, 2.4% | 41 µs |
| `12e906d` | even | Valid: 99.84%, 0.4% | 36 µs |

In the last run, the machines with the most late timers lost 1.4 to 2.3 of their 8 vCPUs to steal time. A site's three
relays use about 0.85 cores in forwarders, 0.25 in coordinators and 0.07 for the disk. About 7% of the forwarders' time
repeats the gate's lookup for every stream after each snapshot. We left that, because skipping it would make the gate
depend on a correct list of affected channels.

Without events, the ratio to `peak` was 1.34, against 2.0 with them, both with even sites. So batching between sites was
never the whole answer. With `site_skew = 0.3`, whose largest site was split between machines, one run gave 99.89% on time
and a gap p99 of 440 ms at the crash. [Scale](first-release-figures.md#scale) has the final runs.

## One valid run was not enough

At `63cc8bf`, two runs of `thousand-nodes` on 40 unselected machines each were invalid: 97.4% and 62.7% on time. Most of the
late machines held 37 relays, and many had little steal time. We inferred that their single proxy thread had saturated. With
two threads, and no whole machines for control nodes (`4387308`), three runs were valid, on machines chosen for low steal time,
several of which had been among the late ones. The two causes are not separated.

The product still adds work under such congestion: in the worse run, the median relay had tried 159 peers instead of 110,
as substitutes for slow ingresses, and sent twice the datagrams.

## Is the gap at the crash the product's?

We ran the largest site of `ten-times` by itself (3,400 headsets, three relays, 14 s, one relay down for 9 s) on one machine
of 32 vCPUs, where no datagram crosses a network. Seeds 8, 1 and 2, builds in turn:

| Build | On time, % | Gap p99 / maximum, ms |
| --- | --- | --- |
| Before pacing (release profile) | 99.992, 99.989, 99.988 | 20 / 40 in each |
| With pacing (`54a602a`, `quick` profile) | 99.994, 99.972, 99.975 | 20 / 20, 20 / 40, 20 / 20 |

So with spare cores the product meets the targets, with or without the change below. The seconds of gap come from
[workers of 8 vCPUs](load-generator.md).

On 16 busy cores, a profile in steps of 100 ms did show a surge of the product's own. From 0.3 s after the crash, all 2,260
affected headsets connected to their third relay at once.

| Handshakes | CPU of the two coordinators, % of a core | On time in the crash's first two seconds, six workers, % |
| --- | --- | --- |
| All at once | 150 to 200, for 1.1 s | 70.3, 77.9 |
| 3 ms apart (`e0e4136`) | 40 to 82 | 98.1, 98.5; 94.1, 97.2; 95.7, 93.4 |

The relay derives each session's delay from its index, which is dense, so the rate is the same at any size and after any
churn. A random delay at the headset would need the site's size, and a small site would wait for nothing.

The cost is time without a standby. In a simulation of 600 headsets on three relays, a second crash 1 s after the first
took gap p99 from 0 to 500 ms. So the first 400 sessions do not wait (`54a602a`), which covers a site of that size. At 3,400
headsets, the last one waits about 5.6 s.

## The whole scenario after these changes

Three runs each. The machines differ, so the rows isolate no change.

| Commit | Workers | Worst group, % | Worst site, % | Gap p99, ms | µs per pair | `peak`, µs |
| --- | --- | --- | --- | --- | --- | --- |
| `63cc8bf` | 43 | 99.00-99.40 | 95.2-97.5 | 760-3,960 | 32.7-33.8 | 16.2-18.3 |
| `5a12229` | 54 | 99.76, 99.68, 99.56 | 99.3, 97.8, 95.7 | 40, 80, 40 | 34.3, 33.2, 33.3 | 15.6, 15.2, 13.8 |

The gap is nearly closed. Relay CPU did not fall, although the [limit on wake-ups](relay-scale.md) saves 4% of a core per
relay by itself, and the ratio rose from 1.9 to 2.2 because `peak` became cheaper. One run without that limit, with
overloaded workers, cost 36.1 µs. More sites are split now, and the largest site by itself cost 16 to 18 µs on three workers
and 21 on six, so the new placement probably spends what the limit saved. We did not separate the two.

The growth run with 100 relays was first tried on four workers. It overloaded them (invalid, 48% on time), and was repeated on ten.

## With spares and the repair controller

`ten-times`, shortened to 35 s with the same rate of moves and both crashes. One run each, on unselected machines of 8 vCPUs, without real-time priority.
The last three rows share their machines, and the last two are development builds.

| Build | Sites, workers | Validity | Worst group; site, % | Gap p99 at the crash, ms | Wi-Fi datagrams | µs per pair |
| --- | --- | --- | --- | --- | --- | --- |
| `cf8bc68` | As specified, 52 | Valid | 97.6; 90.7 | 4,880 | 2.23 | 38.6 |
| `0f748c5` | Even, 45 | Valid | 99.95; 99.69 | 20 | 1.93 | 30.7 |
| Before `9012f5a` | Even, 45 | Valid | 95.8; 60.2 | 20 | 1.64 | 33.3 |
| After it, with [three cores for servers](load-generator.md#what-the-warm-up-missed) | Even, 45 | Invalid: 1.6% late, on split sites | 99.87; 98.99 | 20 | 1.53 | 31.7 |

So CPU per pair has not fallen. A relay sends 3,300 datagrams a second to other servers, because the moves spread crews over sites, and spends a quarter of its
time on applying, verifying and storing them. Headsets also left slow relays 1,070 times, where the release failed over 296 times; we did not find whether that helps.

The largest site as specified does not fit these machines. By itself, on six workers, it was 93% on time before the tunnel's change and 90% after; on three, 85%;
and 54% and 76% with one core less each. All five runs were invalid, with delays of over 200 ms in the load test.
