# One old disk gave two leaders

**Found** by an independent test of the control group. A node restarted on a disk from when it was the only voter, elected itself, and acknowledged versions that the other two also gave.

**Cause.** The polls took the voters from the old disk.

**Fix.** When commits may be lost, the polls also need every control node of the best log's topology, and every reachable one. The leader does not adopt a relay's routes that list a control node which its log lacks. It waits for that node ([the next step](rollback-before-added-voters.md)), or for `ctl recover --confirm`, which fences that node off unless a relay still hears it.

**Rejected.** Asking the relays before Raft starts: a node that reaches no relay could then never lead, even with the only good log.

**Cost.** After a majority reboots, a control node that was added but never started blocks changes until it starts or an operator confirms. `--restore-disk` from before a `node replace` needs a confirmation.

**Test.** `disks_from_before_added_voters_yield_to_those_voters`, `confirmation_excludes_added_voters_only_if_no_relay_hears_them`, `disk_that_lists_a_node_before_it_became_a_voter_polls_it`. The recovery model still has fixed voters.
