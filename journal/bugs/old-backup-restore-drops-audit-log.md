# Restoring an old backup of this cluster replaced the audit log

**Found by** an independent test of the operator's tools. It needed a backup older than the searchable log, and a restore or
forced recovery since. Recordings were hidden, and a revoked headset could return.

**Cause.** Without the backup's record, `descends_from` accepted only the current lineage.

**Fix.** It accepts each replaced lineage, unless another cluster's backup was restored since.

**Test.** `backups/old-backup-restore-drops-audit-log` in `testing/processes`.
