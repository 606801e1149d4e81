# Access credited the wrong actor

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. A new account took over the
tokens of a removed namesake, accounts showed no creator, and an account could be named `headset:A17`.

## Cause

A creator is stored by name, and only `token:` was reserved.

## Fix

A creator counts as removed if the present holder of the name is newer than the record. Accounts show their creator, and
`headset:` is reserved for new accounts.

A change of sites is in [administration-log-omits-sites](administration-log-omits-sites.md).

## Tests

In `crates/console/tests`:

- `test_a_reused_name_is_not_the_creator`
- `test_an_account_cannot_be_named_like_a_device`
