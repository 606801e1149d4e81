# A reassigned badge signed in its previous owner

## Problem

Found by an independent test of the clients. A temporary badge passed to another worker while its first owner still held the unit.
The unit confirmed the sign-in, and stayed hers.

## Cause

A badge with the stored digest was accepted with no request.

## Fix

When a view shows a new `badge_serial` for the holder, the lock forgets the digest. The holder stays signed in, and any badge then
needs the control group.

## Alternatives and cost

A unit that has not yet received that view still takes the badge for its holder's, and locks when the view arrives: see
[offline-device-keeps-reassigned-badge](offline-device-keeps-reassigned-badge.md).

## Tests

- `a_replaced_badge_no_longer_stands_for_the_holder` in `crates/headset/tests/engine/pooled_devices.rs`
