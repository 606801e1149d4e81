# A patch joined a third crew unannounced

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. Patching Crane 7 with Yard
also joined Crane 8, which was patched with Yard.

## Cause

Patches merge, but the dialog named only the chosen channel. A concurrent patch was no conflict.

## Fix

The dialog names every channel and asks first. From rules version 3, adding or leaving a patch is a conflict if a named
channel's `patched_at` is after `base_version`. A check in the page alone would miss a patch that it has not received yet.

## Tests

In `crates/console/tests`:

- `test_a_patch_names_every_channel_first`
