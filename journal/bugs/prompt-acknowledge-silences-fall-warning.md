# `acknowledge` directly after `fall` silenced the warning without cancelling it

**Found by** an independent test of the clients. A false emergency followed 15 s later. The fix of
[fall-warning-cancelled-without-response](fall-warning-cancelled-without-response.md) introduced it.

**Cause.** `acknowledge_alarms` has no time parameter, and used that of the last input, which could precede the fall.

**Fix.** An acknowledgement counts as no earlier than the running warning.

**Test.** `an_acknowledgement_directly_after_a_fall_cancels_its_warning` in `crates/headset/tests/engine/races.rs`.
