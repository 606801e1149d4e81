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

- **Who posts.** The leader, or with none the lowest node whose outbox can be read, at once. Another node starts when events have waited and no one has delivered any: after 3 s for each node before it if a peer reports a failure,
  and 10 s later otherwise, which is an attempt's timeout. Waiting for a lack of progress, not for an age, keeps the others out of a long backlog. A crash repeats the deliveries of its last 250 ms.
- **Problems** differ between nodes, so only the first node derives them. It compares its status with the open problems in the merged outbox, so a new leader neither repeats a start nor misses an end.
- **Order.** A receiver that sounds sirens must not get an evacuation's start after its end, so each subject is a queue; eight subjects run at once. One queue for each receiver would take 500 s for
  500 emergencies at 1 s each. An answer of 400 or 422 moves the event to the back, so that a receiver which rejects `emergency_raised` still gets the escalation.
- **Backoff** is for each receiver, from 0.5 to 10 s, so a dead one gets six retries a minute from a node whatever its backlog. The first node always tries a new event at once.
- **Which events.** A webhook gets what happens after its addition, for 24 hours. My first version judged that by the event's time alone, so a relay's wrong clock would have hidden an evacuation.
  An ongoing emergency or evacuation, and the end of one that was posted, are now posted whatever their time.
- **The secret** is stored, not derived from the CA's key, which a rotation replaces.

## Duplicates

`webhooks/random-faults-lose-no-event` kills, pauses and cuts nodes while the receiver fails a third of the time. No run lost an event. Duplicates of 128 events, on seeds 1 to 8:

| Version, each with the previous changes | Duplicates |
| --- | --- |
| Nodes rank themselves by Raft's reachability | 33 |
| They rank themselves by the peers whose outbox they read | 56 |
| Only the first node skips its backoff for a new event | 24 |
| A node posts nothing in its first second | 6; on seeds 9 to 16, 2 |

I blamed the first figure on cuts that stop Raft but not HTTPS, and that change alone made it worse. The arrival times showed the real cause: while the receiver was down every node had taken over, and the next event made all
of them find it again within 20 ms, and post its whole backlog. The rest were nodes that had restarted together, and not yet found each other.

With 500 emergencies in 1 s on real processes, a fast receiver and one that takes 250 ms each got all 1,000 events once, beside a third that never answered.

## Limits

A cluster that is restored on new hosts has no receipts, so its webhooks start at the restore, and lose what was undelivered. A node with no majority may post to a webhook whose removal it has missed.
