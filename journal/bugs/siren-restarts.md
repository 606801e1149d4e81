# An acknowledged emergency sounded again

## Problem

Found by an independent check of clients' requests under faults. A restarted headset sounded the siren at a relay that had missed
the acknowledgement, and reached no other node.

## Cause

The headset had seen the acknowledgement, but kept that only in memory.

## Fix

It stores the ids of the last 64 ended alerts.

## Alternatives and cost

The relay cannot keep the alert silent, because it may be a real one. A headset that never saw the acknowledgement therefore still
sounds it. Each recipient writes its state once for each ended alert.

## Tests

- `a_relay_that_missed_an_acknowledgement_starts_no_siren_after_a_restart` in `crates/headset/tests/engine/pooled_devices.rs`
