# The talk button said "Talking" while nobody could hear

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. It did so with a blocked
microphone, and in a call to an offline person.

## Cause

The button showed the engine's `is_talking`, which means only that a press was accepted.

## Fix

It says "Cannot talk", with the cause, if there is no microphone, voice has stopped, or the other party is offline. The press
still reaches the engine, because the board's presence can be wrong during a partition.

## Tests

In `crates/console/tests`:

- `test_the_talk_button_says_that_there_is_no_microphone`
- `test_the_talk_button_says_that_the_callee_is_offline`
