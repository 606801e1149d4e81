# A call outlived its caller's restart

## Problem

Found by an independent check of clients' requests under faults. The callee was still busy after 75 s of silence.

## Cause

Only a headset whose talk button was in the call ended it when idle, and a restart forgot that.

## Fix

A restarted party resumes the call, and with it the timer. A ringing headset also asks to end the call after 30 s of silence,
since it hears all that is said.

## Alternatives and cost

If both headsets are off, the leader still ends the call after 90 s.

## Tests

- `a_restarted_party_resumes_the_call_or_is_told_that_it_has_ended` in `crates/headset/tests/engine/calls.rs`
- `an_unanswered_call_ends_when_idle_although_its_caller_is_off` in `crates/headset/tests/engine/calls.rs`
