# An unconfirmed call-back was never ended

## Problem

Found by an independent review of recent fixes. After `call_ended`, the user still heard the caller, and his reply went to
his crew.

## Cause

A late reply matched only a call that started at its version, not one that was answered at it.

## Fix

It matches both, unless the user has since given that call the talk button.

## Tests

- `an_unconfirmed_call_back_is_ended_unless_the_user_has_answered` in `crates/headset/tests/engine/calls.rs`
