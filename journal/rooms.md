# Rooms

## Problem

Rendezvous hashing chose a headset's two relays with no regard to what they share. With four relays in two rooms, a third of the pairs are in one room, so
the loss of that room's power or switch took both relays of a sixth of the site. A standby covers one relay's loss in 20 to 60 ms; the loss of both needs a notice and a dormant session, and 100 to 300 ms.

## Decision

A relay has an optional room name, and one function, `alternate_rooms`, reorders any rendezvous ranking so that each room has a turn before any has another.
It is stable, so a ranking without rooms is that of 0.2.1, and adding a relay moves no more headsets than before. It orders three lists:

| List | Without it |
| --- | --- |
| A site's active relays | All can be in one room, with the spares in the other |
| A headset's relays | Primary and standby can share a room. A lost relay is replaced from its own room, which keeps them apart |
| A remote site's ingresses | This one was overlooked at first. A sender has trunks only to its ingresses, so a room with both silenced speech between the sites for up to 620 ms |

Relays without a room count as one room, so a site that names only some is not taken for safe. The same key sizes a site: its active relays must carry the load without
their largest room ([spares](spare-relays.md#sizing-by-load)), and status warns if they could not.

Only a relay has a room. The operation first accepted any node, which suggested that the control group was placed by it too.

## Not built

A hierarchy of failure domains, such as host, rack and building. A headset has two active relays, so only the largest domain that a site can split matters, and the operator can name that one.

## Limits

- With uneven rooms, every headset has one of its two relays in the smaller room, which then carries half of the sessions.
- Headsets of 0.2.1 ignore rooms.
- No run compares a room's loss with and without the alternation. The random faults draw `kill_room` in one seed of three, and tests check the rankings.
