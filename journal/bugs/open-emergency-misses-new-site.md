# An open emergency did not sound at its sender's new site

## Problem

Found by an independent test of the core. The API listed the sender at her new site, whose dispatcher had no siren.

## Cause

Relays chose dispatchers only by the site of the press.

## Fix

The sender's headset repeats its offer, and the relay then adds the session's site to the alert. Relays merge these sites, and
alert each one's dispatchers.

## Alternatives and cost

Replacing the site would lose the first site's dispatchers after a relay's restart.

## Tests

- `an_open_emergency_follows_its_sender_to_another_site` in `crates/headset/tests/engine/pooled_devices.rs`
