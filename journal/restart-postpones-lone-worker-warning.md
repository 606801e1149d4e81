# Repeated restarts postponed the lone-worker emergency for ever

**Found by** an independent test of the clients.

**Symptom.** A headset that restarted more often than its interval, as with a loose battery, never warned. One that restarted within each 15 s
of a warning never raised the emergency.

**Cause.** Each start began the interval or the warning again.

**Fix.** From a start until the first activity, the elapsed time is stored, and the next start continues from it. Rejected unbuilt: continuing
after every restart would warn, and could raise an emergency, just after a headset is switched on for the next shift.

**Cost and limits.** The first restart after an activity still begins again, and the time while off does not count. Until that activity, one write
for each eighth of the interval, 1 to 30 s apart; a run that is shorter than that does not count.

**Tests.** `repeated_restarts_do_not_postpone_the_lone_worker_emergency` in `crates/headset/tests/engine/emergency_voice.rs`.
