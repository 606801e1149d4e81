# Counts, errors and buttons misled

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. State counts ignored the
site filter. Undo was offered where it must fail. A forbidden channel was called unknown. Errors gave UTC, and their list was
cut without a word. A late period took the window's edges as its own. Unticking Priority on an evacuation channel did
nothing. The Add buttons were out of view. A roster's preview hid a name that did not match its number.

## Cause

Each text was built without the one condition that made it false. The Add buttons followed nine filters in a scrolling row.

## Fix

Each checks its condition. `formatError` converts timestamps for every page. The Add buttons are beside the search field.

A late schedule is in [late-schedule-listed-at-due-time](late-schedule-listed-at-due-time.md).

## Tests

In `crates/console/tests`:

- `test_state_counts_follow_the_site_filter`
- `test_a_badge_change_has_no_undo`
- `test_a_change_before_a_restore_has_no_undo`
- `test_another_sites_channel_is_named_as_forbidden`
- `test_a_past_time_is_reported_in_the_local_zone`
- `test_a_truncated_list_of_errors_says_so`
- `test_a_late_period_that_fills_the_window_has_no_start_or_end`
- `test_an_evacuation_channel_says_that_it_keeps_priority`
- `test_add_buttons_are_in_view`
- `test_a_row_with_another_persons_number_needs_confirmation`
