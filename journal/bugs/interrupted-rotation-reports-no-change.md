# An interrupted rotation said that nothing was changed

**Found by** an independent test of the operator's tools. It exited with 3 when the majority was lost in the second phase.

**Cause.** `ctl` returned a poll's error unchanged.

**Fix.** See [rotation-ends-own-session](rotation-ends-own-session.md).

**Test.** `an_interrupted_rotation_exits_with_5_and_its_end_revokes_enrolment_tokens` in
`crates/quayvox/tests/ctl/certificates.rs`.
