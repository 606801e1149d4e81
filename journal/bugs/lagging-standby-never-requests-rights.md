# A cut-off standby kept its old routes for attached headsets

**Found by** an independent test of the core on real processes. After a move was in effect, the other relay crashed, and no speech
passed. The standby also sent a new emergency to a former crew member.

**Cause.** A relay asked for a headset's signed rights only when it attached.

**Fix.** While it reaches no control majority, it also asks each attached headset whose view is newer than its own routes.

**Limit.** The relay needs a few seconds to notice that it is cut off.

**Test.** `a_lagging_standby_carries_a_move_once_the_other_relay_has_crashed` in `crates/headset/tests/engine/stored_view.rs`.
