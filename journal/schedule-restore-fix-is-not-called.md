# Two fixes had no caller

**Found by** an independent test of [an earlier fix](foreign-restore-drops-schedules.md).

**Symptom.** A restore still dropped pending schedules, and `ctl alert list` [refused nothing](bounded-history.md), although both were described as fixed.

**Cause.** Each fix had two commits, and the description came with the first, which added only the record and its query.

**Fix.** The second commits call them.

**Test.** `a_restore_keeps_a_schedule_that_the_cluster_has_never_held_until_it_is_cancelled`. The list's refusal has no test; only the
time that it uses has, in `an_emergency_stays_on_record_after_100_000_later_ones`.
