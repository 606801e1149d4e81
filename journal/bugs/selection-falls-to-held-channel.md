# The selection fell to a channel that the user already had

## Problem

Found by an independent test of the clients. A user was moved from one gang to another, joined to the first again, and removed
from the second. Her open microphone then went to the first, even as a priority channel.

## Cause

The stored channel is the fallback for a user who is put back. Only a button press updated it after a move.

## Fix

A hands-free burst updates it too. So does a view in which the user has both the selected right and a new one on the stored
channel, which covers a user who has not talked. The fallback also refuses a channel that has gained priority.

## Alternatives and cost

Storing the channel at each view would make ordinary moves depend on skipped versions. Now a skipped version matters only in this
case, and leaves the user on the first channel.

## Tests

- `the_selection_does_not_return_to_its_first_channel_if_that_is_held_or_has_priority` in `crates/headset/tests/engine/stored_view.rs`
