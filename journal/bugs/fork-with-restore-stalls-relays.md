# A fork that had a restore stalled its relays

**Found by** a review of [an earlier fix](fork-behind-relays-is-unreported.md).

**Symptom.** Control nodes lost a restore with a memory snapshot, and took another change. Relays with the restore's lineage then
applied no change, until the next restore. Separately, the audit log called each fork's new lineage a forced recovery.

**Cause.** Only a relay in the leader's own lineage counted as forked, and the log command was that of a forced recovery.

**Fix.** Signed routes of a later lineage that lack the leader's changes are a fork too. The new lineage exceeds theirs, and has its
own log command, whose record names the cause.

**Cost and limits.** The restore stays lost, and is reported as `data_lost`. Routes that list other control nodes are not overridden,
because a rebuilt group may be running; their relays are `node_stalled` until a restore.

**Tests.** `fork_that_has_a_restore_ends_in_a_later_lineage_unless_its_control_nodes_differ`, and
`relay_that_holds_a_fork_gets_a_new_lineage_to_follow`. They use mock relays.
