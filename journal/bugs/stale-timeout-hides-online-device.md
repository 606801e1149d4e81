# An old session timeout made an online pooled device count as offline

**Found by** an independent test of the fix for ["in effect"](muted-talker-plays-after-in-effect.md); no release had the bug.
After a control node's restart, a driver was taken out of a lift with no confirmation.

**Cause.** The timeout was kept under the former holder, so the device's return did not remove it. Its report overwrote the live
session's.

**Fix.** An attachment removes the headset's timeouts under any holder.

**Test.** `a_pooled_devices_old_timeout_does_not_hide_its_session_under_a_new_holder` in
`crates/headset/tests/engine/stored_view.rs`.
