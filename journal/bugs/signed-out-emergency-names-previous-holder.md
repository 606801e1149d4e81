# A signed-out device raised its emergency in the previous holder's name

## Problem

Found by an independent test of the clients. After `sign-out` with no control majority, the next worker's emergency named the
previous holder, and sounded in that crew.

## Cause

The sender came from the view alone. Before the first view it was the label, even on a held device, whose crew then got no siren.

## Fix

`DeviceLock::get_alert_sender` decides, from the applied view or else the stored one. The lock stores that its holder has signed
out, because the next worker's unanswered badge erased the only trace of that, and with it the pending sign-out. A badge that only
locks the device leaves the holder's name.

## Tests

- `an_emergency_names_the_holder_until_a_sign_out_even_after_a_restart_out_of_coverage` in `crates/headset/tests/engine/pooled_devices.rs`
