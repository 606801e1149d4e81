# Webhooks without a majority

## Problem

An emergency that no dispatcher answers must reach the port's other systems. The likeliest time for that is a large failure, when the control group may have no majority. Delivery must
also survive a leader change and restarts, without paging people three times.

## Options

| Option | Result |
| --- | --- |
| The leader posts from the log, and commits a cursor for each receiver | Posts nothing with no majority, or when only the leader's site has lost its way out. Each delivery is a log entry. Not built |
| Every node posts everything | Needs no coordination, but each event arrives three to five times, always. Not built |
| Relays post | Works at a cut-off site, but puts secrets and outbound TLS on every relay. Not built |
| **Every node derives the same events, and nodes merge their receipts; one posts first** | Kept |

Only the receivers are replicated. An event's id comes from its alert or evacuation, so nodes agree without talking. A node's outbox is an append-only list of events and receipts, which is both its file
and what its peers read, four times a second. A merge is a union.

## Decisions

- **Who posts.** The leader, or with none the lowest reachable node, at once. Another node starts when events have waited and no one has delivered any: after 3 s for each node before it if a peer reports a failure,
  and 10 s later otherwise, which is an attempt's timeout. Waiting for a lack of progress, not for an age, keeps the others out of a long backlog. A crash repeats the deliveries of its last 250 ms.
- **Problems** differ between nodes, so only the first node derives them. It compares its status with the open problems in the merged outbox, so a new leader neither repeats a start nor misses an end.
- **Order.** A receiver that sounds sirens must not get an evacuation's start after its end, so each subject is a queue; eight subjects run at once. One queue for each receiver would take 500 s for
  500 emergencies at 1 s each. An answer of 400 or 422 moves the event to the back, so that a receiver which rejects `emergency_raised` still gets the escalation.
- **Backoff** is for each receiver, from 0.5 to 10 s, so a dead one gets six retries a minute from a node whatever its backlog. A new event is always tried at once.
- **Which events.** A webhook gets what happens after its addition, for 24 hours. My first version judged that by the event's time alone, so a relay's wrong clock would have hidden an evacuation.
  An ongoing emergency or evacuation, and the end of one that was posted, are now posted whatever their time.
- **The secret** is stored, not derived from the CA's key, which a rotation replaces.

## Limits

A cluster that is restored on new hosts has no receipts, so its webhooks start at the restore, and lose what was undelivered. A node with no majority may post to a webhook whose removal it has missed.
