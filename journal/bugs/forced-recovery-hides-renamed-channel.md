# After a forced recovery, a renamed channel's earlier speech was "not recorded"

**Found by** an independent test of the operator's tools. The export by its present name was silent.

**Cause.** Ids were followed across the lineages of restores only.

**Fix.** They are followed across every replaced lineage.

**Test.** `exports/forced-recovery-hides-renamed-channel` in `testing/processes`.
