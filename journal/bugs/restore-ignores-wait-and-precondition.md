# `ctl restore` ignored `--wait` and `--expected-version`

**Found by** independent tests of the control group and of the operator's tools. It exited with 0 at a cut-off site, and discarded
a newer change despite the precondition. `undo` ignored the precondition too.

**Cause.** The options are global, and these commands did not read them.

**Fix.** A restore is in effect once every relay and each online headset has it. A precondition is a usage error for undo,
recovery, enrolment, CA and recording commands, as is `--expected-version` for accounts, tokens and schedules.

**Test.** `restore_waits_for_each_relay_and_ignores_no_precondition` in `crates/quayvox/tests/ctl/operations.rs`.
