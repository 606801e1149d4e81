# Active relays and spares

## Problem

With 25 relays per site a pair cost 441 µs, against 14.6 at `peak`, and 1,000 relays on one machine never finished starting.
We blamed idle trunks. Counted, they were 15% of the datagrams between relays. Headsets hashed over all 25 relays, so a crew of
four spanned eight: 60% were mesh copies, and 22% the fast heartbeats that speech starts.

## Options

Datagrams between relays per second, in a simulated study of `thousand-nodes` on `0f748c5`:

| Option | Datagrams | Drawback |
| --- | --- | --- |
| All relays active | 626,000 | |
| Silent idle trunks, or gossip (by subtraction) | At least 531,000 | A first syllable needs keys and a clock estimate |
| Two gateways per site (by subtraction) | At least 542,000 | A fourth relay on the path |
| Hash headsets by crew | 379,000 | A handshake for each move |
| Three active relays, and spares (chosen) | 123,000 | A crash affects more headsets |

A headset or a remote sender activates a spare by using it, so a takeover needs no agreement and no new message.

**Who sizes a site.** A leader that commits a number from measured load would add versions that nobody asked for, and would size
for the last shift. Refusing headsets at a session limit makes each retry its first choice for ever. Instead the change that adds
users or nodes also derives the number, from enrolled users. The delta says whether it did, so replayed history keeps its content.
The 1,250 users per relay are an estimate from `peak`'s cost, not a measured limit.

**Order.** With the spares last, a headset at a site with ten dead active relays would spend its attempts on those. The first spare is therefore
fourth, and a remote sender that has lost both ingresses dials that same spare at once.

## Results

| Change | Before | After |
| --- | --- | --- |
| Spares: simulated `thousand-nodes`, packets sent per relay and second, those to headsets included | 945 | 306 |
| Refused headsets dial no spare: connections per relay after that cold start | 58 | 32, in a run with three crashes |
| The same: datagrams between relays during that start and run | 3,386,000 | 765,000 |
| All three active relays crash, longest gap: 40 sites; 3 sites with no majority, six seeds | | 680 ms; 680-700 ms |
| Messages for one acknowledgement by a control node, 1,000 relays, with the [new alerts](emergency-alerts.md) | 1,974,000 | 17,263 |
| Relays in a headset's topology, at 40 sites of 25 | 1,000 | 142, and no message for a change outside them |

The second row was a surprise: in a cold start every relay refuses at first, so each headset walked through the spares and stayed on
whichever was ready first.

An early fallback to another site later raced the spare, and 3 of 12 seeds had late speech for 1.2 to 1.9 s. With the spare 400 ms ahead, 24 seeds have gaps of 580 to 820 ms.
A site with spares that fails whole falls back up to that much later.

## Start-up

Handshakes collapsed for three reasons, and fixing one alone gave no readiness. The load test's proxy starved. A relay with no routes installs no
trunk, so it redialled its connected mesh for ever, and counted itself a distributor. Retries never slowed down, and had no jitter.

With all three fixed, and spares, 1,005 real servers on 32 cores were ready after 10 s, and 5,000 headsets after 49 s. Ten crew talkers were
100% on time, and all relays together used 4.8 cores (one run, `87598ac`). We did not measure each fix alone at that size.

Two further runs failed (`0fd75f4`). With all 400 talkers that machine was saturated, and its host withheld CPU time: an invalid run, 1% on time, at 168 µs per pair. With all 1,000
relays active, the servers were ready after 10 s, but adding the users took until 63 s and the headsets until 108 s, and our time limit ended the run before its report.

Fixing the second cause removed an accident: only the redial told a relay with no trunks that its peer had got routes. It now subscribes to its seeds.

## The Raft thread

Snapshots for relays are encoded by a job, once for all waiting subscribers. Presence and quality have their own thread, and a reconnecting
relay costs its own sessions instead of a scan of all. QUIC, and the evidence for "in effect", remain on the Raft thread; both are linear in the reports.

## What still grows

Each active relay holds every user's presence, and refreshes its channels when a trunk changes. With spares that is 120 relays instead of 1,000.

## What an idle spare costs

On 52 machines, `thousand-nodes` took 30.6 relay cores, 13.5 of them on spares. Each got every update from both distributors, synced four times a second, and
reported each sync to five control nodes. It now subscribes to one distributor, which after four updates in a row sends one a second. A topology change, a spare that
comes into use, and an overdue request do not wait. "In effect" counts a spare only by its stored revision, so during a long series of changes it may take 1 s more for an offline user.

One run each, on unselected machines of 8 vCPUs; all were valid:

| Build | Machines | Relay cores | Median relay, % of a core | On time, % | `effect_ms` p99 |
| --- | --- | --- | --- | --- | --- |
| `cf8bc68`, all 1,000 active | 52 | 72.1 | 6.8 | 99.978 | 57 |
| `cf8bc68` | The same | 30.6 | 1.55 | 99.995 | 34 |
| `0f748c5` | 45 others | 55.9 | 5.2 | 99.879 | |
| With batches, development profile | The same | 23.2 | 0.75 | 99.994 | 31 |

That is 0.42 of the release, where the target is 0.25. The 120 active relays now take 16 cores: each serves 42 headsets, and wakes 1,300 times a second.

## Sizing by load

Enrolled users gave a site of 21,000 all of its eight relays, at 17 µs a pair against 12 with three. They gave a site of 2,400 who hear much speech three, which saturated beside four idle spares (`growing-load`, in an invalid run on seven machines: 34% on time).

Each relay now reports its workers' busy time over 5 s, and the leader commits the number that would keep them under 80% after the loss of a room. The objections above are answered by its asymmetry: it rises at once,
and falls only to the greatest need of a whole day, so it neither sizes for the last shift nor adds more than a few versions. Every control node observes, so a new leader continues; a restarted one starts a new day.
The estimate from users remains for a site that has had no such change, because a cold start cannot wait for a measurement.

- The forwarder's own utilization was no use: while one thread runs all workers, each is charged the thread's whole time.
- Counting only the relays that report would have activated many spares at each start of a control node, and at each crash, beside the failover's own signalling. A silent relay counts like the smallest.
- The first real run activated nothing. The operation's tag was missing from the decoder's list, and the unit tests applied it without encoding it.
- With that fixed, `growing-load` on one quiet machine was 99.999% on time in one valid run, and three of its four spares took load. There, three relays were not yet saturated.
- Headsets move 10 to 40 s after the change, so the count then waits 30 s.
