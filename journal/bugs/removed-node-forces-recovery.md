# A removed control node's certificate forced a recovery

**Found by** an independent test of the operator's tools. It removed two voters.

**Cause.** The recovery endpoints accepted any control node's certificate.

**Fix.** They refuse a removed one.

**Test.** `a_removed_control_nodes_credentials_force_no_recovery` in `crates/quayvox/tests/ctl/operations.rs`.
