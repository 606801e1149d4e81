# One bridge at a time on a radio line

## Problem

A second bridge must take over a radio line within 5 s, and two must never transmit on it together, even when one is paused or cut off. The line should also outlive the control majority, as speech does.

| Option | Why not |
| --- | --- |
| Heartbeats between the bridges | A partition makes both transmit |
| A lease in the Raft log | Radios go silent without a majority, and each renewal is a log entry |
| One headset id for both, so that relays replace the older | Two relays of a partitioned site each keep one |
| Listening for the other bridge's RTP | Works only on multicast, and only after the collision |
| **Votes in memory, from control nodes and bridges** | Chosen |

## Rule

Every 250 ms, a bridge asks each voter for its lines. A voter that agrees promises the line to that run of that bridge for 2.5 s from the request's *arrival*. The bridge counts the vote for 2 s from the
request's *departure*. It holds a line while it has its own vote, and either those of all other bridges, or those of a majority of control nodes.

## Why two never hold one line

1. Any two such sets share a voter. Two majorities share a control node. A set with all bridges shares the other claimant's own vote.
2. That voter's two promises do not overlap, and each vote ends before its promise, if the clock rates differ by less than 20%. Clocks are `CLOCK_BOOTTIME`, which runs during a pause or a suspension.
   A slow answer only shortens a vote.
3. A voter forgets its promises when it restarts, so it votes for nobody in its first 2.5 s. A bridge's new run inherits nothing.
4. A request that omits a line releases it, but only a promise with a lower sequence number. Before it leaves, the bridge has cleared the line's deadline under the lock that each write to the radio takes,
   and it ignores late answers to earlier requests.
5. A new bridge claims nothing until each older one has answered it once, and so has stored that it exists. Otherwise an only bridge that is cut off would still count its own vote as "all bridges".
6. After a bridge's removal, the others start no claim for 5 s, by when the control nodes refuse the removed one.

The deadline is checked before every packet. What remains:

- A pause between that check and the `sendto` lets one 20 ms packet out late. Only the radio could fence that.
- A removed bridge that still runs, and knew of no other, keeps its lease. Its headset is revoked, so it has speech to transmit only behind relays that are cut off too. Stop a bridge before its removal.
- The control group's membership must not change twice while a bridge hears only nodes that know neither change.
- A bridge that hangs with RTS raised keeps its radio keyed. Such a line has only that bridge.

With one of two bridges and the control majority both gone, the line is silent: the survivor cannot tell that from a partition in which the other has the majority.

## Liveness

A standby's own voter has promised the line to the holder, so it does not even ask. Votes split only at a common start; a claim that has no lease after 1.2 s releases its votes, and waits 0.3 to 1 s.

## Evidence

`crates/bridge/tests/integration/lease.rs` runs the real candidate and voter with crashes, restarts, pauses, one-way cuts, 50% loss, delays of up to 4 s, clocks 5% off, and added bridges. It does not remove bridges.
No overlap appeared in 10,000 seeds. Each of seven mutations caused one by seed 321: no wait after a restart, no wait for older bridges, counting a late answer, releasing on an overtaken
request, no margin between vote and promise, ignoring the run, and accepting a minority. CI runs 500 seeds.
`cases/radios/takeover.py` does the same to processes, and checks that the radio's streams never interleave.

| Takeover after | Simulated lease, worst of 200 seeds | Processes, first packet, one run on a busy machine |
| --- | --- | --- |
| Crash | 2.78 s | 2.95 s |
| Pause | 2.78 s | 2.94 s |
| Partition | 2.89 s | 2.97 s |
| Drain | 0.54 s | 1.20 s |
