# A forced recovery hid earlier versions

**Found by** an independent test of the control group. `effect` and `undo` said that a listed version was not in the audit log.

**Cause.** Only the current lineage was searched, although a forced recovery keeps the versions.

**Fix.** `State::resolve_version` follows each lineage that continues another at the same version.

**Test.** `versions_keep_their_audit_records_through_a_forced_recovery_but_not_a_restore` in
`crates/control/src/state/restore_tests.rs`.
