# A corrected schedule time was lost

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. After a lost response for
06:00, submitting 22:00 reported success, and the schedule stayed at 06:00.

## Cause

The dialog used one idempotency key for every time.

## Fix

Each time has its own key. If an earlier outcome is unknown, the dialog repeats that request to learn its id, cancels it, and
then schedules the new time. A new key alone would leave both schedules.

## Tests

In `crates/console/tests`:

- `test_a_corrected_time_replaces_an_unanswered_schedule`
