# A drained relay stood in for a headset that it no longer heard

**Found by** CI, where `a_drained_relay_does_not_stand_in_for_its_missing_partner` failed once.

**Symptom.** A relay was drained, its partner's records were missing, and a member's headset had just gone silent. The timeline had no hole, although that member could have talked through the partner.

**Cause.** The fix of [the opposite bug](drained-survivor-marks-false-hole.md) took a relay's presence records as proof up to their end. A relay records a loss 1.2 to 1.55 s after the last datagram, or 1.2 s later with slow pings. A timeline waits 0.9 s, so the test raced that record.

**Fix.** `find_unheard_intervals` ends each heard interval 2.75 s early. The failing test is unchanged.

A wrong guess: a shorter sleep in the test would show the race. It did not, because the server waits until 0.9 s after the interval, and the test's phases repeat. With the kill at 48 different phases, 1 run failed before the fix and none after it.

**Cost and limits.** While a drained relay's partner is missing, the last 2.75 s before a member's loss, or before the end of the stored records, are marked as a hole. Stored speech in them is still exported.

**Tests.** `a_drained_relay_does_not_stand_in_before_it_could_have_recorded_a_loss` in `crates/control-server/src/recordings/tests.rs`, which fails without the fix.
