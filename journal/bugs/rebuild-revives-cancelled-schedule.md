# After a rebuild from a backup of 0.2.0, a restore revived a cancelled schedule

**Found by** an independent test of [an earlier fix](foreign-restore-drops-schedules.md), which caused it.

**Symptom.** After `--restore-disk` of a backup from before the upgrade, the restore of a newer one ran a schedule that had been cancelled.

**Cause.** The rebuilt state adopted the cancellation under the old rules, which record nothing, and then took its empty record as complete.

**Fix.** The record counts as incomplete up to the revision at which the state gets rules version 3.

**Cost and limits.** In that case the newer backup's other missing schedules are dropped too.

**Test.** `rollback_to_before_the_upgrade_lets_no_restore_revive_a_cancelled_schedule`.
