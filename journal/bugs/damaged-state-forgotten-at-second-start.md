# A second start forgot that the state file was damaged

## Problem

Found by an independent test of the clients. After a damaged file and one start out of coverage, a locked device unlocked, and a
user talked on the default channel.

## Cause

The loss was noted only in memory until the first view, and any earlier write stored a valid default record.

## Fix

The record itself starts with a closed lock and a mark on its selection, so each write is safe to restart from.

## Tests

- `a_lost_lock_and_a_lost_selection_stay_lost_after_a_start_out_of_coverage` in `crates/headset/tests/engine/pooled_devices.rs`
