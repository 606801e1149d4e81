# A late refusal by one node ended a request that the majority could serve

**Found by** reading, and then by a rerun of an independent test of recovery. `ctl node replace` of a running control node exited
with 4 in 3 of 4 runs: the node was added, but had no token.

**Cause.** The token request went to the node that had just acknowledged its own removal. That node refused after 1.2 s, and the
client started no attempt after 30% of its timeout. The same happened whenever a client's node had just lost the majority.

**Fix.** After a refusal, the client keeps probing for at least a sixteenth of its timeout. Past 30% of the timeout, a node must
answer a linearizable read before it gets the request, so a second node of a minority cannot delay the refusal or make the outcome
unknown.

**Failed attempt.** The first version extended the deadline only for a refusal after the 30%. The mock test passed, but the real
refusal came 50 ms before that, and the retry delay used up the rest.

**Cost.** With no majority, a refusal takes about 1.7 s, where it could take 1.45 s.

**Test.** `tries_the_majority_after_a_late_refusal` and `does_not_wait_for_a_second_node_of_a_minority` in
`crates/api/tests/outcomes.rs`; `nodes/running-control-node-replacement-fails` in `testing/processes`.
