# Crossed calls sent the first caller's speech to her crew

## Problem

Found by an independent test of the clients. The callee called back while it rang. The first caller heard him, and her reply went
to her crew.

## Cause

A new call ended the present one, even with the same person.

## Fix

The headset leaves a ringing call to the control group, which answers it if the new call is to its caller. Only prepared requests
do so, so older log entries replay as before.

## Alternatives and cost

The headset cannot decide this, because it knows no employee numbers. I expected two simultaneous calls to merge too. The second
is refused, because its caller has changed since its preparation, and that headset rings.

## Tests

- `two_users_who_call_each_other_share_one_call` in `crates/headset/tests/engine/calls.rs`
