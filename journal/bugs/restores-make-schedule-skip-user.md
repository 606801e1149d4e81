# After two restores, a schedule skipped its user

**Found by** an independent test of backup and restore.

**Symptom.** A scheduled user was removed, and the removal undone. After a restore of an older backup, a change, and a restore of a newer
one, the schedule skipped the user as removed.

**Cause.** The undo gives the user a new id. The first restore made the schedule forget that id for good.

**Fix.** It remembers the ids that restores have removed, and returns to the newest that exists if its present one does not.

**Cost and limits.** None; the binding is derived from the audit log.

**Test.** `batch_follows_an_undone_removal_through_an_older_and_a_newer_restore`.
