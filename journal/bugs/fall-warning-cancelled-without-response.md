# A fall warning ended with no response from the worker

## Problem

Found by an independent test of the clients. A restart with `--lone-worker`, a new interval or an unknown badge ended a fall
warning silently.

## Cause

`set_interval` and `sign_in` called `record_activity`, which clears the warning.

## Fix

Both restart the inactivity timer only if no warning runs, so they neither end nor postpone one.

## Tests

- `only_a_later_press_or_acknowledgement_cancels_a_fall_warning` in `crates/headset/tests/engine/pooled_devices.rs`
