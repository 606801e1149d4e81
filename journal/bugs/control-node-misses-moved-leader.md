# A control node missed the move of the leader

**Found** by an independent test of the operator's tools. A node that was down during an address change never caught up.

**Cause.** Only the node with the greater id connected, and it had the old address.

**Fix.** After 3 s of silence the other node connects too. It uses that connection only after another second, so the usual one wins a race. A node that does not catch up is [reported](old-relay-stalls.md).

**Test.** `node_that_missed_a_peers_move_is_dialled_by_that_peer`.
`rebuild_is_refused_while_a_relay_hears_an_excluded_node` used this bug to partition two nodes. It now moves both, with the same assertions.
