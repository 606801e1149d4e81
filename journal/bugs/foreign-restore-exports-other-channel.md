# After the restore of another cluster's backup, an export had another channel's speech

**Found by** an independent test of the operator's tools. A burst in Crane 4 was exported as Crane 5.

**Cause.** The backup's audit log replaces the running one, and its ids were applied to this cluster's recordings.

**Fix.** The administration log marks such a restore. Timelines, exports and `explain` drop the records from before it, so that
time is a hole, with a warning.

An independent test of this fix found the converse: speech after that restore was misattributed once this cluster's backup was restored.
Those lineages are dropped too.

That left the earlier speech unreadable. The state now also keeps the routes and audit log that such a restore replaces. A query that ends
before the restore uses them, if they have its channel or both of its users.

**Cost.** Each checkpoint repeats up to 32 MiB of replaced logs, and each such query decodes one. Backups omit them. An interval that spans
the restore has a hole before it. Speech under the other cluster's routes is a hole once an own backup is restored. A restore that 0.2.0 applied has no mark.

**Test.** `exports/foreign-restore-exports-other-channel` in `testing/processes`.
