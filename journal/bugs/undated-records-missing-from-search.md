# A search by time omitted the records of a recovery

**Found by** a review of the time in a fork's loss record.

**Symptom.** `ctl audit --administration --since` omitted a loss or an adoption within the period, if the last change preceded the period.

**Cause.** Such a record shows its time as unknown, but the filter compared its stored lower bound, the time of the last change.

**Fix.** It matches each period that overlaps the interval from that bound to the next dated record.

**Cost and limits.** It can match a period in which it was not written. An emergency that is logged late, just after it, ends that interval early.

**Test.** `changes_that_relays_return_after_a_rollback_have_unknown_times`.
