# A visitor's emergency missed the site where she was

## Problem

Found by an independent test of the clients. A headset had discovered that it was at another site. Its emergency had the home
site, and the local dispatcher got no siren.

## Cause

The headset stated its site once, in `Attach`. A discovery session attaches before the site changes, and the relay replaced the
offer's site with that stale one.

## Fix

The relay keeps an offer's site if the topology has it. The headset also reports a change of site in `DeviceDetails`, because the
stale value fed the console's alert list, the topology slice, and the choice of the line on which a listener's speech is counted.

## Alternatives and cost

Attaching again at each change would cost a handshake on the new primary. An emergency that is raised before discovery has
finished still has the previous site.

## Tests

- `a_visitors_emergency_has_the_discovered_site` in `crates/headset/tests/engine/emergency_voice.rs`
