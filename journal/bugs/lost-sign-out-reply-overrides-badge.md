# A delayed sign-out whose reply was lost overrode a later badge

**Found by** a review of the fix of [delayed-sign-out-commit-overrides-badge](delayed-sign-out-commit-overrides-badge.md). The
holder unlocked the device while her sign-out waited in the transport, and stayed signed out after it applied.

**Cause.** Only the sign-out's reply repeated her sign-in. The view alone does not tell that sign-out from an operator's, which
must stand.

**Fix.** Once the device has no holder, it sends the sign-out again with its nonce. The copy cannot apply, and gets the original's
result.

**Failed attempt.** The first test killed the relays to lose the reply, and passed without the fix, because the testbed delivers
queued messages before a close. It now drops replies.

**Cost.** The badge is held only in memory, and for 55 s: the control group orders sign-ins by their readings for one minute, so
an older one could take the holder from a device that she has signed in on since. After that, or a restart, she hears `signed_out`
and presents the badge again.

**Test.** `a_delayed_sign_out_whose_reply_is_lost_does_not_override_a_later_badge` in `crates/headset/tests/engine/races.rs`.
