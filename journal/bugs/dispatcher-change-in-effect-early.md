# A change of dispatchers was "in effect" at a cut-off site

**Found by** an independent test of the control group. The new dispatcher got no emergency, and the former one still heard it.

**Cause.** The tracker counted the dispatcher flag and site as neither a gain nor a loss.

**Fix.** Each update of a user waits like a gain, and the end of emergencies from a site counts as a lost right.

**Test.** `a_change_of_who_gets_emergencies_waits_for_a_cut_off_headset` in `crates/control/src/effect/tests.rs`.
