# Other commands overtook queued talk commands

## Problem

Found by an independent test of the clients. `press`, `release`, `fall` in one write raised no emergency. `channel`, `quit` lost
the selection and both replies.

## Cause

Talk commands wait for their position in the audio, and all others ran at once. The exit neither emptied that queue nor waited for
the threads that print replies.

## Fix

A press counts as activity at its arrival, and never cancels a warning that started later. A press that precedes `emergency` does
not hold back its microphone. The queue is executed before an exit, and before a sign-in or sign-out that locks the device.
`acknowledge-emergency` waits behind a queued answer. `stopped` follows the replies.

## Alternatives and cost

One queue for all commands would delay an emergency, or the lock, by a pipe's whole backlog. An exit waits up to 2 s for a caller
who reads no replies.

## Tests

- `only_a_later_press_or_acknowledgement_cancels_a_fall_warning` in `crates/headset/tests/engine/pooled_devices.rs`
- `the_commands_before_quit_apply_and_are_answered` in `crates/quayvox/tests/headset/selection.rs`
