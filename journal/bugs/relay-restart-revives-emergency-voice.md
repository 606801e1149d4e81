# A relay's restart reopened the voice of an ended emergency

## Problem

Found by an independent review of recent fixes. After a rolling restart of the relays, `answer` selected an emergency whose
60 s had passed.

## Cause

A relay stored each age as of the last change, and headsets trusted that age.

## Fix

A relay stores the ages again when a voice ends. A headset restores the voice of an ended alert only once after its own
restart or a change of holder.

## Alternatives and cost

One more write for each alert. A relay that stops within the 60 s [adds its downtime](relay-downtime-misdates-emergency.md).

## Tests

- `a_restart_restores_only_voice_that_has_not_expired` in `crates/relay/src/coordinator/alert_table.rs`
- `a_copy_with_an_outdated_age_does_not_restore_expired_voice` in `crates/headset/src/safety/alert_table.rs`
