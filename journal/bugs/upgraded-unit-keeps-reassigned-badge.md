# An upgraded unit kept a reassigned badge

## Problem

Found by an independent review of recent fixes. With a state file of the previous release, a reassigned badge signed in its
previous owner.

## Cause

The record has no `badge_serial`, and the lock adopted the current one.

## Fix

Without a stored serial, the lock forgets the digest unless the holder has had only one badge, or is unchanged since the
sign-in.

## Alternatives and cost

Forgetting every such digest would make each holder's badge need a majority after an upgrade. A holder who has had several
badges, and has changed in any way since the sign-in, still needs one once.

## Tests

- `a_record_without_a_serial_keeps_its_badge_only_if_that_cannot_have_changed` in `crates/headset/src/device_lock.rs`
