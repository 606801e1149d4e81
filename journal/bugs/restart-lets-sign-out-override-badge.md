# A sign-out overrode a later badge after a restart or a minute

**Found by** a review of [lost-sign-out-reply-overrides-badge](lost-sign-out-reply-overrides-badge.md).

**Symptom.** The holder unlocked a device whose sign-out had no reply yet. After a restart, or an outage of over 55 s, she was
signed out.

**Cause.** The repeated sign-in needed the badge's value, which was only in memory, and was ordered by the age of its reading.

**Fix.** The lock stores the holder's id and badge serial, and sends `ResumeHolding` once its view has no holder. A control node
turns that into an ordinary sign-in, only if the badge is unchanged and the user's last change of holding is this device's own
sign-out. Versions order it, so it has no age limit. It replaces the repetition of the sign-out and of the sign-in.

Rejected unbuilt: storing the badge's value would expose it, and would sign its next owner in after a reassignment.

**Cost and limits.** One request kind, which 0.2.0 nodes ignore; the holder then presents the badge again. The log's rules are
unchanged. The device is signed out between the two versions, with both cues.

**Tests.** `a_sign_out_that_has_no_reply_for_a_minute_does_not_override_a_later_badge` and
`a_holding_resumes_after_a_restart_unless_its_badge_or_its_device_has_changed` in `crates/headset/tests/engine/races.rs`; the case
`restart-lets-sign-out-override-badge`.
