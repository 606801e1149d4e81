# A step of the browser's clock gave a false alarm

**Found by** a review of the [alarm for a suspended page](suspended-page-has-no-alarm.md).

**Symptom.** After the machine's clock stepped forward by over 5 s, the page said that it had been suspended.

**Cause.** It measured gaps by the wall clock, because `performance.now` may stop while a machine sleeps. By these two clocks alone, a
step equals a sleep.

**Fix.** A gap in `performance.now` alarms at once. After a gap in only the wall clock, the page compares the `Date` header of its
control node with an earlier one. It omits the alarm only if that clock limits the gap to 5 s.

**Cost and limits.** One more request with each grant, and the alarm after a sleep is up to 2 s later. A step still alarms if the control node
does not answer in 2 s, has just changed, or has stepped too.

**Tests.** In `crates/console/tests/test_voice.py`: `test_a_step_of_the_clock_gives_no_alarm`, an expected failure before, and
`test_a_sleep_that_stops_the_monotonic_clock_gives_an_alarm`, which passed before too. It imitates the sleep; no machine was suspended.
