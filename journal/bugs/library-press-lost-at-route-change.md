# A patch just after a press dropped the whole burst

## Problem

Found by an independent review of recent fixes. With 120 ms of input latency, a patch right after `press` left the crew with
no speech.

## Cause

A queued press was refused after any change of its route, even a new grant on the same channel.

## Fix

Only a change of the channel, or a gained or lost right to speak, refuses it. The burst uses the route from before the change
while that is valid, so it does not cross the new patch.

## Alternatives and cost

One earlier route is kept. After two patches within the latency, the burst crosses the first.

## Tests

- `a_press_that_precedes_a_patch_or_its_removal_reaches_only_its_own_channel` in `crates/headset/tests/engine/races.rs`
