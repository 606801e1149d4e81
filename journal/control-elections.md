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
