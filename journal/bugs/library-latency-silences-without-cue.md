# An accepted input latency silenced the headset with no cue

## Problem

Found by an independent test of the clients. With 400 ms, each call succeeded, and no one heard anything.

## Cause

The library accepts 1 s, and a frame expires after 300 ms.

## Fix

Above 250 ms the microphone counts as lost, which sounds its alarm.

## Alternatives and cost

Refusing such a latency would stop a host that only listens. Understating it would play frames that are too old.

## Tests

- `a_talk_command_waits_for_the_input_latency_and_an_unusable_latency_is_a_fault` in `crates/ffi/src/tests.rs`
