# After a mistaken restore, a renamed user's headset did not return

**Found by** an independent test of the latest fixes.

**Symptom.** After another cluster's backup, and then an own one from before a rename, `--revive-removed-users` skipped that user.

**Cause.** [Displaced headsets](foreign-restore-loses-headsets.md) were matched by number or name.

**Fix.** They are matched by id if the backup is an earlier version of the displaced routes.

**Cost and limits.** After an earlier foreign restore, an id of another lineage can be another person's, so number or name still decide.

**Tests.** `own_backup_revives_exactly_the_headsets_that_a_foreign_restore_removed`, and `backups/restore-skips-renamed-users-headset`.
