# A refused call ended the user's next call from another headset

## Problem

Found by an independent test of the clients. After a call was refused on a desk headset, the next call from a pooled device ended
at once.

## Cause

A flag for an abandoned request never expired, and matched any later call of that user.

## Fix

The headset ends only the call that started at the version in its own request's reply, also if that reply is late. If the reply is
lost, the callee ends the silent call after 30 s.

## Alternatives and cost

An expiry would still end a call that was started within it.

## Tests

- `a_refused_call_does_not_end_a_later_call_from_another_headset` in `crates/headset/tests/engine/calls.rs`
