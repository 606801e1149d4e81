# Assigning the same badge again locked its holder out

## Problem

Found by an independent review of recent fixes. After a user was assigned the badge that she already had, it locked her unit
while the control group had no majority.

## Cause

Each assignment raised `badge_serial`, so the unit forgot the badge.

## Fix

From rules version 3, such an assignment applies as an empty `UpdateUser`, and keeps the serial.

## Alternatives and cost

Omitting the operation could leave an empty change, which stands for a revocation. The audit log shows `update user`, not
`change the badge`. A change that also renames the user still raises the serial.

## Tests

- `from_rules_version_3_only_a_different_badge_gets_a_new_serial` in `crates/control/src/state/shift_tests.rs`
