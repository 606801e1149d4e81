# A pooled device's next holder inherited `lone-worker off`

## Problem

Found by an independent test of the clients. The next holder had no timer, and no cue.

## Cause

A handover kept the interval.

## Fix

The state records the device's interval while a holder's replaces it, and a change of holder restores it.

## Tests

- `the_next_holder_gets_the_talk_mode_and_the_lone_worker_interval_of_the_device` in `crates/headset/tests/engine/pooled_devices.rs`
