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

## Rebuilding

Two lost hosts ended the cluster, although the third had all the data.

| Question | Decision | Rejected |
| --- | --- | --- |
| How does a minority change the voters? | The fence lists expelled voters, and each node subtracts them from its voters | Forging committed entries: two survivors would forge different ones |
| What do relays store? | The new lineage's topology, which lacks those nodes. It is signed, and relays already close such connections | A second, unsigned fence record |
| What if it is only a partition? | Relays report which control nodes they hear, and the confirmation is then dropped | Keeping the confirmation: it could take effect hours later, unattended |
| How do restored nodes find each other? | `--new-address` stores the addresses until the topology has them, and the nodes dial the relays | Taking `listen`: behind NAT it is not the advertised address |

The new group keeps dialling expelled voters, which stop once they get the fence. Relays do not tell them. Two expelled voters that
return with their runtime records, and reach each other but no node of the new group, can therefore acknowledge changes. No relay
applies those. After a reboot they wait for relays for ever, and acknowledge nothing.

A seeded bug exposed an older flaw. With two empty voters and the third down, a confirmation could not finish, but stayed in memory. When
the third returned with the only copy, it would have been excluded, and have discarded its log. An unused confirmation now ends when an
excluded voter answers, or after 30 s.

On real processes, with the system calls made to fail or wait, each case had 50 of 50 changes acknowledged. The slowest took 0.89 s with the
slow leader, 0.39 s with a leader that could not send, and 0.93 s with such a follower.
