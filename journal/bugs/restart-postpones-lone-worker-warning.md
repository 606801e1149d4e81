# Repeated restarts postponed the lone-worker emergency for ever

**Found by** an independent test of the clients.

**Symptom.** A headset that restarted more often than its interval, as with a loose battery, never warned. One that restarted within each 15 s
of a warning never raised the emergency.

**Cause.** Each start began the interval or the warning again.

**Fix.** From a start until the first activity, the elapsed time is stored, and the next start continues from it. Rejected unbuilt: continuing
after every restart would warn, and could raise an emergency, just after a headset is switched on for the next shift.

**Cost and limits.** The first restart after an activity still begins again, and the time while off does not count. Until that activity, writes
are a quarter of the run's length apart, and from 1 to 30 s; the time since the last one is lost. They were first an eighth of the interval apart, and a
review found that shorter runs then never counted.

**Tests.** `repeated_restarts_do_not_postpone_the_lone_worker_emergency` and
`runs_that_are_far_shorter_than_the_lone_worker_interval_count_towards_it` in `crates/headset/tests/engine/emergency_voice.rs`.
