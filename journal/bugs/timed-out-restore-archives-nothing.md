# A large restore that timed out archived nothing

**Found by** a manual run, and an independent test of [an earlier fix](bounded-history.md).

**Symptom.** The restore of a 66 MB backup outlasted `ctl`'s timeout and committed, but no node archived the audit records that it omitted.

**Cause.** The node wrote them only after the acknowledgement, which never came.

**Fix.** It writes them before it submits the request.

**Cost and limits.** A restore that is then rejected leaves its files in the archive. A failed write is logged, and does not stop the restore.

**Test.** `records_that_a_restore_omits_are_archived` covers the files. `large_restore_archives_the_omitted_audit_records_before_it_is_submitted` covers the order.
