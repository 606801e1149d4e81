# Emergency speech was unlabelled silence

## Problem

Found by an independent test of the console. A timeline and its export had silence where a worker spoke in an emergency, and did
not say why.

## Cause

An emergency has its own channel, of which only stamps and receipts are stored.

## Fix

The emergency and each of its bursts say that the speech is not recorded. The audio has no marker, which would cover the crew's
recorded speech.

## Tests

- `test_emergency_speech_is_marked_as_not_recorded` in `crates/console/tests`
