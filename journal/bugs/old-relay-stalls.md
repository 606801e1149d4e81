# Relays of 0.1.0 stalled, and status was healthy

**Found** by an independent test of the operator's tools. During the upgrade, one token revocation stopped the old relays from applying mutes.

**Cause.** A revocation takes a version with no operations, which 0.1.0 refuses. Status judged a node only by its answers.

**Fix.** Such a relay gets a snapshot in place of deltas that include an empty one; the cost is one snapshot for each revocation. Independently, a reachable relay or control node that differs from the group's revision, and has not advanced for 5 s, is `degraded` with the critical problem `node_stalled`. So is a control node with no leader while the others have one. A snapshot that takes over 5 s on a slow line raises it too.

**Test.** `relay_of_version_0_1_0_gets_a_snapshot_for_a_delta_with_no_operations`, `relay_and_follower_that_stop_applying_changes_are_reported_by_every_node`, `stalled_node_is_degraded_and_a_problem`.
