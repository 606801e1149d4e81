# A restore recorded another cluster's node key

**Found by** an independent test of backup and restore. Each later CA rotation waited for a healthy node.

**Cause.** The backup's certificate record was kept for any node id with no running record.

**Fix.** A restore keeps the running nodes, so it takes none of the backup's node records.

**Test.** `a_restore_into_a_new_cluster_matches_site_limits_by_name_and_takes_no_node_key` in
`crates/control/src/state/restore_tests.rs`.
