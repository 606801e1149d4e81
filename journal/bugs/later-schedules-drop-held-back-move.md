# Later schedules displaced a held-back move

**Found by** an independent test of the operator's tools.

**Symptom.** After 200 further schedules had run, one with a held-back move, or a failed one, left `schedule list`. The move could no longer be confirmed.

**Cause.** `finish_schedule` kept the newest 200 finished schedules, whatever their results.

**Fix.** From rules version 3, failed schedules and those that hold operations back have their own limits, of 1,000 each.

**Cost and limits.** The state holds up to 2,200 finished schedules, and each run examines each held-back one. Past 1,000 that nobody has confirmed or dismissed, the oldest still leaves; the API's limits say so.

**Tests.** `later_runs_displace_no_schedule_that_failed_or_holds_operations_back` in `crates/control/src/state/tests.rs`. It also shows the loss under the earlier rules, with which old entries still replay.
