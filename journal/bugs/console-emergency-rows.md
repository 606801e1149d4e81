# Acknowledged emergencies were shown wrongly

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. One row credited the last
acknowledger with the first emergency's time, and the voice bar showed an acknowledged emergency as open.

## Cause

Rows were grouped by sender alone. The voice bar showed every emergency channel, which outlasts the acknowledgement.

## Fix

An acknowledged row holds the alerts of one acknowledgement, and the voice bar says "Acknowledged".

The channel of a row is in [emergency-channel-follows-sender](emergency-channel-follows-sender.md).

## Tests

In `crates/console/tests`:

- `test_an_acknowledged_row_holds_one_acknowledgement`
- `test_the_voice_bar_shows_an_acknowledgement`
