# Audit search by employee number missed moves

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. A search by number, or by
"Name (number)", found no moves of that person.

## Cause

Operations hold the plain name, and only renamed users were searched by their aliases.

## Fix

A user whose qualified name matches is searched by the aliases too.

## Tests

In `crates/console/tests`:

- `test_search_by_employee_number_finds_moves`
