# The gate rule

## Problem

Talker, relays and listener apply a routing change at different times, and frames are in flight and in buffers
meanwhile. A listener must never play a talker who is muted or unrouted at the version that it has applied. A route that
no change touches must not be interrupted, however far a node lags.

## What other systems do

| System, and source | Mechanism | Lesson |
| --- | --- | --- |
| Ceph, `doc/dev/osd_internals/map_message_handling.rst` | A message carries its sender's map epoch. A receiver with an older map queues it; an old message is discarded only if its placement group changed since | Hold what is newer. Compare what is older with the last *relevant* change |
| Mumble Server Runtime, `runtime/crates/gateway/src/voice.rs` | The server forwards once the listener's cursor reaches the version that introduced the talker | A per-talker version works, but a check on the server cannot clear a client's buffer |
| Discord DAVE, `protocol.md` | Membership changes rotate keys, and receivers keep the previous keys for up to ten seconds | Key rotation overlaps on purpose, so it cannot be the gate |
| Mumble, reports 1077, 1616 and 1754 in its tracker | The end of a whisper sometimes reached the whole channel after the key was released | Fix the audience at capture, for the whole burst |

## Options

An exhaustive prototype model enumerated 1,024 histories of four changes, with each combination of versions at talker,
relay, arrival and playout: 192,000 cases. The numbers count cases; they are not probabilities.

| Rule | Played while muted or unrouted | Played outside the addressed channel | Played, though captured before the talker's applied mute or move | Steady route blocked |
| --- | --: | --: | --: | --: |
| Check at the relay only | 24,410 | 14,600 | 13,296 | 0 |
| Listener checks on arrival | 7,526 | 4,236 | 4,952 | 0 |
| Check at playout, no channel in the stamp | 0 | 2,638 | 0 | 0 |
| Check at playout, no grant in the stamp | 0 | 0 | 2,572 | 0 |
| Require equal global versions | 0 | 0 | 0 | 4,356 |
| Require `grant == speak_since` | 0 | 0 | 0 | 0 |
| **Require `grant >= speak_since`** | 0 | 0 | 0 | 0 |

The last two differ when the talker applies a renewed right before the listener does: equality blocks 1,138 cases whose
route was valid from capture onward, and `>=` blocks none.

## Decision

The stamp has the channel and the grant. Relays evaluate `evaluate_gate` for each frame that they send, and listeners at
playout. A frame that fails with a grant newer than the holder's version is held until its deadline.

Two effects remain, and only equal global versions would remove them, at the price of interrupting steady routes: a
listener that enters a channel can play a frame captured just before it entered (3,466 cases), and a removed listener
hears until it or its relay applies the removal (1,722 cases). The second means that the gate is not confidentiality.

A redundant unmute or join keeps `speak_since`. Renewing it would end the burst of each talker whenever a roster was
applied a second time.
