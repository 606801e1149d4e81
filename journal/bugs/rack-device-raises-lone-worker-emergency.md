# A device with no holder raised a lone-worker emergency

## Problem

Found by an independent test of the clients. A pooled device that started with no network raised an emergency in its rack.

## Cause

Before its first view, a headset assumed that it had a wearer.

## Fix

Until then, the stored view and the lock decide.

## Alternatives and cost

A device that has never had a view still assumes a wearer.

## Tests

- `after_a_start_out_of_coverage_inactivity_counts_only_with_a_holder` in `crates/headset/tests/engine/pooled_devices.rs`
