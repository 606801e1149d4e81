# Serving the API beside Raft

## Problem

Fifty consoles, 90,000-row lists and password hashing share a process with a Raft loop whose election timeout is under a second.

## Immutable copies

A lock around the state machine, or running handlers on its thread, would let one slow read delay heartbeats; neither was built. The state
is made of persistent maps, so the driver publishes a copy after each loop iteration, and handlers read that. In a profile of one
sequential writer, `State::clone` was 0.44% of the samples and the pointer swap 0.36%; waking threads in the kernel was over 30%.

`measure_change_throughput`, acknowledged single moves a second, in order of measurement:

| Load average | 1 writer | 64 | 256 | 1,000 |
| --- | --- | --- | --- | --- |
| About 120 | 101 | 2,156 | 4,562 | |
| Not recorded; under `perf` | 91 | 1,406 | 3,353 | |
| 94-116 | 158 | | 3,710 | 5,103 |
| 90, falling to 55; three runs | 143; 228; 204 | | 3,681; 5,870; 5,332 | 5,907; 7,354; 7,550 |

The first guess for missing 5,000 was the cost of the copies. The profile showed otherwise: with 256 writers each driver thread used about half
a core, so the rate was bound by latency, and more writers raised it. Nothing was tuned between these rows.

A change is applied on the driver's thread. Five rosters of 90,000 rows were all acknowledged, in 1.0-2.8 s, but one node logged 26 changes of
leader or term, because applying outlasts the election timeout. Applying on a second thread would avoid that, and was not built.

## The board

Polling would send 3.2 MB per console per refresh at 90,000 users. One task instead compares two states every 50 ms and serializes the
difference once. Consoles that connect within one interval share one snapshot. Rows are arrays.

`measure_board_cost`, one run, moves at the rate of a shift change, no headsets online, load average near 100:

| Users | Consoles | Snapshot | Slowest delivery | CPU of five control nodes in 10 s |
| --- | --- | --- | --- | --- |
| 9,000 | 0; 1; 50 | 290 kB | none; 61 ms; 192 ms | 4.4 s; 4.7 s; 5.9 s |
| 90,000 | 0; 1; 50 | 3.2 MB | none; 139 ms; 285 ms | 11.6 s; 17.1 s; 19.2 s |

## What "in effect" means

| Definition | Result |
| --- | --- |
| Each relay has the version | Rejected: it says nothing about headsets, and relays report their version only once a second |
| Each headset that a reachable relay hears, and whose view the change alters, has applied it | Wrong in a partition: the cut-off headsets look offline, and still play the muted talker |
| The same, plus headsets last heard by an unreachable relay | Wrong for a repeat. With the relays paused, `mute --wait` timed out, and the same command again said "in effect", because it altered nothing. The independent check found this |
| Each headset has applied every version so far | Rejected: one cut-off site would block every dispatcher |
| The third, plus headsets whose old view still holds a named user (chosen) | The control node keeps each headset's view, which shares its memory with the snapshot |

## Sessions

Sessions stored in the log can be revoked one by one, but nobody could sign in without a majority, which is when a dispatcher most needs
to see alerts. So a session token is signed, and the signature covers the password hash.

A wrong guess: that checking a token on the receiving node is enough, since a follower lags by milliseconds. A paused follower accepted a
write from a revoked token in six of six attempts. A read barrier before each write would add a round trip to the leader. The request now
carries its credential, which is checked again at apply.

## Node changes under load

During 40 s of `existing-cluster` with no events, `ctl` added a relay, drained and removed another, replaced a control node and took a backup.

| Online users | Result |
| --- | --- |
| 2,500, debug build of the load test | Invalid: 82% of the harness's timers were late. The drain did not finish in 4.5 s, and one frame played 302.6 ms old |
| 2,500, release build, with no added relay | Invalid: 48% of the harness's timers were late. The drain took 0.98 s |
| 500 | Valid, no violations, 99.995% on time, longest gap 20 ms. The drain took 0.33 s |

Twelve cores of a busy machine could not carry the peak, so these operations are not measured at peak.
