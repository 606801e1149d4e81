# Two fixes had no caller

**Found by** an independent test of [an earlier fix](foreign-restore-drops-schedules.md).

**Symptom.** A restore still dropped pending schedules, and `ctl alert list` [refused nothing](bounded-history.md), although both were described as fixed.

**Cause.** Each fix had two commits, and the description came with the first, which added only the record and its query.

**Fix.** The second commits call them.

**Test.** `a_restore_keeps_a_schedule_that_the_cluster_has_never_held_until_it_is_cancelled`. The list's refusal is in
`alert_list_refuses_a_period_that_starts_before_the_retained_emergencies`.
