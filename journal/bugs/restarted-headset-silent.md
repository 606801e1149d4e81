# A restarted headset was silent behind rebooted relays

## Problem

Found by an independent check of clients' requests under faults. After a power cut with no control majority, a headset that had
restarted had neither voice nor emergencies.

## Cause

A relay that cannot prove its disk current refused each headset that presented no view. See `relay-rollback.md`.

## Fix

Once its wait for other nodes is over, the relay admits such a headset. It sends a view unless a node or a headset has shown a
newer revision. In that case the headset exchanges only alerts, and keeps its link alarm.

## Alternatives and cost

A relay cannot tell a reboot from an old copy of its disk. So if nothing shows the lag, a headset that was off during a change
gets the older routes, as a running headset that was out of reach already did. Rights that a headset has stored still win.
Presenting the stored view would have the same exposure, and would not help older headsets. A relay that has lost its routes still
refuses all headsets until it is current.

## Tests

- `a_rebooted_relay_carries_a_starting_headsets_alert_and_its_voice_unless_a_lag_is_known` in `crates/relay/tests/relay/alerts.rs`
