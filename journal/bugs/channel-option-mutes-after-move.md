# `--channel` silenced the microphone after a move

## Problem

Found by an independent test of the clients. A client whose `--channel` named a former channel sent nothing, played no cue, and
opened no emergency microphone.

## Cause

Waiting for that channel was implemented as `TalkMode::Off`.

## Fix

It is now an empty selection: `no_talk_channel` sounds, and calls, emergencies and three taps work. If the option overrides a
different stored selection, `moved` sounds.

## Alternatives and cost

Falling back to the stored selection would send speech to a channel that the option did not name.

## Tests

- `a_channel_option_without_a_speak_right_selects_nothing_and_keeps_the_emergency_microphone` in `crates/quayvox/tests/headset/selection.rs`
