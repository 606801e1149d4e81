# Enrolling a held device cut a lift with no confirmation

**Found by** an independent test of the preceding fix. A mistyped label revoked the unit of a member of a safety-critical channel
in use.

**Cause.** [Replacing the unit](spare-token-inherits-holder.md) happens when the entry applies, after the check for risks.

**Fix.** Both enrolment endpoints refuse such a replacement, and name `device revoke --confirm`.

**Test.** `testing/processes/cases/pooled_devices/enrolment-cuts-crew-unconfirmed.py`.
