# The C library applied talk commands early by the input latency

## Problem

Found by an independent test of the clients. With 120 ms of latency, the crew heard 120 ms from before a press, and the last 120
ms of a private call.

## Cause

Only the Linux client queued commands at their position in the audio.

## Fix

`CommandQueue` moved to the shared crate, and `HostedClient` uses it above 15 ms of latency.

## Alternatives and cost

A queued command's later failure is an `error` event, not a result. Up to 15 ms, which is less than a frame, commands still apply
at once and return their result.

## Tests

- `a_talk_command_waits_for_the_input_latency_and_an_unusable_latency_is_a_fault` in `crates/ffi/src/tests.rs`
