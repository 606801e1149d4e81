# Devices signed out the wrong worker

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. With Sign out, Revoke or
Remove open for one holder, another badged in. Confirming acted on the second, and named the first.

## Cause

A sign-in does not advance an edit version, so that it is no conflict for a move of the person. That also exempted the
device.

## Fix

From rules version 3, a change that names a pooled device is a conflict if its `holding_changed_at` is after `base_version`.
A request with no `base_version` is unaffected.

## Tests

In `crates/console/tests`:

- `test_a_new_holder_of_a_device_is_a_conflict`
