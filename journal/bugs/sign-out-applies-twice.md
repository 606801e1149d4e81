# One sign-out took two versions

## Problem

Found by an independent test of the clients. The audit log had two records.

## Cause

Locking the device already queued a reconciling sign-out, and the command queued another.

## Fix

The command queues one only if there is none.

## Tests

- `a_sign_out_takes_one_version` in `crates/headset/tests/engine/pooled_devices.rs`
