# After a restart, a reply in a private call went to the crew

## Problem

Found by an independent test of voice under faults. After a battery swap the other party was audible, but the talk button reached
the crew, with no cue.

## Cause

The talk button's diversion was only in memory.

## Fix

It is stored. A restarted headset sends nothing until its first view, and then resumes the call with `call_started`, or plays
`call_ended`. An answer to an emergency always ends with that cue, because alerts follow the view.

## Alternatives and cost

Each call costs up to three more writes of the state file.

## Tests

- `a_restarted_party_resumes_the_call_or_is_told_that_it_has_ended` in `crates/headset/tests/engine/calls.rs`
