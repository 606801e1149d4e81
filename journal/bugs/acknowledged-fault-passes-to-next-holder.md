# A pooled device's next holder got no alarm for an acknowledged fault

## Problem

Found by an independent test of sound devices and pooled devices. One holder acknowledged a lost microphone. The next one talked
unheard, with no alarm.

## Cause

An acknowledgement lasted as long as the fault.

## Fix

Each active alarm sounds again when a pooled device gets a wearer.

## Tests

- `the_next_holder_hears_an_acknowledged_device_fault` in `crates/headset/tests/engine/pooled_devices.rs`
