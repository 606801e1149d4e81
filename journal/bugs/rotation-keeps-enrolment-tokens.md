# Enrolment tokens outlasted a CA rotation

**Found by** an independent test of the operator's tools. With the new CA's public fingerprint inserted, an old token enrolled a
headset.

**Cause.** Only the client checked the fingerprint.

**Fix.** A rotation's last phase revokes each unused token.

**Test.** `an_interrupted_rotation_exits_with_5_and_its_end_revokes_enrolment_tokens` in
`crates/quayvox/tests/ctl/certificates.rs`.
