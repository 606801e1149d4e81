# A rollback revived a spare enrolment token

**Found by** an independent test of the preceding fix. Redeeming it revoked the working unit.

**Cause.** The version's recovery data was built before an enrolment or a CA rotation ended tokens.

**Fix.** It is built again if the change has revoked a token.

**Test.** `a_spare_token_stays_revoked_after_a_rollback`.
