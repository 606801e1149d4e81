# A rollback readmitted a removed relay

**Found by** an independent test of the control group. It became ready, and got the current routes.

**Cause.** Only deltas extended `removed_nodes`; an adopted snapshot did not.

**Fix.** An adopted snapshot adds each id that it has assigned and no longer lists.

**Test.** `a_node_stays_removed_after_a_rollback` in `crates/control/src/state/restore_tests.rs`.
