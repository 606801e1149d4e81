# An acknowledged emergency started again under the device's label

## Problem

Found by an independent test of the clients. A pooled device that had lost its holder during a Wi-Fi outage raised its
acknowledged emergency again.

## Cause

Each offer came with `RaiseAlert`, for relays of version 0.1.0. That names no user, so the relay took the current holder.

## Fix

A relay ignores `RaiseAlert` on a session that sends `OfferAlert`, and a pooled device no longer sends it. Either suffices during
an upgrade.

## Tests

- `an_acknowledged_emergency_does_not_return_under_the_next_holder` in `crates/headset/tests/engine/pooled_devices.rs`
