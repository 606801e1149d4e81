# Undoing a restore lost pending schedules

**Found by** an independent test of backup and restore. After restoring an older backup and then a newer one, no schedule was
left.

**Cause.** Absence from the running state counted as cancellation.

**Fix.** The state lists the ids of pending schedules that a restore removed, until they are due.

Keeping every running schedule was rejected, because a restore is documented to discard those made after the backup.

**Test.** `a_newer_backup_undoes_a_restore_but_no_cancellation` in `crates/control/src/state/restore_tests.rs`.
