# A sign-out's delayed commit overrode a later badge

## Problem

Found by an independent review of recent fixes. The uplink failed during a sign-out. The holder unlocked the unit with her
badge, and was signed out when the uplink returned.

## Cause

The commit waited in the transport, while the sign-in behind it expired and was never repeated.

## Fix

The sign-out's late reply repeats that sign-in, with the age of the badge's reading. Another badge or sign-out cancels the
repetition.

## Alternatives and cost

The unit is signed out between the two versions. A lost reply is in [lost-sign-out-reply-overrides-badge](lost-sign-out-reply-overrides-badge.md).
If the repetition fails, the holder hears
`signed_out` and must present her badge again.

## Tests

- `a_sign_out_that_is_delayed_at_any_step_does_not_override_a_later_badge` in `crates/headset/tests/engine/races.rs`
