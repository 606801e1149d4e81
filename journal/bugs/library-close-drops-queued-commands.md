# Closing the C library dropped accepted commands

## Problem

Found by an independent review of recent fixes. With 40 ms of input latency, a selection just before `quayvox_close_headset`
was lost.

## Cause

Only `quit` and a lock emptied the command queue.

## Fix

Closing applies the queued commands before it stores the state.

## Tests

- `closing_applies_the_commands_that_wait_for_audio` in `crates/ffi/src/tests.rs`
