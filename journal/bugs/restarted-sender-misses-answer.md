# A sender who restarted after the acknowledgement did not hear the answer

## Problem

Found by an independent test of the clients. The dispatcher talked to the emergency within its 60 s, and the sender heard nothing.

## Cause

A headset kept an alert's voice only if that run had seen the alert open.

## Fix

Any acknowledged alert from a relay restores the rest of its 60 s. Relays already send those to a headset that attaches, so
nothing is stored.

## Tests

- `a_sender_who_restarts_after_the_acknowledgement_hears_the_answer` in `crates/headset/tests/engine/pooled_devices.rs`
