# A talk mode that was set after a sign-out passed to the next holder

**Found by** a review of the manual, and an independent test of the clients.

**Symptom.** After `sign-out` and `mode off`, the next holder's press sent nothing, with no cue. After `mode open`, it needed no press.

**Cause.** The fix of [talk-mode-passes-to-next-holder](talk-mode-passes-to-next-holder.md) reset the mode only when a holder left.

**Fix.** A sign-in on a vacant device resets it too, unless it was set after that badge.

**Cost and limits.** A host of the C library that wants another mode than push-to-talk sets it for each holder, the first one too.

**Tests.** `a_sign_in_resets_a_talk_mode_that_was_set_before_the_badge`, and
`a_talk_mode_that_follows_the_badge_of_a_vacant_unit_outlasts_the_sign_in` as a guard, in `crates/headset/tests/engine/pooled_devices.rs`.
