# A call-back answered a declined call

## Problem

Found by an independent review of recent fixes. A user declined a call during a control outage, and then called back. His
speech went to his crew.

## Cause

The control group had not learnt of the hang-up, so it took the request as the answer to a call that the headset had left.

## Fix

`call_user` first requests the end of a left call that may still exist.

## Alternatives and cost

Such a call takes one more round trip.

## Tests

- `a_call_back_replaces_a_call_that_was_declined_without_a_majority` in `crates/headset/tests/engine/calls.rs`
