# A power-off outside a lift, under loss, alarmed a later join

**Found by** an independent test of the fix of [lost-joiner-is-unalarmed](lost-joiner-is-unalarmed.md).

**Symptom.** Twenty workers powered off in order under 5% loss, and were put into a lift. Its joiners got the member alarm for up to two.

**Cause.** Only safety-critical channels get a departure record. Elsewhere, a lost close at either relay counted as a loss of contact.

**Fix.** Silence is no loss within 3 s after the user has closed a reachable session at another relay.

**Cost and limits.** The false alarm remains if each close is lost. A loss within 3 s after a change of relays or devices does not alarm at a join.

**Tests.** `an_exit_that_reaches_one_relay_does_not_alarm_at_a_later_join` in `crates/headset/tests/engine/duty.rs`.
`a_power_off_outside_a_lift_whose_closes_are_all_lost_does_not_alarm_at_a_join` is an expected failure.
