# A second Save passed through a conflict

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. A dispatcher was told of a
colleague's last change only, saved again, and overwrote an earlier one. After a rename, the second save edited another
person.

## Cause

`createDialogSubmitter` advanced its base version after a conflict, while the dialog kept its old values and names.

## Fix

A dialog's base version never changes. A conflict replaces the dialog with a new one for the same id, which shows the current
values. The message takes the focus, so a repeated Enter does nothing. The cost is that the edit must be typed again.

## Tests

In `crates/console/tests`:

- `test_a_conflict_shows_the_current_values_and_ignores_a_second_enter`
- `test_a_dialog_stays_with_a_renamed_user`
