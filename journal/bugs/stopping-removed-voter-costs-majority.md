# Stopping a removed control node cost the majority

**Found** by an independent test of the control group. A script stopped a node right after `node remove --wait`, and the others refused every change.

**Cause.** The topology change was acknowledged before the later entry that removes the voter.

**Fix.** The acknowledgement waits for that entry, and 250 ms more, in which the other voters store its commit index.

**Limits.** It waits at most 2 s, because the change is committed either way, and a removed node may never learn of its own exit. If a further fault or a slow disk delays the voter change for longer, the removed node must be started again until it has left.

**Test.** `removed_node_may_stop_as_soon_as_its_removal_is_acknowledged`.
`voter_is_neither_moved_nor_removed_at_the_instant_of_anothers_death` required a removal's acknowledgement within 50 ms, which is before the voter change, and so is this bug. For a removal, that limit now covers the commit, and the acknowledgement has 500 ms.
