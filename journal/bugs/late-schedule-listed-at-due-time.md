# A schedule that ran late was listed at its due time

**Found by** an independent test of the console. After an outage of the control group, the list suggested that the crews had moved
on time.

**Cause.** The API omitted the stored time of the run.

**Fix.** A schedule has `ran_at`. The console and `ctl schedule list` show it if it is over 2 s after the due time.

**Test.** `test_a_late_schedule_is_listed_with_the_time_that_it_ran` in `crates/console/tests/test_roster_history.py`.
