# A restore gave a dispatcher another site

**Found by** an independent test of backup and restore. In a new cluster whose sites were created in another order, north's
dispatcher could change only south.

**Cause.** Accounts kept the backup's site ids.

**Fix.** `map_site_limits` maps them by name. A site that no longer exists becomes an unused id, because an empty list means all
sites.

**Test.** `a_restore_into_a_new_cluster_matches_site_limits_by_name_and_takes_no_node_key` in
`crates/control/src/state/restore_tests.rs`.
