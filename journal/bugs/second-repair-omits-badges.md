# A repair that first omitted the option lost every badge

**Found by** an independent test of [an earlier fix](advised-restore-revives-lost-badge.md).

**Symptom.** After a mistaken restore, the own backup was restored without `--revive-removed-users`, and then with it. Headsets returned, but no badge.

**Cause.** The first repair gave no badges, and the second kept the running ones.

**Fix.** The first repair gives each user the badge that was valid at the mistaken restore, since nobody had removed that user.

**Cost and limits.** Those badges return without the option, though the pooled devices' units do not.

**Test.** `a_mistaken_restore_and_its_repair_revive_no_replaced_badge`.
