# The audit export omitted the settings of what was added

**Found by** an independent test of the operator's tools. A new channel's flags, a new dispatcher and a new node's address were
absent.

**Cause.** `describe_operation` omitted them.

**Fix.** It lists them.

**Test.** `the_audit_export_has_the_settings_of_what_is_added` in `crates/quayvox/tests/ctl/operations.rs`.
