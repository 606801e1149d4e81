# A backup from between two replacements of the audit log was taken for an ancestor

**Found by** an independent test of the fixes to restores. Its recordings stayed a hole after its restore.

**Cause.** `descends_from` assumed that a log which lacks the backup's revision was trimmed.

**Fix.** If the log has older records, and another cluster's backup was ever restored, the backup brings its own log.

**Test.** `advised-restore-leaves-recordings-hidden` in `testing/processes`.
