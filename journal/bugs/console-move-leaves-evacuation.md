# Moving one person took them off Evacuation

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. Search, Enter and Move left
a person on the new channel alone, and Leave removed every channel. Moving a gang took a listening dispatcher along, and left
filtered members behind without a word. Join changed members' speak rights unasked.

## Cause

A search or a channel's title selects every matching membership, and each action treated them all as crews.

## Fix

An evacuation membership ends only if its checkbox is ticked. So does a priority, listen-only or browser membership, unless
its own row was clicked. Move names those who stay, and Join asks before it changes a right. Moving a gang with its listeners
costs one more click.

Leaving such memberships out of the selection was rejected: Mute and Details would then miss people.

## Tests

In `crates/console/tests`:

- `test_leaving_an_evacuation_channel_is_explicit`
- `test_moving_a_crew_leaves_its_listeners`
- `test_moving_a_filtered_crew_names_those_who_stay`
- `test_a_join_asks_before_it_changes_a_speak_right`
