# A restore dropped schedules that the cluster had never held

**Found by** an independent test of backup and restore.

**Symptom.** A pending schedule of the backup was missing after a restore into a new cluster with one user, after a second restore of a
predecessor's backup, or after a rebuild from an older backup.

**Cause.** Absence from the running state counted as cancellation.

**Fix.** The state records the id of each cancelled schedule until it is due, and the revision up to which a rollback may have lost such
records. A restore keeps a pending schedule that has no record. For another cluster's backup of 0.2.0 it also looks for the description in the
administration log, because that release may have restored the backup, and recorded no id.

**Cost and limits.** One more field in the state, with at most 10,000 ids. Absence still counts as cancellation for an own backup of 0.2.0,
or one from before a rollback that lost any revocation; reviving a cancelled shift change would be worse.

**Tests.** `a_restore_keeps_a_schedule_that_the_cluster_has_never_held_until_it_is_cancelled`, and
`a_restore_revives_no_schedule_whose_cancellation_was_rolled_back`. Expected failures, in `crates/control/src/state/restore_tests.rs`:
`a_restore_keeps_an_uncancelled_schedule_of_an_own_backup_of_the_previous_release` and
`a_restore_keeps_an_uncancelled_schedule_after_a_rollback_that_lost_a_revocation`.
