# A retried enrolment hid that it had applied

**Found by** an independent test of the operator's tools.

**Symptom.** After a rename or a removal, a retry of `user enrol` or `user credentials` said only that the user does not exist. One of
`node add` ended as unknown each time.

**Cause.** The answer is built from the entity's name, which was resolved again.

**Fix.** Such a retry is a conflict that says that the key was used, and that the name has gone since.

**Cost and limits.** It still exits with 1, and returns no secret; a new key gets one. `node replace` of a removed node says that the
node does not exist, which is true.

**Test.** `retried_enrolment_says_that_it_applied_before_a_rename_or_removal`.
