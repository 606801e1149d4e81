# A pooled device's next holder inherited the talk mode

## Problem

Found by an independent test of sound devices and pooled devices. After one holder's `mode off`, the next one's press sent
nothing. After `mode open`, the microphone was sent with no press.

## Cause

`clear_holder_state` did not reset the mode, and the client kept a second copy of it.

## Fix

The engine alone holds the mode, and returns to the configured one when it loses its holder. The holder's lone-worker interval,
waiting emergency microphone and unanswered acknowledgements end then too. A mode or an interval that is set with no holder
applies to the next one.

## Alternatives and cost

An acknowledgement that no relay got before the handover is dropped, and the emergency stays open.

## Tests

- `the_next_holder_gets_the_talk_mode_and_the_lone_worker_interval_of_the_device` in `crates/headset/tests/engine/pooled_devices.rs`
