# A mute that a restore had discarded was "in effect" when repeated

**Found by** an independent test of the operator's tools. The key returned its old version, whose number belonged to another
change by then.

**Cause.** A restore gave version numbers again.

**Fix.** It no longer does; see [restore-locks-pooled-devices](restore-locks-pooled-devices.md). The retry gets its first result,
and `--wait` exits with 5.

**Test.** `versions_keep_their_audit_records_through_a_forced_recovery_but_not_a_restore` in
`crates/control/src/state/restore_tests.rs`.
