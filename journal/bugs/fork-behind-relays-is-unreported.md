# Relays that were ahead in a fork applied no later change

**Found by** an independent test of [an earlier fix](relay-keeps-fork.md).

**Symptom.** The control nodes rolled back by 20 changes with their runtime records, and committed one change before a relay reported.
A later mute waited 23 s, was acknowledged, and did not apply. The status had only `node_stalled`.

**Cause.** The leader compared hashes only for relays that were not ahead, and discarded the fetched routes that proved the fork.

**Fix.** A fetched delta or snapshot that does not extend the log counts as a fork, so the leader starts a new lineage at once.

**Cost and limits.** The other history's changes stay lost, and are reported as `data_lost`.

**Tests.** `relays_that_are_ahead_in_a_fork_get_a_new_lineage_at_once`, and `recovery/fork-behind-relays-is-unreported`.
