# Control nodes that serve badly, and rebuilding the group

## Nodes that run but cannot serve

With one of three nodes unable to send UDP, 8 of 52 changes ended as unknown. With a leader whose syncs took 2.8 s, 9 to 13 of 50 did.
Both nodes answered health probes, so the client stayed with them until its 4.5 s ran out.

| Option | Result |
| --- | --- |
| The client sends each slow request to a second node | Rejected: plain HTTP clients and load balancers would not benefit |
| Apply committed entries before the local sync | raft 0.7 returns only persisted entries |
| Lower the 3 s limit after which a node leaves Raft | Rejected: when all disks are slow, nothing would commit |
| **The node refuses at once when the others can serve without it** | Adopted |

The client stops retrying refusals after 1.35 s, so the usual 1.4 s wait for a leader would have turned unknown outcomes into refused ones.
Hence the short limits: a heartbeat tells a peer that it has been silent for 600 ms, and a write is slow after 500 ms. A slow node
waits 300 ms more, so that it learns whether the others are slow too.

Whether a removal costs the majority depends on liveness, which is not replicated. The leader writes what it sees into the entry, and the
rule runs when the entry applies. A check in the API handler would have missed schedules, and two concurrent removals.
The leader's view was up to 1 s old, so it accepted a move just after another node's death, which left no majority. It now probes its peers after such a
request arrives, and counts those that answer. The ReadIndex round could not serve, because it ends at a majority.

## Followers that fall behind

A follower behind a 2 Mbit/s line stayed ready, and answered only after its own apply. Its clients retried, and the leader logged each retry again, a 300 kB batch too.
The leader now logs a key once, and a follower refuses requests while entries reach it 300 ms late. In `wan-transfers` with 300 headsets, the slowest mute of each of four seeds
took effect after 1.9 to 4.4 s before, and 0.13 to 0.16 s after; the two changes were measured together. Judging the lag by applied revisions failed a test of a stalled disk, which has
its own rule. Letting the leader return the result was rejected, because handlers read their own node's state after a write.

One of 40,000 fault schedules left a follower behind for ever, and healthy in status. Its disk was failing as a checkpoint arrived, so it dropped that, and the leader
waited for an answer. It now closes the connection, which makes the leader start again.

## Rebuilding

Two lost hosts ended the cluster, although the third had all the data.

| Question | Decision | Rejected |
| --- | --- | --- |
| How does a minority change the voters? | The fence lists expelled voters, and each node subtracts them from its voters | Forging committed entries: two survivors would forge different ones |
| What do relays store? | The new lineage's topology, which lacks those nodes. It is signed, and relays already close such connections | A second, unsigned fence record |
| What if it is only a partition? | Relays report which control nodes they hear, and the confirmation is then dropped | Keeping the confirmation: it could take effect hours later, unattended |
| How do restored nodes find each other? | `--new-address` stores the addresses until the topology has them, and the nodes dial the relays | Taking `listen`: behind NAT it is not the advertised address |

The new group keeps dialling expelled voters, which stop once they get the fence, and relays tell them too. Two that returned with their runtime
records, and reached only each other, still acknowledged changes. A starting node now needs a witness: a relay, every voter, or a voter that has one.
Needing a witness continuously would also stop a pair that never restarted, but a majority with one dead voter must accept changes while its relays are stopped.

Relays deleted an acknowledged alert after 10 minutes, so a rollback of the control disks lost its record. They now keep the last 4,096 with their logged times, and
the leader commits the missing ones before it accepts requests. Offering them like live alerts would have dated them by an age that omits a relay's downtime.

A seeded bug exposed an older flaw. With two empty voters and the third down, a confirmation could not finish, but stayed in memory. When
the third returned with the only copy, it would have been excluded, and have discarded its log. An unused confirmation now ends when an
excluded voter answers, or after 30 s.

On real processes, with the system calls made to fail or wait, each case had 50 of 50 changes acknowledged. The slowest took 0.89 s with the
slow leader, 0.39 s with a leader that could not send, and 0.93 s with such a follower.
