# A delayed sign-out overrode the holder's later badge

## Problem

Found by an independent test of the clients. During a Wi-Fi outage the holder signed out, and unlocked the unit again. When the
link returned, she was signed out.

## Cause

The timed-out sign-out stayed in the transport.

## Fix

A sign-out is prepared too. See `refused-request-applies.md`.

## Tests

- `a_sign_out_that_waited_out_an_outage_does_not_override_a_later_badge` in `crates/headset/tests/engine/pooled_devices.rs`
