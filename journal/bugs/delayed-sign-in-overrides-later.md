# A delayed sign-in overrode a later one

## Problem

Found by an independent test of the clients. A badge that was read during a Wi-Fi outage took its user off the unit on which she
had signed in since.

## Cause

The queued copy had age 0, and the relay added its version at the time of delivery.

## Fix

See `refused-request-applies.md`. The commit carries the version at which it was prepared, and conflicts if the user has signed in
or out since.

## Tests

- `a_sign_in_that_an_outage_interrupts_at_any_step_does_not_override_a_later_one` in `crates/headset/tests/engine/pooled_devices.rs`
