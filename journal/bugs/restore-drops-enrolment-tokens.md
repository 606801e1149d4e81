# A restore ended every enrolment token

**Found by** an independent test of the control group. Unused tokens were reported as revoked.

**Cause.** The restore cleared the backup's tokens, and did not copy the running ones.

**Fix.** It keeps the running tokens of nodes, and of users who exist both before and after.

**Test.** `a_restore_keeps_the_enrolment_tokens_that_are_valid_now` in `crates/control/src/state/restore_tests.rs`.
