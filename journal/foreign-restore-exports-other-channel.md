# After the restore of another cluster's backup, an export had another channel's speech

**Found by** an independent test of the operator's tools. A burst in Crane 4 was exported as Crane 5.

**Cause.** The backup's audit log replaces the running one, and its ids were applied to this cluster's recordings.

**Fix.** The administration log marks such a restore. Timelines, exports and `explain` drop the records from before it, so that
time is a hole, with a warning.

An independent test of this fix found the converse: speech after that restore was misattributed once this cluster's backup was restored.
Those lineages are dropped too.

**Cost.** Those recordings can be read again only after a backup of this cluster is restored. A restore that 0.2.0 applied has no mark.
The case with `--require-speech` is an expected failure: a state holds one audit log, and that needs two.

**Test.** `evidence/foreign-restore-exports-other-channel` in `testing/processes`.
