# `ca rotate` under a session exited with 1 after three phases

**Found by** an independent test of the operator's tools. That status means that nothing changed.

**Cause.** The new CA ends each session, and `ctl` returned the next poll's error unchanged.

**Fix.** Any error after a phase has begun exits with 5, and says how to continue.

**Test.** `an_interrupted_rotation_exits_with_5_and_its_end_revokes_enrolment_tokens` in
`crates/quayvox/tests/ctl/certificates.rs`.
