# A reused key reported an enrolment that never applied

**Found by** an independent test of [an earlier fix](enrolment-retry-denies-its-result.md), which caused it.

**Symptom.** `user enrol` of an unknown user, with another command's key, said that it had applied.

**Cause.** Without the user's id, the request cannot be compared with the key's.

**Fix.** The message states only that the key was used, and names both possibilities.

**Cost and limits.** It does not tell which holds.

**Test.** `retried_enrolment_says_that_it_applied_before_a_rename_or_removal`.
