# A relay that never started blocked calls

**Found by** independent tests of the control group and of the operator's tools. Once its enrolment token was gone, calls and
patches were refused as if it ran 0.1.0.

**Cause.** The token was the only evidence of the relay's release.

**Fix.** The state lists the nodes that were added under rules version 3.

**Test.** `a_relay_that_this_release_added_is_upgraded_with_no_enrolment_token` in `crates/control/src/state/restore_tests.rs`.
