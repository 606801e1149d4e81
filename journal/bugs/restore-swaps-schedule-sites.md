# A restored schedule had another site

**Found by** an independent test of backup and restore. It failed at its time, as outside its author's sites.

**Cause.** Schedules kept the backup's site ids.

**Fix.** See [restore-swaps-site-limits](restore-swaps-site-limits.md).

**Test.** `a_restore_into_a_new_cluster_matches_site_limits_by_name_and_takes_no_node_key` in
`crates/control/src/state/restore_tests.rs`.
