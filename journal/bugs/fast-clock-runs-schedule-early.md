# One fast clock dated a change, and ran a schedule early

- **Found by:** An independent test of the control group.
- **Symptom:** A change got a time 3 h ahead. After a later restart of two nodes, a schedule ran 2 h early.
- **Cause:** A starting node dated a request before it had heard a peer. That time then made the correct clock look slow.
- **Fix:** Without a confirmed time, a node first completes a linearizable read, and waits once for up to 1 s for the other clocks. A clock counts as slow only if it is 10 s before the last change. Heartbeats that waited during a pause are ignored.
- **Other attempts:** A check for headsets' requests was written and removed: relays pass them only to nodes with a majority. Refusing changes while two running clocks disagree was rejected, because one clock would then stop all moves.
- **Cost and limits:** One more read for each change while the time is unconfirmed. Two starting nodes that disagree still take the earlier clock (see `cluster-time.md`).
- **Test:** `a_control_node_that_starts_alone_with_a_fast_clock_deletes_and_dates_nothing` in `crates/quayvox/tests/headset/recording/clocks.rs`, and the tests of `cluster_clock.rs`.
