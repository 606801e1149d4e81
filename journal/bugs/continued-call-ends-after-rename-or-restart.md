# A change of holder ended a call after a rename, or on a restarting headset

**Found by** a review of [pooled-sign-in-ends-desk-call](pooled-sign-in-ends-desk-call.md).

**Symptom.** A call on personal headsets ended when a party's spare pooled device changed holder.

**Cause.** The audit log was searched for the party's present name, and a restarted headset knew only the call's old id.

**Fix.** The search follows renames. The headset stores its view at each change of its call, and compares its first view with that
one.

**Cost and limits.** One more write for each answer. A rename that named the user only by number still ends the call, as a 0.2.0
headset does.

**Tests.** `a_call_outlasts_a_change_of_holder_after_a_rename_or_during_a_restart` in `crates/headset/tests/engine/calls.rs`.
