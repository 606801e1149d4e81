# A repeated badge dropped the new holder's emergency

**Found by** an independent test of the fix of [emergency-during-sign-in-names-previous-holder](emergency-during-sign-in-names-previous-holder.md).

**Symptom.** Ben presented his badge, raised an emergency, and presented it again, in one short outage. His crew got no siren.

**Cause.** Each badge discarded what had followed the previous one.

**Fix.** Only another badge does.

**Cost and limits.** None.

**Tests.** `a_repeated_badge_keeps_the_emergency_of_its_sign_in` in `crates/headset/tests/engine/pooled_devices.rs`.
