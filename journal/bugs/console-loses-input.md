# The console discarded changes and edits

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. "Open control-1" emptied
the list of changes, "Enrol a headset" discarded edits, and spaces in "New badge" removed the badge.

## Cause

Session storage belongs to one origin. Enrolling always closed the dialog. The server reads a blank badge as none.

## Fix

The list travels in the link's fragment, up to 500 kB, and is accepted only with that link's token. An edited dialog stays
open. A badge of spaces is an error.

## Tests

In `crates/console/tests`:

- `test_an_unknown_outcome_moves_to_another_nodes_console`
- `test_enrolling_a_headset_keeps_the_edits`
- `test_a_badge_of_spaces_is_an_error`
