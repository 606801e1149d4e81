# Confirmation by effect

The guard for safety-critical channels matched four operations. A mute, a listen-only join, a revocation, or a rename before a move passed it.
Adding operations to the list would miss the next one, so the handler applies the change to a copy, and compares who can speak and hear.

- Clearing the flag counts as a loss. Otherwise two unconfirmed steps would do what one may not.
- Revoking a spare headset that no relay has heard does not, nor does leaving and rejoining in one batch.
- A follower's copy may lack a join, so the check needs a linearizable read. That costs each unconfirmed change one more round trip, in clusters that have
  a safety-critical channel. The alternative, a conflict at apply time, would commit a rejection for a client that only moved to another node.
- A schedule holds back single operations. It replays them one by one, and holds those that cause a loss of the whole batch, or fail without a held one.

## Missing reports are not an idle channel

"In use" first came from the sessions that this node had been told of. A control node that restarted while a site was cut off knew none, so it would silence a
working lift unasked. So would any node once the reachable relay had lost headsets that a cut-off relay still served. The check now uses the same
evidence as "in effect", and counts each enrolled headset of a site with no reachable relay. Counting the headsets of every *relay* that has not reported would
hold back each lift's shift change for as long as one relay is dead. The scheduler waits up to 3 s for reports after a start.
