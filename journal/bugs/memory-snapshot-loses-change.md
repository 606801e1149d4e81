# Control nodes that resumed from memory snapshots lost a change

**Found by** a review, and reproduced on real processes.

**Symptom.** The group gave an acknowledged mute's version to another change, although every relay held the mute. A single resumed
follower never caught up under the same leader.

**Cause.** A memory snapshot rolls the runtime record back with the disk, and nothing else started a recovery.

**Fix.** Two kinds of evidence now do. A follower recovers when the leader's commit index shows that it has acknowledged more than it
holds. A leader that hears a relay ahead of its log holds requests back, fetches the signed routes, and commits one entry, which a
deposed leader cannot. If it still lacks that revision, it starts a rollback epoch.

Rejected unbuilt: taking a long pause for a reboot, because a restored guest's monotonic clock need not show one; and taking a jump
of a wall clock for one, because a corrected clock would then stop a group that has a node down.

**Cost and limits.** A relay that falsely claims a newer revision delays requests by 1 s, once in a term, and several by 30 s. At first
several also got 1 s, so a request overtook a slow transfer. The change is still lost if the
leader takes a request before any holder reports to it. Until then the running nodes have the state and the messages of a run with no
such change, in which they must serve. A relay that reports later [ends the fork](relay-keeps-fork.md).

**Tests.** `a_distributed_change_survives_the_resumption_of_nodes_from_memory_snapshots` and the four tests after it in
`crates/control/src/tests/rollback.rs`; `recovery/memory-snapshot-loses-change`. They restore the runtime record with the disk; no
virtual machine was resumed. The open case is the expected failure `a_change_survives_the_resumption_of_one_node_from_a_memory_snapshot`.
