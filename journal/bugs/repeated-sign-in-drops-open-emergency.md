# A repeated sign-in dropped open emergencies

## Problem

Found by an independent test of the clients. After a wrong badge and then the right one, a dispatcher's siren stopped for good.

## Cause

The headset discarded received alerts at each change of `holding_changed_at`. Relays sent them again only if the user differed.

## Fix

The headset keeps its alerts if the user is the same. A relay sends them again at each change of `holding_changed_at`, which also
serves older headsets.

## Tests

- `an_open_emergency_survives_a_repeated_sign_in` in `crates/headset/tests/engine/pooled_devices.rs`
