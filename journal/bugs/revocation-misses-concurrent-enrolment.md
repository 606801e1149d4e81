# A revocation missed a concurrent enrolment

**Found by** an independent test of the control group. `user revoke --wait` exited with 0, and the headset of the previous version
talked.

**Cause.** The headsets were listed before the proposal.

**Fix.** When the entry applies, it revokes each headset that the user still has.

**Test.** `a_revocation_includes_a_headset_that_was_enrolled_after_its_read` in `crates/control/src/state/restore_tests.rs`.
