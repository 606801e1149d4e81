# A sign-out was lost at power-off

## Problem

Found by an independent review of recent fixes. After `sign-out` and `quit` on a healthy link, the device kept its holder.

## Cause

A sign-out needs a second message after its preparation, and power-off did not wait for it.

## Fix

Power-off waits for a queued sign-out, within its limit of 1 s.

## Alternatives and cost

A sign-out that needs longer applies at the next start, as before.

## Tests

- `a_power_off_waits_at_most_a_second_for_a_sign_out` in `crates/headset/tests/engine/races.rs`
