# Election timing

## Problem

Changes must be acknowledged again within 1.5 s of a leader's crash. A test crashes the leader of three nodes on simulated 1 ms links,
and submits a request to a follower at once, for 200 seeds.

| Option | Result |
| --- | --- |
| Random timeout of 8 to 13 ticks of 50 ms | The 31st seed ended as *unknown*, with no leader after 1.4 s |
| 8 ticks, plus 3 for each position in an order that rotates with the term, plus 0 or 1 at random | Median 411 ms, maximum 461 ms |

With six possible values and aligned ticks, two followers draw the same timeout one time in six, and on a wide-area link adjacent values
collide too. A wider random range would slow every election. The rotation was chosen. Its figures here are the best case, because the
voter after the old leader is first in the order; each earlier position that cannot win adds 150 ms.

## Slow disks

A vote needs two syncs in sequence, the candidate's and the voter's. When a sync takes longer than the timeout, the candidate starts again
before the vote arrives. Three rules handle that without slowing the usual case:

- With no leader, the timer stops during the node's own write.
- The timer slows with each failed election, up to eight times. The test with syncs of 0.3 to 2 s fails without this.
- A follower's Raft answers wait for its sync, so the leader's quorum check also counts link heartbeats that name its term. Reads and commits still use only Raft's answers.

A follower also holds its timer while fragments of a long message arrive from the leader, because they delay the leader's heartbeats.
Only the second rule was tested by itself.

## After every node has rebooted

In one `control-faults` run, the next acknowledgement came 3.29 s after five nodes returned. A scenario that reboots all five 12 times
reproduced it, and the nodes' logs showed two causes.

- The polls leave voters in different terms, so their order collides, and each lost round costs up to 1 s. The polls also show which
  voter has the best log, and that there is no leader. That voter now campaigns at once.
- The leader waits for the relays, whose redial delay stayed at 3 s after earlier outages. It now resets when a restarted node resets the
  connection, and a pending handshake [probes](quic-transport.md#finding-a-relay-that-has-returned).

**Failed first:** campaigning right after the node's own polls. A slower peer then took a higher term and deposed the new leader, which
cost 1.3 s. The campaign now waits until no peer is polling.

Real processes with 30 ms of round trip and 16 headsets, old and new side by side on 12 busy cores, 48 reboots each. The changes were
not measured apart.

| Until the next acknowledgement, ms | Median | p90 | Maximum |
| --- | --- | --- | --- |
| Before | 1,246 | 1,496 | 2,113 |
| After | 754 | 906 | 1,151 |
| Before, with over 60% of the load generator's timers late | 1,515 | 2,220 | 3,552 |
| After, the same | 1,178 | 2,099 | 2,482 |

At a load average of 90, one reboot in 48 still took 3,054 ms, of which 2.3 s passed before any node had finished its polls.
