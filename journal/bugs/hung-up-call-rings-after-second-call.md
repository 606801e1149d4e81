# A call that was hung up rang after a second, rejected call

## Problem

Found by an independent test of the clients. `call`, `hang-up` and a call to an unknown number, during a short outage, left the
first callee ringing.

## Cause

The second call cleared the flag for an abandoned request, and then replaced nothing.

## Fix

See `abandoned-call-ends-later-call.md`. An accepted call that the user no longer waits for is always ended.

## Tests

- `a_call_that_is_hung_up_ends_although_the_next_one_is_rejected` in `crates/headset/tests/engine/calls.rs`
