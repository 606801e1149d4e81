# One press raised a second emergency in the next holder's name

## Problem

Found by an independent check of clients' requests under faults. A copy that had waited on the path to the standby relay arrived
after a handover.

## Cause

As in `acknowledged-emergency-returns-under-label.md`.

## Fix

The same.

## Tests

- `an_acknowledged_emergency_does_not_return_under_the_next_holder` in `crates/headset/tests/engine/pooled_devices.rs`
