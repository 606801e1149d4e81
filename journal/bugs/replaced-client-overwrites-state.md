# A replaced client overwrote its successor's state file

## Problem

Found by an independent test of the clients. Stopping the replaced client undid a selection that its successor had confirmed.

## Cause

It kept writing its whole, stale record.

## Fix

A replaced engine writes nothing, and its commands are not confirmed as stored.

## Alternatives and cost

An exclusive file lock would block the successor. A client still writes until a relay has told it that it is replaced.

## Tests

- `a_replaced_headset_writes_no_state` in `crates/headset/tests/engine/stored_view.rs`
